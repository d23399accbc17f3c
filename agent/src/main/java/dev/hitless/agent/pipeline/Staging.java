package dev.hitless.agent.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.Match;
import dev.hitless.policy.TenantNumber;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Spreads one tenant's large write over several bundles, of which packets notice only one.
 *
 * <p>The first bundles make the rule table serve the generations of both the old rows and the new.
 * One bundle then changes the rows, and all else. The last take out what only the old rows saw. An
 * agent that finds the tables in between takes the slice for damaged, and has it written again.
 *
 * @param oldBits the generations that the rows name before the write
 * @param newBits those that they name afterwards
 * @param room how many more rules the table takes
 */
public record Staging(TenantNumber tenant, FlowDiff diff, int oldBits, int newBits, int room)
    implements Splitter {
  private record Place(int priority, Match packets) {
    Place(Flow flow) {
      this(flow.priority(), flow.match().with(Field.METADATA, 0, 0));
    }
  }

  /** The entries that change for one priority and match. Each step of theirs is in one bundle. */
  private record Change(List<Flow> old, List<Flow> fresh) {}

  /**
   * The bundles that have the effect of this one, which holds the diff and no other change of the
   * tenant. It stays as it is if the table has no room for old and new rules together.
   */
  @Override
  public List<List<FlowMod>> split(List<FlowMod> whole) {
    var plan = new Plan();
    whole.stream().filter(mod -> !isOwnRule(mod)).forEach(plan.atOnce::add);
    forEachChange(change -> plan.add(change, serveBoth(change)));
    return plan.growth > room
        ? List.of(whole)
        : Stream.of(plan.ahead, List.of(plan.atOnce), plan.behind)
            .flatMap(List::stream)
            .filter(bundle -> !bundle.isEmpty())
            .toList();
  }

  private boolean isOwnRule(FlowMod mod) {
    return switch (mod) {
      case FlowMod.Add(Flow flow) -> isOwnRule(flow.table(), flow.match());
      case FlowMod.DeleteStrict delete ->
          isOwnRule(delete.filter().table(), delete.filter().match());
      default -> false;
    };
  }

  private boolean isOwnRule(int table, Match match) {
    return table == Layout.RULES && Layout.tenantMatchedBy(match) == tenant.value();
  }

  private void forEachChange(Consumer<Change> action) {
    var changes = new LinkedHashMap<Place, Change>();
    for (Flow flow : ownRules(Stream.concat(diff.deleted().stream(), diff.replaced().stream()))) {
      changes
          .computeIfAbsent(new Place(flow), _ -> new Change(new ArrayList<>(1), new ArrayList<>()))
          .old()
          .add(flow);
    }
    for (Flow flow : ownRules(diff.put().stream())) {
      Change change = changes.get(new Place(flow));
      if (change == null) {
        action.accept(new Change(List.of(), List.of(flow)));
      } else {
        change.fresh().add(flow);
      }
    }
    changes.values().forEach(action);
  }

  private List<Flow> ownRules(Stream<Flow> flows) {
    return flows.filter(flow -> isOwnRule(flow.table(), flow.match())).toList();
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
    return Layout.generationsIn(flow.match().mask(Field.METADATA));
  }

  private static Flow lacking(Flow flow, int bits) {
    Match match = flow.match().with(Field.METADATA, 0, Layout.generationMetadata(bits));
    return new Flow(flow.table(), flow.priority(), flow.cookie(), match, flow.actions());
  }

  private static final class Plan {
    final List<List<FlowMod>> ahead = new ArrayList<>();
    final List<FlowMod> atOnce = new ArrayList<>();
    final List<List<FlowMod>> behind = new ArrayList<>();
    int growth;

    void add(Change change, Optional<List<Flow>> between) {
      if (between.isPresent()) {
        FlowDiff.between(change.old(), between.get()).addTo(lastWithRoom(ahead));
        FlowDiff.between(between.get(), change.fresh()).addTo(lastWithRoom(behind));
      } else {
        FlowDiff.between(change.old(), change.fresh()).addTo(atOnce);
      }
      growth += Math.max(0, between.orElse(change.fresh()).size() - change.old().size());
    }

    private static List<FlowMod> lastWithRoom(List<List<FlowMod>> bundles) {
      if (bundles.isEmpty() || bundles.getLast().size() >= CHANGES_PER_BUNDLE) {
        bundles.add(new ArrayList<>());
      }
      return bundles.getLast();
    }
  }
}
