package dev.hitless.openflow.wire;

import dev.hitless.openflow.flow.OpenFlowError;
import io.netty.buffer.ByteBuf;

/** Open vSwitch's extension that makes its connection tracker forget one zone. */
public final class ZoneFlushCodec {
  private static final long NICIRA_FLUSH_ZONE = 0x2320L << 32 | 29;

  private ZoneFlushCodec() {}

  public static void write(ByteBuf out, int xid, int zone) {
    int start = Messages.begin(out, Messages.EXPERIMENTER, xid);
    Structures.end(out.writeLong(NICIRA_FLUSH_ZONE).writeZero(6).writeShort(zone), start);
  }

  /** Refuses every other extension. */
  public static int read(ByteBuf message) {
    OpenFlowError.BAD_EXPERIMENTER.unless(
        message.getLong(Messages.HEADER_BYTES) == NICIRA_FLUSH_ZONE);
    return message.getUnsignedShort(Messages.HEADER_BYTES + Long.BYTES + 6);
  }
}
