package dev.hitless.ledger.raft;

import java.time.Duration;

/** How much one member is sent at once, and how long it may take. It suits itself to the link. */
final class LinkPace {
  static final Duration USUAL_DEADLINE = Duration.ofSeconds(2);

  private static final int USUAL_BATCH_BYTES = 2 << 20;
  private static final int MAX_STEPS = 4;
  private static final int SLOWEST_BYTES_PER_MS = 64;
  private static final Duration RECOVERY = Duration.ofMinutes(1);

  private int steps;
  private long changedNanos;

  int batchBytes() {
    return USUAL_BATCH_BYTES >> steps;
  }

  /** Short for few bytes in any case, since a cut connection is given up only then. */
  Duration deadline(long bytesUnderWay) {
    long usualMs = USUAL_DEADLINE.toMillis();
    return Duration.ofMillis(
        Math.min(usualMs << steps, usualMs + bytesUnderWay / SLOWEST_BYTES_PER_MS));
  }

  /** What was sent until the deadline is lost, so the same again would never arrive. */
  void onOverdue() {
    steps = Math.min(steps + 1, MAX_STEPS);
    changedNanos = System.nanoTime();
  }

  void onStored() {
    if (steps > 0 && System.nanoTime() - changedNanos > RECOVERY.toNanos()) {
      steps--;
      changedNanos = System.nanoTime();
    }
  }
}
