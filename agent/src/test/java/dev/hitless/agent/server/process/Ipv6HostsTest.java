package dev.hitless.agent.server.process;

import static dev.hitless.agent.Examples.settled;
import static dev.hitless.agent.Examples.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.core.pipeline.Ipv6Fixtures;
import dev.hitless.agent.core.pipeline.Ipv6Matches;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.server.process.FakeController.Peer;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.frame.ConnectionKey;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.Ipv6Envelope;
import dev.hitless.openflow.frame.NeighbourDiscovery;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.openflow.ovs.PrivateOvs;
import dev.hitless.policy.Action;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Condition;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.wire.agent.Report;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * On a real Open vSwitch, whose tenant has host 1 on port 1, and host 2 on port 2, which may only
 * answer. Frames keep their order, so one that must be dropped is followed by one that arrives.
 */
@Timeout(300)
class Ipv6HostsTest {
  private static final long MAC = 0x5254_0000_0001L;
  private static final int VLAN = 20;
  private static final int IP_AT = 18;
  private static final Match SIX = Match.ALL.in(IpVersion.V6);
  private static final Slice SLICE =
      Slice.of(
          attachment(1),
          attachment(2),
          new Rule(
              2,
              where(MatchField.IP_PROTO, Match.UDP)
                  .and(List.of(Condition.of(MatchField.DST_PORT, 9))),
              Action.DROP),
          new Rule(1, where(MatchField.IN_PORT, 1), to(2)),
          new Rule(3, where(MatchField.REPLY, 1), to(1)));

  private final Path folder;
  private final Site site;
  private final PrivateOvs ovs;
  private final Wire one;
  private final Wire two;
  private final AgentServer agent;
  private Peer peer;
  private int version;

  Ipv6HostsTest(@TempDir Path folder) throws Exception {
    this.folder = folder;
    site = new Site(folder);
    ovs = site.own(PrivateOvs.start(folder));
    one = site.own(Wire.plug(ovs, folder, "one", 1));
    two = site.own(Wire.plug(ovs, folder, "two", 2));
    agent = site.startAgent(ovs.openflow());
    peer = site.surveyed(1, 100);
    commit(SLICE);
  }

  @AfterEach
  void stop() throws Exception {
    site.close();
  }

  @Test
  void neighboursAreAdvertisedWithoutAnAgentAndAlikeByTheStandIn() throws IOException {
    agent.stop(Site.ID);
    var standIn = new NeighbourStandIn(folder);

    for (byte[] ignored :
        List.of(
            asking("::", "2001:db8::2"),
            asking("::", "fe80::1"),
            asking("2001:db8::2", "2001:db8::3"),
            asking("fe80::7", "2001:db8::1"),
            asking("fe80::7", "fe80::8"))) {
      one.send(ignored);
      assertThat(standIn.answer(1, ignored)).isEmpty();
    }

    for (byte[] frame :
        List.of(asking("2001:db8::1", "2001:db8::2"), asking("fe80::7", "fe80::1"))) {
      one.send(frame);
      byte[] standInsAnswer = standIn.answer(1, frame);
      assertThat(one.receive()).isEqualTo(answerTo(frame, true)).isEqualTo(standInsAnswer);
    }
  }

  @Test
  void aSwitchThatWritesNoAdvertisementSolicitsTheHostInTurn() throws IOException {
    agent.stop(Site.ID);
    EventLoopGroup loops = Endpoint.newLoops(1, "test");
    site.own(loops::shutdownGracefully);
    SwitchClient client = site.own(SwitchClient.connect(loops, ovs.openflow()).join());
    List<Flow> fixtures = Ipv6Fixtures.SOLICITING.addTo(List.of());
    client.commit(fixtures.stream().<FlowMod>map(FlowMod::add).toList()).join();
    var read = new ArrayList<Flow>();
    client.dump(FlowFilter.ALL, (flow, _) -> read.add(flow)).join();
    byte[] frame = asking("2001:db8::1", "2001:db8::2");

    one.send(frame);

    assertThat(one.receive()).isEqualTo(answerTo(frame, false));
    assertThat(read).containsAll(fixtures);
  }

  @Test
  void aFloodOfSolicitationsUsesUpOnlyItsOwnAttachmentsAnswers() throws IOException {
    commit(SLICE.with(Slice.of(new Rule(4, SIX, to(1)))));
    ovs.appctl("time/stop");

    int answers = 0;
    for (int round = 0; round < 40; round++) {
      for (int request = 0; request < 50; request++) {
        one.send(asking("2001:db8::1", "2001:db8::2"));
      }
      one.send(datagram(1, 1, 5, 5));
      while (Headers.of(one.receive()).get(Field.IP_PROTO) == Match.ICMPV6) {
        answers++;
      }
    }

    assertThat(answers).isBetween(900, 1_100);
    byte[] frame = asking("2001:db8::2", "2001:db8::1");
    two.send(frame);
    assertThat(two.receive()).isEqualTo(answerTo(frame, true));
  }

  @Test
  void noForgedSourceAdvertisementOrExtensionHeaderGetsPast() throws IOException {
    byte[] denied = datagram(1, 2, 5, 9);
    ByteBuffer hidden = ByteBuffer.allocate(denied.length + 8).put(denied, 0, IP_AT + 40);
    hidden.putLong((long) Match.UDP << 56).put(denied, IP_AT + 40, 8);
    hidden.putShort(IP_AT + 4, (short) 16).put(IP_AT + 6, (byte) 60);

    one.send(hidden.array());
    one.send(hidden.put(IP_AT + 41, (byte) 7).array());
    one.send(datagram(3, 2, 5, 5));
    one.send(
        between(1, 2)
            .aroundIcmp(
                Arrays.copyOf(new byte[] {(byte) NeighbourDiscovery.ROUTER_ADVERTISEMENT}, 16)));
    one.send(datagram(1, 2, 5, 53));

    assertThat(Headers.of(two.receive()).get(Field.DST_PORT)).isEqualTo(53);
  }

  @Test
  void repliesAndErrorsPassOnlyForAConnectionWhichOutlastsItsAgent() throws Exception {
    one.send(datagram(1, 2, 5, 53));
    byte[] request = two.receive();
    agent.stop(Site.ID);
    site.startAgent(ovs.openflow());
    peer = site.surveyed(1, 100);
    commit(SLICE);

    two.send(datagram(2, 1, 53, 6));
    two.send(tooBig(datagram(1, 2, 6, 53)));
    two.send(datagram(2, 1, 53, 5));
    assertThat(Headers.of(one.receive()).get(Field.DST_PORT)).isEqualTo(5);
    two.send(tooBig(request));
    assertThat(Headers.of(one.receive()).get(Field.ICMP_TYPE)).isEqualTo(2);

    assertThat(ConnectionKey.quotedIn(tooBig(request)))
        .isPresent()
        .isEqualTo(ConnectionKey.of(request));
    assertThat(site.witnessed()).noneMatch(line -> line.startsWith("repaired"));
  }

  @Test
  void anErrorPassesByItsConnectionsAddress() throws Exception {
    one.send(datagram(1, 2, 5, 53));
    byte[] request = two.receive();

    commit(SLICE.with(Slice.of(droppingErrorsAbout("2001:db8::2/127"))));
    two.send(tooBig(request));
    two.send(datagram(2, 1, 53, 5));
    assertThat(Headers.of(one.receive()).get(Field.DST_PORT)).isEqualTo(5);

    agent.stop(Site.ID);
    site.startAgent(ovs.openflow());
    peer = site.surveyed(1, 100);
    commit(SLICE.with(Slice.of(droppingErrorsAbout("2001:db8::/127"))));
    two.send(tooBig(request));
    assertThat(Headers.of(one.receive()).get(Field.ICMP_TYPE)).isEqualTo(2);
    assertThat(site.witnessed()).noneMatch(line -> line.startsWith("repaired"));
  }

  private static Rule droppingErrorsAbout(String end) {
    var errors =
        List.of(
            Condition.of(MatchField.RELATED, 1),
            Condition.of(MatchField.CONNECTION_END, Prefix.parse(end)));
    return new Rule(4, where(MatchField.REPLY, 1).and(errors), Action.DROP);
  }

  @Test
  void anAttachmentWithoutAddressesAdmitsIpv6OnlyBesideARuleForIt() throws IOException {
    Slice plain =
        Slice.of(
            new Attachment(1, VLAN, MAC),
            new Attachment(2, VLAN, MAC),
            new Rule(1, Match.ALL, to(2)));
    commit(plain);
    one.send(datagram(1, 2, 5, 5));
    one.send(new Probe(1, 0, VLAN, 1, 2, Match.UDP, 5, 6).toFrame());
    assertThat(Headers.of(two.receive()).get(Field.DST_PORT)).isEqualTo(6);

    commit(plain.with(Slice.of(new Rule(1, SIX, to(2)))));
    one.send(datagram(1, 2, 5, 7));
    assertThat(Headers.of(two.receive()).get(Field.DST_PORT)).isEqualTo(7);
  }

  @Test
  void savedFlowsAreRestoredWithoutMetersAndForwardNothing() throws Exception {
    commit(SLICE.with(Slice.of(droppingErrorsAbout("2001:db8::2/127"))));
    agent.stop(Site.ID);
    String ofctl = "ovs-ofctl -OOpenFlow14 ";
    var restore =
        new ProcessBuilder(
            "sh",
            "-ec",
            "%1$s --no-stats dump-flows br0 >saved; %1$s del-flows br0; %1$s del-meters br0; %1$s --bundle replace-flows br0 saved"
                .formatted(ofctl));
    restore.directory(folder.toFile()).environment().put("OVS_RUNDIR", folder.toString());

    assertThat(restore.redirectError(ProcessBuilder.Redirect.INHERIT).start().waitFor()).isZero();

    String frame = HexFormat.of().formatHex(datagram(1, 2, 5, 53));
    assertThat(ovs.appctl("ofproto/trace", "br0", "in_port=1", frame))
        .contains("0. ipv6, priority 6", "Datapath actions: drop");
  }

  private static byte[] tooBig(byte[] quoted) {
    return between(2, 1)
        .aroundIcmp(
            ByteBuffer.allocate(56).putLong(2L << 56 | 1_280).put(quoted, IP_AT, 48).array());
  }

  private static byte[] asking(String source, String target) {
    return NeighbourDiscovery.solicitation(
        VLAN,
        MAC,
        Ipv6Matches.addressOf(Prefix.parse(source)),
        Ipv6Matches.addressOf(Prefix.parse(target)));
  }

  private static byte[] answerTo(byte[] solicitation, boolean advertises) {
    byte[] frame = solicitation.clone();
    NeighbourDiscovery.answer(frame, advertises);
    NeighbourDiscovery.setMac(frame, PipelineLayout.GATEWAY_ADDRESS);
    Headers.write(frame, 6, 6, PipelineLayout.GATEWAY_ADDRESS);
    return frame;
  }

  private static byte[] datagram(int from, int to, int srcPort, int dstPort) {
    return between(from, to).aroundUdp(srcPort, dstPort, new byte[0]);
  }

  private static Ipv6Envelope between(int from, int to) {
    return new Ipv6Envelope(
        VLAN,
        MAC,
        Ipv6Matches.addressOf(host(from)),
        PipelineLayout.GATEWAY_ADDRESS,
        Ipv6Matches.addressOf(host(to)));
  }

  private static Prefix host(int number) {
    return Prefix.parse("2001:db8::" + number);
  }

  private static Attachment attachment(int port) {
    return new Attachment(port, VLAN, MAC, Addressing.of(host(port)));
  }

  private static Match where(MatchField field, int value) {
    return SIX.and(List.of(Condition.of(field, value)));
  }

  private static Action to(int port) {
    return new Action.Output(port, VLAN, Action.Output.KEEP_DSCP);
  }

  private void commit(Slice slice) {
    Report answer = peer.ask(write(1, 7, settled(++version, slice))).join();
    assertThat(answer.hasWritten()).as("%s", answer).isTrue();
  }
}
