package dev.hitless.controller.core.rollout;

import dev.hitless.policy.TenantId;
import java.util.LinkedHashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Tenants by the times at which their rollouts are due. One may be here for a time that is off. */
final class WakeUps {
  private final NavigableMap<Long, Set<TenantId>> byTimeMs = new TreeMap<>();
  private final long everyMs;
  private long nextMs;

  /** Those that fall due within that time of each other are woken together. */
  WakeUps(long everyMs) {
    this.everyMs = everyMs;
  }

  void add(TenantId id, long dueMs) {
    if (dueMs != Long.MAX_VALUE) {
      byTimeMs.computeIfAbsent(dueMs, _ -> new LinkedHashSet<>()).add(id);
    }
  }

  void takeDue(long nowMs, Consumer<TenantId> wake) {
    if (nowMs >= nextMs) {
      nextMs = nowMs + everyMs;
      while (!byTimeMs.isEmpty() && byTimeMs.firstKey() <= nowMs) {
        byTimeMs.pollFirstEntry().getValue().forEach(wake);
      }
    }
  }
}
