package dev.hitless.openflow.wire;

import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.ConnectionStandIn;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.flow.OpenFlowError;
import io.netty.buffer.ByteBuf;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A match as a list of OXM fields: each a 4-byte header, a value, and perhaps a mask. */
final class MatchCodec {
  private static final int OXM_MATCH = 1;
  private static final int BASIC_CLASS = 0x8000;
  private static final int NICIRA_CLASS = 1;
  private static final int HAS_MASK = 0x100;

  // TCP's flags are an extension of the Open Networking Foundation's in OpenFlow 1.4.
  private static final int TCP_FLAGS =
      0xffff << 16 | Field.TCP_OPENING.number() << 9 | HAS_MASK | 8;
  private static final long ONF_OPENING =
      0x4f4e4600L << 32 | Field.TCP_SYN << 16 | Field.TCP_SYN | Field.TCP_ACK;

  // The index is an extension of Nicira's, and has 20 bits.
  private static final int ERSPAN_INDEX = 0xffff << 16 | Field.LAST_ERSPAN_INDEX.number() << 9 | 8;
  private static final long NICIRA_LAST_INDEX = 0x2320L << 32 | 0xfffff;

  /** Those that have a header of four bytes. */
  static final Set<Field> PLAIN_FIELDS =
      EnumSet.complementOf(
          EnumSet.of(
              Field.TCP_OPENING,
              Field.LAST_ERSPAN_INDEX,
              Field.IPV6_SRC_LOW,
              Field.IPV6_DST_LOW,
              Field.CT_IPV6_END_LOW,
              Field.ND_TARGET_LOW));

  /** The numbers of each one's two ports follow those of the one before. */
  private static final List<Integer> PROTOCOLS_WITH_PORTS =
      List.of(Field.IP_PROTO_TCP, Field.IP_PROTO_UDP, Field.IP_PROTO_SCTP);

  /** Those that give some field another number. */
  static final List<Integer> PROTOCOLS =
      List.of(Field.IP_PROTO_TCP, Field.IP_PROTO_UDP, Field.IP_PROTO_SCTP, Field.IP_PROTO_ICMPV6);

  /** From the numbers of ICMP's fields to those of ICMPv6's. */
  private static final int TO_ICMPV6 = 10;

  /** From the header of a connection's opener's address to that of its other one. */
  private static final int TO_RESPONDER = 1 << 9;

  /** With the lowest bit of the class before the number. */
  private static final @Nullable Field[] BY_NUMBER = new Field[256];

  static {
    for (Field field : PLAIN_FIELDS) {
      for (int ipProto : PROTOCOLS) {
        BY_NUMBER[header(field, ipProto, false) >>> 9 & 0xff] = field;
      }
      if (isConnectionsEnd(field)) {
        BY_NUMBER[header(field, 0, false) + TO_RESPONDER >>> 9 & 0xff] = field;
      }
    }
  }

  private MatchCodec() {}

  static void write(ByteBuf out, FlowMatch match) {
    int start = Structures.begin(out, OXM_MATCH);
    for (Field field : match.possibleFields()) {
      long mask = match.has(field) ? match.mask(field) : 0;
      if (mask != 0 && field == Field.TCP_OPENING) {
        out.writeInt(TCP_FLAGS).writeLong(ONF_OPENING);
      } else if (mask != 0 && field == Field.LAST_ERSPAN_INDEX) {
        out.writeInt(ERSPAN_INDEX).writeLong(NICIRA_LAST_INDEX);
      } else if (field.hasLowHalf()) {
        writeAddress(out, match, field);
      } else if (mask != 0 && !field.isLowHalf()) {
        boolean masked = mask != field.fullMask();
        out.writeInt(headerIn(match.values(), field, masked));
        writeValue(out, field, match.value(field));
        if (masked) {
          writeValue(out, field, mask);
        }
      }
    }
    Structures.end(out, start);
    Structures.pad(out, start);
  }

  private static void writeAddress(ByteBuf out, FlowMatch match, Field high) {
    Field low = high.lowHalf();
    if (match.has(high) || match.has(low)) {
      boolean masked = (match.mask(high) & match.mask(low)) != -1;
      out.writeInt(headerIn(match.values(), high, masked))
          .writeLong(match.value(high))
          .writeLong(match.value(low));
      if (masked) {
        out.writeLong(match.mask(high)).writeLong(match.mask(low));
      }
    }
  }

  /** Takes a whole match with its padding off the buffer, without looking inside. */
  static ByteBuf slice(ByteBuf in) {
    int length = in.getUnsignedShort(in.readerIndex() + 2);
    OpenFlowError.BAD_MATCH_LENGTH.unless(
        length >= 4 && Structures.padded(length) <= in.readableBytes());
    return in.readSlice(Structures.padded(length));
  }

  static FlowMatch read(ByteBuf in) {
    ByteBuf oxms = slice(in);
    OpenFlowError.BAD_MATCH_TYPE.unless(oxms.readUnsignedShort() == OXM_MATCH);
    oxms.writerIndex(oxms.readUnsignedShort());
    Bits values = Bits.ZERO;
    Bits masks = Bits.ZERO;
    while (oxms.isReadable()) {
      int header = oxms.readInt();
      if (header == TCP_FLAGS) {
        OpenFlowError.BAD_FIELD.unless(oxms.readLong() == ONF_OPENING);
        OpenFlowError.BAD_PREREQUISITE.unless(
            new FlowMatch(values, masks).guarantees(Field.TCP_OPENING));
        values = values.with(Field.TCP_OPENING, 1);
        masks = masks.with(Field.TCP_OPENING, 1);
        continue;
      }
      if (header == ERSPAN_INDEX) {
        OpenFlowError.BAD_FIELD.unless(oxms.readLong() == NICIRA_LAST_INDEX);
        values = values.with(Field.LAST_ERSPAN_INDEX, 1);
        masks = masks.with(Field.LAST_ERSPAN_INDEX, 1);
        continue;
      }
      Field field = fieldOf(header, OpenFlowError.BAD_FIELD);
      boolean masked = (header & HAS_MASK) != 0;
      OpenFlowError.BAD_MATCH_LENGTH.unless((header & 0xff) == field.bytes() * (masked ? 2 : 1));
      long value = readValue(oxms, field);
      long low = field.hasLowHalf() ? oxms.readLong() : 0;
      long mask = masked ? readValue(oxms, field) & field.fullMask() : field.fullMask();
      OpenFlowError.BAD_PREREQUISITE.unless(
          new FlowMatch(values, masks).guarantees(field)
              && header == headerIn(values, field, masked));
      OpenFlowError.BAD_VALUE.unless(field.holds(value));
      OpenFlowError.BAD_MASK.unless(!masked || field.maskable());
      OpenFlowError.BAD_WILDCARDS.unless((value & ~mask) == 0);
      OpenFlowError.REPEATED_FIELD.unless(masks.get(field) == 0);
      values = values.with(field, value);
      masks = masks.with(field, mask);
      if (field.hasLowHalf()) {
        long lowMask = masked ? oxms.readLong() : -1;
        OpenFlowError.BAD_WILDCARDS.unless((low & ~lowMask) == 0);
        OpenFlowError.REPEATED_FIELD.unless(masks.get(field.lowHalf()) == 0);
        values = values.with(field.lowHalf(), low);
        masks = masks.with(field.lowHalf(), lowMask);
      }
    }
    return ConnectionStandIn.read(new FlowMatch(values, masks));
  }

  private static int headerIn(Bits values, Field field, boolean masked) {
    boolean isResponders =
        isConnectionsEnd(field) && (values.get(Field.CT_STATE) & Field.CT_REPLY) != 0;
    return header(field, (int) values.get(Field.IP_PROTO), masked)
        + (isResponders ? TO_RESPONDER : 0);
  }

  private static boolean isConnectionsEnd(Field field) {
    return field == Field.CT_END || field == Field.CT_IPV6_END;
  }

  static int header(Field field, int ipProto, boolean masked) {
    int length = masked ? HAS_MASK | 2 * field.bytes() : field.bytes();
    return classOf(field) << 16 | number(field, ipProto) << 9 | length;
  }

  static Field fieldOf(int header, OpenFlowError ifUnknown) {
    Field field = BY_NUMBER[header >>> 9 & 0xff];
    if (field == null || header >>> 16 != classOf(field)) {
      throw ifUnknown.exception();
    }
    return field;
  }

  static void writeValue(ByteBuf out, Field field, long value) {
    switch (field.bytes()) {
      case 1 -> out.writeByte((int) value);
      case 2 -> out.writeShort((int) value);
      case 4 -> out.writeInt((int) value);
      case 6 -> out.writeShort((int) (value >>> 32)).writeInt((int) value);
      default -> out.writeLong(value);
    }
  }

  static long readValue(ByteBuf in, Field field) {
    return switch (field.bytes()) {
      case 1 -> in.readUnsignedByte();
      case 2 -> in.readUnsignedShort();
      case 4 -> in.readUnsignedInt();
      case 6 -> (long) in.readUnsignedShort() << 32 | in.readUnsignedInt();
      default -> in.readLong();
    };
  }

  private static int classOf(Field field) {
    return field.isRegister()
            || field == Field.IP_FRAG
            || field == Field.CT_STATE
            || field == Field.CT_MARK
            || field == Field.CT_PROTO
            || field == Field.CT_DST_PORT
            || isConnectionsEnd(field)
        ? NICIRA_CLASS
        : BASIC_CLASS;
  }

  private static int number(Field field, int ipProto) {
    if (ipProto == Field.IP_PROTO_ICMPV6
        && (field == Field.ICMP_TYPE || field == Field.ICMP_CODE)) {
      return field.number() + TO_ICMPV6;
    }
    boolean isPort = field == Field.SRC_PORT || field == Field.DST_PORT;
    return field.number() + (isPort ? 2 * Math.max(0, PROTOCOLS_WITH_PORTS.indexOf(ipProto)) : 0);
  }
}
