package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.Event;
import dev.hitless.policy.Change;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.agent.Declined;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.peer.Stage;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepairTest extends ThreeSwitches {
  @Test
  void aRebootedSwitchIsRebuiltAndAStraySliceRemoved() {
    bench.disconnect(CORE);
    bench
        .agent(CORE)
        .slices
        .put(999, Objects.requireNonNull(bench.agent(CORE).slices.remove(acme().number().value())));
    bench.agent(CORE).epoch = 0;
    bench.connect(CORE);

    assertSettles();
    assertThat(bench.agent(CORE).slices).hasSize(1);
  }

  @Test
  void aForeignWriteWhileTheAgentWasDownIsCounted() {
    bench.disconnect(CORE);
    bench.agent(CORE).slices.put(acme().number().value(), acme().sliceOn(WEST));
    bench.connect(CORE);
    assertSettles();

    assertThat(bench.total(CoreCounters.Name.DRIFTS_REPORTED)).isOne();
  }

  @Test
  void soIsOneThatHasLeftNoSliceWhole() {
    bench.disconnect(CORE);
    var hello = bench.agent(CORE).hello().toBuilder();
    hello.getHelloBuilder().getHighestBuilder().setTenant(acme().number().value());
    bench.connect(CORE, hello.build());
    assertSettles();

    assertThat(bench.total(CoreCounters.Name.DRIFTS_REPORTED)).isPositive();
  }

  @Test
  void aWriteThatTheSwitchHasMissedIsNoForeignWrite() {
    bench.disconnect(EAST);
    commit(new Change.Builder().put(WEST, rule(2)), Stage.COMMITTED);
    bench.run(5_000);
    bench.connect(EAST);
    assertSettles();

    assertThat(bench.total(CoreCounters.Name.DRIFTS_REPORTED)).isZero();
  }

  @Test
  void aSwitchWithVeryManyStraySlicesDoesNotHoldUpAnothersRefill() {
    Map<Integer, LiveSlice> cluttered = bench.agent(WEST).slices;
    LiveSlice stray = acme().sliceOn(CORE);
    IntStream.range(0, 240_000).forEach(i -> cluttered.put(100_000 + i, stray));
    bench.connect(WEST);
    bench.runUntil(() -> bench.total(CoreCounters.Name.SLICES_SUSPECTED) > 0);
    int before = cluttered.size();

    bench.agent(CORE).slices.clear();
    bench.connect(CORE);
    bench.runUntil(() -> !bench.agent(CORE).slices.isEmpty());

    assertThat(before - cluttered.size()).as("strays that went first").isLessThan(20_000);
  }

  @Test
  void moreStraySlicesThanOneListingTakesAreAllRemoved() {
    LiveSlice stray = acme().sliceOn(CORE);
    IntStream.range(0, 40_000).forEach(i -> bench.agent(WEST).slices.put(100_000 + i, stray));
    bench.connect(WEST);
    bench.runUntil(() -> bench.agent(WEST).slices.size() == 1);
    assertSettles();
  }

  @Test
  void theLedgerKnowsEachSwitchsTenantsWithoutASearch() {
    assertThat(bench.ledger().tenantsOn(CORE)).containsExactly(acme().number());

    commit(new Change.Builder().delete(CORE, rule(1)), Stage.COLLECTED);
    assertSettles();
    assertThat(bench.ledger().tenantsOn(CORE)).isEmpty();

    bench.restore(bench.controllers.lastKey());
    bench.run(100);
    assertThat(bench.ledger().tenantsOn(CORE)).isEmpty();
    assertThat(bench.ledger().tenantsOn(WEST)).containsExactly(acme().number());
  }

  @Test
  void aRepairOutlivesASnapshot() {
    bench.agent(CORE).slices.put(acme().number().value(), acme().sliceOn(WEST));
    bench.connect(CORE);
    bench.runUntil(() -> bench.total(CoreCounters.Name.SLICES_SUSPECTED) > 0);
    bench.restore(owner());

    assertSettles();
  }

  @Test
  void aRepairOutlivesAStallOfTheLedger() {
    var slow = new Bench(Bench.oneSwitch(), MassRefillTest.withRefillRate(4), 0);
    Change change = new Change.Builder().put(Bench.LEAF, rule(1)).build(false);
    for (int i = 0; i < 20; i++) {
      var call = Bench.commitOf(new TenantId("t" + i), "r", change, Stage.COLLECTED);
      slow.await(slow.call(slow.controllers.firstKey(), call));
    }
    FakeAgent agent = slow.agent(Bench.LEAF);
    agent.slices.clear();
    slow.connect(Bench.LEAF);
    slow.runUntil(() -> agent.slices.size() > 2);

    slow.standStill(3_000);
    // News of the ledger closes every line for a moment, just as the next repair is due.
    slow.tellAll(new Event.LedgerRead(0));
    slow.run(20_000);

    assertThat(agent.slices).hasSize(20);
  }

  @Test
  void aDifferenceThatNobodyReportsIsFoundByARoutineSurvey() {
    bench.run(30_000);
    bench.agent(CORE).slices.clear();
    bench.agent(CORE).surveys = 0;
    bench.run(61_000);

    assertThat(bench.agent(CORE).slices).hasSize(1);
    assertThat(bench.agent(CORE).surveys).isEqualTo(bench.controllers.size());
  }

  @Test
  void aSliceThatIsRightIsNotRemovedWhenItsSwitchSaysThatItIsFull() {
    var full = Report.newBuilder().setDeclined(Declined.newBuilder().setCause(Declined.Cause.FULL));
    bench.agent(EAST).forged.addAll(Collections.nCopies(20, full.build()));
    commit(new Change.Builder().put(WEST, rule(2)), Stage.COMMITTED);

    assertSettles();
    assertThat(bench.agent(EAST).writes).allMatch(write -> write.getRowsCount() > 0);
  }

  @Test
  void aSwitchThatDeclinesSurveysIsAskedSeldomAndRebuiltOnceItAnswers() {
    FakeAgent agent = bench.agent(WEST);
    agent.slices.clear();
    agent.declinesSurveys = true;
    agent.surveys = 0;
    bench.connect(WEST);
    bench.run(3_000);
    assertThat(agent.surveys).isLessThan(20);

    agent.declinesSurveys = false;
    bench.runUntil(() -> !agent.slices.isEmpty());
  }
}
