package dev.hitless.openflow.wire;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.openflow.frame.PortFrame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Packet-ins and packet-outs. One that is read may only output to numbered ports. */
public final class PacketCodec {
  public static final int MAX_FRAME_BYTES = Messages.MAX_BYTES - 64;

  private static final int NO_BUFFER = -1;
  private static final int BY_ACTION = 1;
  private static final int MATCH_AT = 24;
  private static final int IN_PORT_HEADER = 0x8000_0004;

  private PacketCodec() {}

  public static void writeOut(ByteBuf out, int xid, List<Integer> ports, byte[] frame) {
    List<FlowAction.Output> outputs = ports.stream().map(FlowAction.Output::new).toList();
    writeOut(out, xid, FlowAction.Output.CONTROLLER, outputs, frame);
  }

  /** Applies those actions to the frame, as if it had come by that port. */
  public static void writeOut(
      ByteBuf out, int xid, int inPort, List<? extends FlowAction> actions, byte[] frame) {
    int start = Messages.begin(out, Messages.PACKET_OUT, xid);
    int lengthAt = out.writeInt(NO_BUFFER).writeInt(inPort).writerIndex();
    int actionsAt = out.writeZero(8).writerIndex();
    actions.forEach(action -> ActionCodec.write(out, action));
    out.setShort(lengthAt, out.writerIndex() - actionsAt);
    Structures.end(out.writeBytes(frame), start);
  }

  public static List<PortFrame> readOut(ByteBuf message) {
    int actionBytes = message.readerIndex(Messages.HEADER_BYTES + 8).readUnsignedShort();
    ByteBuf actions = message.skipBytes(6).readSlice(actionBytes);
    byte[] frame = ByteBufUtil.getBytes(message);
    var frames = new ArrayList<PortFrame>();
    while (actions.isReadable()) {
      ByteBuf next = Structures.next(actions, OpenFlowError.BAD_ACTION_LENGTH);
      if (!(ActionCodec.readAction(next) instanceof FlowAction.Output(int port))) {
        throw OpenFlowError.BAD_ACTION.exception();
      }
      OpenFlowError.BAD_OUT_PORT.unless(port >= 1 && port <= FlowAction.Output.MAX_PORT);
      frames.add(new PortFrame(port, frame));
    }
    return frames;
  }

  public static void writeIn(ByteBuf out, int table, PortFrame frame) {
    int start = Messages.begin(out, Messages.PACKET_IN, 0);
    out.writeInt(NO_BUFFER).writeShort(frame.bytes().length);
    out.writeByte(BY_ACTION).writeByte(table).writeLong(-1L);
    MatchCodec.write(out, FlowMatch.ANY.with(Field.IN_PORT, frame.port()));
    Structures.end(out.writeZero(2).writeBytes(frame.bytes()), start);
  }

  /** Another program's entry may have caused it, so fields other than the port are passed over. */
  public static Optional<PortFrame> readIn(ByteBuf message) {
    int matchBytes = message.getUnsignedShort(MATCH_AT + 2);
    int frameAt = MATCH_AT + Structures.padded(matchBytes) + 2;
    for (int at = MATCH_AT + 4;
        at < MATCH_AT + matchBytes;
        at += 4 + message.getUnsignedByte(at + 3)) {
      if (message.getInt(at) == IN_PORT_HEADER) {
        byte[] frame = ByteBufUtil.getBytes(message.readerIndex(frameAt));
        return Optional.of(new PortFrame(message.getInt(at + 4), frame));
      }
    }
    return Optional.empty();
  }
}
