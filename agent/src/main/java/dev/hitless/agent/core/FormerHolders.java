package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.FlowDiff;
import dev.hitless.agent.core.pipeline.FormerHolderEntries;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.core.pipeline.TrackerFlows;
import dev.hitless.agent.core.tables.InstalledSlice;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.TenantNumber;
import dev.hitless.wire.agent.TakenAddresses;
import dev.hitless.wire.agent.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The {@link FormerHolderEntries} that each tenant's last write has asked for. */
final class FormerHolders {
  /** Of all tenants together, so that they leave their table room for the other fixtures. */
  private static final int MAX_ENTRIES = 16_384;

  private final Map<Integer, List<Flow>> byTenant = new TreeMap<>();

  /** These are the fixtures that an agent has found, or remembers. */
  void recall(List<Flow> fixtures) {
    byTenant.clear();
    for (Flow flow : fixtures) {
      if (FormerHolderEntries.isAt(flow)) {
        int tenant = PipelineLayout.tenantMatchedBy(flow.match());
        byTenant.computeIfAbsent(tenant, _ -> new ArrayList<>()).add(flow);
      }
    }
  }

  /** Those fixtures, with these in place of any others. */
  List<Flow> addTo(List<Flow> fixtures) {
    var all = new ArrayList<>(fixtures);
    all.removeIf(FormerHolderEntries::isAt);
    byTenant.values().forEach(all::addAll);
    return all;
  }

  List<Flow> of(int tenant) {
    return byTenant.getOrDefault(tenant, List.of());
  }

  /** Those that the write's tenant needs once the switch holds that slice. */
  List<Flow> after(Write write, InstalledSlice next) {
    if (write.getTakenCount() == 0 || next.zone() == TrackerFlows.NO_ZONE) {
      return List.of();
    }
    int others =
        byTenant.values().stream().mapToInt(List::size).sum() - of(write.getTenant()).size();
    var tenant = new TenantNumber(write.getTenant());
    return write.getTakenList().stream()
        .filter(each -> each.getVersion() <= next.live().stamp().version().value())
        .flatMap(each -> entriesFor(tenant, each))
        .distinct()
        .limit(Math.max(0, MAX_ENTRIES - others))
        .toList();
  }

  private static Stream<Flow> entriesFor(TenantNumber tenant, TakenAddresses taken) {
    return taken.getDisplacedList().stream()
        .map(Prefix::parse)
        .flatMap(address -> FormerHolderEntries.of(tenant, address, taken.getVersion()).stream());
  }

  /** Returns what that changes on the switch. */
  FlowDiff set(int tenant, List<Flow> entries) {
    FlowDiff diff = FlowDiff.between(of(tenant), entries);
    byTenant.compute(tenant, (_, _) -> entries.isEmpty() ? null : entries);
    return diff;
  }
}
