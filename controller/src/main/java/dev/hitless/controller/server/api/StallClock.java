package dev.hitless.controller.server.api;

import dev.hitless.controller.core.event.CallAnswers;
import dev.hitless.ledger.raft.ClockSample;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;

/**
 * Notes the times for which one network thread has read nothing: its process was paused or starved,
 * or its machine suspended. What it reads afterwards may have lain in a socket all that while.
 */
final class StallClock {
  static final Duration TICK = Duration.ofMillis(50);

  private static final Duration SHORTEST_STALL = Duration.ofMillis(CallAnswers.SILENCE_MS);

  /** Longer than any time-out, so a clock that is set years ahead overflows nothing. */
  private static final Duration LONGEST_STALL = Duration.ofDays(1);

  /** The thread reads from every socket between two ticks, so these empty the fullest. */
  private static final int TICKS_TO_CATCH_UP = 20;

  private record Stall(long reading, Duration length) {}

  private final Supplier<ClockSample> clock;
  private final Deque<Long> readingsAtRecentTicks = new ArrayDeque<>(List.of(0L));

  /** Each is longer than all that follow it. */
  private final Deque<Stall> stalls = new ArrayDeque<>();

  private ClockSample last;
  private long readings;
  private long ticks;
  private long readingAtTickBeforeLast;

  StallClock(Supplier<ClockSample> clock) {
    this.clock = clock;
    last = clock.get();
  }

  /** On the network thread, every {@link #TICK}. */
  synchronized void tick() {
    ticks++;
    readingAtTickBeforeLast = readingsAtRecentTicks.getLast();
    readingsAtRecentTicks.add(read());
    if (readingsAtRecentTicks.size() > TICKS_TO_CATCH_UP) {
      readingsAtRecentTicks.remove();
    }
  }

  /** On the network thread. The number tells the stalls so far from later ones. */
  synchronized long read() {
    ClockSample now = clock.get();
    Duration length = stallUntil(now);
    last = now;
    readings++;
    if (length.isPositive()) {
      stalls.removeIf(earlier -> earlier.length().compareTo(length) <= 0);
      stalls.add(new Stall(readings, length));
    }
    return readings;
  }

  synchronized long ticks() {
    return ticks;
  }

  /**
   * The newest reading after which a socket was found empty, if nothing has come from it since
   * {@link #ticks} had that value. It is 0 if the thread may not have looked at it again.
   */
  synchronized long foundEmptyAfter(long lastDataTicks) {
    return ticks - lastDataTicks >= 2 ? readingAtTickBeforeLast : 0;
  }

  /**
   * For a call whose headers are read now: the longest stall that may have held it up, when asked.
   * Their sum would have a controller that is merely busy turn every change away.
   *
   * @param notBefore a reading before which the call can't have been sent
   */
  synchronized Supplier<Duration> follow(long notBefore) {
    long since = Math.max(notBefore, readingsAtRecentTicks.getFirst());
    return () -> longestAfter(since);
  }

  private synchronized Duration longestAfter(long reading) {
    Duration present = stallUntil(clock.get());
    return stalls.stream()
        .filter(stall -> stall.reading() > reading)
        .findFirst()
        .map(Stall::length)
        .filter(past -> past.compareTo(present) > 0)
        .orElse(present);
  }

  private Duration stallUntil(ClockSample now) {
    Duration gap = now.since(last);
    if (gap.compareTo(SHORTEST_STALL) < 0) {
      return Duration.ZERO;
    }
    return gap.compareTo(LONGEST_STALL) < 0 ? gap : LONGEST_STALL;
  }
}
