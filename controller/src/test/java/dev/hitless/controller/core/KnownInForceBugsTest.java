package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.policy.Change;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;

/** Open bugs in what is said of a version's stage. */
class KnownInForceBugsTest extends ThreeSwitches {
  @Test
  void nothingIsInForceWhileASwitchWithNoAgentLacksTheTenantsRules() {
    bench.disconnect(CORE);
    bench.agent(CORE).slices.clear();

    assertWestsChangeIsNotInForce();
  }

  @Test
  void norIfAllControllersDieBeforeTheSignOfThatIsRecorded() {
    bench.recordsLostUntilMs = Long.MAX_VALUE;
    loseCoresRules();
    bench.disconnect(CORE);
    bench.connect(CORE);
    silenceCoreOnceItIsSuspected();

    bench.restartAll(1_000);
    bench.recordsLostUntilMs = 0;
    bench.run(10_000);

    assertWestsChangeIsNotInForce();
  }

  @Test
  void norIfTheOwnerDoesWhoseRoutineSurveyAloneHadShownIt() {
    loseCoresRules();
    for (int ms = 0; ms < 120_000 && bench.total(CoreCounters.Name.SLICES_SUSPECTED) == 0; ms++) {
      bench.run(1);
    }
    silenceCoreOnceItIsSuspected();

    killOwnerBeforeItsRecord();

    assertWestsChangeIsNotInForce();
  }

  @Test
  void norIfTheOthersTookTheDigestForThatOfAnUnfinishedCommit() {
    commit(new Change.Builder().put(CORE, rule(3)), Stage.IN_FORCE);
    bench.recordsLostUntilMs = Long.MAX_VALUE;
    loseCoresRules();
    bench.disconnect(CORE);
    bench.connect(CORE);
    silenceCoreOnceItIsSuspected();

    killOwnerBeforeItsRecord();

    assertWestsChangeIsNotInForce();
  }

  private void loseCoresRules() {
    bench.agent(CORE).slices.clear();
    bench.agent(CORE).declinesWrites = true;
  }

  private void silenceCoreOnceItIsSuspected() {
    bench.runUntil(() -> bench.total(CoreCounters.Name.SLICES_SUSPECTED) > 0);
    bench.recordsLostUntilMs = Long.MAX_VALUE;
    bench.disconnect(CORE);
  }

  private void killOwnerBeforeItsRecord() {
    bench.kill(owner());
    bench.recordsLostUntilMs = 0;
    bench.run(5_000);
  }

  private void assertWestsChangeIsNotInForce() {
    Answer answer = commit(new Change.Builder().put(WEST, rule(2)), Stage.IN_FORCE);

    KnownBug.shows(
        "K9",
        "but was: IN_FORCE",
        () -> assertThat(answer.getCommitted().getStage()).isEqualTo(Stage.COMMITTED));
  }
}
