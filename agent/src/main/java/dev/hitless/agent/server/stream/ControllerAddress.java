package dev.hitless.agent.server.stream;

import dev.hitless.protocol.HostAndPort;
import java.net.InetSocketAddress;

/** Where a controller listens for agents. */
public record ControllerAddress(String host, int port) {
  public static ControllerAddress parse(String text) {
    InetSocketAddress parts = HostAndPort.parse(text);
    return new ControllerAddress(parts.getHostString(), parts.getPort());
  }

  /** Reads a line of an agent's note, in which releases before 0.8.0 wrote no brackets. */
  static ControllerAddress parseNoted(String line) {
    return parse(line.replaceFirst("^([^\\[]*:.*):", "[$1]:"));
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
