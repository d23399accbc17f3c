package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;
import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.agent.core.pipeline.MarkEntry;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.check.Referee;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerNode;
import dev.hitless.simulation.cluster.SwitchNode;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.simulation.fault.Fault;
import dev.hitless.simulation.fault.Nemesis;
import java.util.EnumSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The controllers die among commits, and come back from a backup. The restore runs under faults and
 * packets, often without some switches, which return after further commits.
 */
final class BackupRestore {
  private static final long LIMIT_MICROS = 60 * SECOND;

  /** Those of processes and of the network. An operator who restores does nothing else. */
  private static final Set<Fault> FAULTS =
      EnumSet.of(
          Fault.CRASH_CONTROLLER,
          Fault.CRASH_CONTROLLER_AND_LOSE_DISK,
          Fault.CRASH_ALL_CONTROLLERS,
          Fault.UPGRADE_CONTROLLER,
          Fault.PAUSE_CONTROLLER,
          Fault.ISOLATE_CONTROLLER,
          Fault.LAG_REPLICA,
          Fault.SNAPSHOTS_ONLY,
          Fault.STRAY_PROPOSALS,
          Fault.REPEAT_OLD_RECORDS,
          Fault.ELECTION,
          Fault.CRASH_AGENT,
          Fault.CRASH_AGENT_AND_LOSE_DISK,
          Fault.OVERLAP_AGENT,
          Fault.PAUSE_AGENT,
          Fault.BREAK_OPENFLOW,
          Fault.REDIAL,
          Fault.REBOOT_SWITCH,
          Fault.REBOOT_SWITCH_AND_LOSE_DISK,
          Fault.CUT_CONTROL,
          Fault.CUT_ORDERS,
          Fault.CUT_REPORTS,
          Fault.SPLIT_BRAIN);

  private final Finale finale;
  private final Cluster cluster;
  private final Referee referee;
  private final Engine engine;
  private final Dice dice;
  private final SortedSet<SwitchId> silent = new TreeSet<>();

  BackupRestore(Finale finale) {
    this.finale = finale;
    cluster = finale.cluster();
    referee = finale.referee();
    engine = cluster.engine();
    dice = engine.dice();
  }

  void play() {
    if (dice.percent(25)) {
      // The lost history leaves no room for the backup's rules beside its own.
      finale.fillEveryTable(dice.oneOf(referee.histories()));
    }
    maybeSilenceOne();
    commitFor(dice.spread(MILLISECOND, SECOND));
    maybeSilenceOne();
    restore(dice.percent(50));
    commitFor(dice.spread(MILLISECOND, SECOND));
    if (dice.percent(30) && hasWitness()) {
      engine.reach(RarePath.BACKUP_RESTORED_TWICE);
      // They were never reconciled with the first restore, and are heard in the second.
      if (dice.percent(50)) {
        cluster.controllers().forEach(ControllerNode::crash);
        silent.clear();
      }
      restore(true);
    }
    commitFor(2 * SECOND);
    silent.clear();
    repeatLostReleases();
    commitFor(SECOND);
    finale.settling().await("after a restore");
    finale.administrator().putWholeFabric();
    commitFor(SECOND);
    finale.settling().await("after a restore, with every switch in the fabric");
  }

  void playWithEverySwitchHeard() {
    restore(true);
    silent.clear();
  }

  /** Only a switch that saw a restore, and is heard, can show the next one that it took place. */
  private boolean hasWitness() {
    Ledger ledger = referee.ledger();
    return ledger.fabric().switches().stream()
        .map(Fabric.Switch::id)
        .anyMatch(
            id ->
                !silent.contains(id)
                    && !cluster
                        .site(id)
                        .storedEpoch()
                        .isBefore(ledger.quarantines().acceptedEpoch()));
  }

  /** A switch that was left out keeps the backup's quarantine. Any new one fails the run. */
  private void repeatLostReleases() {
    engine.repeat(
        () -> SECOND,
        () -> !referee.ledger().quarantines().current().isEmpty(),
        () ->
            finale
                .administrator()
                .release(referee.ledger().quarantines().current().keySet(), false));
  }

  private void restore(boolean acceptedBeforeFaults) {
    cluster.controllers().forEach(ControllerNode::crash);
    cluster.controllers().forEach(ControllerNode::wipeDisk);
    engine.note("FAULT", () -> "the ledger is restored as of #" + finale.backup().records());
    int levelOfSwitches = highestLevelShown();
    cluster.log().truncate(finale.backup().records());
    referee.restores().goBackTo(finale.backup());
    cluster.log().holdAsRestored(referee.ledger().adminRevision());
    cluster.controllers().forEach(ControllerNode::start);

    engine.repeat(
        () -> 200 * MILLISECOND,
        this::isHeld,
        () -> {
          finale.administrator().raiseLevelIfLost();
          finale.administrator().acceptLedgerWithout(silent);
        });
    engine.runUntil(
        () -> referee.ledger().quarantines().isRestoring(),
        acceptedBeforeFaults ? LIMIT_MICROS : 0);
    Check.RESTORE_IS_COMPLETE.require(
        !acceptedBeforeFaults || referee.ledger().ownership().level() >= levelOfSwitches,
        () -> "the restore began below the switches' format level, " + levelOfSwitches);
    storm();
    Check.SETTLES.require(
        engine.runUntil(() -> !isHeld(), LIMIT_MICROS), () -> "the restore does not finish");
  }

  /** The ledger's level, if every switch will be heard and shows its newest epoch; or else 0. */
  private int highestLevelShown() {
    Ledger ledger = referee.ledger();
    boolean isShown =
        silent.isEmpty()
            && cluster.sites().stream()
                .allMatch(
                    switchNode ->
                        MarkEntry.among(switchNode.flows()).getEpoch()
                            == ledger.ownership().epoch().value());
    return isShown ? ledger.ownership().level() : 0;
  }

  private void storm() {
    var nemesis = new Nemesis(cluster, finale.administrator(), FAULTS);
    cluster.setStormy(true);
    nemesis.start();
    engine.after(dice.spread(MILLISECOND, SECOND), this::maybeSilenceOne);
    engine.runFor(cluster.scenario().stormMicros());
    cluster.setStormy(false);
    cluster.tripwire().disarm();
    engine.runFor(nemesis.remainingMicros());
  }

  private boolean isHeld() {
    return referee.ledger().quarantines().isHeld();
  }

  private void maybeSilenceOne() {
    SwitchNode switchNode = dice.oneOf(cluster.sites());
    if (dice.percent(25) && silent.add(switchNode.id())) {
      engine.note("FAULT", () -> switchNode + " falls silent");
      switchNode.killAgents();
      switchNode.unattended().lastFor(SECOND);
      engine.repeat(
          () -> SECOND / 2,
          () -> silent.contains(switchNode.id()),
          () -> switchNode.unattended().lastFor(SECOND));
    }
  }

  private void commitFor(long micros) {
    for (int i = 0; i < 10; i++) {
      finale.operators().submitAny(dice.oneOf(referee.histories()));
      engine.runFor(micros / 10);
    }
  }
}
