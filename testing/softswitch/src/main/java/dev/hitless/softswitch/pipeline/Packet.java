package dev.hitless.softswitch.pipeline;

import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.frame.Arp;
import dev.hitless.openflow.frame.Checksum;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.Ipv6Packet;
import dev.hitless.openflow.frame.NeighbourDiscovery;
import java.util.EnumSet;
import java.util.List;

/** A frame on its way through the tables, and its headers, kept in step as actions edit it. */
final class Packet {
  private static final int ADDRESS_BYTES = 6;
  private static final int TAG_CONTROL_AT = Headers.TYPE_AT + 2;
  private static final int VLAN_ID_BITS = 0xfff;
  private static final int TOS_AT = 1;
  private static final int TTL_AT = 8;
  private static final int ECN_BITS = 3;

  private byte[] frame;
  private Bits headers;

  /** Counted from the end of the frame, which tags don't move. */
  private final int ipFromEnd;

  Packet(int inPort, byte[] arrived) {
    frame = arrived.clone();
    headers = Headers.of(frame).with(Field.IN_PORT, inPort);
    int ip =
        isIpv6()
            ? Ipv6Packet.in(frame).map(Ipv6Packet::start).orElse(Headers.ABSENT)
            : Headers.ipv4At(frame);
    ipFromEnd = ip == Headers.ABSENT ? Headers.ABSENT : frame.length - ip;
  }

  Packet(Packet original) {
    frame = original.frame.clone();
    headers = original.headers;
    ipFromEnd = original.ipFromEnd;
  }

  Bits headers() {
    return headers;
  }

  byte[] copyOfFrame() {
    return frame.clone();
  }

  private boolean isIpv6() {
    return headers.get(Field.ETH_TYPE) == Field.ETH_TYPE_IPV6;
  }

  boolean isFragment() {
    return headers.get(Field.IP_FRAG) != 0;
  }

  /** Such a first fragment could pass a deny of its real port. */
  boolean lacksSctpPorts() {
    return headers.get(Field.IP_FRAG) == Field.FRAGMENT
        && headers.get(Field.IP_PROTO) == Field.IP_PROTO_SCTP
        && headers.get(Field.SRC_PORT) == 0
        && headers.get(Field.DST_PORT) == 0;
  }

  /** The entries see ports of zero, and the frame keeps its own. */
  void hidePorts() {
    headers = headers.with(Field.SRC_PORT, 0).with(Field.DST_PORT, 0);
  }

  void writeMetadata(long value, long mask) {
    headers = headers.with(Field.METADATA, headers.get(Field.METADATA) & ~mask | value & mask);
  }

  void pushVlan() {
    resizeAfterAddresses(Headers.TAG_BYTES);
    Headers.write(frame, Headers.TYPE_AT, Headers.TAG_BYTES, (long) Headers.ETH_TYPE_VLAN << 16);
    headers = headers.with(Field.VLAN_VID, Field.VLAN_PRESENT);
  }

  void popVlan() {
    if (Headers.tagged(frame)) {
      resizeAfterAddresses(-Headers.TAG_BYTES);
      headers = headers.with(Field.VLAN_VID, Headers.of(frame).get(Field.VLAN_VID));
    }
  }

  void set(Field field, long value) {
    headers = headers.with(field, value);
    switch (field) {
      case CT_STATE, CT_MARK, CT_PROTO, CT_DST_PORT, IN_PORT -> {}
      case CT_END, CT_IPV6_END, CT_IPV6_END_LOW -> {}
      case REG2, REG3, REG4, REG5, REG6, REG7, REG8, REG9, REG10, REG11, REG12 -> {}
      case ETH_DST -> Headers.write(frame, 0, ADDRESS_BYTES, value);
      case ETH_SRC -> Headers.write(frame, ADDRESS_BYTES, ADDRESS_BYTES, value);
      case VLAN_VID -> {
        if (Headers.tagged(frame)) {
          long control = Headers.read(frame, TAG_CONTROL_AT, 2);
          Headers.write(frame, TAG_CONTROL_AT, 2, control & ~VLAN_ID_BITS | value & VLAN_ID_BITS);
        }
      }
      case ND_SLL, ND_TLL -> NeighbourDiscovery.setMac(frame, value);
      case IP_DSCP -> {
        if (ipFromEnd != Headers.ABSENT && isIpv6()) {
          Headers.write(frame, ip(), 2, Headers.read(frame, ip(), 2) & ~(0x3f << 6) | value << 6);
        } else if (ipFromEnd != Headers.ABSENT) {
          Checksum.replace(frame, ip(), TOS_AT, (int) value << 2 | frame[ip() + TOS_AT] & ECN_BITS);
        }
      }
      default -> throw new IllegalStateException(field + " can't be set");
    }
  }

  void replyToArp(long mac) {
    Arp.reply(frame, mac);
    readAgain(List.of(Field.ETH_DST, Field.ETH_SRC, Field.ARP_OP, Field.ARP_SPA, Field.ARP_TPA));
  }

  void answerSolicitation(boolean advertises) {
    NeighbourDiscovery.answer(frame, advertises);
    readAgain(List.of(Field.ETH_DST, Field.ICMP_TYPE));
    readAgain(EnumSet.range(Field.IPV6_SRC, Field.ND_TLL));
  }

  private void readAgain(Iterable<Field> fields) {
    Bits reply = Headers.of(frame);
    for (Field field : fields) {
      headers = headers.with(field, reply.get(field));
    }
  }

  /** False if the packet may go no further. */
  boolean decrementTtl() {
    int ttl =
        ipFromEnd == Headers.ABSENT
            ? 0
            : Byte.toUnsignedInt(frame[ip() + (isIpv6() ? Ipv6Packet.HOP_LIMIT_AT : TTL_AT)]);
    if (ttl <= 1) {
      return false;
    }
    if (isIpv6()) {
      frame[ip() + Ipv6Packet.HOP_LIMIT_AT]--;
    } else {
      Checksum.replace(frame, ip(), TTL_AT, ttl - 1);
    }
    return true;
  }

  private int ip() {
    return frame.length - ipFromEnd;
  }

  private void resizeAfterAddresses(int growth) {
    byte[] resized = new byte[frame.length + growth];
    int tail = Math.min(frame.length, resized.length) - Headers.TYPE_AT;
    System.arraycopy(frame, 0, resized, 0, Headers.TYPE_AT);
    System.arraycopy(frame, frame.length - tail, resized, resized.length - tail, tail);
    frame = resized;
  }
}
