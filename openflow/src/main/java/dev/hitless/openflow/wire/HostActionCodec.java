package dev.hitless.openflow.wire;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.CommitCopy.Turning;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.openflow.frame.Arp;
import dev.hitless.openflow.frame.NeighbourDiscovery;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The extensions of Open vSwitch by which an edge serves its hosts. One {@link FlowAction} may be a
 * run of several, so each is read by guessing it from a few bytes and writing it again.
 */
final class HostActionCodec {
  private static final int MOVE = 6;
  private static final int NOTE = 8;
  static final int PUSH = 27;
  static final int POP = 28;
  private static final int CONNTRACK = 35;
  private static final int CLONE = 42;
  private static final int CLEAR_CONNTRACK = 43;
  private static final int COMMIT_FLAG = 1;
  private static final int FORCE_FLAG = 2;
  private static final int NO_TABLE = 0xff;

  // The headers of fields: class, number and bytes.
  private static final int NXM_IN_PORT = 2;
  private static final int NXM_CT_ZONE = 1 << 16 | 106 << 9 | 2;
  private static final int NXM_REG12 = 1 << 16 | 12 << 9 | 4;
  private static final int NXM_REG13 = 1 << 16 | 13 << 9 | 4;
  private static final int NXM_REG14 = 1 << 16 | 14 << 9 | 4;
  private static final int NXM_CT_NW_PROTO = 1 << 16 | 119 << 9 | 1;
  private static final int NXM_CT_NW_SRC = 1 << 16 | 120 << 9 | 4;
  private static final int NXM_CT_IPV6_SRC = 1 << 16 | 122 << 9 | 16;
  private static final int NXM_CT_TP_DST = 1 << 16 | 125 << 9 | 2;
  private static final int NXM_ETH_DST = 1 << 9 | 6;
  private static final int NXM_ETH_SRC = 2 << 9 | 6;
  private static final int NXM_VLAN_TCI = 4 << 9 | 2;
  private static final int NXM_IP_SRC = 7 << 9 | 4;
  private static final int NXM_ARP_SPA = 16 << 9 | 4;
  private static final int NXM_ARP_TPA = 17 << 9 | 4;
  private static final int NXM_ARP_SHA = 1 << 16 | 17 << 9 | 6;
  private static final int NXM_ARP_THA = 1 << 16 | 18 << 9 | 6;
  private static final int OXM_ARP_SHA = 0x8000 << 16 | 24 << 9 | 6;

  private static final int NXM_IPV6_SRC = 1 << 16 | 19 << 9 | 16;
  private static final int NXM_IPV6_DST = 1 << 16 | 20 << 9 | 16;
  private static final int NXM_ND_TARGET = 1 << 16 | 23 << 9 | 16;
  private static final int ND_FLAGS = 0x1000 << 16 | 1 << 9 | 4;
  private static final int ND_OPTION_TYPE = 0x1000 << 16 | 2 << 9 | 1;

  private static final int STACK_BYTES = 24;
  private static final int STACKED_FIELD_AT = 12;
  private static final int NOTE_AT = 16;
  private static final int MOVED_FIELD_AT = 16;
  private static final int ZONE_AT = 16;
  private static final int CONNTRACK_BYTES = 24;
  private static final int CLONED_AT = 16;
  private static final int COPY_TABLE_AT = 28;
  private static final int VISITED_TABLE_AT = 3 * STACK_BYTES + COPY_TABLE_AT;
  private static final int TABLE_AFTER_SWAP_AT = 4 * STACK_BYTES + 12;
  private static final int ARP_REPLY_BYTES = 8 * STACK_BYTES + 3 * 16;

  private HostActionCodec() {}

  static void write(ByteBuf out, FlowAction.Note note) {
    extension(
        out,
        NOTE,
        () -> {
          out.writeZero(6);
          note.words().forEach(out::writeLong);
        });
  }

  static void write(ByteBuf out, FlowAction.ReplyToArp reply) {
    stack(out, PUSH, NXM_ETH_SRC);
    stack(out, POP, NXM_ETH_DST);
    stack(out, PUSH, NXM_ARP_SHA);
    stack(out, POP, NXM_ARP_THA);
    stack(out, PUSH, NXM_ARP_SPA);
    stack(out, PUSH, NXM_ARP_TPA);
    stack(out, POP, NXM_ARP_SPA);
    stack(out, POP, NXM_ARP_TPA);
    setField(out, MatchCodec.header(Field.ARP_OP, 0, false), (long) Arp.REPLY << 48);
    setField(out, OXM_ARP_SHA, reply.mac() << 16);
    setField(out, MatchCodec.header(Field.ETH_SRC, 0, false), reply.mac() << 16);
  }

  static void write(ByteBuf out, FlowAction.AnswerSolicitation answer) {
    stack(out, PUSH, NXM_ETH_SRC);
    stack(out, POP, NXM_ETH_DST);
    stack(out, PUSH, NXM_IPV6_SRC);
    stack(out, POP, NXM_IPV6_DST);
    stack(out, PUSH, NXM_ND_TARGET);
    stack(out, POP, NXM_IPV6_SRC);
    if (answer.advertises()) {
      setField(out, ND_FLAGS, (long) NeighbourDiscovery.ROUTERS_ANSWER << 32);
      setField(out, ND_OPTION_TYPE, (long) NeighbourDiscovery.TARGET_MAC << 56);
      setField(
          out,
          MatchCodec.header(Field.ICMP_TYPE, Field.IP_PROTO_ICMPV6, false),
          (long) Field.NEIGHBOUR_ADVERTISEMENT << 56);
    } else {
      stack(out, PUSH, NXM_IPV6_DST);
      stack(out, POP, NXM_ND_TARGET);
    }
  }

  static void write(ByteBuf out, FlowAction.Track track) {
    conntrack(out, 0, track.zone(), NXM_REG12, track.table(), false);
  }

  static void write(ByteBuf out, FlowAction.TrackCopy copy) {
    cloning(out, () -> write(out, copy.track()));
  }

  static void write(ByteBuf out, FlowAction.CommitConnection commit) {
    cloning(out, () -> conntrack(out, COMMIT_FLAG, commit.zone(), NXM_CT_ZONE, NO_TABLE, false));
    writeClearState(out);
  }

  static void writeReopening(ByteBuf out) {
    cloning(out, () -> conntrack(out, COMMIT_FLAG | FORCE_FLAG, 0, NXM_CT_ZONE, NO_TABLE, false));
  }

  static void write(ByteBuf out, FlowAction.CommitCopy commit) {
    int flags = commit.turning() == Turning.NEVER ? COMMIT_FLAG : COMMIT_FLAG | FORCE_FLAG;
    cloning(
        out,
        () -> {
          if (commit.turning() == Turning.AFTER_LOOKUP || commit.turning() == Turning.ONLY_LOOKUP) {
            conntrack(out, 0, 0, NXM_REG12, NO_TABLE, false);
          }
          if (commit.turning() != Turning.ONLY_LOOKUP) {
            conntrack(out, flags, 0, NXM_REG12, NO_TABLE, commit.marks());
          }
        });
  }

  static void write(ByteBuf out, FlowAction.StackDestination stack) {
    stack(out, stack.pushes() ? PUSH : POP, NXM_ETH_DST);
  }

  static void write(ByteBuf out, FlowAction.VisitUntagged visit) {
    stack(out, PUSH, NXM_VLAN_TCI);
    stack(out, PUSH, NXM_ETH_SRC);
    stack(out, PUSH, NXM_IN_PORT);
    setField(out, NXM_VLAN_TCI, 0);
    ActionCodec.write(out, new FlowAction.Resubmit(visit.table()));
    stack(out, POP, NXM_IN_PORT);
    stack(out, POP, NXM_ETH_SRC);
    stack(out, POP, NXM_VLAN_TCI);
  }

  static void write(ByteBuf out, FlowAction.VisitAsConnectionEnd visit) {
    int source = visit.isIpv6() ? NXM_IPV6_SRC : NXM_IP_SRC;
    stack(out, PUSH, source);
    stack(out, PUSH, NXM_VLAN_TCI);
    stack(out, PUSH, connectionEnd(visit.isIpv6(), visit.isReply()));
    stack(out, POP, source);
    ActionCodec.write(out, new FlowAction.Resubmit(visit.table()));
    stack(out, POP, NXM_VLAN_TCI);
    stack(out, POP, source);
  }

  private static int connectionEnd(boolean isIpv6, boolean isReply) {
    return (isIpv6 ? NXM_CT_IPV6_SRC : NXM_CT_NW_SRC) + (isReply ? 1 << 9 : 0);
  }

  /** A zone of 0 stands for the low 16 bits of that field. */
  private static void conntrack(
      ByteBuf out, int flags, int zone, int zoneField, int table, boolean marks) {
    extension(
        out,
        CONNTRACK,
        () -> {
          out.writeShort(flags).writeInt(zone == 0 ? zoneField : 0);
          out.writeShort(zone == 0 ? Short.SIZE - 1 : zone).writeByte(table).writeZero(5);
          if (marks) {
            setField(out, MatchCodec.header(Field.CT_MARK, 0, false), 1L << Integer.SIZE);
          }
        });
  }

  private static void cloning(ByteBuf out, Runnable actions) {
    extension(
        out,
        CLONE,
        () -> {
          out.writeZero(6);
          actions.run();
        });
  }

  static void writeClearState(ByteBuf out) {
    extension(out, CLEAR_CONNTRACK, () -> {});
  }

  static void write(ByteBuf out, FlowAction.ResubmitCopy copy) {
    cloning(
        out,
        () -> {
          ActionCodec.write(
              out, new FlowAction.SetField(Field.REG2, Integer.toUnsignedLong(copy.reg2())));
          ActionCodec.write(out, new FlowAction.Resubmit(copy.table()));
        });
  }

  static void writeInPortFromSource(ByteBuf out) {
    extension(
        out,
        MOVE,
        () -> out.writeShort(Short.SIZE).writeInt(0).writeInt(NXM_ETH_SRC).writeInt(NXM_IN_PORT));
  }

  /** In user space, a move would do nothing for an error from the side that opened. */
  static void writeConnectionNote(ByteBuf out) {
    stack(out, PUSH, NXM_CT_NW_PROTO);
    stack(out, POP, NXM_REG13, 0, Byte.SIZE);
    stack(out, PUSH, NXM_CT_TP_DST);
    stack(out, POP, NXM_REG14, 0, Short.SIZE);
  }

  /** Takes one of these actions off the buffer. Null, with nothing taken, if none comes next. */
  static @Nullable FlowAction read(ByteBuf in) {
    int at = in.readerIndex();
    if (in.readableBytes() < NOTE_AT || in.getUnsignedShort(at) != ActionCodec.EXTENSION) {
      return null;
    }
    FlowAction guess = guess(in.slice());
    if (guess == null) {
      return null;
    }
    ByteBuf written = Unpooled.buffer();
    ActionCodec.write(written, guess);
    OpenFlowError.BAD_ACTION.unless(ByteBufUtil.equals(in, at, written, 0, written.writerIndex()));
    in.skipBytes(written.writerIndex());
    return guess;
  }

  private static @Nullable FlowAction guess(ByteBuf run) {
    return switch (run.getUnsignedShort(8)) {
      case NOTE ->
          new FlowAction.Note(
              IntStream.range(NOTE_AT / Long.BYTES, run.getUnsignedShort(2) / Long.BYTES)
                  .mapToObj(word -> run.getLong(word * Long.BYTES))
                  .toList());
      case MOVE ->
          run.readableBytes() > MOVED_FIELD_AT && run.getInt(MOVED_FIELD_AT + 4) == NXM_IN_PORT
              ? new FlowAction.SetInPortFromSource()
              : null;
      case LearnCodec.LEARN -> LearnCodec.guess(run);
      case CLEAR_CONNTRACK -> new FlowAction.ClearState();
      case CONNTRACK -> run.readableBytes() > ZONE_AT ? guessTrack(run) : null;
      case CLONE ->
          run.readableBytes() > CLONED_AT + ZONE_AT
              ? guessClone(run.skipBytes(CLONED_AT).slice())
              : null;
      case PUSH ->
          switch (run.getInt(STACKED_FIELD_AT)) {
            case NXM_ETH_DST -> new FlowAction.StackDestination(true);
            case NXM_CT_NW_PROTO -> new FlowAction.NoteConnection();
            case NXM_IP_SRC -> guessVisitAsEnd(run, false);
            case NXM_IPV6_SRC -> guessVisitAsEnd(run, true);
            case NXM_VLAN_TCI ->
                run.readableBytes() > VISITED_TABLE_AT
                    ? new FlowAction.VisitUntagged(run.getUnsignedByte(VISITED_TABLE_AT))
                    : null;
            default -> guessAnswer(run);
          };
      case POP -> new FlowAction.StackDestination(false);
      default -> null;
    };
  }

  private static @Nullable FlowAction guessVisitAsEnd(ByteBuf run, boolean isIpv6) {
    return run.readableBytes() > TABLE_AFTER_SWAP_AT
        ? new FlowAction.VisitAsConnectionEnd(
            run.getUnsignedByte(TABLE_AFTER_SWAP_AT),
            isIpv6,
            run.getInt(2 * STACK_BYTES + STACKED_FIELD_AT) == connectionEnd(isIpv6, true))
        : null;
  }

  private static @Nullable FlowAction guessAnswer(ByteBuf run) {
    if (run.readableBytes() > 7 * STACK_BYTES
        && run.getInt(2 * STACK_BYTES + STACKED_FIELD_AT) == NXM_IPV6_SRC) {
      return new FlowAction.AnswerSolicitation(
          run.getUnsignedShort(6 * STACK_BYTES) == ActionCodec.SET_FIELD);
    }
    return run.readableBytes() < ARP_REPLY_BYTES
        ? null
        : new FlowAction.ReplyToArp(run.getLong(ARP_REPLY_BYTES - Long.BYTES) >>> 16);
  }

  private static @Nullable FlowAction guessClone(ByteBuf actions) {
    if (actions.getUnsignedShort(0) != ActionCodec.SET_FIELD) {
      return actions.getUnsignedByte(ZONE_AT + 2) == NO_TABLE
          ? guessCommit(actions)
          : new FlowAction.TrackCopy(guessTrack(actions));
    }
    return actions.readableBytes() > COPY_TABLE_AT
        ? new FlowAction.ResubmitCopy(
            actions.getInt(Long.BYTES), actions.getUnsignedByte(COPY_TABLE_AT))
        : null;
  }

  private static FlowAction guessCommit(ByteBuf conntrack) {
    int flags = conntrack.getShort(ZONE_AT - 6);
    if (conntrack.getInt(ZONE_AT - 4) == NXM_REG12) {
      if (flags == 0 && conntrack.readableBytes() <= CONNTRACK_BYTES) {
        return new FlowAction.CommitCopy(Turning.ONLY_LOOKUP, false);
      }
      int commitAt = flags == 0 ? CONNTRACK_BYTES : 0;
      return new FlowAction.CommitCopy(
          flags == 0
              ? Turning.AFTER_LOOKUP
              : flags == COMMIT_FLAG ? Turning.NEVER : Turning.AT_ONCE,
          conntrack.readableBytes() > commitAt + CONNTRACK_BYTES
              && conntrack.getUnsignedShort(commitAt + 2) > CONNTRACK_BYTES);
    } else if ((flags & FORCE_FLAG) != 0) {
      return new FlowAction.ReopenConnection();
    }
    return new FlowAction.CommitConnection(zoneIn(conntrack));
  }

  private static FlowAction.Track guessTrack(ByteBuf conntrack) {
    return new FlowAction.Track(zoneIn(conntrack), conntrack.getUnsignedByte(ZONE_AT + 2));
  }

  /** 0 if a field names it. */
  private static int zoneIn(ByteBuf conntrack) {
    return conntrack.getInt(ZONE_AT - 4) == 0 ? conntrack.getUnsignedShort(ZONE_AT) : 0;
  }

  static void stack(ByteBuf out, int kind, int field) {
    stack(out, kind, field, 0, (field & 0xff) * Byte.SIZE);
  }

  static void stack(ByteBuf out, int kind, int field, int offset, int bits) {
    extension(out, kind, () -> out.writeShort(offset).writeInt(field).writeShort(bits));
  }

  /** The value is in the leading bytes. */
  private static void setField(ByteBuf out, int field, long value) {
    out.writeShort(ActionCodec.SET_FIELD).writeShort(16).writeInt(field).writeLong(value);
  }

  private static void extension(ByteBuf out, int kind, Runnable body) {
    int start = out.writerIndex();
    ActionCodec.beginExtension(out, kind);
    body.run();
    Structures.pad(out, start);
    Structures.end(out, start);
  }
}
