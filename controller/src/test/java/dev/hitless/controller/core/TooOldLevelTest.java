package dev.hitless.controller.core;

import static dev.hitless.controller.core.ThreeSwitches.ACME;
import static dev.hitless.controller.core.ThreeSwitches.CORE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas and agents of earlier releases would misread what this one writes. */
class TooOldLevelTest {
  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6, 7, 8, 9, 10, 11})
  void noCommitBeginsAndNoSwitchIsSurveyedUntilTheLevelIsRaised(int level) {
    commitAcrossTheRaise(level, _ -> {});
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 9, 10, 11})
  void aStartWithoutProofsDoesNotOutlastTheRaise(int level) {
    commitAcrossTheRaise(level, Bench::recordUnprovenStart);
  }

  private static void commitAcrossTheRaise(int level, Consumer<Bench> first) {
    Bench bench =
        new Bench(
            level,
            new Fabric.Builder().add(CORE, 100, false).build(),
            CoreSettings.DEFAULT,
            0,
            0,
            0);
    first.accept(bench);
    Change change = new Change.Builder().put(CORE, ThreeSwitches.rule(1)).build(false);
    Call.Builder commit = Bench.commitOf(ACME, "r", change, Stage.IN_FORCE);
    bench.call(bench.controllers.firstKey(), commit);
    bench.run(30_000);
    assertThat(bench.records).noneMatch(LedgerRecord::hasTenant);
    assertThat(bench.agent(CORE).surveys).isZero();

    bench.raiseLevel();
    bench.restartAll(0);
    bench.runUntil(() -> !bench.ledger().isTooOldToCommit());
    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());

    assertThat(
            bench
                .await(bench.call(bench.controllers.firstKey(), commit))
                .getCommitted()
                .getVersion())
        .isOne();
  }
}
