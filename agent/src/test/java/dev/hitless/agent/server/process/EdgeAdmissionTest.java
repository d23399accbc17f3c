package dev.hitless.agent.server.process;

import static dev.hitless.agent.Examples.LINK;
import static dev.hitless.agent.Examples.address;
import static dev.hitless.agent.Examples.attachment;
import static dev.hitless.agent.Examples.deliver;
import static dev.hitless.agent.Examples.live;
import static dev.hitless.agent.server.process.Edge.ACK;
import static dev.hitless.agent.server.process.Edge.SYN;
import static dev.hitless.agent.server.process.Edge.VLAN;
import static dev.hitless.agent.server.process.Edge.datagram;
import static dev.hitless.agent.server.process.Edge.delivery;
import static dev.hitless.agent.server.process.Edge.overTheLink;
import static dev.hitless.agent.server.process.Edge.segment;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.knownbug.KnownBug;
import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.frame.Arp;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Match;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * What gets in at an edge, and what the agent is shown of it. Port 2 learns its hosts' addresses.
 */
@Timeout(300)
class EdgeAdmissionTest {

  private static final long MAC = 0x5254_0000_0002L;
  private static final List<Prefix> BEHIND = List.of(Prefix.ANY, Prefix.parse("10.0.0.2/31"));
  private static final Slice LEARNING =
      Slice.of(
          attachment(1, VLAN),
          new Attachment(
              2, VLAN, Attachment.NO_MAC, new Addressing(BEHIND, List.of(), List.of(), true)),
          new Rule(1, Match.ALL, delivery(2)));

  private final Edge edge;

  EdgeAdmissionTest(@TempDir Path folder) throws Exception {
    edge = new Edge(folder);
  }

  @AfterEach
  void stop() throws Exception {
    edge.close();
  }

  @Test
  void theCopyOfAnOldVersionsDeliveryDoesNotEnterAgain() throws IOException {
    edge.hold(live(2, LEARNING, LEARNING.with(Slice.of(new Attachment(2, VLAN, MAC)))));

    assertThat(edge.carried(LINK, 2, overTheLink(datagram(9, 2), false))).hasSize(1);
  }

  @Test
  void aSegmentOfAnOpenConnectionHasEachHostLookedFor() throws IOException {
    edge.commit(LEARNING);

    assertThatASegmentFinds(2);
    assertThatASegmentFinds(3);
  }

  private void assertThatASegmentFinds(int host) throws IOException {
    byte[] segment = overTheLink(segment(9, host, ACK), false);
    edge.send(LINK, segment);
    await()
        .atMost(Site.PATIENCE)
        .until(() -> edge.takeFrom(2).stream().anyMatch(frame -> isArp(frame, Field.ARP_REQUEST)));
    byte[] answer = Arp.request(VLAN, 1, 0, address(host));
    Arp.reply(answer, MAC + host);
    edge.send(2, answer);
    await()
        .atMost(Site.PATIENCE)
        .until(() -> edge.carried(LINK, 2, segment).getFirst().get(Field.ETH_DST) == MAC + host);
  }

  @Test
  void openingsUseUpNoneOfAHostsAnswers() throws IOException {
    edge.commit(LEARNING);
    edge.ovs.appctl("time/stop");
    for (int round = 0; round < 30; round++) {
      edge.send(1, Collections.nCopies(40, segment(1, 2, SYN)).toArray(byte[][]::new));
      edge.send(2, Collections.nCopies(40, segment(2, 3, SYN)).toArray(byte[][]::new));
      edge.takeFrom(2);
    }

    edge.send(2, Arp.request(VLAN, MAC, address(2), address(1)));

    assertThat(edge.takeFrom(2)).anyMatch(frame -> isArp(frame, Field.ARP_REPLY));
  }

  @Test
  void aHostThatIsLearntGetsItsWholeBurstOfAnswers() throws IOException {
    edge.commit(LEARNING);
    edge.ovs.appctl("time/stop");
    byte[] request = Arp.request(VLAN, MAC, address(2), address(1));
    var answers = new ArrayList<Bits>();
    for (int round = 0; round < 20; round++) {
      edge.send(2, Collections.nCopies(40, request).toArray(byte[][]::new));
      edge.takeFrom(2).stream()
          .filter(frame -> isArp(frame, Field.ARP_REPLY))
          .forEach(answers::add);
    }

    assertThat(answers).isNotEmpty();
    KnownBug.shows(
        "3-T103",
        "answers",
        () -> assertThat(answers.size()).as("answers").isGreaterThanOrEqualTo(800));
  }

  @Test
  void aFrameWithTwoTagsIsDroppedWhateverTheSwitchsLimit() throws IOException {
    edge.ovs.vsctl("set", "Open_vSwitch", ".", "other_config:vlan-limit=0");
    await()
        .atMost(Site.PATIENCE)
        .until(() -> !edge.ovs.vsctl("get", "Open_vSwitch", ".", "other_config").contains("vlan"));
    edge.commit(
        Slice.of(
            attachment(1, VLAN),
            attachment(2, Attachment.UNTAGGED),
            deliver(2, 2, Attachment.UNTAGGED)));
    byte[] once = datagram(1, 2);
    var twice =
        ByteBuffer.allocate(once.length + Headers.TAG_BYTES)
            .put(once, 0, 16)
            .put(once, 12, once.length - 12);

    assertThat(edge.carried(1, 2, once)).hasSize(1);
    assertThat(edge.carried(1, 2, twice.array())).isEmpty();

    edge.stopAgent();
    edge.ovs.vsctl("set", "Open_vSwitch", ".", "other_config:vlan-limit=0");
    edge.ovs.appctl("revalidator/purge");
    assertThat(edge.carried(1, 2, twice.array())).as("by the tables alone").isEmpty();
  }

  private static boolean isArp(Bits frame, int operation) {
    return frame.get(Field.ETH_TYPE) == Field.ETH_TYPE_ARP && frame.get(Field.ARP_OP) == operation;
  }
}
