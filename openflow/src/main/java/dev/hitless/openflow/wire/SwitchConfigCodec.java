package dev.hitless.openflow.wire;

import dev.hitless.openflow.flow.FragmentMode;
import io.netty.buffer.ByteBuf;

/** A switch's configuration, of which only the fragment mode matters here. */
public final class SwitchConfigCodec {
  private static final int FRAGMENT_MODE_BITS = 3;

  private SwitchConfigCodec() {}

  /** Writes a {@link Messages#SET_CONFIG} or a {@link Messages#GET_CONFIG_REPLY}. */
  public static void write(ByteBuf out, int type, int xid, FragmentMode mode) {
    int start = Messages.begin(out, type, xid);
    // Open vSwitch sends no packet-in at all over its management socket while this is 0.
    int bytesOfMissedPackets = 128;
    out.writeShort(mode.ordinal()).writeShort(bytesOfMissedPackets);
    Structures.end(out, start);
  }

  public static FragmentMode read(ByteBuf message) {
    int flags = message.readerIndex(Messages.HEADER_BYTES).readUnsignedShort();
    return FragmentMode.values()[flags & FRAGMENT_MODE_BITS];
  }
}
