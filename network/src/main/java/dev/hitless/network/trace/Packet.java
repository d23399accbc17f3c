package dev.hitless.network.trace;

import dev.hitless.policy.Condition;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.Prefix;

/**
 * The header fields that rules can match. The ports are the datagram's, whatever the part.
 *
 * @param ipSrc one address, of the same version as {@code ipDst}
 * @param srcPort for ICMP, the type
 * @param dstPort for ICMP, the code
 * @param syn whether it is a TCP segment with SYN and without ACK
 */
public record Packet(
    Prefix ipSrc,
    Prefix ipDst,
    int ipProto,
    int srcPort,
    int dstPort,
    int dscp,
    Part part,
    boolean syn,
    State state) {
  /** What the switch where it enters knows of its connection. */
  public enum State {
    NONE,
    REPLY,
    /** An ICMP error from the side that opened the connection that the other fields describe. */
    RELATED,
    /** One from the other side, so they describe a reply. */
    RELATED_REPLY;

    public static State of(boolean isReply, boolean isRelated) {
      if (isRelated) {
        return isReply ? RELATED_REPLY : RELATED;
      }
      return isReply ? REPLY : NONE;
    }

    boolean isReply() {
      return this == REPLY || this == RELATED_REPLY;
    }

    boolean isRelated() {
      return this == RELATED || this == RELATED_REPLY;
    }
  }

  /** How much of its datagram a packet carries. */
  public enum Part {
    WHOLE,
    FIRST_FRAGMENT,
    /** A first fragment that ends before its TCP or UDP header does. */
    SHORT_FIRST_FRAGMENT,
    LATER_FRAGMENT
  }

  public Packet(
      Prefix ipSrc,
      Prefix ipDst,
      int ipProto,
      int srcPort,
      int dstPort,
      int dscp,
      Part part,
      boolean syn) {
    this(ipSrc, ipDst, ipProto, srcPort, dstPort, dscp, part, syn, State.NONE);
  }

  public Packet(
      Prefix ipSrc, Prefix ipDst, int ipProto, int srcPort, int dstPort, int dscp, Part part) {
    this(ipSrc, ipDst, ipProto, srcPort, dstPort, dscp, part, false);
  }

  /** Of IPv4. */
  public Packet(int ipSrc, int ipDst, int ipProto, int srcPort, int dstPort, int dscp, Part part) {
    this(
        new Prefix(ipSrc, Integer.SIZE),
        new Prefix(ipDst, Integer.SIZE),
        ipProto,
        srcPort,
        dstPort,
        dscp,
        part);
  }

  public IpVersion version() {
    return ipSrc.version();
  }

  /** Whether it is of its own version's ICMP. */
  public boolean isIcmp() {
    return ipProto == version().icmp();
  }

  boolean isNeighbourDiscovery() {
    return ipSrc.isIpv6()
        && isIcmp()
        && srcPort >= 133
        && srcPort <= 137
        && (part == Part.WHOLE || part == Part.FIRST_FRAGMENT);
  }

  /** The segment that would open a connection between the same ports. */
  public Packet withSyn() {
    return new Packet(ipSrc, ipDst, ipProto, srcPort, dstPort, dscp, part, true);
  }

  public Packet as(Part newPart) {
    return new Packet(ipSrc, ipDst, ipProto, srcPort, dstPort, dscp, newPart, syn, state);
  }

  public Packet as(State newState) {
    return new Packet(ipSrc, ipDst, ipProto, srcPort, dstPort, dscp, part, syn, newState);
  }

  /** For a match that names nothing but headers. */
  public boolean hasHeadersOf(Match match) {
    return matches(match, Lookup.first(0));
  }

  boolean matches(Match match, Lookup lookup) {
    return match.version() == version()
        && match.conditions().stream().allMatch(each -> each.admits(valueOf(each, lookup)));
  }

  private long valueOf(Condition asked, Lookup lookup) {
    return switch (asked.field()) {
      case IN_PORT -> lookup.inPort();
      case STAGE -> lookup.stage();
      case SRC_GROUP -> lookup.srcGroups().has((int) asked.first()) ? asked.first() : Match.ANY;
      case DST_GROUP -> lookup.dstGroups().has((int) asked.first()) ? asked.first() : Match.ANY;
      case IP_VERSION -> version().number();
      case IP_SRC, CONNECTION_END -> asked.prefix().contains(ipSrc) ? asked.first() : Match.ANY;
      case IP_DST -> asked.prefix().contains(ipDst) ? asked.first() : Match.ANY;
      case IP_PROTO ->
          state.isRelated()
              ? version().icmp()
              : ipSrc.isIpv6() && part == Part.LATER_FRAGMENT ? Match.IPV6_FRAGMENT : ipProto;
      case SRC_PORT -> srcPort;
      case DST_PORT -> dstPort;
      case DSCP -> dscp;
      case REPLY -> state.isReply() ? 1 : 0;
      case RELATED -> state.isRelated() ? 1 : 0;
      case CONNECTION_PROTO -> ipProto;
      case CONNECTION_PORT -> state.isReply() ? srcPort : dstPort;
      case LATER_FRAGMENT -> part == Part.LATER_FRAGMENT ? Match.LATER : Match.NOT_LATER;
      case OPENS_CONNECTION -> syn ? 1 : 0;
      case ICMP_TYPE -> icmpField(srcPort);
      case ICMP_CODE -> icmpField(dstPort);
    };
  }

  /** An error about another protocol is of no type that a rule could name. */
  private int icmpField(int value) {
    return !isIcmp() ? Match.ANY : part == Part.SHORT_FIRST_FRAGMENT ? 0 : value;
  }

  /** A switch can't tell ports that are missing from two ports of zero. */
  boolean isFirstFragmentWithoutPorts() {
    return Match.hasPorts(ipProto)
        && (part == Part.SHORT_FIRST_FRAGMENT
            || (part == Part.FIRST_FRAGMENT && srcPort == 0 && dstPort == 0));
  }

  Packet withDscp(int newDscp) {
    return new Packet(ipSrc, ipDst, ipProto, srcPort, dstPort, newDscp, part, syn);
  }
}
