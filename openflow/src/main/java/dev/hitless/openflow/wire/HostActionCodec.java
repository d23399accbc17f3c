package dev.hitless.openflow.wire;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.openflow.frame.Arp;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The extensions of Open vSwitch by which an edge serves its hosts. One {@link FlowAction} may be a
 * run of several, so each is read by guessing it from a few bytes and writing it again.
 */
final class HostActionCodec {
  private static final int NOTE = 8;
  private static final int PUSH = 27;
  private static final int POP = 28;

  // The headers of fields: class, number and bytes.
  private static final int NXM_ETH_DST = 1 << 9 | 6;
  private static final int NXM_ETH_SRC = 2 << 9 | 6;
  private static final int NXM_ARP_SPA = 16 << 9 | 4;
  private static final int NXM_ARP_TPA = 17 << 9 | 4;
  private static final int NXM_ARP_SHA = 1 << 16 | 17 << 9 | 6;
  private static final int NXM_ARP_THA = 1 << 16 | 18 << 9 | 6;
  private static final int OXM_ARP_SHA = 0x8000 << 16 | 24 << 9 | 6;

  private static final int NOTE_AT = 16;
  private static final int ARP_REPLY_BYTES = 8 * 24 + 3 * 16;

  private HostActionCodec() {}

  static void write(ByteBuf out, FlowAction.Note note) {
    extension(
        out,
        NOTE,
        () -> {
          out.writeZero(6);
          note.words().forEach(out::writeLong);
        });
  }

  static void write(ByteBuf out, FlowAction.ReplyToArp reply) {
    stack(out, PUSH, NXM_ETH_SRC);
    stack(out, POP, NXM_ETH_DST);
    stack(out, PUSH, NXM_ARP_SHA);
    stack(out, POP, NXM_ARP_THA);
    stack(out, PUSH, NXM_ARP_SPA);
    stack(out, PUSH, NXM_ARP_TPA);
    stack(out, POP, NXM_ARP_SPA);
    stack(out, POP, NXM_ARP_TPA);
    setField(out, MatchCodec.header(Field.ARP_OP, 0, false), (long) Arp.REPLY << 48);
    setField(out, OXM_ARP_SHA, reply.mac() << 16);
    setField(out, MatchCodec.header(Field.ETH_SRC, 0, false), reply.mac() << 16);
  }

  /** Takes one of these actions off the buffer. Null, with nothing taken, if none comes next. */
  static @Nullable FlowAction read(ByteBuf in) {
    int at = in.readerIndex();
    if (in.readableBytes() < NOTE_AT || in.getUnsignedShort(at) != ActionCodec.EXTENSION) {
      return null;
    }
    FlowAction guess = guess(in.slice());
    if (guess == null) {
      return null;
    }
    ByteBuf written = Unpooled.buffer();
    ActionCodec.write(written, guess);
    OpenFlowError.BAD_ACTION.unless(ByteBufUtil.equals(in, at, written, 0, written.writerIndex()));
    in.skipBytes(written.writerIndex());
    return guess;
  }

  private static @Nullable FlowAction guess(ByteBuf run) {
    return switch (run.getUnsignedShort(8)) {
      case NOTE ->
          new FlowAction.Note(
              IntStream.range(NOTE_AT / Long.BYTES, run.getUnsignedShort(2) / Long.BYTES)
                  .mapToObj(word -> run.getLong(word * Long.BYTES))
                  .toList());
      case PUSH ->
          run.readableBytes() < ARP_REPLY_BYTES
              ? null
              : new FlowAction.ReplyToArp(run.getLong(ARP_REPLY_BYTES - Long.BYTES) >>> 16);
      default -> null;
    };
  }

  private static void stack(ByteBuf out, int kind, int field) {
    extension(
        out, kind, () -> out.writeShort(0).writeInt(field).writeShort((field & 0xff) * Byte.SIZE));
  }

  /** The value is in the leading bytes. */
  private static void setField(ByteBuf out, int field, long value) {
    out.writeShort(ActionCodec.SET_FIELD).writeShort(16).writeInt(field).writeLong(value);
  }

  private static void extension(ByteBuf out, int kind, Runnable body) {
    int start = out.writerIndex();
    ActionCodec.beginExtension(out, kind);
    body.run();
    Structures.pad(out, start);
    Structures.end(out, start);
  }
}
