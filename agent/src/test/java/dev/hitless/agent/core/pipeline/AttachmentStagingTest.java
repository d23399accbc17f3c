package dev.hitless.agent.core.pipeline;

import static dev.hitless.agent.Examples.KEY;
import static dev.hitless.agent.Examples.LINK;
import static dev.hitless.agent.Examples.attachment;
import static dev.hitless.agent.Examples.deliver;
import static dev.hitless.agent.Examples.forward;
import static dev.hitless.agent.Examples.frame;
import static dev.hitless.agent.Examples.live;
import static dev.hitless.agent.Examples.settled;
import static dev.hitless.agent.Examples.tagged;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.agent.core.tables.InstalledSlice;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction.GotoTable;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Entry;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Slice;
import dev.hitless.policy.TenantNumber;
import dev.hitless.softswitch.pipeline.Pipeline;
import dev.hitless.softswitch.table.FlowTables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class AttachmentStagingTest {
  private static final TenantNumber TENANT = new TenantNumber(7);
  private static final int CAPACITY = 20_000;
  private static final int VLANS = 2_400;
  private static final int ALL = Integer.MAX_VALUE;
  private static final List<Flow> FIXTURES =
      BaseFlows.of(new TreeSet<>(List.of(LINK)), new TreeSet<>(List.of(1, LINK)), true);

  private final FlowTables tables = holding(List.of());
  private int room = CAPACITY;

  /** A write that is broken off leaves the next to begin from whatever is there. */
  @Test
  void afterEachBundlePacketsSeeAllOfTheWriteOrNone() {
    var random = new Random(1);
    Slice last = randomSlice(random);
    for (int round = 0; round < 8; round++) {
      Slice next = randomSlice(random);
      for (LiveSlice step : List.of(live(1, last, next), live(2, last, next), settled(2, next))) {
        if (random.nextInt(4) > 0) {
          write(step, random.nextBoolean() ? ALL : random.nextInt(5));
        }
      }
      last = next;
    }
  }

  @Test
  void theyComeAreReplacedAndGoInSmallBundles() {
    Slice first = trunk(1, 1_200);
    Slice second = trunk(1_001, VLANS);
    for (LiveSlice next :
        List.of(
            settled(1, first),
            live(1, first, second),
            live(2, first, second),
            settled(2, second),
            LiveSlice.ABSENT)) {
      assertThat(write(next, ALL)).hasSizeGreaterThan(2).allMatch(size -> size < 1_100);
    }
  }

  @Test
  void soDoThoseWithAddresses() {
    var entries = new ArrayList<Entry>(List.of(forward(0)));
    for (int vlan = 1; vlan <= 1_000; vlan++) {
      entries.add(new Attachment(1, vlan, Attachment.NO_MAC, Examples.leasing(vlan)));
    }

    int largest = Collections.max(write(settled(1, Slice.of(entries)), ALL));

    KnownBug.shows(
        "S3", "the largest", () -> assertThat(largest).as("the largest").isLessThan(2_000));
  }

  @Test
  void aFlipThatIsBrokenOffAnywhereIsFinishedOrUndoneInSmallBundles() {
    LiveSlice prepared = live(1, trunk(1, 1_200), trunk(1_201, VLANS));
    LiveSlice flipped = live(2, trunk(1, 1_200), trunk(1_201, VLANS));
    for (int done = 1; done <= 6; done++) {
      for (LiveSlice next : List.of(flipped, prepared)) {
        write(prepared, ALL);
        assertThat(write(flipped, done)).hasSize(7);
        assertThat(write(next, ALL)).allMatch(size -> size < 1_100);
      }
    }
  }

  @Test
  void marksStayUnderAStrangersEntryThatMayTellThemApart() {
    write(settled(1, trunk(1, VLANS)), 2);
    Flow dropping = IngressMark.JOINING.dropping(TENANT);
    tables.apply(
        List.of(
            FlowMod.add(dropping.withActions(List.of(new GotoTable(PipelineLayout.VERSIONS))))));

    assertThat(IngressMarkCleanup.of(TENANT, own().stream())).isEmpty();
    write(settled(1, trunk(1, VLANS)), ALL);
  }

  @Test
  void onlyThoseThatDoNotFitTogetherChangeAtOnce() {
    write(settled(1, trunk(1, 1_200)), ALL);
    room = 1_100;
    tables.setLimit(PipelineLayout.ATTACHMENTS, 2_300);
    tables.setLimit(PipelineLayout.DELIVERY, 2_300);
    assertThat(write(settled(2, trunk(1_201, VLANS)), ALL)).allMatch(size -> size < 1_100);
  }

  @Test
  void aPlaceThatAnotherTenantGivesUpInTheSameBundleIsTakenAfterThat() {
    Flow theirs = AttachmentFlows.ingress(new TenantNumber(8), attachment(1, 5), true);
    tables.apply(List.of(FlowMod.add(theirs)));
    PlacedSlice next = PlacedSlice.ABSENT.next(settled(1, trunk(1, VLANS)), KEY);
    FlowDiff diff = InstalledSlice.NOTHING.changesFor(TENANT, next);
    var whole = new ArrayList<>(List.of(FlowMod.deleteStrict(theirs)));
    diff.addTo(whole);
    List<List<FlowMod>> bundles =
        new StagedWriteSplitter(TENANT, diff, 0, next.bits(), CAPACITY, room).split(whole);

    tables.apply(bundles.getFirst());
    assertThat(tables.flows(FlowFilter.ALL)).contains(theirs);
    bundles.stream().skip(1).forEach(tables::apply);
    assertThat(Set.copyOf(own())).isEqualTo(Set.copyOf(SliceFlows.of(TENANT, next)));
  }

  /** Applies so many bundles at most, and gives the sizes of all. */
  private List<Integer> write(LiveSlice live, int maxBundles) {
    List<Flow> found = own();
    assertThat(found).allMatch(SliceReader::belongsToTenant);
    InstalledSlice held =
        found.isEmpty() ? InstalledSlice.NOTHING : InstalledSlice.read(TENANT, found);
    PlacedSlice next = held.place(live, KEY);
    FlowDiff diff = held.changesFor(TENANT, next);
    var whole = new ArrayList<FlowMod>();
    diff.addTo(whole);
    List<List<FlowMod>> bundles =
        new StagedWriteSplitter(TENANT, diff, held.generationBits(), next.bits(), CAPACITY, room)
            .split(whole);

    List<Flow> wanted = SliceFlows.of(TENANT, next);
    var allowed = List.of(fates(tables), fates(holding(wanted)));
    for (List<FlowMod> bundle : bundles.stream().limit(maxBundles).toList()) {
      tables.apply(bundle);
      List<String> now = fates(tables);
      assertThat(allowed.contains(now)).as("it is as before or as after").isTrue();
      allowed = now.equals(allowed.getLast()) ? List.of(now) : allowed;
    }
    if (bundles.size() <= maxBundles) {
      assertThat(Set.copyOf(own())).isEqualTo(Set.copyOf(wanted));
    }
    return bundles.stream().map(List::size).toList();
  }

  private List<Flow> own() {
    return tables.flows(
        FlowFilter.ALL.withCookie(TENANT.value(), PipelineLayout.TENANT_COOKIE_MASK));
  }

  private static FlowTables holding(List<Flow> flows) {
    var tables = new FlowTables(CAPACITY);
    tables.apply(FIXTURES.stream().map(FlowMod::add).toList());
    tables.apply(flows.stream().map(FlowMod::add).toList());
    return tables;
  }

  /** Of a frame from each attachment, and of one to it under each version. */
  private static List<String> fates(FlowTables tables) {
    var fates = new ArrayList<String>();
    for (int vlan = 1; vlan <= VLANS; vlan += 7) {
      fates.add(fate(tables, 1, frame(vlan, 0)));
      fates.add(fate(tables, LINK, tagged(1, vlan)));
      fates.add(fate(tables, LINK, tagged(2, vlan)));
    }
    return fates;
  }

  private static String fate(FlowTables tables, int port, byte[] frame) {
    return Pipeline.process(tables, port, frame).departures().stream()
        .map(out -> out.port() + " " + HexFormat.of().formatHex(out.frame()))
        .toList()
        .toString();
  }

  private static Slice trunk(int firstVlan, int lastVlan) {
    var entries = new ArrayList<Entry>(List.of(forward(0)));
    for (int vlan = firstVlan; vlan <= lastVlan; vlan++) {
      entries.addAll(List.of(attachment(1, vlan), deliver(vlan, 1, vlan)));
    }
    return Slice.of(entries);
  }

  private static Slice randomSlice(Random random) {
    var entries = new ArrayList<Entry>(List.of(forward(0)));
    for (int vlan = 1; vlan <= VLANS; vlan++) {
      if (random.nextBoolean()) {
        long mac = random.nextBoolean() ? Attachment.NO_MAC : 0x0200_0000_00a0L + random.nextInt(2);
        entries.addAll(List.of(new Attachment(1, vlan, mac), deliver(vlan, 1, vlan)));
      }
    }
    return Slice.of(entries);
  }
}
