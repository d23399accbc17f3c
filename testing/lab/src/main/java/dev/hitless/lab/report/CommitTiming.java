package dev.hitless.lab.report;

import dev.hitless.checker.history.Event.Expectation;
import dev.hitless.client.Attempt;
import dev.hitless.wire.api.TimeSpent;
import java.util.List;

/**
 * When things happened to one commit, in milliseconds on the run's clock.
 *
 * @param atMs when it was due to be submitted
 * @param answeredMs when it was refused or in force
 * @param inForceMs when it was in force, except at switches that a fault had down or cut off
 * @param everywhereMs when it was in force at those too
 * @param committed whether any answer said so
 */
public record CommitTiming(
    String requestId,
    String label,
    Expectation expectation,
    double atMs,
    double sentMs,
    double answeredMs,
    double inForceMs,
    double everywhereMs,
    double collectedMs,
    boolean committed,
    String tenant,
    List<ClientCall> calls) {

  /**
   * One call of the client that sent the change. Another follows only if its outcome is unknown.
   */
  public record ClientCall(
      double madeMs, double endedMs, List<Attempt> attempts, TimeSpent atControllers) {}

  /** As a time: it didn't happen. As a latency: infinitely late. */
  public static final double NEVER = 1e9;

  boolean expectsCommit() {
    return expectation == Expectation.COMMIT;
  }

  boolean wasSent() {
    return sentMs != NEVER;
  }

  boolean wasInForce() {
    return inForceMs != NEVER;
  }

  boolean wasRefused() {
    return answeredMs != NEVER && !wasInForce();
  }

  double latencyMs() {
    return wasInForce() ? inForceMs - atMs : NEVER;
  }

  double answerLatencyMs() {
    return answeredMs == NEVER ? NEVER : answeredMs - atMs;
  }

  double collectionMs() {
    return collectedMs == NEVER ? NEVER : collectedMs - everywhereMs;
  }
}
