package dev.hitless.agent.core.pipeline;

import dev.hitless.agent.core.pipeline.PlacedSlice.Generation;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.policy.Entry;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Stamp;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/** Recovers a tenant's live slice from its flow entries. */
public final class SliceReader {
  private record Row(Version version, Version series, boolean open, int bit, int label) {}

  private record Versioned(Entry entry, int lacking) {}

  private final List<Row> rows = new ArrayList<>();
  private final List<Versioned> entries = new ArrayList<>();
  private Stamp stamp = Stamp.NONE;
  private EntryForm form = EntryForm.EARLIER;

  private SliceReader() {}

  /** Whether the entry takes only packets of the tenant that its cookie names. */
  public static boolean belongsToTenant(Flow flow) {
    var tenant = new TenantNumber(PipelineLayout.tenantOf(flow.cookie()));
    if (tenant.value() <= 0) {
      return false;
    }
    if (FragmentFlows.isTrying(flow)) {
      return FragmentFlows.trying(tenant, true).contains(flow)
          || FragmentFlows.trying(tenant, false).contains(flow);
    } else if (!AttachmentFlows.goesByPlace(flow.table(), flow.match())) {
      return PipelineLayout.TENANT_TABLES.contains(flow.table())
          && PipelineLayout.packetsOf(tenant).includes(flow.match());
    }
    try {
      Flow untracked = TrackerFlows.untracked(flow);
      return AttachmentFlows.isPlainIngress(tenant, untracked)
          || HostFlows.isOneOf(
              tenant, AttachmentFlows.readIngress(flow), MacLearningFlows.withoutCopy(untracked))
          || MacLearningFlows.isOwnEntry(tenant, flow)
          || IngressMark.isMarked(tenant, flow);
    } catch (InvalidPolicyException noSuchPlace) {
      return false;
    }
  }

  /** The bits that the rows among these entries set. */
  public static int generationsNamedBy(List<Flow> flows) {
    return flows.stream()
        .filter(flow -> flow.table() == PipelineLayout.VERSIONS)
        .mapToInt(row -> PipelineLayout.generationsIn(ActionValues.metadata(row)))
        .reduce(0, (one, other) -> one | other);
  }

  /** Empty unless the entries are exactly, no more and no fewer, those of some placement. */
  public static Optional<PlacedSlice> read(TenantNumber tenant, List<Flow> flows) {
    return nearestTo(flows).filter(found -> yields(tenant, found, flows));
  }

  /**
   * The attachments that packets meet among entries which make up no placement, in rows that have
   * no rules. Without a row, it is one row of all that are delivered to.
   */
  public static LiveSlice attachmentsAmong(List<Flow> flows) {
    var reader = new SliceReader();
    for (Flow flow : flows) {
      if (flow.table() != PipelineLayout.RULES) {
        reader.takeIfReadable(flow);
      }
    }
    var rows = reader.rows;
    if (rows.isEmpty()) {
      rows.add(new Row(Version.NONE, Version.NONE, true, 0, 0));
    }
    rows.sort(Comparator.comparing(Row::version));
    return new LiveSlice(
        rows.stream()
            .map(
                row ->
                    new LiveSlice.Row(
                        row.version(), reader.generationOf(row).slice(), row.series()))
            .toList(),
        rows.getLast().open(),
        reader.stamp);
  }

  private void takeIfReadable(Flow flow) {
    try {
      take(flow);
    } catch (InvalidPolicyException unreadable) {
      // It is another program's, and says nothing of the entries beside it.
    }
  }

  private static Optional<PlacedSlice> nearestTo(List<Flow> flows) {
    var reader = new SliceReader();
    try {
      flows.forEach(reader::take);
    } catch (InvalidPolicyException unreadable) {
      return Optional.empty();
    }
    return reader.placement(TrackerFlows.zoneAmong(flows), flows);
  }

  /** Keeps no second copy, since a slice can have hundreds of thousands of flows. */
  private static boolean yields(TenantNumber tenant, PlacedSlice placement, List<Flow> flows) {
    var unexplained = new HashSet<>(flows);
    var missing = new ArrayList<Flow>();
    SliceFlows.forEach(
        tenant,
        placement,
        flow -> {
          if (!unexplained.remove(flow)) {
            missing.add(flow);
          }
        });
    return unexplained.isEmpty() && missing.isEmpty();
  }

  private void take(Flow flow) {
    int lacking = PipelineLayout.generationsIn(flow.match().mask(Field.METADATA));
    EntryForm shown =
        MacLearningFlows.deliversInCurrentForm(flow)
            ? EntryForm.CURRENT
            : TrackerFlows.formOf(flow);
    form = shown.compareTo(form) > 0 ? shown : form;
    switch (flow.table()) {
      case PipelineLayout.RULES -> entries.add(new Versioned(RuleFlows.read(flow), lacking));
      case PipelineLayout.DELIVERY ->
          entries.add(new Versioned(AttachmentFlows.readDelivery(flow), lacking));
      case PipelineLayout.VERSIONS -> rows.add(rowOf(flow));
      case PipelineLayout.STAMPS ->
          stamp = PipelineLayout.stampIn(ActionValues.field(flow, Field.ETH_SRC, 0));
      default -> {} // Ingress entries follow from the others.
    }
  }

  private static Row rowOf(Flow flow) {
    long metadata = ActionValues.metadata(flow);
    Stamp matched = PipelineLayout.stampIn(flow.match().value(Field.ETH_SRC));
    int priority = flow.priority();
    return new Row(
        priority == SliceFlows.EXACT_ROW_PRIORITY
            ? matched.version()
            : new Version(PipelineLayout.floorIn(metadata)),
        priority == SliceFlows.SERIES_ROW_PRIORITY ? matched.series() : Version.NONE,
        priority == SliceFlows.OPEN_ROW_PRIORITY,
        PipelineLayout.generationsIn(metadata),
        PipelineLayout.labelIn(flow.cookie()));
  }

  private Optional<PlacedSlice> placement(int zone, List<Flow> flows) {
    if (rows.isEmpty() || rows.size() > LiveSlice.MAX_ROWS) {
      return Optional.empty();
    }
    rows.sort(Comparator.comparing(Row::version));
    var generations = new LinkedHashMap<Integer, Generation>();
    var liveRows = new ArrayList<LiveSlice.Row>(rows.size());
    for (Row row : rows) {
      Slice slice = generations.computeIfAbsent(row.bit(), _ -> generationOf(row)).slice();
      boolean drops = row.label() == 0 && !row.series().equals(Version.NONE);
      if (Integer.bitCount(row.bit()) != 1 || (slice.isEmpty() && !drops)) {
        return Optional.empty();
      }
      liveRows.add(new LiveSlice.Row(row.version(), slice, row.series()));
    }
    var live = new LiveSlice(List.copyOf(liveRows), rows.getLast().open(), stamp);
    boolean drops =
        zone != TrackerFlows.NO_ZONE && flows.stream().anyMatch(TrackerFlows::missesFragments);
    var placed = new PlacedSlice(live, List.copyOf(generations.values()), zone, drops).inForm(form);
    int unused = ~placed.bits();
    return Optional.of(
        placed.hidingOldEntries(entries.stream().anyMatch(each -> (each.lacking() & unused) != 0)));
  }

  private Generation generationOf(Row row) {
    var seen = new ArrayList<Entry>(entries.size());
    for (Versioned versioned : entries) {
      if ((versioned.lacking() & row.bit()) == 0) {
        seen.add(versioned.entry());
      }
    }
    return new Generation(Slice.of(seen), row.bit(), row.label());
  }
}
