package dev.hitless.agent.server.process;

import static dev.hitless.agent.Examples.address;
import static dev.hitless.agent.Examples.deliver;
import static dev.hitless.agent.Examples.leasing;
import static dev.hitless.agent.Examples.settled;
import static dev.hitless.agent.Examples.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.server.process.FakeController.Peer;
import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.frame.Arp;
import dev.hitless.openflow.frame.DhcpMessage;
import dev.hitless.openflow.frame.Dhcpv6Message;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.Ipv6Address;
import dev.hitless.openflow.frame.Ipv6Envelope;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.openflow.ovs.PrivateOvs;
import dev.hitless.policy.Action;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Subnet;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.api.PortStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * On a real Open vSwitch, whose tenant has host 1 untagged on port 1, and host 2 on VLAN 20 of port
 * 2. Frames keep their order, so one that gets no answer is followed by one that does.
 */
@Timeout(300)
class HostServicesTest {
  private static final long MAC = 0x5254_0000_0001L;
  private static final Slice SLICE =
      Slice.of(
          new Attachment(1, Attachment.UNTAGGED, MAC, leasing(1)),
          new Attachment(2, 20, MAC, leasing(2, "10.0.0.128/25")),
          deliver(1, 1, Attachment.UNTAGGED),
          deliver(2, 2, 20));

  private final Path folder;
  private final Site site;
  private final PrivateOvs ovs;
  private final Wire one;
  private final Wire two;
  private AgentServer agent;
  private Peer peer;

  HostServicesTest(@TempDir Path folder) throws Exception {
    this.folder = folder;
    site = new Site(folder);
    ovs = site.own(PrivateOvs.start(folder));
    one = site.own(Wire.plug(ovs, folder, "one", 1));
    two = site.own(Wire.plug(ovs, folder, "two", 2));
    agent = site.startAgent(ovs.openflow());
    peer = site.surveyed(1, 100);
    commit(1, SLICE);
  }

  @AfterEach
  void stop() throws Exception {
    site.close();
  }

  @Test
  void arpIsAnsweredWithoutAnAgentButNotForAHostsOwnAddresses() throws IOException {
    agent.stop(Site.ID);

    two.send(Arp.request(20, MAC, 0, address(9)));
    two.send(Arp.request(20, MAC, address(1), address(9)));
    two.send(Arp.request(20, MAC, address(2), address(2)));
    two.send(Arp.request(20, MAC, address(2), address(200)));
    two.send(Arp.request(0, MAC, address(2), address(9)));

    assertArpIsAnswered(two, 20, 2, 254);
    assertArpIsAnswered(two, 20, 200, 1);
    assertArpIsAnswered(one, 0, 1, 2);
  }

  @Test
  void aGatewaysProbeIsIgnoredAndAnAddressThatIsElsewhereIsAnswered() throws IOException {
    var addressing =
        new Addressing(
            List.of(Prefix.ANY, Prefix.parse("10.0.0.0/24")),
            List.of(),
            List.of(Prefix.parse("10.0.0.3")),
            false);
    commit(2, SLICE.with(Slice.of(new Attachment(2, 20, MAC, addressing))));

    two.send(Arp.request(20, MAC, 0, address(999)));
    two.send(Arp.request(20, MAC, address(2), address(4)));

    assertArpIsAnswered(two, 20, 2, 3);
  }

  @Test
  void onlyAnAttachmentsOwnSourcesGetIn() throws IOException {
    two.send(datagram(20, 3, 1));
    two.send(datagram(20, 200, 1));
    one.send(datagram(0, 2, 2));
    one.send(datagram(Attachment.UNTAGGED, 1, 1));
    one.send(datagram(0, 1, 2));

    Bits atOne = Headers.of(one.receive());
    assertThat(atOne.get(Field.IPV4_SRC)).isEqualTo(address(200));
    assertThat(atOne.get(Field.VLAN_VID)).isZero();
    assertThat(Headers.of(two.receive()).get(Field.IPV4_SRC)).isEqualTo(address(1));
    assertArpIsAnswered(one, 0, 1, 2);
  }

  @Test
  void aFloodUsesUpOnlyItsOwnAttachmentsAnswers() throws IOException {
    ovs.appctl("time/stop");

    assertThat(answersToAFlood()).isBetween(900, 1_100);
    assertArpIsAnswered(two, 20, 2, 1);
  }

  @Test
  void dhcpUsesUpTheSameAnswers() throws IOException {
    ovs.appctl("time/stop");
    for (int request = 0; request < 300; request++) {
      ask(one, 0, DhcpMessage.DISCOVER, 0);
    }

    assertThat(answersToAFlood()).isBetween(600, 800);
  }

  private int answersToAFlood() throws IOException {
    int answers = 0;
    for (int round = 0; round < 60; round++) {
      for (int request = 0; request < 50; request++) {
        one.send(Arp.request(0, MAC, address(1), address(2)));
      }
      one.send(datagram(0, 1, 1));
      while (Headers.of(one.receive()).get(Field.ETH_TYPE) == Field.ETH_TYPE_ARP) {
        answers++;
      }
    }
    return answers;
  }

  @Test
  void aSuccessorWithNoControllerRenewsTheLeaseAndRewritesNothing() throws Exception {
    DhcpMessage offer = ask(one, 0, DhcpMessage.DISCOVER, 0);
    assertThat(offer.leased()).isEqualTo(address(1));
    assertThat(offer.number(DhcpMessage.ROUTER)).hasValue(address(254));
    assertThat(offer.number(DhcpMessage.MTU)).hasValue(1400);
    assertThat(offer.number(DhcpMessage.REBINDING_SECONDS))
        .as("when a host whose address has changed asks by broadcast")
        .hasValue(610);
    assertThat(offer.options().get(DhcpMessage.DNS_SERVERS))
        .containsExactly(10, 0, 0, 53, 10, 0, 0, 54);

    replaceTheAgent();

    assertThat(ask(one, 0, DhcpMessage.REQUEST, address(1)).number(DhcpMessage.TYPE))
        .hasValue(DhcpMessage.ACK);
    assertThat(ask(two, 20, DhcpMessage.REQUEST, address(1)).number(DhcpMessage.TYPE))
        .hasValue(DhcpMessage.NAK);
    assertThat(site.witnessed()).noneMatch(line -> line.startsWith("repaired"));
  }

  @Test
  void aLeaseThatHasEndedIsRefusedByTheNextAgentToo() throws Exception {
    Subnet former = leasing(1).subnets().getFirst();
    var ended = new Subnet(former.prefix(), former.gateway(), Optional.of(Subnet.Dhcp.ENDED));
    var addressing = new Addressing(leasing(1).addresses(), Optional.of(ended));
    commit(2, SLICE.with(Slice.of(new Attachment(1, Attachment.UNTAGGED, MAC, addressing))));
    replaceTheAgent();

    var discover = new TreeMap<>(Map.of(DhcpMessage.TYPE, new byte[] {DhcpMessage.DISCOVER}));
    one.send(new DhcpMessage(false, 6, false, 0, 0, MAC, discover).toFrame(0, MAC, 0));

    assertThat(ask(one, 0, DhcpMessage.REQUEST, address(1)).number(DhcpMessage.TYPE))
        .hasValue(DhcpMessage.NAK);
    assertThat(site.witnessed()).noneMatch(line -> line.startsWith("repaired"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"10.0.0.1", "2001:db8::1", ""})
  void soAreThoseOfAHostThatKeepsNoAddressOfTheirVersion(String kept) throws Exception {
    List<Subnet> ended =
        Stream.of("10.0.0.0/16", "2001:db8::/64")
            .map(Prefix::parse)
            .map(prefix -> new Subnet(prefix, Optional.empty(), Optional.of(Subnet.Dhcp.ENDED)))
            .toList();
    List<Prefix> addresses = kept.isEmpty() ? List.of() : List.of(Prefix.parse(kept));
    var addressing = new Addressing(addresses, ended, List.of(), false);
    commit(2, SLICE.with(Slice.of(new Attachment(1, Attachment.UNTAGGED, MAC, addressing))));
    replaceTheAgent();

    assertThat(ask(one, 0, DhcpMessage.REQUEST, address(1)).number(DhcpMessage.TYPE))
        .hasValue(DhcpMessage.NAK);
    var leased = new Ipv6Address(0x2001_0db8L << 32, 80);
    byte[] withNoLifetime =
        Dhcpv6Message.option(Dhcpv6Message.ADDRESS, Bytes.concat(leased.toBytes(), new byte[8]));
    var options = Map.of(Dhcpv6Message.ASSOCIATION, Bytes.concat(new byte[12], withNoLifetime));
    one.send(
        new Ipv6Envelope(0, MAC, new Ipv6Address(0xfe80L << 48, 7), 1, Ipv6Address.ALL_NODES)
            .aroundUdp(
                Dhcpv6Message.CLIENT_PORT,
                Dhcpv6Message.SERVER_PORT,
                new Dhcpv6Message(Dhcpv6Message.RENEW, 7, new TreeMap<>(options)).toBytes()));
    assertThat(one.receive()).containsSequence(withNoLifetime);
    assertThat(site.witnessed()).noneMatch(line -> line.startsWith("repaired"));
  }

  @Test
  void anInterfaceThatChangesItsNumberIsStillServed() throws IOException {
    awaitPortTwo(PortStatus.State.UP);
    ovs.vsctl("del-port", "two");
    Wire moved = site.own(Wire.plug(ovs, folder, "two", 9));
    awaitPortTwo(PortStatus.State.MOVED);
    commit(2, SLICE);

    assertArpIsAnswered(moved, 20, 2, 1);
    assertThat(ask(moved, 20, DhcpMessage.DISCOVER, 0).leased()).isEqualTo(address(2));
  }

  @Test
  void aCopyIsReadBackAndGoesOnWhenTheFirstInterfaceHasGone() throws Exception {
    Match arriving = Match.of(List.of(Condition.of(MatchField.STAGE, 0)));
    Match copies = Match.of(List.of(Condition.of(MatchField.STAGE, Action.Output.COPY_STAGE)));
    Slice moving =
        SLICE.with(
            Slice.of(
                new Rule(200, arriving, new Action.Output(2, 20, Action.Output.KEEP_DSCP, true)),
                new Rule(200, copies, deliver(1, 1, Attachment.UNTAGGED).action())));
    commit(2, moving);
    awaitPortTwo(PortStatus.State.UP);
    agent.stop(Site.ID);
    agent = site.startAgent(ovs.openflow());
    peer = site.surveyed(1, 100);
    commit(3, moving);
    assertThat(site.witnessed()).noneMatch(line -> line.startsWith("repaired"));

    one.send(datagram(0, 1, 2));
    assertThat(two.receive()).hasSize(one.receive().length + Headers.TAG_BYTES);

    ovs.vsctl("del-port", "two");
    awaitPortTwo(PortStatus.State.MISSING);
    commit(4, moving);
    one.send(datagram(0, 1, 2));
    assertThat(Headers.of(one.receive()).get(Field.IPV4_DST)).isEqualTo(address(2));
  }

  @Test
  void aSilentHostsMacIsFoundForTcpAndOutlastsTheAgent() throws Exception {
    var learning = new Addressing(List.of(Prefix.parse("10.0.0.2")), List.of(), List.of(), true);
    Slice slice = SLICE.with(Slice.of(new Attachment(2, 20, Attachment.NO_MAC, learning)));
    commit(2, slice);
    byte[] segment = new Probe(1, 0, 0, address(1), address(2), Match.TCP, 1, 2).toFrame();

    one.send(new Probe(1, 0, 0, address(1), address(2), Match.TCP, 1, 2, true).toFrame());
    byte[] question = two.receive();
    if (Headers.of(question).get(Field.ETH_TYPE) != Field.ETH_TYPE_ARP) {
      question = two.receive();
    }
    Arp.reply(question, MAC);
    two.send(question);
    do {
      one.send(segment);
    } while (Headers.of(two.receive()).get(Field.ETH_DST) != MAC);

    agent.stop(Site.ID);
    agent = site.startAgent(ovs.openflow());
    peer = site.surveyed(1, 100);
    commit(3, slice);
    one.send(segment);
    assertThat(Headers.of(two.receive()).get(Field.ETH_DST)).isEqualTo(MAC);
    assertThat(site.witnessed()).noneMatch(line -> line.startsWith("repaired"));
  }

  @Test
  void metersComeBackAfterARestartOfTheSwitch() throws Exception {
    ovs.powerOff();
    ovs.powerOn();
    peer = site.surveyed(1, 100);

    assertThat(
            ovs.appctl(
                "ofproto/trace", "br0", "in_port=1,arp,arp_op=1,arp_spa=10.0.0.1,arp_tpa=10.0.0.2"))
        .contains("Datapath actions: meter(");
  }

  @Test
  void duringARestartRequestsAreAnsweredAsTheTablesWould() throws IOException {
    awaitPortTwo(PortStatus.State.UP);
    ovs.vsctl("del-port", "two");
    site.own(Wire.plug(ovs, folder, "two", 9));
    awaitPortTwo(PortStatus.State.MOVED);
    commit(2, SLICE);
    var standIn = new NeighbourStandIn(folder);
    byte[] untagged = Arp.request(0, MAC, address(1), address(2));
    byte[] tagged = Arp.request(20, MAC, address(200), address(1));

    assertThat(standIn.answer(1, untagged)).isEqualTo(replyTo(untagged));
    assertThat(standIn.answer(9, tagged)).isEqualTo(replyTo(tagged));

    assertThat(standIn.answer(2, tagged)).isEmpty();
    assertThat(standIn.answer(9, Arrays.copyOf(tagged, 40))).isEmpty();
    assertThat(standIn.answer(9, replyTo(tagged))).isEmpty();
    assertThat(standIn.answer(9, Arp.request(20, MAC, 0, address(9)))).isEmpty();
    assertThat(standIn.answer(9, Arp.request(20, MAC, address(1), address(9)))).isEmpty();
    assertThat(standIn.answer(9, Arp.request(20, MAC, address(2), address(200)))).isEmpty();
    assertThat(standIn.answer(9, Arp.request(0, MAC, address(2), address(9)))).isEmpty();
  }

  private static byte[] replyTo(byte[] request) {
    byte[] frame = request.clone();
    Arp.reply(frame, PipelineLayout.GATEWAY_ADDRESS);
    return frame;
  }

  private void replaceTheAgent() throws Exception {
    agent.stop(Site.ID);
    agent = site.startAgent(ovs.openflow(), List.of());
    await()
        .atMost(Site.PATIENCE)
        .until(
            () ->
                site.witnessed().stream().filter(line -> line.startsWith("serving")).count() == 2);
  }

  private void awaitPortTwo(PortStatus.State state) {
    await()
        .atMost(Site.PATIENCE)
        .until(
            () ->
                peer.edgePorts.stream()
                    .anyMatch(port -> port.getPort() == 2 && port.getState() == state));
  }

  private static void assertArpIsAnswered(Wire wire, int vlan, int sender, int target)
      throws IOException {
    byte[] frame = Arp.request(vlan, MAC, address(sender), address(target));
    wire.send(frame);
    Arp.reply(frame, PipelineLayout.GATEWAY_ADDRESS);
    assertThat(wire.receive()).isEqualTo(frame);
  }

  private static DhcpMessage ask(Wire wire, int vlan, int type, int inUse) throws IOException {
    var options = new TreeMap<>(Map.of(DhcpMessage.TYPE, new byte[] {(byte) type}));
    wire.send(new DhcpMessage(false, 7, false, inUse, 0, MAC, options).toFrame(vlan, MAC, inUse));
    return DhcpMessage.in(wire.receive()).orElseThrow();
  }

  private static byte[] datagram(int vlan, int from, int to) {
    return new Probe(1, 0, vlan, address(from), address(to), Match.UDP, 1, 2).toFrame();
  }

  private void commit(int version, Slice slice) {
    Report answer = peer.ask(write(1, 7, settled(version, slice))).join();
    assertThat(answer.hasWritten()).as("%s", answer).isTrue();
  }
}
