package dev.hitless.controller.core.switches;

import dev.hitless.policy.TenantId;
import java.util.HashMap;
import java.util.Map;

/**
 * How long this controller's rounds of writes take, for comparing it with the others. Each tenant
 * counts once, since one that is busy, wide or on a slow switch would be as slow at any owner.
 */
public final class RoundTimes {
  private static final long PERIOD_MS = 500;
  private static final long LONGEST_PERIOD_MS = 2_000;
  private static final int FEWEST_TENANTS = 8;
  private static final int MOST_TENANTS = 256;

  private final Map<TenantId, Long> quickestMs = new HashMap<>();
  private long begunMs;
  private long medianMs;

  /** The last switch has confirmed what was sent at {@code sentMs}. */
  public void onRound(TenantId tenant, long sentMs, long nowMs) {
    if (quickestMs.size() < MOST_TENANTS) {
      quickestMs.merge(tenant, Math.max(1, nowMs - sentMs), Math::min);
    }
  }

  /** After each batch. */
  public void advanceTo(long nowMs) {
    boolean areEnough = quickestMs.size() >= FEWEST_TENANTS;
    if (nowMs - begunMs >= (areEnough ? PERIOD_MS : LONGEST_PERIOD_MS)) {
      long[] sorted = quickestMs.values().stream().mapToLong(ms -> ms).sorted().toArray();
      medianMs = areEnough ? sorted[(sorted.length - 1) / 2] : 0;
      quickestMs.clear();
      begunMs = nowMs;
    }
  }

  /** Of the last period. 0 if too few tenants wrote in it. */
  public long medianMs() {
    return medianMs;
  }
}
