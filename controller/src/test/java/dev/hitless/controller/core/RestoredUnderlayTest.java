package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Port;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Stamp;
import dev.hitless.policy.Version;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The ledger has no underlay, and the lost history had one that led over core. */
class RestoredUnderlayTest extends ThreeSwitches {
  private static final Version LOST = new Version(7);
  static final LiveSlice LOST_SLICE =
      new LiveSlice(
          List.of(new LiveSlice.Row(LOST, Slice.of(HOST, rule(9)))), true, Stamp.firstOf(LOST));
  private static final RouteTable ROUTES =
      RouteTable.of(1, List.of(new RouteTable.Run(2, 3, List.of(49))));

  @BeforeEach
  void loseTheUnderlay() {
    Fabric fabric =
        new Fabric.Builder()
            .add(WEST, 100, false)
            .add(CORE, 100, false)
            .add(EAST, 100, false)
            .link(new Port(WEST, 49), new Port(CORE, 1), false)
            .build();
    var put = PutFabric.newBuilder().setFabric(FabricSpecs.write(fabric));
    bench.await(bench.administer(AdminRecord.newBuilder().setPutFabric(put)));
    commit(new Change.Builder().delete(CORE, rule(1)), Stage.COLLECTED);
    bench.agent(WEST).linkDelaysMs.put(49, 1L);
    bench.agent(CORE).linkDelaysMs.put(1, 1L);
    List.of(WEST, CORE).forEach(bench::connect);
    bench.run(1_000);
    startByForce();
    bench.agents.values().forEach(agent -> agent.routes = ROUTES);
    bench.agent(WEST).slices.put(acme().number().value(), LOST_SLICE);
  }

  @Test
  void theLostRowsAndRoutesStayWhileASwitchWithoutRulesMayHoldTheirPackets() {
    accept();
    bench.runUntil(() -> !onWest().stamp().equals(LOST_SLICE.stamp()));

    bench.pause(CORE, 5_000);
    bench.run(5_000);

    assertThat(onWest().at(LOST)).isEqualTo(LOST_SLICE.at(LOST));
    assertThat(bench.agent(WEST).routes).isEqualTo(ROUTES);
  }

  @Test
  void theLostRoutesAreGoneBeforeCommitsAreTaken() {
    accept();
    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());

    assertThat(bench.agents.values()).allMatch(agent -> agent.routes.runs().isEmpty());
  }

  @Test
  void aSwitchThatReturnsLaterLosesThemBeforeItsLinksOpen() {
    bench.disconnect(CORE);
    accept(CORE);
    bench.runUntil(() -> !bench.ledger().quarantines().isHeld());

    bench.connect(CORE);
    bench.runUntil(() -> !bench.ledger().distrusts(CORE));

    assertThat(bench.agent(CORE).routes.runs()).isEmpty();
  }

  private LiveSlice onWest() {
    return bench.agent(WEST).slices.getOrDefault(acme().number().value(), LiveSlice.ABSENT);
  }
}
