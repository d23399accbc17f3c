package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.core.ownership.WarmUpPeriod.Stage;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A controller that has just started gets no shards while the others can do without it. */
class WarmUpPeriodTest {
  private static final ControllerId LEADER = new ControllerId("c1");
  private static final ControllerId FOLLOWER = new ControllerId("c2");
  private static final ControllerId COLD = new ControllerId("c3");

  private Bench bench = benchOf(100);
  private int commits;

  private static Bench benchOf(int switches) {
    var fabric = new Fabric.Builder();
    IntStream.range(0, switches).forEach(n -> fabric.add(new SwitchId("s" + n), 100, false));
    return new Bench(fabric.build());
  }

  private List<Controller> restartCold(ControllerId... ids) {
    List.of(ids).forEach(bench::kill);
    List<Controller> started = List.of(ids).stream().map(bench::restart).toList();
    started.forEach(each -> each.on(new Event.StartedCold(), bench.nowMs()));
    List.copyOf(bench.agents.keySet()).forEach(bench::connect);
    bench.run(3_000);
    return started;
  }

  private int shardsOf(ControllerId id) {
    return Collections.frequency(bench.ledger().ownership().owners(), id);
  }

  @Test
  void itGetsItsShareAndArrivesOnlyOnceItHasWarmedUp() {
    Controller cold = restartCold(COLD).getFirst();
    bench.run(15_000);
    assertThat(cold.warmUpStage()).isEqualTo(Stage.SPARED);
    assertThat(shardsOf(COLD)).isZero();
    assertThat(cold.hasArrived()).isFalse();

    cold.on(new Event.WarmedUp(), bench.nowMs());
    bench.runUntil(cold::hasArrived);

    assertThat(shardsOf(COLD)).isEqualTo(20);
  }

  @Test
  void itArrivesOnlyOnceItHasKeptUpWithItsShareForASecond() {
    Controller cold = withItsShare();

    lag(cold, 3_000);
    bench.run(900);
    assertThat(cold.hasArrived()).isFalse();

    bench.run(300);
    assertThat(cold.hasArrived()).isTrue();
  }

  @Test
  void oneThatStaysBehindArrivesAfterSixSeconds() {
    Controller cold = withItsShare();

    lag(cold, 5_800);
    assertThat(cold.hasArrived()).isFalse();

    lag(cold, 400);
    assertThat(cold.hasArrived()).isTrue();
  }

  private Controller withItsShare() {
    Controller cold = restartCold(COLD).getFirst();
    cold.on(new Event.WarmedUp(), bench.nowMs());
    bench.runUntil(() -> shardsOf(COLD) == 20);
    return cold;
  }

  private void lag(Controller controller, long forMs) {
    for (long ms = 0; ms < forMs; ms += 100) {
      controller.on(new Event.Lagged(30), bench.nowMs());
      bench.run(100);
    }
  }

  @Test
  void underLoadItGetsTheRestOnlyOnceItHasKeptPaceWithAFewShards() {
    Controller cold = restartCold(COLD).getFirst();
    commitFor(2_000);
    bench.delayOrders(COLD, 70);
    cold.on(new Event.WarmedUp(), bench.nowMs());
    commitFor(7_000);
    assertThat(shardsOf(COLD)).isEqualTo(4);

    bench.delayOrders(COLD, 0);
    commitFor(5_000);
    assertThat(shardsOf(COLD)).isEqualTo(12);
    commitFor(3_000);
    assertThat(shardsOf(COLD)).isEqualTo(20);
  }

  @Test
  void oneThatKeepsPaceAtOnceNeedsNoFurtherEpoch() {
    Controller cold = restartCold(COLD).getFirst();
    commitFor(2_000);
    long epoch = bench.ledger().ownership().epoch().value();
    cold.on(new Event.WarmedUp(), bench.nowMs());
    commitFor(4_500);

    assertThat(shardsOf(COLD)).isEqualTo(20);
    assertThat(bench.ledger().ownership().epoch().value()).isEqualTo(epoch + 2);
    assertThat(cold.hasArrived()).isTrue();
  }

  /** Two hundred a second. */
  private void commitFor(long forMs) {
    for (long ms = 0; ms < forMs; ms += 5) {
      var change =
          new Change.Builder()
              .put(new SwitchId("s" + commits % 100), ThreeSwitches.rule(1 + commits));
      var tenant = new TenantId("t" + commits % 400);
      bench.call(
          LEADER,
          Bench.commitOf(
              tenant, "r" + commits++, change.build(true), dev.hitless.wire.peer.Stage.IN_FORCE));
      bench.run(5);
    }
  }

  @Test
  void aWarmUpThatHangsHoldsItUpOnlyForAWhile() {
    bench.runUntil(restartCold(COLD).getFirst()::hasArrived);

    assertThat(shardsOf(COLD)).isEqualTo(20);
  }

  @Test
  void whenAnotherDiesItStopsWarmingUpAndTakesHalf() {
    Controller cold = restartCold(COLD).getFirst();

    bench.kill(FOLLOWER);
    bench.run(500);
    assertThat(cold.warmUpStage()).isEqualTo(Stage.OVER);
    assertThat(shardsOf(FOLLOWER)).isZero();

    bench.run(2_000);
    assertThat(shardsOf(COLD)).isEqualTo(30);
  }

  @Test
  void afterAStartOfAllNoneWaitsForAnother() {
    List<Controller> all = List.of(LEADER, FOLLOWER, COLD).stream().map(bench::restart).toList();
    all.forEach(each -> each.on(new Event.StartedCold(), bench.nowMs()));
    bench.run(600);

    assertThat(all).noneMatch(each -> each.warmUpStage() == Stage.LISTENING);
    assertThat(all).filteredOn(each -> each.warmUpStage() == Stage.OVER).hasSizeGreaterThan(1);
  }

  @Test
  void inASmallFabricItTakesItsShareAtOnce() {
    bench = benchOf(99);

    assertThat(restartCold(COLD).getFirst().hasArrived()).isTrue();
  }
}
