package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.event.CallId;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.policy.Change;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KnownStarvedRoomBugTest extends ThreeSwitches {
  private int round;

  /** Core has room for 100, and acme needs 11, or 21 while it changes them. */
  @Test
  void aCommitThatFitsGetsInBesideATenantThatNeverPauses() {
    changeTenRulesFor(2_000);
    var many = new Change.Builder();
    IntStream.rangeClosed(1, 79).forEach(n -> many.put(CORE, rule(n)));

    CallId patient = submit(call(many, Stage.COMMITTED).setTenant("bolt").setTimeoutMs(20_000));
    changeTenRulesFor(21_000);

    Answer answer = bench.await(patient);
    KnownBug.shows(
        "T5", "TABLE_FULL", () -> assertThat(answer.hasCommitted()).as("%s", answer).isTrue());
    bench.run(2_000);
    assertThat(bench.await(submit(call(many, Stage.COMMITTED).setTenant("bolt"))).hasCommitted())
        .as("once acme has stopped")
        .isTrue();
  }

  private void changeTenRulesFor(long ms) {
    for (long until = bench.nowMs() + ms; bench.nowMs() < until; bench.run(200)) {
      var change = new Change.Builder();
      round++;
      for (int n = 10 * round; n < 10 * round + 10; n++) {
        change.delete(CORE, rule(n)).put(CORE, rule(n + 10));
      }
      submit(call(change, Stage.COMMITTED));
    }
  }
}
