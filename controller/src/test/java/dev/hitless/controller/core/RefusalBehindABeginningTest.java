package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Change;
import dev.hitless.wire.api.CommitPhase;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** As {@link RefusalBehindOthersTest}, but the core disconnects while the wave is beginning. */
class RefusalBehindABeginningTest extends ThreeSwitches {
  @Test
  void anOutdatedBaseVersionIsRefusedThoughAnotherCommitAwaitsASilentSwitch() {
    Controller owner = Objects.requireNonNull(bench.controllers.get(owner()));
    submit(call(new Change.Builder().put(CORE, rule(2)), Stage.COMMITTED).setTimeoutMs(60_000));
    bench.runUntil(
        () -> owner.queued(ACME).stream().anyMatch(q -> q.getPhase() == CommitPhase.BEGINNING));
    bench.disconnect(CORE);

    Call.Builder outdated = call(new Change.Builder().put(WEST, rule(3)), Stage.COMMITTED);
    Answer answer = bench.await(submit(outdated.setBaseVersion(0).setTimeoutMs(10_000)));

    assertThat(answer.toString()).contains("reason: CONFLICT");
  }
}
