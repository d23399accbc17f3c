package dev.hitless.openflow.wire;

import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.openflow.flow.PortState;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** The list of a switch's ports, and the change of one's configuration. */
public final class PortCodec {
  private static final int PORT_MOD = 16;
  private static final int PORT_DESCRIPTIONS = 13;
  private static final int LENGTH_AT = 4;
  private static final int ADDRESS_AT = 8;
  private static final int CONFIG_AT = 32;
  private static final int MIN_LENGTH = 40;

  private PortCodec() {}

  public static void writeRequest(ByteBuf out, int xid) {
    Structures.end(out, Multipart.begin(out, Messages.MULTIPART_REQUEST, xid, PORT_DESCRIPTIONS));
  }

  public static List<PortState> readPorts(ByteBuf message) {
    var ports = new ArrayList<PortState>();
    for (ByteBuf in = Multipart.body(message); in.isReadable(); ) {
      int length = in.getUnsignedShort(in.readerIndex() + LENGTH_AT);
      OpenFlowError.BAD_LENGTH.unless(length >= MIN_LENGTH);
      ByteBuf port = in.readSlice(length);
      ports.add(
          new PortState(port.getInt(0), port.getLong(ADDRESS_AT) >>> 16, port.getInt(CONFIG_AT)));
    }
    return ports;
  }

  /** Changes only the bits of the mask. */
  public static void writeChange(ByteBuf out, int xid, PortState port, int config, int mask) {
    int start = Messages.begin(out, PORT_MOD, xid);
    out.writeInt(port.number()).writeInt(0).writeLong(port.address() << 16);
    Structures.end(out.writeInt(config).writeInt(mask), start);
  }
}
