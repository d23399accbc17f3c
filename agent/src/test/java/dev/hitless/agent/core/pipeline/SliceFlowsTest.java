package dev.hitless.agent.core.pipeline;

import static dev.hitless.agent.Examples.LINK;
import static dev.hitless.agent.Examples.address;
import static dev.hitless.agent.Examples.attachment;
import static dev.hitless.agent.Examples.deliver;
import static dev.hitless.agent.Examples.forward;
import static dev.hitless.agent.Examples.forwarding;
import static dev.hitless.agent.Examples.frame;
import static dev.hitless.agent.Examples.live;
import static dev.hitless.agent.Examples.row;
import static dev.hitless.agent.Examples.rule;
import static dev.hitless.agent.Examples.settled;
import static dev.hitless.agent.Examples.tagged;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.agent.core.tables.InstalledSlice;
import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Stamp;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.softswitch.pipeline.Pipeline;
import dev.hitless.softswitch.pipeline.Verdict;
import dev.hitless.softswitch.table.FlowTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SliceFlowsTest {
  private static final TenantNumber TENANT = new TenantNumber(7);

  private final FlowTables tables = new FlowTables(1_000);
  private PlacedSlice placement = PlacedSlice.ABSENT;
  private boolean hidesOldEntries;

  SliceFlowsTest() {
    var links = new TreeSet<>(List.of(LINK));
    List<Flow> fixtures = BaseFlows.of(links, new TreeSet<>(List.of(1, 2, LINK)), false);
    tables.apply(fixtures.stream().map(FlowMod::add).toList());
  }

  @Test
  void aPreparedChangeDoublesOnlyWhatItChanges() {
    Slice kept = Slice.of(new Attachment(1, 20, 0x0200_0000_00aaL), deliver(1, 1, 20));
    Slice next = kept.with(Slice.of(attachment(2, 20), rule(2, dev.hitless.policy.Action.DROP)));
    install(live(1, kept.with(Slice.of(forward(2))), next));

    assertThat(SliceFlows.of(TENANT, placement).stream().map(SliceFlowsTest::brief).sorted())
        .containsExactlyElementsOf(
            """
            1,priority=1,in_port=1,vlan_vid=0x1014 actions=pop_vlan,::07->eth_dst,goto_table:2
            1,priority=1,in_port=2,vlan_vid=0x1014 actions=drop
            2,priority=1,eth_dst=::07 actions=02:01:00:00:00:01->eth_src,goto_table:3
            3,priority=1,eth_dst=::07 actions=write_metadata:0x200000002,goto_table:4
            3,priority=2,eth_dst=::07,eth_src=02:01:00:00:00:00/ff:ff:ff:ff:c0:00 \
            actions=write_metadata:0x100000001,goto_table:4
            5,priority=100,eth_dst=::07,ipv4_dst=10.0.0.1 actions=push_vlan:0x8100,\
            0x1014->vlan_vid,write_metadata:0x100000000/0xffff00000000,goto_table:6
            5,priority=100,metadata=0x0/0x1,eth_dst=::07,ipv4_dst=10.0.0.2 actions=drop
            5,priority=100,metadata=0x0/0x2,eth_dst=::07,ipv4_dst=10.0.0.2 actions=dec_ttl,\
            write_metadata:0x3100000000/0xffff00000000,goto_table:7
            6,priority=1,metadata=0x200000000/0xffff00000001,eth_dst=::07,vlan_vid=0x1014 \
            actions=::01->eth_src,ff:ff:ff:ff:ff:ff->eth_dst,output:2,goto_table:7
            6,priority=2,metadata=0x100000000/0xffff00000000,eth_dst=::07,vlan_vid=0x1014 \
            actions=::01->eth_src,::aa->eth_dst,output:1,goto_table:7
            """
                .lines()
                .toList());
  }

  @Test
  void aPreparedRowIsHiddenFromTheRestOfTheSeriesBeforeIt() {
    int series = 3 * 16_384 + 9_000;
    int committed = series + 2;
    var rows =
        List.of(
            row(committed, Slice.of(forward(1)), series),
            row(committed + 1, Slice.of(forward(2)), 0));
    install(new LiveSlice(rows, true, Stamp.NONE));

    assertThat(ports(LINK, tagged(committed + 1, series, 1))).containsExactly(LINK);
    assertThat(ports(LINK, tagged(committed + 7_000, series, 1))).containsExactly(LINK);
    assertThat(ports(LINK, tagged(committed - 1, series, 1))).isEmpty();
    assertThat(ports(LINK, tagged(committed + 1, 1))).isEmpty();
    // The same low bits of the series come round again.
    assertThat(ports(LINK, tagged(series + 16_384, 2))).containsExactly(LINK);
    assertThat(SliceReader.read(TENANT, SliceFlows.of(TENANT, placement))).contains(placement);
  }

  @Test
  void anEmptyRowHidesAFirstPrepareFromTheSeriesBeforeIt() {
    install(settled(6, Slice.of(forward(1))).dropping(Stamp.firstOf(new Version(5))));

    assertThat(ports(LINK, tagged(6, 5, 1))).isEmpty();
    assertThat(ports(LINK, tagged(6, 1))).containsExactly(LINK);
    assertThat(SliceReader.read(TENANT, SliceFlows.of(TENANT, placement))).contains(placement);

    install(settled(6, Slice.of(forward(1))));
    assertThat(ports(LINK, tagged(6, 1))).containsExactly(LINK);
  }

  @Test
  void aFlipChangesOneEntry() {
    Slice first = forwarding(0, 50).with(Slice.of(attachment(1, 20)));
    Slice second = first.with(forwarding(50, 1));
    install(live(1, first, second));

    assertThat(install(live(2, first, second)).size()).isEqualTo(1);
  }

  @Property(tries = 300, seed = "1")
  void incrementalChangesEqualAFullRecomputeAndReadBack(@ForAll long seed) {
    var random = new Random(seed);
    for (int step = 0; step < 6; step++) {
      LiveSlice live = Examples.randomLive(random, TENANT.value(), placement.live().generations());
      install(live);

      List<Flow> found =
          tables.flows(FlowFilter.ALL.withCookie(7, PipelineLayout.TENANT_COOKIE_MASK));
      assertThat(Set.copyOf(found)).isEqualTo(Set.copyOf(SliceFlows.of(TENANT, placement)));
      assertThat(found).allMatch(SliceReader::belongsToTenant);
      assertThat(tables.size(PipelineLayout.RULES)).isEqualTo(live.size().rules());
      assertThat(SliceReader.read(TENANT, found))
          .isEqualTo(Optional.of(placement).filter(_ -> !live.isAbsent()));
    }
  }

  @Property(tries = 200, seed = "1")
  void aPacketSeesExactlyTheRulesOfItsVersion(@ForAll long seed) {
    var random = new Random(seed);
    install(Examples.randomLive(random, TENANT.value(), List.of()));
    LiveSlice live = Examples.randomLive(random, TENANT.value(), placement.live().generations());
    install(live);

    for (int version = 1; version < 70; version++) {
      int series = Math.max(1, version - random.nextInt(4));
      Slice slice = live.seenBy(new Stamp(new Version(version), new Version(series)));
      for (int host = 0; host < 8; host++) {
        int address = address(host);
        assertThat(rulesHit(Pipeline.process(tables, LINK, tagged(version, series, host))))
            .isEqualTo(
                slice.rules().stream().filter(r -> r.match().ipDst().contains(address)).toList());
      }
    }
  }

  @Property(tries = 300, seed = "1")
  void losingOrAlteringAnyEntryShows(@ForAll long seed) {
    var random = new Random(seed);
    LiveSlice live = Examples.randomLive(random, TENANT.value(), List.of());
    var flows = new ArrayList<>(SliceFlows.of(TENANT, PlacedSlice.ABSENT.next(live, Examples.KEY)));
    if (!flows.isEmpty()) {
      Flow victim = flows.remove(random.nextInt(flows.size()));
      if (random.nextBoolean()) {
        flows.add(
            victim.withActions(
                victim.actions().isEmpty() ? List.of(new FlowAction.Output(5)) : List.of()));
      }

      assertThat(
              SliceReader.read(TENANT, flows)
                  .map(found -> found.live().digest(TENANT, Examples.KEY)))
          .isNotEqualTo(Optional.of(live.digest(TENANT, Examples.KEY)));
    }
  }

  @Property(tries = 300, seed = "1")
  void theFloorDropsExactlyTheOlderVersions(@ForAll int first, @ForAll int second) {
    int floor = Math.max(1, first & Integer.MAX_VALUE);
    int version = second & Integer.MAX_VALUE;
    install(settled(floor, Slice.of(forward(1))));

    assertThat(ports(LINK, tagged(version, 1)).isEmpty()).isEqualTo(version < floor);
    assertThat(ports(LINK, tagged(floor, 1))).containsExactly(LINK);
    assertThat(ports(LINK, tagged(floor - 1, 1))).isEmpty();
  }

  @Property(tries = 300, seed = "1")
  void soItIsWhereOldEntriesAreHidden(@ForAll long seed) {
    hidesOldEntries = true;
    incrementalChangesEqualAFullRecomputeAndReadBack(seed);
    aPacketSeesExactlyTheRulesOfItsVersion(seed);
  }

  @Property(tries = 100, seed = "1")
  void aChangeOfFormAloneIsWrittenToo(@ForAll long seed) {
    LiveSlice live = Examples.randomLive(new Random(seed), TENANT.value(), List.of());
    hidesOldEntries = false;
    install(live);
    hidesOldEntries = true;
    install(live);

    assertThat(tables.flows(FlowFilter.ALL.withCookie(7, PipelineLayout.TENANT_COOKIE_MASK)))
        .containsExactlyInAnyOrderElementsOf(SliceFlows.of(TENANT, placement));
  }

  @Property(tries = 100, seed = "1")
  void aRepeatedWriteChangesNothingAfterARaise(@ForAll long seed) {
    LiveSlice live = Examples.randomLive(new Random(seed), TENANT.value(), List.of());
    var held = InstalledSlice.of(InstalledSlice.NOTHING.place(live, Examples.KEY));

    assertThat(held.changesFor(TENANT, held.placeHidingOldEntries(live, Examples.KEY)).size())
        .isZero();
  }

  @Test
  void aChangeBesideManyGenerationsLeavesTheirEntriesAlone() {
    hidesOldEntries = true;
    var rows = new ArrayList<LiveSlice.Row>();
    for (int version = 1; version <= 40; version++) {
      rows.add(row(version, forwarding(10 * (version % 20), 10), 0));
      FlowDiff prepare = install(new LiveSlice(List.copyOf(rows), true, Stamp.NONE));
      if (rows.size() > 8) {
        rows.removeFirst();
        FlowDiff collection = install(new LiveSlice(List.copyOf(rows), true, Stamp.NONE));
        // Six for each rule, as with two generations, and those of the rows.
        assertThat(prepare.size() + collection.size()).isEqualTo(6 * 10 + 3);
      }
    }
  }

  @Test
  void aHostCannotForgeItsWayIn() {
    install(settled(1, Slice.of(attachment(1, 20), forward(1))));

    assertThat(ports(LINK, tagged(1, 1))).containsExactly(LINK);
    assertThat(ports(1, tagged(1, 1))).isEmpty();
    assertThat(ports(2, tagged(1, 1))).isEmpty();
  }

  @Test
  void aReservedAttachmentAdmitsNothingUntilTheFlip() {
    Slice first = Slice.of(attachment(1, 20), forward(1));
    Slice second = Slice.of(attachment(2, 20), forward(1));
    install(live(1, first, second));
    assertThat(List.of(ports(1, frame(20, 1)), ports(2, frame(20, 1))))
        .containsExactly(List.of(LINK), List.of());

    install(live(2, first, second));
    assertThat(List.of(ports(1, frame(20, 1)), ports(2, frame(20, 1))))
        .containsExactly(List.of(), List.of(LINK));
  }

  @Test
  void eachVersionDeliversToItsOwnAddressEvenOnTheIngressPort() {
    Slice first = Slice.of(attachment(1, 20), attachment(1, 21), deliver(1, 1, 21));
    install(live(1, first, first.with(Slice.of(new Attachment(1, 21, 0xaa)))));

    Bits old =
        Headers.of(Pipeline.process(tables, 1, frame(20, 1)).departures().getFirst().frame());
    Bits fresh =
        Headers.of(Pipeline.process(tables, LINK, tagged(2, 1)).departures().getFirst().frame());
    assertThat(old.get(Field.ETH_DST)).isEqualTo(PipelineLayout.BROADCAST_ADDRESS);
    assertThat(old.get(Field.VLAN_VID)).isEqualTo(PipelineLayout.vlanField(21));
    assertThat(fresh.get(Field.ETH_DST)).isEqualTo(0xaa);
    assertThat(fresh.get(Field.ETH_SRC)).isEqualTo(PipelineLayout.GATEWAY_ADDRESS);
  }

  @Test
  void aLoopEndsWithThePacketsTimeToLive() {
    install(settled(1, Slice.of(forward(1))));
    List<Verdict.Departure> next = List.of(new Verdict.Departure(LINK, tagged(1, 1)));
    int hops = 0;
    for (; !next.isEmpty() && hops < 1_000; hops++) {
      next = Pipeline.process(tables, LINK, next.getFirst().frame()).departures();
    }
    assertThat(hops).isEqualTo(Probe.TTL);
  }

  private FlowDiff install(LiveSlice live) {
    PlacedSlice next = placement.next(live, Examples.KEY).hidingOldEntries(hidesOldEntries);
    FlowDiff diff = SliceFlows.between(TENANT, placement, next);
    var bundle = new ArrayList<FlowMod>();
    diff.addTo(bundle);
    tables.apply(bundle);
    placement = next;
    return diff;
  }

  private List<Integer> ports(int inPort, byte[] frame) {
    return Pipeline.process(tables, inPort, frame).departures().stream()
        .map(Verdict.Departure::port)
        .toList();
  }

  private static List<Rule> rulesHit(Verdict verdict) {
    return verdict.hits().stream()
        .filter(hit -> hit.table() == PipelineLayout.RULES)
        .map(RuleFlows::read)
        .toList();
  }

  private static String brief(Flow flow) {
    return flow.toString()
        .replaceAll(",cookie=\\w+|,eth_type=0x800|set_field:|table=|/0xf{16}", "")
        .replace("02:00:00:00:00:", "::");
  }
}
