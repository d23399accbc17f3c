package dev.hitless.openflow.frame;

/** The Internet checksum of an IPv4 header. */
public final class Checksum {
  private static final int CHECKSUM_AT = 10;

  private Checksum() {}

  /**
   * Replaces one byte of the header at {@code ip} and adjusts the checksum by the difference (RFC
   * 1624), so that a header that arrived damaged still shows it.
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
    long sum = 0;
    for (int at = 0; at < Headers.ipv4HeaderBytes(frame, ip); at += 2) {
      sum += Headers.read(frame, ip + at, 2);
    }
    store(frame, ip, sum);
  }

  private static void store(byte[] frame, int ip, long sum) {
    long folded = (sum & 0xffff) + (sum >>> 16);
    Headers.write(frame, ip + CHECKSUM_AT, 2, ~(folded + (folded >>> 16)));
  }
}
