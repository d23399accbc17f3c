package dev.hitless.agent.core.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import dev.hitless.agent.Examples;
import dev.hitless.agent.core.hosts.Ipv6Router;
import dev.hitless.agent.core.tables.InstalledSlice;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction.CommitCopy.Turning;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.frame.Dhcpv6Message;
import dev.hitless.openflow.frame.Ipv6Address;
import dev.hitless.openflow.frame.Ipv6Envelope;
import dev.hitless.openflow.frame.Ipv6Packet;
import dev.hitless.openflow.frame.NeighbourDiscovery;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.policy.Action;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Condition;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Subnet;
import dev.hitless.policy.TenantNumber;
import dev.hitless.softswitch.pipeline.Pipeline;
import dev.hitless.softswitch.table.FlowTables;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever a host sends, the switch and the agent answer with a whole packet or with none. */
class Ipv6FramesFuzzTest {
  private static final long MAC = 0x5254_0000_0001L;
  private static final Prefix HOST = Prefix.parse("2001:db8::5");
  private static final Ipv6Address FORMER = new Ipv6Address(HOST.high(), 4);
  private static final Ipv6Envelope FROM_HOST =
      new Ipv6Envelope(0, MAC, Ipv6Matches.addressOf(HOST), 1, Ipv6Address.ALL_NODES);

  private final InstalledTables installed = new InstalledTables();
  private final List<FlowTables> switches = new ArrayList<>();

  Ipv6FramesFuzzTest() {
    var tenant = new TenantNumber(7);
    var dhcp = new Subnet.Dhcp(List.of(HOST.next()), OptionalInt.of(1400));
    var subnet = new Subnet(HOST.withLength(64), Optional.empty(), Optional.of(dhcp));
    var addressing = new Addressing(List.of(HOST), Optional.of(subnet));
    Match tracked = Match.ALL.in(IpVersion.V6).and(List.of(Condition.of(MatchField.RELATED, 0)));
    Slice slice =
        Slice.of(
            new Attachment(1, Attachment.UNTAGGED, MAC, addressing),
            new Rule(1, tracked, new Action.Output(1, Attachment.UNTAGGED, 9)));
    PlacedSlice placed =
        PlacedSlice.ABSENT.next(Examples.settled(1, slice), new DigestKey(1, 2)).inZone(9);
    installed.put(tenant, InstalledSlice.of(placed));
    addSwitch(SliceFlows.of(tenant, placed), addressing, TrackerFixtures.earlier(false));
    addSwitch(
        SliceFlows.of(tenant, placed.inForm(EntryForm.NAMING_OPENERS)),
        addressing,
        TrackerFixtures.current(false, Turning.AT_ONCE, true));
  }

  private void addSwitch(List<Flow> own, Addressing addressing, List<Flow> tracker) {
    var flows = new ArrayList<>(own);
    assertThat(flows)
        .allMatch(SliceReader::belongsToTenant)
        .filteredOn(flow -> flow.table() == PipelineLayout.ATTACHMENTS)
        .hasSize(addressing.flowCount());
    flows.addAll(
        Ipv6Fixtures.ADVERTISING.addTo(
            BaseFlows.of(new TreeSet<>(), new TreeSet<>(Set.of(1)), true)));
    flows.addAll(Ipv6Fixtures.ADVERTISING.withTwins(tracker));
    var tables = new FlowTables(100);
    switches.add(tables);
    tables.apply(flows.stream().<FlowMod>map(FlowMod::add).toList());
  }

  static List<byte[]> soundFrames() {
    byte[] association =
        ByteBuffer.allocate(40)
            .putInt(77)
            .putLong(0)
            .put(Dhcpv6Message.option(Dhcpv6Message.ADDRESS, Arrays.copyOf(FORMER.toBytes(), 24)))
            .array();
    var renewal =
        new Dhcpv6Message(
            Dhcpv6Message.RENEW,
            1,
            new TreeMap<>(
                Map.of(
                    Dhcpv6Message.CLIENT_ID, new byte[9], Dhcpv6Message.ASSOCIATION, association)));
    return List.of(
        FROM_HOST.aroundUdp(
            Dhcpv6Message.CLIENT_PORT, Dhcpv6Message.SERVER_PORT, renewal.toBytes()),
        FROM_HOST.aroundIcmp(
            Arrays.copyOf(new byte[] {(byte) NeighbourDiscovery.ROUTER_SOLICITATION}, 8)),
        FROM_HOST.aroundIcmp(Arrays.copyOf(new byte[] {2}, 64)),
        NeighbourDiscovery.solicitation(0, MAC, FROM_HOST.source(), FORMER));
  }

  @MethodSource("soundFrames")
  @FuzzTest
  void anyFrameIsSurvived(byte @NotNull [] frame) {
    byte[] before = frame.clone();

    switches.forEach(tables -> Pipeline.process(tables, 1, frame));
    new Ipv6Router(installed)
        .answer(new PortFrame(1, frame))
        .ifPresent(
            answer ->
                assertThat(Ipv6Packet.in(answer).orElseThrow().end())
                    .isEqualTo(answer.length)
                    .isLessThan(1_280));

    assertThat(frame).isEqualTo(before);
  }

  @Test
  void damagedFramesAreSurvived() {
    var random = new Random(1);
    for (int trial = 0; trial < 100_000; trial++) {
      byte[] frame = soundFrames().get(trial % 4);
      for (int damage = random.nextInt(4); damage >= 0; damage--) {
        frame[random.nextInt(frame.length)] = (byte) random.nextInt(64);
      }
      anyFrameIsSurvived(trial % 9 == 0 ? Arrays.copyOf(frame, random.nextInt(150)) : frame);
    }
  }

  @Test
  void aRenewalBringsTheNewAddressAndEndsTheFormer() {
    byte[] answer =
        new Ipv6Router(installed).answer(new PortFrame(1, soundFrames().getFirst())).orElseThrow();

    Dhcpv6Message reply = Dhcpv6Message.in(answer).orElseThrow();
    assertThat(reply.associationId()).hasValue(77);
    assertThat(reply.address()).contains(Ipv6Matches.addressOf(HOST));
    assertThat(reply.options().get(Dhcpv6Message.ASSOCIATION))
        .endsWith(Arrays.copyOf(FORMER.toBytes(), 24));
  }

  @Test
  void aRouterAdvertisesItselfAtOnceAndThenEveryTenMinutes() {
    var router = new Ipv6Router(installed);

    assertThat(Stream.of(1, 599_999, 1, 1).map(ms -> router.after(ms).size()))
        .containsExactly(1, 0, 1, 0);
  }
}
