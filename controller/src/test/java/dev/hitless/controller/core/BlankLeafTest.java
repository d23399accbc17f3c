package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.knownbug.KnownBug;
import dev.hitless.policy.Change;
import dev.hitless.policy.RouteTable;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;

/** A leaf has restarted blank, and its hosts can send nothing until it has routes. */
class BlankLeafTest extends TwoSpines {
  @Test
  void itsRoutesDoNotWaitForAnotherSwitchThatHasFallenSilent() {
    RouteTable before = returnBlankAfter(() -> {});

    assertThat(bench.agent(WEST).routes).isEqualTo(before);
    assertThat(bench.agent(WEST).awaitsMoreRoutes).as("it draws no traffic out of turn").isTrue();
    bench.run(10_000);
    assertThat(bench.agent(WEST).awaitsMoreRoutes).isFalse();
  }

  @Test
  void norDoTheyIfTheirWriterHasDiedMeanwhile() {
    RouteTable before =
        returnBlankAfter(
            () -> {
              bench.kill(bench.ledger().ownership().owners().getFirst());
              bench.run(5_000);
            });

    RouteTable now = bench.agent(WEST).routes;
    KnownBug.shows("3-T79", "its routes", () -> assertThat(now).as("its routes").isEqualTo(before));
  }

  /** Returns the routes that the leaf had. */
  private RouteTable returnBlankAfter(Runnable meanwhile) {
    assertCommitted(commit(new Change.Builder().put(EAST, towards(WEST)), Stage.IN_FORCE));
    assertSettles();
    RouteTable before = bench.agent(WEST).routes;
    bench.disconnect(WEST);
    meanwhile.run();
    say(CORE, Cabling.newBuilder().addBfdDown(1));
    say(SPINE, Cabling.newBuilder().addBfdDown(1));
    bench.run(5_000);

    bench.disconnect(EAST);
    bench.agent(WEST).routes = RouteTable.NONE;
    bench.agent(WEST).awaitsMoreRoutes = true;
    bench.connect(WEST);
    say(WEST, Cabling.newBuilder().addBfdDown(TO_CORE).addBfdDown(TO_SPINE).setWithholdsBfd(true));
    bench.run(2_500);
    return before;
  }
}
