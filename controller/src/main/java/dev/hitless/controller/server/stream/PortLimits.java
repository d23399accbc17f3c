package dev.hitless.controller.server.stream;

import dev.hitless.trust.Identity;
import dev.hitless.trust.limit.ConnectionBudgets;

/** What the holder of one certificate may take of a port. Controllers trust each other fully. */
record PortLimits(
    ConnectionBudgets connections,
    int maxCallsPerConnection,
    int maxMessageBytes,
    int maxResetsPerMinute) {

  /**
   * All agents may be in their handshakes at once. An agent needs one stream, and one more for each
   * controller that it is cut from. A controller may relay the streams of all agents.
   */
  static PortLimits of(Identity.Kind kind) {
    return switch (kind) {
      case AGENT, HUB ->
          new PortLimits(
              ConnectionBudgets.of(6_000, 250_000, 4).leavingFilesOver(), 5, 4 << 20, 2_000);
      case CONTROLLER ->
          new PortLimits(
              ConnectionBudgets.of(1_000, 1_000, 64),
              1 << 16,
              MutualTlsServer.MAX_MESSAGE_BYTES,
              Integer.MAX_VALUE);
    };
  }
}
