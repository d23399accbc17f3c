package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.state.ControllerId;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import org.junit.jupiter.api.Test;

/** When a restarted controller counts as there, so that an upgrade may stop the next. */
class ArrivalTest {
  private static final SwitchId LEAF = new SwitchId("leaf");

  private final Bench bench = new Bench(new Fabric.Builder().add(LEAF, 100, false).build());

  private Controller restartUnfound() {
    ControllerId last = bench.controllers.lastKey();
    bench.kill(last);
    Controller restarted = bench.restart(last);
    bench.run(5_000);
    assertThat(restarted.isReady()).isTrue();
    assertThat(restarted.hasArrived()).isFalse();
    return restarted;
  }

  @Test
  void aControllerArrivesOnceTheAgentsHaveFoundIt() {
    Controller restarted = restartUnfound();
    bench.connect(LEAF);
    bench.run(2_000);

    assertThat(restarted.hasArrived()).isTrue();
  }

  @Test
  void oneThatTheyNeverFindArrivesInTheEnd() {
    bench.runUntil(restartUnfound()::hasArrived);
  }
}
