package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.simulation.check.Referee;
import dev.hitless.simulation.check.RollbackWatch;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerNode;
import dev.hitless.simulation.cluster.SwitchNode;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.workload.Administrator;
import dev.hitless.simulation.workload.Operators;
import java.util.List;
import java.util.Optional;

/**
 * Most controllers reboot, and so have no proof that their disks are current. The hold must last
 * while any switch is silent, end by itself on current disks, and never end on old ones.
 */
record UnprovenStartTrial(
    Cluster cluster,
    Referee referee,
    Operators operators,
    Administrator administrator,
    Settling settling) {
  /** Longer than controllers wait for agents after any other start. */
  private static final long SILENT_MICROS = 8 * SECOND;

  /** The last orders of the dead come from the history that is about to be lost, and may land. */
  private static final long IN_FLIGHT_MICROS = SECOND / 50;

  void rebootDuringTheStorm() {
    Engine engine = cluster.engine();
    for (int left = engine.dice().between(1, 3); left > 0; left--) {
      engine.after(
          cluster.scenario().stormMicros() * engine.dice().between(0, 99) / 100,
          () -> {
            if (cluster.isStormy()) {
              List<ControllerNode> rebooted =
                  mostControllers().stream().filter(node -> node.process().isPresent()).toList();
              rebooted.forEach(ControllerNode::crash);
              startUnproven(rebooted);
            }
          });
    }
  }

  void startBesideASilentSwitch() {
    Engine engine = cluster.engine();
    SwitchNode silent = engine.dice().oneOf(cluster.sites());
    silence(silent, 2 * SILENT_MICROS);
    List<ControllerNode> rebooted = mostControllers();
    rebooted.forEach(ControllerNode::crash);
    startUnproven(rebooted);
    Check.LOST_COMMITS_ARE_NOTICED.require(
        !engine.runUntil(() -> !isHeld(), SILENT_MICROS),
        () -> "the hold has ended, and nobody has heard " + silent);
    if (engine.dice().percent(50)) {
      administrator.evict(silent.id());
      Check.SETTLES.require(
          engine.runUntil(() -> !isHeld(), SILENT_MICROS / 2),
          () -> silent + " is evicted, and the hold goes on");
      Check.STALE_SWITCH_IS_CUT_OFF.require(
          referee.ledger().distrusts(silent.id()), () -> silent + " is unheard, and trusted");
      Check.LOST_COMMITS_ARE_NOTICED.require(
          referee.ledger().quarantines().unheard().contains(silent.id()),
          () -> silent + " is unheard, and no alarm says so");
    }
    settling.await("after " + silent + " came back");
  }

  /** A controller that lags may live on, with hellos from before the commits that are lost. */
  void startFromOldDisks() {
    Engine engine = cluster.engine();
    Dice dice = engine.dice();
    Optional<ControllerNode> survivor =
        cluster.controllers().stream()
            .filter(node -> node != cluster.log().leader() && cluster.members().size() >= 3)
            .findFirst()
            .filter(_ -> dice.percent(50));
    int kept = cluster.log().size();
    survivor.ifPresent(node -> node.lagging().lastFor(SECOND + SECOND / 10 + IN_FLIGHT_MICROS));
    operators.submitSmall(dice.oneOf(referee.histories()));
    engine.runFor(SECOND);
    if (survivor.isPresent() && survivor.get() == cluster.log().leader()) {
      return;
    }
    List<ControllerNode> rebooted =
        cluster.controllers().stream().filter(node -> node != survivor.orElse(null)).toList();
    rebooted.forEach(ControllerNode::crash);
    engine.runFor(IN_FLIGHT_MICROS);
    RollbackWatch watch =
        new LedgerRollback(cluster, referee, operators, administrator).goBackTo(kept);
    if (watch.witnesses().isEmpty()) {
      return;
    }
    watch.expectNoWrites();
    if (dice.percent(50)) {
      watch.witnesses().forEach(id -> silence(cluster.site(id), SILENT_MICROS));
    }
    startUnproven(rebooted);
    Check.LOST_COMMITS_ARE_NOTICED.require(
        !engine.runUntil(() -> !watch.ledger().quarantines().isHeld(), 2 * SILENT_MICROS),
        () -> watch.witnesses() + " hold lost commits, and the hold has ended");
    watch.requireAlarms();
  }

  private List<ControllerNode> mostControllers() {
    List<ControllerNode> all = cluster.controllers();
    return cluster.engine().dice().percent(50) ? all : all.subList(0, all.size() / 2 + 1);
  }

  private void startUnproven(List<ControllerNode> rebooted) {
    cluster.engine().note("FAULT", () -> rebooted + " start without proofs");
    cluster.log().recordUnprovenStart();
    rebooted.forEach(ControllerNode::start);
  }

  private static void silence(SwitchNode site, long micros) {
    site.unattended().lastFor(micros);
    site.killAgents();
  }

  private boolean isHeld() {
    return referee.ledger().quarantines().isHeld();
  }
}
