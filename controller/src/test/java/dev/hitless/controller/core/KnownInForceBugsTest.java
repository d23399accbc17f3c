package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.event.Counters;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.policy.Change;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;

/** Open bugs in what is said of a version's stage. */
class KnownInForceBugsTest extends ThreeSwitches {
  @Test
  void nothingIsInForceWhileASwitchWithNoAgentLacksTheTenantsRules() {
    bench.disconnect(CORE);
    bench.agent(CORE).slices.clear();

    Answer answer = commit(new Change.Builder().put(WEST, rule(2)), Stage.IN_FORCE);

    KnownBug.shows(
        "K9",
        "but was: IN_FORCE",
        () -> assertThat(answer.getCommitted().getStage()).isEqualTo(Stage.COMMITTED));
  }

  @Test
  void aSilentSwitchThatWasFoundWrongIsStillPendingAfterAHandover() {
    FakeAgent core = bench.agent(CORE);
    core.slices.clear();
    core.declinesWrites = true;
    bench.disconnect(CORE);
    bench.connect(CORE);
    bench.runUntil(() -> bench.total(Counters.Name.SLICES_SUSPECTED) > 0);
    bench.disconnect(CORE);
    Call.Builder request = call(new Change.Builder().put(WEST, rule(2)), Stage.IN_FORCE);
    assertThat(bench.await(submit(request)).getCommitted().getPendingSwitchesList())
        .containsExactly(CORE.value());

    bench.kill(owner());
    bench.run(2_000);
    Answer again = bench.await(submit(request));

    assertThat(core.slices).isEmpty();
    KnownBug.shows(
        "K9",
        "but was: IN_FORCE",
        () -> assertThat(again.getCommitted().getStage()).isEqualTo(Stage.COMMITTED));
  }
}
