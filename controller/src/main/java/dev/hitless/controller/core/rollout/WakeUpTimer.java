package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.event.Outbox;
import org.jspecify.annotations.Nullable;

/** Remembers the earliest time that a rollout has asked about and that is yet to come. */
final class WakeUpTimer {
  private final Outbox out;
  private final WakeUps wakeUps;
  private final Runnable onDue;
  private long wakeAtMs = Long.MAX_VALUE;
  private WakeUps.@Nullable Entry entry;

  WakeUpTimer(Outbox out, WakeUps wakeUps, Runnable onDue) {
    this.out = out;
    this.wakeUps = wakeUps;
    this.onDue = onDue;
  }

  /** Whether that time has come. If not, the rollout is woken then. */
  boolean reached(long timeMs) {
    if (out.nowMs() >= timeMs) {
      return true;
    }
    wakeAtMs = Math.min(wakeAtMs, timeMs);
    if (timeMs < (entry == null ? Long.MAX_VALUE : entry.timeMs())) {
      cancel();
      entry = wakeUps.add(timeMs, this);
    }
    return false;
  }

  void reset() {
    wakeAtMs = Long.MAX_VALUE;
  }

  void cancel() {
    if (entry != null) {
      wakeUps.remove(entry);
      entry = null;
    }
  }

  void onEntryDue() {
    entry = null;
    if (reached(wakeAtMs)) {
      onDue.run();
    }
  }
}
