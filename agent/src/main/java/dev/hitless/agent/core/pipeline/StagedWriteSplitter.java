package dev.hitless.agent.core.pipeline;

import dev.hitless.agent.core.pipeline.BundlePlan.Change;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.TenantNumber;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Spreads one tenant's large write over several bundles, of which packets notice only one.
 *
 * <p>The first bundles make the rule table serve the generations of both the old rows and the new.
 * One bundle then changes the rows, and all else. The last take out what only the old rows saw. An
 * agent that finds the tables in between takes the slice for damaged, and has it written again.
 *
 * <p>Many attachments are spread too: their delivery entries like rules, and their ingress entries
 * under an {@link IngressMark}.
 *
 * @param oldBits the generations that the rows name before the write
 * @param newBits those that they name afterwards
 * @param room how many more rules the table takes
 * @param attachmentRoom how many more attachments
 */
public record StagedWriteSplitter(
    TenantNumber tenant, FlowDiff diff, int oldBits, int newBits, int room, int attachmentRoom)
    implements BundleSplitter {
  private record Place(int table, int priority, FlowMatch packets) {
    Place(Flow flow) {
      this(flow.table(), flow.priority(), lacking(flow, 0).match());
    }
  }

  private record Target(int table, FlowMatch match) {
    static Target of(Flow flow) {
      return new Target(flow.table(), flow.match());
    }

    static Target of(FlowMod mod) {
      return switch (mod) {
        case FlowMod.Add(Flow flow) -> of(flow);
        case FlowMod.DeleteStrict delete ->
            new Target(delete.filter().table(), delete.filter().match());
        default -> throw new IllegalArgumentException("no diff has " + mod);
      };
    }
  }

  /**
   * The bundles that have the effect of this one, which holds the diff and no other change of the
   * tenant. Old and new entries for which the table has no room together change with the rows.
   */
  @Override
  public List<List<FlowMod>> split(List<FlowMod> whole) {
    if (spreadsAttachments()) {
      Optional<IngressMarkCleanup> unmarking = IngressMarkCleanup.of(tenant, old());
      if (unmarking.isPresent()) {
        return after(unmarking.get(), whole);
      }
      BundlePlan plan = plan(whole, withAttachments(whole));
      if (plan.fits()) {
        return plan.bundles();
      }
    }
    BundlePlan plan = plan(whole, target -> isOwn(target, PipelineLayout.RULES));
    return plan.fits() ? plan.bundles() : List.of(whole);
  }

  /** Packets notice a row or a stamp, also another tenant's, and no version may come back. */
  @Override
  public boolean isIrrevocable(List<FlowMod> bundle) {
    return bundle.stream().anyMatch(StagedWriteSplitter::changesRowOrStamp);
  }

  private static boolean changesRowOrStamp(FlowMod mod) {
    Target target = Target.of(mod);
    return target.table() == PipelineLayout.VERSIONS
        || (target.table() == PipelineLayout.STAMPS && !target.match().has(Field.METADATA));
  }

  /** Whether the steps may hold entries that the result doesn't, which one bundle never does. */
  public boolean needsSpareRoom() {
    Set<Flow> staying =
        changedIn(PipelineLayout.RULES, diff.put().stream())
            .map(flow -> lacking(flow, 0))
            .collect(Collectors.toSet());
    return spreadsAttachments()
        || changedIn(PipelineLayout.RULES, old())
            .anyMatch(flow -> !staying.contains(lacking(flow, 0)));
  }

  private boolean spreadsAttachments() {
    return changedIn(PipelineLayout.ATTACHMENTS).count()
            + changedIn(PipelineLayout.DELIVERY).count()
        >= CHANGES_PER_BUNDLE;
  }

  private List<List<FlowMod>> after(IngressMarkCleanup unmarking, List<FlowMod> whole) {
    FlowDiff rest = FlowDiff.between(unmarking.appliedTo(old()), diff.put());
    List<FlowMod> steps = unmarking.steps();
    Set<FlowMod> done = new HashSet<>(steps);
    var bundles =
        new ArrayList<>(steps.stream().gather(Gatherers.windowFixed(CHANGES_PER_BUNDLE)).toList());
    bundles.addAll(
        new StagedWriteSplitter(tenant, rest, oldBits, newBits, room, attachmentRoom)
            .split(whole.stream().filter(mod -> !done.contains(mod)).toList()));
    return bundles;
  }

  private boolean isOwn(Target target, int table) {
    return target.table() == table
        && PipelineLayout.tenantMatchedBy(target.match()) == tenant.value();
  }

  private Stream<Flow> changedIn(int table) {
    return changedIn(table, Stream.concat(diff.deleted().stream(), diff.put().stream()));
  }

  private static Stream<Flow> changedIn(int table, Stream<Flow> flows) {
    return flows.filter(flow -> flow.table() == table);
  }

  private Stream<Flow> old() {
    return Stream.concat(diff.deleted().stream(), diff.replaced().stream());
  }

  /** A place that another tenant gives up in the same bundle can't be taken ahead of that. */
  private Predicate<Target> withAttachments(List<FlowMod> whole) {
    Set<FlowMatch> places =
        changedIn(PipelineLayout.ATTACHMENTS)
            .map(Flow::match)
            .collect(Collectors.toCollection(HashSet::new));
    var seen = new HashSet<FlowMatch>();
    for (FlowMod mod : whole) {
      Target target = Target.of(mod);
      if (target.table() == PipelineLayout.ATTACHMENTS && !seen.add(target.match())) {
        places.remove(target.match());
      }
    }
    return target ->
        target.table() == PipelineLayout.ATTACHMENTS
            ? places.contains(target.match())
            : isOwn(target, PipelineLayout.RULES) || isOwn(target, PipelineLayout.DELIVERY);
  }

  private BundlePlan plan(List<FlowMod> whole, Predicate<Target> spread) {
    var plan = new BundlePlan(room, attachmentRoom);
    whole.stream().filter(mod -> !spread.test(Target.of(mod))).forEach(plan::atOnce);
    // The stamp table has room for one more entry if a tenant has two attachments.
    boolean marks =
        changedIn(PipelineLayout.ATTACHMENTS).map(Target::of).filter(spread).count() > 1
            && old().noneMatch(flow -> IngressMarkCleanup.isLeftFromMarking(tenant, flow));
    if (marks) {
      plan.ahead(FlowMod.add(IngressMark.JOINING.dropping(tenant)));
      plan.atOnce(FlowMod.deleteStrict(IngressMark.JOINING.dropping(tenant)));
      plan.atOnce(FlowMod.add(IngressMark.LEAVING.dropping(tenant)));
    }
    forEachChange(
        spread,
        change ->
            plan.add(
                change,
                change.table() == PipelineLayout.ATTACHMENTS
                    ? admitBoth(change, marks)
                    : serveBoth(change)));
    plan.finish();
    if (marks) {
      plan.behind(FlowMod.deleteStrict(IngressMark.LEAVING.dropping(tenant)));
    }
    return plan;
  }

  private void forEachChange(Predicate<Target> spread, Consumer<Change> action) {
    var changes = new LinkedHashMap<Place, Change>();
    for (Flow flow : among(old(), spread)) {
      changes
          .computeIfAbsent(
              new Place(flow), _ -> new Change(flow.table(), new ArrayList<>(1), new ArrayList<>()))
          .old()
          .add(flow);
    }
    for (Flow flow : among(diff.put().stream(), spread)) {
      Change change = changes.get(new Place(flow));
      if (change == null) {
        action.accept(new Change(flow.table(), List.of(), List.of(flow)));
      } else {
        change.fresh().add(flow);
      }
    }
    changes.values().forEach(action);
  }

  private static List<Flow> among(Stream<Flow> flows, Predicate<Target> selection) {
    return flows.filter(flow -> selection.test(Target.of(flow))).toList();
  }

  /** The ingress entry that does as the old one until the rows change, and then as the new. */
  private Optional<List<Flow>> admitBoth(Change change, boolean marks) {
    if (!Stream.concat(change.old().stream(), change.fresh().stream())
        .allMatch(
            flow ->
                AttachmentFlows.isPlainIngress(tenant, flow)
                    || IngressMark.isMarked(tenant, flow))) {
      return Optional.empty();
    }
    boolean admitted = change.old().stream().anyMatch(flow -> !flow.actions().isEmpty());
    boolean admits = change.fresh().stream().anyMatch(flow -> !flow.actions().isEmpty());
    Attachment place =
        AttachmentFlows.readIngress(
            (change.old().isEmpty() ? change.fresh() : change.old()).getFirst());
    if (!admitted && !admits) {
      return Optional.of(List.of(AttachmentFlows.ingress(tenant, place, false)));
    }
    IngressMark mark = admits ? IngressMark.JOINING : IngressMark.LEAVING;
    return marks ? Optional.of(List.of(mark.ingress(tenant, place))) : Optional.empty();
  }

  /**
   * Entries that show the old rows the old rules, and the new rows the new. There are none if a bit
   * changes its meaning, or if somebody has altered the old entries.
   */
  private Optional<List<Flow>> serveBoth(Change change) {
    Map<Flow, Integer> oldSeenBy = seenBy(change.old(), oldBits);
    Map<Flow, Integer> newSeenBy = seenBy(change.fresh(), newBits);
    var rules = new LinkedHashSet<>(oldSeenBy.keySet());
    rules.addAll(newSeenBy.keySet());
    var both = new ArrayList<Flow>();
    int served = 0;
    for (Flow rule : rules) {
      int old = oldSeenBy.getOrDefault(rule, 0);
      int fresh = newSeenBy.getOrDefault(rule, 0);
      if ((old & newBits) != (fresh & oldBits) || (served & (old | fresh)) != 0) {
        return Optional.empty();
      }
      served |= old | fresh;
      if ((old | fresh) != 0) {
        Flow flow = lacking(rule, (oldBits | newBits) & ~(old | fresh));
        // The diff's own object where it has one, since a write may fill the whole table.
        both.add(change.fresh().stream().filter(flow::equals).findAny().orElse(flow));
      }
    }
    return Optional.<List<Flow>>of(both)
        .filter(
            _ ->
                change.old().stream().allMatch(flow -> flow.equals(lacking(flow, lackedBy(flow)))));
  }

  /** For each rule, as the entry that no generation lacks: which of these generations see it. */
  private static Map<Flow, Integer> seenBy(List<Flow> flows, int bits) {
    var seenBy = new LinkedHashMap<Flow, Integer>();
    flows.forEach(flow -> seenBy.merge(lacking(flow, 0), bits & ~lackedBy(flow), (a, b) -> a | b));
    return seenBy;
  }

  private static int lackedBy(Flow flow) {
    return PipelineLayout.generationsIn(flow.match().mask(Field.METADATA));
  }

  private static Flow lacking(Flow flow, int bits) {
    long port = flow.table() == PipelineLayout.DELIVERY ? PipelineLayout.PORT_MASK : 0;
    FlowMatch match =
        flow.match()
            .with(
                Field.METADATA,
                flow.match().value(Field.METADATA) & port,
                port | PipelineLayout.generationMetadata(bits));
    return new Flow(flow.table(), flow.priority(), flow.cookie(), match, flow.actions());
  }
}
