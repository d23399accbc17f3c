package dev.hitless.network.source;

import static dev.hitless.policy.Match.ANY;

import dev.hitless.policy.Condition;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/**
 * A kind of traffic. A field that is {@link Match#ANY} stands for every value.
 *
 * @param srcPort for ICMP, the type
 * @param dstPort for ICMP, the code
 * @param morePorts how many ports after the one that is named belong to it too
 */
public record Service(int protocol, int srcPort, int dstPort, int morePorts) {
  public static final Service ALL = new Service(ANY, ANY, ANY);

  /** What a router answers to a packet that is too large. Without it the sender hangs. */
  public static final Service FRAGMENTATION_NEEDED = new Service(Match.ICMP, 3, 4);

  private static final Service PACKET_TOO_BIG = new Service(Match.ICMPV6, 2, ANY);

  private static final Map<String, Integer> PROTOCOLS =
      Map.of(
          "icmp",
          Match.ICMP,
          "icmpv6",
          Match.ICMPV6,
          "tcp",
          Match.TCP,
          "udp",
          Match.UDP,
          "sctp",
          Match.SCTP);

  /** Clients pick from 16,384 ports or more. */
  private static final int MOST_PORTS_OF_A_SERVER = 4_096;

  /** Echoes and time stamps. */
  private static final Map<Integer, Integer> ICMP_REPLIES = Map.of(8, 0, 13, 14, 128, 129);

  private static final Set<Integer> ECHOES = Set.of(0, 8, 128, 129);

  public Service(int protocol, int srcPort, int dstPort) {
    this(protocol, srcPort, dstPort, 0);
  }

  /** Reads icmp, icmpv6, tcp, udp or sctp in any case, or an IP protocol number. */
  public static OptionalInt protocolNamed(String name) {
    Integer known = PROTOCOLS.get(name.toLowerCase(Locale.ROOT));
    if (known != null) {
      return OptionalInt.of(known);
    }
    return name.matches("[0-9]{1,3}") && Integer.parseInt(name) <= 255
        ? OptionalInt.of(Integer.parseInt(name))
        : OptionalInt.empty();
  }

  /** Of either version. */
  public boolean isIcmp() {
    return protocol == Match.ICMP || protocol == Match.ICMPV6;
  }

  /** Whether it has the echoes of that protocol, or their replies. */
  public boolean coversEchoes(int icmp) {
    return protocol == icmp && (srcPort == ANY || ECHOES.contains(srcPort));
  }

  public boolean asksForSmallerPackets() {
    return equals(FRAGMENTATION_NEEDED) || equals(PACKET_TOO_BIG);
  }

  /** What it stands for in that version. In IPv6, ICMP means the same messages of ICMPv6. */
  public List<Service> in(IpVersion version) {
    if (version == IpVersion.V4) {
      return protocol == Match.ICMPV6 && namesHeader() ? List.of() : List.of(this);
    } else if (protocol != Match.ICMP) {
      return List.of(this);
    }
    return switch (srcPort) {
      case ANY -> List.of(icmpv6(ANY, ANY));
      case 0 -> List.of(icmpv6(129, dstPort));
      case 8 -> List.of(icmpv6(128, dstPort));
      case 11 -> List.of(icmpv6(3, dstPort));
      case 12 -> dstPort == ANY ? List.of(icmpv6(4, ANY)) : List.of();
      case 3 ->
          switch (dstPort) {
            case ANY -> List.of(icmpv6(1, ANY), PACKET_TOO_BIG);
            case 3 -> List.of(icmpv6(1, 4));
            case 4 -> List.of(PACKET_TOO_BIG);
            default -> List.of();
          };
      default -> List.of();
    };
  }

  private static Service icmpv6(int type, int code) {
    return new Service(Match.ICMPV6, type, code);
  }

  /** The other must have no range. */
  public boolean covers(Service other) {
    return (protocol == ANY || protocol == other.protocol)
        && covers(srcPort, other.srcPort)
        && covers(dstPort, other.dstPort);
  }

  private boolean covers(int first, int port) {
    return first == ANY || (first <= port && port <= first + morePorts);
  }

  /** Whether it looks into a header that later fragments lack. */
  public boolean namesHeader() {
    return srcPort != ANY || dstPort != ANY;
  }

  /**
   * Whether it covers the ports that clients pick for themselves, and so their servers' replies.
   */
  public boolean coversClients() {
    return protocol == ANY
        || (Match.hasPorts(protocol) && (!namesHeader() || morePorts >= MOST_PORTS_OF_A_SERVER));
  }

  /** Whether a client may pick one of its ports for itself. */
  public boolean sharesPortsWithClients() {
    return dstPort + morePorts >= Match.FIRST_PORT_OF_CLIENTS;
  }

  /** Whether it covers TCP to a server whose port could be taken for a client's. */
  public boolean coversHighTcpPorts() {
    return protocol == ANY
        || (protocol == Match.TCP && (!namesHeader() || sharesPortsWithClients()));
  }

  public List<Condition> conditions() {
    var conditions = new ArrayList<Condition>();
    boolean isIcmp = isIcmp();
    if (protocol != ANY) {
      conditions.add(Condition.of(MatchField.IP_PROTO, protocol));
    }
    if (srcPort != ANY) {
      conditions.add(
          new Condition(
              isIcmp ? MatchField.ICMP_TYPE : MatchField.SRC_PORT, srcPort, srcPort + morePorts));
    }
    if (dstPort != ANY) {
      conditions.add(
          new Condition(
              isIcmp ? MatchField.ICMP_CODE : MatchField.DST_PORT, dstPort, dstPort + morePorts));
    }
    return conditions;
  }

  /** Empty for a type of ICMP that nothing answers. */
  Optional<Service> replies() {
    return isIcmp() && srcPort != ANY
        ? Optional.ofNullable(ICMP_REPLIES.get(srcPort))
            .map(type -> new Service(protocol, type, ANY))
        : Optional.of(new Service(protocol, dstPort, srcPort, morePorts));
  }
}
