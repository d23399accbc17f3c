package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.policy.Change;
import dev.hitless.wire.api.CommitPhase;
import dev.hitless.wire.peer.Stage;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A commit record is decided in time, and doesn't reach the log at first. */
class WithdrawnRecordTest extends ThreeSwitches {
  @Test
  void itIsSentAgainWithinItsTimeout() {
    assertThat(bench.await(loseTheCommitRecordFor(500)).hasCommitted()).isTrue();
  }

  @Test
  void itIsNotSentAfterItsTimeout() {
    loseTheCommitRecordFor(6_000);
    bench.run(20_000);

    assertThat(acme().version().value()).isOne();
    assertSettles();
  }

  private CallId loseTheCommitRecordFor(long forMs) {
    Controller owner = Objects.requireNonNull(bench.controllers.get(owner()));
    CallId call = submit(call(new Change.Builder().put(CORE, rule(2)), Stage.COMMITTED));
    bench.runUntil(
        () -> owner.queued(ACME).stream().anyMatch(q -> q.getPhase() == CommitPhase.COMMITTING));
    bench.recordsLostUntilMs = bench.nowMs() + forMs;
    return call;
  }
}
