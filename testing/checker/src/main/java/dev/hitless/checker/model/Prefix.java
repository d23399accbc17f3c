package dev.hitless.checker.model;

import java.net.Inet4Address;
import java.nio.ByteBuffer;

/** An IPv4 prefix. */
public record Prefix(int address, int length) {
  public static final Prefix ANY = new Prefix(0, 0);

  public static Prefix host(int address) {
    return new Prefix(address, 32);
  }

  /** Reads {@code a.b.c.d} or {@code a.b.c.d/n}; anything else is an illegal argument. */
  public static Prefix parse(String text) {
    int slash = text.indexOf('/');
    byte[] octets =
        Inet4Address.ofLiteral(slash < 0 ? text : text.substring(0, slash)).getAddress();
    int length = slash < 0 ? 32 : Integer.parseInt(text, slash + 1, text.length(), 10);
    if (length < 0 || length > 32) {
      throw new IllegalArgumentException(text + " is not a prefix");
    }
    return new Prefix(ByteBuffer.wrap(octets).getInt(), length);
  }

  public static String dotted(int address) {
    return (address >>> 24)
        + "."
        + (address >>> 16 & 255)
        + "."
        + (address >>> 8 & 255)
        + "."
        + (address & 255);
  }

  public boolean contains(int other) {
    return (other & mask()) == address;
  }

  /** Whether that is one of its addresses, and neither the first nor the last. */
  boolean hasHost(Prefix host) {
    return host.length == 32 && contains(host.address - 1) && contains(host.address + 1);
  }

  boolean overlaps(Prefix other) {
    return contains(other.address) || other.contains(address);
  }

  Prefix atMost(int bits) {
    return length <= bits ? this : new Prefix(address & new Prefix(0, bits).mask(), bits);
  }

  boolean hasHostBits() {
    return (address & ~mask()) != 0;
  }

  private int mask() {
    return (int) (-1L << (32 - length));
  }

  @Override
  public String toString() {
    return dotted(address) + "/" + length;
  }
}
