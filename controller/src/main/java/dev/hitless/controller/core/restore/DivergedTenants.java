package dev.hitless.controller.core.restore;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.protocol.DigestKeys;
import dev.hitless.wire.agent.ListSlices;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.SliceList;
import dev.hitless.wire.agent.StampName;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Which tenants the trusted switches hold otherwise than the ledger says, and what they stamp. */
final class DivergedTenants {
  private final Ledger ledger;
  private final SortedMap<TenantNumber, SortedSet<SwitchId>> differing = new TreeMap<>();
  private final Map<TenantNumber, SortedMap<Version, StampName>> stamped = new HashMap<>();

  DivergedTenants(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Asks for all slices on that switch. */
  static Order.Builder listing(Ledger ledger, SwitchId id) {
    int shardCount = ledger.ownership().shardCount();
    return Order.newBuilder()
        .setListSlices(
            ListSlices.newBuilder()
                .setShardCount(shardCount)
                .addAllShards(IntStream.range(0, shardCount).boxed().toList())
                .setDigestKey(DigestKeys.write(ledger.digestKey(id))));
  }

  void add(SwitchId id, SliceList list) {
    var missing = new TreeSet<>(ledger.tenantsOn(id));
    int count =
        Math.min(list.getTenantsCount(), Math.min(list.getDigestsCount(), list.getStampsCount()));
    for (int i = 0; i < count; i++) {
      var number = new TenantNumber(list.getTenants(i));
      missing.remove(number);
      long expected = ledger.digest(id, number);
      if (number.value() > 0 && expected != list.getDigests(i)) {
        switchesOf(number).add(id);
      }
      var version = new Version(list.getStamps(i).getVersion());
      if (Version.NONE.isBefore(version) && version.isBefore(ledger.skippedToVersion())) {
        stamped.computeIfAbsent(number, _ -> new TreeMap<>()).put(version, list.getStamps(i));
      }
    }
    missing.forEach(number -> switchesOf(number).add(id));
  }

  private SortedSet<SwitchId> switchesOf(TenantNumber tenant) {
    return differing.computeIfAbsent(tenant, _ -> new TreeSet<>());
  }

  /**
   * The tenants that must go back. One that was unfinished, or is on a distrusted switch, may
   * differ in ways that the listings don't show. All others are left alone.
   */
  List<TenantNumber> tenants() {
    var tenants = new TreeSet<>(differing.keySet());
    ledger.unfinishedTenants().forEach(tenant -> tenants.add(tenant.number()));
    for (Fabric.Switch each : ledger.fabric().switches()) {
      if (ledger.distrusts(each.id())) {
        tenants.addAll(ledger.tenantsOn(each.id()));
      }
    }
    return List.copyOf(tenants);
  }

  /** The trusted switches that hold something of the tenant, or should. */
  SortedSet<SwitchId> switchesToWrite(TenantNumber number) {
    var switches = new TreeSet<>(differing.getOrDefault(number, Collections.emptySortedSet()));
    ledger.tenant(number).ifPresent(tenant -> switches.addAll(tenant.committed().switches()));
    ledger.tenant(number).ifPresent(tenant -> switches.addAll(tenant.untidy()));
    switches.removeIf(ledger::distrusts);
    return switches;
  }

  /** The stamps from before the restore that packets still carry, or the latest that fit. */
  List<StampName> stampsToKeep(TenantNumber number) {
    Collection<StampName> stamps =
        stamped.getOrDefault(number, Collections.emptySortedMap()).values();
    return stamps.stream().skip(Math.max(0, stamps.size() - (LiveSlice.MAX_ROWS - 1))).toList();
  }
}
