package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;

class LastWorkingPathTest extends TwoSpines {
  @Test
  void aSpineStaysUntilTheOtherOnesLinksWork() {
    say(WEST, Cabling.newBuilder().addUnproven(TO_CORE));
    assertRefused(linked().remove(SPINE));

    say(WEST, Cabling.newBuilder().addBfdDown(TO_CORE));
    assertRefused(linked().remove(SPINE));

    say(WEST, Cabling.newBuilder());
    putFabric(linked().remove(SPINE));
  }

  @Test
  void aSpineWhoseAgentHasYetToComeIsNoPath() {
    var north = new SwitchId("north");
    Fabric.Builder three =
        linked()
            .add(north, 100, false)
            .link(new Port(WEST, 51), new Port(north, 1), false)
            .link(new Port(EAST, 51), new Port(north, 2), false);
    putFabric(three);
    bench.run(1_000);
    say(WEST, Cabling.newBuilder().addBfdDown(TO_CORE));
    assertRefused(three.remove(SPINE));

    bench.connect(north);
    bench.runUntil(() -> bench.ledger().unready().isEmpty());
    putFabric(three);
  }

  @Test
  void aCommitThatBeginsWhileTheEditIsOnItsWayKeepsItsLastWorkingPath() {
    assertCommitted(commit(new Change.Builder().delete(WEST, towards(EAST)), Stage.COLLECTED));
    say(WEST, Cabling.newBuilder().addNoCarrier(TO_CORE));
    bench.recordsHeldUntilMs = bench.nowMs() + 100;
    submit(call(new Change.Builder().put(WEST, towards(EAST)), Stage.IN_FORCE));
    bench.run(50);

    assertRefused(linked().remove(SPINE));
  }

  @Test
  void evenIfItStallsJustThen() {
    say(WEST, Cabling.newBuilder().addUnproven(TO_CORE).addBfdDown(TO_SPINE));

    assertRefused(linked().remove(SPINE));
  }

  @Test
  void aLinkThatTheSameEditAddsIsNoPathYet() {
    assertRefused(recabled());
  }

  @Test
  void linksThatAreCutAlreadyCanBeReplaced() {
    say(WEST, Cabling.newBuilder().addNoCarrier(TO_CORE).addNoCarrier(TO_SPINE));

    putFabric(recabled());
  }

  private static Fabric.Builder recabled() {
    return linked()
        .remove(SPINE)
        .unlink(new Port(WEST, TO_CORE))
        .link(new Port(WEST, 51), new Port(CORE, 3), false);
  }

  private void assertRefused(Fabric.Builder next) {
    assertThat(tryFabric(next).getRefused().getMessage()).contains("last path", "acme");
  }
}
