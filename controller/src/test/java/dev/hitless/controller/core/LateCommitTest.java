package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A commit is refused only for what was in its way for most of its time, and still is. */
class LateCommitTest extends ThreeSwitches {
  @Test
  void aTenantThatOutrunsItsWavesIsTurnedAwayEarlyAndNoWaveIsAborted() {
    bench.slowDownWrites(CORE, 100);
    var sent = new ArrayList<CallId>();
    for (int number = 2; number < 90; number++) {
      // Each takes away what the one before has put, so no two share a wave.
      var swap = new Change.Builder().delete(CORE, rule(number - 1)).put(CORE, rule(number));
      sent.add(
          submit(
              call(swap, Stage.COMMITTED)
                  .setConfirmWithinMs(600_000)
                  .setConfirmsUpTo(Integer.MAX_VALUE)
                  .setTimeoutMs(2_000)));
      bench.run(30);
    }
    bench.run(1_700);

    assertThat(sent).as("answered before the last deadline").allMatch(bench::isAnswered);
    assertThat(sent.stream().map(bench::await))
        .noneMatch(Answer::hasRefused)
        .anyMatch(Answer::hasUndecided);
    assertThat(bench.total(CoreCounters.Name.WAVES_ABORTED)).isZero();
  }

  /** Each attempt is first looked at when the wave before it has ended. */
  @Test
  void aCommitBehindOthersIsRefusedForASwitchThatHasBeenSilentAllAlong() {
    bench.disconnect(CORE);
    bench.slowDownWrites(WEST, 900);
    Call.Builder call = put(CORE, 2).setTimeoutMs(3_000);
    Answer answer = Answer.getDefaultInstance();
    for (int attempt = 0; attempt < 5 && !answer.hasRefused(); attempt++) {
      bench.run(3_000);
      submit(
          call(
              new Change.Builder().put(WEST, new Attachment(3 + attempt, 10, Attachment.NO_MAC)),
              Stage.COMMITTED));
      bench.run(20);
      answer = bench.await(submit(call));
    }

    assertThat(answer.getRefused().getReason())
        .as("%s", answer)
        .isEqualTo(Refusal.Reason.SWITCH_UNREACHABLE);
  }

  @Test
  void aCommitThatWasDatedBackIsNotRefusedAtADeadlineThatMayBeTooEarly() {
    bench.disconnect(CORE);
    bench.run(1_000);
    Call.Builder call = put(CORE, 2).setTimeoutMs(2_000);

    assertThat(bench.await(submit(call.setDatedBack(true))).hasUndecided()).isTrue();
    assertThat(bench.await(submit(call.setDatedBack(false))).hasRefused()).isTrue();
  }

  @Test
  void aBacklogOfCommitsWithWindowsSharesWavesAndOnlyTheLastIsRolledBack() {
    bench.slowDownWrites(CORE, 100);
    var sent = new ArrayList<CallId>();
    for (int number = 2; number < 90; number++) {
      sent.add(
          submit(
              put(CORE, number)
                  .setConfirmWithinMs(2_000)
                  .setConfirmsUpTo(Integer.MAX_VALUE)
                  .setTimeoutMs(2_000)));
      bench.run(30);
    }
    bench.run(300);

    assertThat(sent).allMatch(call -> bench.isAnswered(call) && bench.await(call).hasCommitted());
    assertSettles();
    assertThat(acme().committed().sliceOn(CORE)).hasSize(88).doesNotContain(rule(89));
  }

  @Test
  void manyCallsThatWaitAreSentToTheirOwnerNoMoreOftenThanAFew() {
    bench.disconnect(CORE);
    for (int number = 0; number < 900; number++) {
      submit(put(CORE, 2 + number).setTimeoutMs(60_000));
    }
    bench.run(1_000);
    long before = bench.total(CoreCounters.Name.CALLS_FORWARDED_AGAIN);

    bench.run(9_000);

    assertThat(bench.total(CoreCounters.Name.CALLS_FORWARDED_AGAIN) - before)
        .isBetween(900L, 9 * 200L);
  }

  @Test
  void aCommitDoesNotWaitForAWriteOfItsRoundThatItDoesNotNeed() {
    bench.slowDownWrites(CORE, 2_000);
    CallId call =
        submit(
            call(new Change.Builder().delete(CORE, rule(1)).put(WEST, rule(2)), Stage.COMMITTED));

    bench.run(40);

    assertThat(bench.isAnswered(call)).isTrue();
    assertThat(bench.await(call).hasCommitted()).isTrue();
  }

  @Test
  void aCommitThatWasLetInIsNotRefusedBecauseTheControllersThenStarve() {
    CallId call = submit(put(CORE, 2).setTimeoutMs(1_000));
    bench.runUntil(() -> acme().open().isPresent());

    bench.standStill(1_100);

    assertThat(bench.await(call).hasRefused()).isFalse();
  }

  @Test
  void aSwitchThatWentAwayAtTheLastMomentIsNotBlamedForTheWaitForAnother() {
    bench.disconnect(CORE);
    Call.Builder both = call(needing(EAST, rule(2)).put(CORE, rule(2)), Stage.COMMITTED);
    CallId first = submit(both);
    bench.run(4_800);
    bench.disconnect(EAST);
    bench.connect(CORE);

    assertThat(bench.await(first).hasUndecided()).isTrue();
    bench.connect(EAST);
    assertThat(bench.await(submit(both)).hasCommitted()).isTrue();
  }

  @Test
  void aRefusalNamesOnlyTheSwitchThatWasAwayThroughout() {
    bench.disconnect(CORE);
    CallId call =
        submit(call(new Change.Builder().put(CORE, rule(2)).put(EAST, rule(2)), Stage.COMMITTED));
    bench.run(4_000);
    bench.disconnect(EAST);

    Refusal refusal = bench.await(call).getRefused();

    assertThat(refusal.getReason()).isEqualTo(Refusal.Reason.SWITCH_UNREACHABLE);
    assertThat(refusal.getMessage()).contains("core").doesNotContain("east");
  }

  @Test
  void theWaitBehindAWaveCountsAgainstTheSwitchThatBothNeed() {
    bench.agent(CORE).connected = false;
    CallId first = submit(put(CORE, 2));
    bench.run(20);
    CallId second = submit(put(CORE, 3));
    bench.run(3_000);
    bench.disconnect(CORE);

    assertThat(List.of(first, second))
        .extracting(call -> bench.await(call).getRefused().getReason())
        .containsOnly(Refusal.Reason.SWITCH_UNREACHABLE);
  }

  @Test
  void aNewOwnerRefusesNothingForTheTimeThatTheHandoverTook() {
    bench.slowDownWrites(CORE, 500);
    Call.Builder change = put(CORE, 2).setTimeoutMs(1_000);
    submit(change);
    bench.runUntil(() -> acme().open().isPresent());
    bench.recordsHeldUntilMs = bench.nowMs() + 1_500;
    bench.kill(owner());
    bench.run(3_000);

    assertThat(bench.records).noneMatch(record -> record.getTenant().getRefusalsCount() > 0);
    assertThat(untilDecided(change).hasCommitted()).isTrue();
  }

  @Test
  void commitsThatWaitForADeadSwitchAreNotJudgedAgainForEachThatPassesThem() {
    bench.disconnect(CORE);
    for (int number = 0; number < 200; number++) {
      submit(put(CORE, 2 + number).setTimeoutMs(60_000));
    }
    bench.run(100);
    long before = bench.total(CoreCounters.Name.COMMITS_JUDGED);

    for (int number = 0; number < 20; number++) {
      assertThat(bench.await(submit(put(WEST, 2 + number))).hasCommitted()).isTrue();
    }

    assertThat(bench.total(CoreCounters.Name.COMMITS_JUDGED) - before).isEqualTo(20);
  }

  @Test
  void norAreThoseThatKeepTheirPlaceBehindOne() {
    bench.disconnect(CORE);
    submit(call(new Change.Builder().put(CORE, rule(2)).put(WEST, rule(2)), Stage.COMMITTED));
    bench.run(10);
    long before = bench.total(CoreCounters.Name.COMMITS_JUDGED);

    for (int number = 0; number < 50; number++) {
      submit(put(WEST, 2));
      bench.run(10);
    }

    assertThat(acme().version().value()).isEqualTo(1);
    assertThat(bench.total(CoreCounters.Name.COMMITS_JUDGED) - before).isEqualTo(50);
  }

  private Call.Builder put(SwitchId on, int priority) {
    return call(new Change.Builder().put(on, rule(priority)), Stage.COMMITTED);
  }
}
