package dev.hitless.agent.core.pipeline;

import dev.hitless.agent.core.pipeline.PlacedSlice.Generation;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.GotoTable;
import dev.hitless.openflow.flow.FlowAction.SetField;
import dev.hitless.openflow.flow.FlowAction.WriteMetadata;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Entry;
import dev.hitless.policy.Generations;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Stamp;
import dev.hitless.policy.TenantNumber;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** The flow entries of one tenant on one switch. */
public final class SliceFlows {
  static final int STAMP_PRIORITY = 1;
  static final int OPEN_ROW_PRIORITY = 1;
  static final int SERIES_ROW_PRIORITY = 2;
  static final int EXACT_ROW_PRIORITY = 3;

  private SliceFlows() {}

  public static List<Flow> of(TenantNumber tenant, PlacedSlice placement) {
    var flows = new ArrayList<Flow>();
    forEach(tenant, placement, flows::add);
    return flows;
  }

  static void forEach(TenantNumber tenant, PlacedSlice placement, Consumer<Flow> sink) {
    Consumer<Flow> flows = finishing(placement, sink);
    addEntries(flows, tenant, byLacking(Generation::slice, placement), Map.of());
    addRows(flows, tenant, placement);
    addEdge(flows, tenant, placement, Slice.EMPTY);
  }

  private static Consumer<Flow> finishing(PlacedSlice placement, Consumer<Flow> sink) {
    return TrackerFlows.inZone(
        placement,
        placement.form() == EntryForm.EARLIER
            ? sink
            : flow -> sink.accept(MacLearningFlows.inCurrentForm(flow)));
  }

  /**
   * What turns one placement into the next. An entry that every generation of both has is the same
   * flow in both, so it is set aside while still packed, and the cost follows the change.
   */
  public static FlowDiff between(TenantNumber tenant, PlacedSlice before, PlacedSlice after) {
    if (before.zone() != after.zone()
        || (after.zone() != TrackerFlows.NO_ZONE && before.hasIpv6Rules() != after.hasIpv6Rules())
        || (before.form() == EntryForm.EARLIER) != (after.form() == EntryForm.EARLIER)
        || (before.form() == EntryForm.PASSING_FRAGMENTS)
            != (after.form() == EntryForm.PASSING_FRAGMENTS)
        || before.dropsFragments() != after.dropsFragments()) {
      return FlowDiff.between(of(tenant, before), of(tenant, after));
    }
    boolean sameEntries =
        before.generations().equals(after.generations())
            && before.hidesOldEntries() == after.hidesOldEntries();
    var old = new ArrayList<Flow>();
    var fresh = new ArrayList<Flow>();
    Consumer<Flow> toOld = finishing(before, old::add);
    Consumer<Flow> toFresh = finishing(after, fresh::add);
    if (sameEntries && isOnlyFlip(before.live(), after.live())) {
      toFresh.accept(stamp(tenant, after.live().stamp()));
      return new FlowDiff(List.of(), fresh, List.of());
    }
    if (!sameEntries) {
      Function<Generation, Slice> varying = varyingPartsOf(before, after);
      if (before.hidesOldEntries() && after.hidesOldEntries()) {
        varying = withoutLastingOldEntries(varying, before.generations(), after.generations());
      }
      Map<Integer, Slice> had = byLacking(varying, before);
      Map<Integer, Slice> has = byLacking(varying, after);
      addEntries(toOld, tenant, had, has);
      addEntries(toFresh, tenant, has, had);
    }
    Slice admittedAlike = admittedAlikeBy(stampedIn(before), stampedIn(after));
    addRows(toOld, tenant, before);
    addEdge(toOld, tenant, before, admittedAlike);
    addRows(toFresh, tenant, after);
    addEdge(toFresh, tenant, after, admittedAlike);
    return FlowDiff.between(old, fresh);
  }

  private static Slice stampedIn(PlacedSlice placement) {
    Stamp stamp = placement.live().stamp();
    return stamp.isNone() ? Slice.EMPTY : placement.live().at(stamp.version());
  }

  /** The attachments that have the same entries whichever of the two is stamped. */
  private static Slice admittedAlikeBy(Slice one, Slice other) {
    if (one.attachmentCount() == 0 || one.hasIpv6Rules() != other.hasIpv6Rules()) {
      return Slice.EMPTY;
    }
    Slice own = one.attachmentsAlone();
    return own.minus(own.minus(other));
  }

  /** Most writes are this one: a new stamp at an edge where nothing else changes. */
  private static boolean isOnlyFlip(LiveSlice before, LiveSlice after) {
    return !before.stamp().isNone()
        && before.stamp().version().isBefore(after.stamp().version())
        && before.openEnded() == after.openEnded()
        && before.rows().equals(after.rows())
        && before.at(before.stamp().version()).equals(after.at(after.stamp().version()));
  }

  private static Flow stamp(TenantNumber tenant, Stamp stamp) {
    List<FlowAction> actions =
        List.of(
            new SetField(Field.ETH_SRC, PipelineLayout.source(stamp)),
            new GotoTable(PipelineLayout.VERSIONS));
    return new Flow(
        PipelineLayout.STAMPS,
        STAMP_PRIORITY,
        PipelineLayout.cookie(tenant),
        PipelineLayout.packetsOf(tenant),
        actions);
  }

  /** Of a generation of either, the entries that some other one lacks. */
  private static Function<Generation, Slice> varyingPartsOf(PlacedSlice before, PlacedSlice after) {
    if (before.live().isAbsent() || after.live().isAbsent()) {
      return Generation::slice;
    }
    var all = new ArrayList<Slice>();
    for (PlacedSlice placement : List.of(before, after)) {
      for (Generation generation : placement.generations()) {
        if (!all.contains(generation.slice())) {
          all.add(generation.slice());
        }
      }
    }
    List<Slice> parts = Generations.varyingParts(all);
    return generation -> parts.get(all.indexOf(generation.slice()));
  }

  /**
   * An entry that is old in both is the same flow, unless a generation that has it comes or goes.
   */
  private static Function<Generation, Slice> withoutLastingOldEntries(
      Function<Generation, Slice> parts, List<Generation> before, List<Generation> after) {
    List<Slice> moving =
        Stream.concat(before.stream(), after.stream())
            .filter(each -> !isOlderOne(each, before) || !isOlderOne(each, after))
            .map(parts)
            .toList();
    return parts.andThen(part -> part.minus(Generations.without(part, moving)));
  }

  private static boolean isOlderOne(Generation generation, List<Generation> all) {
    return all.subList(0, all.size() - 1).contains(generation);
  }

  /** The entries, each once and the oldest first, by the bits that their flows must not match. */
  private static Map<Integer, Slice> byLacking(
      Function<Generation, Slice> entriesOf, PlacedSlice placement) {
    List<Generation> generations = placement.generations();
    int unused = placement.hidesOldEntries() ? ~placement.bits() : 0;
    List<Slice> varying = generations.stream().map(entriesOf).toList();
    // Only an entry that some step deletes can come back, or be lacked by a later generation.
    var deleted = new ArrayList<Slice>();
    for (int i = 1; i < generations.size(); i++) {
      deleted.add(varying.get(i - 1).minus(varying.get(i)));
    }
    var all = new LinkedHashMap<Integer, Slice>();
    int earlierBits = 0;
    for (int i = 0; i < generations.size(); i++) {
      Slice put = i == 0 ? varying.getFirst() : varying.get(i).minus(varying.get(i - 1));
      Slice born = Generations.without(put, deleted.subList(0, i));
      Slice lasting = Generations.without(born, deleted.subList(i, deleted.size()));
      all.put(earlierBits, lasting);
      Map<Integer, Slice> parts = Map.of(earlierBits, born.minus(lasting));
      for (int later = i + 1; later < generations.size() && lasting.size() < born.size(); later++) {
        int bits = generations.get(later).bit() | (later == generations.size() - 1 ? unused : 0);
        parts = split(parts, varying.get(later), bits);
      }
      parts.forEach(all::putIfAbsent);
      earlierBits |= generations.get(i).bit();
    }
    return all;
  }

  /** The entries that a generation lacks get those bits too. */
  private static Map<Integer, Slice> split(Map<Integer, Slice> parts, Slice generation, int bits) {
    var split = new LinkedHashMap<Integer, Slice>();
    parts.forEach(
        (lacking, part) -> {
          Slice gone = part.minus(generation);
          if (gone.size() < part.size()) {
            split.put(lacking, part.minus(gone));
          }
          if (!gone.isEmpty()) {
            split.put(lacking | bits, gone);
          }
        });
    return split;
  }

  private static void addEntries(
      Consumer<Flow> flows,
      TenantNumber tenant,
      Map<Integer, Slice> byLacking,
      Map<Integer, Slice> leftOut) {
    byLacking.forEach(
        (lacking, entries) -> {
          for (Entry entry : entries.minus(leftOut.getOrDefault(lacking, Slice.EMPTY))) {
            flows.accept(flowOf(tenant, entry, lacking));
          }
        });
  }

  private static Flow flowOf(TenantNumber tenant, Entry entry, int lacking) {
    return switch (entry) {
      case Rule rule -> RuleFlows.write(tenant, rule, lacking);
      case Attachment attachment -> AttachmentFlows.delivery(tenant, attachment, lacking);
    };
  }

  private static void addRows(Consumer<Flow> flows, TenantNumber tenant, PlacedSlice placement) {
    LiveSlice live = placement.live();
    for (LiveSlice.Row row : live.rows()) {
      int version = row.version().value();
      Generation placed = placement.find(row.slice()).orElseThrow();
      long cookie = PipelineLayout.rowCookie(tenant, placed.label());
      long generation = PipelineLayout.generationMetadata(placed.bit());
      FlowMatch packets = PipelineLayout.packetsOf(tenant);
      List<FlowAction> toFloor =
          onTo(PipelineLayout.FLOOR, generation | PipelineLayout.floorMetadata(version));
      if (live.isOpenEnded(row)) {
        flows.accept(
            new Flow(PipelineLayout.VERSIONS, OPEN_ROW_PRIORITY, cookie, packets, toFloor));
      } else if (row.servesSeries()) {
        long series =
            PipelineLayout.source(Stamp.firstOf(row.series())) & PipelineLayout.SERIES_MASK;
        FlowMatch ofSeries = packets.with(Field.ETH_SRC, series, PipelineLayout.SERIES_MASK);
        flows.accept(
            new Flow(PipelineLayout.VERSIONS, SERIES_ROW_PRIORITY, cookie, ofSeries, toFloor));
      } else {
        FlowMatch ofVersion = packets.with(Field.ETH_SRC, version, PipelineLayout.VERSION_MASK);
        List<FlowAction> toRules = onTo(PipelineLayout.RULES, generation);
        flows.accept(
            new Flow(PipelineLayout.VERSIONS, EXACT_ROW_PRIORITY, cookie, ofVersion, toRules));
      }
    }
  }

  private static List<FlowAction> onTo(int table, long metadata) {
    return List.of(new WriteMetadata(metadata, -1L), new GotoTable(table));
  }

  private static void addEdge(
      Consumer<Flow> flows, TenantNumber tenant, PlacedSlice placement, Slice leftOut) {
    Stamp stamp = placement.live().stamp();
    Slice stamped = stampedIn(placement);
    if (!stamp.isNone()) {
      flows.accept(stamp(tenant, stamp));
    }
    if (placement.form() == EntryForm.PASSING_FRAGMENTS) {
      FragmentFlows.trying(tenant, FragmentFlows.mayPassUntracked(stamped)).forEach(flows);
    }
    var places = new HashSet<Integer>();
    boolean hasIpv6 = stamped.hasIpv6Rules();
    for (Attachment attachment : stamped.attachmentsAlone().minus(leftOut).attachments()) {
      AttachmentFlows.admitting(tenant, attachment).forEach(flows);
      if (hasIpv6 && attachment.addressing().isNone()) {
        flows.accept(new Ipv6HostFlows(tenant, attachment).admittingAll());
      }
    }
    List<Attachment> all = placement.attachments();
    stamped.attachments().forEach(attachment -> places.add(attachment.place()));
    for (Attachment attachment : all) {
      if (places.add(attachment.place())) {
        flows.accept(AttachmentFlows.ingress(tenant, attachment, false));
      }
    }
    if (placement.form() != EntryForm.EARLIER) {
      all.stream()
          .filter(each -> each.addressing().learnsMac())
          .flatMap(at -> MacLearningFlows.takingDelivered(tenant, at).stream())
          .distinct()
          .forEach(flows);
    }
  }
}
