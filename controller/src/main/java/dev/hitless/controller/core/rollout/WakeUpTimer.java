package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.event.Outbox;
import java.util.function.LongConsumer;

/** Remembers the earliest time that a rollout has asked about and that is yet to come. */
final class WakeUpTimer {
  private final Outbox out;
  private final LongConsumer onEarlier;
  private long wakeAtMs;
  private boolean isSettled;

  /** {@code onEarlier} hears of a time that is asked about between two advances. */
  WakeUpTimer(Outbox out, LongConsumer onEarlier) {
    this.out = out;
    this.onEarlier = onEarlier;
  }

  /** Whether that time has come. If not, the rollout is woken then. */
  boolean reached(long timeMs) {
    if (out.nowMs() >= timeMs) {
      return true;
    }
    if (isSettled && timeMs < wakeAtMs) {
      onEarlier.accept(timeMs);
    }
    wakeAtMs = Math.min(wakeAtMs, timeMs);
    return false;
  }

  /** As an advance begins. */
  void reset() {
    isSettled = false;
    wakeAtMs = Long.MAX_VALUE;
  }

  /** As an advance ends. Returns when the rollout is due. */
  long settle() {
    isSettled = true;
    return wakeAtMs;
  }

  boolean isDue() {
    return out.nowMs() >= wakeAtMs;
  }
}
