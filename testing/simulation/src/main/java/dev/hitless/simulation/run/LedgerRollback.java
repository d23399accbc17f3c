package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;
import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.controller.core.event.Event;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.Version;
import dev.hitless.simulation.check.Referee;
import dev.hitless.simulation.check.RollbackWatch;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerNode;
import dev.hitless.simulation.cluster.ControllerProcess;
import dev.hitless.simulation.cluster.SwitchNode;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.simulation.workload.Administrator;
import dev.hitless.simulation.workload.Operators;
import dev.hitless.simulation.workload.Traffic;
import dev.hitless.wire.ledger.PackedChange;
import dev.hitless.wire.peer.Call;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The whole ledger goes back in time, under switches that keep what they were written. */
record LedgerRollback(
    Cluster cluster, Referee referee, Operators operators, Administrator administrator) {
  private static final int RAISES = 10;

  /** Longer than a stream's end takes to be noticed, and the agents to be waited for. */
  private static final long NOTICE_MICROS = 10 * SECOND;

  private static final int NEW_TENANTS = 3;

  /** Every disk goes back to some moment of the run, often one with commits half done. */
  void fromOldDisks() {
    Engine engine = cluster.engine();
    Dice dice = engine.dice();
    int size = cluster.log().size();
    cluster.controllers().forEach(ControllerNode::crash);
    dice.someOf(cluster.sites(), 30).forEach(SwitchNode::loseDisk);
    RollbackWatch watch = goBackTo(size + 1 - (int) dice.spread(1, size));
    if (!watch.witnesses().isEmpty() && dice.percent(40)) {
      SwitchNode late = cluster.site(dice.oneOf(List.copyOf(watch.witnesses())));
      late.unattended().lastFor(NOTICE_MICROS);
      late.killAgents();
      cluster.controllers().forEach(ControllerNode::start);
      growTo(size);
      engine.runFor(NOTICE_MICROS);
    } else {
      if (watch.mustHold()) {
        watch.expectNoWrites();
      }
      cluster.controllers().forEach(ControllerNode::start);
    }
    judge(watch);
    goBackUnnoticed();
  }

  /** The tenant's only edge stamps a lost version, whose number no other commit may get. */
  void besideASilentEdge(int records, TenantId tenant, SwitchNode edge) {
    Version lost = referee.ledger().tenantOrUnborn(tenant).version();
    cluster.controllers().forEach(ControllerNode::crash);
    edge.unattended().lastFor(3 * NOTICE_MICROS);
    edge.killAgents();
    RollbackWatch watch = goBackTo(records);
    cluster.log().recordUnprovenStart();
    cluster.controllers().forEach(ControllerNode::start);
    cluster.engine().runFor(NOTICE_MICROS / 2);
    commitNothing(tenant.value());
    Check.NUMBERS_ARE_USED_ONCE.require(
        !cluster
            .engine()
            .runUntil(
                () -> watch.ledger().tenantOrUnborn(tenant).version().equals(lost), NOTICE_MICROS),
        () -> "%s stamps %s's lost version %s, which was made again".formatted(edge, tenant, lost));
  }

  private void commitNothing(String tenant) {
    Call call =
        Call.newBuilder()
            .setTenant(tenant)
            .setRequestId("first")
            .setChange(PackedChange.getDefaultInstance())
            .setTimeoutMs(10_000)
            .build();
    cluster.runningControllers().getFirst().ask(id -> new Event.Called(id, call), _ -> {});
  }

  /** One controller lags and lives on, with its streams. The others start without their disks. */
  void byForcedStart() {
    Engine engine = cluster.engine();
    if (cluster.controllers().size() < 3) {
      return;
    }
    // A leader has every committed record, so a start with it loses nothing.
    ControllerNode survivor =
        engine
            .dice()
            .oneOf(
                cluster.controllers().stream()
                    .filter(node -> node != cluster.log().leader())
                    .toList());
    int kept = cluster.log().size();
    survivor.lagging().lastFor(3 * NOTICE_MICROS);
    engine.runFor(NOTICE_MICROS / 2);
    referee.histories().forEach(operators::submitSmall);
    engine.runFor(NOTICE_MICROS * 2);
    Check.SETTLES.require(
        operators.anyUnanswered().isEmpty(), () -> "one controller that lags holds up a commit");
    cluster.controllers().stream().filter(node -> node != survivor).forEach(ControllerNode::crash);
    RollbackWatch watch = goBackTo(kept);
    if (watch.mustHold()) {
      watch.expectNoWrites();
    }
    engine.runFor(NOTICE_MICROS / 2);
    cluster.controllers().forEach(ControllerNode::start);
    judge(watch);
  }

  /** Leaves the log with that many records, and every controller with an empty disk. */
  RollbackWatch goBackTo(int records) {
    cluster.engine().note("FAULT", () -> "the ledger goes back to #" + records);
    cluster.controllers().forEach(ControllerNode::wipeDisk);
    return referee.ledgerWentBack(cluster.log().truncate(records), tables());
  }

  /** The new history reaches the positions of the records that were lost. */
  private void growTo(int size) {
    Engine engine = cluster.engine();
    for (int step = 0; step < 400 && cluster.log().size() <= size; step++) {
      administrator.changeASetting();
      engine.runFor(20 * MILLISECOND);
    }
    if (cluster.log().size() > size) {
      engine.reach(RarePath.LEDGER_GREW_PAST_A_LOST_MARK);
    }
  }

  /** To before the first tenant, with every switch silent. New tenants with no rules need none. */
  private void goBackUnnoticed() {
    cluster.controllers().forEach(ControllerNode::crash);
    for (SwitchNode switchNode : cluster.sites()) {
      switchNode.unattended().lastFor(2 * NOTICE_MICROS);
      switchNode.killAgents();
    }
    RollbackWatch watch = goBackTo(1);
    cluster.controllers().forEach(ControllerNode::start);
    cluster.engine().runFor(NOTICE_MICROS / 2);
    for (int number = 0; number < NEW_TENANTS; number++) {
      commitNothing("new-" + number);
    }
    Check.SETTLES.require(
        cluster
            .engine()
            .runUntil(() -> watch.ledger().tenants().size() == NEW_TENANTS, NOTICE_MICROS),
        () -> "silent switches hold up tenants that need none");
  }

  private void judge(RollbackWatch watch) {
    Engine engine = cluster.engine();
    var traffic = new Traffic(cluster, referee);
    engine.runFor(NOTICE_MICROS);
    watch.requireAlarms();
    traffic.requireIsolation();
    cluster.controllers().forEach(ControllerNode::crash);
    cluster.controllers().forEach(ControllerNode::start);
    engine.runFor(NOTICE_MICROS / 2);
    watch.requireAlarms();
    if (watch.ledger().quarantines().isHeld()) {
      engine.reach(RarePath.HELD_BY_LOST_COMMITS);
    } else if (!watch.witnesses().isEmpty()) {
      engine.reach(RarePath.LOST_COMMITS_ON_FEW_SWITCHES);
      watch.requireCutOff(tables());
      Check.SETTLES.require(
          engine.runUntil(this::areAllHeard, NOTICE_MICROS / 2),
          () -> "the controllers are back, and an agent has not dialled them");
      watch.giveUp();
      for (int turn = 0; turn < RAISES && hasLostLevel(); turn++) {
        administrator.raiseLevelIfLost();
        engine.runFor(NOTICE_MICROS / RAISES);
      }
      administrator.release(watch.ledger().quarantines().current().keySet(), true);
      Check.SETTLES.require(
          engine.runUntil(() -> areTrusted(watch), 2 * NOTICE_MICROS),
          () -> watch.witnesses() + " were released, and are not reconciled");
      traffic.requireIsolation();
    }
  }

  /** Until then a release that gives up commits is refused. */
  private boolean areAllHeard() {
    return cluster.runningControllers().stream()
        .map(ControllerProcess::core)
        .allMatch(core -> core.unheardSwitches().stream().allMatch(core.ledger()::distrusts));
  }

  /** That refuses it too, and says to raise the level again. */
  private boolean hasLostLevel() {
    return cluster.runningControllers().stream()
        .anyMatch(process -> process.core().lostLevel().isPresent());
  }

  private static boolean areTrusted(RollbackWatch watch) {
    Ledger ledger = watch.ledger();
    return ledger.quarantines().current().isEmpty()
        && watch.witnesses().stream().noneMatch(ledger::distrusts);
  }

  private Map<SwitchId, List<Flow>> tables() {
    var tables = new TreeMap<SwitchId, List<Flow>>();
    cluster.sites().forEach(switchNode -> tables.put(switchNode.id(), switchNode.flows()));
    return tables;
  }
}
