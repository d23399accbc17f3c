package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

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

    Answer answer = commit(new Change.Builder().put(WEST, rule(2)), Stage.IN_FORCE);

    KnownBug.shows(
        "K9",
        "but was: IN_FORCE",
        () -> assertThat(answer.getCommitted().getStage()).isEqualTo(Stage.COMMITTED));
  }
}
