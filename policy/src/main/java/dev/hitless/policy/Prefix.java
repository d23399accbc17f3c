package dev.hitless.policy;

/**
 * An IP prefix with no host bits set. One of full length stands for an address.
 *
 * @param high the first 64 bits, of which IPv4 uses the first 32
 */
public record Prefix(IpVersion version, long high, long low, int length)
    implements Comparable<Prefix> {
  /** All of IPv4. */
  public static final Prefix ANY = new Prefix(0, 0);

  static final Prefix ANY_IPV6 = new Prefix(IpVersion.V6, 0, 0, 0);

  public Prefix {
    InvalidPolicyException.requireRange("a prefix length", length, 0, version.bits());
    if ((high & ~leading(length)) != 0 || (low & ~leading(length - Long.SIZE)) != 0) {
      throw new InvalidPolicyException(
          "prefix %s/%d has host bits set; write %s"
              .formatted(textOf(version, high, low), length, around(version, high, low, length)));
    }
  }

  /** Of IPv4. */
  public Prefix(int address, int length) {
    this(IpVersion.V4, (long) address << Integer.SIZE, 0, length);
  }

  private static Prefix around(IpVersion version, long high, long low, int length) {
    return new Prefix(version, high & leading(length), low & leading(length - Long.SIZE), length);
  }

  /** Reads "10.0.1.0/24", "2001:db8::/32" or a bare address. */
  public static Prefix parse(String text) {
    if (text.indexOf(':') >= 0) {
      return Ipv6Text.parse(text);
    }
    int slash = text.indexOf('/');
    int end = slash < 0 ? text.length() : slash;
    int address = 0;
    int from = 0;
    for (int octet = 0; octet < 4; octet++) {
      int until = octet == 3 ? end : text.indexOf('.', from);
      address = address << 8 | number(text, from, until, 255);
      from = until + 1;
    }
    return new Prefix(address, slash < 0 ? 32 : number(text, from, text.length(), 32));
  }

  /** As {@link #parseSingle}, for IPv4. */
  public static int parseAddress(String name, String text) {
    return parseSingle(name, text).address();
  }

  /** Reads one address. The name is that of its field, for the refusal. */
  public static Prefix parseSingle(String name, String text) {
    Prefix prefix = parse(text);
    if (!prefix.isSingle()) {
      throw new InvalidPolicyException("%s is %s, and must be one address".formatted(name, prefix));
    }
    return prefix;
  }

  private static int number(String text, int from, int until, int most) {
    boolean valid = until > from && until - from <= 3;
    int value = 0;
    for (int i = from; valid && i < until; i++) {
      char digit = text.charAt(i);
      valid = digit >= '0' && digit <= '9';
      value = value * 10 + digit - '0';
    }
    if (!valid || value > most) {
      throw new InvalidPolicyException(
          "\"%.40s\" is not an IPv4 address or prefix, such as 10.0.1.0/24".formatted(text));
    }
    return value;
  }

  public boolean isSingle() {
    return length == version.bits();
  }

  public boolean isIpv6() {
    return version == IpVersion.V6;
  }

  /** Refuses a prefix of IPv6. */
  public int address() {
    if (isIpv6()) {
      throw new InvalidPolicyException(this + " is IPv6, and only IPv4 will do here");
    }
    return (int) (high >>> Integer.SIZE);
  }

  /** The first 32 bits of its mask. */
  public int mask() {
    return (int) (highMask() >>> Integer.SIZE);
  }

  public long highMask() {
    return leading(length);
  }

  public long lowMask() {
    return leading(length - Long.SIZE);
  }

  private static long leading(int bits) {
    return bits <= 0 ? 0 : bits >= Long.SIZE ? -1 : -1L << Long.SIZE - bits;
  }

  /** For an address of IPv4. */
  public boolean contains(int host) {
    return !isIpv6() && (host & mask()) == address();
  }

  public boolean contains(Prefix other) {
    return version == other.version
        && length <= other.length
        && (other.high & highMask()) == high
        && (other.low & lowMask()) == low;
  }

  /** Whether some address is in both. One of them then lies wholly inside the other. */
  public boolean overlaps(Prefix other) {
    return contains(other) || other.contains(this);
  }

  /** The prefix of that length which has this one's first address. */
  public Prefix withLength(int other) {
    return around(version, high, low, other);
  }

  public Prefix first() {
    return withLength(version.bits());
  }

  public Prefix last() {
    return around(version, high | ~highMask(), low | ~lowMask(), version.bits());
  }

  /** The address after its last. After the highest comes the lowest. */
  public Prefix next() {
    long nextLow = (low | ~lowMask()) + 1;
    return around(version, (high | ~highMask()) + (nextLow == 0 ? 1 : 0), nextLow, version.bits());
  }

  /** IPv4 comes first, and a prefix just before all that lie inside it. */
  @Override
  public int compareTo(Prefix other) {
    int order = version.compareTo(other.version);
    order = order != 0 ? order : Long.compareUnsigned(high, other.high);
    order = order != 0 ? order : Long.compareUnsigned(low, other.low);
    return order != 0 ? order : length - other.length;
  }

  // An enum's own hash differs from run to run, and the cores must iterate alike in every run.
  @Override
  public int hashCode() {
    return (Long.hashCode(high) + 127 * Long.hashCode(low)) * 31 + length;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Prefix that && compareTo(that) == 0;
  }

  /** With no length if it is one address. */
  public String toShortString() {
    return isSingle() ? textOf(version, high, low) : toString();
  }

  private static String textOf(IpVersion version, long high, long low) {
    return version == IpVersion.V6 ? Ipv6Text.of(high, low) : dotted((int) (high >>> Integer.SIZE));
  }

  /** An address as in 10.0.1.7. */
  public static String dotted(int address) {
    return (address >>> 24)
        + "."
        + (address >>> 16 & 255)
        + "."
        + (address >>> 8 & 255)
        + "."
        + (address & 255);
  }

  @Override
  public String toString() {
    return textOf(version, high, low) + "/" + length;
  }
}
