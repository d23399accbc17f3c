package dev.hitless.simulation.cluster;

import dev.hitless.controller.core.event.Event;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.simulation.cluster.Tripwire.Moment;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.Pipe;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.simulation.engine.Trouble;
import dev.hitless.wire.ledger.LedgerRecord;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;

/** One running controller's end of the log: it lags, and is sometimes sent a snapshot instead. */
final class StandInReplica {
  private static final int SNAPSHOT_LAG = 4;

  private final Cluster cluster;
  private final Engine engine;
  private final ControllerNode node;
  private final Consumer<Event> core;
  private final Pipe toLeader;
  private final Pipe fromLeader;
  private Disk disk;
  private Optional<ControllerId> leaderHint = Optional.empty();
  private List<ControllerNode> members = List.of();

  StandInReplica(
      Cluster cluster, ControllerNode node, Disk disk, Trouble stuck, Consumer<Event> core) {
    this.cluster = cluster;
    this.engine = cluster.engine();
    this.node = node;
    this.disk = disk;
    this.core = core;
    toLeader = cluster.log().pipeFrom(node);
    fromLeader =
        new Pipe(
            engine,
            () ->
                cluster.network().latencyMicros(cluster.log().leader().host(), node.host())
                    + (cluster.log().leader() == node ? 0 : node.slowSyncs().delayMicros()),
            () -> cluster.log().reaches(node) && !node.lagging().isOn() && !stuck.isOn());
  }

  int applied() {
    return disk.applied();
  }

  void start() {
    core.accept(new Event.Restored(disk));
    offer(cluster.log().size());
  }

  /** What has been proposed may still land. */
  void stop() {
    fromLeader.close();
  }

  void propose(LedgerRecord record) {
    cluster.log().propose(node, toLeader, record);
  }

  /** The barrier is set when the leader is reached, and its answer may take any time. */
  void read(long id) {
    toLeader.send(
        () ->
            fromLeader.send(
                () -> {
                  core.accept(new Event.LedgerRead(id));
                  cluster.tripwire().pass(Moment.LEDGER_READ, node, null);
                }));
  }

  void offer(int size) {
    fromLeader.send(() -> catchUpTo(Math.min(size, cluster.log().size())));
  }

  private void catchUpTo(int size) {
    if (disk.applied() < size && takesSnapshot()) {
      disk = cluster.observer().snapshot();
      engine.reach(RarePath.SNAPSHOT_INSTALLED);
      engine.note(node, () -> "installs a snapshot at #" + disk.applied());
      core.accept(new Event.Restored(disk));
    }
    while (disk.applied() < size) {
      core.accept(new Event.Recorded(cluster.log().get(disk.applied()).toByteString()));
      disk.countRecord();
      cluster.observer().applied(node.host(), disk);
      if (engine.networkDice().percent(2)) {
        node.keep(disk.copy());
      }
    }
  }

  private boolean takesSnapshot() {
    boolean behind = cluster.log().size() - disk.applied() > SNAPSHOT_LAG;
    return node.snapshotsOnly().isOn()
        || (behind && cluster.isStormy() && engine.networkDice().percent(5));
  }

  /** A replica that is cut off from the leader goes on believing what it last heard. */
  void refreshHints() {
    if (node.misled().isOn()) {
      if (engine.networkDice().percent(5)) {
        hint(Optional.of(engine.networkDice().oneOf(cluster.controllers()).id()));
      }
    } else if (cluster.log().reaches(node)) {
      if (!members.equals(cluster.members())) {
        members = List.copyOf(cluster.members());
        var ids = new TreeSet<>(members.stream().map(ControllerNode::id).toList());
        core.accept(new Event.MembersChanged(ids));
      }
      hint(Optional.of(cluster.log().leader().id()));
    } else if (engine.networkDice().percent(2)) {
      hint(Optional.empty());
    }
  }

  private void hint(Optional<ControllerId> leader) {
    if (!leader.equals(leaderHint)) {
      leaderHint = leader;
      core.accept(new Event.LeaderChanged(leader));
    }
  }
}
