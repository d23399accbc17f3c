package dev.hitless.controller.server.node;

import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.server.stream.ControllerAddresses;
import dev.hitless.ledger.raft.LogSettings;
import dev.hitless.ledger.raft.LogTuning;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.trust.Credentials;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * All that one controller is started with.
 *
 * @param members on an empty disk, the founders. Later the ledger says who the members are, and
 *     those that are listed here are dialled at these addresses, unless they were added later
 */
public record ControllerSettings(
    ControllerId name,
    Path dataDirectory,
    Path certificates,
    Listening listening,
    List<ControllerAddresses> members,
    boolean joining,
    Duration electionTimeout,
    CoreSettings coreSettings) {

  /** The addresses to bind, which may differ from those that others dial. */
  public record Listening(
      InetSocketAddress api,
      InetSocketAddress agents,
      InetSocketAddress peers,
      InetSocketAddress ledger) {}

  Path ledgerDirectory() {
    return dataDirectory.resolve("ledger");
  }

  /** Throws IllegalArgumentException if the members make no sense. */
  LogSettings forLog(Credentials credentials) {
    return new LogSettings(
        name.value(),
        ledgerDirectory(),
        listening.ledger(),
        members.stream().map(ControllerAddresses::toMember).toList(),
        joining,
        Optional.of(credentials),
        LogTuning.DEFAULT.withElectionTimeout(electionTimeout));
  }
}
