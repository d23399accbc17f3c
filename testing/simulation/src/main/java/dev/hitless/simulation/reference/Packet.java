package dev.hitless.simulation.reference;

import dev.hitless.policy.Attachment;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Groups;
import dev.hitless.policy.Match;
import dev.hitless.policy.Prefix;

/**
 * The headers of a packet as it arrives at a switch.
 *
 * @param dstPort for ICMP, the code
 */
public record Packet(
    int inPort,
    int ipSrc,
    int ipDst,
    int ipProto,
    int dstPort,
    int dscp,
    boolean laterFragment,
    boolean syn) {
  public static final int SRC_PORT = 1024;
  public static final int ICMP_TYPE = 3;

  private static final long ABSENT = -1;

  record State(int stage, Groups srcGroups, Groups dstGroups) {}

  /** That of a packet which the underlay has brought. */
  public static final int NO_PORT = 0;

  public Packet arrivingAt(int port, int markedDscp) {
    return new Packet(port, ipSrc, ipDst, ipProto, dstPort, markedDscp, laterFragment, syn);
  }

  /** From that attachment's own address, if it has one. */
  Packet enteringAt(Attachment at) {
    int source =
        at.addressing().addresses().stream().findFirst().map(Prefix::address).orElse(ipSrc);
    return new Packet(at.port(), source, ipDst, ipProto, dstPort, 0, laterFragment, syn);
  }

  /** At that stage, and in those groups. */
  boolean matches(Match match, State state) {
    if (!match.ipDst().contains(ipDst)) {
      return false;
    }
    for (Condition condition : match.conditions()) {
      long value = valueOf(condition, state);
      if (value < condition.first() || value > condition.last()) {
        return false;
      }
    }
    return true;
  }

  /** A new field doesn't compile until it is given a value here. */
  private long valueOf(Condition asked, State state) {
    return switch (asked.field()) {
      case STAGE -> state.stage();
      case SRC_GROUP ->
          state.srcGroups().numbers().anyMatch(each -> each == asked.first())
              ? asked.first()
              : ABSENT;
      case DST_GROUP ->
          state.dstGroups().numbers().anyMatch(each -> each == asked.first())
              ? asked.first()
              : ABSENT;
      case IN_PORT -> inPort;
      // Ipv6Trial has the other.
      case IP_VERSION -> 4;
      case IP_SRC -> Integer.toUnsignedLong(ipSrc);
      case IP_DST -> Integer.toUnsignedLong(ipDst);
      case IP_PROTO -> ipProto;
      case DSCP -> dscp;
      // Nothing is sent to the one source. ConnectionTrial has replies.
      case REPLY, RELATED, CONNECTION_PROTO, CONNECTION_PORT, CONNECTION_END -> 0;
      case LATER_FRAGMENT -> laterFragment ? 1 : 0;
      case SRC_PORT -> laterFragment ? ABSENT : SRC_PORT;
      case DST_PORT, ICMP_CODE -> laterFragment ? ABSENT : dstPort;
      case OPENS_CONNECTION -> syn && !laterFragment ? 1 : 0;
      case ICMP_TYPE -> laterFragment ? ABSENT : ICMP_TYPE;
    };
  }
}
