package dev.hitless.agent.core.tables;

import dev.hitless.agent.core.pipeline.TrackerFlows;
import dev.hitless.policy.TenantNumber;
import java.util.List;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Which tenant has which zone of the switch's connection tracker. Their entries say so. */
public final class Zones {
  // Other programs on the machine number theirs from the bottom or from the top.
  private static final int FIRST = 32_768;
  private static final int COUNT = 30_000;

  private final SortedMap<Integer, TenantNumber> owners = new TreeMap<>();

  public boolean anyInUse() {
    return !owners.isEmpty();
  }

  public List<Integer> inUse() {
    return List.copyOf(owners.keySet());
  }

  public List<TenantNumber> tenants() {
    return List.copyOf(owners.values());
  }

  /** The one that the tenant holds, or else a free one. Empty if there is none. */
  public OptionalInt findFor(TenantNumber tenant, int held) {
    return tenant.equals(owners.get(held))
        ? OptionalInt.of(held)
        : IntStream.range(0, COUNT)
            .map(step -> FIRST + (tenant.value() % COUNT + step) % COUNT)
            .filter(zone -> !owners.containsKey(zone))
            .findFirst();
  }

  void replace(TenantNumber tenant, int old, int next) {
    owners.remove(old, tenant);
    if (next != TrackerFlows.NO_ZONE) {
      owners.put(next, tenant);
    }
  }
}
