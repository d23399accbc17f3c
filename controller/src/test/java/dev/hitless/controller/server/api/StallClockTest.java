package dev.hitless.controller.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.raft.ClockSample;
import java.time.Duration;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class StallClockTest {
  private long stopwatchMs;
  private long wallMs;
  private final StallClock stalls =
      new StallClock(() -> new ClockSample(stopwatchMs * 1_000_000, wallMs));

  private void stand(long ms) {
    stopwatchMs += ms;
    wallMs += ms;
  }

  private void run(int ticks) {
    for (int i = 0; i < ticks; i++) {
      stalls.tick();
      stand(50);
    }
  }

  private long heldUpMs() {
    return stalls.follow(0).get().toMillis();
  }

  @Test
  void whatIsReadSoonAfterAStallMayHaveWaitedItOut() {
    stand(10_000);
    assertThat(heldUpMs()).as("before the first tick").isEqualTo(10_000);
    run(10);
    assertThat(heldUpMs()).isEqualTo(10_000);
    run(10);
    assertThat(heldUpMs()).isZero();
  }

  @Test
  void whatComesFromASocketThatHasBeenEmptySinceTheStallHasNot() {
    run(5);
    long lastData = stalls.ticks();
    stand(2_000);
    run(1);
    assertThat(stalls.follow(stalls.foundEmptyAfter(lastData)).get()).isPositive();

    run(1);
    assertThat(stalls.follow(stalls.foundEmptyAfter(lastData)).get()).isZero();
    assertThat(stalls.follow(stalls.foundEmptyAfter(stalls.ticks() - 1)).get()).isPositive();
  }

  @Test
  void aSecondStallDoesNotHideTheFirst() {
    stand(10_000);
    stalls.tick();
    stand(2_000);
    run(1);

    assertThat(heldUpMs()).isEqualTo(10_000);
  }

  @Test
  void manyShortStallsAreNoLongOne() {
    for (int i = 0; i < 100; i++) {
      stand(600);
      stalls.tick();
    }

    assertThat(heldUpMs()).isEqualTo(600);
  }

  @Test
  void aCallIsNoOlderThanItsConnection() {
    stand(10_000);
    long greeted = stalls.read();
    assertThat(stalls.follow(greeted).get()).isZero();

    stand(3_000);
    run(1);
    assertThat(stalls.follow(greeted).get()).hasSeconds(3);
  }

  @Test
  void aBodyThatIsReadLongAfterItsHeadersIsAsOldAsTheyAre() {
    Supplier<Duration> call = stalls.follow(0);
    stand(10_000);
    run(100);

    assertThat(call.get()).hasSeconds(10);
  }

  @Test
  void aSuspendedMachineShowsOnTheWallClockAlone() {
    wallMs += 60_000;

    assertThat(heldUpMs()).isEqualTo(60_000);
  }
}
