package dev.hitless.controller.core.cluster;

import dev.hitless.policy.TenantId;
import dev.hitless.policy.Version;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * When this replica learnt that every edge had left a version, whoever owns the tenant. A new owner
 * counts the grace period from then, on its own stopwatch, so it trusts no clock.
 */
public final class FlipTimes {
  /** Longer than the usual grace period. A longer one only ends later than it could. */
  private static final long KEPT_MS = 15_000;

  private record Flip(TenantId tenant, Version from, Version to, long atMs) {}

  private final Deque<Flip> all = new ArrayDeque<>();
  private final Map<TenantId, Deque<Flip>> byTenant = new HashMap<>();

  /** No flip that was learnt of later is missing. */
  private long completeSinceMs;

  /** The ledger has changed other than by the records that {@link #add} is told of. */
  void reset(long nowMs) {
    all.clear();
    byTenant.clear();
    completeSinceMs = nowMs;
  }

  void add(TenantId tenant, Version from, Version to, long nowMs) {
    var flip = new Flip(tenant, from, to, nowMs);
    all.add(flip);
    byTenant.computeIfAbsent(tenant, _ -> new ArrayDeque<>(1)).add(flip);
    while (all.getFirst().atMs() < nowMs - KEPT_MS) {
      Flip oldest = all.remove();
      completeSinceMs = oldest.atMs();
      byTenant.computeIfPresent(
          oldest.tenant(),
          (_, flips) -> {
            flips.remove();
            return flips.isEmpty() ? null : flips;
          });
    }
  }

  /** No edge has stamped it since. The ledger must have a later version in force. */
  public long leftByMs(TenantId tenant, Version version) {
    for (Flip flip : byTenant.getOrDefault(tenant, new ArrayDeque<>(0))) {
      if (!version.isBefore(flip.from()) && version.isBefore(flip.to())) {
        return flip.atMs();
      }
    }
    return completeSinceMs;
  }
}
