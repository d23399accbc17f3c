package dev.hitless.openflow.wire;

import dev.hitless.openflow.flow.FlowAction.LearnOutput;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** The one form of Open vSwitch's action {@code learn} that the pipeline uses. */
final class LearnCodec {
  static final int LEARN = 16;

  // A clause begins with its kind and its number of bits.
  private static final int MATCH_A_CONSTANT = 1 << 13 | Integer.SIZE;
  private static final int OUTPUT_TO_A_FIELD = 2 << 11 | Short.SIZE;

  private static final int SECONDS_AT = 12;
  private static final int PRIORITY_AT = 14;
  private static final int COOKIE_AT = 16;
  private static final int TABLE_AT = 26;
  private static final int KEY_AT = 34;

  private LearnCodec() {}

  static void write(ByteBuf out, LearnOutput learn) {
    ActionCodec.beginExtension(out, LEARN).writeShort(0).writeShort(learn.seconds());
    out.writeShort(learn.priority()).writeLong(learn.cookie());
    out.writeShort(0).writeByte(learn.table()).writeZero(5);
    out.writeShort(MATCH_A_CONSTANT).writeInt(learn.key());
    out.writeInt(LoadCodec.OXM_METADATA).writeShort(Integer.SIZE);
    out.writeShort(OUTPUT_TO_A_FIELD).writeInt(LoadCodec.NXM_IN_PORT).writeShort(0);
  }

  /** The caller must write it again, to see whether the rest of the action is as assumed. */
  static @Nullable LearnOutput guess(ByteBuf action) {
    return action.readableBytes() < KEY_AT + Integer.BYTES
        ? null
        : new LearnOutput(
            action.getUnsignedByte(TABLE_AT),
            action.getUnsignedShort(PRIORITY_AT),
            action.getLong(COOKIE_AT),
            action.getInt(KEY_AT),
            action.getUnsignedShort(SECONDS_AT));
  }
}
