package dev.hitless.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ControllerHealthTest {
  private final ControllerHealth health = new ControllerHealth();

  @Test
  void aCallIsNotLateWhileOthersThatWaitedAsLongAreBeingFinished() {
    health.onOutcome(900);
    health.onOutcome(10);

    assertThat(health.isOnlyBusy(1_000)).isTrue();
    assertThat(health.isOnlyBusy(5_000)).isFalse();
  }

  @Test
  void aPingIsAllowedMoreTimeOnlyBehindABurstOfCallsOrAfterASlowPong() {
    answerPingAtOnce();
    assertThat(ticksUntilSilent()).isEqualTo(5);

    health.onPong(true);
    assertThat(ticksUntilSilent()).isBetween(9, 10);

    health.onPong(true);
    IntStream.range(0, 100).forEach(_ -> answerPingAtOnce());
    IntStream.range(0, 600).forEach(_ -> health.onCallSent());
    assertThat(ticksUntilSilent()).isBetween(30, 35);
  }

  private void answerPingAtOnce() {
    sendPing();
    health.onPong(true);
  }

  private void sendPing() {
    for (boolean isDue = false; !isDue; ) {
      isDue = health.tick(true, true);
    }
  }

  private int ticksUntilSilent() {
    sendPing();
    int ticks = 0;
    for (; health.state() != ControllerHealth.State.SILENT; ticks++) {
      health.tick(true, true);
    }
    return ticks;
  }

  @Test
  void aControllerThatFinishesNothingIsNotMerelyBusy() {
    health.onOutcome(9_000);
    for (int tick = 0; tick < 20; tick++) {
      health.tick(true, true);
    }

    assertThat(health.isOnlyBusy(200)).isFalse();
  }
}
