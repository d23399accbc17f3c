package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.DatapathId;
import dev.hitless.policy.RouteTable;
import dev.hitless.wire.agent.Cabling;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The spine's agent is down, and its switch goes on forwarding. */
class SilentSpineTest extends TwoSpines {
  @Test
  void aNewOwnerLeavesADetourThroughIt() {
    loseItsAgentAndTheOwner();

    assertThat(List.of(wayEast(1), wayEast(2))).contains(List.of(TO_SPINE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void routesMoveOntoItWhenTheOtherSpineFails(boolean afterAnotherHandover) {
    loseItsAgentAndTheOwner();
    if (afterAnotherHandover) {
      bench.handOver(bench.ledger().ownership().owners().getFirst());
      bench.run(10_000);
    }
    assertThat(wayEast(0)).containsExactly(TO_CORE);

    say(WEST, Cabling.newBuilder().addBfdDown(TO_CORE));
    bench.run(1_000);

    assertThat(wayEast(0)).containsExactly(TO_SPINE);
  }

  @Test
  void routesDoNotReturnToADrainedSpine() {
    putFabric(linked().put(CORE, 100, true, DatapathId.NONE));
    bench.run(2_000);

    loseItsAgentAndTheOwner();

    assertThat(wayEast(0)).containsExactly(TO_SPINE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeafWithNoOtherSpineGetsItsRoutesAfterAReboot(boolean isOffAtTheHandover) {
    say(CORE, Cabling.newBuilder().addNoCarrier(1));
    bench.run(2_000);
    if (isOffAtTheHandover) {
      bench.disconnect(WEST);
    }
    loseItsAgentAndTheOwner();

    bench.disconnect(WEST);
    bench.agent(WEST).routes = RouteTable.NONE;
    bench.connect(WEST);
    bench.run(2_000);

    assertThat(wayEast(0)).containsExactly(TO_SPINE);
  }

  private void loseItsAgentAndTheOwner() {
    bench.disconnect(SPINE);
    bench.kill(bench.ledger().ownership().owners().getFirst());
    bench.run(10_000);
  }

  private List<Integer> wayEast(int layer) {
    int label = bench.ledger().fabric().labels().of(EAST);
    return bench.agent(WEST).routes.portsOf(layer * RouteTable.KEYS_PER_LAYER + label);
  }
}
