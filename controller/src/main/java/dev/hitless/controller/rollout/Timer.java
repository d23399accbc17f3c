package dev.hitless.controller.rollout;

import dev.hitless.controller.event.Outbox;

/** Remembers the earliest time that a rollout has asked about and that is yet to come. */
final class Timer {
  private final Outbox out;
  private long wakeAtMs;

  Timer(Outbox out) {
    this.out = out;
  }

  /** Whether that time has come. If not, the rollout is woken then. */
  boolean reached(long timeMs) {
    if (out.nowMs() >= timeMs) {
      return true;
    }
    wakeAtMs = Math.min(wakeAtMs, timeMs);
    return false;
  }

  void reset() {
    wakeAtMs = Long.MAX_VALUE;
  }

  boolean isDue() {
    return out.nowMs() >= wakeAtMs;
  }
}
