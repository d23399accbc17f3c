package dev.hitless.client;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** The attempts at one call, numbered from 1. Confined to the dispatcher until the call is over. */
final class Attempts {
  private static final int MAX_KEPT_AT_EACH_END = 10;

  private final long startedNanos;
  private final TreeMap<Integer, Attempt> kept = new TreeMap<>();
  private int count;

  Attempts(long startedNanos) {
    this.startedNanos = startedNanos;
  }

  int count() {
    return count;
  }

  /** Returns its number. */
  int onSent(URI controller, boolean hedge, long nowNanos) {
    kept.put(++count, new Attempt(controller, since(nowNanos), hedge, Optional.empty()));
    if (count > 2 * MAX_KEPT_AT_EACH_END) {
      kept.remove(count - MAX_KEPT_AT_EACH_END);
    }
    return count;
  }

  void onEnded(int number, Optional<String> failure, long nowNanos) {
    kept.computeIfPresent(number, (_, attempt) -> attempt.ended(since(nowNanos), failure));
  }

  List<Attempt> list() {
    return List.copyOf(kept.values());
  }

  private Duration since(long nanos) {
    return Duration.ofNanos(Math.max(0, nanos - startedNanos));
  }
}
