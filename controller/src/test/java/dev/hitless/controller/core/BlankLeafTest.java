package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Change;
import dev.hitless.policy.RouteTable;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;

/** A leaf has restarted blank, and its hosts can send nothing until it has routes. */
class BlankLeafTest extends TwoSpines {
  @Test
  void itsRoutesDoNotWaitForAnotherSwitchThatHasFallenSilent() {
    assertCommitted(commit(new Change.Builder().put(EAST, towards(WEST)), Stage.IN_FORCE));
    assertSettles();
    RouteTable before = bench.agent(WEST).routes;
    bench.disconnect(WEST);
    say(CORE, Cabling.newBuilder().addBfdDown(1));
    say(SPINE, Cabling.newBuilder().addBfdDown(1));
    bench.run(5_000);

    bench.disconnect(EAST);
    bench.agent(WEST).routes = RouteTable.NONE;
    bench.agent(WEST).awaitsMoreRoutes = true;
    bench.connect(WEST);
    say(WEST, Cabling.newBuilder().addBfdDown(TO_CORE).addBfdDown(TO_SPINE).setWithholdsBfd(true));
    bench.run(2_500);

    assertThat(bench.agent(WEST).routes).isEqualTo(before);
    assertThat(bench.agent(WEST).awaitsMoreRoutes).as("it draws no traffic out of turn").isTrue();
    bench.run(10_000);
    assertThat(bench.agent(WEST).awaitsMoreRoutes).isFalse();
  }
}
