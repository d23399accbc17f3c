package dev.hitless.agent.server.process;

import static dev.hitless.agent.Examples.address;
import static dev.hitless.agent.Examples.attachment;
import static dev.hitless.agent.Examples.leasing;
import static dev.hitless.agent.Examples.settled;
import static dev.hitless.agent.Examples.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.agent.server.process.FakeController.Peer;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.openflow.ovs.PrivateOvs;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Entry;
import dev.hitless.policy.Groups;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.api.PortStatus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * On a real Open vSwitch. Each tenant has the VLAN of its number, a client on port 1 and a server
 * on port 2, which may only answer. Frames keep their order, and all may send to the last port, so
 * such a frame shows that the one before was dropped.
 */
@Timeout(300)
class ConnectionTrackingTest {
  private static final int SERVICE = 53;
  private static final int LAST_PORT = 65_535;
  private static final int IP_AT = 18;
  private static final int MORE_FRAGMENTS = 0x2000;
  private static final int FRAGMENT_BYTES = 552;

  private final Path folder;
  private final Site site;
  private final PrivateOvs ovs;
  private final Wire client;
  private Wire server;
  private final AgentServer agent;
  private Peer peer;
  private int version;
  private int lastDatagramId = 30_000;

  ConnectionTrackingTest(@TempDir Path folder) throws Exception {
    this.folder = folder;
    site = new Site(folder);
    ovs = site.own(PrivateOvs.start(folder));
    client = site.own(Wire.plug(ovs, folder, "client", 1));
    server = site.own(Wire.plug(ovs, folder, "server", 2));
    agent = site.startAgent(ovs.openflow());
    peer = site.surveyed(1, 100);
    commit(7, true);
    commit(8, true);
  }

  @AfterEach
  void stop() throws Exception {
    site.close();
  }

  @Test
  void onlyRepliesAndErrorsAboutTheTenantsOwnConnectionsPass() throws IOException {
    assertThat(serverSends(7, reply(7, 1000))).isFalse();
    byte[] request = request(7, 1000);

    assertThat(serverSends(7, reply(7, 1000))).isTrue();
    assertThat(serverSends(7, reply(7, 1001))).isFalse();
    assertThat(serverSends(8, reply(8, 1000))).isFalse();
    assertThat(serverSends(7, errorAbout(7, request))).isTrue();
    assertThat(serverSends(8, errorAbout(8, request))).isFalse();
  }

  @Test
  void aTagKeepsItsPriority() throws IOException {
    byte[] frame = new Probe(1, 0, 7, address(1), address(2), Match.UDP, 1000, SERVICE).toFrame();
    frame[Headers.ETHERNET_BYTES] |= (byte) (5 << 5);
    client.send(frame);

    int priority = server.receive()[Headers.ETHERNET_BYTES] >> 5 & 7;

    KnownBug.shows("3-T41", "priority", () -> assertThat(priority).as("priority").isEqualTo(5));
  }

  @Test
  void anAssociationOfSctpOpensNoOtherPortOfItsClient() throws IOException {
    client.send(sctp(1, 2, 5000, 3868));
    server.receive();

    assertThat(serverSends(7, sctp(2, 1, 3868, 22))).isFalse();
    assertThat(serverSends(7, sctp(2, 1, 3868, SERVICE)))
        .as("what a rule allows by itself")
        .isTrue();
  }

  private static byte[] sctp(int from, int to, int srcPort, int dstPort) {
    return new Probe(1, 0, 7, address(from), address(to), Match.SCTP, srcPort, dstPort).toFrame();
  }

  @Test
  void aConnectionOutlastsItsAgentAndOtherCommitsButNotItsRule() throws Exception {
    request(7, 1000);
    agent.stop(Site.ID);
    assertThat(serverSends(7, reply(7, 1000))).isTrue();
    site.startAgent(ovs.openflow());
    peer = site.surveyed(1, 100);
    commit(8, false);
    commit(7, true);

    assertThat(serverSends(7, reply(7, 1000))).isTrue();
    assertThat(site.witnessed()).noneMatch(line -> line.startsWith("repaired"));

    commit(7, false);
    assertThat(serverSends(7, reply(7, 1000))).isFalse();
    assertThat(ovs.appctl("bridge/dump-flows", "br0"))
        .doesNotContainPattern("table_id=[1-6],.*(ct\\(|reg12|REG12)");
    commit(7, true);
    assertThat(serverSends(7, reply(7, 1000))).as("its zone was emptied").isFalse();
  }

  @Test
  void aRequestTurnsRoundAConnectionThatTheTrackerHasBackwards() throws IOException {
    server.send(reply(7, LAST_PORT));
    client.receive();

    request(7, LAST_PORT);

    server.send(reply(7, LAST_PORT));
    client.receive();
    assertThat(ovs.appctl("dpctl/dump-conntrack"))
        .contains("orig=(src=10.0.0.1,")
        .doesNotContain("orig=(src=10.0.0.2,");
  }

  @Test
  void everyZoneHasALimitAlsoAfterARestart() throws Exception {
    String[] limits = {"zone=32775,limit=32768", "zone=32776,limit=32768"};
    assertThat(ovs.appctl("dpctl/ct-get-limits")).contains(limits);

    ovs.powerOff();
    ovs.powerOn();
    site.surveyed(1, 100);

    assertThat(ovs.appctl("dpctl/ct-get-limits")).contains(limits);
  }

  @Test
  void theControllersHearWhileAZoneIsFull() throws IOException {
    ovs.appctl("dpctl/ct-set-limits", "zone=32775,limit=1");
    request(7, 1000);
    request(8, 1000);
    await().atMost(Site.PATIENCE).until(() -> peer.fullTrackers.equals(List.of(7)));

    ovs.appctl("dpctl/ct-set-limits", "zone=32775,limit=100");

    await().atMost(Site.PATIENCE).until(() -> peer.fullTrackers.isEmpty());
  }

  @Test
  void aFullZoneCostsOnlyItsOwnTenantsNewConnections() throws IOException {
    ovs.appctl("time/stop");
    for (int batch = 0; batch < 32_768; batch += 64) {
      for (int port = batch + 1; port <= batch + 64; port++) {
        client.send(new Probe(1, 0, 7, address(1), address(2), Match.UDP, port, SERVICE).toFrame());
      }
      for (int left = 64; left > 0; left--) {
        server.receive();
      }
    }
    request(7, 40_000);
    request(8, 40_000);

    assertThat(serverSends(7, reply(7, 1))).isTrue();
    assertThat(serverSends(7, reply(7, 40_000))).isFalse();
    assertThat(serverSends(8, reply(8, 40_000))).isTrue();
  }

  @Test
  void aReplyPassesInFragments() throws IOException {
    request(7, 1000);

    server.send(firstFragment(7));
    server.send(fromServer(7, Match.UDP, FRAGMENT_BYTES / 8, new byte[FRAGMENT_BYTES]));

    assertThat(Headers.of(client.receive()).get(Field.IP_FRAG)).isEqualTo(Field.FRAGMENT);
    assertThat(Headers.of(client.receive()).get(Field.IP_FRAG))
        .isEqualTo(Field.FRAGMENT | Field.LATER);
  }

  /** As a router makes of fragments that are a little too long for its next link. */
  @Test
  void anAllowedDatagramPassesThoughAFragmentInItsMiddleIsShort() throws IOException {
    assertThat(fragmentsThatPass(FRAGMENT_BYTES, FRAGMENT_BYTES, FRAGMENT_BYTES)).isEqualTo(3);

    int passed = fragmentsThatPass(FRAGMENT_BYTES, 104, FRAGMENT_BYTES);

    KnownBug.shows("3-N7", "fragments", () -> assertThat(passed).as("fragments").isEqualTo(3));
  }

  /** The client sends one datagram in fragments of these sizes. */
  private int fragmentsThatPass(int... sizes) throws IOException {
    byte[] whole = new Probe(1, 0, 7, address(1), address(2), Match.UDP, 1000, LAST_PORT).toFrame();
    int id = --lastDatagramId << 16;
    int length = IntStream.of(sizes).sum();
    var datagram =
        ByteBuffer.allocate(length).putInt(0, 1000 << 16 | SERVICE).putInt(4, length << 16);
    for (int size : sizes) {
      int offset = datagram.position() / 8;
      var payload = new byte[size];
      int more = datagram.get(payload).hasRemaining() ? MORE_FRAGMENTS : 0;
      client.send(withPayload(whole, Match.UDP, id | more | offset, payload));
    }
    client.send(whole);
    int passed = 0;
    while (Headers.of(server.receive()).get(Field.DST_PORT) != LAST_PORT) {
      passed++;
    }
    return passed;
  }

  @Test
  void aFloodOfLoneFragmentsCostsOnlyItsOwnTenantsFragments() throws Exception {
    request(7, 1000);
    request(8, 1000);

    sendLoneFragments(8, 0, 3_000);
    await().atMost(Site.PATIENCE).until(() -> replyPassesInFragments(7));
    await().atMost(Site.PATIENCE).until(() -> !replyPassesInFragments(8));
    for (int id = 3_000; id < 9_000; id += 100) {
      sendLoneFragments(8, id, id + 100);
      assertThat(replyPassesInFragments(7)).as("after %d fragments", id).isTrue();
    }
    commit(8, true);

    assertThat(replyPassesInFragments(8)).isFalse();
    assertThat(serverSends(8, reply(8, 1000))).isTrue();

    agent.stop(Site.ID);
    ovs.appctl("time/warp", "16000");
    for (int batch = 0; batch < 1_250; batch++) {
      serverSends(8, reply(8, 1000)); // Each takes along four of up to 5,000 that have expired.
    }
    site.startAgent(ovs.openflow());
    peer = site.surveyed(1, 100);

    await().atMost(Site.PATIENCE).until(() -> replyPassesInFragments(8));
    assertThat(site.witnessed()).noneMatch(line -> line.startsWith("repaired"));
  }

  /** The store is cut down to just what the reply needs, so that two fragments are a flood. */
  @Test
  void anotherTenantsLoneFragmentsCostNoReplyWhileTheAgentIsDown() throws IOException {
    request(7, 1000);
    await()
        .atMost(Site.PATIENCE)
        .until(() -> ovs.appctl("dpctl/ipf-get-status").contains("(v4/v6): 2400"));
    agent.stop(Site.ID);
    ovs.appctl("dpctl/ipf-set-max-nfrags", "2");
    assertThat(replyPassesInFragments(7)).isTrue();
    sendLoneFragments(8, 0, 2);

    boolean arrived = replyPassesInFragments(7);

    KnownBug.shows(
        "K34", "last fragment", () -> assertThat(arrived).as("the last fragment").isTrue());
  }

  private void sendLoneFragments(int tenant, int afterId, int lastId) throws IOException {
    for (int id = afterId + 1; id <= lastId; id++) {
      int idAndOffset = (id << 16) | (FRAGMENT_BYTES / 8);
      serverSends(tenant, fromServer(tenant, Match.UDP, idAndOffset, new byte[FRAGMENT_BYTES]));
    }
  }

  private boolean replyPassesInFragments(int tenant) throws IOException {
    int id = --lastDatagramId << 16;
    server.send(firstFragment(tenant, id));
    return serverSends(
        tenant, fromServer(tenant, Match.UDP, id | (FRAGMENT_BYTES / 8), new byte[FRAGMENT_BYTES]));
  }

  /** It comes back beside the next packet to be tracked, which here may go anywhere. */
  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void aFragmentThatTheTrackerGivesUpOnGetsNoOtherPacketsRights(int next) throws IOException {
    assertThat(serverSends(7, firstFragment(7))).isFalse();
    ovs.appctl("time/warp", "16000");

    request(next, 1001);
    request(next, 1002);

    assertThat(serverSends(7, reply(7, 1003))).isFalse();
    assertThat(ovs.appctl("dpctl/ipf-get-status")).contains("v4 frags accepted: 1", "num frag: 0");
  }

  @Test
  void anInterfaceThatChangesItsNumberKeepsItsConnections() throws IOException {
    request(7, 1000);
    ovs.vsctl("del-port", "server");
    server = site.own(Wire.plug(ovs, folder, "server", 9));
    await()
        .atMost(Site.PATIENCE)
        .until(
            () ->
                peer.edgePorts.stream()
                    .anyMatch(port -> port.getState() == PortStatus.State.MOVED));
    commit(7, true);

    assertThat(serverSends(7, reply(7, 1000))).isTrue();
  }

  private byte[] request(int tenant, int port) throws IOException {
    client.send(
        new Probe(1, 0, tenant, address(1), address(2), Match.UDP, port, SERVICE).toFrame());
    byte[] arrived = server.receive();
    assertThat(Headers.of(arrived).get(Field.SRC_PORT)).isEqualTo(port);
    return arrived;
  }

  private boolean serverSends(int tenant, byte[] frame) throws IOException {
    server.send(frame);
    server.send(reply(tenant, LAST_PORT));
    int before = 0;
    while (Headers.of(client.receive()).get(Field.DST_PORT) != LAST_PORT) {
      before++;
    }
    return before > 0;
  }

  private static byte[] reply(int tenant, int port) {
    return new Probe(1, 0, tenant, address(2), address(1), Match.UDP, SERVICE, port).toFrame();
  }

  private static byte[] firstFragment(int tenant) {
    return firstFragment(tenant, 0);
  }

  private static byte[] firstFragment(int tenant, int idBits) {
    var udp =
        ByteBuffer.allocate(FRAGMENT_BYTES)
            .putInt(SERVICE << 16 | 1000)
            .putInt(2 * FRAGMENT_BYTES << 16);
    return fromServer(tenant, Match.UDP, idBits | MORE_FRAGMENTS, udp.array());
  }

  private static byte[] errorAbout(int tenant, byte[] request) {
    var icmp = ByteBuffer.allocate(36).putLong(0x0304L << 48).put(request, IP_AT, 28);
    return fromServer(tenant, Match.ICMP, 0, icmp.putChar(2, checksum(icmp.flip())).array());
  }

  private static byte[] fromServer(int tenant, int ipProto, int flagsAndOffset, byte[] payload) {
    return withPayload(reply(tenant, 0), ipProto, flagsAndOffset, payload);
  }

  private static byte[] withPayload(byte[] model, int ipProto, int flagsAndOffset, byte[] payload) {
    var frame =
        ByteBuffer.allocate(IP_AT + 20 + payload.length).put(model, 0, IP_AT + 20).put(payload);
    ByteBuffer ip =
        frame.slice(IP_AT, 20).putChar(2, (char) (20 + payload.length)).putInt(4, flagsAndOffset);
    ip.put(9, (byte) ipProto).putChar(10, (char) 0).putChar(10, checksum(ip));
    return frame.array();
  }

  private static char checksum(ByteBuffer bytes) {
    return (char) Math.floorMod(-bytes.asCharBuffer().chars().sum(), 0xffff);
  }

  private void commit(int tenant, boolean allowsReplies, Rule... more) {
    Match fromServer = Match.of(List.of(Condition.of(MatchField.IN_PORT, 2)));
    var toClient = new Action.Output(1, tenant, Action.Output.KEEP_DSCP);
    var entries =
        new ArrayList<Entry>(
            List.of(
                attachment(1, tenant), new Attachment(2, tenant, Attachment.NO_MAC, leasing(2))));
    entries.add(
        new Rule(
            1,
            Match.of(List.of(Condition.of(MatchField.IN_PORT, 1))),
            new Action.Output(2, tenant, Action.Output.KEEP_DSCP)));
    Condition udp = Condition.of(MatchField.IP_PROTO, Match.UDP);
    entries.add(
        new Rule(
            1,
            fromServer.and(List.of(udp, Condition.of(MatchField.DST_PORT, LAST_PORT))),
            toClient));
    if (allowsReplies) {
      Match mistaken =
          Match.of(
              List.of(
                  Condition.of(MatchField.IN_PORT, 1),
                  Condition.of(MatchField.STAGE, 0),
                  Condition.of(MatchField.REPLY, 1)));
      entries.add(new Rule(2, mistaken, new Action.NextStage(1, Groups.NONE, Groups.NONE, true)));
      Match sctp = fromServer.and(List.of(Condition.of(MatchField.IP_PROTO, Match.SCTP)));
      entries.add(new Rule(1, sctp.and(List.of(Condition.of(MatchField.REPLY, 1))), toClient));
      entries.add(
          new Rule(1, sctp.and(List.of(Condition.of(MatchField.DST_PORT, SERVICE))), toClient));
      entries.add(
          new Rule(1, fromServer.and(List.of(udp, Condition.of(MatchField.REPLY, 1))), toClient));
      entries.add(
          new Rule(1, fromServer.and(List.of(Condition.of(MatchField.RELATED, 1))), toClient));
    }
    entries.addAll(List.of(more));
    Report answer = peer.ask(write(1, tenant, settled(++version, Slice.of(entries)))).join();
    assertThat(answer.hasWritten()).as("%s", answer).isTrue();
  }
}
