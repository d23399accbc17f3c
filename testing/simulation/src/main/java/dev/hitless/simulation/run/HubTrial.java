package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;
import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerNode;
import dev.hitless.simulation.cluster.Host;
import dev.hitless.simulation.cluster.HubNode;
import dev.hitless.simulation.cluster.Tripwire;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.reference.Amendment;
import dev.hitless.simulation.workload.Conversation;
import dev.hitless.simulation.workload.Operators;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The faults of hubs: beside all the others, and then alone, when they must cost next to nothing.
 */
final class HubTrial {
  enum Kind {
    CRASH,
    PAUSE,
    CUT_FROM_CONTROLLERS,
    CUT_FROM_SWITCHES,
    /** What one controller sends it is held up, and all else works. */
    CUT_ORDERS,
    /** Its orders wait in both hubs, while the other controllers take its shards. */
    ORDERS_OF_A_ZOMBIE,
    BOTH_GONE
  }

  private static final long NOTICED_MICROS = 4 * SECOND;
  private static final long CALM_MICROS = 11 * SECOND;
  private static final long ALONE_MICROS = 8 * SECOND;

  /** Longer than a dark switch is waited for. */
  private static final long BOTH_GONE_MICROS = 20 * SECOND;

  private final Cluster cluster;
  private final Engine engine;
  private long overAtMicros;

  HubTrial(Cluster cluster) {
    this.cluster = cluster;
    engine = cluster.engine();
  }

  /** Half of them strike just as a write has been sent. */
  void strikeDuringTheStorm() {
    Dice dice = engine.faultDice();
    for (int count = Math.min(cluster.scenario().faults(), 6); count > 0; count--) {
      Kind kind = dice.oneOf(List.of(Kind.values()));
      long micros = dice.spread(200 * MILLISECOND, 6 * SECOND);
      Consumer<ControllerNode> strike =
          controller -> {
            if (cluster.isStormy()) {
              strike(kind, dice.oneOf(cluster.hubs()), controller, micros);
            }
          };
      engine.after(
          dice.between(1, (int) cluster.scenario().stormMicros()),
          dice.percent(50)
              ? () -> strike.accept(dice.oneOf(cluster.controllers()))
              : () ->
                  cluster
                      .tripwire()
                      .arm(
                          Tripwire.Moment.WRITE_SENT,
                          met -> strike.accept(Objects.requireNonNull(met.controller()))));
    }
  }

  long remainingMicros() {
    return Math.max(0, overAtMicros - engine.nowMicros());
  }

  private void strike(Kind kind, HubNode hub, ControllerNode controller, long micros) {
    engine.note(
        "FAULT",
        () -> "%s at %s, %s for %d ms".formatted(kind, hub, controller, micros / MILLISECOND));
    engine.coverage().add(kind, 1);
    overAtMicros = Math.max(overAtMicros, engine.nowMicros() + micros);
    switch (kind) {
      case CRASH -> crash(hub, micros);
      case PAUSE -> hub.host().paused().lastFor(micros);
      case CUT_FROM_CONTROLLERS ->
          cluster.controllers().forEach(each -> cutBothWays(hub.host(), each.host(), micros));
      case CUT_FROM_SWITCHES ->
          cluster.sites().forEach(each -> cutBothWays(hub.host(), each.host(), micros));
      case CUT_ORDERS -> cluster.network().cut(controller.host(), hub.host()).lastFor(micros);
      case ORDERS_OF_A_ZOMBIE -> {
        cluster
            .hubs()
            .forEach(each -> cluster.network().cut(controller.host(), each.host()).lastFor(micros));
        cluster.controllers().stream()
            .filter(each -> each != controller)
            .forEach(each -> cutBothWays(controller.host(), each.host(), micros));
      }
      case BOTH_GONE -> cluster.hubs().forEach(each -> crash(each, micros));
    }
  }

  private void crash(HubNode hub, long micros) {
    hub.crash();
    engine.after(micros, hub::start);
  }

  private void cutBothWays(Host one, Host other, long micros) {
    cluster.network().cut(one, other).lastFor(micros);
    cluster.network().cut(other, one).lastFor(micros);
  }

  void playAlone(Finale finale) {
    Dice dice = engine.dice();
    finale.emptyEveryTenant();
    engine.runFor(CALM_MICROS);
    Kind kind =
        dice.oneOf(
            Stream.of(Kind.values()).filter(each -> each != Kind.ORDERS_OF_A_ZOMBIE).toList());
    Set<SwitchId> evicted = Set.copyOf(finale.referee().ledger().evicted());
    strike(
        kind,
        dice.oneOf(cluster.hubs()),
        dice.oneOf(cluster.controllers()),
        kind == Kind.BOTH_GONE ? BOTH_GONE_MICROS : ALONE_MICROS);
    if (kind != Kind.BOTH_GONE) {
      // The second commit undoes the first, whose write may still wait in the hub.
      SwitchId on = dice.oneOf(cluster.sites()).id();
      commit(finale, Operators.filling(on, 1), kind);
      commit(finale, Amendment.replacingWith(List.of()), kind);
    }
    engine.runFor(remainingMicros());
    Check.HUB_IS_DISPENSABLE.require(
        evicted.containsAll(finale.referee().ledger().evicted()),
        () -> "a switch was taken out during " + kind);
    engine.runFor(SECOND);
    finale.settling().await("after the hubs' fault " + kind);
  }

  private void commit(Finale finale, Amendment change, Kind kind) {
    ControllerNode asked = engine.dice().oneOf(cluster.controllers());
    Conversation commit =
        finale.operators().submitOnce(asked, finale.referee().histories().getFirst(), change);
    engine.runUntil(() -> commit.answer().isPresent(), NOTICED_MICROS);
    Check.HUB_IS_DISPENSABLE.require(
        commit.answer().filter(PartialCut::isDone).isPresent(),
        () -> "during %s, %s has the answer %s".formatted(kind, commit, commit.answer()));
  }
}
