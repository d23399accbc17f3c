package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.policy.Change;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;

/** Core answers, and declines a commit that has a minute to wait. */
class DecliningSwitchTest extends ThreeSwitches {
  @Test
  void aCommitThatIsDeclinedStopsNoOtherAndGoesOnOnceItFits() {
    leaveNoRoomFor(2);
    CallId declined = submitPatiently();

    for (int priority = 3; priority < 8; priority++) {
      assertCommits(priority == 5 ? CORE : WEST, priority);
      bench.run(700);
    }
    assertThat(bench.isAnswered(declined)).isFalse();

    bench.agent(CORE).fits = _ -> true;
    assertThat(bench.await(declined).hasCommitted()).isTrue();
  }

  @Test
  void commitsThatCameWithItAreNotRefusedWithIt() {
    leaveNoRoomFor(2);
    submit(call(new Change.Builder().put(EAST, rule(3)), Stage.COMMITTED));
    CallId declined =
        submit(call(new Change.Builder().put(CORE, rule(2)), Stage.COMMITTED).setTimeoutMs(5_500));

    assertCommits(WEST, 3);

    Refusal refusal = bench.await(declined).getRefused();
    assertThat(refusal.getReason()).isEqualTo(Refusal.Reason.TABLE_FULL);
    assertThat(refusal.getMessage()).contains("core declined");
  }

  @Test
  void aSwitchThatDeclinesEverySurveyRaisesOneAlarmAtEachController() {
    bench.disconnect(CORE);
    bench.agent(CORE).declinesSurveys = true;
    bench.connect(CORE);

    bench.run(30_000);

    assertThat(bench.alarms)
        .hasSize(3)
        .allMatch(each -> each.startsWith("switch core refuses its links"));
  }

  @Test
  void aSwitchThatDeclinesTheUndoTooStopsNoOtherCommit() {
    bench.agent(CORE).declinesWrites = true;
    CallId declined = submitPatiently();

    for (int priority = 3; priority < 8; priority++) {
      assertCommits(WEST, priority);
      bench.run(1_500);
    }

    bench.agent(CORE).declinesWrites = false;
    assertThat(bench.await(declined).hasCommitted()).isTrue();
  }

  private void leaveNoRoomFor(int priority) {
    bench.agent(CORE).fits =
        slices ->
            slices.stream()
                .flatMap(slice -> slice.generations().stream())
                .noneMatch(slice -> slice.contains(rule(priority)));
  }

  private CallId submitPatiently() {
    var change = new Change.Builder().put(CORE, rule(2));
    CallId id = submit(call(change, Stage.COMMITTED).setTimeoutMs(60_000));
    bench.run(100);
    return id;
  }

  private void assertCommits(SwitchId id, int priority) {
    var change = new Change.Builder().put(id, rule(priority));
    Answer answer = bench.await(submit(call(change, Stage.COMMITTED).setTimeoutMs(3_000)));
    assertThat(answer.hasCommitted()).as("%s", answer).isTrue();
  }
}
