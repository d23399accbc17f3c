package dev.hitless.openflow.wire;

import dev.hitless.openflow.flow.Action;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.openflow.frame.Headers;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** A list of {@link Action}s as OpenFlow instructions. */
final class ActionCodec {
  static final int GOTO_TABLE = 1;
  static final int WRITE_METADATA = 2;
  static final int APPLY_ACTIONS = 4;

  static final int OUTPUT = 0;
  static final int PUSH_VLAN = 17;
  static final int POP_VLAN = 18;
  static final int DECREMENT_TTL = 24;
  static final int SET_FIELD = 25;

  private static final int WHOLE_FRAME = 0xffff;

  private ActionCodec() {}

  static void write(ByteBuf out, List<Action> actions) {
    int next = 0;
    while (next < actions.size()) {
      if (isInstruction(actions.get(next))) {
        write(out, actions.get(next++));
        continue;
      }
      int start = Structures.begin(out, APPLY_ACTIONS);
      out.writeInt(0);
      while (next < actions.size() && !isInstruction(actions.get(next))) {
        write(out, actions.get(next++));
      }
      Structures.end(out, start);
    }
  }

  /** Reads instructions to the end of the buffer, and puts them in the order that they run in. */
  static List<Action> read(ByteBuf in) {
    List<Action> actions = new ArrayList<>(4);
    Action writeMetadata = null;
    Action gotoTable = null;
    int seen = 0;
    while (in.isReadable()) {
      ByteBuf body = Structures.next(in, OpenFlowError.BAD_INSTRUCTION_LENGTH);
      int type = body.readInt() >>> 16;
      switch (type) {
        case GOTO_TABLE -> gotoTable = new Action.GotoTable(body.readUnsignedByte());
        case WRITE_METADATA ->
            writeMetadata = new Action.WriteMetadata(body.getLong(8), body.getLong(16));
        case APPLY_ACTIONS -> {
          body.skipBytes(4);
          while (body.isReadable()) {
            actions.add(readAction(Structures.next(body, OpenFlowError.BAD_ACTION_LENGTH)));
          }
        }
        default -> throw OpenFlowError.BAD_INSTRUCTION.exception();
      }
      OpenFlowError.REPEATED_INSTRUCTION.unless((seen & 1 << type) == 0);
      seen |= 1 << type;
    }
    if (writeMetadata != null) {
      actions.add(writeMetadata);
    }
    if (gotoTable != null) {
      actions.add(gotoTable);
    }
    return actions;
  }

  private static boolean isInstruction(Action action) {
    return action instanceof Action.WriteMetadata || action instanceof Action.GotoTable;
  }

  static void write(ByteBuf out, Action action) {
    int start = out.writerIndex();
    switch (action) {
      case Action.Output(int port) ->
          out.writeInt(OUTPUT << 16)
              .writeInt(port)
              .writeShort(port == Action.Output.CONTROLLER ? WHOLE_FRAME : 0);
      case Action.PushVlan _ -> out.writeInt(PUSH_VLAN << 16).writeShort(Headers.ETH_TYPE_VLAN);
      case Action.PopVlan _ -> out.writeInt(POP_VLAN << 16);
      case Action.DecrementTtl _ -> out.writeInt(DECREMENT_TTL << 16);
      case Action.SetField(Field field, long value) -> {
        out.writeInt(SET_FIELD << 16).writeInt(MatchCodec.header(field, false, false));
        MatchCodec.writeValue(out, field, value);
      }
      case Action.WriteMetadata(long value, long mask) ->
          out.writeInt(WRITE_METADATA << 16).writeInt(0).writeLong(value).writeLong(mask);
      case Action.GotoTable(int table) -> out.writeInt(GOTO_TABLE << 16).writeByte(table);
    }
    Structures.pad(out, start);
    Structures.end(out, start);
  }

  static Action readAction(ByteBuf in) {
    return switch (in.readInt() >>> 16) {
      case OUTPUT -> new Action.Output(in.readInt());
      case PUSH_VLAN -> {
        OpenFlowError.BAD_ARGUMENT.unless(in.readUnsignedShort() == Headers.ETH_TYPE_VLAN);
        yield new Action.PushVlan();
      }
      case POP_VLAN -> new Action.PopVlan();
      case DECREMENT_TTL -> new Action.DecrementTtl();
      case SET_FIELD -> {
        int header = in.readInt();
        Field field = MatchCodec.fieldOf(header, OpenFlowError.BAD_SET_FIELD);
        OpenFlowError.BAD_SET_FIELD.unless(
            field.settable() && header == MatchCodec.header(field, false, false));
        long value = MatchCodec.readValue(in, field);
        OpenFlowError.BAD_SET_VALUE.unless(field.holds(value));
        yield new Action.SetField(field, value);
      }
      default -> throw OpenFlowError.BAD_ACTION.exception();
    };
  }
}
