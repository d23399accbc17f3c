package dev.hitless.policy;

/** An IPv4 prefix with no host bits set. */
public record Prefix(int address, int length) {
  public static final Prefix ANY = new Prefix(0, 0);

  public Prefix {
    InvalidPolicyException.requireRange("a prefix length", length, 0, 32);
    if ((address & ~maskOf(length)) != 0) {
      throw new InvalidPolicyException(
          "prefix %s/%d has host bits set; write %s/%d"
              .formatted(dotted(address), length, dotted(address & maskOf(length)), length));
    }
  }

  /** Reads "10.0.1.0/24", or a bare address as a /32. */
  public static Prefix parse(String text) {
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

  /** Reads one address. The name is that of its field, for the refusal. */
  public static int parseAddress(String name, String text) {
    Prefix prefix = parse(text);
    if (!prefix.isSingle()) {
      throw new InvalidPolicyException("%s is %s, and must be one address".formatted(name, prefix));
    }
    return prefix.address;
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
    return length == Integer.SIZE;
  }

  public int mask() {
    return maskOf(length);
  }

  public boolean contains(int host) {
    return (host & mask()) == address;
  }

  /** Whether some address is in both. One of them then lies wholly inside the other. */
  public boolean overlaps(Prefix other) {
    return contains(other.address) || other.contains(address);
  }

  private static int maskOf(int length) {
    return length == 0 ? 0 : -1 << (32 - length);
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
    return dotted(address) + "/" + length;
  }
}
