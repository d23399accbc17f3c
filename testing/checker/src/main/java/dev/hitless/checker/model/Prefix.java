package dev.hitless.checker.model;

import java.math.BigInteger;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An IP prefix.
 *
 * @param address of IPv6, only the last 32 bits
 * @param ipv6 the whole address, or null for IPv4
 */
public record Prefix(int address, int length, @Nullable BigInteger ipv6) {
  public static final Prefix ANY = new Prefix(0, 0);
  public static final Prefix ANY_IPV6 = ofIpv6(BigInteger.ZERO, 0);

  /** Java reads an address of ::ffff:0:0/96 as one of IPv4. */
  private static final BigInteger MAPPED = BigInteger.valueOf(0xffffL << 32);

  public Prefix(int address, int length) {
    this(address, length, null);
  }

  public static Prefix ofIpv6(BigInteger address, int length) {
    return new Prefix(address.intValue(), length, address);
  }

  public static Prefix host(int address) {
    return new Prefix(address, 32);
  }

  /** Reads an address, with or without a length; anything else is an illegal argument. */
  public static Prefix parse(String text) {
    int slash = text.indexOf('/');
    byte[] octets = InetAddress.ofLiteral(slash < 0 ? text : text.substring(0, slash)).getAddress();
    int bits = text.contains(":") ? 128 : 32;
    int length = slash < 0 ? bits : Integer.parseInt(text, slash + 1, text.length(), 10);
    if (length < 0 || length > bits) {
      throw new IllegalArgumentException(text + " is not a prefix");
    }
    return bits == 32
        ? new Prefix(ByteBuffer.wrap(octets).getInt(), length)
        : ofIpv6(
            new BigInteger(1, octets).or(octets.length == 4 ? MAPPED : BigInteger.ZERO), length);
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

  public boolean isIpv6() {
    return ipv6 != null;
  }

  /** Of one of its addresses. */
  int bits() {
    return isIpv6() ? 128 : 32;
  }

  /** For an address of IPv4. */
  public boolean contains(int other) {
    return contains(other, null);
  }

  boolean contains(int other, @Nullable BigInteger otherIpv6) {
    if (ipv6 == null || otherIpv6 == null) {
      return ipv6 == null && otherIpv6 == null && (other & mask()) == address;
    }
    return ipv6.xor(otherIpv6).bitLength() <= 128 - length;
  }

  /** Whether that is one of its addresses, and neither the first nor the last. */
  boolean hasHost(Prefix host) {
    return host.length == bits() && Stream.of(-1, 1).map(host::plus).allMatch(this::overlaps);
  }

  private Prefix plus(int step) {
    return ipv6 == null
        ? new Prefix(address + step, length)
        : ofIpv6(ipv6.add(BigInteger.valueOf(step)), length);
  }

  boolean overlaps(Prefix other) {
    return contains(other.address, other.ipv6) || other.contains(address, ipv6);
  }

  Prefix atMost(int bits) {
    return length <= bits ? this : cutTo(bits);
  }

  private Prefix cutTo(int bits) {
    return ipv6 == null
        ? new Prefix(address & new Prefix(0, bits).mask(), bits)
        : ofIpv6(ipv6.shiftRight(128 - bits).shiftLeft(128 - bits), bits);
  }

  boolean hasHostBits() {
    return isIpv6() ? !equals(cutTo(length)) : (address & ~mask()) != 0;
  }

  private int mask() {
    return (int) (-1L << (32 - length));
  }

  public String addressText() {
    return ipv6 == null
        ? dotted(address)
        : "%032x".formatted(ipv6).replaceAll("(.{4})(?!$)", "$1:");
  }

  @Override
  public String toString() {
    return addressText() + "/" + length;
  }
}
