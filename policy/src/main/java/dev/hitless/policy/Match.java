package dev.hitless.policy;

import java.util.StringJoiner;

/** The packets that a rule applies to. A field that is {@link #ANY} matches every value. */
public record Match(
    int inPort, Prefix ipSrc, Prefix ipDst, int ipProto, int srcPort, int dstPort, int dscp) {
  public static final int ANY = -1;
  public static final int TCP = 6;
  public static final int UDP = 17;
  public static final Match ALL = new Match(ANY, Prefix.ANY, Prefix.ANY, ANY, ANY, ANY, ANY);

  public Match {
    check("inPort", inPort, 1, Port.HIGHEST);
    check("ipProto", ipProto, 0, 255);
    check("srcPort", srcPort, 0, 65_535);
    check("dstPort", dstPort, 0, 65_535);
    check("dscp", dscp, 0, 63);
    if ((srcPort != ANY || dstPort != ANY) && ipProto != TCP && ipProto != UDP) {
      throw new InvalidPolicyException("srcPort and dstPort need ipProto 6 (TCP) or 17 (UDP)");
    }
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
    return text.toString();
  }

  private static void describe(StringJoiner text, String field, Object value, Object absent) {
    if (!value.equals(absent)) {
      text.add(field + "=" + value);
    }
  }
}
