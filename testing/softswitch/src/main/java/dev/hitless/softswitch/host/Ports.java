package dev.hitless.softswitch.host;

import dev.hitless.openflow.flow.BfdAddresses;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.frame.FrameFate;
import dev.hitless.openflow.frame.Hop;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.openflow.frame.WallClock;
import dev.hitless.openflow.plane.Command;
import dev.hitless.openflow.plane.PlaneMessage.Frame;
import dev.hitless.openflow.plane.ProbeHops;
import dev.hitless.softswitch.control.Datapath;
import dev.hitless.softswitch.pipeline.Pipeline;
import dev.hitless.softswitch.pipeline.Verdict;
import dev.hitless.softswitch.table.TableChange;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;

/**
 * What lies behind each port of one switch, and the way of a frame from port to port. Used only in
 * a {@link Turns turn}, but for {@link #attach}.
 */
final class Ports {
  static final int MAX_FRAME_BYTES = 0xffff;

  /** Ends a probe in a loop that doesn't decrement its time to live. Hundreds of hops. */
  private static final int MAX_JOURNEY_BYTES = 1 << 18;

  private final SwitchProcess process;
  private final Map<Integer, Command.Link> links = new HashMap<>();
  private final BitSet cut = new BitSet();

  /** The ports whose entries turn BFD's packets back, and those whose far ends know whether. */
  private final BitSet turning = new BitSet();

  private final BitSet toldOfTurning = new BitSet();
  final LinkLiveness liveness;
  final MovedCables movedCables = new MovedCables();

  private final Map<Integer, Channel> attached = new ConcurrentHashMap<>();

  Ports(SwitchProcess process, IntConsumer onLivenessChanged) {
    liveness = new LinkLiveness(onLivenessChanged);
    this.process = process;
  }

  void link(Command.Link link) {
    links.put(link.port(), link);
    liveness.set(link.port(), !cut.get(link.port()));
  }

  Optional<Command.Link> linkAt(int port) {
    return Optional.ofNullable(links.get(port));
  }

  void execute(Command.OnPort order) {
    switch (order.verb()) {
      case UNLINK -> links.remove(order.port());
      case CUT -> {
        tell(order.id(), order.port(), LinkLiveness.GONE);
        cut.set(order.port());
        liveness.set(order.port(), false);
      }
      case RESTORE -> {
        // The far end may still be cut, so the link is live only once that answers.
        cut.clear(order.port());
        tell(order.id(), order.port(), LinkLiveness.BACK);
      }
    }
  }

  /** Gives an edge port's frames to a channel, and closes the one that had them. */
  void attach(int port, Channel channel) {
    Channel before = attached.put(port, channel);
    channel.closeFuture().addListener(_ -> attached.remove(port, channel));
    if (before != null) {
      before.close();
    }
  }

  void forward(Datapath datapath, Frame arrived) {

    if (cut.get(arrived.port())) {
      process.feeds.ended(arrived, FrameFate.LINK_DOWN, 0);
      return;
    }
    if (links.containsKey(arrived.port()) && takeAsSignOfLife(arrived)) {
      return;
    }
    if (movedCables.stops(arrived.port(), arrived.bytes())) {
      process.feeds.ended(arrived, FrameFate.LINK_DOWN, 0);
      return;
    }
    if (arrived.journey().encoded().length > MAX_JOURNEY_BYTES) {
      process.feeds.ended(arrived, FrameFate.TTL_EXPIRED, 0);
      return;
    }
    boolean traced = Probe.idOf(arrived.bytes()).isPresent();
    long timeNanos = traced ? WallClock.nanos() : 0;
    Verdict verdict =
        Pipeline.process(datapath.tables(), this::isLive, arrived.port(), arrived.bytes());
    ProbeHops journey =
        traced ? arrived.journey().plus(hop(arrived, timeNanos, verdict)) : ProbeHops.NONE;
    String id = arrived.switchId();
    if (verdict.drop() != null) {
      var dropped = new Frame(id, arrived.port(), verdict.frame(), journey);
      process.feeds.ended(dropped, verdict.drop(), verdict.lastTable());
    }
    verdict.copiesForMaster().forEach(copy -> datapath.handToMaster(verdict.lastTable(), copy));
    for (Verdict.Departure departure : verdict.departures()) {
      if (departure.port() == FlowAction.Output.CONTROLLER) {
        datapath.handToMaster(
            verdict.lastTable(), new PortFrame(arrived.port(), departure.frame()));
        process.feeds.ended(
            new Frame(id, arrived.port(), departure.frame(), journey),
            FrameFate.DROPPED,
            verdict.lastTable());
      } else {
        depart(new Frame(id, departure.port(), departure.frame(), journey), verdict.lastTable());
      }
    }
  }

  private void depart(Frame leaving, int lastTable) {
    if (movedCables.stops(leaving.port(), leaving.bytes())) {
      process.feeds.ended(leaving, FrameFate.LINK_DOWN, lastTable);
    } else {
      send(leaving, lastTable);
    }
  }

  /** Returns whether the frame was meant only for that. */
  private boolean takeAsSignOfLife(Frame arrived) {
    int port = arrived.port();
    boolean wasSilent = liveness.isSilent(port);
    boolean isNotice = liveness.hear(port, arrived.bytes());
    if (Arrays.equals(arrived.bytes(), LinkLiveness.BACK)) {
      tell(arrived.switchId(), port, LinkLiveness.HERE);
    }
    if (Arrays.equals(arrived.bytes(), LinkLiveness.TURNING)) {
      tellOfTurning(arrived.switchId(), port, LinkLiveness.TURNING_TOO);
    } else if (!liveness.isSilent(port) && (wasSilent || !toldOfTurning.get(port))) {
      tellOfTurning(arrived.switchId(), port, LinkLiveness.TURNING);
    }
    return isNotice;
  }

  void onTablesChanged(String ownId, TableChange change) {
    for (TableChange.Step step : change.steps()) {
      movedCables.onChanged(step);
      Flow entry = step.entry();
      if (entry.table() == 0 && entry.match().value(Field.ETH_DST) == BfdAddresses.TURNED) {
        int port = (int) entry.match().value(Field.IN_PORT);
        turning.set(port, step.after() != null);
        tellOfTurning(ownId, port, LinkLiveness.TURNING);
      }
    }
  }

  void onTablesLost(String ownId) {
    turning.stream().forEach(port -> tell(ownId, port, LinkLiveness.NOT_TURNING));
    turning.clear();
    movedCables.onTablesLost();
  }

  private void tellOfTurning(String ownId, int port, byte[] ifSo) {
    toldOfTurning.set(port);
    tell(ownId, port, turning.get(port) ? ifSo : LinkLiveness.NOT_TURNING);
  }

  void tellNeighbours(String ownId, byte[] notice) {
    links.keySet().forEach(port -> tell(ownId, port, notice));
  }

  private void tell(String ownId, int port, byte[] notice) {
    if (links.containsKey(port)) {
      send(new Frame(ownId, port, notice, ProbeHops.NONE), 0);
    }
  }

  private boolean isLive(int port) {
    liveness.use();
    return links.containsKey(port) && liveness.isLive(port);
  }

  private static Hop hop(Frame arrived, long timeNanos, Verdict verdict) {
    long tracedTables = Probe.tracedTablesOf(arrived.bytes());
    List<Flow> hits = new ArrayList<>(verdict.hits());
    hits.removeIf(flow -> (tracedTables >>> flow.table() & 1) == 0);
    return new Hop(arrived.switchId(), arrived.port(), timeNanos, hits);
  }

  void send(Frame leaving, int lastTable) {
    Command.Link link = links.get(leaving.port());
    if (leaving.bytes().length > MAX_FRAME_BYTES) {
      process.feeds.ended(leaving, FrameFate.MALFORMED, lastTable);
    } else if (cut.get(leaving.port())) {
      process.feeds.ended(leaving, FrameFate.LINK_DOWN, lastTable);
    } else if (link != null) {
      var arriving = new Frame(link.peerId(), link.peerPort(), leaving.bytes(), leaving.journey());
      process.carry(
          arriving,
          link.peerProcess(),
          why -> {
            if (why == FrameFate.LINK_DOWN) {
              liveness.set(leaving.port(), false);
            }
            process.feeds.ended(leaving, why, lastTable);
          });
    } else {
      Channel host = attached.get(leaving.port());
      if (host != null && host.isWritable()) {
        host.writeAndFlush(Unpooled.wrappedBuffer(leaving.bytes()));
      }
      process.feeds.left(leaving);
      process.feeds.ended(leaving, FrameFate.LEFT, lastTable);
    }
  }
}
