package dev.hitless.agent.core.tables;

import dev.hitless.agent.core.pipeline.TrackerFlows;
import dev.hitless.policy.TenantNumber;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which tenant has which zone of the switch's connection tracker. Their entries say so. */
public final class Zones {
  // Other programs on the machine number theirs from the bottom or from the top.
  private static final int FIRST = 32_768;
  private static final int COUNT = 30_000;

  public record Use(int zone, TenantNumber tenant) {}

  private final SortedMap<Integer, TenantNumber> owners = new TreeMap<>();

  /** Their last owners' cached flows may still commit into these. */
  private final SortedMap<Integer, TenantNumber> released = new TreeMap<>();

  /** Other bridges of the same tracker were found to have these. */
  private final Set<Integer> foreign = new HashSet<>();

  public boolean anyInUse() {
    return !owners.isEmpty();
  }

  /** Those that no other bridge may take. */
  public List<Use> held() {
    return Stream.concat(owners.entrySet().stream(), released.entrySet().stream())
        .map(each -> new Use(each.getKey(), each.getValue()))
        .toList();
  }

  public List<TenantNumber> tenants() {
    return List.copyOf(owners.values());
  }

  /** The one that the tenant holds, or else a free one. Empty if there is none. */
  public OptionalInt findFor(TenantNumber tenant, int held) {
    return tenant.equals(owners.get(held)) && !foreign.contains(held)
        ? OptionalInt.of(held)
        : IntStream.range(0, COUNT)
            .map(step -> FIRST + (tenant.value() % COUNT + step) % COUNT)
            .filter(zone -> !owners.containsKey(zone))
            .filter(
                zone ->
                    !foreign.contains(zone) && released.getOrDefault(zone, tenant).equals(tenant))
            .findFirst();
  }

  public void avoid(Set<Integer> otherBridges) {
    foreign.addAll(otherBridges);
  }

  public boolean isForeign(int zone) {
    return foreign.contains(zone);
  }

  /** Says whether fewer are {@link #held} now. */
  public boolean forgetUnused(Predicate<TenantNumber> isRevisedInCache) {
    foreign.retainAll(owners.keySet());
    return released.values().removeIf(isRevisedInCache);
  }

  void replace(TenantNumber tenant, int old, int next) {
    if (old != next && owners.remove(old, tenant)) {
      released.put(old, tenant);
    }
    if (next != TrackerFlows.NO_ZONE) {
      owners.put(next, tenant);
      released.remove(next);
    }
  }
}
