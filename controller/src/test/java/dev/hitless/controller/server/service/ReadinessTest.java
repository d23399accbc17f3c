package dev.hitless.controller.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.health.ClusterHealth;
import dev.hitless.controller.core.health.Fitness;
import dev.hitless.controller.core.health.MemberHealth;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.wire.peer.Heartbeat;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ReadinessTest {
  private static final ControllerId SELF = new ControllerId("c1");

  @Test
  void aLongStallEndsItEvenIfNoOtherControllerDoesBetter() {
    assertThat(stalledWithNoSymptomFor(3_000).whyNotReady()).isEmpty();
    assertThat(stalledWithNoSymptomFor(11_000).whyNotReady().orElseThrow()).contains("stuck");
  }

  private static Readiness stalledWithNoSymptomFor(int ms) {
    Heartbeat said = Heartbeat.newBuilder().setStalledMs(ms).build();
    var health =
        new MemberHealth(
            said,
            0,
            Optional.empty(),
            false,
            Optional.empty(),
            Fitness.FIT,
            Fitness.FIT,
            true,
            true);
    var readiness =
        new Readiness(SELF, () -> new ClusterHealth(new TreeMap<>(Map.of(SELF, health)), 0, 0));
    readiness.started();
    readiness.setInTouch(true);
    readiness.setArrived(true);
    readiness.setLeader(Optional.of(SELF));
    return readiness;
  }
}
