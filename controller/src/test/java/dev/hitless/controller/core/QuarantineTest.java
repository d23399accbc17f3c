package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Quarantines;
import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Change;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.ledger.Quarantine;
import dev.hitless.wire.ledger.ReleaseSwitches;
import dev.hitless.wire.ledger.Resume;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Switches that have seen what the ledger has not. */
class QuarantineTest extends ThreeSwitches {
  private int priority = 10;

  @ParameterizedTest
  @ValueSource(longs = {1_000_000, Long.MIN_VALUE, -1})
  void oneAgentsEpochStopsOnlyItsOwnSwitchUntilItIsReleased(long epoch) {
    returnWithEpoch(CORE, epoch);

    assertThat(quarantines().current()).containsOnlyKeys(CORE);
    assertThat(change(WEST).hasCommitted()).isTrue();
    assertThat(change(CORE).getRefused().getMessage())
        .contains("core is quarantined", Long.toUnsignedString(epoch), "switch release core");

    release(CORE);
    assertThat(change(CORE).hasCommitted()).isTrue();
    assertThat(bench.agent(CORE).epoch).isEqualTo(bench.ledger().ownership().epoch().value());
    assertSettles();
  }

  @Test
  void aReleaseLowersNoEpochThatALostHistoryCouldHaveReached() {
    returnWithEpoch(CORE, 1_000_000);
    release(CORE);

    assertThat(bench.agent(CORE).epoch).isGreaterThan(1_000_000);
  }

  @Test
  void aReleaseCoversOnlyWhatTheOperatorSaw() {
    returnWithEpoch(CORE, 500);
    release(CORE);
    returnWithEpoch(CORE, 600);

    assertThat(quarantines().current()).containsOnlyKeys(CORE);
  }

  @Test
  void aQuarantineOutlastsRestartsAndAnAgentThatThinksBetterOfIt() {
    returnWithEpoch(CORE, 500);
    bench.agent(CORE).epoch = 0;
    startFrom(bench.copyLedger());

    assertThat(change(CORE).getRefused().getMessage()).contains("core is quarantined");
  }

  @Test
  void aLedgerThatWentBackInTimeIsHeldThroughAnyNumberOfStarts() {
    MemoryStore old = bench.copyLedger();
    change(CORE);
    assertSettles();
    bench.agents.values().forEach(agent -> agent.writes.clear());

    startFrom(old);
    for (int start = 0; start < 3; start++) {
      assertThat(quarantines().isHeld()).isTrue();
      assertThat(change(WEST).getUndecided().getMessage()).contains("the cluster is held");
      startFrom(bench.copyLedger());
    }
    bench.agents.values().forEach(agent -> assertThat(agent.writes).isEmpty());
  }

  @Test
  void theOnlySwitchThatSawLostCommitsIsFoundOutAfterTheLedgerHasGrownPastThem() {
    MemoryStore old = bench.copyLedger();
    var lone = new Change.Builder().put(CORE, rule(5)).build(false);
    bench.await(submit(Bench.commitOf(new TenantId("lone"), "r", lone, Stage.COLLECTED)));

    bench.startFrom(old);
    List.of(WEST, EAST).forEach(bench::connect);
    bench.run(5_000);
    while (bench.ledger().marks().newest().getPosition() <= bench.agent(CORE).mark.getPosition()) {
      assertThat(change(WEST).hasCommitted()).isTrue();
    }
    bench.connect(CORE);
    bench.run(1_000);

    assertThat(quarantines().current().values())
        .extracting(Quarantine::getReason)
        .containsExactly(Quarantine.Reason.UNKNOWN_MARK);
    assertThat(quarantines().isHeld()).isFalse();
    assertThat(bench.ledger().distrusts(CORE)).isTrue();
    assertThat(bench.agent(CORE).slices).hasSize(2);

    release(CORE);
    assertSettles();
    assertThat(bench.agent(CORE).slices).hasSize(1);
    bench.runUntil(() -> !bench.ledger().distrusts(CORE));
  }

  @Test
  void lostCommitsAreNotOverwrittenWhileASilentSwitchMayHoldThemToo() {
    Mark newest = bench.ledger().marks().newest();
    bench.agent(CORE).mark = newest.toBuilder().setPosition(newest.getPosition() + 999).build();
    bench.disconnect(WEST);
    redial(CORE);
    var release = ReleaseSwitches.newBuilder().addSwitches(CORE.value()).setOverwrite(true);

    Answer answer = bench.await(bench.administer(AdminRecord.newBuilder().setRelease(release)));

    assertThat(answer.getRefused().getMessage()).contains("west", "--without-unreachable");
    redial(WEST);
    release(CORE);
    assertThat(quarantines().current()).isEmpty();
  }

  @Test
  void aQuarantineForAnEpochDoesNotHideLostCommitsNorCountTwice() {
    returnWithEpoch(CORE, 500);
    Mark newest = bench.ledger().marks().newest();
    bench.agent(CORE).mark = newest.toBuilder().setPosition(newest.getPosition() + 999).build();
    redial(CORE);

    assertThat(bench.ledger().distrusts(CORE)).isTrue();
    assertThat(change(WEST).hasCommitted()).isTrue();
  }

  @Test
  void theFirstSwitchToBeHeardIsNeitherWrittenToNorCutOffWhileOthersMayBringAHold() {
    MemoryStore old = bench.copyLedger();
    change(WEST);
    assertSettles();
    bench.agent(CORE).slices.clear();

    bench.startFrom(old);
    for (SwitchId id : List.of(CORE, WEST, EAST)) {
      bench.connect(id);
      bench.run(2_000);
    }

    assertThat(quarantines().isHeld()).isTrue();
    assertThat(bench.ledger().distrusts(WEST)).isFalse();
    assertThat(bench.agent(CORE).slices).isEmpty();
  }

  @Test
  void commitsLostByAForcedStartAreNoticedOnStreamsThatLasted() {
    List.of(WEST, EAST).forEach(id -> bench.agent(id).mark = bench.markOfALostRecord());
    bench.standStill(3_000);

    assertThat(change(WEST).getUndecided().getMessage()).isNotEmpty();
    bench.runUntil(() -> quarantines().isHeld());
    bench.agents.values().forEach(agent -> assertThat(agent.writes).isEmpty());
  }

  @Test
  void commitsLostByAForcedStartAreNoticedThoughAHelloWaitedForTheLedgerAllThatTime() {
    List.of(WEST, EAST).forEach(bench::disconnect);
    List.of(WEST, EAST).forEach(bench::connect);
    bench.run(1);
    List.of(WEST, EAST).forEach(id -> bench.agent(id).mark = bench.markOfALostRecord());
    bench.standStill(3_000);

    bench.run(1_000);

    assertThat(quarantines().isHeld()).isTrue();
    bench.agents.values().forEach(agent -> assertThat(agent.writes).isEmpty());
  }

  @Test
  void aControllerThatRestartsAloneWaitsForNoDeadAgentBeforeItRepairs() {
    bench.disconnect(EAST);
    ControllerId restarted = owner();
    bench.restart(restarted);
    List.of(WEST, CORE).forEach(this::redial);
    bench.runUntil(() -> owner().equals(restarted));

    bench.agent(CORE).slices.clear();
    redial(CORE);
    assertThat(bench.agent(CORE).slices).isNotEmpty();
  }

  @Test
  void anEdgeInQuarantinePinsItsVersionUntilItIsEvicted() {
    returnWithEpoch(EAST, 500);
    change(WEST);
    bench.runUntil(() -> acme().pins().containsKey(EAST));

    administer(AdminRecord.newBuilder().setEvict(EAST.value()));
    bench.runUntil(() -> acme().live().size() == 1);
    release(EAST);
    assertSettles();
  }

  @Test
  void aHelloBeforeTheSwitchIsInTheFabricIsJudgedWhenItIsEntered() {
    var spare = new SwitchId("spare");
    returnWithEpoch(spare, 500);
    assertThat(quarantines().current()).isEmpty();

    var fabric = FabricSpecs.write(bench.ledger().fabric()).toBuilder();
    fabric.addSwitchesBuilder().setId(spare.value()).setCapacity(100);
    administer(AdminRecord.newBuilder().setPutFabric(PutFabric.newBuilder().setFabric(fabric)));
    bench.runUntil(() -> quarantines().current().containsKey(spare));
  }

  @Test
  void aControllerThatLagsRaisesNoFalseAlarm() {
    bench.lag(bench.controllers.firstKey(), 200);
    for (int round = 0; round < 5; round++) {
      change(WEST);
      bench.disconnect(WEST);
      bench.connect(WEST);
    }
    bench.run(2_000);

    assertThat(quarantines().current()).isEmpty();
  }

  @Test
  void aHoldThatWasAFalseAlarmEndsAndItsSwitchesStayInQuarantine() {
    for (SwitchId id : List.of(CORE, EAST)) {
      bench.agent(id).mark = bench.markOfALostRecord();
      redial(id);
    }
    assertThat(quarantines().isHeld()).isTrue();

    administer(AdminRecord.newBuilder().setResume(Resume.getDefaultInstance()));
    assertThat(quarantines().current()).containsOnlyKeys(CORE, EAST);
    release(CORE);
    release(EAST);
    assertThat(change(CORE).hasCommitted()).isTrue();
    assertSettles();
  }

  private Quarantines quarantines() {
    return bench.ledger().quarantines();
  }

  private Answer change(SwitchId id) {
    return commit(new Change.Builder().put(id, rule(++priority)), Stage.COMMITTED);
  }

  private void returnWithEpoch(SwitchId id, long epoch) {
    bench.agent(id).epoch = epoch;
    redial(id);
  }

  private void release(SwitchId id) {
    administer(
        AdminRecord.newBuilder()
            .setRelease(ReleaseSwitches.newBuilder().addSwitches(id.value()).setOverwrite(true)));
    bench.run(100);
    redial(id);
  }

  private void redial(SwitchId id) {
    bench.disconnect(id);
    bench.connect(id);
    bench.run(500);
  }

  private void administer(AdminRecord.Builder change) {
    assertThat(bench.await(bench.administer(change)).hasDone()).isTrue();
  }

  private void startFrom(MemoryStore ledger) {
    bench.startFrom(ledger);
    List.of(WEST, CORE, EAST).forEach(bench::connect);
    bench.run(5_000);
  }
}
