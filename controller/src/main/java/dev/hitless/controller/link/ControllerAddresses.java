package dev.hitless.controller.link;

import dev.hitless.ledger.log.Member;
import dev.hitless.trust.Identity;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a controller is reached, each as HOST:PORT. Bad ones throw IllegalArgumentException.
 *
 * @param agents if every controller has one, agents are told them all
 */
public record ControllerAddresses(
    String name, String ledger, String peer, Optional<String> agents) {
  private static final Pattern HOST_AND_PORT =
      Pattern.compile("(?:\\[([0-9a-fA-F:.]+)]|([A-Za-z0-9.-]{1,253})):(\\d{1,5})");

  public ControllerAddresses {
    name = Identity.controller(name).name();
    split(ledger);
    split(peer);
    agents.ifPresent(ControllerAddresses::split);
  }

  /** Reads NAME=LEDGER,PEER[,AGENTS]. */
  public static ControllerAddresses parse(String text) {
    String[] parts = text.split("[=,]", -1);
    if (parts.length < 3 || parts.length > 4 || text.indexOf('=') != parts[0].length()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not NAME=LEDGER_HOST:PORT,PEER_HOST:PORT[,AGENT_HOST:PORT]");
    }
    return new ControllerAddresses(
        parts[0], parts[1], parts[2], parts.length == 4 ? Optional.of(parts[3]) : Optional.empty());
  }

  public static ControllerAddresses of(Member member) {
    return parse(member.name() + "=" + member.address() + "," + member.details());
  }

  public Member toMember() {
    return new Member(name, ledger, peer + agents.map(address -> "," + address).orElse(""));
  }

  /** Reads HOST:PORT without looking the host up. */
  public static InetSocketAddress split(String address) {
    Matcher parts = HOST_AND_PORT.matcher(address);
    if (!parts.matches() || Integer.parseInt(parts.group(3)) > 65_535) {
      throw new IllegalArgumentException("'%.80s' is not HOST:PORT".formatted(address));
    }
    return InetSocketAddress.createUnresolved(
        parts.group(parts.group(1) == null ? 2 : 1), Integer.parseInt(parts.group(3)));
  }
}
