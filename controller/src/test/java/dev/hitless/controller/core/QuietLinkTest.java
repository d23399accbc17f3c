package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.policy.Change;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A link loses BFD and keeps its carrier, so it may still hold frames. */
class QuietLinkTest extends TwoSpines {
  private static final SwitchId UNUSED_LEAF = new SwitchId("north");

  @BeforeEach
  void addALeaf() {
    putFabric(
        linked()
            .add(UNUSED_LEAF, 100, false)
            .link(new Port(UNUSED_LEAF, TO_CORE), new Port(CORE, 3), false)
            .link(new Port(UNUSED_LEAF, TO_SPINE), new Port(SPINE, 3), false));
    for (SwitchId id : List.of(WEST, EAST, UNUSED_LEAF, CORE, SPINE)) {
      List.of(1, 2, 3, TO_CORE, TO_SPINE)
          .forEach(port -> bench.agent(id).linkDelaysMs.put(port, 1L));
      bench.connect(id);
    }
    bench.run(15_000);
    bench.demandCollection();
    assertThat(isCollectedEarly(2)).isTrue();
  }

  @Test
  void oneThatATenantDoesNotUseHoldsUpNoneOfItsOldVersions() {
    silenceTheUnusedLink();

    assertThat(isCollectedEarly(3)).isTrue();
  }

  @Test
  void oneThatItsRoutesHaveJustLeftDoes() {
    bench.agent(WEST).linkDelaysMs.remove(TO_CORE);
    bench.agent(CORE).linkDelaysMs.remove(1);
    say(WEST, Cabling.newBuilder().addBfdDown(TO_CORE));
    bench.run(1_000);

    assertThat(isCollectedEarly(3)).isFalse();
  }

  @Test
  void norDoesAnUnusedOneAfterAHandover() {
    silenceTheUnusedLink();
    bench.handOver(bench.ledger().ownership().owners().getFirst());
    bench.run(1_000);

    boolean early = isCollectedEarly(3);

    KnownBug.shows(
        "K37", "collected early", () -> assertThat(early).as("collected early").isTrue());
    bench.run(15_000);
    assertThat(isCollectedEarly(4)).isTrue();
  }

  @Test
  void oneThatIsBackBeforeAnyPlanHasLeftFramesOnADetour() {
    bench.agent(UNUSED_LEAF).linkDelaysMs.put(TO_CORE, 5_000L);
    bench.agent(CORE).linkDelaysMs.put(3, 5_000L);
    assertThat(isCollectedEarly(3)).as("while no frame can be in the slow link").isTrue();

    say(CORE, Cabling.newBuilder().addBfdDown(2));
    say(CORE, Cabling.newBuilder());

    assertThat(isCollectedEarly(4)).isFalse();
    bench.run(15_000);
    assertThat(isCollectedEarly(5)).isTrue();
  }

  @Test
  void soMayOneWhoseTwoAgentsWereAwayTogether() {
    bench.agent(UNUSED_LEAF).linkDelaysMs.put(TO_CORE, 5_000L);
    bench.agent(CORE).linkDelaysMs.put(3, 5_000L);

    List.of(CORE, EAST).forEach(bench::disconnect);
    bench.run(500);
    List.of(CORE, EAST).forEach(bench::connect);

    boolean early = isCollectedEarly(3);
    KnownBug.shows(
        "3-T68", "collected early", () -> assertThat(early).as("collected early").isFalse());
  }

  private void silenceTheUnusedLink() {
    bench.agent(UNUSED_LEAF).linkDelaysMs.remove(TO_CORE);
    bench.agent(CORE).linkDelaysMs.remove(3);
    say(UNUSED_LEAF, Cabling.newBuilder().addBfdDown(TO_CORE));
    bench.run(1_000);
  }

  private boolean isCollectedEarly(int priority) {
    CallId call =
        submit(
            call(new Change.Builder().put(EAST, rule(priority)), Stage.COLLECTED)
                .setTimeoutMs(30_000));
    bench.run(3_000);
    return bench.isAnswered(call) && bench.await(call).getCommitted().getStage() == Stage.COLLECTED;
  }
}
