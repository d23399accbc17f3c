package dev.hitless.hub.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PartPaceTest {
  private final PartPace pace = new PartPace(25, 20, 0);

  @Test
  void aTimerThatIsAlwaysLateStillGetsThroughAllPartsInTime() {
    assertThat(LongStream.rangeClosed(0, 25).mapToInt(tick -> pace.takeDue(40 * tick)).sum())
        .isEqualTo(41);
  }

  @Test
  void mostOfAPauseIsNotMadeUpFor() {
    assertThat(pace.takeDue(10_000)).isEqualTo(20);
    assertThat(pace.takeDue(10_025)).isEqualTo(1);
  }
}
