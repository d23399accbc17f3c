package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.event.Outbox;

/** Remembers the earliest time that a rollout has asked about and that is yet to come. */
final class WakeUpTimer {
  private final Outbox out;
  private long wakeAtMs;

  WakeUpTimer(Outbox out) {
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

  long dueMs() {
    return wakeAtMs;
  }

  boolean isDue() {
    return out.nowMs() >= wakeAtMs;
  }
}
