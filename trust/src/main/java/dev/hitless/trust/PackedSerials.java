package dev.hitless.trust;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Serial numbers side by side and in order, so that equal sets are equal bytes. */
public final class PackedSerials {
  private static final int WIDTH = 20;
  private static final int MAX_COUNT = 10_000;

  public static final int MAX_BYTES = MAX_COUNT * WIDTH;

  private PackedSerials() {}

  /** Leaves out what no list of revoked certificates has room for. */
  public static byte[] pack(Collection<SerialNumber> serials) {
    List<BigInteger> values =
        serials.stream()
            .map(SerialNumber::value)
            .filter(value -> value.bitLength() <= WIDTH * Byte.SIZE)
            .sorted(Comparator.naturalOrder())
            .limit(MAX_COUNT)
            .toList();
    var packed = ByteBuffer.allocate(values.size() * WIDTH);
    for (BigInteger value : values) {
      byte[] padded = value.setBit(WIDTH * Byte.SIZE).toByteArray();
      packed.put(padded, 1, WIDTH);
    }
    return packed.array();
  }

  public static Set<SerialNumber> unpack(byte[] packed) {
    var serials = new HashSet<SerialNumber>();
    for (int at = 0; at + WIDTH <= packed.length; at += WIDTH) {
      serials.add(new SerialNumber(new BigInteger(1, packed, at, WIDTH)));
    }
    return serials;
  }
}
