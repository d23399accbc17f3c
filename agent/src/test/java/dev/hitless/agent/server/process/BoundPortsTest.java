package dev.hitless.agent.server.process;

import static dev.hitless.agent.Examples.attachment;
import static dev.hitless.agent.Examples.deliver;
import static dev.hitless.agent.Examples.settled;
import static dev.hitless.agent.Examples.survey;
import static dev.hitless.agent.Examples.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.agent.Examples;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.core.ports.Origin;
import dev.hitless.agent.server.process.FakeController.Peer;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.openflow.ovs.PrivateOvs;
import dev.hitless.policy.Action.NextStage;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Entry;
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
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.agent.KnownPorts;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Tenure;
import dev.hitless.wire.api.PortStatus;
import dev.hitless.wire.api.PortStatus.State;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** On a real Open vSwitch, whose tenant has host 1 on the interface till, and host 2 on port 2. */
@Timeout(300)
class BoundPortsTest {
  private static final Slice SLICE =
      Slice.of(attachment(1, 20), attachment(2, 20), deliver(1, 1, 20), deliver(2, 2, 20));
  private static final Slice OTHERS =
      Slice.of(attachment(1, 30), attachment(2, 30), deliver(1, 1, 30), deliver(2, 2, 30));
  private static final Pattern OUTPUT = Pattern.compile("(?<=^|,)[a-z0-9-]+(?=,|$)");

  private final Site site;
  private final PrivateOvs ovs;
  private AgentServer agent;
  private Peer peer;
  private long position;
  private int level = FormatLevel.SUPPORTED;

  BoundPortsTest(@TempDir Path folder) throws Exception {
    site = new Site(folder);
    ovs = site.own(PrivateOvs.start(folder));
    plug("till", "ofport_request=1");
    agent = site.startAgent(ovs.openflow());
    peer = site.nextHello();
    settle();
  }

  @AfterEach
  void stop() throws Exception {
    site.close();
  }

  @Test
  void aStrangerThatGetsTheNumberIsShutOutAndTheInterfaceIsFollowed() throws Exception {
    plug("vault", "external_ids:iface-id=host-2");
    commit(1, SLICE);
    awaitServing("vault");

    vsctl("del-port vault");
    awaitState(State.MISSING);
    plug("lodger", "ofport_request=2");
    await().atMost(Site.PATIENCE).until(() -> port().getNumberHeldBy().equals("lodger"));
    assertShutOut("lodger");

    plug("vault", "ofport_request=9", "external_ids:iface-id=host-2");
    awaitServing("vault");
    awaitState(State.MOVED);
    assertThat(exits("lodger", 1)).isEmpty();
    assertThat(exits("vault", 2)).as("back out of its own port").containsExactly("vault");
    assertASuccessorRewritesNothing();
  }

  @Test
  void aMachineIsServedThroughoutWhileItsPortsNumberGivesWayToItsInterfacesIdAndBack()
      throws Exception {
    plug("vault", "ofport_request=2", "external_ids:iface-id=host-2");
    Slice numbered = untaggedAt(2, InterfaceIds.NONE);
    List<Slice> versions =
        List.of(
            numbered, untaggedAt(InterfaceIds.portsOf("host-2").getFirst(), "host-2"), numbered);
    commit(1, numbered);
    awaitState(State.UP);

    for (int next = 2; next <= versions.size(); next++) {
      var rows =
          List.of(
              new LiveSlice.Row(new Version(next - 1), versions.get(next - 2)),
              new LiveSlice.Row(new Version(next), versions.get(next - 1)));
      for (int stamped = next - 1; stamped <= next; stamped++) {
        var live = new LiveSlice(rows, true, Stamp.firstOf(new Version(stamped)));
        assertThat(peer.ask(write(1, 7, live)).join().hasWritten()).isTrue();
        assertTalksUntagged("version %d is stamped beside %d".formatted(stamped, next));
      }
      assertASuccessorRewritesNothing();
      assertTalksUntagged("after the agent's restart");
      commit(next, versions.get(next - 1));
      assertTalksUntagged("version %d is alone".formatted(next));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theWayBackToItsNumberNeedsNoRequestForIt(boolean isRollback) throws Exception {
    plug("vault", "external_ids:iface-id=host-2");
    Slice numbered = untaggedAt(2, InterfaceIds.NONE);
    Slice named = untaggedAt(InterfaceIds.portsOf("host-2").getFirst(), "host-2");
    commit(1, numbered);
    awaitState(State.UP);
    commit(2, named);
    settle();

    var rows = List.of(Examples.row(2, named, 0), Examples.row(3, numbered, 0));
    var prepared = new LiveSlice(rows, true, Stamp.firstOf(new Version(2)));
    writeAfter(7, 2, prepared, isRollback ? rollingBack() : KnownPorts.newBuilder());
    settle();
    assertTalksUntagged("while it is prepared");
    commit(3, numbered);
    settle();

    assertTalksUntagged("once the named port has gone");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anInterfaceThatIsAddedAgainAtAnotherPortIsServedAtOnce(boolean isLower) throws Exception {
    plug("vault", "external_ids:iface-id=host-2");
    List<Integer> ports = InterfaceIds.portsOf("host-2").stream().sorted().toList();
    Slice first = untaggedAt(ports.get(1), "host-2");
    Slice again = untaggedAt(ports.get(isLower ? 0 : 2), "host-2");
    commit(1, first);
    settle();

    for (int stamp = 1; stamp <= 2; stamp++) {
      peer.ask(write(1, 7, Examples.live(stamp, first, again))).join();
      assertTalksUntagged("version %d is stamped".formatted(stamp));
    }
    assertASuccessorRewritesNothing();
  }

  @Test
  void ofTwoInterfacesWithOneIdTheNewerIsServedAndTheOtherIsReported() throws Exception {
    plug("leftover", "external_ids:iface-id=host-2");
    commit(1, untaggedAt(InterfaceIds.portsOf("host-2").getFirst(), "host-2"));

    plug("vault", "external_ids:iface-id=host-2");

    await().atMost(Site.PATIENCE).untilAsserted(() -> assertTalksUntagged("beside a leftover"));
    assertThat(exitsOf("in_port=leftover", 1)).isEmpty();
    await()
        .atMost(Site.PATIENCE)
        .until(() -> peer.edgePorts.getFirst().getUnservedTwinsList().equals(List.of("leftover")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherDeviceBehindAKeptRowIsShutOut(boolean agentIsDown) throws Exception {
    plug("vault", "options:ifindex=41");
    commit(1, SLICE);
    awaitState(State.UP);
    settle();
    if (agentIsDown) {
      agent.stop(Site.ID);
    }

    vsctl("set interface vault options:ifindex=42");
    if (agentIsDown) {
      restartAgent();
    }

    await().atMost(Site.PATIENCE).untilAsserted(() -> assertShutOut("vault"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anInterfaceThatIsReplacedUnderItsNameInOneTransactionIsShutOut(boolean agentIsDown)
      throws Exception {
    plug("vault", "external_ids:iface-id=host-2");
    commit(1, SLICE);
    awaitSealOf(2);
    if (agentIsDown) {
      agent.stop(Site.ID);
    }

    vsctl(
        "del-port vault -- add-port br0 vault -- set interface vault type=dummy external_ids:iface-id=x");
    if (agentIsDown) {
      ovs.appctl("netdev-dummy/set-admin-state", "vault", "up");
      await().atMost(Site.PATIENCE).untilAsserted(() -> assertShutOut("vault"));
      restartAgent();
    }

    await().atMost(Site.PATIENCE).untilAsserted(() -> assertShutOut("vault"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"del-port vault -- add-port br0 vault", "del-port vault -- add-port br0 lodger"})
  void theTablesThemselvesShutOutWhateverTakesANamedInterfacesNumber(String replacing)
      throws Exception {
    serveASealedInterface();
    assertASuccessorRewritesNothing();
    agent.stop(Site.ID);
    assertTalksUntagged("without an agent");

    String name = replacing.substring(replacing.lastIndexOf(' ') + 1);
    vsctl("%s -- set interface %s type=dummy ofport_request=2".formatted(replacing, name));
    ovs.appctl("netdev-dummy/set-admin-state", name, "up");

    assertThat(vsctl("get interface " + name + " ofport")).isEqualTo("2");
    await().atMost(Site.PATIENCE).until(() -> exits("till", 2).isEmpty());
    assertThat(exitsOf("in_port=" + name, 1)).isEmpty();
  }

  @Test
  void aSealOutlastsARestartAndEndsWithItsAttachment() throws Exception {
    serveASealedInterface();

    ovs.powerOff();
    ovs.powerOn();
    peer = site.nextHello();
    settle();
    assertTalksUntagged("after the restart");

    commit(2, Slice.of(attachment(1, 20)));
    await().atMost(Site.PATIENCE).until(() -> vsctl("get port vault lacp").equals("[]"));
    assertThat(vsctl("get port vault external_ids")).isEqualTo("{}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"lacp=off", "other_config:lacp-fallback-ab=true"})
  void anInterfaceWhoseSealDoesNotHoldIsServedWithoutIt(String setting) throws Exception {
    serveASealedInterface();

    vsctl("set port vault " + setting);

    await().atMost(Site.PATIENCE).until(() -> !ovs.ofctl("dump-flows").contains("members:2)"));
    assertTalksUntagged("with " + setting);
  }

  @Test
  void aSealedInterfacesPacketsMayPassEveryStage() throws Exception {
    serveASealedInterface();
    Slice named = untaggedAt(InterfaceIds.portsOf("host-2").getFirst(), "host-2");
    var entries = new ArrayList<Entry>();
    for (int stage = 0; stage < NextStage.HIGHEST; stage++) {
      var next = new NextStage(stage + 1, Groups.NONE, Groups.NONE);
      entries.add(new Rule(200, Match.of(List.of(Condition.of(MatchField.STAGE, stage))), next));
    }

    commit(2, Slice.of(entries).with(named));

    assertTalksUntagged("after all stages");
  }

  private void serveASealedInterface() throws IOException {
    plug("vault", "external_ids:iface-id=host-2");
    commit(1, untaggedAt(InterfaceIds.portsOf("host-2").getFirst(), "host-2"));
    awaitSealOf(2);
    assertTalksUntagged("with its seal");
  }

  @Test
  void norIsOneThatAnotherTenantHasNamedTakenByTheNumberThatItAsksFor() throws Exception {
    plug("vault", "ofport_request=2", "external_ids:iface-id=host-2");
    commit(1, untaggedAt(InterfaceIds.portsOf("host-2").getFirst(), "host-2"));
    settle();

    assertThat(peer.ask(write(1, 8, settled(1, OTHERS))).join().hasWritten()).isTrue();
    settle();

    assertTalksUntagged("beside the other tenant's attachment");
    assertThat(exitsOf("in_port=vault,dl_vlan=30", 1)).isEmpty();
  }

  @Test
  void anInterfaceThatAnotherTenantHasByItsNumberIsNotShared() throws Exception {
    plug("vault", "ofport_request=2", "external_ids:iface-id=host-2");
    Slice numbered = untaggedAt(2, InterfaceIds.NONE);
    commit(1, numbered);
    awaitState(State.UP);
    Slice named = untaggedAt(InterfaceIds.portsOf("host-2").getFirst(), "host-2");
    var rows =
        List.of(
            new LiveSlice.Row(new Version(1), numbered), new LiveSlice.Row(new Version(2), named));
    peer.ask(write(1, 7, new LiveSlice(rows, true, Stamp.firstOf(new Version(2))))).join();

    assertThat(peer.ask(write(1, 8, settled(1, OTHERS))).join().hasWritten()).isTrue();

    assertThat(exitsOf("in_port=vault,dl_vlan=30", 1)).containsExactly("till");
    assertThat(exits("till", 2)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewAgentKeepsServingANamedInterfaceOfASliceThatIsHalfWritten(boolean followsANumberedPort)
      throws Exception {
    plug("vault", "ofport_request=2", "external_ids:iface-id=host-2");
    Slice first =
        followsANumberedPort ? untaggedAt(2, InterfaceIds.NONE) : Slice.of(deliver(9, 1, 20));
    commit(1, first);
    Slice named = untaggedAt(InterfaceIds.portsOf("host-2").getFirst(), "host-2");
    peer.ask(write(1, 7, Examples.live(2, first, named))).join();
    settle();
    agent.stop(Site.ID);
    ovs.ofctl("add-flow", Examples.stagedRuleOf(7));

    restartAgent();

    assertTalksUntagged("before any controller has mended the slice");
  }

  private static Slice untaggedAt(int port, String id) {
    var addressing =
        new Addressing(List.of(Prefix.parse("10.0.0.2")), List.of(), List.of(), false, id);
    return Slice.of(
        attachment(1, 20),
        new Attachment(port, Attachment.UNTAGGED, 0x0200_0000_0002L, addressing),
        deliver(1, 1, 20),
        deliver(2, port, Attachment.UNTAGGED));
  }

  private void assertTalksUntagged(String when) throws IOException {
    assertThat(exits("till", 2)).as(when).containsExactly("vault");
    assertThat(exitsOf("in_port=vault", 1)).as(when).containsExactly("till");
  }

  @Test
  void nobodyTakesANumberInServiceFromItsHolderWhileTheAgentIsDown() throws Exception {
    plug("vault");
    commit(1, SLICE);
    awaitState(State.UP);
    agent.stop(Site.ID);

    plug("lodger");
    vsctl("set interface lodger ofport_request=2");

    assertThat(exits("till", 2)).containsExactly("vault");
    assertThat(exits("lodger", 1)).isEmpty();
  }

  @Test
  void nobodyIsServedUnderANumberThatItsHolderHasLeftWhileTheAgentIsDown() throws Exception {
    plug("vault");
    commit(1, SLICE);
    awaitSealOf(2);
    assertASuccessorRewritesNothing();
    agent.stop(Site.ID);
    awaitServing("vault");

    vsctl("del-port vault");
    plug("lodger", "ofport_request=2");

    assertShutOut("lodger");
    restartAgent();
    assertShutOut("lodger");
  }

  @Test
  void norUnderThatOfANetworkCard() throws Exception {
    plug("vault", "type=internal", "mac=\"00:1b:21:00:00:07\"");
    commit(1, SLICE);
    awaitState(State.UP);
    agent.stop(Site.ID);

    vsctl("del-port vault");
    plug("lodger", "ofport_request=2");

    List<String> unwatched = exits("till", 2);
    restartAgent();

    assertShutOut("lodger");
    KnownBug.shows("3-T21", "lodger", () -> assertThat(unwatched).isEmpty());
  }

  @Test
  void aNumberedPortIsSealedOnlyAfterTheRaise() throws Exception {
    level = FormatLevel.TENTH_RELEASE;
    agent.stop(Site.ID);
    restartAgent();
    plug("vault");
    commit(1, SLICE);
    awaitServing("vault");
    settle();
    assertThat(vsctl("get port vault lacp")).isEqualTo("[]");

    level = FormatLevel.SUPPORTED;
    awaitSealOf(2);

    awaitServing("vault");
  }

  private void awaitSealOf(int number) {
    settle();
    await()
        .atMost(Site.PATIENCE)
        .until(() -> ovs.ofctl("dump-flows").contains("members:" + number + ")"));
    settle();
  }

  @Test
  void aRivalGetsTheNumberOnlyOnceThePortIsClosed() throws Exception {
    plug("vault", "ofport_request=2");
    plug("lodger", "ofport_request=2");
    commit(1, SLICE);
    awaitState(State.UP);
    agent.stop(Site.ID);

    vsctl("del-port vault");
    plug("bystander");
    assertShutOut("lodger");

    restartAgent();
    await().atMost(Site.PATIENCE).until(() -> port().getNumberHeldBy().equals("lodger"));
    assertShutOut("lodger");
    assertThat(vsctl("get interface lodger external_ids")).isEqualTo("{}");
  }

  @Test
  void theAgentsOwnRequestForANumberMovesNoInterfaceToThatPort() throws Exception {
    plug("vault");
    plug("spare");
    commit(1, SLICE);
    awaitState(State.UP);
    vsctl("set Open_vSwitch . external_ids:hitless-leaf-1-port-2=spare");
    awaitState(State.MOVED);
    assertThat(vsctl("get interface spare ofport_request")).isEqualTo("3");
    assertThat(vsctl("get interface vault ofport_request")).isEqualTo("[]");

    peer.ask(write(1, 8, settled(1, Slice.of(attachment(3, 30))))).join();
    settle();

    assertThat(exits("till", 2)).containsExactly("spare");
  }

  @Test
  void aNewAgentWithoutAControllerFindsThatNumbersWereSwapped() throws Exception {
    vsctl("set interface till external_ids:iface-id=host-1");
    plug("vault", "external_ids:iface-id=host-2");
    commit(1, SLICE);
    awaitState(State.UP);
    agent.stop(Site.ID);
    vsctl("del-port till -- del-port vault");
    plug("till", "ofport_request=2", "external_ids:iface-id=host-1");
    plug("vault", "ofport_request=1", "external_ids:iface-id=host-2");

    site.startAgent(ovs.openflow(), List.of());

    awaitServing("vault");
  }

  @Test
  void aRestartOfTheSwitchEndsNoBinding() throws Exception {
    plug("vault");
    commit(1, SLICE);
    awaitState(State.UP);
    agent.stop(Site.ID);
    vsctl("del-port vault");
    ovs.powerOff();
    ovs.powerOn();
    plug("lodger");
    assertThat(vsctl("get interface lodger ofport")).isEqualTo("2");

    restartAgent();
    commit(1, SLICE);

    assertShutOut("lodger");
  }

  @Test
  void aSwitchThatHasLostItsDatabaseServesOnlyInterfacesThatAskForTheirNumbers() throws Exception {
    plug("vault");
    commit(1, SLICE);
    awaitState(State.UP);
    ovs.powerOff();
    vsctl("--no-wait clear Open_vSwitch . external_ids");
    ovs.powerOn();
    peer = site.nextHello();

    awaitState(State.MISSING);
    assertShutOut("vault");
    vsctl("set interface vault ofport_request=2");
    awaitServing("vault");
  }

  @Test
  void norIsAnyOtherServedByAnAgentThatHasHeardNoController() throws Exception {
    plug("vault");
    commit(1, SLICE);
    awaitState(State.UP);
    agent.stop(Site.ID);
    agent = site.startAgent(ovs.openflow());
    site.nextHello();
    ovs.powerOff();
    vsctl("--no-wait clear Open_vSwitch . external_ids");
    ovs.powerOn();
    peer = site.nextHello();

    await().atMost(Site.PATIENCE).until(() -> exits("till", 1).equals(List.of("till")));
    assertShutOut("vault");
  }

  @Test
  void aPortIsClosedThoughItsTableIsFull() throws Exception {
    plug("vault");
    commit(1, SLICE);
    awaitState(State.UP);
    ovs.limitTables(Map.of(PipelineLayout.DELIVERY, 2));

    vsctl("del-port vault");
    plug("lodger", "ofport_request=2");

    await().atMost(Site.PATIENCE).untilAsserted(() -> assertShutOut("lodger"));
  }

  @Test
  void aPortPassesToTheNextMachineThoughTheAgentRestartsInBetween() throws Exception {
    plug("vault");
    commit(1, SLICE);
    awaitState(State.UP);
    vsctl("del-port vault");
    awaitState(State.MISSING);
    plug("next", "ofport_request=2");
    peer.ask(write(1, 8, settled(1, Slice.of(attachment(2, 30))))).join();
    settle();
    agent.stop(Site.ID);
    restartAgent();

    peer.ask(write(1, 7, LiveSlice.ABSENT)).join();

    await().atMost(Site.PATIENCE).until(() -> port().getInterface().equals("next"));
  }

  /** The old attachment stays until it is collected, by when the next machine has its own. */
  @Test
  void aPortPassesToTheNextMachineOnceTheOldAttachmentsHaveGone() throws Exception {
    plug("vault");
    commit(1, SLICE);
    awaitState(State.UP);
    vsctl("del-port vault");
    awaitState(State.MISSING);
    plug("next", "ofport_request=2");
    peer.ask(write(1, 8, settled(1, Slice.of(attachment(2, 30))))).join();
    settle();
    assertShutOut("next");

    peer.ask(write(1, 7, LiveSlice.ABSENT)).join();

    awaitState(State.UP);
    assertThat(port().getInterface()).isEqualTo("next");
  }

  @Test
  void aPortWhoseAttachmentOnlyAwaitsCollectionPassesAtOnceAndOldPacketsDoNotFollow()
      throws Exception {
    plug("vault");
    commit(1, SLICE);
    awaitState(State.UP);
    Slice rest = Slice.of(attachment(1, 20));
    peer.ask(write(1, 7, Examples.live(2, SLICE, rest))).join();
    plug("uplink", "ofport_request=" + Examples.LINK);
    String old = "in_port=uplink,dl_dst=02:00:00:00:00:07,dl_src=02:01:00:00:00:01";
    assertThat(exitsOf(old, 2)).containsExactly("vault");
    vsctl("del-port vault");
    awaitState(State.MISSING);
    plug("next", "ofport_request=2");

    Slice other = Slice.of(attachment(1, 30), attachment(2, 30), deliver(2, 2, 30));
    peer.ask(write(1, 8, settled(1, other))).join();

    for (int agents = 0; agents < 2; agents++) {
      awaitState(State.UP);
      settle();
      assertThat(exitsOf("in_port=till,dl_vlan=30", 2)).containsExactly("next");
      assertThat(exitsOf(old, 2)).isEmpty();
      assertASuccessorRewritesNothing();
    }
    peer.ask(write(1, 7, settled(2, rest))).join();
    settle();
    assertThat(boundName(2)).isEqualTo("next");
    assertThat(ovs.appctl("bridge/dump-flows", "br0"))
        .doesNotContainPattern("table_id=6, .*priority=4");
  }

  @Test
  void aPortThatIsAttachedFirstTakesOnlyAnInterfaceThatAsksForIt() throws Exception {
    commit(1, SLICE);
    awaitState(State.MISSING);
    plug("lodger");
    await().atMost(Site.PATIENCE).until(() -> port().getNumberHeldBy().equals("lodger"));
    assertShutOut("lodger");

    plug("vault", "ofport_request=2");

    awaitServing("vault");
  }

  @Test
  void anOperatorGivesThePortToAnotherInterface() throws Exception {
    plug("vault");
    plug("spare-with-a-long-name");
    commit(1, SLICE);
    awaitState(State.UP);

    vsctl("set Open_vSwitch . external_ids:hitless-leaf-1-port-2=spare-with-a-long-name");

    awaitServing("spare-with-a-long-name");
    assertThat(exits("vault", 1)).isEmpty();
  }

  @Test
  void aPortWhoseAttachmentsWereRemovedIsFreeAgain() throws Exception {
    plug("vault");
    commit(1, SLICE);
    peer.ask(write(1, 7, LiveSlice.ABSENT)).join();
    vsctl("del-port vault");
    plug("next", "ofport_request=2");

    commit(3, SLICE);

    awaitServing("next");
  }

  @Test
  void anUrgentRefillBindsNoPortByItsNumber() throws Exception {
    plug("lodger");

    writeAfter(7, 1, settled(1, SLICE), KnownPorts.newBuilder());

    awaitState(State.MISSING);
    assertShutOut("lodger");
  }

  @Test
  void norDoesAnotherTenantsCommitThatComesBeforeTheRefill() throws Exception {
    plug("lodger");

    writeAfter(8, 0, settled(1, Slice.of(attachment(2, 30))), KnownPorts.newBuilder().addUsed(2));
    writeAfter(7, 1, settled(1, SLICE), KnownPorts.newBuilder());

    awaitState(State.MISSING);
    assertShutOut("lodger");
  }

  @Test
  void aPortWhoseAttachmentsWentWhileTheSwitchWasOffIsFree() throws Exception {
    plug("vault");
    commit(1, SLICE);
    awaitState(State.UP);
    agent.stop(Site.ID);
    ovs.powerOff();
    ovs.powerOn();
    vsctl("set interface vault ofport_request=9");
    plug("next", "ofport_request=2");
    restartAgent();

    writeAfter(8, 0, settled(1, SLICE), KnownPorts.newBuilder());

    assertThat(exits("till", 2)).containsExactly("next");
    assertThat(exits("vault", 1)).isEmpty();
    settle();
    assertThat(boundName(2)).isEqualTo("next");
  }

  @Test
  void aBindingThatAnOperatorSetsBeforeTheFirstAttachmentHolds() throws Exception {
    plug("lodger");
    plug("vault");
    vsctl("set Open_vSwitch . external_ids:hitless-leaf-1-port-2=vault");
    agent.stop(Site.ID);
    restartAgent();

    writeAfter(7, 0, settled(1, SLICE), KnownPorts.newBuilder());

    awaitServing("vault");
  }

  @Test
  void aPortThatHadMovedIsNotBoundByNumberWhileItsLastInterfaceIsStillThere() throws Exception {
    plug("lodger");
    plug("vault");
    commit(1, SLICE);
    awaitState(State.UP);
    vsctl("set Open_vSwitch . external_ids:hitless-leaf-1-port-2=vault");
    awaitState(State.MOVED);
    peer.ask(write(1, 7, LiveSlice.ABSENT)).join();

    writeAfter(7, 2, settled(3, SLICE), KnownPorts.newBuilder());

    awaitState(State.MISSING);
    assertShutOut("lodger");
  }

  @Test
  void aRollbackBeforeTheCollectionHandsNoPortOver() throws Exception {
    plug("vault");
    commit(1, SLICE);
    awaitState(State.UP);
    Slice rest = Slice.of(attachment(1, 20));
    peer.ask(write(1, 7, Examples.live(2, SLICE, rest))).join();
    vsctl("del-port vault");
    awaitState(State.MISSING);
    plug("lodger", "ofport_request=2");

    writeAfter(7, 2, Examples.live(3, SLICE, rest, SLICE), KnownPorts.newBuilder().addReturning(2));
    settle();

    assertShutOut("lodger");
  }

  @Test
  void aRollbackDoesNotClaimANameThatAnotherPortHasBeenBoundToSince() throws Exception {
    plug("tap0");
    commit(1, SLICE);
    awaitState(State.UP);
    commit(2, Slice.of(attachment(1, 20)));
    vsctl("set interface tap0 ofport_request=5");
    peer.ask(write(1, 8, settled(1, Slice.of(attachment(5, 30))))).join();
    await().atMost(Site.PATIENCE).until(() -> boundName(5).equals("tap0"));

    writeAfter(7, 2, settled(3, SLICE), KnownPorts.newBuilder().addUsed(5).addReturning(2));
    settle();

    assertThat(boundName(2)).isEmpty();
  }

  @Test
  void aRestoreServesNoInterfaceThatAnotherTenantHasBroughtToThePort() throws Exception {
    passThePortToTenant8();

    Order.Builder restore = write(1, 7, settled(2, SLICE));
    restore.getWriteBuilder().clearStamp().setKeepStamp(true);
    assertThat(peer.ask(restore).join().hasWritten()).isTrue();

    assertShutOut("lodger");
    agent.stop(Site.ID);
    restartAgent();
    assertShutOut("lodger");
    assertThat(port().getBarredVlansList()).containsExactly(20);
    plug("vault");
    vsctl("set Open_vSwitch . external_ids:hitless-leaf-1-port-2=vault");
    awaitServing("vault");
  }

  @Test
  void norOneThatSeventeenTenantsShare() throws Exception {
    passThePortToTenant8();
    for (int tenant = 9; tenant <= 24; tenant++) {
      LiveSlice joining = settled(1, Slice.of(attachment(2, 100 + tenant)));
      writeAfter(tenant, 0, joining, KnownPorts.newBuilder().addUsed(1).addUsed(2));
    }
    settle();

    Order.Builder restore = write(1, 7, settled(2, SLICE));
    restore.getWriteBuilder().clearStamp().setKeepStamp(true);
    assertThat(peer.ask(restore).join().hasWritten()).isTrue();

    assertShutOut("lodger");
  }

  @Test
  void norOneThatGotThePortUnderAReleaseThatKeptNoNote() throws Exception {
    passThePortToTenant8();
    agent.stop(Site.ID);
    vsctl("remove Open_vSwitch . external_ids hitless-leaf-1-tenants-2");
    restartAgent();

    restoreTenant7();

    assertShutOut("lodger");
  }

  @Test
  void norOneThatANewDatabaseHasOnlySeenAnotherTenantCommitTo() throws Exception {
    plug("lodger", "ofport_request=2");
    attachTenant8(1);

    restoreTenant7();

    assertShutOut("lodger");
  }

  @Test
  void norOneThatWasBoundByHandForATenantThatIsYetToCommit() throws Exception {
    plug("vault");
    commit(1, SLICE);
    commit(2, Slice.of(attachment(1, 20)));
    settle();
    plug("lodger");
    vsctl("set Open_vSwitch . external_ids:hitless-leaf-1-port-2=lodger");
    agent.stop(Site.ID);
    restartAgent();

    restoreTenant7();

    assertShutOut("lodger");
  }

  @Test
  void aRestoreBringsAllOfAPortsTenantsBackToTheInterfaceThatTheyHad() throws Exception {
    shareThePortThatTenant7ThenLeaves();
    agent.stop(Site.ID);
    ovs.powerOff();
    ovs.powerOn();
    restartAgent();

    restore(8, Slice.of(attachment(2, 30)));
    restoreTenant7();

    assertThat(exits("till", 2)).containsExactly("vault");
  }

  private void startBeforeTheRaise() throws InterruptedException {
    level = FormatLevel.LOWEST;
    agent.stop(Site.ID);
    restartAgent();
  }

  @Test
  void theRaiseClosesNoPortAndNorDoesAnAutomaticRollbackAcrossIt() throws Exception {
    startBeforeTheRaise();
    shareThePortThatTenant7ThenLeaves();

    level = FormatLevel.SUPPORTED;
    settle();
    rollBackAutomatically(rollingBack().addUsed(2));

    assertThat(exits("till", 2)).containsExactly("vault");
    assertThat(vsctl("get Open_vSwitch . external_ids")).contains("vault/", "tenants");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewInterfaceWithTheOldOnesNameIsShutOutUntilItIsBoundByHand(boolean agentIsDown)
      throws Exception {
    plug("vault", "ofport_request=2");
    commit(1, SLICE);
    awaitState(State.UP);
    if (agentIsDown) {
      agent.stop(Site.ID);
    }

    vsctl("del-port vault");
    plug("vault", "ofport_request=2");
    if (agentIsDown) {
      restartAgent();
    }

    await().atMost(Site.PATIENCE).until(() -> port().getNumberHeldBy().equals("vault"));
    settle();
    assertShutOut("vault");
    vsctl("set Open_vSwitch . external_ids:hitless-leaf-1-port-2=vault");
    awaitServing("vault");
  }

  @Test
  void norDoesARollbackServeIt() throws Exception {
    plug("vault");
    commit(1, SLICE);
    awaitState(State.UP);
    commit(2, Slice.of(attachment(1, 20)));
    settle();
    vsctl("del-port vault");
    plug("vault", "ofport_request=2");

    writeAfter(7, 2, settled(3, SLICE), rollingBack());
    settle();

    assertShutOut("vault");
  }

  @Test
  void norIsANewBondWithTheOldOnesNameServed() throws Exception {
    bond("active-backup");
    commit(1, SLICE);
    awaitState(State.UP);
    vsctl("del-port pair");
    awaitState(State.MISSING);

    bond("active-backup");

    await().atMost(Site.PATIENCE).until(() -> port().getNumberHeldBy().equals("left"));
    assertShutOut("left");
  }

  @Test
  void aNetworkCardIsKnownByItsAddressWhenItIsAddedAgain() throws Exception {
    plug("vault", "type=internal", "mac=\"00:1b:21:00:00:07\"");
    commit(1, SLICE);
    awaitState(State.UP);
    vsctl("del-port vault");
    awaitState(State.MISSING);

    plug("vault", "type=internal", "mac=\"00:1b:21:00:00:07\"");

    awaitServing("vault");
  }

  @Test
  void anOperatorMayNameAnInterfaceByItsBareId() throws Exception {
    commit(1, SLICE);
    awaitState(State.MISSING);
    plug("vnet0", "external_ids:iface-id=host-17");

    vsctl("set Open_vSwitch . external_ids:hitless-leaf-1-port-2=host-17");

    awaitServing("vnet0");
    await().atMost(Site.PATIENCE).until(() -> port().getInterface().equals("iface-id:host-17"));
  }

  @Test
  void norDoesARollbackOnceThatTenantHasLeft() throws Exception {
    passThePortToTenant8();
    writeAfter(8, 2, settled(2, Slice.of(attachment(1, 30))), KnownPorts.newBuilder());
    settle();

    writeAfter(7, 2, settled(3, SLICE), rollingBack());

    assertShutOut("lodger");
  }

  @Test
  void itStaysClosedIfTheAgentDiesBeforeItHasStoredThat() throws Exception {
    passThePortToTenant8();
    writeAfter(8, 2, settled(2, Slice.of(attachment(1, 30))), KnownPorts.newBuilder());
    settle();
    String stored = vsctl("get Open_vSwitch . external_ids");
    writeAfter(7, 2, settled(3, SLICE), rollingBack());
    settle();
    agent.stop(Site.ID);
    ovs.vsctl("set", "Open_vSwitch", ".", "external_ids=" + stored);

    restartAgent();

    assertShutOut("lodger");
  }

  @Test
  void whileThatTenantIsThereARollbackIsDeclinedAlsoIfThePortWasBoundByHand() throws Exception {
    passThePortToTenant8("set Open_vSwitch . external_ids:hitless-leaf-1-port-2=lodger");
    Order.Builder rollback = write(1, 7, settled(3, SLICE));
    rollback.getWriteBuilder().setKnownPorts(rollingBack().addUsed(2));

    assertThat(peer.ask(rollback).join().getDeclined().getDetail()).contains("port 2 has passed");

    assertShutOut("lodger");
    assertThat(port().getInterface()).isEqualTo("lodger");
  }

  @Test
  void theRefillOfAnAttachmentThatOnlyAwaitsCollectionClosesNoPort() throws Exception {
    passThePortToTenant8();

    writeAfter(
        7,
        2,
        Examples.live(2, SLICE, Slice.of(attachment(1, 20))),
        KnownPorts.newBuilder().addUsed(2));
    settle();

    assertThat(boundName(2)).isEqualTo("lodger");
  }

  @Test
  void anAutomaticRollbackIsMadeAllTheSameAndClosesThePort() throws Exception {
    passThePortToTenant8();
    Order.Builder rollback = write(1, 7, settled(3, SLICE));
    rollback.getWriteBuilder().setKnownPorts(rollingBack().addUsed(2)).setRollsBack(true);

    assertThat(peer.ask(rollback).join().hasWritten()).isTrue();

    assertShutOut("lodger");
  }

  @Test
  void aRestoreServesNoInterfaceThatWasBoundByHandAfterItsTenantsCommit() throws Exception {
    plug("vault");
    commit(1, SLICE);
    awaitState(State.UP);
    commit(2, Slice.of(attachment(1, 20)));
    settle();
    attachTenant8(1);
    bindLodgerByHand();

    restoreTenant7();

    assertShutOut("lodger");
  }

  @Test
  void norOneWhoseTenantOnceSharedThePortsInterfaceBefore() throws Exception {
    passThePortToTenant8();
    commit(3, SLICE);
    settle();
    commit(4, Slice.of(attachment(1, 20)));
    writeAfter(8, 2, settled(2, Slice.of(attachment(1, 30))), KnownPorts.newBuilder());
    settle();
    vsctl("del-port lodger");
    plug("teller", "ofport_request=2");
    attachTenant8(3);

    restoreTenant7();

    assertShutOut("teller");
  }

  @Test
  void norOneThatHasAskedForThePortSinceTheDatabaseWasLost() throws Exception {
    plug("lodger", "ofport_request=2");
    refill(8, Slice.of(attachment(2, 30)));

    restoreTenant7();

    assertShutOut("lodger");
  }

  @Test
  void refillsBringAllOfAPortsTenantsBackAcrossALostDatabaseAndANewBinding() throws Exception {
    plug("vault", "ofport_request=2");
    refill(8, Slice.of(attachment(2, 30)));
    refill(9, Slice.of(attachment(2, 40)));
    bindLodgerByHand();

    refill(7, SLICE);

    assertThat(exits("till", 2)).containsExactly("lodger");
  }

  @Test
  void aRestoreOfASwitchThatHasLostItsDatabaseLeavesItsPortsToBeBoundByHand() throws Exception {
    plug("vault", "ofport_request=2");
    restore(8, Slice.of(attachment(2, 30)));
    restoreTenant7();
    assertShutOut("vault");

    vsctl("set Open_vSwitch . external_ids:hitless-leaf-1-port-1=till");
    vsctl("set Open_vSwitch . external_ids:hitless-leaf-1-port-2=vault");

    awaitServing("vault");
  }

  @Test
  void aRollbackThatOvertakesTheOtherTenantsRefillIsDeclinedToo() throws Exception {
    passThePortToTenant8();
    agent.stop(Site.ID);
    ovs.powerOff();
    ovs.powerOn();
    restartAgent();
    Order.Builder rollback = write(1, 7, settled(3, SLICE));
    rollback.getWriteBuilder().setKnownPorts(rollingBack().addUsed(2));

    assertThat(peer.ask(rollback).join().getDeclined().getDetail()).contains("port 2 has passed");
  }

  @Test
  void noCommitTakesAPortWhoseMovedInterfaceAnothersRollbackMayNeed() throws Exception {
    moveTheInterfaceThatTenant8HasLeft();
    Order.Builder commit = write(1, 7, settled(1, SLICE));
    commit.getWriteBuilder().getKnownPortsBuilder().addUsed(1).addReturning(2);

    assertThat(peer.ask(commit).join().getDeclined().getDetail()).contains("port 2 is kept");
  }

  @Test
  void anAutomaticRollbackLeavesASharedPortOpen() throws Exception {
    shareThePortThatTenant7ThenLeaves();

    rollBackAutomatically(rollingBack().addUsed(2));

    assertThat(exits("till", 2)).containsExactly("vault");
  }

  @Test
  void itClosesOneWhoseTenantsWereLostWithTheDatabase() throws Exception {
    plug("lodger", "ofport_request=2");
    refill(8, Slice.of(attachment(2, 30)));

    rollBackAutomatically(rollingBack().addUsed(2));

    assertShutOut("lodger");
  }

  @Test
  void butNotOneThatItHasToItselfAndWhoseInterfaceAsksForIt() throws Exception {
    plug("lodger");
    rollBackAutomatically(rollingBack());
    assertShutOut("lodger");

    plug("vault", "ofport_request=2");

    awaitServing("vault");
  }

  @Test
  void itClosesOneThatHasBeenBoundByHandSince() throws Exception {
    shareThePortThatTenant7ThenLeaves();
    bindLodgerByHand();

    rollBackAutomatically(rollingBack().addUsed(2));

    assertShutOut("lodger");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andOneThatPassedToAnotherTenantBeforeTheDatabaseWasLost(boolean overtakesTheRefill)
      throws Exception {
    plug("lodger", "ofport_request=2");
    if (!overtakesTheRefill) {
      refill(8, Slice.of(attachment(2, 30)));
    }

    rollBackAutomatically(rollingBack().addUsed(2).addPassedOn(2));

    assertShutOut("lodger");
  }

  @Test
  void aRollbackByHandGetsAnInterfaceThatHasOnlyBeenGivenAnId() throws Exception {
    shareThePortThatTenant7ThenLeaves();
    vsctl("set interface vault external_ids:iface-id=host-17");
    await().atMost(Site.PATIENCE).until(() -> port().getInterface().contains("host-17"));
    settle();

    writeAfter(7, 2, settled(3, SLICE), rollingBack().addUsed(2).addPassedOn(2));

    assertThat(exits("till", 2)).containsExactly("vault");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRefillOfASwitchThatARestoreHasLeftOutServesNoStranger(boolean isBoundByHand)
      throws Exception {
    if (isBoundByHand) {
      shareThePortThatTenant7ThenLeaves();
      bindLodgerByHand();
    } else {
      plug("lodger", "ofport_request=2");
      refill(8, Slice.of(attachment(2, 30)));
    }

    overwrite(7, SLICE);

    assertShutOut("lodger");
  }

  @Test
  void itBringsAllOfAPortsTenantsBackToTheirOwnInterface() throws Exception {
    shareThePortThatTenant7ThenLeaves();
    overwrite(8, Slice.of(attachment(2, 30)));

    overwrite(7, SLICE);

    assertThat(exits("till", 2)).containsExactly("vault");
  }

  private void shareThePortThatTenant7ThenLeaves() throws IOException {
    plug("vault");
    commit(1, SLICE);
    awaitState(State.UP);
    attachTenant8(1);
    commit(2, Slice.of(attachment(1, 20)));
    settle();
  }

  private void rollBackAutomatically(KnownPorts.Builder ports) {
    Order.Builder rollback = write(1, 7, settled(3, SLICE));
    rollback.getWriteBuilder().setKnownPorts(ports).setRollsBack(true);
    assertThat(peer.ask(rollback).join().hasWritten()).isTrue();
    settle();
  }

  private void overwrite(int tenant, Slice slice) {
    Order.Builder refill = write(1, tenant, settled(9, slice));
    refill.getWriteBuilder().setBackground(true).setOverwritesHistory(true);
    assertThat(peer.ask(refill).join().hasWritten()).isTrue();
    settle();
  }

  private void moveTheInterfaceThatTenant8HasLeft() throws IOException {
    settle();
    plug("vault");
    writeAfter(8, 0, settled(1, Slice.of(attachment(2, 30))), KnownPorts.newBuilder());
    awaitState(State.UP);
    writeAfter(8, 2, settled(2, Slice.of(attachment(1, 30))), KnownPorts.newBuilder());
    settle();
    vsctl("set interface vault ofport_request=9");
  }

  @Test
  void onceThatIsGoneThePortGoesToAnInterfaceThatAsksForIt() throws Exception {
    moveTheInterfaceThatTenant8HasLeft();
    vsctl("del-port vault");
    plug("lodger", "ofport_request=2");
    settle();

    writeAfter(7, 0, settled(1, SLICE), KnownPorts.newBuilder().addUsed(1).addReturning(2));

    awaitServing("lodger");
  }

  @Test
  void aTenantThatHasLeftDoesNotCloseThePortToThoseThatAreRefilledAfterIt() throws Exception {
    plug("vault", "ofport_request=2");
    LiveSlice left = Examples.live(2, Slice.of(attachment(2, 30)), Slice.of(attachment(1, 30)));
    writeAfter(8, 2, left, KnownPorts.newBuilder());
    settle();

    refill(7, SLICE);

    assertThat(exits("till", 2)).containsExactly("vault");
  }

  private void attachTenant8(int version) {
    LiveSlice slice = settled(version, Slice.of(attachment(2, 30)));
    writeAfter(8, version - 1, slice, KnownPorts.newBuilder().addUsed(1));
    settle();
  }

  private void bindLodgerByHand() throws IOException {
    plug("lodger", "ofport_request=9");
    vsctl("set Open_vSwitch . external_ids:hitless-leaf-1-port-2=lodger");
    await().atMost(Site.PATIENCE).until(() -> port().getInterface().equals("lodger"));
    settle();
  }

  private void refill(int tenant, Slice slice) {
    writeAfter(tenant, 1, settled(1, slice), KnownPorts.newBuilder());
    settle();
  }

  private void restoreTenant7() {
    restore(7, SLICE);
  }

  private void restore(int tenant, Slice slice) {
    Order.Builder rows = write(1, tenant, settled(9, slice));
    rows.getWriteBuilder().clearStamp().setKeepStamp(true);
    assertThat(peer.ask(rows).join().hasWritten()).isTrue();
    writeAfter(tenant, 9, settled(9, slice), KnownPorts.newBuilder());
    settle();
  }

  private static KnownPorts.Builder rollingBack() {
    return KnownPorts.newBuilder().addReturning(2).addRolledBack(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRollbackToAnAttachmentThatTheSwitchNeverSawSharesThePort(boolean isAutomatic)
      throws Exception {
    plug("vault", "external_ids:iface-id=trunk");
    attachTenant8(1);
    Tenure missed = missTenure();

    rollBackTo(missed, rollingBack().addUsed(2), isAutomatic);

    assertThat(exits("till", 2)).containsExactly("vault");
    assertThat(port().getBarredVlansList()).isEmpty();
  }

  @Test
  void orGetsTheInterfaceThatAsksForAPortThatWasNeverUsed() throws Exception {
    plug("vault", "ofport_request=2");

    rollBackTo(missTenure(), rollingBack(), false);

    awaitServing("vault");
  }

  @Test
  void orForOneWhoseLastMachineHasGone() throws Exception {
    plug("lodger", "external_ids:iface-id=host-3");
    attachTenant8(1);
    writeAfter(8, 2, LiveSlice.ABSENT, KnownPorts.newBuilder());
    settle();
    vsctl("del-port lodger");
    plug("vault", "ofport_request=2");

    rollBackTo(missTenure(), rollingBack(), false);

    awaitServing("vault");
  }

  @Test
  void butNotAnotherTenantsMachineThatIsStillPluggedIn() throws Exception {
    plug("lodger", "ofport_request=2", "external_ids:iface-id=host-3");
    attachTenant8(1);
    writeAfter(8, 2, LiveSlice.ABSENT, KnownPorts.newBuilder());
    settle();

    rollBackTo(missTenure(), rollingBack(), false);

    assertShutOut("lodger");
  }

  @Test
  void norAnInterfaceThatHasComeToThePortSince() throws Exception {
    Tenure missed = missTenure();
    plug("lodger", "ofport_request=2");
    attachTenant8(1);

    rollBackTo(missed, rollingBack().addUsed(2), true);

    assertShutOut("lodger");
  }

  @Test
  void aRestoreBringsBackAnAttachmentThatTheSwitchNeverSaw() throws Exception {
    plug("vault");
    commit(1, Slice.of(attachment(1, 20)));
    useAsATrunk(2);
    attachTenant8(1);
    Order.Builder rows = write(1, 7, settled(9, SLICE));
    rows.getWriteBuilder().clearStamp().setKeepStamp(true).addMissedTenures(missTenure());

    assertThat(peer.ask(rows).join().hasWritten()).isTrue();
    refill(7, SLICE);

    assertThat(exits("till", 2)).containsExactly("vault");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMachineThatHasReplacedAnotherUnseenIsServedButNotTheOneAfterIt(boolean afterAReboot)
      throws Exception {
    serveAMachine();
    agent.stop(Site.ID);
    if (afterAReboot) {
      ovs.powerOff();
      ovs.powerOn();
    }
    vsctl("del-port vault");
    plug("next", "ofport_request=2");
    restartAgent();
    Tenure missed = missTenure();

    catchUp(3, missed);
    awaitServing("next");

    vsctl("del-port next");
    plug("lodger", "ofport_request=2");
    catchUp(4, missed);
    await().atMost(Site.PATIENCE).until(() -> port().getNumberHeldBy().equals("lodger"));
    assertShutOut("lodger");
  }

  @Test
  void aTenureThatHasHadTheOldInterfaceGetsNoOther() throws Exception {
    serveAMachine();
    Tenure missed = missTenure();
    catchUp(3, missed);
    agent.stop(Site.ID);
    vsctl("del-port vault");
    plug("lodger", "ofport_request=2");
    restartAgent();

    catchUp(4, missed);

    assertShutOut("lodger");
  }

  /** The ledger gives tenant 7 its place at port 2 now, and the switch hears nothing. */
  private Tenure missTenure() {
    position += 2;
    return Tenure.newBuilder()
        .setPlace(attachment(2, 20).place())
        .setEpoch(1)
        .setPosition(position - 1)
        .build();
  }

  private void catchUp(int version, Tenure missed) {
    Order.Builder order = Examples.writeAfter(version, 7, settled(version, SLICE));
    order.getWriteBuilder().addMissedTenures(missed);
    assertThat(peer.ask(marked(order)).join().hasWritten()).isTrue();
    settle();
  }

  private void rollBackTo(Tenure missed, KnownPorts.Builder ports, boolean isAutomatic) {
    Order.Builder rollback = Examples.writeAfter(2, 7, settled(3, SLICE));
    rollback
        .getWriteBuilder()
        .setKnownPorts(ports)
        .setRollsBack(isAutomatic)
        .addMissedTenures(missed);
    assertThat(peer.ask(marked(rollback)).join().hasWritten()).isTrue();
    settle();
  }

  private Order.Builder marked(Order.Builder order) {
    return order.setMark(Mark.newBuilder().setEpoch(1).setPosition(position));
  }

  @Test
  void aDoubtBarsOneTenantAndLeavesThePortToTheOtherUntilItIsBoundByHand() throws Exception {
    passThePortToTenant8();
    writeAfter(8, 1, settled(2, OTHERS), KnownPorts.newBuilder().addUsed(1).addUsed(2));

    rollBackAutomatically(rollingBack().addUsed(2));

    assertOnlyTenant8IsServed();
    assertThat(port().getBarredVlansList()).containsExactly(20);
    assertASuccessorRewritesNothing();
    assertOnlyTenant8IsServed();
    agent.stop(Site.ID);
    ovs.powerOff();
    ovs.powerOn();
    restartAgent();
    refill(7, SLICE);
    assertShutOut("lodger");
    refill(8, OTHERS);
    assertOnlyTenant8IsServed();
    vsctl("set Open_vSwitch . external_ids:hitless-leaf-1-port-2=lodger");
    awaitServing("lodger");
  }

  @Test
  void norDoesItKeepTheInterfacesLastTenantFromComingBack() throws Exception {
    passThePortToTenant8();
    writeAfter(8, 2, settled(2, Slice.of(attachment(1, 30))), KnownPorts.newBuilder());
    settle();
    rollBackAutomatically(rollingBack());

    writeAfter(8, 2, settled(3, OTHERS), rollingBack().addUsed(2));
    settle();

    assertOnlyTenant8IsServed();
  }

  @Test
  void aNewCommitOfTheBarredTenantIsServed() throws Exception {
    passThePortToTenant8();
    rollBackAutomatically(rollingBack().addUsed(2));
    Slice rest = Slice.of(attachment(1, 20));
    writeAfter(7, 4, settled(4, rest), KnownPorts.newBuilder().addUsed(1).addUsed(2));

    writeAfter(7, 4, settled(5, SLICE), KnownPorts.newBuilder().addUsed(1).addUsed(2));

    awaitServing("lodger");
  }

  @Test
  void beforeTheRaiseADoubtClosesThePortAsTheReleaseBeforeExpects() throws Exception {
    level = FormatLevel.NINTH_RELEASE;
    agent.stop(Site.ID);
    restartAgent();
    passThePortToTenant8();

    rollBackAutomatically(rollingBack().addUsed(2));

    assertShutOut("lodger");
    assertThat(boundName(2)).isEqualTo("(unknown)");
  }

  private void assertOnlyTenant8IsServed() throws IOException {
    assertShutOut("lodger");
    assertThat(exitsOf("in_port=till,dl_vlan=30", 2)).containsExactly("lodger");
    assertThat(exitsOf("in_port=lodger,dl_vlan=30", 1)).containsExactly("till");
  }

  @Test
  void aTenantThatHasJoinedItThereGetsItBack() throws Exception {
    passThePortToTenant8();
    commit(3, SLICE);
    commit(4, Slice.of(attachment(1, 20)));
    settle();

    writeAfter(7, 5, settled(5, SLICE), KnownPorts.newBuilder().addUsed(2));

    assertThat(exits("till", 2)).containsExactly("lodger");
  }

  @Test
  void aPortThatPassedOnDuringAnIsolationServesTheNextMachine() throws Exception {
    serveAMachine();
    vsctl("del-port vault");
    plug("lodger", "ofport_request=2", "external_ids:iface-id=host-3");

    passThePortOnUnseen();

    awaitServing("lodger");
  }

  @Test
  void andTheSameTrunk() throws Exception {
    plug("vault");
    useAsATrunk(2);
    commit(1, SLICE);
    awaitServing("vault");

    passThePortOnUnseen();

    awaitServing("vault");
  }

  @Test
  void butNotTheLastTenantsMachine() throws Exception {
    serveAMachine();

    passThePortOnUnseen();

    assertShutOut("vault");
  }

  @Test
  void norAMachineThatOnlyHappensToHaveTheNumber() throws Exception {
    plug("lodger", "external_ids:iface-id=host-3");

    passThePortOnUnseen();

    assertShutOut("lodger");
    vsctl("set interface lodger ofport_request=2");
    awaitServing("lodger");
  }

  @ParameterizedTest
  @CsvSource({"4095, 4095", "4095, 20", "20, 4095", "20, 20"})
  void norOneWithoutAnIdThatIsNoTrunk(int lastVlan, int nextVlan) throws Exception {
    plug("vault", "ofport_request=2");
    commit(1, at(lastVlan));
    awaitState(State.UP);
    agent.stop(Site.ID);
    ovs.powerOff();
    ovs.powerOn();
    restartAgent();

    passThePortOnUnseen(at(nextVlan));

    assertThat(exits("till", 2)).isEmpty();
    assertThat(exitsOf("in_port=vault" + (nextVlan == 20 ? ",dl_vlan=20" : ""), 1)).isEmpty();
  }

  @Test
  void aCardPassesOnWithItsUntaggedSide() throws Exception {
    plug("vault", "ofport_request=2", "type=internal", "mac=\"00:1b:21:00:00:07\"");
    commit(1, at(Attachment.UNTAGGED));
    awaitState(State.UP);

    passThePortOnUnseen(at(Attachment.UNTAGGED));

    assertTalksUntagged("after the switch's return");
  }

  @Test
  void norAnotherPortsLastMachineThatHasGotTheNumberByChance() throws Exception {
    plug("vault");
    vsctl("set Open_vSwitch . external_ids:hitless-leaf-1-port-5=vault");
    commit(1, Slice.of(attachment(1, 20), attachment(5, Attachment.UNTAGGED)));
    await().atMost(Site.PATIENCE).until(() -> peer.edgePorts.size() == 2);
    settle();

    passThePortOnUnseen();

    assertShutOut("vault");
  }

  private static Slice at(int vlan) {
    return Slice.of(attachment(1, 20), attachment(2, vlan), deliver(1, 1, 20), deliver(2, 2, vlan));
  }

  private void serveAMachine() throws IOException {
    plug("vault", "ofport_request=2", "external_ids:iface-id=host-2");
    commit(1, SLICE);
    awaitServing("vault");
    settle();
  }

  /** Tenant 8 has both of tenant 7's ports, and the switch hears of that only when it returns. */
  private void passThePortOnUnseen() {
    passThePortOnUnseen(SLICE);
  }

  /** Two other tenants come and go there. */
  private void useAsATrunk(int port) {
    for (int tenant : List.of(98, 99)) {
      LiveSlice slice = settled(1, Slice.of(attachment(port, tenant)));
      assertThat(peer.ask(write(1, tenant, slice)).join().hasWritten()).isTrue();
    }
    settle();
    for (int tenant : List.of(98, 99)) {
      assertThat(peer.ask(write(1, tenant, LiveSlice.ABSENT)).join().hasWritten()).isTrue();
    }
    settle();
  }

  private void passThePortOnUnseen(Slice slice) {
    useAsATrunk(1);
    assertThat(peer.ask(write(1, 7, LiveSlice.ABSENT)).join().hasWritten()).isTrue();
    Order.Builder order = write(1, 8, settled(1, slice));
    order.getWriteBuilder().getCommittedBuilder().setVersion(1).setSeries(1);
    order.getWriteBuilder().addAllLatePorts(List.of(1, 2)).addAllLateFreePorts(List.of(1, 2));
    assertThat(peer.ask(order).join().hasWritten()).isTrue();
    settle();
  }

  private void passThePortToTenant8(String... commands) throws IOException {
    plug("vault");
    commit(1, SLICE);
    awaitState(State.UP);
    commit(2, Slice.of(attachment(1, 20)));
    settle();
    vsctl("del-port vault");
    plug("lodger", "ofport_request=2");
    for (String command : commands) {
      vsctl(command);
    }
    writeAfter(8, 0, settled(1, Slice.of(attachment(2, 30))), KnownPorts.newBuilder().addUsed(1));
    await().atMost(Site.PATIENCE).until(() -> port().getInterface().equals("lodger"));
    settle();
  }

  @Test
  void aMissingInterfaceElsewhereKeepsNoPortDarkThatTheReleaseBeforeHasFreed() throws Exception {
    plug("vault");
    commit(2, Slice.of(attachment(1, 20), attachment(5, 20)));
    settle();
    agent.stop(Site.ID);
    vsctl("remove Open_vSwitch . external_ids hitless-leaf-1-last-1 hitless-leaf-1-last-5");
    restartAgent();

    writeAfter(7, 2, settled(3, SLICE), KnownPorts.newBuilder().addReturning(2));

    assertThat(exits("till", 2)).containsExactly("vault");
  }

  @Test
  void aRollbackFindsTheInterfaceOfAPortThatTheReleaseBeforeHasFreed() throws Exception {
    plug("vault");
    commit(2, Slice.of(attachment(1, 20)));
    settle();
    agent.stop(Site.ID);
    vsctl("remove Open_vSwitch . external_ids hitless-leaf-1-last-1");
    restartAgent();

    writeAfter(7, 2, settled(3, SLICE), KnownPorts.newBuilder().addReturning(2));

    assertThat(exits("till", 2)).containsExactly("vault");
  }

  @Test
  void aMachineIsKnownByItsIdAndNotByANameThatAnotherMayGet() throws Exception {
    plug("vnet0", "external_ids:iface-id=vault");
    commit(1, SLICE);
    awaitState(State.UP);
    vsctl("del-port vnet0");

    plug("vnet0", "ofport_request=2", "external_ids:iface-id=lodger");
    plug("vnet1", "external_ids:iface-id=vault");

    awaitServing("vnet1");
    assertThat(exits("vnet0", 1)).isEmpty();
  }

  @Test
  void aBondFailsOverWithoutItsAgentAndOutlastsTheMemberThatWasNamed() throws Exception {
    bond("active-backup other_config:bond-primary=left");
    commit(1, SLICE);
    awaitServing("left");
    assertThat(exits("right", 1)).containsExactly("till");
    assertASuccessorRewritesNothing();

    agent.stop(Site.ID);
    ovs.appctl("netdev-dummy/set-admin-state", "left", "down");
    awaitServing("right");

    restartAgent();
    awaitState(State.DEGRADED);
    vsctl("del-bond-iface pair left");
    awaitState(State.MOVED);
    plug("lodger", "ofport_request=2");
    awaitServing("right");
    assertThat(exits("lodger", 1)).isEmpty();
  }

  @Test
  void aBalancedBondIsReadBackAsItWasWritten() throws Exception {
    bond("balance-tcp");
    commit(1, SLICE);
    awaitState(State.UP);

    assertThat(exits("till", 2)).singleElement().isIn("left", "right");
    assertThat(ovs.appctl("bridge/dump-flows", "br0")).contains("bundle(symmetric_l4,0,hrw");
    assertASuccessorRewritesNothing();
  }

  @Test
  void aMemberOfABondInServiceIsNotTakenByItsNumber() throws Exception {
    bond("active-backup");
    commit(1, SLICE);
    awaitState(State.UP);

    Slice other = Slice.of(attachment(1, 30), attachment(3, 30), deliver(1, 1, 30));
    assertThat(peer.ask(write(1, 8, settled(1, other))).join().hasWritten()).isTrue();
    settle();

    assertThat(exitsOf("in_port=right,dl_vlan=30", 1)).isEmpty();
    assertThat(exits("right", 1)).containsExactly("till");
  }

  @Test
  void membersThatAreEachAttachedStayApart() throws Exception {
    bond("active-backup");
    commit(1, SLICE.with(Slice.of(attachment(3, 20), deliver(3, 3, 20))));

    awaitState(State.SPLIT_BOND);
    assertThat(exits("till", 2)).containsExactly("left");
    assertThat(exits("till", 3)).containsExactly("right");
  }

  private void assertASuccessorRewritesNothing() throws Exception {
    agent.stop(Site.ID);
    restartAgent();
    assertThat(site.witnessed()).noneMatch(line -> line.startsWith("repaired"));
    assertThat(peer.drifted).isNotDone();
  }

  private void restartAgent() throws InterruptedException {
    agent = site.startAgent(ovs.openflow());
    peer = site.nextHello();
    settle();
  }

  /** The second survey is answered once all that the first has caused is done. */
  private void settle() {
    for (int time = 0; time < 2; time++) {
      Order.Builder survey = survey(1, 100);
      survey.getSurveyBuilder().setLevel(level);
      assertThat(peer.ask(survey).join().hasSurveyed()).isTrue();
    }
  }

  private void commit(int version, Slice slice) {
    assertThat(peer.ask(write(1, 7, settled(version, slice))).join().hasWritten()).isTrue();
  }

  private void writeAfter(int tenant, int committed, LiveSlice slice, KnownPorts.Builder ports) {
    Order.Builder order = write(1, tenant, slice);
    order
        .getWriteBuilder()
        .setKnownPorts(ports)
        .getCommittedBuilder()
        .setVersion(committed)
        .setSeries(committed);
    assertThat(peer.ask(marked(order)).join().hasWritten()).isTrue();
  }

  private void awaitServing(String name) {
    await()
        .atMost(Site.PATIENCE)
        .until(
            () -> exits("till", 2).equals(List.of(name)) && exits(name, 1).equals(List.of("till")));
  }

  private void assertShutOut(String name) throws IOException {
    assertThat(exits("till", 2)).isEmpty();
    assertThat(exits(name, 1)).isEmpty();
  }

  private void awaitState(State state) {
    await().atMost(Site.PATIENCE).until(() -> port().getPort() == 2 && port().getState() == state);
  }

  private String boundName(int port) throws IOException {
    String binding =
        vsctl("--if-exists get Open_vSwitch . external_ids:hitless-leaf-1-port-" + port);
    return Origin.nameIn(binding.replace("\"", ""));
  }

  private PortStatus port() {
    return peer.edgePorts.stream()
        .filter(port -> port.getPort() == 2)
        .findFirst()
        .orElse(PortStatus.getDefaultInstance());
  }

  /** The interfaces by which a packet to that host leaves. */
  private List<String> exits(String entry, int host) throws IOException {
    return exitsOf("in_port=" + entry + ",dl_vlan=20", host);
  }

  private List<String> exitsOf(String frame, int host) throws IOException {
    String packet = frame + ",icmp,nw_ttl=9,nw_src=10.0.0.2,nw_dst=10.0.0." + host;
    String trace = ovs.appctl("ofproto/trace", "br0", packet).strip();
    String actions = trace.substring(trace.lastIndexOf("Datapath actions: ")).split(" ", 3)[2];
    String datapath = ovs.appctl("dpif/show");
    return OUTPUT
        .matcher(actions)
        .results()
        .map(output -> output.group())
        .filter(output -> !output.equals("drop"))
        .map(output -> nameOf(output, datapath))
        .toList();
  }

  private static String nameOf(String output, String datapath) {
    var line = Pattern.compile("(\\S+) \\d+/" + output + ":").matcher(datapath);
    return line.find() ? line.group(1) : output;
  }

  private void bond(String mode) throws IOException {
    vsctl(
        "add-bond br0 pair left right bond_mode="
            + mode
            + " -- set interface left type=dummy ofport_request=2"
            + " -- set interface right type=dummy ofport_request=3");
    ovs.appctl("netdev-dummy/set-admin-state", "up");
  }

  private void plug(String name, String... settings) throws IOException {
    vsctl(
        "add-port br0 %1$s -- set interface %1$s type=dummy %2$s"
            .formatted(name, String.join(" ", settings)));
    ovs.appctl("netdev-dummy/set-admin-state", name, "up");
  }

  private String vsctl(String command) throws IOException {
    return ovs.vsctl(command.strip().split(" ")).strip();
  }
}
