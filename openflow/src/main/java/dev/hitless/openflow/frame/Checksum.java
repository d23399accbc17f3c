package dev.hitless.openflow.frame;

/** The Internet checksum. */
public final class Checksum {
  private static final int CHECKSUM_AT = 10;

  private Checksum() {}

  /**
   * Replaces one byte of the IPv4 header at {@code ip} and adjusts the checksum by the difference
   * (RFC 1624), so that a header that arrived damaged still shows it.
   */
  public static void replace(byte[] frame, int ip, int offset, int value) {
    int wordAt = ip + (offset & ~1);
    long before = Headers.read(frame, wordAt, 2);
    frame[ip + offset] = (byte) value;
    long checksum = Headers.read(frame, ip + CHECKSUM_AT, 2);
    store(frame, ip, (checksum ^ 0xffff) + (before ^ 0xffff) + Headers.read(frame, wordAt, 2));
  }

  /** Fills in the checksum of a new header, where it is still zero. */
  static void fill(byte[] frame, int ip) {
    store(frame, ip, sum(frame, ip, ip + Headers.ipv4HeaderBytes(frame, ip)));
  }

  /** Of those bytes, taken in pairs. */
  static long sum(byte[] frame, int from, int until) {
    long sum = 0;
    for (int at = from; at < until; at++) {
      sum += Byte.toUnsignedLong(frame[at]) << ((at - from) % 2 == 0 ? 8 : 0);
    }
    return sum;
  }

  static int of(long sum) {
    long folded = (sum & 0xffff) + (sum >>> 16);
    return (int) ~(folded + (folded >>> 16)) & 0xffff;
  }

  private static void store(byte[] frame, int ip, long sum) {
    Headers.write(frame, ip + CHECKSUM_AT, 2, of(sum));
  }
}
