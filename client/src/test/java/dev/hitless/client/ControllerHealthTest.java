package dev.hitless.client;

import static org.assertj.core.api.Assertions.assertThat;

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
  void aControllerThatFinishesNothingIsNotMerelyBusy() {
    health.onOutcome(9_000);
    for (int tick = 0; tick < 20; tick++) {
      health.tick(true, true);
    }

    assertThat(health.isOnlyBusy(200)).isFalse();
  }
}
