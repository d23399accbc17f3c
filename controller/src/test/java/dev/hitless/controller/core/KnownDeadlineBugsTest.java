package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.policy.Change;
import dev.hitless.wire.api.CommitPhase;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Open bugs in what happens by a deadline: a commit's, or that of its confirmation. */
class KnownDeadlineBugsTest extends ThreeSwitches {
  @Test
  void aCommitRecordThatIsHeldUpPastTheTimeoutHasNoEffect() {
    Controller owner = Objects.requireNonNull(bench.controllers.get(owner()));
    submit(change().setTimeoutMs(3_000));
    bench.runUntil(
        () -> owner.queued(ACME).stream().anyMatch(q -> q.getPhase() == CommitPhase.COMMITTING));
    assertThat(acme().version().value()).isEqualTo(1);

    bench.standStill(30_000);
    bench.run(5_000);

    KnownBug.shows("C7", "but was: 2", () -> assertThat(acme().version().value()).isEqualTo(1));
  }

  @Test
  void aCommitIsAnsweredByItsTimeoutThoughItsRefusalIsSlowToRecord() {
    bench.disconnect(CORE);
    bench.recordsHeldUntilMs = bench.nowMs() + 1_500;

    CallId call = submit(change().setTimeoutMs(100));
    bench.run(500);

    KnownBug.shows(
        "U8",
        "answered in five times its timeout",
        () -> assertThat(bench.isAnswered(call)).as("answered in five times its timeout").isTrue());
  }

  private Call.Builder change() {
    return call(new Change.Builder().put(CORE, rule(2)), Stage.COMMITTED);
  }
}
