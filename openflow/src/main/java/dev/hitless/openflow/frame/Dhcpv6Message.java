package dev.hitless.openflow.frame;

import dev.hitless.openflow.flow.Field;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SequencedMap;

/**
 * A message of DHCPv6 between a client and a server on its own link (RFC 8415).
 *
 * @param options by their codes, in the order in which they are sent. Of each code the first counts
 */
public record Dhcpv6Message(int type, int transaction, SequencedMap<Integer, byte[]> options) {
  public static final int CLIENT_PORT = 546;
  public static final int SERVER_PORT = 547;

  // Types.
  public static final int SOLICIT = 1;
  public static final int ADVERTISE = 2;
  public static final int REQUEST = 3;
  public static final int CONFIRM = 4;
  public static final int RENEW = 5;
  public static final int REBIND = 6;
  public static final int REPLY = 7;
  public static final int RELEASE = 8;
  public static final int DECLINE = 9;
  public static final int INFORMATION_REQUEST = 11;

  // Options.
  public static final int CLIENT_ID = 1;
  public static final int SERVER_ID = 2;
  public static final int ASSOCIATION = 3;
  public static final int ADDRESS = 5;
  public static final int PREFERENCE = 7;
  public static final int STATUS = 13;
  public static final int RAPID_COMMIT = 14;
  public static final int DNS_SERVERS = 23;
  public static final int REFRESH_SECONDS = 32;

  /** An association has an id and two times before its own options. */
  public static final int ASSOCIATION_BYTES = 12;

  /** Empty unless the frame holds a whole message. */
  public static Optional<Dhcpv6Message> in(byte[] frame) {
    return Ipv6Packet.in(frame)
        .filter(packet -> packet.protocol() == Field.IP_PROTO_UDP && packet.fragment() == 0)
        .filter(packet -> packet.end() - packet.transport() >= Headers.UDP_BYTES + Integer.BYTES)
        .flatMap(
            packet -> {
              ByteBuffer in = ByteBuffer.wrap(frame).limit(packet.end());
              int head = in.position(packet.transport() + Headers.UDP_BYTES).getInt();
              return read(in)
                  .map(options -> new Dhcpv6Message(head >>> 24, head & 0xff_ffff, options));
            });
  }

  private static Optional<SequencedMap<Integer, byte[]>> read(ByteBuffer in) {
    var options = new LinkedHashMap<Integer, byte[]>();
    while (in.hasRemaining()) {
      if (in.remaining() < Integer.BYTES
          || in.getChar(in.position() + 2) > in.remaining() - Integer.BYTES) {
        return Optional.empty();
      }
      int code = in.getChar();
      byte[] value = new byte[in.getChar()];
      in.get(value);
      options.putIfAbsent(code, value);
    }
    return Optional.of(options);
  }

  /** That of the association for which addresses are asked or given. */
  public OptionalInt associationId() {
    byte[] association = options.get(ASSOCIATION);
    return association == null || association.length < ASSOCIATION_BYTES
        ? OptionalInt.empty()
        : OptionalInt.of(ByteBuffer.wrap(association).getInt());
  }

  /** The first in that association. */
  public Optional<Ipv6Address> address() {
    return Optional.ofNullable(options.get(ASSOCIATION))
        .filter(_ -> associationId().isPresent())
        .flatMap(association -> read(ByteBuffer.wrap(association).position(ASSOCIATION_BYTES)))
        .map(inner -> inner.get(ADDRESS))
        .filter(address -> address.length >= Ipv6Address.BYTES)
        .map(address -> Ipv6Address.at(address, 0));
  }

  /** With its code and its length. */
  public static byte[] option(int code, byte[] value) {
    return ByteBuffer.allocate(Integer.BYTES + value.length)
        .putInt(code << 16 | value.length)
        .put(value)
        .array();
  }

  public byte[] toBytes() {
    var out = new ByteArrayOutputStream();
    out.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(type << 24 | transaction).array());
    options.forEach((code, value) -> out.writeBytes(option(code, value)));
    return out.toByteArray();
  }
}
