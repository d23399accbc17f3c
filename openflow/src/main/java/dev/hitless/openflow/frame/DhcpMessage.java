package dev.hitless.openflow.frame;

import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Field;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SequencedMap;

/**
 * A message of DHCP between a client and a server on its own segment (RFC 2131).
 *
 * @param broadcast whether the client can't take a unicast before it has an address
 * @param clientAddress the one that the client is using, or 0
 * @param leased the one that the server gives it, or 0
 * @param options by their codes, in the order in which they are sent
 */
public record DhcpMessage(
    boolean isReply,
    int transaction,
    boolean broadcast,
    int clientAddress,
    int leased,
    long clientMac,
    SequencedMap<Integer, byte[]> options) {
  public static final int SERVER_PORT = 67;
  public static final int CLIENT_PORT = 68;

  // Options (RFC 2132).
  public static final int SUBNET_MASK = 1;
  public static final int ROUTER = 3;
  public static final int DNS_SERVERS = 6;
  public static final int MTU = 26;
  public static final int REQUESTED_ADDRESS = 50;
  public static final int LEASE_SECONDS = 51;
  public static final int TYPE = 53;
  public static final int SERVER_ID = 54;
  public static final int RENEWAL_SECONDS = 58;
  public static final int REBINDING_SECONDS = 59;
  public static final int CLIENT_ID = 61;

  // Types.
  public static final int DISCOVER = 1;
  public static final int OFFER = 2;
  public static final int REQUEST = 3;
  public static final int ACK = 5;
  public static final int NAK = 6;
  public static final int INFORM = 8;

  private static final int PAD = 0;
  private static final int END = 255;

  /** The kind of the client's hardware address, and its length. */
  private static final short ETHERNET = 0x0106;

  private static final int MAGIC = 0x63825363;
  private static final int RELAY_AT = 24;
  private static final int MAC_AT = 28;
  private static final int OPTIONS_AT = 240;

  /** Some clients drop a message that is shorter than BOOTP's. */
  private static final int MIN_BYTES = 300;

  /** Empty unless the frame holds a whole message that no relay has passed on. */
  public static Optional<DhcpMessage> in(byte[] frame) {
    Bits headers = Headers.of(frame);
    int ip = Headers.ipv4At(frame);
    if (ip == Headers.ABSENT
        || headers.get(Field.IP_PROTO) != Field.IP_PROTO_UDP
        || headers.get(Field.IP_FRAG) != 0) {
      return Optional.empty();
    }
    int start = ip + Headers.ipv4HeaderBytes(frame, ip) + Headers.UDP_BYTES;
    int bytes = ip + (int) Headers.read(frame, ip + 2, 2) - start;
    return bytes < OPTIONS_AT ? Optional.empty() : read(ByteBuffer.wrap(frame).slice(start, bytes));
  }

  private static Optional<DhcpMessage> read(ByteBuffer in) {
    if (in.getShort(1) != ETHERNET
        || in.getInt(RELAY_AT) != 0
        || in.getInt(OPTIONS_AT - 4) != MAGIC) {
      return Optional.empty();
    }
    var options = new LinkedHashMap<Integer, byte[]>();
    in.position(OPTIONS_AT);
    while (in.hasRemaining() && in.get(in.position()) != (byte) END) {
      int code = Byte.toUnsignedInt(in.get());
      if (code != PAD) {
        if (!in.hasRemaining() || Byte.toUnsignedInt(in.get(in.position())) >= in.remaining()) {
          return Optional.empty();
        }
        byte[] value = new byte[Byte.toUnsignedInt(in.get())];
        in.get(value);
        options.putIfAbsent(code, value);
      }
    }
    return Optional.of(
        new DhcpMessage(
            in.get(0) != 1,
            in.getInt(4),
            in.getShort(10) < 0,
            in.getInt(12),
            in.getInt(16),
            in.getLong(MAC_AT) >>> 16,
            options));
  }

  /** An option that is a number of up to four bytes. */
  public OptionalInt number(int code) {
    byte[] value = options.get(code);
    return value == null || value.length > Integer.BYTES
        ? OptionalInt.empty()
        : OptionalInt.of((int) Headers.read(value, 0, value.length));
  }

  /** Broadcast, unless it is a reply that the client can take otherwise. VLAN 0 is no tag. */
  public byte[] toFrame(int vlan, long sourceMac, int sourceAddress) {
    byte[] message = toBytes();
    int unicast = clientAddress != 0 ? clientAddress : broadcast ? 0 : leased;
    boolean toAll = !isReply || unicast == 0;
    int udpBytes = Headers.UDP_BYTES + message.length;
    int ipBytes = Headers.IPV4_BYTES + udpBytes;
    byte[] frame =
        Headers.ethernet(
            toAll ? Headers.BROADCAST : clientMac, sourceMac, vlan, Field.ETH_TYPE_IPV4, ipBytes);
    int ip = frame.length - ipBytes;
    ByteBuffer out = ByteBuffer.wrap(frame).position(ip);
    out.putInt(0x4500 << 16 | ipBytes).putInt(0).putInt(64 << 24 | Field.IP_PROTO_UDP << 16);
    out.putInt(sourceAddress).putInt(toAll ? -1 : unicast);
    out.putInt(isReply ? SERVER_PORT << 16 | CLIENT_PORT : CLIENT_PORT << 16 | SERVER_PORT);
    out.putInt(udpBytes << 16).put(message);
    Checksum.fill(frame, ip);
    return frame;
  }

  private byte[] toBytes() {
    int optionBytes = options.values().stream().mapToInt(value -> 2 + value.length).sum();
    var out = ByteBuffer.allocate(Math.max(MIN_BYTES, OPTIONS_AT + optionBytes + 1));
    out.put((byte) (isReply ? 2 : 1)).putShort(ETHERNET).put((byte) 0).putInt(transaction);
    out.putInt(broadcast ? 0x8000 : 0).putInt(clientAddress).putInt(leased);
    out.putLong(MAC_AT, clientMac << 16).position(OPTIONS_AT - 4).putInt(MAGIC);
    options.forEach((code, value) -> out.put(code.byteValue()).put((byte) value.length).put(value));
    return out.put((byte) END).array();
  }
}
