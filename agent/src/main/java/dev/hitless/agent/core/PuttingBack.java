package dev.hitless.agent.core;

import dev.hitless.agent.pipeline.FlowDiff;
import dev.hitless.agent.pipeline.Layout;
import dev.hitless.agent.pipeline.SliceReader;
import dev.hitless.agent.pipeline.Staging;
import dev.hitless.agent.tables.Holding;
import dev.hitless.agent.tables.Reading;
import dev.hitless.agent.tables.Tables;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.Match;
import dev.hitless.policy.TenantNumber;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;

/**
 * Cuts the mend of a part into one write for each tenant, which can go in any order.
 *
 * @param marks whether ingress entries may be marked
 */
record PuttingBack(Tables tables, int ruleLimit, int capacity, boolean marks) {
  /** Empty if the tenants depend on each other, or if packets may meet what a stranger wrote. */
  Optional<List<Staging>> slices(Reading reading, FlowDiff diff) {
    if (!reading.unowned().isEmpty()
        || !reading.foreign().isEmpty()
        || hasOddRow(diff.deleted())
        || hasOddRow(diff.replaced())
        || movesAPlace(diff)) {
      return Optional.empty();
    }
    Map<TenantNumber, Holding> found = tables.driftIn(reading);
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
    var slices = new ArrayList<Staging>();
    for (var entry : found.entrySet()) {
      TenantNumber tenant = entry.getKey();
      Holding now = entry.getValue();
      Holding wanted = tables.of(tenant);
      slices.add(
          new Staging(
              tenant,
              new FlowDiff(
                  deleted.getOrDefault(tenant.value(), List.of()),
                  put.getOrDefault(tenant.value(), List.of()),
                  replaced.getOrDefault(tenant.value(), List.of())),
              now.generationBits(),
              wanted.generationBits(),
              Math.max(0, rules + extraRules(wanted, now)),
              marks
                  ? OptionalInt.of(Math.max(0, attachments + extraAttachments(wanted, now)))
                  : OptionalInt.empty()));
    }
    return Optional.of(slices);
  }

  private static int extraRules(Holding one, Holding other) {
    return Math.max(0, one.usage().rules() - other.usage().rules());
  }

  private static int extraAttachments(Holding one, Holding other) {
    return Math.max(0, one.usage().attachments() - other.usage().attachments());
  }

  /** A row without a generation would see every step. */
  private static boolean hasOddRow(List<Flow> flows) {
    return flows.stream()
        .filter(flow -> flow.table() == Layout.VERSIONS)
        .anyMatch(row -> Integer.bitCount(SliceReader.generationsNamedBy(List.of(row))) != 1);
  }

  private static boolean movesAPlace(FlowDiff diff) {
    var holders = new HashMap<Match, Long>();
    diff.replaced().stream()
        .filter(flow -> flow.table() == Layout.ATTACHMENTS)
        .forEach(flow -> holders.put(flow.match(), flow.cookie()));
    return diff.put().stream()
        .filter(flow -> flow.table() == Layout.ATTACHMENTS)
        .anyMatch(flow -> holders.getOrDefault(flow.match(), flow.cookie()) != flow.cookie());
  }

  private static Map<Integer, List<Flow>> byTenant(List<Flow> flows) {
    return flows.stream().collect(Collectors.groupingBy(flow -> Layout.tenantOf(flow.cookie())));
  }
}
