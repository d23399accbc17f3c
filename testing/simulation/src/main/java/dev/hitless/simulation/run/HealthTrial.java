package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;
import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerNode;
import dev.hitless.simulation.cluster.ControllerProcess;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.fault.Starvation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/** One fault in a cluster that is otherwise well, so that what should move is known. */
final class HealthTrial {
  enum Kind {
    STUCK_DECIDER,
    SLOW_DISK,
    REPLICA_APPLIES_NOTHING,
    STUCK_WHENEVER_IT_OWNS,
    PAUSE,
    EVEN_STARVATION,
    BUSY_DECIDER
  }

  private static final long SICK_MICROS = 8 * SECOND;
  private static final long WINDOW_MICROS = 4 * SECOND;
  private static final long HEALED_WITHIN_MICROS = 2_500 * MILLISECOND;

  /** Longer than any probation. */
  private static final long BALANCED_WITHIN_MICROS = 200 * SECOND;

  /** For the delays of the storm to be forgotten. */
  private static final long CALM_MICROS = 11 * SECOND;

  private static final int MAX_FIRST_SHARDS = 5;

  private final Finale finale;
  private final Cluster cluster;
  private final Engine engine;
  private final Dice dice;

  HealthTrial(Finale finale) {
    this.finale = finale;
    cluster = finale.cluster();
    engine = cluster.engine();
    dice = engine.dice();
  }

  void play() {
    if (cluster.controllers().size() < 3) {
      ControllerNode wrong = cluster.withBadClock(cluster.controllers().getFirst());
      stepClock(wrong);
      restartInAWindow(wrong);
      return;
    }
    awaitBalance(() -> {});
    engine.runFor(CALM_MICROS);
    Kind kind = dice.oneOf(List.of(Kind.values()));
    ControllerNode node =
        dice.percent(50) ? cluster.log().leader() : dice.oneOf(cluster.controllers());
    engine.note("scenario", () -> kind + " at " + node);
    engine.coverage().add(kind, 1);
    ControllerProcess process = node.process().orElseThrow();
    switch (kind) {
      case STUCK_DECIDER -> workAround(node, () -> process.stuck().lastFor(SICK_MICROS));
      case SLOW_DISK ->
          workAround(
              node,
              () -> node.slowSyncs().lastFor(SICK_MICROS, dice.oneOf(300, 1_000) * MILLISECOND));
      case REPLICA_APPLIES_NOTHING -> workAround(node, () -> node.lagging().lastFor(SICK_MICROS));
      case PAUSE -> workAround(node, () -> node.host().paused().lastFor(SICK_MICROS));
      case STUCK_WHENEVER_IT_OWNS -> relapse(node, process);
      case EVEN_STARVATION -> starve();
      case BUSY_DECIDER -> keepBusy(process);
    }
    finale.settling().await("after " + kind);
  }

  /** It loses all, the others lose nothing when it recovers, and it gets its shards back slowly. */
  private void workAround(ControllerNode sick, Runnable fault) {
    fault.run();
    commitFor(HEALED_WITHIN_MICROS);
    ControllerNode leader = cluster.log().leader();
    Ownership healed = map();
    Check.SICK_CONTROLLER_IS_WORKED_AROUND.require(
        leader != sick && shardsOf(sick, healed) == 0,
        () -> "%s is sick, %s leads, and the owners are %s".formatted(sick, leader, owners()));
    commitFor(SICK_MICROS - HEALED_WITHIN_MICROS);
    requireNothingMoved(leader, healed, () -> "while " + sick + " stayed sick");
    Ownership[] last = {healed};
    awaitBalance(
        () -> {
          int gained = shardsOf(sick, map()) - shardsOf(sick, last[0]);
          boolean wasCold = shardsOf(sick, last[0]) == 0;
          last[0] = map();
          Check.SHARDS_RETURN_GRADUALLY.require(
              map().epoch().value() <= healed.epoch().value() + 2,
              () -> sick + " took more than two epochs to get its shards back");
          Check.SHARDS_RETURN_GRADUALLY.require(
              !wasCold
                  || gained <= MAX_FIRST_SHARDS
                  || finale.referee().ledger().tenants().isEmpty(),
              () -> sick + " was given " + gained + " shards at once");
          Check.NOTHING_MOVES_WITHOUT_CAUSE.require(
              cluster.log().leader() == leader,
              () -> leader + " was deposed when " + sick + " recovered");
        });
  }

  /** With no majority to correct it, its records bear the wrong time. Nothing may expire by it. */
  private void stepClock(ControllerNode wrong) {
    commitFor(SECOND);
    wrong.setClockErrorMs(Duration.ofHours(26).toMillis());
    commitFor(2 * SECOND);
    wrong.setClockErrorMs(0);
    finale.settling().await("after a wrong clock");
  }

  /** Its stopwatch is gone, and its wall clock says that the window is long over. */
  private void restartInAWindow(ControllerNode wrong) {
    var commit =
        finale
            .operators()
            .submitUnconfirmed(
                dice.oneOf(finale.referee().histories()), WINDOW_MICROS / MILLISECOND);
    engine.runUntil(() -> commit.answer().isPresent(), WINDOW_MICROS);
    wrong.crash();
    wrong.setClockErrorMs(Duration.ofHours(26).toMillis());
    wrong.start();
    engine.runFor(WINDOW_MICROS);
    wrong.setClockErrorMs(0);
    finale.settling().await("after a restart with a wrong clock");
  }

  private void relapse(ControllerNode sick, ControllerProcess process) {
    int spells = 0;
    boolean owned = false;
    for (int step = 0; step < 600; step++) {
      boolean owns = shardsOf(sick, map()) > 0;
      if (owns) {
        process.stuck().lastFor(200 * MILLISECOND);
      }
      spells += owns && !owned ? 1 : 0;
      owned = owns;
      engine.runFor(100 * MILLISECOND);
    }
    int total = spells;
    Check.NOTHING_MOVES_WITHOUT_CAUSE.require(
        total <= 3, () -> sick + " can't do a shard's work, and had some " + total + " times");
  }

  private void starve() {
    ControllerNode leader = cluster.log().leader();
    Ownership before = map();
    Starvation.ofAllControllers(cluster, 2 * SICK_MICROS);
    commitFor(3 * SICK_MICROS);
    requireNothingMoved(leader, before, () -> "while all were starved alike");
  }

  private void keepBusy(ControllerProcess process) {
    ControllerNode leader = cluster.log().leader();
    Ownership before = map();
    process.workOnOneBatch(SICK_MICROS / 2);
    commitFor(SICK_MICROS);
    requireNothingMoved(leader, before, () -> "while a deciding thread was busy");
  }

  private void requireNothingMoved(ControllerNode leader, Ownership before, Supplier<String> when) {
    Check.NOTHING_MOVES_WITHOUT_CAUSE.require(
        cluster.log().leader() == leader && map().epoch().equals(before.epoch()),
        () ->
            "%s, epoch %s under %s became %s under %s"
                .formatted(
                    when.get(), before.epoch(), leader, map().epoch(), cluster.log().leader()));
  }

  private void commitFor(long micros) {
    for (long left = micros; left > 0; left -= SECOND / 2) {
      finale.operators().submitSmall(dice.oneOf(finale.referee().histories()));
      engine.runFor(SECOND / 2);
    }
  }

  /** Until every probation has ended, and the shards are spread evenly. */
  void awaitBalance(Runnable meanwhile) {
    Check.SHARDS_RETURN_GRADUALLY.require(
        engine.runUntil(
            () -> {
              meanwhile.run();
              return isBalanced();
            },
            BALANCED_WITHIN_MICROS),
        () -> "all controllers have long been well, and the owners are " + owners());
  }

  private boolean isBalanced() {
    var loads = cluster.controllers().stream().mapToInt(each -> shardsOf(each, map()));
    var range = loads.summaryStatistics();
    return range.getMax() - range.getMin() <= 1
        && cluster.runningControllers().stream()
            .flatMap(each -> each.lane().verdict().members().values().stream())
            .allMatch(member -> member.warm());
  }

  private Ownership map() {
    return finale.referee().ledger().ownership();
  }

  private List<ControllerId> owners() {
    return map().owners().stream().distinct().sorted().toList();
  }

  private static int shardsOf(ControllerNode node, Ownership ownership) {
    return Collections.frequency(ownership.owners(), node.id());
  }
}
