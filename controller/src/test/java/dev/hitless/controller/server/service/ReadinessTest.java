package dev.hitless.controller.server.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.controller.core.health.ClusterHealth;
import dev.hitless.controller.core.health.Fitness;
import dev.hitless.controller.core.health.MemberHealth;
import dev.hitless.controller.core.health.Share;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.wire.peer.Heartbeat;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ReadinessTest {
  private static final ControllerId SELF = new ControllerId("c1");
  private static final ControllerId UNHEARD = new ControllerId("c2");

  @Test
  void aLongStallEndsItEvenIfNoOtherControllerDoesBetter() {
    assertThat(stalledWithNoSymptomFor(3_000).whyNotReady()).isEmpty();
    assertThat(stalledWithNoSymptomFor(11_000).whyNotReady().orElseThrow()).contains("stuck");
  }

  @Test
  void aFollowerWithNoWayToTheLeadersPeerPortTurnsCallersAway() {
    Readiness readiness = stalledWithNoSymptomFor(0);
    readiness.setLeader(Optional.of(UNHEARD));

    await().atMost(Duration.ofSeconds(30)).until(() -> readiness.whyNotServing().isPresent());

    assertThat(readiness.whyNotServing().orElseThrow()).contains("peer");
  }

  private static Readiness stalledWithNoSymptomFor(int ms) {
    Heartbeat said = Heartbeat.newBuilder().setStalledMs(ms).addHears("c3").build();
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
            true,
            Share.WHOLE);
    var readiness =
        new Readiness(
            SELF,
            () ->
                new ClusterHealth(
                    new TreeMap<>(Map.of(SELF, health, UNHEARD, ClusterHealth.NONE.of(UNHEARD))),
                    0,
                    0));
    readiness.started();
    readiness.setInTouch(true);
    readiness.setArrived(true);
    readiness.setLeader(Optional.of(SELF));
    return readiness;
  }
}
