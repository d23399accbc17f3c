package dev.hitless.openflow.frame;

import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Field;

/**
 * Reads the fields that flow entries match out of an Ethernet frame. As in Open vSwitch, a header
 * that is cut short or inconsistent reads as zeros, and only the outermost VLAN tag is looked into.
 */
public final class Headers {
  public static final int ETHERNET_BYTES = 14;
  public static final int TYPE_AT = 12;
  public static final int TAG_BYTES = 4;
  public static final int ETH_TYPE_VLAN = 0x8100;
  public static final int ABSENT = -1;
  public static final long BROADCAST = 0xffff_ffff_ffffL;

  static final int IPV4_BYTES = 20;
  static final int TCP_BYTES = 20;
  static final int UDP_BYTES = 8;
  static final int MORE_FRAGMENTS = 0x2000;

  private static final int ICMP_BYTES = 8;
  private static final int SCTP_BYTES = 12;
  private static final int ETH_TYPE_SERVICE_VLAN = 0x88a8;
  private static final int LOWEST_ETH_TYPE = 0x600;
  private static final int NO_ETH_TYPE = 0x5ff;
  private static final int TCP_FLAGS_AT = 13;
  static final int OFFSET_BITS = 0x1fff;

  private Headers() {}

  /** The frame's fields, with no ingress port and no metadata. */
  public static Bits of(byte[] frame) {
    if (frame.length < ETHERNET_BYTES) {
      return Bits.ZERO;
    }
    Bits headers =
        Bits.ZERO.with(Field.ETH_DST, read(frame, 0, 6)).with(Field.ETH_SRC, read(frame, 6, 6));
    if (tagged(frame)) {
      long id = read(frame, ETHERNET_BYTES, 2) & 0xfff;
      headers = headers.with(Field.VLAN_VID, Field.VLAN_PRESENT | id);
    }
    long type = read(frame, payloadAt(frame) - 2, 2);
    headers = headers.with(Field.ETH_TYPE, type < LOWEST_ETH_TYPE ? NO_ETH_TYPE : type);
    if (type == Field.ETH_TYPE_IPV6) {
      return withIpv6(headers, frame);
    }
    int ip = ipv4At(frame);
    return ip == ABSENT ? Arp.addTo(headers, frame) : withIpv4(headers, frame, ip);
  }

  public static boolean tagged(byte[] frame) {
    if (frame.length < ETHERNET_BYTES + TAG_BYTES) {
      return false;
    }
    long type = read(frame, TYPE_AT, 2);
    return type == ETH_TYPE_VLAN || type == ETH_TYPE_SERVICE_VLAN;
  }

  /** Where a well-formed IPv4 header begins, or {@link #ABSENT}. */
  public static int ipv4At(byte[] frame) {
    int ip = payloadAt(frame);
    if (frame.length < ip + IPV4_BYTES || read(frame, ip - 2, 2) != Field.ETH_TYPE_IPV4) {
      return ABSENT;
    }
    int headerBytes = ipv4HeaderBytes(frame, ip);
    long totalBytes = read(frame, ip + 2, 2);
    boolean consistent =
        headerBytes >= IPV4_BYTES && headerBytes <= totalBytes && ip + totalBytes <= frame.length;
    return consistent ? ip : ABSENT;
  }

  /** The unsigned big-endian number at a place in a frame. */
  public static long read(byte[] frame, int at, int bytes) {
    long value = 0;
    for (int i = 0; i < bytes; i++) {
      value = value << Byte.SIZE | frame[at + i] & 0xff;
    }
    return value;
  }

  public static void write(byte[] frame, int at, int bytes, long value) {
    for (int i = 0; i < bytes; i++) {
      frame[at + i] = (byte) (value >>> Byte.SIZE * (bytes - 1 - i));
    }
  }

  static int ipv4HeaderBytes(byte[] frame, int ip) {
    return (frame[ip] & 0xf) * 4;
  }

  /** A frame whose payload is all zeros. VLAN 0 leaves it untagged. */
  static byte[] ethernet(long destination, long source, int vlan, int type, int payloadBytes) {
    int payloadAt = ETHERNET_BYTES + (vlan == 0 ? 0 : TAG_BYTES);
    byte[] frame = new byte[payloadAt + payloadBytes];
    write(frame, 0, 6, destination);
    write(frame, 6, 6, source);
    if (vlan != 0) {
      write(frame, TYPE_AT, TAG_BYTES, (long) ETH_TYPE_VLAN << Short.SIZE | vlan);
    }
    write(frame, payloadAt - 2, 2, type);
    return frame;
  }

  static int payloadAt(byte[] frame) {
    return ETHERNET_BYTES + (tagged(frame) ? TAG_BYTES : 0);
  }

  private static Bits withIpv4(Bits ethernet, byte[] frame, int ip) {
    long protocol = read(frame, ip + 9, 1);
    int fragment = fragmentOf(read(frame, ip + 6, 2));
    Bits headers =
        ethernet
            .with(Field.IP_FRAG, fragment)
            .with(Field.IP_DSCP, read(frame, ip + 1, 1) >> 2)
            .with(Field.IP_PROTO, protocol)
            .with(Field.IPV4_SRC, read(frame, ip + 12, 4))
            .with(Field.IPV4_DST, read(frame, ip + 16, 4));
    int transport = ip + ipv4HeaderBytes(frame, ip);
    return withTransport(
        headers, Field.IP_PROTO_ICMP, frame, transport, ip + read(frame, ip + 2, 2) - transport);
  }

  private static Bits withIpv6(Bits ethernet, byte[] frame) {
    if (!(Ipv6Packet.in(frame).orElse(null) instanceof Ipv6Packet packet)) {
      return ethernet;
    }
    Bits headers =
        ethernet
            .with(Field.IP_FRAG, packet.fragment())
            .with(Field.IP_DSCP, read(frame, packet.start(), 2) >> 6 & 0x3f)
            .with(Field.IP_PROTO, packet.protocol());
    headers = packet.source(frame).addTo(headers, Field.IPV6_SRC);
    headers = packet.target(frame).addTo(headers, Field.IPV6_DST);
    headers = NeighbourDiscovery.addTo(headers, frame, packet);
    return withTransport(
        headers,
        Field.IP_PROTO_ICMPV6,
        frame,
        packet.transport(),
        packet.end() - packet.transport());
  }

  private static Bits withTransport(
      Bits headers, int icmp, byte[] frame, int transport, long transportBytes) {
    long protocol = headers.get(Field.IP_PROTO);
    long fragment = headers.get(Field.IP_FRAG);
    if (protocol == icmp && transportBytes >= ICMP_BYTES && (fragment & Field.LATER) == 0) {
      return headers
          .with(Field.ICMP_TYPE, read(frame, transport, 1))
          .with(Field.ICMP_CODE, read(frame, transport + 1, 1));
    }
    boolean hasPorts =
        (protocol == Field.IP_PROTO_TCP && tcpHeaderFits(frame, transport, transportBytes))
            || (protocol == Field.IP_PROTO_UDP && transportBytes >= UDP_BYTES)
            || (protocol == Field.IP_PROTO_SCTP && transportBytes >= SCTP_BYTES);
    if ((fragment & Field.LATER) != 0 || !hasPorts) {
      return headers;
    }
    boolean opening =
        protocol == Field.IP_PROTO_TCP
            && (frame[transport + TCP_FLAGS_AT] & (Field.TCP_SYN | Field.TCP_ACK)) == Field.TCP_SYN;
    return headers
        .with(Field.TCP_OPENING, opening ? 1 : 0)
        .with(Field.SRC_PORT, read(frame, transport, 2))
        .with(Field.DST_PORT, read(frame, transport + 2, 2));
  }

  private static int fragmentOf(long flagsAndOffset) {
    if ((flagsAndOffset & OFFSET_BITS) != 0) {
      return Field.FRAGMENT | Field.LATER;
    }
    return (flagsAndOffset & MORE_FRAGMENTS) == 0 ? 0 : Field.FRAGMENT;
  }

  private static boolean tcpHeaderFits(byte[] frame, int tcp, long available) {
    long claimed = available < TCP_BYTES ? 0 : (read(frame, tcp + 12, 1) >> 4) * 4;
    return claimed >= TCP_BYTES && claimed <= available;
  }
}
