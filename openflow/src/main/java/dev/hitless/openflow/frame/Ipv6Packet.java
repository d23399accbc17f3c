package dev.hitless.openflow.frame;

import dev.hitless.openflow.flow.Field;
import java.util.Optional;
import java.util.Set;

/**
 * Where the parts of an IPv6 packet lie in a frame, as Open vSwitch reads it.
 *
 * @param protocol that after the extension headers. It is 0 if those are cut short, and {@link
 *     #FRAGMENT_HEADER} in a later fragment
 * @param fragment as {@link Field#IP_FRAG}
 */
public record Ipv6Packet(int start, int transport, int end, int protocol, int fragment) {
  public static final int HOP_LIMIT_AT = 7;

  static final int HEADER_BYTES = 40;
  static final int SOURCE_AT = 8;
  static final int TARGET_AT = 24;
  static final int FRAGMENT_HEADER = 44;

  /** No extension header is shorter. */
  static final int EXTENSION_BYTES = 8;

  private static final int AUTHENTICATION = 51;
  private static final Set<Integer> EXTENSIONS = Set.of(0, 43, FRAGMENT_HEADER, AUTHENTICATION, 60);

  /** Empty unless the frame holds a whole one. */
  public static Optional<Ipv6Packet> in(byte[] frame) {
    int ip = Headers.payloadAt(frame);
    if (frame.length < ip + HEADER_BYTES || Headers.read(frame, ip - 2, 2) != Field.ETH_TYPE_IPV6) {
      return Optional.empty();
    }
    int end = ip + HEADER_BYTES + (int) Headers.read(frame, ip + 4, 2);
    return end > frame.length ? Optional.empty() : Optional.of(between(frame, ip, end));
  }

  /** There must be room for the fixed header. */
  static Ipv6Packet between(byte[] frame, int start, int end) {
    int protocol = Byte.toUnsignedInt(frame[start + 6]);
    int at = start + HEADER_BYTES;
    int fragment = 0;
    while (EXTENSIONS.contains(protocol)) {
      if (at + EXTENSION_BYTES > end || at + lengthOf(protocol, frame[at + 1]) > end) {
        return new Ipv6Packet(start, end, end, 0, 0);
      }
      long offsetAndFlags = protocol == FRAGMENT_HEADER ? Headers.read(frame, at + 2, 2) : 0;
      if (offsetAndFlags >>> 3 != 0) {
        return new Ipv6Packet(start, end, end, protocol, Field.FRAGMENT | Field.LATER);
      }
      fragment |= offsetAndFlags == 0 ? 0 : Field.FRAGMENT;
      int next = Byte.toUnsignedInt(frame[at]);
      at += lengthOf(protocol, frame[at + 1]);
      protocol = next;
    }
    return new Ipv6Packet(start, at, end, protocol, fragment);
  }

  private static int lengthOf(int extension, byte stated) {
    return switch (extension) {
      case FRAGMENT_HEADER -> EXTENSION_BYTES;
      case AUTHENTICATION -> 4 * (Byte.toUnsignedInt(stated) + 2);
      default -> 8 * (Byte.toUnsignedInt(stated) + 1);
    };
  }

  Ipv6Address source(byte[] frame) {
    return Ipv6Address.at(frame, start + SOURCE_AT);
  }

  Ipv6Address target(byte[] frame) {
    return Ipv6Address.at(frame, start + TARGET_AT);
  }

  /** For ICMPv6 and UDP. */
  void fillChecksum(byte[] frame) {
    int at = transport + (protocol == Field.IP_PROTO_UDP ? 6 : 2);
    Headers.write(frame, at, 2, 0);
    long sum =
        Checksum.sum(frame, start + SOURCE_AT, start + HEADER_BYTES)
            + Checksum.sum(frame, transport, end)
            + (end - transport)
            + protocol;
    int checksum = Checksum.of(sum);
    Headers.write(frame, at, 2, checksum == 0 && protocol == Field.IP_PROTO_UDP ? -1 : checksum);
  }
}
