package dev.hitless.openflow.frame;

/** Both ends are included, and are as in a {@link ConnectionKey}. */
public record AddressRange(boolean isIpv6, Ipv6Address first, Ipv6Address last) {
  public boolean holdsAnEndOf(ConnectionKey connection) {
    return connection.isIpv6() == isIpv6
        && (holds(connection.ipSrc()) || holds(connection.ipDst()));
  }

  private boolean holds(Ipv6Address address) {
    return !isBelow(address, first) && !isBelow(last, address);
  }

  private static boolean isBelow(Ipv6Address one, Ipv6Address other) {
    return one.high() != other.high()
        ? Long.compareUnsigned(one.high(), other.high()) < 0
        : Long.compareUnsigned(one.low(), other.low()) < 0;
  }
}
