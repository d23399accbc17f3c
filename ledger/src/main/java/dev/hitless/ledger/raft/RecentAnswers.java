package dev.hitless.ledger.raft;

import dev.hitless.wire.replication.RollCallAnswer;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** When each member last answered a roll call, and whether it stores the log. Thread-safe. */
final class RecentAnswers {
  /** It takes two roll calls to see that an entry has been stored, and one may be missed. */
  private static final Duration MAX_LAG = Duration.ofSeconds(6);

  /** How far the log was committed at that time. */
  private record Goal(long index, long nanos) {}

  private record Heard(long nanos, boolean serves, Optional<Goal> reached, Goal next) {}

  private final Map<String, Heard> byName = new ConcurrentHashMap<>();

  void onAnswer(RollCallAnswer answer, long commitIndex, long nowNanos) {
    long stored = answer.hasStoredIndex() ? answer.getStoredIndex() : answer.getLastIndex();
    var now = new Goal(commitIndex, nowNanos);
    byName.compute(
        answer.getName(),
        (_, before) -> {
          Goal goal = before == null || stored >= commitIndex ? now : before.next();
          return stored >= goal.index()
              ? new Heard(nowNanos, answer.getServing(), Optional.of(goal), now)
              : new Heard(
                  nowNanos,
                  answer.getServing(),
                  before == null ? Optional.empty() : before.reached(),
                  goal);
        });
  }

  Optional<Duration> sinceAnswerOf(String name, long nowNanos) {
    return Optional.ofNullable(byName.get(name))
        .map(heard -> Duration.ofNanos(nowNanos - heard.nanos()));
  }

  /** Whether it serves, and its disk has all that was committed a few seconds ago. */
  boolean keepsUp(String name, long nowNanos) {
    return Optional.ofNullable(byName.get(name))
        .filter(Heard::serves)
        .flatMap(Heard::reached)
        .filter(goal -> nowNanos - goal.nanos() < MAX_LAG.toNanos())
        .isPresent();
  }
}
