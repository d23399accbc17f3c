package dev.hitless.openflow.frame;

import dev.hitless.openflow.flow.Field;
import java.nio.ByteBuffer;

/**
 * The addresses of a message that stays on its link.
 *
 * @param vlan 0 for no tag
 */
public record Ipv6Envelope(
    int vlan, long sourceMac, Ipv6Address source, long targetMac, Ipv6Address target) {
  /** A host believes neighbour discovery only if no router has passed it on. */
  private static final int HOP_LIMIT = 255;

  /** A frame with that message of ICMPv6, whose checksum it fills in. */
  public byte[] aroundIcmp(byte[] message) {
    return around(Field.IP_PROTO_ICMPV6, message);
  }

  public byte[] aroundUdp(int sourcePort, int targetPort, byte[] data) {
    int bytes = Headers.UDP_BYTES + data.length;
    ByteBuffer datagram = ByteBuffer.allocate(bytes).putInt(sourcePort << 16 | targetPort);
    return around(Field.IP_PROTO_UDP, datagram.putInt(bytes << 16).put(data).array());
  }

  private byte[] around(int protocol, byte[] payload) {
    int bytes = Ipv6Packet.HEADER_BYTES + payload.length;
    byte[] frame = Headers.ethernet(targetMac, sourceMac, vlan, Field.ETH_TYPE_IPV6, bytes);
    ByteBuffer out = ByteBuffer.wrap(frame).position(frame.length - bytes);
    out.putInt(6 << 28).putInt(payload.length << 16 | protocol << 8 | HOP_LIMIT);
    out.put(source.toBytes()).put(target.toBytes()).put(payload);
    Ipv6Packet.in(frame).orElseThrow().fillChecksum(frame);
    return frame;
  }
}
