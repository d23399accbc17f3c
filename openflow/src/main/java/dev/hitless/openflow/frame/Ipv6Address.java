package dev.hitless.openflow.frame;

import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Field;
import java.nio.ByteBuffer;

/** The two halves of an IPv6 address. */
public record Ipv6Address(long high, long low) {
  public static final Ipv6Address ALL_NODES = new Ipv6Address(0xff02L << 48, 1);
  static final int BYTES = 16;

  public static Ipv6Address in(Bits headers, Field field) {
    return new Ipv6Address(headers.get(field), headers.get(field.lowHalf()));
  }

  public static Ipv6Address at(byte[] bytes, int at) {
    return new Ipv6Address(Headers.read(bytes, at, 8), Headers.read(bytes, at + 8, 8));
  }

  Bits addTo(Bits headers, Field field) {
    return headers.with(field, high).with(field.lowHalf(), low);
  }

  public byte[] toBytes() {
    return ByteBuffer.allocate(BYTES).putLong(high).putLong(low).array();
  }
}
