package dev.hitless.openflow.wire;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.OpenFlowError;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Table features: of what a switch says there, only the limits and the matches are read. */
public final class TableFeaturesCodec {
  private static final int TABLE_AT = 2;
  private static final int LIMIT_AT = 60;
  private static final int NAME_BYTES = 32;

  private static final int INSTRUCTIONS = 0;
  private static final int NEXT_TABLES = 2;
  private static final int WRITE_ACTIONS = 4;
  private static final int APPLY_ACTIONS = 6;
  private static final int MATCH = 8;
  private static final int WILDCARDS = 10;
  private static final int WRITE_SET_FIELD = 12;
  private static final int APPLY_SET_FIELD = 14;

  /** A switch forwards nothing while it describes its tables, as after each edit of the fabric. */
  private static final byte[] FIELD_PROPERTIES = fieldProperties();

  private TableFeaturesCodec() {}

  /** Asks for every table's features, after setting the given limits. */
  public static void writeRequest(ByteBuf out, int xid, Map<Integer, Integer> limits) {
    int start = Multipart.begin(out, Messages.MULTIPART_REQUEST, xid, Multipart.TABLE_FEATURES);
    limits.forEach((table, limit) -> end(out, begin(out, table, limit)));
    Structures.end(out, start);
  }

  /** The limit of each table that a request or a reply lists. */
  public static Map<Integer, Integer> readLimits(ByteBuf message) {
    Map<Integer, Integer> limits = new LinkedHashMap<>();
    ByteBuf in = Multipart.body(message);
    while (in.isReadable()) {
      int length = in.getUnsignedShort(in.readerIndex());
      OpenFlowError.BAD_LENGTH.unless(length > LIMIT_AT);
      ByteBuf table = in.readSlice(length);
      int limit = Math.clamp(table.getUnsignedInt(LIMIT_AT), 0, Integer.MAX_VALUE);
      limits.put((int) table.getUnsignedByte(TABLE_AT), limit);
    }
    return limits;
  }

  /** Whether the first table that a reply lists can match that field. */
  public static boolean offers(ByteBuf message, Field field) {
    ByteBuf in = Multipart.body(message);
    if (!in.isReadable()) {
      return false;
    }
    ByteBuf table = in.readSlice(in.getUnsignedShort(in.readerIndex()));
    int wanted = MatchCodec.header(field, 0, false) >>> 9;
    for (int at = LIMIT_AT + Integer.BYTES; at < table.capacity(); ) {
      int length = Math.max(Integer.BYTES, table.getUnsignedShort(at + 2));
      for (int item = Integer.BYTES;
          table.getShort(at) == MATCH && item < length;
          item += Integer.BYTES) {
        if (table.getInt(at + item) >>> 9 == wanted) {
          return true;
        }
      }
      at += Structures.padded(length);
    }
    return false;
  }

  /** Describes one of a switch's tables, all of which can do the whole subset. */
  public static void writeTable(ByteBuf out, int table, int tables, int limit) {
    int start = begin(out, table, limit);
    ids(
        out,
        INSTRUCTIONS,
        ActionCodec.GOTO_TABLE,
        ActionCodec.WRITE_METADATA,
        ActionCodec.APPLY_ACTIONS);
    property(out, NEXT_TABLES, () -> IntStream.range(table + 1, tables).forEach(out::writeByte));
    ids(out, WRITE_ACTIONS);
    ids(
        out,
        APPLY_ACTIONS,
        ActionCodec.OUTPUT,
        ActionCodec.PUSH_VLAN,
        ActionCodec.POP_VLAN,
        ActionCodec.DECREMENT_TTL,
        ActionCodec.SET_FIELD);
    out.writeBytes(FIELD_PROPERTIES);
    end(out, start);
  }

  private static byte[] fieldProperties() {
    ByteBuf out = Unpooled.buffer();
    fields(out, MATCH, _ -> true);
    fields(out, WILDCARDS, _ -> true);
    fields(out, WRITE_SET_FIELD, _ -> false);
    fields(out, APPLY_SET_FIELD, Field::settable);
    return ByteBufUtil.getBytes(out);
  }

  private static int begin(ByteBuf out, int table, int limit) {
    int start = out.writerIndex();
    out.writeShort(0).writeByte(table).writeZero(5 + NAME_BYTES);
    out.writeLong(-1).writeLong(-1).writeInt(0).writeInt(limit);
    return start;
  }

  private static void end(ByteBuf out, int start) {
    out.setShort(start, out.writerIndex() - start);
  }

  private static void ids(ByteBuf out, int type, int... ids) {
    property(out, type, () -> Arrays.stream(ids).forEach(id -> out.writeShort(id).writeShort(4)));
  }

  private static void fields(ByteBuf out, int type, Predicate<Field> listed) {
    int start = Structures.begin(out, type);
    for (Field field : MatchCodec.PLAIN_FIELDS) {
      if (listed.test(field)) {
        boolean masked = type == MATCH && field.maskable();
        MatchCodec.PROTOCOLS.stream()
            .map(ipProto -> MatchCodec.header(field, ipProto, masked))
            .distinct()
            .forEach(out::writeInt);
      }
    }
    Structures.end(out, start);
    Structures.pad(out, start);
  }

  private static void property(ByteBuf out, int type, Runnable body) {
    int start = Structures.begin(out, type);
    body.run();
    Structures.end(out, start);
    Structures.pad(out, start);
  }
}
