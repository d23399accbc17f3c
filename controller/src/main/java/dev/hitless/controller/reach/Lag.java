package dev.hitless.controller.reach;

/**
 * How far the deciding thread is behind its events. Heartbeats and reads wait in the same queue as
 * work, so without this a busy controller would think the others silent and itself cut off.
 */
final class Lag {
  private static final long MOST_MS = 5_000;
  private static final long NOTABLE_MS = 500;

  /** A burst is over by then. A controller that is still behind is unwell, and has no excuse. */
  private static final long LONGEST_EXCUSE_MS = 30_000;

  private long sinceMs;
  private long untilMs;

  void observe(long waitedMs, long nowMs) {
    if (untilMs - nowMs < NOTABLE_MS) {
      sinceMs = nowMs;
    }
    untilMs = Math.max(untilMs, nowMs + Math.min(waitedMs, MOST_MS));
  }

  /** How late news may be through this controller's own fault. It fades as time passes. */
  long excusedMs(long nowMs) {
    return nowMs - sinceMs > LONGEST_EXCUSE_MS ? 0 : Math.max(0, untilMs - nowMs);
  }
}
