package dev.hitless.policy;

import java.util.StringJoiner;

/**
 * The packets that a rule applies to. A field that is {@link #ANY} matches every value.
 *
 * @param laterFragment {@link #LATER} for IP fragments other than the first, {@link #NOT_LATER} for
 *     all other packets. Later fragments have no ports, so naming a port implies {@link #NOT_LATER}
 * @param opensConnection whether it applies only to TCP segments with SYN and without ACK. That
 *     implies {@link #NOT_LATER} too
 */
public record Match(
    int inPort,
    Prefix ipSrc,
    Prefix ipDst,
    int ipProto,
    int srcPort,
    int dstPort,
    int dscp,
    int laterFragment,
    boolean opensConnection) {
  public static final int ANY = -1;
  public static final int NOT_LATER = 0;
  public static final int LATER = 1;
  public static final int TCP = 6;
  public static final int UDP = 17;
  public static final Match ALL = new Match(ANY, Prefix.ANY, Prefix.ANY, ANY, ANY, ANY, ANY);

  public Match {
    check("inPort", inPort, 1, Port.HIGHEST);
    check("ipProto", ipProto, 0, 255);
    check("srcPort", srcPort, 0, 65_535);
    check("dstPort", dstPort, 0, 65_535);
    check("dscp", dscp, 0, 63);
    check("laterFragment", laterFragment, NOT_LATER, LATER);
    if (srcPort != ANY || dstPort != ANY) {
      if (ipProto != TCP && ipProto != UDP) {
        throw new InvalidPolicyException("srcPort and dstPort need ipProto 6 (TCP) or 17 (UDP)");
      }
      if (laterFragment == LATER) {
        throw new InvalidPolicyException(
            "a later fragment has no ports; leave out either laterFragment, or srcPort and dstPort");
      }
      laterFragment = NOT_LATER;
    }
    if (opensConnection) {
      if (ipProto != TCP || laterFragment == LATER) {
        throw new InvalidPolicyException(
            "opensConnection needs ipProto 6 (TCP), and no later fragment opens one");
      }
      laterFragment = NOT_LATER;
    }
  }

  /** A match that says nothing of TCP's flags. */
  public Match(
      int inPort,
      Prefix ipSrc,
      Prefix ipDst,
      int ipProto,
      int srcPort,
      int dstPort,
      int dscp,
      int laterFragment) {
    this(inPort, ipSrc, ipDst, ipProto, srcPort, dstPort, dscp, laterFragment, false);
  }

  /** A match that says nothing of fragments. */
  public Match(
      int inPort, Prefix ipSrc, Prefix ipDst, int ipProto, int srcPort, int dstPort, int dscp) {
    this(inPort, ipSrc, ipDst, ipProto, srcPort, dstPort, dscp, ANY);
  }

  public boolean namesPort() {
    return srcPort != ANY || dstPort != ANY;
  }

  /** Whether {@link #laterFragment} says more than the rest implies, and so has to be written. */
  public boolean namesLaterFragment() {
    return laterFragment != ANY && !namesPort() && !opensConnection;
  }

  private static void check(String field, int value, int least, int most) {
    if (value != ANY) {
      InvalidPolicyException.requireRange(field, value, least, most);
    }
  }

  @Override
  public String toString() {
    var text = new StringJoiner(" ").setEmptyValue("any");
    describe(text, "inPort", inPort, ANY);
    describe(text, "ipSrc", ipSrc, Prefix.ANY);
    describe(text, "ipDst", ipDst, Prefix.ANY);
    describe(text, "ipProto", ipProto, ANY);
    describe(text, "srcPort", srcPort, ANY);
    describe(text, "dstPort", dstPort, ANY);
    describe(text, "dscp", dscp, ANY);
    if (namesLaterFragment()) {
      text.add("laterFragment=" + (laterFragment == LATER));
    }
    describe(text, "opensConnection", opensConnection, false);
    return text.toString();
  }

  private static void describe(StringJoiner text, String field, Object value, Object absent) {
    if (!value.equals(absent)) {
      text.add(field + "=" + value);
    }
  }
}
