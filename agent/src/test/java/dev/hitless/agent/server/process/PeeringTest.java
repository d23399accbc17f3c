package dev.hitless.agent.server.process;

import static dev.hitless.agent.Examples.attachment;
import static dev.hitless.agent.Examples.settled;
import static dev.hitless.agent.Examples.survey;
import static dev.hitless.agent.Examples.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.agent.server.process.FakeController.Peer;
import dev.hitless.openflow.ovs.PrivateOvs;
import dev.hitless.policy.Action;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Entry;
import dev.hitless.policy.Groups;
import dev.hitless.policy.InterfaceIds;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Peering;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.agent.Order;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * On a real Open vSwitch. Shop has a host at port 1, and whoever has port 2 is to get its packets.
 */
@Timeout(300)
class PeeringTest {
  private static final int SHOP = 7;
  private static final int BANK = 8;
  private static final int STRANGER = 9;
  private static final int SHOPS_PORT = InterfaceIds.portsOf("shop>bank").getFirst();
  private static final int BANKS_PORT = InterfaceIds.portsOf("bank>shop").getFirst();

  private final Site site;
  private final PrivateOvs ovs;
  private AgentServer agent;
  private Peer peer;

  PeeringTest(@TempDir Path folder) throws Exception {
    site = new Site(folder);
    ovs = site.own(PrivateOvs.start(folder));
    plug("till", "ofport_request=1");
    plug("vault", "ofport_request=2");
    agent = site.startAgent(ovs.openflow());
    peer = site.nextHello();
    settle();
  }

  @AfterEach
  void stop() throws Exception {
    site.close();
  }

  @Test
  void bothTenantsMayHaveAllTheStagesThatAPeeringAllows() throws Exception {
    commit(SHOP, sending(Peering.MAX_STAGES));
    commit(BANK, receiving("bank>shop", Peering.MAX_STAGES));

    assertThat(arrivesFrom("till,dl_vlan=20")).isTrue();
  }

  /**
   * As when a restore has brought one tenant back, and the other port is still a lost history's.
   */
  @Test
  void onlyItsOtherHalfIsJoinedWhoeverHasThatPort() throws Exception {
    commit(STRANGER, receiving("stranger>shop", 1));
    commit(SHOP, sending(1));
    assertThat(arrivesFrom("till,dl_vlan=20")).isFalse();

    assertThat(peer.ask(write(1, STRANGER, LiveSlice.ABSENT)).join().hasWritten()).isTrue();
    commit(BANK, receiving("bank>shop", 1));
    assertThat(arrivesFrom("till,dl_vlan=20")).isTrue();

    assertThat(peer.ask(write(1, BANK, LiveSlice.ABSENT)).join().hasWritten()).isTrue();
    commit(STRANGER, receiving("stranger>shop", 1));
    assertThat(arrivesFrom("till,dl_vlan=20")).isFalse();
  }

  @Test
  void noInterfaceGetsInByAPeeringsNumberOrItsId() throws Exception {
    plug("thief", "ofport_request=" + BANKS_PORT);
    plug("forger", "external_ids:iface-id=\"bank>shop\"");
    commit(SHOP, sending(1));
    commit(BANK, receiving("bank>shop", 1));
    settle();

    assertThat(arrivesFrom("thief")).isFalse();
    assertThat(arrivesFrom("forger")).isFalse();
    assertThat(arrivesFrom("till,dl_vlan=20")).isTrue();
  }

  @Test
  void ipv6CrossesToo() throws Exception {
    commit(SHOP, withIpv6(sending(2)));
    commit(BANK, withIpv6(receiving("bank>shop", 2)));

    assertThat(arrives("in_port=till,dl_vlan=20,udp6,nw_ttl=9,ipv6_src=fd00::1,ipv6_dst=fd00::2"))
        .isTrue();
    assertThat(arrives("in_port=till,dl_vlan=20,udp6,nw_ttl=9,ipv6_src=fc00::1,ipv6_dst=fd00::2"))
        .isFalse();
  }

  private static Slice withIpv6(Slice slice) {
    return slice.with(
        Slice.of(
            slice.rules().stream()
                .map(
                    rule -> new Rule(rule.priority(), rule.match().in(IpVersion.V6), rule.action()))
                .toList()));
  }

  @Test
  void aSuccessorRewritesNothing() throws Exception {
    commit(SHOP, sending(1));
    commit(BANK, receiving("bank>shop", 1));

    agent.stop(Site.ID);
    agent = site.startAgent(ovs.openflow());
    peer = site.nextHello();
    settle();

    assertThat(site.witnessed()).noneMatch(line -> line.startsWith("repaired"));
    assertThat(peer.drifted).isNotDone();
    assertThat(arrivesFrom("till,dl_vlan=20")).isTrue();
  }

  @Test
  void aSuccessorKeepsThePeeringOfASliceThatItFindsHalfWritten() throws Exception {
    commit(SHOP, sending(1));
    commit(BANK, receiving("bank>shop", 1));
    agent.stop(Site.ID);
    ovs.ofctl("add-flow", Examples.stagedRuleOf(BANK));

    agent = site.startAgent(ovs.openflow());
    peer = site.nextHello();
    settle();

    assertThat(arrivesFrom("till,dl_vlan=20")).isTrue();
  }

  @Test
  void aHalfThatIsAddedAgainAtAnotherPortIsJoinedWhileItsOldOneAwaitsCollection() throws Exception {
    List<Integer> ports = InterfaceIds.portsOf("bank>shop").stream().sorted().toList();
    var out = new Action.Output(2, 20, Action.Output.KEEP_DSCP);
    Slice first = through(1, BANK, out, attachment(2, 20), half("bank>shop", ports.get(0)));
    Slice again = through(1, BANK, out, attachment(2, 20), half("bank>shop", ports.get(1)));
    commit(SHOP, sending(1));
    commit(BANK, first);

    for (int stamp = 1; stamp <= 2; stamp++) {
      peer.ask(write(1, BANK, Examples.live(stamp, first, again))).join();
      assertThat(arrivesFrom("till,dl_vlan=20")).as("stamp %d", stamp).isTrue();
    }
  }

  private static Slice sending(int stages) {
    var out = new Action.Output(SHOPS_PORT, Attachment.UNTAGGED, Action.Output.KEEP_DSCP);
    return through(stages, SHOP, out, attachment(1, 20), half("shop>bank", SHOPS_PORT));
  }

  private static Slice receiving(String id, int stages) {
    var out = new Action.Output(2, 20, Action.Output.KEEP_DSCP);
    return through(stages, BANK, out, attachment(2, 20), half(id, BANKS_PORT));
  }

  static Attachment half(String id, int port) {
    var addressing =
        new Addressing(
            List.of(Prefix.parse("10.0.0.0/8"), Prefix.parse("fd00::/8")),
            List.of(),
            List.of(),
            false,
            id);
    return new Attachment(port, Attachment.UNTAGGED, Peering.MAC, addressing);
  }

  /** Only a packet that began at the first stage is in that group at the others. */
  private static Slice through(int stages, int group, Action last, Attachment... attachments) {
    var entries = new ArrayList<Entry>(List.of(attachments));
    for (int stage = 0; stage < stages; stage++) {
      var conditions = new ArrayList<>(List.of(Condition.of(MatchField.STAGE, stage)));
      if (stage > 0) {
        conditions.add(Condition.of(MatchField.SRC_GROUP, group));
      }
      var next = new Action.NextStage(stage + 1, Groups.of(group), Groups.NONE);
      entries.add(new Rule(100, Match.of(conditions), stage + 1 < stages ? next : last));
    }
    return Slice.of(entries);
  }

  private boolean arrivesFrom(String entry) throws IOException {
    return arrives("in_port=" + entry + ",icmp,nw_ttl=9,nw_src=10.0.0.1,nw_dst=10.0.0.2");
  }

  private boolean arrives(String packet) throws IOException {
    String trace = ovs.appctl("ofproto/trace", "br0", packet).strip();
    return trace.contains("output:2\n") && !trace.contains("Datapath actions: drop");
  }

  private void commit(int tenant, Slice slice) {
    assertThat(peer.ask(write(1, tenant, settled(1, slice))).join().hasWritten()).isTrue();
  }

  /** The second survey is answered once all that the first has caused is done. */
  private void settle() {
    for (int time = 0; time < 2; time++) {
      Order.Builder survey = survey(1, 100);
      survey.getSurveyBuilder().setLevel(FormatLevel.SUPPORTED);
      assertThat(peer.ask(survey).join().hasSurveyed()).isTrue();
    }
  }

  private void plug(String name, String setting) throws IOException {
    ovs.vsctl("add-port", "br0", name, "--", "set", "interface", name, "type=dummy", setting);
    ovs.appctl("netdev-dummy/set-admin-state", name, "up");
  }
}
