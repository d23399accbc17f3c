package dev.hitless.lab.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.lab.workload.Fault;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class TurnsTest {
  private long nowNanos;
  private final Turns turns = new Turns(() -> nowNanos);

  private static Fault pause() {
    return new Fault.PauseController(Fault.Target.LEADER, Duration.ofSeconds(1));
  }

  @Test
  void aFaultWaitsForAllBeforeItAndThenForABreak() {
    Fault first = pause();
    Fault barging = pause();
    assertThat(turns.tryTake(first)).isTrue();
    turns.barge(barging);
    turns.end(first);
    nowNanos += Duration.ofMinutes(1).toNanos();
    assertThat(turns.tryTake(pause())).isFalse();

    turns.end(barging);
    assertThat(turns.tryTake(pause())).isFalse();
    nowNanos += Duration.ofSeconds(3).toNanos();
    assertThat(turns.tryTake(pause())).isTrue();
  }
}
