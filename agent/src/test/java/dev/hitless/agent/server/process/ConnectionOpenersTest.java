package dev.hitless.agent.server.process;

import static dev.hitless.agent.Examples.LINK;
import static dev.hitless.agent.Examples.address;
import static dev.hitless.agent.Examples.attachment;
import static dev.hitless.agent.Examples.deliver;
import static dev.hitless.agent.Examples.forward;
import static dev.hitless.agent.Examples.leasing;
import static dev.hitless.agent.Examples.live;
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

import dev.hitless.openflow.flow.Field;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Groups;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who opened a tracked connection. Hosts 1 and 2 are at those ports, and host 9 is elsewhere. */
@Timeout(300)
class ConnectionOpenersTest {

  private static final Slice HOSTS = Slice.of(attachment(1, VLAN), attachment(2, VLAN));
  private static final Condition REPLY = Condition.of(MatchField.REPLY, 1);
  private static final int REQUESTS = 1;
  private static final int ALLOWED = 2;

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
    edge.raise();
    edge.commit(allowing(1, 2));
    assertThat(edge.carried(1, 2, segment(1, 2, SYN))).hasSize(1);
    assertThat(edge.carried(2, 1, segment(2, 1, SYN | ACK))).hasSize(1);
    assertThat(edge.carried(1, 2, segment(1, 2, ACK))).hasSize(1);

    edge.commit(allowing(2, 1));

    assertThat(edge.carried(2, 1, segment(2, 1, ACK))).hasSize(1);
    assertThat(edge.carried(1, 2, segment(1, 2, ACK))).isEmpty();
  }

  @Test
  void aConnectionThatWasPickedUpInMidStreamCanStillBeTurned() throws IOException {
    edge.raise();
    edge.commit(allowing(2, 1));
    assertThat(edge.carried(2, 1, segment(2, 1, ACK))).hasSize(1);

    edge.commit(allowing(1, 2));

    assertThat(edge.carried(1, 2, segment(1, 2, ACK))).hasSize(1);
    assertThat(edge.carried(2, 1, segment(2, 1, ACK))).hasSize(1);
  }

  @Test
  void onlyAKnownOpenersPacketsSaySoOnALink() throws IOException {
    edge.raise();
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
    edge.raise();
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
    edge.raise();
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
    edge.raise();
    edge.commit(tracking.with(Slice.of(admitting(1, 1))));
    edge.send(1, fragment(1, 2, true));

    edge.commit(tracking.with(Slice.of(admitting(1, 5), admitting(3, 1), deliver(2, 2, VLAN))));

    assertThat(edge.carried(3, 2, fragment(1, 2, false)))
        .map(frame -> frame.get(Field.IP_FRAG))
        .containsExactly((long) Field.FRAGMENT | Field.LATER);
  }

  @Test
  void aRaiseKeepsConnectionsAndNamesNoOpenerInASeriesFromBeforeIt() throws Exception {
    Slice slice = allowing(1, 2).with(allowing(1, 9));
    edge.commit(slice);
    assertThat(edge.carried(1, 2, segment(1, 2, SYN))).hasSize(1);
    assertThat(edge.carried(2, 1, segment(2, 1, SYN | ACK))).hasSize(1);
    assertThat(edge.carried(1, 2, segment(1, 2, ACK))).hasSize(1);
    assertThat(flows()).contains("zone=32775").doesNotContainIgnoringCase("reg11");

    edge.raise();
    await().atMost(Site.PATIENCE).until(() -> !flows().contains("zone=32775"));
    edge.replaceAgent();

    assertThat(edge.carried(2, 1, segment(2, 1, ACK))).hasSize(1);
    assertThat(namesItsOpener(datagram(1, 9))).isFalse();
    edge.commit(slice);
    edge.replaceAgent();
    assertThat(namesItsOpener(datagram(1, 9))).isTrue();
    assertThat(edge.site.witnessed()).noneMatch(line -> line.startsWith("repaired"));
  }

  @Test
  void whatCachedFlowsNeedOutlastsTheLastTrackedVersion() throws IOException {
    edge.raise();
    edge.commit(allowing(1, 2));
    long fixtures = flows().lines().filter(line -> line.startsWith("table_id=7,")).count();

    edge.commit(HOSTS);

    assertThat(flows().lines().filter(line -> line.startsWith("table_id=7,")).count())
        .isPositive()
        .isEqualTo(fixtures);
  }

  private String flows() throws IOException {
    return edge.ovs.appctl("bridge/dump-flows", "br0");
  }

  private boolean namesItsOpener(byte[] frame) throws IOException {
    return (edge.carried(1, LINK, frame).getFirst().get(Field.ETH_SRC) & 1L << 40) != 0;
  }

  private static Attachment admitting(int port, int host) {
    return new Attachment(port, VLAN, Attachment.NO_MAC, leasing(host));
  }

  /** As a network file is compiled: one's requests, and the other's replies. */
  private static Slice allowing(int client, int server) {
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
