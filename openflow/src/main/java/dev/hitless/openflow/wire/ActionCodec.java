package dev.hitless.openflow.wire;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.openflow.frame.Headers;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A list of {@link FlowAction}s as OpenFlow instructions. */
final class ActionCodec {
  static final int GOTO_TABLE = 1;
  static final int WRITE_METADATA = 2;
  static final int APPLY_ACTIONS = 4;
  static final int METER = 6;

  static final int OUTPUT = 0;
  static final int PUSH_VLAN = 17;
  static final int POP_VLAN = 18;
  static final int DECREMENT_TTL = 24;
  static final int SET_FIELD = 25;

  static final int EXTENSION = 0xffff;
  static final int NICIRA = 0x2320;
  private static final int NICIRA_BUNDLE = 12;
  private static final int NICIRA_RESUBMIT = 14;
  private static final int NICIRA_CONTROLLER = 37;

  /** Its type and length. */
  private static final int METER_PROPERTY = 5 << 16 | 8;

  /** The header of Nicira's 16-bit field, since OpenFlow's own can't be set. */
  private static final int NICIRA_IN_PORT = 2;

  private static final int SAME_IN_PORT = 0xfff8;

  /** A bundle's algorithm and the fields that it hashes. Its other choice is all zeros. */
  private static final int HASH_OF_CONNECTION = 1 << 16 | 1;

  /** Between the count of a bundle's members and the first of them. */
  private static final int UNUSED_BUNDLE_BYTES = 10;

  private static final int WHOLE_FRAME = 0xffff;

  private ActionCodec() {}

  static void write(ByteBuf out, List<FlowAction> actions) {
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
  static List<FlowAction> read(ByteBuf in) {
    List<FlowAction> actions = new ArrayList<>(4);
    FlowAction writeMetadata = null;
    FlowAction gotoTable = null;
    int seen = 0;
    while (in.isReadable()) {
      ByteBuf body = Structures.next(in, OpenFlowError.BAD_INSTRUCTION_LENGTH);
      int type = body.readInt() >>> 16;
      switch (type) {
        case GOTO_TABLE -> gotoTable = new FlowAction.GotoTable(body.readUnsignedByte());
        case WRITE_METADATA ->
            writeMetadata = new FlowAction.WriteMetadata(body.getLong(8), body.getLong(16));
        case METER -> actions.addFirst(new FlowAction.Meter(body.readInt()));
        case APPLY_ACTIONS -> {
          body.skipBytes(4);
          while (body.isReadable()) {
            FlowAction run = SamplingCodec.read(body);
            run = run != null ? run : HostActionCodec.read(body);
            actions.add(
                run != null
                    ? run
                    : readAction(Structures.next(body, OpenFlowError.BAD_ACTION_LENGTH)));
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

  private static boolean isInstruction(FlowAction action) {
    return action instanceof FlowAction.WriteMetadata
        || action instanceof FlowAction.GotoTable
        || action instanceof FlowAction.Meter;
  }

  static void write(ByteBuf out, FlowAction action) {
    int start = out.writerIndex();
    switch (action) {
      case FlowAction.Output(int port) ->
          out.writeInt(OUTPUT << 16)
              .writeInt(port)
              .writeShort(port == FlowAction.Output.CONTROLLER ? WHOLE_FRAME : 0);
      case FlowAction.PushVlan _ -> out.writeInt(PUSH_VLAN << 16).writeShort(Headers.ETH_TYPE_VLAN);
      case FlowAction.PopVlan _ -> out.writeInt(POP_VLAN << 16);
      case FlowAction.DecrementTtl _ -> out.writeInt(DECREMENT_TTL << 16);
      case FlowAction.SetField(Field field, long value) -> {
        out.writeInt(SET_FIELD << 16).writeInt(MatchCodec.header(field, 0, false));
        MatchCodec.writeValue(out, field, value);
      }
      case FlowAction.SetInPort(int port) ->
          out.writeInt(SET_FIELD << 16).writeInt(NICIRA_IN_PORT).writeShort(port);
      case FlowAction.Resubmit(int table) ->
          beginExtension(out, NICIRA_RESUBMIT).writeShort(SAME_IN_PORT).writeByte(table);
      case FlowAction.OutputToLive(List<Integer> ports, boolean balanced) -> {
        beginExtension(out, NICIRA_BUNDLE).writeInt(balanced ? HASH_OF_CONNECTION : 0);
        out.writeShort(0).writeInt(NICIRA_IN_PORT).writeShort(ports.size());
        out.writeZero(UNUSED_BUNDLE_BYTES);
        ports.forEach(out::writeShort);
      }
      case FlowAction.LearnOutput learn -> LearnCodec.write(out, learn);
      case FlowAction.LoadIfLive load -> LoadCodec.write(out, load);
      case FlowAction.Load load -> LoadCodec.write(out, load);
      case FlowAction.SampleConnection sample -> {
        SamplingCodec.write(out, sample);
        return;
      }
      case FlowAction.ChooseLive choice when choice.sampled() -> {
        SamplingCodec.write(out, choice);
        return;
      }
      case FlowAction.ChooseLive choice -> LoadCodec.write(out, choice);
      case FlowAction.Meter(int id) -> out.writeInt(METER << 16).writeInt(id);
      case FlowAction.ToController(int meter) ->
          beginExtension(out, NICIRA_CONTROLLER)
              .writeZero(6)
              .writeInt(METER_PROPERTY)
              .writeInt(meter);
      case FlowAction.Track track -> HostActionCodec.write(out, track);
      case FlowAction.TrackCopy copy -> HostActionCodec.write(out, copy);
      case FlowAction.ReopenConnection _ -> HostActionCodec.writeReopening(out);
      case FlowAction.CommitCopy commit -> HostActionCodec.write(out, commit);
      case FlowAction.StackDestination stack -> HostActionCodec.write(out, stack);
      case FlowAction.ClearState _ -> HostActionCodec.writeClearState(out);
      case FlowAction.NoteConnection _ -> {
        HostActionCodec.writeConnectionNote(out);
        return;
      }
      case FlowAction.SetInPortFromSource _ -> HostActionCodec.writeInPortFromSource(out);
      case FlowAction.CommitConnection commit -> {
        HostActionCodec.write(out, commit);
        return;
      }
      case FlowAction.ResubmitCopy copy -> HostActionCodec.write(out, copy);
      case FlowAction.VisitUntagged visit -> {
        HostActionCodec.write(out, visit);
        return;
      }
      case FlowAction.VisitAsConnectionEnd visit -> {
        HostActionCodec.write(out, visit);
        return;
      }
      case FlowAction.Note note -> HostActionCodec.write(out, note);
      case FlowAction.AnswerSolicitation answer -> {
        HostActionCodec.write(out, answer);
        return;
      }
      case FlowAction.ReplyToArp reply -> {
        HostActionCodec.write(out, reply);
        return;
      }
      case FlowAction.WriteMetadata(long value, long mask) ->
          out.writeInt(WRITE_METADATA << 16).writeInt(0).writeLong(value).writeLong(mask);
      case FlowAction.GotoTable(int table) -> out.writeInt(GOTO_TABLE << 16).writeByte(table);
    }
    Structures.pad(out, start);
    Structures.end(out, start);
  }

  static FlowAction readAction(ByteBuf in) {
    return switch (in.readInt() >>> 16) {
      case OUTPUT -> new FlowAction.Output(in.readInt());
      case PUSH_VLAN -> {
        OpenFlowError.BAD_ARGUMENT.unless(in.readUnsignedShort() == Headers.ETH_TYPE_VLAN);
        yield new FlowAction.PushVlan();
      }
      case POP_VLAN -> new FlowAction.PopVlan();
      case DECREMENT_TTL -> new FlowAction.DecrementTtl();
      case SET_FIELD -> {
        int header = in.readInt();
        if (header == NICIRA_IN_PORT) {
          yield new FlowAction.SetInPort(in.readUnsignedShort());
        }
        Field field = MatchCodec.fieldOf(header, OpenFlowError.BAD_SET_FIELD);
        OpenFlowError.BAD_SET_FIELD.unless(
            field.settable() && header == MatchCodec.header(field, 0, false));
        long value = MatchCodec.readValue(in, field);
        OpenFlowError.BAD_SET_VALUE.unless(field.holds(value));
        yield new FlowAction.SetField(field, value);
      }
      case EXTENSION -> readExtension(in);
      default -> throw OpenFlowError.BAD_ACTION.exception();
    };
  }

  static ByteBuf beginExtension(ByteBuf out, int kind) {
    return out.writeInt(EXTENSION << 16).writeInt(NICIRA).writeShort(kind);
  }

  private static FlowAction readExtension(ByteBuf in) {
    OpenFlowError.BAD_ACTION.unless(in.readInt() == NICIRA && in.isReadable());
    int kind = in.readUnsignedShort();
    if (kind == LoadCodec.LOAD) {
      return LoadCodec.readLoad(in);
    } else if (kind == LoadCodec.BUNDLE_LOAD) {
      return LoadCodec.readBundleLoad(in);
    } else if (kind == NICIRA_CONTROLLER) {
      OpenFlowError.BAD_ACTION.unless(
          in.skipBytes(6).readableBytes() == 8 && in.readInt() == METER_PROPERTY);
      return new FlowAction.ToController(in.readInt());
    } else if (kind == NICIRA_RESUBMIT) {
      OpenFlowError.BAD_ACTION.unless(in.readUnsignedShort() == SAME_IN_PORT);
      return new FlowAction.Resubmit(in.readUnsignedByte());
    }
    OpenFlowError.BAD_ACTION.unless(kind == NICIRA_BUNDLE);
    int choice = in.readInt();
    OpenFlowError.BAD_ACTION.unless(
        (choice == 0 || choice == HASH_OF_CONNECTION)
            && in.readShort() == 0
            && in.readInt() == NICIRA_IN_PORT);
    int count = in.readUnsignedShort();
    in.skipBytes(UNUSED_BUNDLE_BYTES);
    List<Integer> ports = Stream.generate(in::readUnsignedShort).limit(count).toList();
    return new FlowAction.OutputToLive(ports, choice != 0);
  }
}
