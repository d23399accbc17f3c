package dev.hitless.openflow.frame;

import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.FlowAction;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** The solicitations and advertisements of neighbours in IPv6 (RFC 4861). */
public final class NeighbourDiscovery {
  // The other types of ICMPv6 that belong to it.
  public static final int ROUTER_SOLICITATION = 133;
  public static final int ROUTER_ADVERTISEMENT = 134;
  public static final int REDIRECT = 137;

  // Types of options.
  public static final int SOURCE_MAC = 1;
  public static final int TARGET_MAC = 2;

  /** An advertisement's flags: it is a router's, it was asked for, and it overrides. */
  public static final int ROUTERS_ANSWER = 0xe000_0000;

  private static final int FLAGS_AT = 4;
  private static final int TARGET_AT = 8;
  private static final int OPTION_AT = 24;
  private static final int OPTION_BYTES = 8;

  private NeighbourDiscovery() {}

  /** A host's question. VLAN 0 leaves it untagged. */
  public static byte[] solicitation(int vlan, long mac, Ipv6Address source, Ipv6Address target) {
    long ending = 0xff00_0000L | target.low() & 0xff_ffff;
    var group = new Ipv6Address(Ipv6Address.ALL_NODES.high(), 1L << 32 | ending);
    ByteBuffer message = ByteBuffer.allocate(OPTION_AT + OPTION_BYTES);
    message.putLong((long) Field.NEIGHBOUR_SOLICITATION << 56).put(target.toBytes());
    return new Ipv6Envelope(vlan, mac, source, 0x3333L << 32 | ending, group)
        .aroundIcmp(message.putLong(option(SOURCE_MAC, mac)).array());
  }

  public static long option(int type, long mac) {
    return (long) (type << 8 | 1) << 48 | mac;
  }

  /** Those headers with its fields, if the packet has them. Only the first option is read. */
  static Bits addTo(Bits headers, byte[] frame, Ipv6Packet packet) {
    if (!isIn(frame, packet)) {
      return headers;
    }
    int at = packet.transport();
    Bits all = Ipv6Address.at(frame, at + TARGET_AT).addTo(headers, Field.ND_TARGET);
    long option = hasOption(packet) ? Headers.read(frame, at + OPTION_AT, OPTION_BYTES) : 0;
    long mac = option & Headers.BROADCAST;
    return all.with(Field.ND_SLL, option == option(SOURCE_MAC, mac) ? mac : 0)
        .with(Field.ND_TLL, option == option(TARGET_MAC, mac) ? mac : 0);
  }

  /** Does in place what {@link FlowAction.AnswerSolicitation} says. */
  public static void answer(byte[] frame, boolean advertises) {
    edit(
        frame,
        packet -> {
          int at = packet.transport();
          byte[] asker = packet.source(frame).toBytes();
          ByteBuffer out = ByteBuffer.wrap(frame);
          out.put(0, frame, 6, 6).put(packet.start() + Ipv6Packet.TARGET_AT, asker);
          out.put(packet.start() + Ipv6Packet.SOURCE_AT, frame, at + TARGET_AT, Ipv6Address.BYTES);
          if (!advertises) {
            out.put(at + TARGET_AT, asker);
            return;
          }
          out.put(at, (byte) Field.NEIGHBOUR_ADVERTISEMENT).putInt(at + FLAGS_AT, ROUTERS_ANSWER);
          out.put(at + OPTION_AT, (byte) TARGET_MAC);
        });
  }

  /** Puts that address into its option. */
  public static void setMac(byte[] frame, long mac) {
    edit(frame, packet -> Headers.write(frame, packet.transport() + OPTION_AT + 2, 6, mac));
  }

  private static void edit(byte[] frame, Consumer<Ipv6Packet> change) {
    Ipv6Packet.in(frame)
        .filter(packet -> isIn(frame, packet) && hasOption(packet))
        .ifPresent(change.andThen(packet -> packet.fillChecksum(frame)));
  }

  private static boolean hasOption(Ipv6Packet packet) {
    return packet.end() - packet.transport() >= OPTION_AT + OPTION_BYTES;
  }

  private static boolean isIn(byte[] frame, Ipv6Packet packet) {
    return packet.protocol() == Field.IP_PROTO_ICMPV6
        && packet.end() - packet.transport() >= OPTION_AT
        && (frame[packet.transport()] == (byte) Field.NEIGHBOUR_SOLICITATION
            || frame[packet.transport()] == (byte) Field.NEIGHBOUR_ADVERTISEMENT);
  }
}
