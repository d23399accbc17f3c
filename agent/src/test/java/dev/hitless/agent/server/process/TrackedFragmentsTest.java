package dev.hitless.agent.server.process;

import static dev.hitless.agent.Examples.LINK;
import static dev.hitless.agent.Examples.attachment;
import static dev.hitless.agent.Examples.deliver;
import static dev.hitless.agent.Examples.live;
import static dev.hitless.agent.server.process.ConnectionOpenersTest.allowing;
import static dev.hitless.agent.server.process.Edge.datagram;
import static dev.hitless.agent.server.process.Edge.overTheLink;
import static dev.hitless.agent.server.process.Edge.when;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.knownbug.KnownBug;
import dev.hitless.policy.Action;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Groups;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On Open vSwitch in user space. Hosts 1 and 2 are at those ports, and host 9 is elsewhere. */
@Timeout(300)
class TrackedFragmentsTest {
  private static final int FULL = 552;
  private static final int SHORT = 104;

  private final Edge edge;
  private int lastId;

  TrackedFragmentsTest(@TempDir Path folder) throws Exception {
    edge = new Edge(folder);
  }

  @AfterEach
  void stop() throws Exception {
    edge.close();
  }

  /** As a router makes of fragments that are a little too long for its next link. */
  @ParameterizedTest
  @ValueSource(ints = {2, 9})
  void aRequestPassesThoughAFragmentInItsMiddleIsShort(int server) throws IOException {
    edge.commit(allowing(1, server));

    int passed = passing(1, server, FULL, SHORT, FULL);

    KnownBug.shows("3-N7", "fragments", () -> assertThat(passed).as("fragments").isEqualTo(3));
  }

  @Test
  void soItDoesUnderAnUntrackedVersionBesideATrackedOne() throws IOException {
    Slice untracked =
        Slice.of(attachment(1, Edge.VLAN), attachment(2, Edge.VLAN), deliver(2, 2, Edge.VLAN));
    edge.hold(live(2, allowing(1, 2), untracked));

    int passed = passing(1, 2, FULL, SHORT, FULL);

    KnownBug.shows("3-N7", "fragments", () -> assertThat(passed).as("fragments").isEqualTo(3));
  }

  @Test
  void soDoesAReply() throws IOException {
    edge.commit(allowing(1, 2));
    edge.send(1, datagram(1, 2));

    int passed = passing(2, 1, FULL, SHORT, FULL);

    KnownBug.shows("3-N7", "fragments", () -> assertThat(passed).as("fragments").isEqualTo(3));
  }

  /** The agent keeps the cache empty like this during any tenant's flip. */
  @Test
  void noFragmentOfALongDatagramStaysInTheStoreWhileTheCacheIsEmpty() throws IOException {
    edge.commit(allowing(1, 2));
    edge.stopAgent();
    edge.ovs.vsctl("set", "Open_vSwitch", ".", "other_config:flow-limit=0");
    edge.ovs.appctl("revalidator/wait");
    edge.ovs.appctl("revalidator/wait");
    edge.ovs.appctl("revalidator/purge");

    passing(1, 2, IntStream.generate(() -> FULL).limit(34).toArray());

    String store = edge.ovs.appctl("dpctl/ipf-get-status", "-m");
    KnownBug.shows(
        "PK5",
        "the store",
        () -> assertThat(store).as("the store").doesNotContainPattern("state=(first|last|other)"));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 32, 33, 45, 64})
  void eachFragmentOfARequestAndItsReplyPassesOnce(int count) throws IOException {
    int[] sizes = IntStream.generate(() -> FULL).limit(count).toArray();
    edge.commit(allowing(1, 2).with(allowing(9, 2)));
    assertThat(passing(2, 1, sizes)).as("unasked").isZero();
    edge.send(LINK, overTheLink(datagram(9, 2), true));

    for (int round = 0; round < 3; round++) {
      assertThat(passing(1, 2, sizes)).as("the request").isEqualTo(count);
      assertThat(passing(2, 1, sizes)).as("its reply").isEqualTo(count);
      assertThat(passing(2, 9, sizes)).as("a reply over the link").isEqualTo(count);
    }
    assertThat(edge.ovs.appctl("dpctl/ipf-get-status", "-m"))
        .doesNotContainPattern("state=(first|last|other)");
  }

  @Test
  void soTheyDoBetweenInterfacesThatHaveOtherNumbers() throws IOException {
    int[] sizes = IntStream.generate(() -> FULL).limit(45).toArray();
    edge.commit(allowing(1, 2));
    edge.renumber(1, 11);
    edge.renumber(2, 12);
    edge.commit(allowing(1, 2));

    assertThat(passing(1, 2, sizes)).isEqualTo(45);
    assertThat(passing(2, 1, sizes)).isEqualTo(45);
  }

  @Test
  void aReplyPassesWhoseLaterFragmentsAreAllowedByThemselves() throws IOException {
    edge.commit(allowingLaterFragmentsBack());
    assertThat(passing(2, 1, FULL, FULL, FULL)).as("unasked").isEqualTo(2);
    assertThat(edge.ovs.appctl("dpctl/dump-conntrack")).isBlank();

    edge.send(1, datagram(1, 2));

    assertThat(passing(2, 1, FULL, FULL, FULL)).isEqualTo(3);
  }

  @Test
  void aDeniedDatagramsLaterFragmentsReachNoHost() throws IOException {
    String toPort = "{allow: {from: client, to: server, protocol: udp, ports: %d}}";
    edge.apply(GuessedConnectionsTest.FILE.formatted(Site.ID, toPort.formatted(2)));
    assertThat(passing(1, 2, FULL, FULL, FULL)).as("allowed").isEqualTo(3);
    edge.apply(GuessedConnectionsTest.FILE.formatted(Site.ID, toPort.formatted(3)));

    int passed = passing(1, 2, FULL, FULL, FULL);

    KnownBug.shows("5-F1", "fragments", () -> assertThat(passed).as("fragments").isZero());
  }

  @Test
  void suchAReplyLeavesNoFragmentBehind() throws IOException {
    edge.commit(allowingLaterFragmentsBack());
    edge.send(1, datagram(1, 2));

    assertThat(passing(2, 1, FULL, FULL, FULL)).isEqualTo(3);

    assertThat(edge.ovs.appctl("dpctl/ipf-get-status")).contains("num frag: 0");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 9})
  void aRequestInFragmentsTurnsItsConnection(int server) throws IOException {
    edge.commit(allowing(server, 1));
    if (server == 9) {
      edge.send(LINK, overTheLink(datagram(9, 1), true));
    } else {
      edge.send(server, datagram(server, 1));
    }
    edge.commit(allowing(1, server));
    assertThat(edge.ovs.appctl("dpctl/dump-conntrack")).contains("orig=(src=10.0.0." + server);

    assertThat(passing(1, server, FULL, FULL)).isEqualTo(2);

    assertThat(edge.ovs.appctl("dpctl/dump-conntrack")).contains("orig=(src=10.0.0.1");
  }

  @Test
  void aRuleThatDropsRepliesDropsTheirFragments() throws IOException {
    Slice bothWays = allowing(1, 2).with(allowing(2, 1));
    edge.commit(bothWays);
    edge.send(1, datagram(1, 2));
    assertThat(passing(2, 1, FULL, FULL)).isEqualTo(2);

    edge.commit(bothWays.with(Slice.of(new Rule(3_000, when(MatchField.REPLY, 1), Action.DROP))));

    assertThat(passing(2, 1, FULL, FULL)).isZero();
  }

  @Test
  void aBanCostsNoRequestAndIsLiftedByTheNextAgent() throws Exception {
    edge.commit(allowing(1, 2));
    await()
        .atMost(Site.PATIENCE)
        .until(
            () -> {
              int[] sizes = IntStream.range(0, 90).map(at -> at == 1 ? SHORT : FULL).toArray();
              passing(1, 2, sizes);
              return flows().contains("reg12=0x8007");
            });
    edge.commit(allowing(1, 2));
    assertThat(passing(1, 2, FULL, FULL)).isEqualTo(2);

    edge.stopAgent();
    edge.ovs.appctl("time/warp", "30000");
    for (int batch = 0; batch < 50; batch++) {
      edge.send(1, datagram(1, 2)); // Each has the tracker give up an expired datagram.
    }
    edge.replaceAgent();

    await().atMost(Site.PATIENCE).until(() -> !flows().contains("reg12=0x8007"));
    assertThat(edge.site.witnessed()).noneMatch(line -> line.startsWith("repaired"));
  }

  @Test
  void oneSendersLoneFragmentsCostNoOtherSendersReplies() throws IOException {
    edge.commit(allowing(1, 2));
    int[] sizes = IntStream.generate(() -> FULL).limit(51).toArray();

    for (int id = 1; id <= 30; id++) {
      // Sent one by one on a busy machine, the first would expire before the store is filling.
      edge.send(
          LINK,
          Arrays.stream(Edge.fragments(9, 2, id, sizes))
              .skip(1)
              .map(later -> overTheLink(later, false))
              .toArray(byte[][]::new));
      if (id == 15) {
        await().atMost(Site.PATIENCE).until(() -> flows().contains("nw_src=10.0.0.9"));
        edge.commit(allowing(1, 2));
      }
    }

    assertThat(isAnsweredInFragments()).isTrue();
  }

  @Test
  void aSecondPlaceOnTheSameSwitchLeavesNoFragmentBehind() throws IOException {
    var toBoth = new Action.Output(2, Edge.VLAN, Action.Output.KEEP_DSCP, true);
    Match arriving = when(MatchField.STAGE, 0, Condition.of(MatchField.IN_PORT, LINK));
    Match copies = when(MatchField.STAGE, Action.Output.COPY_STAGE);
    edge.commit(
        allowing(9, 2)
            .with(
                Slice.of(
                    new Rule(200, arriving, toBoth), new Rule(200, copies, Edge.delivery(1)))));

    for (byte[] fragment : Edge.fragments(9, 2, 1, FULL, FULL)) {
      edge.send(LINK, overTheLink(fragment, false));
    }

    assertThat(edge.takeFrom(1)).hasSize(2);
    assertThat(edge.ovs.appctl("dpctl/ipf-get-status")).contains("num frag: 0");
    assertThat(edge.carried(2, LINK, datagram(2, 9))).hasSize(1);
  }

  private static Slice allowingLaterFragmentsBack() {
    Match later =
        when(
            MatchField.STAGE,
            0,
            Condition.of(MatchField.IN_PORT, 2),
            Condition.of(MatchField.LATER_FRAGMENT, Match.LATER));
    var allow = new Action.NextStage(Action.NextStage.HIGHEST, Groups.NONE, Groups.NONE);
    return allowing(1, 2).with(Slice.of(new Rule(145, later, allow)));
  }

  private String flows() throws IOException {
    return edge.ovs.appctl("bridge/dump-flows", "br0");
  }

  private boolean isAnsweredInFragments() throws IOException {
    edge.send(1, datagram(1, 2));
    return passing(2, 1, FULL, FULL) == 2;
  }

  /** How many arrive of one datagram's fragments of those sizes. */
  private int passing(int from, int to, int... sizes) throws IOException {
    int port = to == 9 ? LINK : to;
    edge.takeFrom(port);
    edge.send(from, Edge.fragments(from, to, ++lastId, sizes));
    return edge.takeFrom(port).size();
  }
}
