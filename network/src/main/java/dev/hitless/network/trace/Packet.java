package dev.hitless.network.trace;

import dev.hitless.policy.Match;

/** The header fields that rules can match. */
public record Packet(int ipSrc, int ipDst, int ipProto, int srcPort, int dstPort, int dscp) {
  boolean matches(Match match, int inPort) {
    return fits(match.inPort(), inPort)
        && match.ipSrc().contains(ipSrc)
        && match.ipDst().contains(ipDst)
        && fits(match.ipProto(), ipProto)
        && fits(match.srcPort(), srcPort)
        && fits(match.dstPort(), dstPort)
        && fits(match.dscp(), dscp);
  }

  Packet withDscp(int newDscp) {
    return new Packet(ipSrc, ipDst, ipProto, srcPort, dstPort, newDscp);
  }

  private static boolean fits(int wanted, int actual) {
    return wanted == Match.ANY || wanted == actual;
  }
}
