package dev.hitless.softswitch.pipeline;

import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FragmentMode;
import dev.hitless.openflow.frame.FrameFate;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.softswitch.pipeline.Verdict.Departure;
import dev.hitless.softswitch.table.FlowTables;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * One frame's way through the tables. It ends because a goto can only name a later table, and only
 * as many resubmits are followed as in Open vSwitch.
 */
public final class Pipeline {
  private static final int FINISHED = -1;
  private static final int MAX_RESUBMITS = 64;

  private final FlowTables tables;
  private final Packet packet;
  private final IntPredicate isLive;
  private final List<Flow> hits = new ArrayList<>();
  private final List<Departure> departures = new ArrayList<>(1);
  private final List<PortFrame> copiesForMaster = new ArrayList<>(0);
  private int inPort;
  private int resubmits;
  private int trackedZone;
  private long stackedDestination;
  private FrameFate ifNoDeparture = FrameFate.DROPPED;

  private Pipeline(FlowTables tables, IntPredicate isLive, int inPort, Packet packet) {
    this.tables = tables;

    this.isLive = isLive;
    this.inPort = inPort;
    this.packet = packet;
  }

  /** Counts the frame on the entries that it hits, and leaves the array as it is. */
  public static Verdict process(FlowTables tables, int inPort, byte[] frame) {
    return process(tables, _ -> true, inPort, frame);
  }

  /** The same, on a switch of which only some ports work. */
  public static Verdict process(FlowTables tables, IntPredicate isLive, int inPort, byte[] frame) {
    if (frame.length < Headers.ETHERNET_BYTES) {
      return new Verdict(List.of(), List.of(), FrameFate.MALFORMED, 0, frame, List.of());
    }
    return new Pipeline(tables, isLive, inPort, new Packet(inPort, frame)).runFrom(0);
  }

  private Verdict runFrom(int first) {
    if (packet.lacksSctpPorts()
        || (packet.isFragment() && tables.fragmentMode() == FragmentMode.DROP)) {
      return new Verdict(hits, departures, FrameFate.DROPPED, 0, packet.copyOfFrame(), List.of());
    }
    if (packet.isFragment() && tables.fragmentMode() == FragmentMode.NORMAL) {
      packet.hidePorts();
    }
    int table = first;
    for (int next = first; next != FINISHED; ) {
      table = next;
      Flow flow = tables.hit(table, packet.headers());
      if (flow == null) {
        ifNoDeparture = FrameFate.MISSED;
        break;
      }
      hits.add(flow);
      next = execute(flow.actions());
    }
    FrameFate drop = departures.isEmpty() ? ifNoDeparture : null;
    return new Verdict(hits, departures, drop, table, packet.copyOfFrame(), copiesForMaster);
  }

  /** What the copy hits is left out of the verdict, which follows the frame itself. */
  private void sendCopy(int reg2, int table) {
    if (++resubmits <= MAX_RESUBMITS) {
      var copy = new Pipeline(tables, isLive, inPort, new Packet(packet));
      copy.packet.set(Field.REG2, Integer.toUnsignedLong(reg2));
      copy.trackedZone = trackedZone;
      copy.resubmits = resubmits;
      for (Departure each : copy.runFrom(table).departures()) {
        if (each.port() == FlowAction.Output.CONTROLLER) {
          copiesForMaster.add(new PortFrame(copy.inPort, each.frame()));
        } else {
          departures.add(each);
        }
      }
      copiesForMaster.addAll(copy.copiesForMaster);
      resubmits = copy.resubmits;
    }
  }

  /** Returns the table to go to. */
  private int execute(List<FlowAction> actions) {
    for (FlowAction action : actions) {
      switch (action) {
        case FlowAction.Output(int port) when port == inPort ->
            ifNoDeparture = FrameFate.INGRESS_PORT;
        case FlowAction.Output(int port) ->
            departures.add(
                new Departure(
                    port == FlowAction.Output.IN_PORT ? inPort : port, packet.copyOfFrame()));
        case FlowAction.ToController _ ->
            departures.add(new Departure(FlowAction.Output.CONTROLLER, packet.copyOfFrame()));
        case FlowAction.PushVlan _ -> packet.pushVlan();
        case FlowAction.PopVlan _ -> packet.popVlan();
        case FlowAction.SetField(Field field, long value) -> packet.set(field, value);
        case FlowAction.WriteMetadata(long value, long mask) -> packet.writeMetadata(value, mask);
        case FlowAction.DecrementTtl _ -> {
          if (!packet.decrementTtl()) {
            ifNoDeparture = FrameFate.TTL_EXPIRED;
            return FINISHED;
          }
        }
        case FlowAction.SetInPort(int port) -> {
          inPort = port;
          packet.set(Field.IN_PORT, port);
        }
        case FlowAction.Meter _, FlowAction.Note _, FlowAction.NoteConnection _ -> {}
        case FlowAction.LearnOutput _ -> throw new IllegalStateException("no table takes it");
        case FlowAction.SetInPortFromSource _ -> {
          inPort = (int) (packet.headers().get(Field.ETH_SRC) & Field.IN_PORT.fullMask());
          packet.set(Field.IN_PORT, inPort);
        }
        case FlowAction.Track(int zone, int next) -> {
          track(zone == FlowAction.Track.NAMED_ZONE ? namedZone() : zone);
          return ++resubmits > MAX_RESUBMITS ? FINISHED : next;
        }
        case FlowAction.CommitConnection(int zone) -> {
          tables
              .connections()
              .commit(
                  zone == FlowAction.CommitConnection.SAME_ZONE ? trackedZone : zone,
                  packet.copyOfFrame());
          packet.set(Field.CT_STATE, 0);
        }
        case FlowAction.ReopenConnection _ ->
            tables.connections().reopen(trackedZone, packet.copyOfFrame());
        case FlowAction.CommitCopy commit -> commit(commit);
        case FlowAction.StackDestination(boolean pushes) when pushes ->
            stackedDestination = packet.headers().get(Field.ETH_DST);
        case FlowAction.StackDestination _ -> packet.set(Field.ETH_DST, stackedDestination);
        case FlowAction.ClearState _ -> packet.set(Field.CT_STATE, 0);
        case FlowAction.ResubmitCopy(int reg2, int next) -> sendCopy(reg2, next);
        case FlowAction.ReplyToArp(long mac) -> packet.replyToArp(mac);
        // With no cache to spare, a choice hashes the whole connection.
        case FlowAction.SampleConnection _ -> {}
        case FlowAction.AnswerSolicitation(boolean advertises) ->
            packet.answerSolicitation(advertises);
        case FlowAction.Load load -> load(load);
        case FlowAction.ChooseLive choice ->
            load(
                new FlowAction.Load(
                    Field.METADATA,
                    FlowAction.ChooseLive.OFFSET,
                    FlowAction.ChooseLive.BITS,
                    choose(choice)));
        case FlowAction.OutputToLive _,
            FlowAction.LoadIfLive _,
            FlowAction.VisitUntagged _,
            FlowAction.VisitAsConnectionEnd _,
            FlowAction.TrackCopy _ ->
            throw new IllegalStateException("it is never accepted");
        case FlowAction.Resubmit(int next) -> {
          return ++resubmits > MAX_RESUBMITS ? FINISHED : next;
        }
        case FlowAction.GotoTable(int next) -> {
          return next;
        }
      }
    }
    return FINISHED;
  }

  private int namedZone() {
    return (int) packet.headers().get(Field.REG12);
  }

  private void track(int zone) {
    byte[] frame = packet.copyOfFrame();
    trackedZone = zone;
    packet.set(Field.CT_STATE, tables.connections().stateOf(zone, frame));
    packet.set(Field.CT_MARK, tables.connections().isMarked(zone, frame) ? 1 : 0);
    tables
        .connections()
        .quotedIn(zone, frame)
        .ifPresent(
            quoted -> {
              packet.set(Field.CT_PROTO, quoted.ipProto());
              packet.set(Field.CT_DST_PORT, Math.max(0, quoted.dstPort()));
              boolean isReply = (packet.headers().get(Field.CT_STATE) & Field.CT_REPLY) != 0;
              var end = isReply ? quoted.ipDst() : quoted.ipSrc();
              packet.set(Field.CT_IPV6_END, end.high());
              packet.set(quoted.isIpv6() ? Field.CT_IPV6_END_LOW : Field.CT_END, end.low());
            });
  }

  private void commit(FlowAction.CommitCopy commit) {
    byte[] frame = packet.copyOfFrame();
    if (commit.turning() == FlowAction.CommitCopy.Turning.ONLY_LOOKUP) {
      return;
    } else if (commit.turning() == FlowAction.CommitCopy.Turning.NEVER) {
      tables.connections().commit(namedZone(), frame);
    } else {
      tables.connections().reopen(namedZone(), frame);
    }
    if (commit.marks()) {
      tables.connections().mark(namedZone(), frame);
    }
  }

  private void load(FlowAction.Load load) {
    long value = load.applyTo(packet.headers().get(load.field()));
    if (load.field() == Field.METADATA) {
      packet.writeMetadata(value, -1L);
    } else {
      packet.set(load.field(), value);
    }
  }

  /** By the highest random weight, so that a port that fails moves only its own connections. */
  private int choose(FlowAction.ChooseLive choice) {
    Bits headers = packet.headers();
    long ports =
        packet.isFragment() ? 0 : headers.get(Field.SRC_PORT) ^ headers.get(Field.DST_PORT);
    long addresses =
        headers.get(Field.IPV4_SRC)
            ^ headers.get(Field.IPV4_DST)
            ^ headers.get(Field.IPV6_SRC_LOW)
            ^ headers.get(Field.IPV6_DST_LOW);
    long hash = HashCommon.murmurHash3(addresses << 32 | ports << 16 | choice.basis());
    return choice.ports().stream()
        .filter(isLive::test)
        .max(Comparator.comparingLong(port -> HashCommon.murmurHash3(hash + port)))
        .orElse(FlowAction.ChooseLive.NO_PORT);
  }
}
