package dev.hitless.openflow.wire;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.frame.ConnectionKey;
import dev.hitless.openflow.frame.Ipv6Address;
import io.netty.buffer.ByteBuf;

/** The extension of Open vSwitch 3.1 that makes its tracker forget some connections of a zone. */
public final class ConnectionFlushCodec {
  private static final long NICIRA_FLUSH = 0x2320L << 32 | 32;

  // The message's properties, and those within the first of them.
  private static final int AS_OPENED = 0;
  private static final int ZONE = 2;
  private static final int SOURCE = 0;
  private static final int TARGET = 1;
  private static final int SOURCE_PORT = 2;
  private static final int TARGET_PORT = 3;
  private static final int ICMP_ID = 4;
  private static final int ICMP_TYPE = 5;
  private static final int ICMP_CODE = 6;

  private static final long MAPPED_IPV4 = 0xffffL << Integer.SIZE;

  private ConnectionFlushCodec() {}

  /**
   * @param pattern for the direction in which they were opened. A zero matches anything. For ICMP,
   *     its ports are the id, and the type above the code
   */
  public static void write(ByteBuf out, int xid, int zone, ConnectionKey pattern) {
    int start = Messages.begin(out, Messages.EXPERIMENTER, xid);
    out.writeLong(NICIRA_FLUSH).writeByte(pattern.ipProto()).writeZero(7);
    property(
        out,
        AS_OPENED,
        () -> {
          out.writeZero(4);
          address(out, SOURCE, pattern.isIpv6(), pattern.ipSrc());
          address(out, TARGET, pattern.isIpv6(), pattern.ipDst());
          if (pattern.ipProto() == Field.IP_PROTO_ICMP
              || pattern.ipProto() == Field.IP_PROTO_ICMPV6) {
            property(out, ICMP_ID, () -> out.writeShort(pattern.srcPort()));
            property(out, ICMP_TYPE, () -> out.writeByte(pattern.dstPort() >> Byte.SIZE));
            property(out, ICMP_CODE, () -> out.writeByte(pattern.dstPort()));
          } else {
            property(out, SOURCE_PORT, () -> out.writeShort(pattern.srcPort()));
            property(out, TARGET_PORT, () -> out.writeShort(pattern.dstPort()));
          }
        });
    property(out, ZONE, () -> out.writeShort(zone));
    Structures.end(out, start);
  }

  private static void address(ByteBuf out, int type, boolean isIpv6, Ipv6Address address) {
    if (address.high() != 0 || address.low() != 0) {
      long low = isIpv6 ? address.low() : MAPPED_IPV4 | address.low();
      property(out, type, () -> out.writeLong(address.high()).writeLong(low));
    }
  }

  private static void property(ByteBuf out, int type, Runnable value) {
    int start = out.writerIndex();
    out.writeShort(type).writeShort(0);
    value.run();
    Structures.end(out, start);
    Structures.pad(out, start);
  }
}
