package dev.hitless.controller.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.peer.ClockReading;
import dev.hitless.wire.peer.Stopwatch;
import org.junit.jupiter.api.Test;

/** Our stopwatch is 100 s ahead of the peer's. */
class PeerClockOffsetTest {
  private static final long OURS = 1;
  private static final long THEIRS = 2;

  private final PeerClockOffset offset = new PeerClockOffset();

  private void hear(long sentMs, long echoedIncarnation, long onTheWayMs) {
    var reading =
        ClockReading.newBuilder()
            .setSent(Stopwatch.newBuilder().setIncarnation(THEIRS).setMs(sentMs))
            .setEcho(
                Stopwatch.newBuilder().setIncarnation(echoedIncarnation).setMs(sentMs + 99_970));
    offset.onReading(reading.build(), OURS, sentMs + 100_000 + onTheWayMs);
  }

  @Test
  void aReadingThatEchoesNothingOfOursMayBeOfAnyAge() {
    hear(0, 0, 30_000);

    assertThat(offset.latestOwnMs(THEIRS, 2_000, 130_000)).isEmpty();
  }

  @Test
  void aReadingThatWasHeldUpDatesNothingAndTheNextShowsTheDeadlineOver() {
    hear(0, OURS, 30_000);
    assertThat(offset.latestOwnMs(THEIRS, 2_000, 130_000)).isEmpty();

    hear(30_000, OURS, 1);
    assertThat(offset.latestOwnMs(THEIRS, 2_000, 130_001).orElseThrow())
        .isBetween(102_000L, 103_000L);
  }

  @Test
  void anEchoFromBeforeOurPauseMakesNoDeadlineEarly() {
    var reading =
        ClockReading.newBuilder()
            .setSent(Stopwatch.newBuilder().setIncarnation(THEIRS).setMs(5_000))
            .setEcho(Stopwatch.newBuilder().setIncarnation(OURS).setMs(100_000));
    offset.onReading(reading.build(), OURS, 105_001);

    assertThat(offset.latestOwnMs(THEIRS, 7_000, 105_001).stream())
        .allMatch(ownMs -> ownMs >= 107_000);
  }

  @Test
  void theQuickestReadingStandsThroughALaterDelay() {
    hear(0, OURS, 1);
    hear(50, OURS, 30_000);

    assertThat(offset.latestOwnMs(THEIRS, 2_000, 130_050).orElseThrow())
        .isBetween(102_000L, 102_050L);
  }
}
