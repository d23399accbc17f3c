package dev.hitless.controller.server.stream;

import dev.hitless.policy.SwitchId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits how often one switch's agents may have their hardware judged, on all their streams
 * together. Each time may cost a read of the ledger, a record, and a search at every controller.
 */
final class ClaimRateLimit {
  static final int MAX_BURST = 50;
  private static final int MIN_PRUNED = 10_000;
  private static final long PERIOD_NANOS = Duration.ofMillis(50).toNanos();

  /**
   * When each switch's claims so far will have been paid off. A hub can make up names, so those
   * that owe nothing are forgotten.
   */
  private final Map<SwitchId, Long> paidNanos = new HashMap<>();

  private int pruneAbove = MIN_PRUNED;

  synchronized boolean allows(SwitchId id, long nowNanos) {
    if (paidNanos.size() > pruneAbove) {
      paidNanos.values().removeIf(paid -> paid - nowNanos < 0);
      pruneAbove = Math.max(MIN_PRUNED, 2 * paidNanos.size());
    }
    long owedNanos = Math.max(0, paidNanos.getOrDefault(id, nowNanos) - nowNanos) + PERIOD_NANOS;
    if (owedNanos > MAX_BURST * PERIOD_NANOS) {
      return false;
    }
    paidNanos.put(id, nowNanos + owedNanos);
    return true;
  }
}
