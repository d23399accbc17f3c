package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.FlowDiff;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.core.pipeline.SliceReader;
import dev.hitless.agent.core.pipeline.StagedWriteSplitter;
import dev.hitless.agent.core.tables.InstalledSlice;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.agent.core.tables.PartitionDump;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.policy.TenantNumber;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Cuts the mend of a part into one write for each tenant, which can go in any order. */
record TenantRepairs(InstalledTables tables, int ruleLimit, int capacity) {
  /** Empty if the tenants depend on each other, or if packets may meet what a stranger wrote. */
  Optional<List<StagedWriteSplitter>> slices(PartitionDump reading, FlowDiff diff) {
    if (!reading.unowned().isEmpty()
        || !reading.foreign().isEmpty()
        || hasOddRow(diff.deleted())
        || hasOddRow(diff.replaced())
        || movesAPlace(diff)) {
      return Optional.empty();
    }
    Map<TenantNumber, InstalledSlice> found = tables.driftIn(reading);
    // What is spare while every slice is at the larger of its two sizes.
    int rules = ruleLimit - tables.usage().rules();
    int attachments = capacity - tables.usage().attachments();
    for (var entry : found.entrySet()) {
      rules -= extraRules(entry.getValue(), tables.of(entry.getKey()));
      attachments -= extraAttachments(entry.getValue(), tables.of(entry.getKey()));
    }
    if (found.size() > 1 && (rules < 0 || attachments < 0)) {
      return Optional.empty();
    }
    var deleted = byTenant(diff.deleted());
    var put = byTenant(diff.put());
    var replaced = byTenant(diff.replaced());
    var slices = new ArrayList<StagedWriteSplitter>();
    for (var entry : found.entrySet()) {
      TenantNumber tenant = entry.getKey();
      InstalledSlice now = entry.getValue();
      InstalledSlice wanted = tables.of(tenant);
      slices.add(
          new StagedWriteSplitter(
              tenant,
              new FlowDiff(
                  deleted.getOrDefault(tenant.value(), List.of()),
                  put.getOrDefault(tenant.value(), List.of()),
                  replaced.getOrDefault(tenant.value(), List.of())),
              now.generationBits(),
              wanted.generationBits(),
              Math.max(0, rules + extraRules(wanted, now)),
              Math.max(0, attachments + extraAttachments(wanted, now))));
    }
    return Optional.of(slices);
  }

  private static int extraRules(InstalledSlice one, InstalledSlice other) {
    return Math.max(0, one.usage().rules() - other.usage().rules());
  }

  private static int extraAttachments(InstalledSlice one, InstalledSlice other) {
    return Math.max(0, one.usage().attachments() - other.usage().attachments());
  }

  /** A row without a generation would see every step. */
  private static boolean hasOddRow(List<Flow> flows) {
    return flows.stream()
        .filter(flow -> flow.table() == PipelineLayout.VERSIONS)
        .anyMatch(row -> Integer.bitCount(SliceReader.generationsNamedBy(List.of(row))) != 1);
  }

  private static boolean movesAPlace(FlowDiff diff) {
    var holders = new HashMap<FlowMatch, Long>();
    diff.replaced().stream()
        .filter(flow -> flow.table() == PipelineLayout.ATTACHMENTS)
        .forEach(flow -> holders.put(flow.match(), flow.cookie()));
    return diff.put().stream()
        .filter(flow -> flow.table() == PipelineLayout.ATTACHMENTS)
        .anyMatch(flow -> holders.getOrDefault(flow.match(), flow.cookie()) != flow.cookie());
  }

  private static Map<Integer, List<Flow>> byTenant(List<Flow> flows) {
    return flows.stream()
        .collect(Collectors.groupingBy(flow -> PipelineLayout.tenantOf(flow.cookie())));
  }
}
