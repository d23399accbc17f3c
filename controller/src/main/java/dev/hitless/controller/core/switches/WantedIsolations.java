package dev.hitless.controller.core.switches;

import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The silent switches that callers here have asked to go on without, and for which tenants. */
public final class WantedIsolations {
  private final SortedMap<SwitchId, Map<TenantId, Long>> untilMs = new TreeMap<>();

  public void add(SwitchId id, TenantId tenant, long deadlineMs) {
    untilMs.computeIfAbsent(id, _ -> new HashMap<>()).merge(tenant, deadlineMs, Math::max);
  }

  /** Forgets the other switches, and the callers whose time is up. */
  public void retain(Predicate<SwitchId> isStillWanted, long nowMs) {
    untilMs.values().forEach(byTenant -> byTenant.values().removeIf(until -> nowMs >= until));
    untilMs
        .entrySet()
        .removeIf(each -> each.getValue().isEmpty() || !isStillWanted.test(each.getKey()));
  }

  /** A live view, in order. */
  public Set<SwitchId> switches() {
    return untilMs.keySet();
  }

  public Set<TenantId> tenantsAsking(SwitchId id) {
    return untilMs.getOrDefault(id, Map.of()).keySet();
  }
}
