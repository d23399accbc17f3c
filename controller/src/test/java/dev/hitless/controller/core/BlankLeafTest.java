package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Change;
import dev.hitless.policy.Port;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leaf has restarted blank, and its hosts can send nothing until it has routes. */
class BlankLeafTest extends TwoSpines {
  /** Its stream stays open, so the rounds wait for it. */
  private Runnable silence = () -> bench.pause(EAST, 60_000);

  @Test
  void itHasItsTurnAndDrawsTrafficThoughAnotherAgentIsAbsent() {
    silence = () -> bench.disconnect(EAST);

    assertHasItsRoutesToEast(returnBlankAfter(() -> {}));
    assertThat(bench.agent(WEST).awaitsMoreRoutes).isFalse();
  }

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

    assertHasItsRoutesToEast(before);
  }

  @Test
  void norIfATargetHasBeenAddedToWhichItGetsNoRouteOutOfTurn() {
    var north = new SwitchId("north");
    RouteTable before =
        returnBlankAfter(
            () -> {
              putFabric(
                  linked()
                      .add(north, 100, false)
                      .link(new Port(north, TO_CORE), new Port(CORE, 3), false));
              bench.connect(north);
              var change = new Change.Builder().put(EAST, towards(north));
              assertCommitted(commit(change, Stage.COMMITTED));
            });

    assertHasItsRoutesToEast(before);
    int label = bench.ledger().fabric().labels().of(north);
    assertThat(bench.agent(WEST).routes.portsOf(label)).isEmpty();
    bench.run(10_000);
    assertThat(bench.agent(WEST).routes.portsOf(label)).isNotEmpty();
  }

  @Test
  void norDoTheRoutesToItOverALinkThatWasDownBefore() {
    silence = () -> bench.disconnect(EAST);
    say(CORE, Cabling.newBuilder().addBfdDown(1));
    bench.run(5_000);
    int west = bench.ledger().fabric().labels().of(WEST);
    assertThat(bench.agent(CORE).routes.portsOf(west)).doesNotContain(1);
    returnBlankAfter(() -> {});

    say(CORE, Cabling.newBuilder());
    say(WEST, Cabling.newBuilder().addBfdDown(TO_SPINE));
    bench.disconnect(SPINE);
    bench.run(2_500);

    List<Integer> ports = bench.agent(CORE).routes.portsOf(west);
    assertThat(ports).contains(1);
    bench.run(30_000);
    assertThat(bench.agent(CORE).routes.portsOf(west)).contains(1);
  }

  /** Its rules send nowhere else. */
  private void assertHasItsRoutesToEast(RouteTable before) {
    for (int layer = 0; layer < RouteTable.LAYERS; layer++) {
      int key = layer * RouteTable.KEYS_PER_LAYER + bench.ledger().fabric().labels().of(EAST);
      assertThat(bench.agent(WEST).routes.portsOf(key)).isNotEmpty().isEqualTo(before.portsOf(key));
    }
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

    silence.run();
    bench.agent(WEST).routes = RouteTable.NONE;
    bench.agent(WEST).awaitsMoreRoutes = true;
    bench.connect(WEST);
    say(WEST, Cabling.newBuilder().addBfdDown(TO_CORE).addBfdDown(TO_SPINE).setWithholdsBfd(true));
    bench.run(2_500);
    return before;
  }
}
