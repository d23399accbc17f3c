package dev.hitless.openflow.wire;

import dev.hitless.openflow.flow.OpenFlowError;
import io.netty.buffer.ByteBuf;

/** What most OpenFlow structures share: two bytes of type, two of length, padding to eight. */
final class Structures {
  private static final int ALIGNMENT = 8;

  private Structures() {}

  /** Starts a structure, and returns where, for {@link #end}. */
  static int begin(ByteBuf out, int type) {
    int start = out.writerIndex();
    out.writeInt(type << 16);
    return start;
  }

  static void end(ByteBuf out, int start) {
    out.setShort(start + 2, out.writerIndex() - start);
  }

  static void pad(ByteBuf out, int start) {
    int length = out.writerIndex() - start;
    out.writeZero(padded(length) - length);
  }

  static int padded(int length) {
    return Math.ceilDiv(length, ALIGNMENT) * ALIGNMENT;
  }

  /** Takes the next structure, whose length counts its padding, off the buffer. */
  static ByteBuf next(ByteBuf in, OpenFlowError ifMalformed) {
    int length = in.getUnsignedShort(in.readerIndex() + 2);
    ifMalformed.unless(length > 0 && length == padded(length) && length <= in.readableBytes());
    return in.readSlice(length);
  }
}
