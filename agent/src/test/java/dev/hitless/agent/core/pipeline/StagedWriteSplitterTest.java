package dev.hitless.agent.core.pipeline;

import static dev.hitless.agent.Examples.KEY;
import static dev.hitless.agent.Examples.forwarding;
import static dev.hitless.agent.Examples.live;
import static dev.hitless.agent.Examples.settled;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.agent.core.tables.InstalledSlice;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.TenantNumber;
import dev.hitless.softswitch.table.FlowTables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class StagedWriteSplitterTest {
  private static final TenantNumber TENANT = new TenantNumber(7);
  private static final int CAPACITY = 20_000;

  private final FlowTables tables = new FlowTables(CAPACITY);
  private boolean hidesOldEntries;

  /** A write that is broken off leaves the next to begin from whatever is there. */
  @Property(tries = 1_000, seed = "1")
  void afterEachBundlePacketsSeeAllOfTheWriteOrNone(@ForAll long seed) {
    var random = new Random(seed);
    List<Slice> reusable = List.of();
    for (int step = 0; step < 6; step++) {
      LiveSlice live = Examples.randomLive(random, TENANT.value(), reusable);
      reusable = live.generations();
      write(live, CAPACITY, random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(3));
    }
  }

  @Property(tries = 1_000, seed = "1")
  void soTheyDoInATableWithLittleRoom(@ForAll long seed) {
    var random = new Random(seed);
    List<Slice> reusable = List.of();
    for (int step = 0; step < 6; step++) {
      LiveSlice live = Examples.randomLive(random, TENANT.value(), reusable);
      reusable = live.generations();
      int capacity =
          Math.max(tables.size(PipelineLayout.RULES), live.size().rules()) + random.nextInt(3);
      write(live, capacity, random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(3));
    }
  }

  @Property(tries = 500, seed = "1")
  void soTheyDoWhereOldEntriesAreHidden(@ForAll long seed) {
    hidesOldEntries = true;
    afterEachBundlePacketsSeeAllOfTheWriteOrNone(seed);
    soTheyDoInATableWithLittleRoom(seed);
  }

  @Test
  void aLargeSliceIsFilledReplacedAndRemovedInSmallBundles() {
    Slice first = forwarding(0, 3_000);
    Slice second = forwarding(2_500, 3_000);
    Slice third = forwarding(6_000, 3_000);
    for (LiveSlice next :
        List.of(
            settled(1, first),
            live(0, first, second),
            live(0, second, third),
            settled(2, third),
            LiveSlice.ABSENT)) {
      assertThat(write(next, CAPACITY, Integer.MAX_VALUE))
          .hasSizeGreaterThan(2)
          .allMatch(size -> size < 1_100);
    }
  }

  @Test
  void aWriteThatWasBrokenOffIsFinishedInSmallBundlesWhateverItsBits() {
    Slice second = forwarding(3_000, 3_000);
    LiveSlice prepared = live(0, second, forwarding(6_000, 3_000));
    write(settled(1, forwarding(0, 3_000)), CAPACITY, Integer.MAX_VALUE);
    write(settled(1, second), CAPACITY, Integer.MAX_VALUE);
    write(prepared, CAPACITY, 2);
    assertThat(write(prepared, CAPACITY, Integer.MAX_VALUE)).allMatch(size -> size < 1_100);
  }

  @Test
  void onlyTheRulesThatDoNotFitTogetherChangeWithTheRows() {
    write(settled(1, forwarding(0, 3_000)), CAPACITY, Integer.MAX_VALUE);
    assertThat(write(settled(2, forwarding(3_000, 3_000)), 5_900, Integer.MAX_VALUE))
        .contains(2 * 100 + 1)
        .allMatch(size -> size < 1_100);
  }

  @Test
  void aSliceThatFillsItsTableIsReplacedInSmallBundles() {
    write(settled(1, forwarding(0, 3_000)), CAPACITY, Integer.MAX_VALUE);
    List<Integer> sizes = write(settled(2, forwarding(3_000, 3_000)), 3_000, Integer.MAX_VALUE);

    KnownBug.shows(
        "S3",
        "entries in each bundle",
        () -> assertThat(sizes).as("entries in each bundle").allMatch(size -> size < 2_000));
  }

  /** Applies so many bundles at most, and gives the sizes of all. */
  private List<Integer> write(LiveSlice live, int capacity, int maxBundles) {
    tables.setLimit(PipelineLayout.RULES, capacity);
    List<Flow> found = tables.flows(FlowFilter.ALL);
    InstalledSlice held =
        found.isEmpty() ? InstalledSlice.NOTHING : InstalledSlice.read(TENANT, found);
    PlacedSlice next = held.place(live, KEY).hidingOldEntries(hidesOldEntries);
    FlowDiff diff = held.changesFor(TENANT, next);
    var whole = new ArrayList<FlowMod>();
    diff.addTo(whole);
    int room = capacity - tables.size(PipelineLayout.RULES);
    List<List<FlowMod>> bundles =
        new StagedWriteSplitter(TENANT, diff, held.generationBits(), next.bits(), room, CAPACITY)
            .split(whole);

    List<Flow> wanted = SliceFlows.of(TENANT, next);
    var allowed = List.of(effectOf(found), effectOf(wanted));
    for (List<FlowMod> bundle : bundles.stream().limit(maxBundles).toList()) {
      tables.apply(bundle);
      var effect = effectOf(tables.flows(FlowFilter.ALL));
      assertThat(allowed.contains(effect)).as("it is as before or as after").isTrue();
      assertThat(tables.size(PipelineLayout.RULES)).isLessThanOrEqualTo(capacity);
      allowed = effect.equals(allowed.getLast()) ? List.of(effect) : allowed;
    }
    if (bundles.size() <= maxBundles) {
      assertThat(Set.copyOf(tables.flows(FlowFilter.ALL))).isEqualTo(Set.copyOf(wanted));
    }
    return bundles.stream().map(List::size).toList();
  }

  /** Each entry outside the rule table; and for a row, the rules that its packets can meet. */
  private static Map<Flow, Set<Rule>> effectOf(List<Flow> flows) {
    var effect = new HashMap<Flow, Set<Rule>>();
    for (Flow flow : flows) {
      if (flow.table() == PipelineLayout.VERSIONS) {
        long metadata = ActionValues.metadata(flow);
        effect.put(
            flow,
            flows.stream()
                .filter(rule -> rule.table() == PipelineLayout.RULES)
                .filter(rule -> (metadata & rule.match().mask(Field.METADATA)) == 0)
                .map(RuleFlows::read)
                .collect(Collectors.toSet()));
      } else if (flow.table() != PipelineLayout.RULES) {
        effect.put(flow, Set.of());
      }
    }
    return effect;
  }
}
