package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Match;
import dev.hitless.policy.Rule;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit of acme has begun on the core, which then falls silent. */
class RefusalBehindOthersTest extends ThreeSwitches {
  private static final Attachment GUEST = new Attachment(2, 20, Attachment.NO_MAC);
  private static final Rule TO_GUEST =
      new Rule(7, Match.ALL, new Action.Output(2, 20, Action.Output.KEEP_DSCP));

  @BeforeEach
  void awaitTheCore() {
    bench.agent(CORE).connected = false;
    submit(
        call(new Change.Builder().put(CORE, rule(2)).put(WEST, GUEST), Stage.COMMITTED)
            .setTimeoutMs(60_000));
    bench.runUntil(() -> acme().open().isPresent());
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 10_000})
  void anOutdatedBaseVersionIsRefused(int timeoutMs) {
    Call.Builder outdated = call(new Change.Builder().put(WEST, rule(3)), Stage.COMMITTED);

    Answer answer = bench.await(submit(outdated.setBaseVersion(0).setTimeoutMs(timeoutMs)));

    assertThat(answer.toString()).contains("reason: CONFLICT");
  }

  @Test
  void anInvalidCommitIsRefusedByItsDeadline() {
    CallId invalid = deliverToGuest();
    bench.run(3_000);
    bench.disconnect(CORE);

    assertThat(bench.await(invalid).getRefused().getMessage()).contains("Put the attachment");
  }

  @Test
  void untilThenTheEarlierCommitCanMakeItValid() {
    CallId invalid = deliverToGuest();
    bench.disconnect(CORE);
    bench.run(9_000);
    bench.connect(CORE);

    assertThat(bench.await(invalid).getCommitted().getVersion()).isEqualTo(3);
  }

  private CallId deliverToGuest() {
    return submit(
        call(new Change.Builder().put(WEST, TO_GUEST), Stage.COMMITTED).setTimeoutMs(10_000));
  }
}
