package dev.hitless.controller.server.service;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * For how long each voter has sent no heartbeat and answered no roll call. One that is starting, or
 * whose peer port is blocked, still answers those.
 */
final class DownTimes {
  private final Function<String, Optional<Duration>> sinceAnswerOf;
  private final Map<String, Long> downMs = new HashMap<>();

  DownTimes(Function<String, Optional<Duration>> sinceAnswerOf) {
    this.sinceAnswerOf = sinceAnswerOf;
  }

  /** Takes the voters whose heartbeats nobody gets, and the time that counts against them. */
  void count(Set<String> unheard, Duration passed) {
    downMs.keySet().retainAll(unheard);
    for (String name : unheard) {
      long ms = downMs.getOrDefault(name, 0L) + passed.toMillis();
      downMs.put(name, Math.min(ms, sinceAnswerOf.apply(name).map(Duration::toMillis).orElse(ms)));
    }
  }

  Map<String, Long> inMs() {
    return Map.copyOf(downMs);
  }
}
