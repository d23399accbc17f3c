package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.Event;
import dev.hitless.ledger.state.Wave;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Version;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;

class RollbackTest extends Unconfirmed {
  @Test
  void anUnconfirmedCommitIsRolledBackByTheNextOwner() {
    commitUnconfirmed(2, 3_000);
    bench.kill(owner());

    assertSettles();
    assertThat(acme().version()).isEqualTo(new Version(3));
    assertThat(acme().committed().sliceOn(CORE)).containsExactly(rule(1));
    assertThat(bench.rollbacks).singleElement().matches(told -> told.newVersion() == 3);
  }

  @Test
  void aDeletedTenantThatComesBackUnconfirmedIsDeletedAgain() {
    Call.Builder deletion = call(new Change.Builder(), Stage.COLLECTED);
    deletion.getChangeBuilder().setReplace(true);
    deletion.getProvenanceBuilder().setDeletes(true);
    bench.await(submit(deletion));
    commit(new Change.Builder(), Stage.COLLECTED);
    commitUnconfirmed(2, 3_000);
    assertThat(acme().isDeleted()).isFalse();

    assertSettles();

    assertThat(acme().isDeleted()).isTrue();
  }

  @Test
  void anEmptyTenantWhoseDeletionIsNotConfirmedComesBack() {
    Call.Builder emptying = call(new Change.Builder(), Stage.COLLECTED);
    emptying.getChangeBuilder().setReplace(true);
    bench.await(submit(emptying));
    Call.Builder deletion = call(new Change.Builder(), Stage.COMMITTED).setRollbackTo(0);
    deletion.getProvenanceBuilder().setDeletes(true);
    bench.await(submit(deletion.setConfirmWithinMs(3_000)));
    assertThat(acme().isDeleted()).isTrue();

    assertSettles();

    assertThat(acme().isDeleted()).isFalse();
    assertThat(bench.ledger().archive().wasDeletedAt(acme(), acme().version())).isFalse();
  }

  @Test
  void anotherTenantCannotTakeTheRoomThatARollbackNeeds() {
    dropRulesUnconfirmed();

    Answer greedy = bench.await(submit(call(rules(1, 90), Stage.IN_FORCE).setTenant("bolt")));
    Answer modest = bench.await(submit(call(rules(1, 89), Stage.IN_FORCE).setTenant("bolt")));

    assertThat(greedy.getRefused().getReason()).isEqualTo(Refusal.Reason.TABLE_FULL);
    assertThat(greedy.getRefused().getMessage()).contains("Room for 10 is kept");
    assertThat(modest.hasCommitted()).isTrue();
    assertSettles();
    assertThat(acme().committed().sliceOn(CORE).ruleCount()).isEqualTo(11);
    assertThat(bench.alarms).isEmpty();
  }

  @Test
  void anAttachmentThatARollbackMayNeedIsFreeOnlyOnceTheCommitIsConfirmed() {
    var drop = call(new Change.Builder().delete(EAST, HOST), Stage.COLLECTED);
    bench.await(submit(drop.setConfirmWithinMs(600_000)));
    var claim = new Change.Builder().put(EAST, HOST);

    Answer early = bench.await(submit(call(claim, Stage.IN_FORCE).setTenant("bolt")));
    confirmAcme();
    Answer late = bench.await(submit(call(claim, Stage.IN_FORCE).setTenant("bolt")));

    assertThat(early.getRefused().getReason()).isEqualTo(Refusal.Reason.CONFLICT);
    assertThat(late.hasCommitted()).isTrue();
  }

  @Test
  void aCommitWithAWindowGoesBackToAVersionThatHadItsRoom() {
    submit(call(rules(2, 2), Stage.COMMITTED));
    submit(call(rules(3, 3), Stage.COMMITTED));
    var drop = call(new Change.Builder().delete(CORE, rule(3)), Stage.COMMITTED);
    bench.await(submit(drop.setConfirmWithinMs(600_000)));

    assertThat(acme().live().stream().map(Policy::version))
        .contains(acme().rollback().orElseThrow().to());
  }

  @Test
  void aRollbackBringsRulesBackToASwitchThatIsDraining() {
    dropRulesUnconfirmed();
    assertThat(setCore(100, true).hasDone()).isTrue();

    assertSettles();
    assertThat(acme().committed().sliceOn(CORE).ruleCount()).isEqualTo(11);
  }

  @Test
  void aCapacityCannotBeLoweredBelowWhatARollbackNeeds() {
    dropRulesUnconfirmed();

    assertThat(setCore(10, false).getRefused().getMessage()).contains("hitless confirm acme");
    assertThat(setCore(11, false).hasDone()).isTrue();
    assertSettles();
    assertThat(acme().committed().sliceOn(CORE).ruleCount()).isEqualTo(11);
  }

  @Test
  void theNextOwnerTakesNoStallOffAWindow() {
    commitThroughAStall();
    bench.run(1_000);
    bench.kill(owner());

    assertRolledBackBetween(4_900, 5_900);
  }

  @Test
  void aRollbackMayTakeAsLongAsItsSwitchNeeds() {
    bench.demandCollection();
    dropRulesUnconfirmed();
    bench.pause(CORE, 20_000);

    assertSettles();
    assertThat(acme().committed().sliceOn(CORE).ruleCount()).isEqualTo(11);
    assertThat(bench.total(CoreCounters.Name.WAVES_ABORTED)).isZero();
  }

  @Test
  void aRollbackMayTakeAsLongAsItsWorkerNeeds() {
    dropRulesUnconfirmed();
    bench.holdsJobs = true;
    bench.runUntil(() -> !bench.heldJobs.isEmpty());
    bench.run(15_000);

    bench.heldJobs.remove().run();
    bench.run(100);

    assertThat(acme().committed().sliceOn(CORE).ruleCount()).isEqualTo(11);
  }

  @Test
  void aRollbackOutlastsAnAgentThatIsSilentWhileItWrites() {
    loseCoreDuringARollback();
    bench.run(40_000);
    bench.connect(CORE);

    assertSettles();
    assertThat(acme().committed().sliceOn(CORE).ruleCount()).isEqualTo(11);
    assertThat(bench.total(CoreCounters.Name.WAVES_ABORTED)).isZero();
  }

  @Test
  void anAttemptThatWaitsForADeadSwitchIsUndoneInTheEndAndMadeAgain() {
    loseCoreDuringARollback();
    bench.run(320_000);
    assertThat(acme().open()).isEmpty();
    bench.connect(CORE);

    assertSettles();
    assertThat(acme().committed().sliceOn(CORE).ruleCount()).isEqualTo(11);
  }

  @Test
  void aRollbackWaitsForARebootedSwitchThatIsFullForAWhile() {
    dropRulesUnconfirmed();
    FakeAgent core = bench.agent(CORE);
    bench.disconnect(CORE);
    core.slices.clear();
    core.fits = _ -> false;
    bench.connect(CORE);
    bench.run(40_000);
    core.fits = _ -> true;

    assertSettles();
    assertThat(acme().committed().sliceOn(CORE).ruleCount()).isEqualTo(11);
  }

  @Test
  void aRollbackThatMadeWayStillWaitsForASwitchThatIsFullForAWhile() {
    dropRulesUnconfirmed();
    bench.agent(CORE).fits = _ -> false;
    bench.runUntil(() -> acme().open().isPresent());
    bench.pause(WEST, 10_000);
    assertThat(commit(new Change.Builder().put(WEST, rule(20)), Stage.COMMITTED).hasRefused())
        .isTrue();
    bench.run(40_000);
    bench.agent(CORE).fits = _ -> true;

    assertSettles();
    assertThat(acme().committed().sliceOn(CORE).ruleCount()).isEqualTo(11);
  }

  private void loseCoreDuringARollback() {
    dropRulesUnconfirmed();
    bench.pause(CORE, 8_000);
    bench.runUntil(() -> acme().open().isPresent());
    bench.disconnect(CORE);
  }

  /**
   * A million rules can take longer to compare than an attempt has, or than the budget allows. Two
   * that are put past the check stand for them: they would fail it if it were made.
   */
  @Test
  void aRollbackDoesNotCompareTheOldRulesAgain() {
    var udp = new Match(Match.ANY, Prefix.ANY, Prefix.ANY, Match.UDP, -1, -1, -1);
    var deliver = new Rule(1, udp, new Action.Output(1, 10, Action.Output.KEEP_DSCP));
    beginUnchecked(new Change.Builder().put(WEST, rule(1)).put(WEST, deliver).build(false));
    assertSettles();
    var wipe = new Change.Builder().delete(WEST, rule(1)).delete(WEST, deliver);
    bench.await(submit(call(wipe, Stage.COLLECTED).setConfirmWithinMs(3_000)));

    assertSettles();
    assertThat(bench.alarms).isEmpty();
    assertThat(acme().committed().sliceOn(WEST)).containsExactlyInAnyOrder(HOST, rule(1), deliver);
  }

  private void beginUnchecked(Change change) {
    LedgerRecord.Builder record =
        bench.records.stream()
            .filter(each -> each.getTenant().hasBegin())
            .findFirst()
            .orElseThrow()
            .toBuilder();
    record
        .getTenantBuilder()
        .setReadRevision(acme().revision())
        .getBeginBuilder()
        .getStepsBuilder(0)
        .setRequestId("unchecked")
        .setDifference(PackedChanges.pack(change));
    bench.tellAll(new Event.Recorded(record.build().toByteString()));
    bench.runUntil(() -> acme().version().equals(new Version(2)));
  }

  @Test
  void aSlowRollbackMakesWayForAConfirmation() {
    dropRulesUnconfirmed();
    bench.pause(CORE, 25_000);
    bench.run(15_000);

    assertThat(confirmAcme().hasCommitted()).isTrue();
    assertThat(acme().rollback()).isEmpty();
    assertThat(acme().committed().sliceOn(CORE)).containsExactly(rule(1));
  }

  @Test
  void aSlowRollbackMakesNoWayForACommitThatWillBeRefused() {
    dropRulesUnconfirmed();
    bench.pause(CORE, 25_000);
    bench.run(15_000);

    Call.Builder call = call(rules(20, 20), Stage.COMMITTED).setBaseVersion(1);
    Answer stale = bench.await(submit(call));

    assertThat(stale.getRefused().getReason()).isEqualTo(Refusal.Reason.CONFLICT);
    assertSettles();
    assertThat(bench.total(CoreCounters.Name.WAVES_ABORTED)).isZero();
  }

  @Test
  void aRollbackMakesNoWayForACommitThatNeedsItsSilentSwitch() {
    loseCoreDuringARollback();

    assertThat(commit(rules(20, 20), Stage.COMMITTED).hasRefused()).isTrue();
    assertThat(bench.total(CoreCounters.Name.WAVES_ABORTED)).isZero();
  }

  @Test
  void aCommitElsewherePassesARollbackThatAwaitsASilentSwitchOnlyAfterAConfirmation() {
    loseCoreDuringARollback();
    var elsewhere = new Change.Builder().put(WEST, rule(20));

    assertThat(commit(elsewhere, Stage.COMMITTED).getRefused().getMessage())
        .contains("hitless confirm acme");
    assertThat(bench.total(CoreCounters.Name.WAVES_ABORTED)).isZero();

    assertThat(confirmAcme().hasCommitted()).isTrue();
    assertThat(commit(elsewhere, Stage.COMMITTED).hasCommitted()).isTrue();
  }

  @Test
  void aSlowRollbackMakesNoWayForCommitsThatThenTimeOut() {
    dropRulesUnconfirmed();
    bench.pause(CORE, 100_000);
    bench.run(15_000);
    long attempt = acme().open().orElseThrow().attempt();

    assertThat(commit(rules(20, 20), Stage.COMMITTED).hasRefused()).isTrue();

    assertThat(acme().open().map(Wave::attempt)).contains(attempt);
  }

  @Test
  void aCommitThatStillAwaitsASwitchAtTheEndOfTheWindowFollowsTheRollback() {
    commitUnconfirmed(2, 3_000);
    bench.disconnect(CORE);
    CallId late = submit(call(rules(20, 20), Stage.COMMITTED).setTimeoutMs(28_000));
    bench.run(7_000);
    bench.connect(CORE);

    assertFollowsTheRollback(late);
  }

  @Test
  void soDoesOneThatIsStillPreparing() {
    commitUnconfirmed(2, 3_000);
    bench.run(2_800);
    bench.pause(CORE, 400);

    assertFollowsTheRollback(submit(call(rules(20, 20), Stage.COMMITTED)));
  }

  @Test
  void soDoesOneForAnotherSwitchThatComesWhileTheRollbackWaits() {
    commitUnconfirmed(2, 3_000);
    bench.disconnect(CORE);
    bench.run(5_000);
    CallId late = submit(call(new Change.Builder().put(WEST, rule(20)), Stage.COMMITTED));
    bench.run(3_000);
    bench.connect(CORE);

    assertFollowsTheRollback(late);
  }

  private void assertFollowsTheRollback(CallId late) {
    assertThat(bench.await(late).getCommitted().getVersion()).isEqualTo(4);
    assertThat(acme().committed().sliceOn(CORE)).doesNotContain(rule(2));
  }

  @Test
  void aRollbackThatASwitchDeclinesIsNotGivenUpForACommitThatFails() {
    dropRulesUnconfirmed();
    bench.agent(CORE).fits = _ -> false;
    bench.agent(WEST).fits = _ -> false;
    bench.run(15_000);

    var elsewhere = new Change.Builder().put(WEST, rule(20));
    assertThat(commit(elsewhere, Stage.COMMITTED).hasRefused()).isTrue();
    bench.agent(CORE).fits = _ -> true;
    bench.agent(WEST).fits = _ -> true;

    assertSettles();
    assertThat(acme().committed().sliceOn(CORE).ruleCount()).isEqualTo(11);
  }

  @Test
  void aConfirmationDoesNotWaitBehindAReplacementThatIsBlocked() {
    commitUnconfirmed(2, 10_000);
    bench.disconnect(EAST);
    Change blocked = new Change.Builder().put(WEST, HOST).put(EAST, rule(9)).build(true);
    submit(Bench.commitOf(ACME, "blocked", blocked, Stage.COMMITTED).setTimeoutMs(100_000));
    bench.run(2_000);

    Answer confirmed =
        bench.await(
            submit(
                call(new Change.Builder(), Stage.COMMITTED)
                    .setBaseVersion(2)
                    .setTimeoutMs(60_000)));

    assertThat(confirmed.hasCommitted()).as("%s", confirmed).isTrue();
    assertThat(bench.rollbacks).isEmpty();
  }

  @Test
  void aRollbackDoesNotWaitBehindAReplacementThatIsBlocked() {
    commitUnconfirmed(2, 3_000);
    bench.disconnect(EAST);
    Change blocked = new Change.Builder().put(WEST, HOST).put(EAST, rule(9)).build(true);
    CallId replacement =
        submit(Bench.commitOf(ACME, "blocked", blocked, Stage.COMMITTED).setTimeoutMs(100_000));
    bench.run(3_200);

    assertThat(bench.rollbacks).as("on time").isNotEmpty();
    bench.run(6_800);
    assertThat(bench.rollbacks).hasSize(1);
    bench.connect(EAST);
    assertThat(bench.await(replacement).getCommitted().getVersion()).isEqualTo(4);
    assertThat(acme().committed().switches()).containsExactlyInAnyOrder(WEST, EAST);
  }

  @Test
  void aBlockedCommitThatNamesTheUnconfirmedVersionIsRefusedOnceThatIsRolledBack() {
    commitUnconfirmed(2, 3_000);
    bench.disconnect(EAST);
    var change = needing(EAST, rule(9));
    CallId blocked = submit(call(change, Stage.COMMITTED).setBaseVersion(2).setTimeoutMs(100_000));
    bench.run(3_200);

    assertThat(bench.rollbacks).as("on time").hasSize(1);
    assertThat(bench.await(blocked).getRefused().getReason()).isEqualTo(Refusal.Reason.CONFLICT);
  }

  @Test
  void aRollbackTakesNoOtherCommitIntoItsWave() {
    dropRulesUnconfirmed();
    bench.holdsJobs = true;
    bench.runUntil(() -> !bench.heldJobs.isEmpty());
    submit(call(new Change.Builder().put(WEST, rule(20)), Stage.COMMITTED));
    bench.run(10);
    bench.holdsJobs = false;
    bench.heldJobs.remove().run();

    bench.runUntil(() -> acme().open().isPresent());

    assertThat(acme().open().orElseThrow().steps()).hasSize(1);
  }

  @Test
  void aRollbackIsOnTimeEvenJustAfterAnother() {
    commitUnconfirmed(2, 100);
    bench.runUntil(() -> acme().version().equals(new Version(3)));

    commitUnconfirmed(3, 100);
    bench.run(1_000);

    assertThat(acme().version()).isEqualTo(new Version(5));
  }

  @Test
  void aCommitWithAWindowOfItsOwnConfirmsTheOneBefore() {
    commitUnconfirmed(2, 600_000);
    commitUnconfirmed(3, 1_000);

    assertSettles();
    assertThat(acme().committed().sliceOn(CORE)).containsExactly(rule(1), rule(2));
  }
}
