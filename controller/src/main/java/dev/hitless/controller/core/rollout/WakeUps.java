package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.event.Outbox;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The rollouts' timers in order, so that finding those that are due costs nothing for the rest. */
final class WakeUps {
  /** It is no later than its timer's time, which is put off at each look without moving it. */
  record Entry(long timeMs, long number, WakeUpTimer timer) {}

  private final Outbox out;
  private final NavigableSet<Entry> entries =
      new TreeSet<>(Comparator.comparingLong(Entry::timeMs).thenComparingLong(Entry::number));
  private long added;

  WakeUps(Outbox out) {
    this.out = out;
  }

  Entry add(long timeMs, WakeUpTimer timer) {
    var entry = new Entry(timeMs, ++added, timer);
    entries.add(entry);
    return entry;
  }

  void remove(Entry entry) {
    entries.remove(entry);
  }

  void wakeDue() {
    while (!entries.isEmpty() && entries.first().timeMs() <= out.nowMs()) {
      entries.removeFirst().timer().onEntryDue();
    }
  }
}
