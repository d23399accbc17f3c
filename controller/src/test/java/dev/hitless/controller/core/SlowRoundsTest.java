package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.state.ControllerId;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.peer.Stage;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** A controller that keeps up with the ledger, and is far slower than the others all the same. */
class SlowRoundsTest {
  private static final int TENANTS = 120;
  private static final ControllerId QUICK = new ControllerId("c1");
  private static final ControllerId SLOW = new ControllerId("c2");

  private final Bench bench =
      new Bench(new Fabric.Builder().add(Bench.LEAF, 10_000, false).build());
  private int commits;

  /** A hundred commits a second. */
  private void commitFor(int seconds) {
    for (int i = 0; i < 100 * seconds; i++, commits++) {
      var tenant = new TenantId("t" + commits % TENANTS);
      var host = new Attachment(1, 1 + commits % TENANTS, Attachment.NO_MAC);
      var change =
          new Change.Builder()
              .put(Bench.LEAF, host)
              .put(Bench.LEAF, ThreeSwitches.rule(1 + commits));
      bench.call(QUICK, Bench.commitOf(tenant, "r" + commits, change.build(true), Stage.IN_FORCE));
      bench.run(10);
    }
  }

  private int shardsOf(ControllerId id) {
    return Collections.frequency(bench.ledger().ownership().owners(), id);
  }

  @Test
  void itGivesUpItsShardsAndGetsThemBackAfterItsProbation() {
    commitFor(2);
    bench.lag(SLOW, 200);
    commitFor(5);
    assertThat(shardsOf(SLOW)).isZero();

    bench.lag(SLOW, 0);
    commitFor(10);
    assertThat(shardsOf(SLOW)).isZero();
    bench.runUntil(() -> shardsOf(SLOW) == 20);
  }

  @Test
  void oneThatStaysSlowIsTriedAgainWithAFewShardsOnly() {
    commitFor(2);
    bench.delayOrders(SLOW, 200);
    commitFor(5);
    int most = 0;
    for (int second = 0; second < 28; second++) {
      commitFor(1);
      most = Math.max(most, shardsOf(SLOW));
    }

    assertThat(most).isBetween(1, 5);
  }

  @Test
  void oneThatIsOnlySlowerKeepsFewerShardsUntilItIsQuickAgain() {
    commitFor(2);
    bench.delayOrders(SLOW, 60);
    commitFor(8);
    assertThat(shardsOf(SLOW)).isEqualTo(20);
    commitFor(4);
    assertThat(shardsOf(SLOW)).isEqualTo(12);

    bench.delayOrders(SLOW, 0);
    commitFor(15);
    assertThat(shardsOf(SLOW)).isEqualTo(12);
    bench.runUntil(() -> shardsOf(SLOW) == 20);
  }

  @Test
  void itAlsoTakesFewerOfADeadControllersShards() {
    commitFor(2);
    bench.delayOrders(SLOW, 60);
    commitFor(12);
    bench.kill(new ControllerId("c3"));
    commitFor(2);

    assertThat(shardsOf(SLOW)).isEqualTo(20);
    assertThat(shardsOf(QUICK)).isEqualTo(40);
  }

  @Test
  void andKeepsThemUntilThatOneCanTakeShardsAgain() {
    var third = new ControllerId("c3");
    commitFor(2);
    bench.delayOrders(SLOW, 60);
    commitFor(22);
    assertThat(shardsOf(SLOW)).isEqualTo(4);
    bench.handOver(third);
    bench.runUntil(() -> shardsOf(third) == 0);
    assertThat(shardsOf(SLOW)).isEqualTo(20);

    bench.kill(third);
    bench.restart(third);
    commitFor(2);
    assertThat(shardsOf(SLOW)).isEqualTo(20);
  }

  @Test
  void oneThatIsSlowerBecauseItIsBusyKeepsItsShare() {
    commitFor(2);
    var epoch = bench.ledger().ownership().epoch();
    bench.lag(SLOW, 60);
    commitFor(14);

    assertThat(bench.ledger().ownership().epoch()).isEqualTo(epoch);
  }

  @Test
  void aSwitchThatIsSlowForAllMovesNothing() {
    commitFor(2);
    var epoch = bench.ledger().ownership().epoch();
    bench.slowDown(Bench.LEAF, 200);
    commitFor(8);

    assertThat(bench.ledger().ownership().epoch()).isEqualTo(epoch);
  }
}
