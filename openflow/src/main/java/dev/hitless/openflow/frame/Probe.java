package dev.hitless.openflow.frame;

import dev.hitless.openflow.flow.Field;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;

/**
 * An IP packet that asks to be traced. The request is the last 24 bytes of the frame: a magic
 * number, the id, and the tables whose entries to record.
 *
 * @param tracedTables bit <i>t</i> stands for table <i>t</i>
 * @param vlan 0 for an untagged frame
 * @param srcPort for ICMP, the type
 * @param dstPort for ICMP, the code
 * @param syn whether a TCP segment has that flag. It has no other
 * @param ipv6 its source and destination in place of the others, or nothing
 */
public record Probe(
    long id,
    long tracedTables,
    int vlan,
    int ipSrc,
    int ipDst,
    int ipProto,
    int srcPort,
    int dstPort,
    boolean syn,
    List<Ipv6Address> ipv6) {
  public static final int TTL = 64;

  /** "hitless?" in ASCII. */
  private static final long MAGIC = 0x6869746c6573733fL;

  private static final int MARKER_BYTES = 3 * Long.BYTES;
  private static final int IP_PAYLOAD_BYTES = Headers.TCP_BYTES + MARKER_BYTES;
  private static final byte[] ADDRESSES = {2, 0, 0, 0, 0, 2, 2, 0, 0, 0, 0, 1};

  /** How much of its datagram a frame carries. */
  public enum Part {
    WHOLE(0, IP_PAYLOAD_BYTES),
    FIRST_FRAGMENT(Headers.MORE_FRAGMENTS, IP_PAYLOAD_BYTES),
    /** Ends in the middle of the ports. The rest of the frame is Ethernet padding. */
    SHORT_FIRST_FRAGMENT(Headers.MORE_FRAGMENTS, 2),
    /** Its data begins like a transport header with the probe's ports, which must not count. */
    LATER_FRAGMENT(5, IP_PAYLOAD_BYTES);

    private final int flagsAndOffset;
    private final int payloadBytes;

    Part(int flagsAndOffset, int payloadBytes) {
      this.flagsAndOffset = flagsAndOffset;
      this.payloadBytes = payloadBytes;
    }

    private int ipv6ExtensionBytes() {
      return this == WHOLE ? 0 : Ipv6Packet.EXTENSION_BYTES;
    }
  }

  public Probe(
      long id,
      long tracedTables,
      int vlan,
      int ipSrc,
      int ipDst,
      int ipProto,
      int srcPort,
      int dstPort) {
    this(id, tracedTables, vlan, ipSrc, ipDst, ipProto, srcPort, dstPort, false);
  }

  public Probe(
      long id,
      long tracedTables,
      int vlan,
      int ipSrc,
      int ipDst,
      int ipProto,
      int srcPort,
      int dstPort,
      boolean syn) {
    this(id, tracedTables, vlan, ipSrc, ipDst, ipProto, srcPort, dstPort, syn, List.of());
  }

  public Probe inIpv6(Ipv6Address source, Ipv6Address target) {
    return new Probe(
        id, tracedTables, vlan, 0, 0, ipProto, srcPort, dstPort, syn, List.of(source, target));
  }

  public byte[] toFrame() {
    return toFrame(Part.WHOLE);
  }

  public byte[] toFrame(Part part) {
    int ip = Headers.ETHERNET_BYTES + (vlan == 0 ? 0 : Headers.TAG_BYTES);
    int headerBytes =
        ipv6.isEmpty() ? Headers.IPV4_BYTES : Ipv6Packet.HEADER_BYTES + part.ipv6ExtensionBytes();
    ByteBuffer frame = ByteBuffer.allocate(ip + headerBytes + IP_PAYLOAD_BYTES);
    frame.put(ADDRESSES);
    if (vlan != 0) {
      frame.putShort((short) Headers.ETH_TYPE_VLAN).putShort((short) vlan);
    }
    if (ipv6.isEmpty()) {
      putIpv4Header(frame, part);
    } else {
      putIpv6Header(frame, part);
    }
    if (ipProto == (ipv6.isEmpty() ? Field.IP_PROTO_ICMP : Field.IP_PROTO_ICMPV6)) {
      frame.put((byte) srcPort).put((byte) dstPort);
    } else {
      frame.putShort((short) srcPort).putShort((short) dstPort);
    }
    if (ipProto == Field.IP_PROTO_UDP) {
      frame.putShort((short) IP_PAYLOAD_BYTES);
    } else if (ipProto == Field.IP_PROTO_TCP) {
      frame
          .putLong(0)
          .put((byte) (Headers.TCP_BYTES / 4 << 4))
          .put((byte) (syn ? Field.TCP_SYN : 0));
    }
    frame.position(frame.limit() - MARKER_BYTES).putLong(MAGIC).putLong(id).putLong(tracedTables);
    return frame.array();
  }

  private void putIpv4Header(ByteBuffer frame, Part part) {
    int ip = frame.putShort((short) Field.ETH_TYPE_IPV4).position();
    frame.putShort((short) 0x4500).putShort((short) (Headers.IPV4_BYTES + part.payloadBytes));
    frame.putInt(part.flagsAndOffset).put((byte) TTL).put((byte) ipProto).putShort((short) 0);
    frame.putInt(ipSrc).putInt(ipDst);
    Checksum.fill(frame.array(), ip);
  }

  private void putIpv6Header(ByteBuffer frame, Part part) {
    frame.putShort((short) Field.ETH_TYPE_IPV6).putInt(6 << 28);
    frame.putShort((short) (part.ipv6ExtensionBytes() + part.payloadBytes));
    frame.put((byte) (part == Part.WHOLE ? ipProto : Ipv6Packet.FRAGMENT_HEADER)).put((byte) TTL);
    ipv6.forEach(address -> frame.put(address.toBytes()));
    if (part != Part.WHOLE) {
      int offset = part.flagsAndOffset & Headers.OFFSET_BITS;
      frame.putInt(ipProto << 24 | offset << 3 | (offset == 0 ? 1 : 0)).putInt(0);
    }
  }

  /** The id of the probe that this frame is, if it is one. */
  public static OptionalLong idOf(byte[] frame) {
    int marker = frame.length - MARKER_BYTES;
    return marker >= 0 && Headers.read(frame, marker, Long.BYTES) == MAGIC
        ? OptionalLong.of(Headers.read(frame, marker + Long.BYTES, Long.BYTES))
        : OptionalLong.empty();
  }

  /** The tables to record for a frame that {@link #idOf} has recognised. */
  public static long tracedTablesOf(byte[] frame) {
    return Headers.read(frame, frame.length - Long.BYTES, Long.BYTES);
  }
}
