package dev.hitless.openflow.wire;

import io.netty.buffer.ByteBuf;

/** A reply of any length, cut into messages between its items. */
public final class Multipart {
  public static final int DESCRIPTION = 0;
  public static final int FLOWS = 1;
  public static final int AGGREGATE = 2;
  public static final int TABLES = 3;
  public static final int TABLE_FEATURES = 12;
  public static final int PORT_DESCRIPTIONS = 13;
  public static final int FLOW_MONITOR = 16;

  private static final int KIND_AT = 8;
  private static final int FLAGS_AT = 10;
  private static final int BODY_AT = 16;
  private static final int MORE = 1;
  private static final int MAX_ITEM_BYTES = 12 << 10;

  private final ByteBuf out;
  private final int xid;
  private final int kind;
  private int start;

  /** Starts the reply to a request. */
  public Multipart(ByteBuf out, ByteBuf request) {
    this(out, Messages.xid(request), kind(request));
  }

  Multipart(ByteBuf out, int xid, int kind) {
    this.out = out;
    this.xid = xid;
    this.kind = kind;
    this.start = begin(out, Messages.MULTIPART_REPLY, xid, kind);
  }

  /** Where to write one more item, of at most 12 KiB. */
  public ByteBuf item() {
    if (out.writerIndex() - start > Messages.MAX_BYTES - MAX_ITEM_BYTES) {
      out.setShort(start + FLAGS_AT, MORE);
      finish();
      start = begin(out, Messages.MULTIPART_REPLY, xid, kind);
    }
    return out;
  }

  public void finish() {
    Structures.end(out, start);
  }

  public static int kind(ByteBuf message) {
    return message.getUnsignedShort(KIND_AT);
  }

  public static boolean hasMore(ByteBuf message) {
    return (message.getShort(FLAGS_AT) & MORE) != 0;
  }

  public static ByteBuf body(ByteBuf message) {
    return message.readerIndex(BODY_AT);
  }

  static int begin(ByteBuf out, int type, int xid, int kind) {
    int start = Messages.begin(out, type, xid);
    out.writeShort(kind).writeShort(0).writeInt(0);
    return start;
  }
}
