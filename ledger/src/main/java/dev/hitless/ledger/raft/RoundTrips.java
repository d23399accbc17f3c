package dev.hitless.ledger.raft;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * How far away the other members are. Each counts with the quickest of its last few answers, since
 * a busy process is late now and then, and only distance makes it late every time. Thread-safe.
 */
final class RoundTrips {
  private static final int KEPT_ANSWERS = 8;

  private final Map<String, Deque<Duration>> byMember = new HashMap<>();

  synchronized void onAnswer(String member, Duration taken) {
    Deque<Duration> last = byMember.computeIfAbsent(member, _ -> new ArrayDeque<>());
    if (last.size() == KEPT_ANSWERS) {
      last.removeFirst();
    }
    last.addLast(taken);
  }

  /** Its last answers may have been those of a cold start, which must not count for ever. */
  synchronized void onSilence(String member) {
    Deque<Duration> last = byMember.get(member);
    if (last != null && last.remove(Collections.max(last)) && last.isEmpty()) {
      byMember.remove(member);
    }
  }

  /** Zero if none of them has lately answered. */
  synchronized Duration longestTo(Collection<String> members) {
    return members.stream()
        .filter(byMember::containsKey)
        .map(member -> Collections.min(byMember.get(member)))
        .max(Comparator.naturalOrder())
        .orElse(Duration.ZERO);
  }
}
