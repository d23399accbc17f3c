package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.event.CallId;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.policy.Change;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;

class DeadlineTest extends ThreeSwitches {
  @Test
  void theTimeOnTheWayToTheOwnerCountsAgainstTheTimeout() {
    Call.Builder commit = change().setTimeoutMs(2_000);
    submit(commit);
    bench.run(1);
    assertThat(acme().open()).isEmpty();

    bench.standStill(8_000);
    bench.run(5_000);

    assertThat(acme().version().value()).isEqualTo(1);
  }

  @Test
  void theWaitForTheDecidingThreadCountsAgainstTheTimeout() {
    ControllerId taker =
        bench.controllers.keySet().stream().filter(id -> !id.equals(owner())).toList().getLast();
    bench.lag(taker, 300);

    bench.call(taker, change().setTimeoutMs(100));
    bench.run(5_000);

    assertThat(acme().version().value()).isEqualTo(1);
  }

  @Test
  void aCopyThatArrivesTooLateDoesNotUseUpItsRequestId() {
    Call.Builder commit = change().setTimeoutMs(2_000);
    CallId first = submit(commit);
    bench.run(1);
    bench.standStill(100_000);
    assertThat(bench.await(first).hasUndecided()).isTrue();
    bench.run(5_000);
    assertThat(acme().version().value()).isEqualTo(1);

    assertThat(bench.await(submit(commit)).getCommitted().getVersion()).isEqualTo(2);
  }

  @Test
  void aTimeoutThatIsShorterThanTheWayToTheOwnerEndsInARefusal() {
    bench.lag(owner(), 20);

    assertThat(bench.await(submit(change().setTimeoutMs(5))).hasRefused()).isTrue();
  }

  private Call.Builder change() {
    return call(new Change.Builder().put(CORE, rule(2)), Stage.COMMITTED);
  }
}
