package dev.hitless.checker.model;

/** The headers that a probe enters with. Its DSCP starts as 0. */
public record Packet(int ipSrc, int ipDst, int ipProto, int srcPort, int dstPort) {
  @Override
  public String toString() {
    return "%s:%d > %s:%d proto %d"
        .formatted(Prefix.dotted(ipSrc), srcPort, Prefix.dotted(ipDst), dstPort, ipProto);
  }
}
