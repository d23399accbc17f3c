package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.simulation.check.Referee;
import dev.hitless.simulation.check.TenantHistory;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.workload.Operators;

/**
 * The calls that a storm has left open. A long queue can rightly outlast the time to settle, since
 * each of its commits may wait for a grace period or for its deadline. It must then keep moving.
 */
final class Backlog {
  private static final int LONG_QUEUE = 20;

  /** A commit's time-out, and a second for its caller to ask again. */
  private static final long NEXT_ANSWER_MICROS = 11 * SECOND;

  /** The longest grace period, and time to record and write the collection. */
  private static final long COLLECTION_MICROS = 15 * SECOND;

  private final Engine engine;
  private final Referee referee;
  private final Operators operators;
  private final boolean isLong;
  private int unanswered;
  private long versions;
  private long lastAnswerMicros;
  private long lastCommitMicros;

  Backlog(Engine engine, Referee referee, Operators operators) {
    this.engine = engine;
    this.referee = referee;
    this.operators = operators;
    observe();
    isLong = unanswered >= LONG_QUEUE;
  }

  void observe() {
    int open = operators.unansweredCount();
    if (open < unanswered) {
      lastAnswerMicros = engine.nowMicros();
    }
    unanswered = open;
    long made = referee.histories().stream().mapToLong(TenantHistory::latest).sum();
    if (made != versions) {
      lastCommitMicros = engine.nowMicros();
    }
    versions = made;
  }

  /** Whether it still explains why the cluster is not at rest. */
  boolean isBeingWorkedOff() {
    return unanswered == 0
        ? engine.nowMicros() - lastCommitMicros < COLLECTION_MICROS
        : isLong && engine.nowMicros() - lastAnswerMicros < NEXT_ANSWER_MICROS;
  }
}
