package dev.hitless.policy;

/** A prefix, a rule and a packet are each of one version. */
public enum IpVersion {
  V4(4, 32, Match.ICMP),
  V6(6, 128, Match.ICMPV6);

  private final int number;
  private final int bits;
  private final int icmp;

  IpVersion(int number, int bits, int icmp) {
    this.number = number;
    this.bits = bits;
    this.icmp = icmp;
  }

  public int number() {
    return number;
  }

  /** Of an address. */
  public int bits() {
    return bits;
  }

  /** The protocol number of its ICMP. */
  public int icmp() {
    return icmp;
  }

  /** All its addresses. */
  public Prefix any() {
    return this == V4 ? Prefix.ANY : Prefix.ANY_IPV6;
  }

  @Override
  public String toString() {
    return "IPv" + number;
  }
}
