package dev.hitless.agent.server.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SharedTimerTest {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  @Test
  void aThousandTimersThatAreSetWithinASecondTakeSixWakeUpsAtMost() {
    var wakeUps = new HashSet<Long>();
    for (long nowNanos = -500_000_000; nowNanos < 500_000_000; nowNanos += 1_000_000) {
      long waitNanos = SharedTimer.untilNearestTick(nowNanos, PERIOD_NANOS);
      assertThat(Math.abs(waitNanos - PERIOD_NANOS))
          .isLessThanOrEqualTo(SharedTimer.TICK_NANOS / 2);
      wakeUps.add(nowNanos + waitNanos);
    }

    assertThat(wakeUps).hasSizeLessThanOrEqualTo(6);
  }

  @Test
  void aRunThatIsALittleLateDoesNotPutOffTheNext() {
    long tickNanos = SharedTimer.untilNearestTick(0, PERIOD_NANOS);
    long lateNanos = tickNanos + 30_000_000;

    assertThat(lateNanos + SharedTimer.untilNearestTick(lateNanos, PERIOD_NANOS))
        .isEqualTo(tickNanos + PERIOD_NANOS);
  }
}
