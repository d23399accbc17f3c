package dev.hitless.openflow.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.openflow.flow.PortState;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** The list of a switch's ports, the news of one, and the change of one's configuration. */
public final class PortCodec {
  private static final int PORT_MOD = 16;
  private static final int PORT_DESCRIPTIONS = 13;
  private static final int LENGTH_AT = 4;
  private static final int ADDRESS_AT = 8;
  private static final int NAME_AT = 16;
  private static final int CONFIG_AT = 32;
  private static final int STATE_AT = 36;
  private static final int SWITCHED_OFF = 1;
  private static final int LINK_DOWN = 1;
  private static final int LIVE = 4;
  private static final int DELETED = 1;
  private static final int MODIFIED = 2;
  private static final int STATUS_PORT_AT = 16;
  private static final int MIN_LENGTH = 40;

  private PortCodec() {}

  public static void writeRequest(ByteBuf out, int xid) {
    Structures.end(out, Multipart.begin(out, Messages.MULTIPART_REQUEST, xid, PORT_DESCRIPTIONS));
  }

  public static List<PortState> readPorts(ByteBuf message) {
    var ports = new ArrayList<PortState>();
    for (ByteBuf in = Multipart.body(message); in.isReadable(); ) {
      ports.add(readPort(in, true));
    }
    return ports;
  }

  /** The port that a {@link Messages#PORT_STATUS} says was added, changed or deleted. */
  public static PortState readStatus(ByteBuf message) {
    boolean exists = message.getByte(Messages.HEADER_BYTES) != DELETED;
    return readPort(message.readerIndex(STATUS_PORT_AT), exists);
  }

  /** Says whether a port of no name has a carrier, and whether it hears its far end. */
  public static void writeStatus(ByteBuf out, int port, boolean hasCarrier, boolean isLive) {
    int start = Messages.begin(out, Messages.PORT_STATUS, 0);
    out.writeByte(MODIFIED).writeZero(STATUS_PORT_AT - Messages.HEADER_BYTES - 1);
    writePort(out, port, 0, hasCarrier, isLive);
    Structures.end(out, start);
  }

  /** Describes a port of no name. */
  public static void writePort(
      ByteBuf out, int port, long address, boolean hasCarrier, boolean isLive) {
    out.writeInt(port).writeShort(MIN_LENGTH).writeShort(0).writeLong(address << 16);
    out.writeZero(STATE_AT - NAME_AT).writeInt((isLive ? LIVE : 0) | (hasCarrier ? 0 : LINK_DOWN));
  }

  private static PortState readPort(ByteBuf in, boolean exists) {
    int length = in.getUnsignedShort(in.readerIndex() + LENGTH_AT);
    OpenFlowError.BAD_LENGTH.unless(length >= MIN_LENGTH);
    ByteBuf port = in.readSlice(length);
    int config = port.getInt(CONFIG_AT);
    int state = port.getInt(STATE_AT);
    boolean hasCarrier = exists && (config & SWITCHED_OFF) == 0 && (state & LINK_DOWN) == 0;
    return new PortState(
        port.getInt(0),
        port.toString(NAME_AT, PortState.MAX_NAME_BYTES, UTF_8).replace("\0", ""),
        port.getLong(ADDRESS_AT) >>> 16,
        config,
        hasCarrier,
        hasCarrier && (state & LIVE) == 0);
  }

  /** Changes only the bits of the mask. */
  public static void writeChange(ByteBuf out, int xid, PortState port, int config, int mask) {
    int start = Messages.begin(out, PORT_MOD, xid);
    out.writeInt(port.number()).writeInt(0).writeLong(port.address() << 16);
    Structures.end(out.writeInt(config).writeInt(mask), start);
  }
}
