package dev.hitless.controller.core;

import static dev.hitless.controller.core.Bench.LEAF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Entry;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.peer.Stage;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One owner, which commits on another switch keep busy while an old version is collected. */
class WaitingWritesTest {
  private static final SwitchId BUSY = new SwitchId("busy");
  private static final SwitchId SILENT = new SwitchId("silent");
  private static final TenantId TENANT = new TenantId("acme");

  private final Bench bench =
      new Bench(
          new Fabric.Builder()
              .add(LEAF, 100, false)
              .add(BUSY, 20_000, false)
              .add(SILENT, 100, false)
              .build(),
          CoreSettings.DEFAULT,
          0);
  private int requests;

  @Test
  void aCollectionLeavesWithTheNextWriteToItsSwitch() {
    replaceAndCollect(rule(1), Stage.IN_FORCE);
    runBusily(100);
    assertThat(holdsOldVersion()).isTrue();

    bench.await(commit(new TenantId("other"), LEAF, rule(1), Stage.IN_FORCE));

    assertThat(holdsOldVersion()).isFalse();
    assertThat(bench.total(CoreCounters.Name.WRITES_JOINED)).isOne();
    bench.runUntil(() -> !tenant().isUnfinished());
  }

  /** The two versions are collected together, which takes most of that time. */
  @Test
  void noRuleOutlastsFourteenSecondsEvenInABacklog() {
    bench.await(commit(TENANT, LEAF, rule(1), Stage.IN_FORCE));
    bench.await(commit(TENANT, LEAF, rule(2), Stage.IN_FORCE));
    long leftMs = bench.nowMs();
    bench.run(1_500);
    bench.await(commit(TENANT, LEAF, rule(3), Stage.IN_FORCE));
    bench.run(11_500);
    bench.slowDownWrites(BUSY, 20);

    runInBacklog(leftMs + 13_950 - bench.nowMs());

    assertThat(tenant().live()).hasSize(1);
    assertThat(holdsOldVersion()).isFalse();
  }

  @Test
  void itLeavesAloneWithinTwoSeconds() {
    replaceAndCollect(rule(1), Stage.IN_FORCE);

    runBusily(1_500);
    assertThat(holdsOldVersion()).isTrue();
    runBusily(400);

    assertThat(holdsOldVersion()).isFalse();
  }

  /** In a large fabric, nearly every wide tenant has one. */
  @Test
  void itWaitsBesideASilentEdgeToo() {
    var edge = new Change.Builder().put(SILENT, new Attachment(1, 10, Attachment.NO_MAC));
    bench.await(call(TENANT, edge.put(LEAF, rule(1)).build(true), Stage.IN_FORCE));
    bench.disconnect(SILENT);
    for (int priority = 2; priority <= 3; priority++) {
      Change next = new Change.Builder().put(LEAF, rule(priority)).build(false);
      bench.await(call(TENANT, next, Stage.COMMITTED));
      bench.run(100);
    }
    assertThat(tenant().pins()).containsKey(SILENT);
    runBusilyUntil(() -> tenant().live().size() == 2);

    runBusily(100);
    assertThat(holdsOldVersion()).isTrue();
    runBusily(2_000);
    assertThat(holdsOldVersion()).isFalse();
  }

  @Test
  void itDoesNotWaitIfACallerDoes() {
    replaceAndCollect(rule(1), Stage.COLLECTED);

    runBusily(10);

    assertThat(holdsOldVersion()).isFalse();
  }

  @Test
  void norIfAnotherTenantMayNowTakeItsAttachment() {
    replaceAndCollect(new Attachment(1, 10, Attachment.NO_MAC), Stage.IN_FORCE);

    runBusily(10);

    assertThat(holdsOldVersion()).isFalse();
  }

  @Test
  void itLeavesOnceOthersHaveTakenMostOfTheRoom() {
    replaceAndCollect(rule(1), Stage.IN_FORCE);
    var most = new Change.Builder();
    IntStream.rangeClosed(1, 97).forEach(priority -> most.put(LEAF, rule(priority)));

    bench.slowDownWrites(BUSY, 20);
    runInBacklog(50);
    bench.call(
        bench.controllers.firstKey(),
        Bench.commitOf(new TenantId("large"), "large", most.build(true), Stage.IN_FORCE));
    runBusilyUntil(() -> bench.ledger().freeEntries(LEAF) < 4);
    runInBacklog(300);

    assertThat(holdsOldVersion()).isFalse();
  }

  @Test
  void inABacklogItLetsTheCommitsGoAlone() {
    replaceAndCollect(rule(1), Stage.IN_FORCE);
    bench.slowDownWrites(BUSY, 20);
    runInBacklog(50);

    CallId other = commit(new TenantId("other"), LEAF, rule(1), Stage.IN_FORCE);
    while (!bench.isAnswered(other)) {
      runInBacklog(10);
    }

    assertThat(holdsOldVersion()).isTrue();
    bench.run(4_000);
    assertThat(holdsOldVersion()).isFalse();
  }

  @Test
  void inABacklogNoAttachmentIsFreedUnaskedForTwoSeconds() {
    var attachment = new Attachment(1, 10, Attachment.NO_MAC);
    bench.await(commit(TENANT, LEAF, attachment, Stage.IN_FORCE));
    bench.slowDownWrites(BUSY, 20);
    runInBacklog(50);

    CallId removal = commit(TENANT, LEAF, rule(2), Stage.IN_FORCE);
    while (!bench.isAnswered(removal)) {
      runInBacklog(10);
    }
    bench.run(1_500);
    assertThat(tenant().live()).hasSize(2);

    bench.run(1_000);
    assertThat(tenant().live()).hasSize(1);
  }

  /** Commits come in clumps, each of which overfills the window. */
  private void runInBacklog(long forMs) {
    for (long untilMs = bench.nowMs() + forMs; bench.nowMs() < untilMs; bench.run(50)) {
      for (int sent = 0; sent < 300; sent++) {
        commit(new TenantId("t" + requests), BUSY, rule(1), Stage.IN_FORCE);
      }
    }
  }

  private void replaceAndCollect(Entry old, Stage wait) {
    bench.await(commit(TENANT, LEAF, old, Stage.IN_FORCE));
    commit(TENANT, LEAF, rule(2), wait);
    bench.runUntil(() -> tenant().live().size() == 2);
    runBusilyUntil(() -> tenant().live().size() == 1);
  }

  private void runBusily(long forMs) {
    long untilMs = bench.nowMs() + forMs;
    runBusilyUntil(() -> bench.nowMs() >= untilMs);
  }

  private void runBusilyUntil(BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      assertThat(requests).isLessThan(15_000);
      commit(new TenantId("t" + requests), BUSY, rule(1), Stage.IN_FORCE);
      bench.run(2);
    }
  }

  private boolean holdsOldVersion() {
    return !tenant().sliceOn(LEAF).equals(bench.agent(LEAF).slices.get(tenant().number().value()));
  }

  private Tenant tenant() {
    return bench.ledger().tenantOrUnborn(TENANT);
  }

  private CallId commit(TenantId tenant, SwitchId on, Entry only, Stage wait) {
    return call(tenant, new Change.Builder().put(on, only).build(true), wait);
  }

  private CallId call(TenantId tenant, Change change, Stage wait) {
    return bench.call(
        bench.controllers.firstKey(), Bench.commitOf(tenant, "r" + ++requests, change, wait));
  }

  private static Rule rule(int priority) {
    return new Rule(priority, Match.ALL, Action.DROP);
  }
}
