package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.event.CallId;
import dev.hitless.controller.event.Counters;
import dev.hitless.controller.event.Event;
import dev.hitless.policy.Change;
import dev.hitless.wire.agent.Drifted;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.peer.Stage;
import dev.hitless.wire.peer.Standing;
import org.junit.jupiter.api.Test;

/** Commits that leave the core alone, while there are signs that it is wrong. */
class SwitchInDoubtTest extends ThreeSwitches {
  private final FakeAgent core = bench.agent(CORE);

  @Test
  void aSwitchThatHasDriftedIsPutRightBeforeTheAnswer() {
    core.slices.clear();
    core.declinesSurveys = true;
    reportDrift();

    assertThat(changeWest().getStage()).isEqualTo(Stage.IN_FORCE);
    assertThat(core.slices).containsValue(acme().sliceOn(CORE));
  }

  @Test
  void oneThatFallsSilentAfterItsDriftIsPendingAlsoForTheNextOwner() {
    core.connected = false;
    reportDrift();
    bench.disconnect(CORE);
    assertCoreIsPending();

    bench.kill(owner());
    bench.run(2_000);
    assertCoreIsPending();
    bench.connect(CORE);
    assertSettles();
  }

  @Test
  void oneWhoseRepairIsNotDoneIsPending() {
    core.slices.clear();
    core.declinesWrites = true;
    bench.disconnect(CORE);
    bench.connect(CORE);
    bench.runUntil(() -> bench.total(Counters.Name.SLICES_SUSPECTED) > 0);
    assertCoreIsPending();
    bench.disconnect(CORE);
    assertCoreIsPending();

    core.declinesWrites = false;
    bench.connect(CORE);
    assertSettles();
  }

  @Test
  void nothingIsCollectedWhileASwitchIsKnownToBeWrong() {
    var request = call(new Change.Builder().put(WEST, rule(2)), Stage.IN_FORCE);
    bench.await(submit(request));
    CallId collected = submit(request.setWait(Stage.COLLECTED));
    core.slices.clear();
    core.declinesWrites = true;
    reportDrift();

    assertThat(bench.await(collected).getCommitted().getStage()).isEqualTo(Stage.IN_FORCE);
    core.declinesWrites = false;
    assertSettles();
  }

  @Test
  void oneThatWasFoundRightAfterItsDriftIsNotWaitedFor() {
    reportDrift();
    bench.disconnect(CORE);

    assertThat(changeWest().getStage()).isEqualTo(Stage.IN_FORCE);
    assertThat(core.writes).isEmpty();
  }

  private void reportDrift() {
    var drifted = Report.newBuilder().setDrifted(Drifted.getDefaultInstance()).build();
    bench.tellAll(new Event.AgentSaid(bench.streamsOf(CORE).getLast(), drifted));
    bench.run(100);
  }

  private Standing changeWest() {
    var change = new Change.Builder().put(WEST, rule(acme().version().value() + 1));
    return commit(change, Stage.IN_FORCE).getCommitted();
  }

  private void assertCoreIsPending() {
    Standing standing = changeWest();
    assertThat(standing.getStage()).isEqualTo(Stage.COMMITTED);
    assertThat(standing.getPendingSwitchesList()).containsExactly(CORE.value());
  }
}
