package dev.hitless.checker.model;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * The headers that a probe enters with. Its DSCP starts as 0.
 *
 * @param srcPort for ICMP, the type
 * @param dstPort for ICMP, the code
 * @param ipv6Src null for IPv4
 */
public record Packet(
    int ipSrc,
    int ipDst,
    int ipProto,
    int srcPort,
    int dstPort,
    boolean laterFragment,
    boolean syn,
    @Nullable BigInteger ipv6Src,
    @Nullable BigInteger ipv6Dst) {
  public Packet(
      int ipSrc,
      int ipDst,
      int ipProto,
      int srcPort,
      int dstPort,
      boolean laterFragment,
      boolean syn) {
    this(ipSrc, ipDst, ipProto, srcPort, dstPort, laterFragment, syn, null, null);
  }

  public Packet(
      int ipSrc, int ipDst, int ipProto, int srcPort, int dstPort, boolean laterFragment) {
    this(ipSrc, ipDst, ipProto, srcPort, dstPort, laterFragment, false);
  }

  /** A whole packet, or a first fragment, which rules treat alike. */
  public Packet(int ipSrc, int ipDst, int ipProto, int srcPort, int dstPort) {
    this(ipSrc, ipDst, ipProto, srcPort, dstPort, false);
  }

  /** The same between those addresses, of either version. */
  public Packet between(Prefix source, Prefix target) {
    return new Packet(
        source.address(),
        target.address(),
        ipProto,
        srcPort,
        dstPort,
        laterFragment,
        syn,
        source.ipv6(),
        target.ipv6());
  }

  public Prefix source() {
    return ipv6Src == null ? Prefix.host(ipSrc) : Prefix.ofIpv6(ipv6Src, 128);
  }

  public Prefix target() {
    return ipv6Dst == null ? Prefix.host(ipDst) : Prefix.ofIpv6(ipv6Dst, 128);
  }

  public boolean isIpv6() {
    return ipv6Src != null;
  }

  /** A later fragment of IPv6 has the number of the fragment header. */
  int protocolSeen() {
    return isIpv6() && laterFragment ? 44 : ipProto;
  }

  boolean isNeighbourDiscovery() {
    return isIpv6() && protocolSeen() == 58 && srcPort >= 133 && srcPort <= 137;
  }

  @Override
  public String toString() {
    return "%s:%d > %s:%d proto %d%s"
        .formatted(
            source().addressText(),
            srcPort,
            target().addressText(),
            dstPort,
            ipProto,
            laterFragment ? " later fragment" : syn ? " SYN" : "");
  }
}
