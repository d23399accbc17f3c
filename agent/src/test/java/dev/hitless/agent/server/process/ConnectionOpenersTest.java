package dev.hitless.agent.server.process;

import static dev.hitless.agent.Examples.LINK;
import static dev.hitless.agent.Examples.address;
import static dev.hitless.agent.Examples.attachment;
import static dev.hitless.agent.Examples.deliver;
import static dev.hitless.agent.Examples.forward;
import static dev.hitless.agent.Examples.leasing;
import static dev.hitless.agent.Examples.live;
import static dev.hitless.agent.Examples.settled;
import static dev.hitless.agent.server.process.Edge.ACK;
import static dev.hitless.agent.server.process.Edge.SYN;
import static dev.hitless.agent.server.process.Edge.VLAN;
import static dev.hitless.agent.server.process.Edge.datagram;
import static dev.hitless.agent.server.process.Edge.fragment;
import static dev.hitless.agent.server.process.Edge.overTheLink;
import static dev.hitless.agent.server.process.Edge.segment;
import static dev.hitless.agent.server.process.Edge.when;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.agent.Examples;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Field;
import dev.hitless.policy.Action;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Groups;
import dev.hitless.policy.InterfaceIds;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Stamp;
import dev.hitless.policy.Version;
import dev.hitless.wire.agent.TakenAddresses;
import dev.hitless.wire.api.PortStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What an edge knows of a connection and who opened it. Hosts 1 and 2 are at those ports, and host
 * 9 is elsewhere.
 */
@Timeout(300)
class ConnectionOpenersTest {

  private static final Slice HOSTS = Slice.of(attachment(1, VLAN), attachment(2, VLAN));
  private static final Condition REPLY = Condition.of(MatchField.REPLY, 1);
  private static final int STAMPS_LAST_BYTE = 11;
  private static final int REQUESTS = 1;
  private static final int ALLOWED = Action.NextStage.HIGHEST;
  private static final Slice VOUCHING =
      Slice.of(
          new Rule(
              115,
              when(MatchField.STAGE, REQUESTS, Condition.of(MatchField.REPLY, 0)),
              on(ALLOWED, true)));

  private final Edge edge;

  ConnectionOpenersTest(@TempDir Path folder) throws Exception {
    edge = new Edge(folder);
  }

  @AfterEach
  void stop() throws Exception {
    edge.close();
  }

  @Test
  void aConnectionIsCutWithItsRuleThoughItsServerMayOpenOthers() throws IOException {
    edge.commit(allowing(1, 2));
    assertThat(edge.carried(1, 2, segment(1, 2, SYN))).hasSize(1);
    assertThat(edge.carried(2, 1, segment(2, 1, SYN | ACK))).hasSize(1);
    assertThat(edge.carried(1, 2, segment(1, 2, ACK))).hasSize(1);

    edge.commit(allowing(2, 1));

    assertThat(edge.carried(2, 1, segment(2, 1, ACK))).hasSize(1);
    assertThat(edge.carried(1, 2, segment(1, 2, ACK))).isEmpty();
  }

  @Test
  void aRuleThatReopensTeachesAConnectionInMidStream() throws IOException {
    edge.commit(allowing(2, 1));
    assertThat(edge.carried(2, 1, segment(2, 1, ACK))).hasSize(1);

    edge.commit(allowing(1, 2).with(VOUCHING));

    assertThat(edge.carried(1, 2, segment(1, 2, ACK))).hasSize(1);
    assertThat(edge.carried(2, 1, segment(2, 1, ACK))).hasSize(1);
  }

  @Test
  void suchARuleTellsTheOtherEdge() throws IOException {
    edge.commit(allowing(1, 9).with(VOUCHING));

    assertThat(namesItsOpener(segment(1, 9, ACK))).isTrue();
  }

  @Test
  void aFarEdgeForgetsAnAddressInAVersionThatItSkipsAndOnlyOnce() throws IOException {
    edge.commit(allowing(9, 2));
    assertThat(edge.carried(LINK, 2, overTheLink(segment(9, 2, SYN), true))).hasSize(1);
    edge.takings.add(TakenAddresses.newBuilder().setVersion(2).addPrefixes("10.0.0.9").build());
    edge.hold(stamping(1));
    assertThat(edge.carried(2, LINK, segment(2, 9, SYN | ACK))).as("before the flip").hasSize(1);

    edge.hold(stamping(3));

    assertThat(edge.carried(2, LINK, segment(2, 9, ACK))).isEmpty();
    assertThat(edge.carried(LINK, 2, overTheLink(segment(9, 2, SYN), true))).hasSize(1);
    edge.hold(stamping(4));
    assertThat(edge.carried(2, LINK, segment(2, 9, SYN | ACK))).as("a later one").hasSize(1);
  }

  @Test
  void itLearnsNothingFromTheLastHolderWhoseEdgeIsLate() throws Exception {
    edge.commit(allowing(9, 2));
    edge.takings.add(
        TakenAddresses.newBuilder()
            .setVersion(2)
            .addPrefixes("10.0.0.9")
            .setHandedOver(true)
            .addDisplaced("10.0.0.9")
            .build());
    edge.hold(stamping(2));
    edge.replaceAgent();
    byte[] opening = overTheLink(segment(9, 2, SYN), true);
    assertThat(edge.carried(LINK, 2, opening)).hasSize(1);

    assertThat(edge.carried(2, LINK, segment(2, 9, SYN | ACK))).isEmpty();

    opening[STAMPS_LAST_BYTE] = 2;
    assertThat(edge.carried(LINK, 2, opening)).hasSize(1);
    assertThat(edge.carried(2, LINK, segment(2, 9, SYN | ACK))).as("the new holder's").hasSize(1);
    assertThat(edge.site.witnessed()).noneMatch(line -> line.startsWith("repaired"));
    assertThat(edge.ovs.ofctl("dump-flows")).contains("priority=75");
    edge.takings.clear();
    edge.hold(stamping(3));
    assertThat(edge.ovs.ofctl("dump-flows")).doesNotContain("priority=75");
  }

  @Test
  void norFromOneWhoseAddressHasFallenToAGateway() throws IOException {
    edge.commit(allowing(9, 2));
    edge.takings.add(
        TakenAddresses.newBuilder()
            .setVersion(2)
            .addPrefixes("10.0.0.9")
            .setHandedOver(true)
            .addGivenUp("10.0.0.9")
            .build());
    edge.hold(stamping(2));
    assertThat(edge.carried(LINK, 2, overTheLink(segment(9, 2, SYN), true))).hasSize(1);

    boolean passed = !edge.carried(2, LINK, segment(2, 9, SYN | ACK)).isEmpty();

    KnownBug.shows("Y10", "the reply", () -> assertThat(passed).as("the reply").isFalse());
  }

  /** As after a restart of the server's switch. The client's edge still knows who opened it. */
  @Test
  void theWordOfTheClientsEdgeCrossesAPeering() throws IOException {
    Attachment shops = PeeringTest.half("shop>bank", InterfaceIds.portsOf("shop>bank").getFirst());
    Attachment banks = PeeringTest.half("bank>shop", InterfaceIds.portsOf("bank>shop").getFirst());
    edge.commit(
        Slice.of(
            shops,
            new Rule(150, when(MatchField.STAGE, 0, to(9), REPLY), Examples.forward(9).action()),
            Examples.deliver(2, shops.port(), Attachment.UNTAGGED)));
    Slice bank =
        Slice.of(
            banks,
            Examples.attachment(2, VLAN),
            new Rule(150, when(MatchField.STAGE, 0, to(9), REPLY), on(ALLOWED, false)),
            new Rule(140, when(MatchField.STAGE, 0, to(9)), Action.DROP),
            Examples.deliver(2, 2, VLAN),
            Examples.deliver(9, banks.port(), Attachment.UNTAGGED));
    edge.carryOut(Examples.write(1, 8, Examples.settled(1, bank)));
    assertThat(edge.carried(LINK, 2, overTheLink(Edge.segmentOf(9, 8, 2, 2, SYN), true)))
        .hasSize(1);
    assertThat(edge.carried(2, LINK, Edge.segmentOf(2, 2, 9, 8, SYN | ACK))).hasSize(1);
    assertThat(edge.carried(LINK, 2, overTheLink(segment(9, 2, ACK), true))).hasSize(1);

    var replies = edge.carried(2, LINK, segment(2, 9, ACK));

    KnownBug.shows("PK6", "the reply", () -> assertThat(replies).as("the reply").hasSize(1));
  }

  private static LiveSlice stamping(int version) {
    return Examples.live(version, allowing(9, 2));
  }

  /** It may be a server's, whose client has lost its rule. */
  @Test
  void aSegmentFromALinkTeachesNothingUnlessItNamesItsOpener() throws IOException {
    edge.commit(allowing(9, 2));

    assertThat(edge.carried(LINK, 2, overTheLink(segment(9, 2, ACK), false))).hasSize(1);

    assertThat(edge.carried(2, LINK, segment(2, 9, ACK))).isEmpty();
  }

  @Test
  void aConnectionThatWasPickedUpFromItsServerIsCutWithItsRuleToo() throws IOException {
    edge.commit(allowing(1, 2).with(allowing(2, 1)));
    edge.send(1, segment(1, 2, SYN));
    edge.ovs.appctl("dpctl/flush-conntrack");
    assertThat(edge.carried(2, 1, segment(2, 1, ACK))).hasSize(1);
    edge.commit(allowing(2, 1));

    assertThat(edge.carried(1, 2, segment(1, 2, ACK))).isEmpty();
  }

  @Test
  void aServersSwitchLearnsAConnectionFromTheClientThoughTheServerSpokeFirst() throws Exception {
    byte[] reply = Edge.segmentOf(2, 443, 9, 45_000, ACK);
    edge.hold(live(1, allowing(2, 9)));
    edge.replaceAgent();
    assertThat(edge.carried(2, LINK, reply)).hasSize(1);
    edge.send(LINK, overTheLink(Edge.segmentOf(9, 45_000, 2, 443, ACK), true));

    edge.hold(live(2, allowing(2, 9), allowing(9, 2)));

    assertThat(edge.carried(2, LINK, reply)).hasSize(1);
  }

  @Test
  void aSwitchThatTracksNothingPassesTheOpenerOnToLinksAndNotToHosts() throws IOException {
    var learning = new Addressing(List.of(Prefix.parse("10.0.0.2")), List.of(), List.of(), true);
    edge.commit(
        Slice.of(
            new Attachment(2, VLAN, Attachment.NO_MAC, learning), deliver(2, 2, VLAN), forward(8)));

    assertThat(edge.carried(LINK, 2, overTheLink(datagram(9, 2), true)))
        .map(frame -> frame.get(Field.ETH_SRC))
        .containsExactly(0x0200_0000_0001L);
    assertThat(edge.carried(LINK, LINK, overTheLink(datagram(9, 8), true)))
        .map(frame -> frame.get(Field.ETH_SRC))
        .containsExactly(0x0201_8000_0001L);
  }

  @Test
  void onlyAKnownOpenersPacketsSaySoOnALink() throws IOException {
    edge.commit(allowing(1, 9));

    assertThat(namesItsOpener(segment(1, 9, ACK))).as("a guess").isFalse();
    edge.ovs.appctl("dpctl/flush-conntrack");
    assertThat(namesItsOpener(segment(1, 9, SYN))).isTrue();
    edge.send(LINK, overTheLink(segment(9, 1, SYN | ACK), false));
    assertThat(namesItsOpener(segment(1, 9, ACK))).isTrue();

    edge.ovs.appctl("dpctl/flush-conntrack");
    edge.send(LINK, overTheLink(segment(9, 1, SYN), false), overTheLink(datagram(9, 1), true));
    assertThat(namesItsOpener(segment(1, 9, SYN | ACK))).as("a server's").isFalse();
    assertThat(namesItsOpener(datagram(1, 9))).as("one that turns its connection").isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOpenersPacketTurnsTheConnectionWhereItIsDelivered(boolean isTcp) throws IOException {
    byte[] request = isTcp ? segment(9, 2, ACK) : datagram(9, 2);
    byte[] reply = isTcp ? segment(2, 9, ACK) : datagram(2, 9);
    edge.hold(live(1, allowing(2, 9)));
    assertThat(edge.carried(2, LINK, reply)).hasSize(1);
    edge.hold(live(2, allowing(2, 9), allowing(9, 2)));

    assertThat(edge.carried(LINK, 2, overTheLink(request, false))).hasSize(1);
    assertThat(edge.carried(2, LINK, reply)).isEmpty();
    assertThat(edge.carried(LINK, 2, overTheLink(request, true)))
        .map(frame -> frame.get(Field.ETH_SRC))
        .containsExactly(0x0200_0000_0001L);
    assertThat(edge.carried(2, LINK, reply)).hasSize(1);
  }

  @Test
  void aNewConnectionReachesBothPlacesOfAMachineFromItsOwnSwitch() throws IOException {
    var toBoth = new Action.Output(2, VLAN, Action.Output.KEEP_DSCP, true);
    edge.commit(
        allowing(1, 2)
            .with(
                Slice.of(
                    new Rule(200, when(MatchField.STAGE, ALLOWED, to(2)), toBoth),
                    new Rule(
                        200,
                        when(MatchField.STAGE, Action.Output.COPY_STAGE),
                        forward(9).action()))));

    assertThat(edge.carried(1, 2, segment(1, 2, SYN))).hasSize(1);
    assertThat(edge.takeFrom(LINK)).hasSize(1);
    assertThat(edge.carried(2, 1, segment(2, 1, SYN | ACK))).hasSize(1);
  }

  /** A held fragment makes the moment between the two cached flows last. */
  @Test
  void whatOneVersionLetIntoTheTrackerIsNotJudgedByTheNext() throws IOException {
    Slice tracking =
        Slice.of(attachment(2, VLAN), new Rule(1, Match.of(List.of(REPLY)), Action.DROP));
    edge.commit(tracking.with(Slice.of(admitting(1, 1))));
    edge.send(1, fragment(1, 2, true));

    edge.commit(tracking.with(Slice.of(admitting(1, 5), admitting(3, 1), deliver(2, 2, VLAN))));

    assertThat(edge.carried(3, 2, fragment(1, 2, false)))
        .map(frame -> frame.get(Field.IP_FRAG))
        .containsExactly((long) Field.FRAGMENT | Field.LATER);
  }

  @Test
  void tablesFromLevel6KeepTheirConnectionsAndBeginToNameOpeners() throws Exception {
    Slice slice = allowing(1, 2).with(allowing(1, 9));
    edge.commit(slice);
    edge.stopAgent();
    edge.replaceFlows(Path.of("src/test/resources/earlier-tables/level-6-tracking.txt"));
    assertThat(edge.carried(1, 2, segment(1, 2, SYN))).hasSize(1);
    assertThat(edge.carried(2, 1, segment(2, 1, SYN | ACK))).hasSize(1);
    assertThat(edge.carried(1, 2, segment(1, 2, ACK))).hasSize(1);
    assertThat(flows()).contains("zone=32775").doesNotContainIgnoringCase("reg11");

    edge.startAgent();
    await().atMost(Site.PATIENCE).until(() -> !flows().contains("zone=32775"));
    edge.replaceAgent();

    assertThat(edge.carried(2, 1, segment(2, 1, ACK))).hasSize(1);
    assertThat(namesItsOpener(datagram(1, 9))).isTrue();
    assertThat(edge.site.witnessed()).noneMatch(line -> line.startsWith("repaired"));
  }

  /** So it is after a move off a dead switch, and in a refill. */
  @Test
  void aNewEdgeNamesOpenersInTheMiddleOfASeries() throws IOException {
    LiveSlice live = settled(3, allowing(1, 9));
    edge.hold(
        new LiveSlice(live.rows(), live.openEnded(), new Stamp(new Version(3), new Version(2))));

    assertThat(namesItsOpener(datagram(1, 9))).isTrue();
  }

  @Test
  void whatCachedFlowsNeedOutlastsTheLastTrackedVersion() throws IOException {
    edge.commit(allowing(1, 2));
    long fixtures = fixturesInTheLastTable();

    edge.commit(HOSTS);

    assertThat(fixturesInTheLastTable()).isPositive().isEqualTo(fixtures);
  }

  @Test
  void aSecondPlacePassesRepliesToWhatItSawOnlyOneSideOf() throws IOException {
    edge.commit(allowing(9, 2));
    edge.send(LINK, overTheLink(segment(9, 2, SYN), false), overTheLink(segment(9, 2, ACK), false));

    for (int sent = 2; sent < 1_000_000; sent += 200_000) {
      assertThat(edge.carried(2, LINK, segment(2, 9, ACK, sent, 1_000))).hasSize(1);
    }
  }

  @Test
  void anotherProgramsBridgeKeepsItsCheckOfSequenceNumbersUnlessItConsents() throws Exception {
    edge.ovs.vsctl("add-br", "br1", "--", "set", "bridge", "br1", "datapath_type=dummy");
    edge.commit(allowing(1, 2));
    assertThat(sequenceCheck()).as("while it tracks nothing").contains("disabled");

    edge.ovs.ofctlOn("br1", "add-flow", "ip,actions=ct(commit)");
    edge.replaceAgent();
    assertThat(sequenceCheck()).contains("enabled");

    edge.ovs.vsctl("set", "bridge", "br1", "external_ids:hitless-may-skip-tcp-sequence-check=true");
    edge.replaceAgent();
    assertThat(sequenceCheck()).contains("disabled");
  }

  private String sequenceCheck() throws IOException {
    return edge.ovs.appctl("dpctl/ct-get-tcp-seq-chk");
  }

  @Test
  void aSecondPlaceRemembersARequestForOverAMinute() throws IOException {
    assertThat(repliesAfter(100)).hasSize(1);
  }

  @Test
  void aSecondPlaceRemembersARequestForAnHour() throws IOException {
    List<Bits> replies = repliesAfter(3_600);

    KnownBug.shows("3-X7", "the reply", () -> assertThat(replies).as("the reply").hasSize(1));
  }

  private List<Bits> repliesAfter(int seconds) throws IOException {
    edge.commit(allowing(9, 2));
    edge.ovs.vsctl("set", "Open_vSwitch", ".", "external_ids:read=all");
    edge.ovs.appctl("time/stop");
    edge.send(LINK, overTheLink(segment(9, 2, ACK), true));
    edge.ovs.appctl("time/warp", seconds + "000");
    return edge.carried(2, LINK, segment(2, 9, ACK));
  }

  @Test
  void aPortLearnsItsConnectionsBeforeItsInterfaceComes() throws IOException {
    edge.hold(settled(1, allowing(9, 2)));
    edge.unplug(2);
    edge.hold(settled(1, allowing(9, 2)));
    edge.send(LINK, overTheLink(segment(9, 2, ACK), true));

    edge.plug(2);
    edge.awaitState(2, PortStatus.State.UP);
    edge.hold(settled(1, allowing(9, 2)));

    assertThat(edge.carried(2, LINK, segment(2, 9, ACK))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void aZoneThatAnotherBridgeHasIsNotTaken(int itsTenant) throws IOException {
    addBridgeWithTheZone(itsTenant);

    edge.commit(allowing(1, 2));

    assertThat(flows()).contains("0x8008->reg12").doesNotContain("0x8007->reg12");
    assertThat(claims()).contains("hitless-zone-32776=\"7\"").doesNotContain("32775");
  }

  @Test
  void aZoneFromTheReleaseBeforeIsKeptUnlessAnotherTenantHasIt() throws Exception {
    edge.commit(allowing(1, 2));
    edge.send(1, datagram(1, 2));

    for (int tenant : List.of(7, 8)) {
      edge.stopAgent();
      edge.ovs.vsctl("remove", "bridge", "br0", "external_ids", "hitless-zone-32775");
      addBridgeWithTheZone(tenant);
      edge.replaceAgent();
      if (tenant == 7) {
        assertThat(claims()).contains("32775");
        assertThat(edge.carried(2, 1, datagram(2, 1))).hasSize(1);
      }
    }

    await().atMost(Site.PATIENCE).until(() -> edge.carried(2, 1, datagram(2, 1)).isEmpty());
    assertThat(claims()).contains("32776").doesNotContain("32775");
  }

  private void addBridgeWithTheZone(int tenant) throws IOException {
    edge.ovs.vsctl(
        ("--may-exist add-br br1 -- set bridge br1 datapath_type=dummy external_ids:hitless-zone-32775="
                + tenant)
            .split(" ", -1));
  }

  private String claims() throws IOException {
    return edge.ovs.vsctl("get", "bridge", "br0", "external_ids");
  }

  private long fixturesInTheLastTable() throws IOException {
    return flows()
        .lines()
        .filter(line -> line.startsWith("table_id=7,") && !line.contains("=02:00:00:00:00:07"))
        .count();
  }

  private String flows() throws IOException {
    return edge.ovs.appctl("bridge/dump-flows", "br0");
  }

  private boolean namesItsOpener(byte[] frame) throws IOException {
    long source = edge.carried(1, LINK, frame).getFirst().get(Field.ETH_SRC);
    assertThat(source & 1L << 40).as("the group bit, for which a bridge drops a frame").isZero();
    return (int) source < 0;
  }

  private static Attachment admitting(int port, int host) {
    return new Attachment(port, VLAN, Attachment.NO_MAC, leasing(host));
  }

  /** As a network file is compiled: one's requests, and the other's replies. */
  static Slice allowing(int client, int server) {
    return HOSTS.with(
        Slice.of(
            new Rule(
                150, when(MatchField.STAGE, 0, at(server), to(client), REPLY), on(ALLOWED, false)),
            new Rule(140, when(MatchField.STAGE, 0, at(client), to(server)), on(REQUESTS, false)),
            new Rule(130, when(MatchField.STAGE, 0, at(1)), Action.DROP),
            new Rule(130, when(MatchField.STAGE, 0, at(2)), Action.DROP),
            new Rule(120, when(MatchField.STAGE, REQUESTS, REPLY), on(ALLOWED, true)),
            new Rule(110, when(MatchField.STAGE, REQUESTS), on(ALLOWED, false)),
            deliver(1, 1, VLAN),
            deliver(2, 2, VLAN),
            forward(9)));
  }

  private static Condition at(int port) {
    return Condition.of(MatchField.IN_PORT, port);
  }

  private static Condition to(int host) {
    return Condition.of(MatchField.IP_DST, new Prefix(address(host), Integer.SIZE));
  }

  private static Action on(int stage, boolean reopens) {
    return new Action.NextStage(stage, Groups.NONE, Groups.NONE, reopens);
  }
}
