package dev.hitless.agent.server.process;

import static dev.hitless.agent.Examples.LINK;
import static dev.hitless.agent.Examples.attachment;
import static dev.hitless.agent.Examples.forwarding;
import static dev.hitless.agent.Examples.frame;
import static dev.hitless.agent.Examples.leasing;
import static dev.hitless.agent.Examples.live;
import static dev.hitless.agent.Examples.settled;
import static dev.hitless.agent.Examples.survey;
import static dev.hitless.agent.Examples.tagged;
import static dev.hitless.agent.Examples.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.hitless.agent.Examples;
import dev.hitless.agent.core.Agent;
import dev.hitless.agent.server.device.Device;
import dev.hitless.agent.server.device.SwitchAddress;
import dev.hitless.agent.server.process.FakeController.Peer;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Role;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.openflow.ovs.PrivateOvs;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Stamp;
import dev.hitless.policy.Version;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.agent.Claim;
import dev.hitless.wire.agent.Declined;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Surveyed;
import io.netty.channel.EventLoopGroup;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class OpenVswitchTest {
  private static final int CAPACITY = 20_000;
  private static final int CACHED_FLOWS = 10_000;
  private static final int WINDOW = 40;

  /** The newest row serves it, so a frame of this version shows that those before it are done. */
  private static final int MARKER_VERSION = 9;

  private final Path folder;
  private final Site site;
  private final PrivateOvs ovs;

  OpenVswitchTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    site = new Site(folder);
    ovs = site.own(PrivateOvs.start(folder));
  }

  @AfterEach
  void stop() throws Exception {
    site.close();
  }

  @Test
  void aSuccessorReadsBackExactlyWhatWasWritten() throws Exception {
    AgentServer old = site.startAgent(ovs.openflow());
    Peer peer = site.surveyed(1, CAPACITY);
    var random = new Random(1);
    IntStream.range(0, 200)
        .map(step -> 1 + step % 40)
        .mapToObj(
            tenant -> peer.ask(write(1, tenant, Examples.randomLive(random, tenant, List.of()))))
        .toList()
        .forEach(answer -> assertThat(answer.join().hasWritten()).isTrue());
    Surveyed before = peer.ask(survey(1, CAPACITY)).join().getSurveyed();
    site.startAgent(ovs.openflow());

    assertThat(old.awaitFinished()).isTrue();
    assertThat(site.nextHello().ask(survey(1, CAPACITY)).join().getSurveyed()).isEqualTo(before);
    assertThat(peer.drifted).isNotDone();
  }

  @Test
  void aSuccessorReadsBackASealedMark() throws Exception {
    Mark mark = Mark.newBuilder().setEpoch(1).setPosition(9).setSeal((1L << 48) - 3).build();
    AgentServer old = site.startAgent(ovs.openflow());
    site.surveyed(1, CAPACITY).ask(write(1, 7, settled(1, forwarding(0, 1))).setMark(mark)).join();
    old.stop(Site.ID);
    site.startAgent(ovs.openflow());

    assertThat(site.nextHello().hello.getMark()).isEqualTo(mark);
  }

  /** The user-space datapath forwards nothing while it builds an answer. */
  @Test
  void aLargeSliceIsReadBackInSmallDumps() throws Exception {
    int rules = 24_000;
    Order.Builder survey = survey(1, rules);
    AgentServer old = site.startAgent(ovs.openflow());
    Peer peer = site.nextHello();
    peer.ask(survey).join();
    Slice slice = forwarding(0, rules).with(Slice.of(attachment(1, 20), attachment(1, 21)));
    assertThat(peer.ask(write(1, 7, settled(1, slice))).join().hasWritten()).isTrue();
    Surveyed before = peer.ask(survey).join().getSurveyed();
    old.stop(Site.ID);
    var tap = site.own(new DumpTap(ovs.openflow(), folder.resolve("tap")));
    site.startAgent(tap.endpoint());

    assertThat(site.nextHello().ask(survey).join().getSurveyed()).isEqualTo(before);
    assertThat(tap.largestDump()).as("entries in one dump").isBetween(1, rules / 2);
    assertThat(tap.walksOfTheRules()).as("requests that walk the rule table").isZero();
    assertThat(site.witnessed()).noneMatch(line -> line.startsWith("repaired"));
  }

  @Test
  void manyAttachmentsAreReadBackInSmallDumpsAndAStrayAmongThemIsFound() throws Exception {
    AgentServer old = site.startAgent(ovs.openflow());
    Peer peer = site.surveyed(1, CAPACITY);
    peer.ask(write(1, 7, settled(1, trunk(1).with(trunk(2))))).join();
    Surveyed before = peer.ask(survey(1, CAPACITY)).join().getSurveyed();
    old.stop(Site.ID);
    var tap = site.own(new DumpTap(ovs.openflow(), folder.resolve("tap")));
    AgentServer next = site.startAgent(tap.endpoint());

    assertThat(site.nextHello().ask(survey(1, CAPACITY)).join().getSurveyed()).isEqualTo(before);
    assertThat(tap.largestDump()).as("entries in one dump").isBetween(1, 2_000);

    next.stop(Site.ID);
    ofctl("add-flow", "table=1,cookie=7,arp,actions=drop");
    site.startAgent(ovs.openflow());
    assertThat(site.nextHello().ask(survey(1, CAPACITY)).join().getSurveyed()).isEqualTo(before);
    assertThat(ofctl("dump-flows", "arp")).doesNotContain("drop");
  }

  @Test
  void aCommitDuringAnUpgradeDoesNotHaveEveryPageOfEveryTenantCounted() throws Exception {
    int tenants = 1_000;
    int capacity = 30_000;
    site.startAgent(ovs.openflow());
    Peer peer = site.surveyed(1, capacity);
    IntStream.rangeClosed(1, tenants)
        .mapToObj(tenant -> peer.ask(write(1, tenant, settled(1, forwarding(0, 21)))))
        .toList()
        .forEach(answer -> assertThat(answer.join().hasWritten()).isTrue());
    var tap = site.own(new DumpTap(ovs.openflow(), folder.resolve("tap")));
    var committed = new CompletableFuture<Surveyed>();
    tap.beforeTheFirstCount(
        () -> {
          peer.ask(write(1, tenants + 1, settled(1, forwarding(0, 3)))).join();
          committed.complete(peer.ask(survey(1, capacity)).join().getSurveyed());
        });
    site.startAgent(tap.endpoint());

    assertThat(site.nextHello().ask(survey(1, capacity)).join().getSurveyed())
        .isEqualTo(committed.join());
    assertThat(tap.counts()).as("requests to count entries").isLessThan(8 * tenants);
    assertThat(tap.walksOfTheRules()).as("requests that walk the rule table").isZero();
  }

  @Test
  void theCookiesOfALargeSliceDivideItIntoPages() throws Exception {
    site.startAgent(ovs.openflow());
    Peer peer = site.surveyed(2, CAPACITY);
    peer.ask(write(2, 8, settled(1, forwarding(0, 3000)))).join();

    assertThat(ofctl("dump-aggregate", "table=5,cookie=8/0xffffffff")).contains("flow_count=3000");
    assertThat(ofctl("dump-aggregate", "table=5,cookie=8/-1")).doesNotContain("flow_count=3000");
  }

  @Test
  void straysBesideALargeSliceAreFoundWhoeverWroteThemAndWhen() throws Exception {
    int capacity = 30_000;
    AgentServer old = site.startAgent(ovs.openflow());
    Peer peer = site.surveyed(1, capacity);
    peer.ask(write(1, 7, settled(1, forwarding(0, 21_000)))).join();
    peer.ask(write(1, 8, settled(1, forwarding(0, 2_000)))).join();
    peer.ask(write(1, 8, settled(1, forwarding(0, 2_003)))).join();
    Surveyed before = peer.ask(survey(1, capacity)).join().getSurveyed();
    String stray = "table=5,cookie=0x9900000000c,arp";
    ofctl("add-flow", stray + ",actions=drop");
    await().atMost(Site.PATIENCE).until(() -> !ofctl("dump-flows", "arp").contains("drop"));

    for (boolean withStray : List.of(false, true)) {
      old.stop(Site.ID);
      if (withStray) {
        ofctl("add-flow", stray + ",actions=drop");
      }
      old = site.startAgent(ovs.openflow());
      assertThat(site.nextHello().ask(survey(1, capacity)).join().getSurveyed()).isEqualTo(before);
      assertThat(ofctl("dump-flows", "arp")).doesNotContain("drop");
    }
  }

  /** The user-space datapath forwards nothing while it commits a bundle. */
  @Test
  void aLargeSliceIsWrittenInSmallBundles() throws Exception {
    var tap = site.own(new DumpTap(ovs.openflow(), folder.resolve("tap")));
    site.startAgent(tap.endpoint());
    Peer peer = site.surveyed(1, CAPACITY);
    Slice old = forwarding(0, CAPACITY / 2);
    Slice fresh = forwarding(CAPACITY / 2, CAPACITY / 2);
    for (LiveSlice next :
        List.of(
            settled(1, forwarding(0, CAPACITY)),
            settled(1, old),
            live(0, old, fresh),
            settled(2, fresh))) {
      assertThat(peer.ask(write(1, 7, next)).join().hasWritten()).isTrue();
      assertThat(ofctl("dump-aggregate", "table=5")).contains("flow_count=" + next.size().rules());
    }
    assertThat(tap.largestBundle()).as("entries in one bundle").isLessThan(CAPACITY / 10);
  }

  @Test
  void aLargeWriteThatIsBrokenOffChangesNothingAndIsFinishedByTheNextAgent() throws Exception {
    ovs.addPorts(List.of(LINK), Map.of());
    var tap = site.own(new DumpTap(ovs.openflow(), folder.resolve("tap")));
    AgentServer first = site.startAgent(tap.endpoint());
    Peer peer = site.surveyed(1, CAPACITY);
    Slice old = forwarding(0, 3_000);
    LiveSlice prepared = live(0, old, forwarding(3_000, 3_000));
    peer.ask(write(1, 7, settled(1, old))).join();
    tap.endAfterBundles(2);
    var _ = peer.ask(write(1, 7, prepared, old));
    peer.ended.join();
    first.stop(Site.ID);

    assertThat(ofctl("dump-aggregate", "table=3")).contains("flow_count=1");
    assertThat(ofctl("dump-aggregate", "table=5")).contains("flow_count=5000");
    SocketChannel link = connect(LINK);
    send(link, tagged(2, 3_000));
    send(link, tagged(1, 0));
    assertThat(nextVersion(link)).isEqualTo(1);

    site.startAgent(ovs.openflow());
    Peer next = site.surveyed(1, CAPACITY);
    assertThat(next.ask(write(1, 7, prepared, old)).join().getDeclined().getCause())
        .isEqualTo(Declined.Cause.MISMATCH);
    assertThat(next.ask(write(1, 7, prepared)).join().hasWritten()).isTrue();
    assertThat(ofctl("dump-aggregate", "table=5")).contains("flow_count=6000");
    send(link, tagged(2, 3_000));
    assertThat(nextVersion(link)).isEqualTo(2);
  }

  @Test
  void rulesThatABrokenOffWriteLeftWithoutARowAreReadInSmallDumps() throws Exception {
    int rules = 24_000;
    var breaking = site.own(new DumpTap(ovs.openflow(), folder.resolve("breaking")));
    AgentServer first = site.startAgent(breaking.endpoint());
    Peer peer = site.surveyed(1, rules);
    breaking.endAfterBundles(22);
    var _ = peer.ask(write(1, 7, settled(1, forwarding(0, rules))));
    peer.ended.join();
    first.stop(Site.ID);
    assertThat(ofctl("dump-aggregate", "table=5")).contains("flow_count=22000");

    var tap = site.own(new DumpTap(ovs.openflow(), folder.resolve("tap")));
    site.startAgent(tap.endpoint());
    site.nextHello();
    assertThat(tap.walksOfTheRules()).as("requests that walk the rule table").isEqualTo(1);
  }

  /** The second refusal comes before the agent may read all its tables again. */
  @Test
  void aLargeWriteThatTheSwitchRefusesHalfWayLeavesNothingBehind() throws Exception {
    var tap = site.own(new DumpTap(ovs.openflow(), folder.resolve("tap")));
    site.startAgent(tap.endpoint());
    Peer peer = site.surveyed(1, CAPACITY);
    limitRulesTo(2_500);

    for (int attempt = 0; attempt < 2; attempt++) {
      Report answer = peer.ask(write(1, 7, settled(1, forwarding(0, 4_000)))).join();
      assertThat(answer.getDeclined().getCause()).isEqualTo(Declined.Cause.FULL);
      assertThat(ofctl("dump-aggregate", "table=5")).contains("flow_count=0");
    }
    assertThat(tap.largestBundle()).as("entries in one bundle").isLessThan(2_000);
  }

  @Test
  void aLargeWriteBringsATableBackUnderALimitThatWasLowered() throws Exception {
    var tap = site.own(new DumpTap(ovs.openflow(), folder.resolve("tap")));
    site.startAgent(tap.endpoint());
    Peer peer = site.surveyed(1, CAPACITY);
    Slice old = forwarding(0, 3_000);
    peer.ask(write(1, 7, live(0, old, forwarding(3_000, 3_000)))).join();
    limitRulesTo(4_000);

    assertThat(peer.ask(write(1, 7, settled(1, old))).join().hasWritten()).isTrue();
    assertThat(ofctl("dump-aggregate", "table=5")).contains("flow_count=3000");
    assertThat(tap.largestBundle()).as("entries in one bundle").isLessThan(2_000);
  }

  @Test
  void aLargeWriteIsTriedAgainIfALoweredLimitLeftNoRoomForItsStages() throws Exception {
    var tap = site.own(new DumpTap(ovs.openflow(), folder.resolve("tap")));
    site.startAgent(tap.endpoint());
    Peer peer = site.surveyed(1, CAPACITY);
    peer.ask(write(1, 7, settled(1, forwarding(0, 3_000)))).join();
    limitRulesTo(4_000);

    assertThat(peer.ask(write(1, 7, settled(2, forwarding(3_000, 3_001)))).join().hasWritten())
        .isTrue();
    assertThat(ofctl("dump-aggregate", "table=5")).contains("flow_count=3001");
    KnownBug.shows(
        "S3",
        "entries in one bundle",
        () -> assertThat(tap.largestBundle()).as("entries in one bundle").isLessThan(2_000));
  }

  private void limitRulesTo(int limit) throws Exception {
    ovs.vsctl(
        "--",
        "--id=@t",
        "create",
        "Flow_Table",
        "flow_limit=" + limit,
        "overflow_policy=refuse",
        "--",
        "set",
        "bridge",
        "br0",
        "flow_tables:5=@t");
  }

  @Test
  void rulesThatAStrangerDeletedArePutBackInSmallBundles() throws Exception {
    assertThat(largestBundleAfterDeleting("table=5")).isLessThan(2_000);
  }

  @Test
  void rulesThatAStrangerDeletedWithTheirRowsArePutBackInSmallBundles() throws Exception {
    assertThat(largestBundleAfterDeleting("cookie=7/0xffffffff")).isLessThan(2_000);
  }

  @Test
  void tablesThatWereFlushedAreRefilledInSmallBundles() throws Exception {
    assertThat(largestBundleAfterDeleting("")).isLessThan(2_000);
  }

  @Test
  void straysOutsideTheRuleTableGoInSmallBundles() throws Exception {
    var tap = site.own(new DumpTap(ovs.openflow(), folder.resolve("tap")));
    site.startAgent(tap.endpoint());
    site.surveyed(1, CAPACITY);
    List<String> strays =
        IntStream.range(0, 5_000)
            .mapToObj(n -> "table=2,cookie=%d,metadata=%d,actions=drop".formatted(n % 2, n))
            .toList();
    ofctl("add-flows", "--bundle", Files.write(folder.resolve("strays"), strays).toString());
    await()
        .atMost(Site.PATIENCE)
        .until(() -> ofctl("dump-aggregate", "table=2").strip().endsWith("flow_count=2"));

    assertThat(tap.largestBundle()).isLessThan(2_000);
  }

  @Test
  void manyAttachmentsAreWrittenInSmallBundles() throws Exception {
    var tap = site.own(new DumpTap(ovs.openflow(), folder.resolve("tap")));
    site.startAgent(tap.endpoint());
    Peer peer = site.surveyed(1, CAPACITY);
    for (LiveSlice next :
        List.of(
            settled(1, trunk(1)),
            live(1, trunk(1), trunk(2)),
            live(2, trunk(1), trunk(2)),
            settled(2, trunk(2)))) {
      assertThat(peer.ask(write(1, 7, next)).join().hasWritten()).isTrue();
    }

    assertThat(tap.largestBundle()).as("entries in one bundle").isLessThan(2_000);
    assertThat(ofctl("dump-aggregate", "table=1")).contains("flow_count=3000");
    assertThat(ofctl("dump-aggregate", "table=2")).contains("flow_count=3");
  }

  @Test
  void aFlipOfManyAttachmentsThatIsBrokenOffLosesNoneAndIsFinishedByTheNextAgent()
      throws Exception {
    ovs.addPorts(List.of(1, 2, LINK), Map.of());
    var breaking = site.own(new DumpTap(ovs.openflow(), folder.resolve("breaking")));
    AgentServer first = site.startAgent(breaking.endpoint());
    Peer peer = site.surveyed(1, CAPACITY);
    LiveSlice flipped = live(2, trunk(1), trunk(2));
    peer.ask(write(1, 7, live(1, trunk(1), trunk(2)))).join();
    breaking.endAfterBundles(5);
    var _ = peer.ask(write(1, 7, flipped));
    peer.ended.join();
    first.stop(Site.ID);
    var tap = site.own(new DumpTap(ovs.openflow(), folder.resolve("tap")));
    site.startAgent(tap.endpoint());
    Peer next = site.surveyed(1, CAPACITY);
    assertThat(ofctl("dump-aggregate", "table=1")).contains("flow_count=6000");
    assertThat(ofctl("dump-aggregate", "table=2")).contains("flow_count=4");
    assertThat(portsThatAdmit()).containsExactly(1);

    assertThat(next.ask(write(1, 7, flipped)).join().hasWritten()).isTrue();
    assertThat(portsThatAdmit()).containsExactly(2);
    assertThat(tap.largestBundle()).as("entries in one bundle").isLessThan(2_000);
  }

  /** As when the agent is paused. */
  @Test
  void aBundleThatTheSwitchGaveUpAfterAFlipIsSentAgain() throws Exception {
    ovs.vsctl("set", "Open_vSwitch", ".", "other_config:bundle-idle-timeout=3");
    flipWith(DumpTap.Mishap.IDLES);

    assertThat(acceptedWrites()).isEqualTo(2);
  }

  @Test
  void aRefusalAfterAFlipDoesNotTakeItBackAndLeavesTheWriteUndecided() throws Exception {
    flipWith(DumpTap.Mishap.IS_REFUSED);

    assertThat(acceptedWrites()).isEqualTo(1);
  }

  private void flipWith(DumpTap.Mishap mishap) throws Exception {
    ovs.addPorts(List.of(1, 2, LINK), Map.of());
    var tap = site.own(new DumpTap(ovs.openflow(), folder.resolve("tap")));
    site.startAgent(tap.endpoint());
    Peer peer = site.surveyed(1, CAPACITY);
    peer.ask(write(1, 7, live(1, trunk(1), trunk(2)))).join();
    tap.toTheBundleAfterTheNextFlip(mishap);
    var _ = peer.ask(write(1, 7, live(2, trunk(1), trunk(2))));
    await().atMost(Site.PATIENCE).until(() -> tap.agentHasLeft() || acceptedWrites() == 2);

    assertThat(tap.flips()).as("stamps written").isEqualTo(1);
    assertThat(portsThatAdmit()).containsExactly(2);
  }

  private long acceptedWrites() throws IOException {
    return site.witnessed().stream().filter(line -> line.startsWith("accepted")).count();
  }

  private static Slice trunk(int port) {
    return Slice.of(
            IntStream.rangeClosed(1, 3_000).mapToObj(vlan -> attachment(port, vlan)).toList())
        .with(forwarding(0, 1));
  }

  private List<Integer> portsThatAdmit() throws IOException {
    var ports = new ArrayList<Integer>();
    for (int port = 1; port <= 2; port++) {
      String frame = "in_port=%d,dl_vlan=20,icmp,nw_ttl=64,nw_dst=10.0.0.0".formatted(port);
      if (!fatesOf(List.of(frame)).containsValue("Datapath actions: drop")) {
        ports.add(port);
      }
    }
    return ports;
  }

  private int largestBundleAfterDeleting(String flows) throws Exception {
    var tap = site.own(new DumpTap(ovs.openflow(), folder.resolve("tap")));
    site.startAgent(tap.endpoint());
    site.surveyed(1, CAPACITY).ask(write(1, 7, settled(1, forwarding(0, 5_000)))).join();
    ofctl("del-flows", flows);
    await()
        .atMost(Site.PATIENCE)
        .until(() -> ofctl("dump-aggregate", "table=5").contains("flow_count=5000"));
    return tap.largestBundle();
  }

  @Test
  void aHungForwarderEndsTheStreamsAndIsGreetedAgainWhenItWakes() throws Exception {
    site.startAgent(ovs.openflow());
    Peer before = site.surveyed(1, CAPACITY);
    signal("-STOP");
    try {
      before.ended.get(30, TimeUnit.SECONDS);
    } finally {
      signal("-CONT");
    }

    site.surveyed(1, CAPACITY);
  }

  private void signal(String signal) throws IOException, InterruptedException {
    var kill = new ProcessBuilder("kill", signal, Long.toString(ovs.process().pid()));
    assertThat(kill.start().waitFor()).isZero();
  }

  @Test
  void aBridgeKeepsItsDatapathIdWhenItsMacAddressChanges() throws Exception {
    AgentServer old = site.startAgent(ovs.openflow());
    Claim before = site.nextHello().hello.getClaim();
    var id = new DatapathId(before.getDatapathId());
    ovs.vsctl("wait-until", "bridge", PrivateOvs.BRIDGE, "other-config:datapath-id=" + id);

    ovs.vsctl("set", "bridge", PrivateOvs.BRIDGE, "other-config:hwaddr=02:00:00:00:00:07");
    site.startAgent(ovs.openflow());

    assertThat(old.awaitFinished()).isTrue();
    Claim after = site.nextHello().hello.getClaim();
    assertThat(after.getDatapathId()).isEqualTo(before.getDatapathId());
    assertThat(after.getInstance()).isEqualTo(before.getInstance());
  }

  @Test
  void aWriteIsTrueOfPacketsWhenItIsConfirmedWhateverIsCached() throws Exception {
    ovs.addPorts(List.of(1, LINK), Map.of());
    ovs.vsctl("set", "Open_vSwitch", ".", "other_config:max-idle=600000");
    site.startAgent(ovs.openflow());
    Peer peer = site.surveyed(1, CAPACITY);
    Slice slice = forwarding(0, CACHED_FLOWS).with(Slice.of(attachment(1, 20)));
    peer.ask(write(1, 7, settled(1, slice))).join();
    SocketChannel link = connect(LINK);
    SocketChannel edge = connect(1);
    ovs.appctl("version"); // Its main loop has accepted both connections by the time it answers.

    for (int version = 1; version <= 3; version++) {
      peer.ask(write(1, 7, settled(version, slice), slice)).join();
      assertAllStamped(version, edge, link);
    }

    // A flip by itself changes one entry, which is sent outside any bundle.
    for (int version = 4; version <= 5; version++) {
      var flipped =
          new LiveSlice(settled(3, slice).rows(), true, Stamp.firstOf(new Version(version)));
      peer.ask(write(1, 7, flipped, slice)).join();
      assertAllStamped(version, edge, link);
    }
  }

  /** One packet at a time, to a host whose flow is cached and to new ones in turn. */
  @Test
  void aFlipReachesAllFlowsOfAnEdgeAtOnce() throws Exception {
    ovs.vsctl("set", "Open_vSwitch", ".", "ovs_version=3.1.3");
    ovs.addPorts(List.of(1, LINK), Map.of());
    site.startAgent(ovs.openflow());
    Peer peer = site.surveyed(1, CAPACITY);
    Slice slice = forwarding(0, 2_000).with(Slice.of(attachment(1, 20)));
    peer.ask(write(1, 7, settled(1, slice))).join();
    SocketChannel link = connect(LINK);
    SocketChannel edge = connect(1);
    ovs.appctl("version");
    var met = new ArrayList<Integer>();

    for (int version = 2; version <= 20; version++) {
      assertThat(passes(edge, link, 0, 1_000)).containsOnly(version - 1);
      var flipped =
          new LiveSlice(settled(1, slice).rows(), true, Stamp.firstOf(new Version(version)));
      var written = peer.ask(write(1, 7, flipped, slice));
      for (int host = 1_000; host < 2_000 && !written.isDone(); host++) {
        met.addAll(passes(edge, link, host, host + 1));
        met.addAll(passes(edge, link, host - 1_000, host - 999));
      }
      written.join();
    }

    long back = IntStream.range(1, met.size()).filter(i -> met.get(i) < met.get(i - 1)).count();
    KnownBug.mayShow("K32", "steps back", () -> assertThat(back).as("steps back").isZero());
  }

  private static List<Integer> passes(SocketChannel edge, SocketChannel link, int from, int to)
      throws IOException {
    var versions = new ArrayList<Integer>();
    for (int host = from; host < to; host++) {
      send(edge, frame(20, host));
      versions.add(nextVersion(link));
    }
    return versions;
  }

  @Test
  void noCachedDropOutlivesAPrepareAndNoCachedRuleACollection() throws Exception {
    ovs.addPorts(List.of(LINK), Map.of());
    ovs.vsctl("set", "Open_vSwitch", ".", "other_config:max-idle=600000");
    site.startAgent(ovs.openflow());
    Peer peer = site.surveyed(1, CAPACITY);
    Slice old = forwarding(0, CACHED_FLOWS / 2);
    Slice next = forwarding(0, CACHED_FLOWS);
    SocketChannel link = connect(LINK);
    peer.ask(write(1, 7, settled(1, old))).join();
    assertThat(passing(link, 2)).isEqualTo(CACHED_FLOWS / 2);

    peer.ask(write(1, 7, live(0, old, next), old)).join();
    assertThat(passing(link, 2)).isEqualTo(CACHED_FLOWS);
    assertThat(passing(link, 1)).isEqualTo(CACHED_FLOWS / 2);

    peer.ask(write(1, 7, settled(2, next), old, next)).join();
    assertThat(passing(link, 1)).isZero();
  }

  @Test
  void anAbortedPrepareIsHiddenFromTheSeriesBeforeIt() throws Exception {
    ovs.addPorts(List.of(LINK), Map.of());
    site.startAgent(ovs.openflow());
    Peer peer = site.surveyed(1, CAPACITY);
    Slice old = forwarding(0, CACHED_FLOWS / 2);
    SocketChannel link = connect(LINK);
    peer.ask(write(1, 7, live(0, old, forwarding(0, CACHED_FLOWS)))).join();

    assertThat(passing(link, 2, 2)).isEqualTo(CACHED_FLOWS);
    assertThat(passing(link, 2, 1)).isEqualTo(CACHED_FLOWS / 2);
    assertThat(passing(link, 500, 1)).isEqualTo(CACHED_FLOWS / 2);
  }

  @Test
  void aRestartedForwarderGetsItsFlowsBackWithNoController() throws Exception {
    site.startAgent(ovs.openflow());
    site.surveyed(1, CAPACITY).ask(write(1, 7, settled(1, forwarding(0, 5)))).join();
    Set<String> before = flows();
    site.controller.close();
    ovs.powerOff();
    ovs.powerOn();

    await().atMost(Site.PATIENCE).until(() -> flows().equals(before));
  }

  @Test
  void oneWhoseControllerFailedDuringALongerAbsenceWaitsForTheGuards() throws Exception {
    site.startAgent(ovs.openflow());
    site.surveyed(1, CAPACITY).ask(write(1, 7, settled(1, forwarding(0, 5)))).join();
    Set<String> before = flows();
    ovs.powerOff();
    Thread.sleep(Agent.BRIEF_ABSENCE_MS + 2_000);
    site.controller.close();
    ovs.powerOn();

    await()
        .atMost(Site.PATIENCE)
        .during(Duration.ofSeconds(6))
        .until(this::flows, now -> now.containsAll(before) && now.size() == before.size() + 2);
  }

  @Test
  void soDoesOneThatHearsOfANewGuardDuringAShortOne() throws Exception {
    site.startAgent(ovs.openflow());
    site.surveyed(1, CAPACITY).ask(write(1, 7, settled(1, forwarding(0, 5)))).join();
    Set<String> before = flows();
    ovs.powerOff();
    // On a slow machine the absence may become a long one before the agent has been told.
    for (int attempt = 1; !toldOfANewGuardInTime(); attempt++) {
      assertThat(attempt).as("absences in which the agent didn't listen").isLessThan(10);
      ovs.powerOn();
      site.surveyed(1, CAPACITY);
      ovs.powerOff();
    }
    site.controller.close();
    ovs.powerOn();

    await()
        .atMost(Site.PATIENCE)
        .during(Duration.ofSeconds(6))
        .until(this::flows, now -> now.containsAll(before) && now.size() == before.size() + 2);
  }

  /** The agent has taken it once it has answered the receipt behind it. */
  private boolean toldOfANewGuardInTime() throws InterruptedException {
    for (long waitedMs = 0; waitedMs < Agent.BRIEF_ABSENCE_MS; waitedMs += 50) {
      for (Peer listener : site.controller.listeners()) {
        if (listener.kept.isDone()) {
          return true;
        }
        listener.send(Orders.newBuilder().setNewGuard(9).build());
        listener.send(Orders.newBuilder().setReceiptsBefore(1).build());
      }
      Thread.sleep(50);
    }
    return false;
  }

  @Test
  void anAgentWaitsForSavedFlowsAndBringsThemUpToDateBeforeItsHello() throws Exception {
    site.startAgent(ovs.openflow());
    Peer peer = site.surveyed(1, CAPACITY);
    peer.ask(write(1, 7, settled(1, forwarding(0, 5)))).join();
    Path saved = Files.write(folder.resolve("saved"), flows());
    peer.ask(write(1, 7, settled(2, forwarding(3, 9)))).join();
    Set<String> right = flows();

    ovs.vsctl("set", "Open_vSwitch", ".", "other_config:flow-restore-wait=true");
    peer.ended.join();
    ovs.powerOff();
    ovs.powerOn();
    Thread.sleep(Duration.ofSeconds(1)); // The agent dials ten times in that.
    assertThat(flows()).as("written before the restore").isEmpty();
    ofctl("replace-flows", saved.toString());
    assertThat(site.witnessed()).filteredOn(line -> line.startsWith("serving")).hasSize(1);

    ovs.vsctl("remove", "Open_vSwitch", ".", "other_config", "flow-restore-wait");
    Peer again = site.nextHello();
    assertThat(flows())
        .as("but for the entries that await the guards")
        .filteredOn(flow -> !flow.matches(" table=2, priority=99,ip(v6)? actions=drop"))
        .containsExactlyInAnyOrderElementsOf(right);
    again.ask(survey(1, CAPACITY)).join();
    assertThat(flows()).isEqualTo(right);
  }

  @Test
  void noPacketMeetsSavedFlowsBeforeTheAgentHasPutThemRight() throws Exception {
    ovs.addPorts(List.of(LINK), Map.of());
    site.startAgentInCompany(ovs.openflow());
    Peer peer = site.surveyed(1, CAPACITY);
    peer.ask(write(1, 7, settled(1, forwarding(0, 5)))).join();
    Path saved = Files.write(folder.resolve("saved"), flows());
    peer.ask(write(1, 7, settled(2, forwarding(3, 9)))).join();
    restartWith(saved);
    awaitShutPorts(2);
    // The agent gets no further than its disk, so the saved flows stay for as long as the test
    // needs.
    Path fence = folder.resolve("disk/fence");
    Path kept = Files.move(fence, folder.resolve("kept"));
    Files.createSymbolicLink(fence, folder);
    ovs.vsctl("remove", "Open_vSwitch", ".", "other_config", "flow-restore-wait");
    SocketChannel link = connect(LINK);
    send(link, tagged(2, 0));
    await()
        .atMost(Site.PATIENCE)
        .until(() -> ofctl("dump-ports", "" + LINK).contains("rx pkts=1,"));

    Files.move(kept, fence, StandardCopyOption.ATOMIC_MOVE);
    site.nextHello();
    send(link, tagged(MARKER_VERSION, 4));
    assertThat(nextVersion(link)).as("the first packet to pass").isEqualTo(MARKER_VERSION);
  }

  @Test
  void portsThatADeadAgentLeftShutAreOpenedAndAnOperatorsAreNot() throws Exception {
    ovs.addPorts(List.of(1, LINK), Map.of());
    AgentServer old = site.startAgent(ovs.openflow());
    site.surveyed(1, CAPACITY);
    restartWith(Files.write(folder.resolve("saved"), flows()));
    awaitShutPorts(3);
    old.stop(Site.ID);
    ofctl("mod-port", "1", "packet-in");
    ovs.vsctl("remove", "Open_vSwitch", ".", "other_config", "flow-restore-wait");
    site.startAgent(ovs.openflow());
    site.nextHello();

    await().atMost(Site.PATIENCE).until(() -> !ports().contains("NO_PACKET_IN"));
    assertThat(ports()).containsOnlyOnce("NO_RECV");
  }

  /** The new bridge has never had a master either, and no controller may ever admit it. */
  @Test
  void thePortsOfAnotherBridgeAtTheSameAddressAreNotShut() throws Exception {
    ovs.addPorts(List.of(LINK), Map.of());
    site.startAgent(ovs.openflow());
    site.surveyed(1, CAPACITY);
    site.controller.close();
    awaitPinnedDatapathId();
    ovs.powerOff();
    ovs.vsctl("--no-wait", "set", "bridge", "br0", "other-config:datapath-id=00000000000000aa");
    ovs.powerOn();

    await()
        .atMost(Site.PATIENCE)
        .until(() -> site.witnessed().stream().filter("waiting"::equals).count() > 1);
    assertThat(ports()).doesNotContain("NO_RECV");
  }

  private void awaitPinnedDatapathId() {
    await()
        .atMost(Site.PATIENCE)
        .until(() -> ovs.vsctl("get", "bridge", "br0", "other-config").contains("datapath-id"));
  }

  /** An agent of the release before would open no port. */
  @Test
  void anAgentThatIsDemotedWithThePortsShutOpensThem() throws Exception {
    ovs.addPorts(List.of(LINK), Map.of());
    EventLoopGroup loop = Endpoint.newLoops(1, "test");
    site.own(() -> loop.shutdownGracefully(0, 1, TimeUnit.SECONDS));
    var address = new SwitchAddress(Site.ID, ovs.openflow(), Optional.empty());
    DatapathId datapath = site.own(Device.connect(loop, address).join()).datapath();
    Device old = site.own(Device.connect(loop, address, Optional.of(datapath)).join());
    old.requestRole(Role.MASTER, 1).join();
    site.own(Device.connect(loop, address).join()).requestRole(Role.MASTER, 2).join();
    old.demoted().join();
    assertThat(ports()).contains("NO_RECV");

    old.closeAndOpenPorts(loop, address).join();
    assertThat(ports()).doesNotContain("NO_RECV");
  }

  @Test
  void noPacketMeetsSavedFlowsWhileTheAgentIsDown() throws Exception {
    ovs.addPorts(List.of(LINK), Map.of());
    AgentServer agent = site.startAgent(ovs.openflow());
    Peer peer = site.surveyed(1, CAPACITY);
    peer.ask(write(1, 7, settled(1, forwarding(0, 5)))).join();
    Path saved = Files.write(folder.resolve("saved"), flows());
    peer.ask(write(1, 7, settled(2, forwarding(3, 9)))).join();
    agent.stop(Site.ID);
    restartWith(saved);
    ovs.vsctl("remove", "Open_vSwitch", ".", "other_config", "flow-restore-wait");
    send(connect(LINK), tagged(2, 0));
    await()
        .atMost(Site.PATIENCE)
        .until(() -> ofctl("dump-ports", "" + LINK).contains("rx pkts=1,"));

    assertThat(ofctl("dump-ports", "" + LINK)).contains("tx pkts=0,");
  }

  @Test
  void savedFlowsThatAreRightForwardWhileTheAgentIsDown() throws Exception {
    ovs.addPorts(List.of(LINK), Map.of());
    AgentServer agent = site.startAgent(ovs.openflow());
    site.surveyed(1, CAPACITY).ask(write(1, 7, settled(1, forwarding(0, 5)))).join();
    agent.stop(Site.ID);
    List<String> frame =
        List.of(
            "in_port=%d,dl_dst=02:00:00:00:00:07,dl_src=02:01:00:00:00:01,icmp,nw_ttl=64,nw_dst=10.0.0.0"
                .formatted(LINK));
    assertThat(fatesOf(frame)).doesNotContainValue("Datapath actions: drop");
    restartWith(Files.write(folder.resolve("saved"), flows()));
    ovs.vsctl("remove", "Open_vSwitch", ".", "other_config", "flow-restore-wait");
    Map<String, String> fates = fatesOf(frame);

    KnownBug.shows(
        "K7",
        "after the restart",
        () ->
            assertThat(fates)
                .as("after the restart")
                .doesNotContainValue("Datapath actions: drop"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAgentThatWasCutOffPutsNothingBackAfterASuccessorWithAnotherFolder(boolean noteIsLost)
      throws Exception {
    Path socket = folder.resolve(PrivateOvs.BRIDGE + ".mgmt");
    Path way = Files.createSymbolicLink(folder.resolve("way"), socket);
    site.startAgent(new Endpoint.Unix(way));
    site.surveyed(1, CAPACITY).ask(write(1, 7, settled(1, forwarding(0, 5)))).join();
    Files.delete(way);
    ovs.powerOff();
    ovs.powerOn();
    try (var other = new Site(Files.createDirectory(folder.resolve("other")))) {
      other.startAgent(ovs.openflow());
      other.surveyed(1, CAPACITY).ask(write(1, 7, settled(2, forwarding(1, 2)))).join();
    }
    if (noteIsLost) {
      ovs.vsctl("remove", "bridge", PrivateOvs.BRIDGE, "external_ids", "hitless-agent");
    }
    ovs.powerOff();
    ovs.powerOn();

    Files.createSymbolicLink(way, socket);
    site.surveyed(1, CAPACITY);

    assertThat(ofctl("dump-aggregate", "table=5")).contains("flow_count=0");
  }

  @Test
  void ovsSavePutsAnotherProgramsFlowBackBesideAnAttachmentWithAddresses() throws Exception {
    AgentServer agent = site.startAgent(ovs.openflow());
    Slice hosts = Slice.of(List.of(new Attachment(1, 7, Attachment.NO_MAC, leasing(1))));
    site.surveyed(1, CAPACITY).ask(write(1, 7, settled(1, hosts))).join();
    ofctl("add-flow", "table=9,arp,actions=NORMAL");
    shell("TMPDIR=$PWD /usr/share/openvswitch/scripts/ovs-save save-flows br0 > restore");
    agent.stop(Site.ID);
    ovs.powerOff();
    ovs.powerOn();

    shell("sh restore");

    assertThat(ofctl("dump-aggregate", "table=9")).contains("flow_count=1");
  }

  /** The repair writes the metered entry after its twin, which a first write doesn't. */
  @Test
  void repairedMetersDoNotSpoilASaveAndAreBackAfterTheRestore() throws Exception {
    site.startAgent(ovs.openflow());
    Slice hosts = Slice.of(List.of(new Attachment(1, 7, Attachment.NO_MAC, leasing(1))));
    site.surveyed(1, CAPACITY).ask(write(1, 7, settled(1, hosts))).join();
    ofctl("add-flow", "table=9,arp,actions=NORMAL");
    ofctl("del-meters", "meter=all");
    await().atMost(Site.PATIENCE).until(() -> ofctl("dump-flows", "table=7").contains("meter:"));
    shell("TMPDIR=$PWD /usr/share/openvswitch/scripts/ovs-save save-flows br0 > restore");
    ovs.powerOff();
    ovs.vsctl("--no-wait", "set", "Open_vSwitch", ".", "other_config:flow-restore-wait=true");
    ovs.powerOn();

    shell("sh restore");
    ovs.vsctl("remove", "Open_vSwitch", ".", "other_config", "flow-restore-wait");

    await().atMost(Site.PATIENCE).until(() -> ofctl("dump-flows", "table=7").contains("meter:"));
    assertThat(ofctl("dump-flows", "table=9")).contains("NORMAL");
    String dhcp = "in_port=1,dl_vlan=7,udp,udp_src=68,udp_dst=67";
    assertThat(ovs.appctl("ofproto/trace-packet-out", "br0", dhcp, "resubmit(,1)"))
        .containsPattern("Datapath actions: .*meter\\(");
  }

  @Test
  void aNewAgentLetsNoPacketMeetWhatOvsSaveHasPutBack() throws Exception {
    ovs.addPorts(List.of(LINK), Map.of());
    AgentServer agent = site.startAgent(ovs.openflow());
    Peer peer = site.surveyed(1, CAPACITY);
    peer.ask(write(1, 7, settled(1, forwarding(0, 5)))).join();
    ofctl("add-flow", "table=9,arp,actions=NORMAL");
    shell("TMPDIR=$PWD /usr/share/openvswitch/scripts/ovs-save save-flows br0 > restore");
    peer.ask(write(1, 7, settled(2, forwarding(3, 9)))).join();
    agent.stop(Site.ID);
    ovs.powerOff();
    ovs.powerOn();
    shell("sh restore");
    assertThat(ofctl("dump-aggregate", "table=5")).contains("flow_count=5");

    site.startAgent(ovs.openflow());
    Peer next = site.surveyed(1, CAPACITY);
    SocketChannel link = connect(LINK);
    send(link, tagged(2, 0));
    await()
        .atMost(Site.PATIENCE)
        .until(() -> ofctl("dump-ports", "" + LINK).contains("rx pkts=1,"));
    next.ask(write(1, 7, settled(2, forwarding(3, 9)))).join();
    send(link, tagged(MARKER_VERSION, 4));
    assertThat(nextVersion(link)).as("the first packet to pass").isEqualTo(MARKER_VERSION);
    assertThat(ofctl("dump-flows", "table=9")).contains("NORMAL");
  }

  /** As ovs-ctl does, up to its last step. */
  private void restartWith(Path saved) throws IOException {
    ovs.powerOff();
    ovs.vsctl("--no-wait", "set", "Open_vSwitch", ".", "other_config:flow-restore-wait=true");
    ovs.powerOn();
    ofctl("replace-flows", saved.toString());
  }

  /** The bridge's own port is one of them. */
  private void awaitShutPorts(int count) {
    await()
        .atMost(Site.PATIENCE)
        .until(() -> ports().lines().filter(line -> line.contains("NO_RECV")).count() == count);
  }

  private String ports() throws IOException {
    return ofctl("dump-ports-desc");
  }

  @Test
  void theFloodingThatAnotherFailModeBringsIsUndone() throws Exception {
    site.startAgent(ovs.openflow());
    site.surveyed(1, CAPACITY).ask(write(1, 7, settled(1, forwarding(0, 5)))).join();
    Set<String> right = flows();

    // A slow daemon may read the change and its undoing together, and then clears no table.
    await()
        .atMost(Site.PATIENCE)
        .pollInSameThread()
        .until(
            () -> {
              ovs.vsctl("set-fail-mode", "br0", "standalone");
              awaitSecureModeWith(right);
              return site.witnessed().stream().anyMatch(line -> line.startsWith("repaired"));
            });

    awaitSecureModeWith(right);
  }

  private void awaitSecureModeWith(Set<String> right) {
    await().atMost(Site.PATIENCE).until(() -> ovs.vsctl("get-fail-mode", "br0").contains("secure"));
    await().atMost(Site.PATIENCE).until(() -> flows().equals(right));
  }

  @Test
  void inBandControlIsTurnedOffAndKeptOff() throws Exception {
    ovs.vsctl("set", "bridge", "br0", "other_config:disable-in-band=false");
    site.startAgent(ovs.openflow());
    site.surveyed(1, CAPACITY).ask(write(1, 7, settled(1, forwarding(0, 5)))).join();
    Set<String> right = flows();
    assertThat(bridgeConfig()).contains("disable-in-band=\"true\"");

    ovs.vsctl("remove", "bridge", "br0", "other_config", "disable-in-band");

    await().atMost(Site.PATIENCE).until(() -> bridgeConfig().contains("disable-in-band=\"true\""));
    assertThat(flows()).isEqualTo(right);
  }

  @Test
  void aBridgeThatMirrorsIntoAVlanIsRefused() throws Exception {
    EventLoopGroup loop = Endpoint.newLoops(1, "test");
    site.own(() -> loop.shutdownGracefully(0, 1, TimeUnit.SECONDS));
    var address = new SwitchAddress(Site.ID, ovs.openflow(), Optional.empty());
    String toAPort = ovs.vsctl("get", "port", "br0", "_uuid").strip();
    addMirror("output_port=" + toAPort);
    String flooding = addMirror("output_vlan=999");

    assertThatThrownBy(Device.connect(loop, address)::join)
        .hasMessageContaining("ovs-vsctl remove bridge br0 mirrors " + flooding);

    ovs.vsctl("remove", "bridge", "br0", "mirrors", flooding);
    site.startAgent(ovs.openflow());
    site.nextHello();
  }

  @Test
  void aMirrorThatIsAddedLaterFloodsNothing() throws Exception {
    ovs.addPorts(List.of(1, LINK), Map.of());
    site.startAgent(ovs.openflow());
    Peer peer = site.surveyed(1, CAPACITY);
    addMirror("output_vlan=999");
    peer.drifted.join();
    peer.ask(write(1, 7, settled(1, forwarding(0, 5)))).join();

    assertThat(ovs.appctl("ofproto/trace", "br0", "in_port=1")).doesNotContain("push_vlan");
  }

  @Test
  void aMirrorIsRemovedOnceItsPortIsATenantsAndOneToAFreePortStays() throws Exception {
    ovs.addPorts(List.of(1, 2), Map.of());
    site.startAgent(ovs.openflow());
    Peer peer = site.surveyed(1, CAPACITY);
    addMirror("output_port=" + ovs.vsctl("get", "port", "p1", "_uuid").strip());
    String free = addMirror("output_port=" + ovs.vsctl("get", "port", "p2", "_uuid").strip());

    peer.ask(write(1, 7, settled(1, Slice.of(Examples.attachment(1, 20))))).join();

    await()
        .atMost(Site.PATIENCE)
        .until(() -> ovs.vsctl("get", "bridge", "br0", "mirrors").strip().equals("[" + free + "]"));
  }

  @Test
  void soIsOneIntoALinkWhoseBfdHasAnAddressOfItsOwn() throws Exception {
    ovs.addPorts(List.of(Examples.LINK), Map.of());
    String link = "p" + Examples.LINK;
    ovs.vsctl("set", "interface", link, "bfd:bfd_local_dst_mac=\"00:23:20:00:00:09\"");
    site.startAgent(ovs.openflow());
    var survey = Examples.survey(1, CAPACITY);
    survey.getSurveyBuilder().addCablesBuilder().setPort(Examples.LINK).setFarEnd(2);
    site.nextHello().ask(survey).join();

    addMirror("output_port=" + ovs.vsctl("get", "port", link, "_uuid").strip());

    await()
        .atMost(Site.PATIENCE)
        .until(() -> ovs.vsctl("get", "bridge", "br0", "mirrors").strip().equals("[]"));
  }

  @Test
  void aFormerLinkThatNeverRanBfdNoLongerPassesForOne() throws Exception {
    ovs.addPorts(List.of(2), Map.of());
    ovs.vsctl("set", "interface", "p2", "bfd:bfd_remote_dst_mac=\"00:23:20:00:00:01\"");
    site.startAgent(ovs.openflow());
    var survey = Examples.survey(1, CAPACITY);
    survey.getSurveyBuilder().setLevel(FormatLevel.SUPPORTED);

    site.nextHello().ask(survey).join();

    await()
        .atMost(Site.PATIENCE)
        .until(() -> ovs.vsctl("get", "interface", "p2", "bfd").strip().equals("{}"));
  }

  @Test
  void aNewAgentRepairsItsOwnBridgeAndNoCachedFlowIsStillMirrored() throws Exception {
    ovs.addPorts(List.of(1, LINK), Map.of());
    ovs.vsctl("set", "Open_vSwitch", ".", "other_config:max-idle=600000");
    AgentServer old = site.startAgent(ovs.openflow());
    site.surveyed(1, CAPACITY);
    awaitPinnedDatapathId();
    old.stop(Site.ID);
    addMirror("output_vlan=999");
    send(connect(1), frame(20, 0));
    await().atMost(Site.PATIENCE).until(() -> ovs.appctl("dpctl/dump-flows").contains("vid=999"));

    site.startAgent(ovs.openflow());

    site.nextHello().drifted.join();
    assertThat(ovs.appctl("dpctl/dump-flows")).doesNotContain("vid=999");
  }

  @Test
  void aNewAgentEndsTheFloodingOfItsOwnBridge() throws Exception {
    AgentServer old = site.startAgent(ovs.openflow());
    site.surveyed(1, CAPACITY);
    awaitPinnedDatapathId();
    old.stop(Site.ID);
    ovs.vsctl("set-fail-mode", "br0", "standalone");
    ovs.vsctl(
        "-- --id=@t create Flow_Table overflow_policy=evict -- set bridge br0 flow_tables:5=@t"
            .split(" "));

    site.startAgent(ovs.openflow());
    site.nextHello();

    assertThat(ovs.vsctl("get", "bridge", "br0", "fail_mode", "flow_tables").lines())
        .containsExactly("secure", "{}");
    assertThat(ofctl("dump-flows")).doesNotContain("NORMAL");
  }

  private String addMirror(String output) throws IOException {
    String command =
        "-- --id=@m create mirror name=m select_all=true %s -- add bridge br0 mirrors @m";
    return ovs.vsctl(command.formatted(output).split(" ")).strip();
  }

  private String bridgeConfig() throws IOException {
    return ovs.vsctl("get", "bridge", "br0", "other_config");
  }

  @Test
  void foreignEntriesGoFromItsOwnTablesOnly() throws Exception {
    site.startAgent(ovs.openflow());
    site.surveyed(1, CAPACITY);
    ofctl("add-flow", "table=5,arp,reg0=1,idle_timeout=999,actions=NORMAL");
    ofctl("add-flow", "table=8,arp,actions=NORMAL");

    await().atMost(Site.PATIENCE).until(() -> !ofctl("dump-flows", "table=5").contains("NORMAL"));
    assertThat(ofctl("dump-flows", "table=8")).contains("NORMAL");
  }

  @Test
  void aRuleThatIsAlteredAfterItWasReadBackIsPutRight() throws Exception {
    AgentServer old = site.startAgent(ovs.openflow());
    site.surveyed(1, CAPACITY).ask(write(1, 7, settled(1, forwarding(0, 5)))).join();
    site.startAgent(ovs.openflow());
    assertThat(old.awaitFinished()).isTrue();
    site.surveyed(1, CAPACITY);
    String rule = "table=5,ip,nw_dst=10.0.0.3";
    String sendsOverTheLink =
        "actions=dec_ttl,write_metadata:0x%x00000000/0xffff00000000,goto_table:7".formatted(LINK);

    for (String action : List.of("drop", "output:1", "NORMAL")) {
      assertThat(ofctl("mod-flows", rule + ",actions=" + action)).isEmpty();
      await()
          .atMost(Site.PATIENCE)
          .until(() -> ofctl("dump-flows", rule).contains(sendsOverTheLink));
    }
    await()
        .atMost(Site.PATIENCE)
        .until(() -> site.witnessed().stream().anyMatch(line -> line.startsWith("repaired")));
  }

  @Test
  void aFirstFragmentPassesOnlyWhileItsPortsCanBeSeen() throws Exception {
    ovs.addPorts(List.of(1, LINK), Map.of());
    ovs.vsctl("set", "Open_vSwitch", ".", "other_config:flow-limit=0");
    AgentServer agent = site.startAgent(ovs.openflow());
    Slice slice = forwarding(0, 1).with(Slice.of(attachment(1, 20)));
    site.surveyed(1, CAPACITY).ask(write(1, 7, settled(1, slice))).join();
    SocketChannel link = connect(LINK);
    SocketChannel edge = connect(1);
    ovs.appctl("version"); // Its main loop has accepted both connections by the time it answers.
    assertThat(partsThatPass(edge, link))
        .containsExactly(Probe.Part.FIRST_FRAGMENT, Probe.Part.LATER_FRAGMENT);

    // As after a restart of Open vSwitch that restores its flows, until an agent connects.
    agent.stop(Site.ID);
    ofctl("set-frags", "normal");
    assertThat(partsThatPass(edge, link)).containsExactly(Probe.Part.LATER_FRAGMENT);

    site.startAgent(ovs.openflow());
    site.nextHello();
    assertThat(partsThatPass(edge, link)).contains(Probe.Part.FIRST_FRAGMENT);
  }

  /** Open vSwitch would neither mark it again nor count its hops. */
  @Test
  void aPacketOfProtocolZeroNeverGetsIn() throws Exception {
    ovs.addPorts(List.of(1, LINK), Map.of());
    site.startAgent(ovs.openflow());
    Slice slice = forwarding(0, 1).with(Slice.of(attachment(1, 20)));
    site.surveyed(1, CAPACITY).ask(write(1, 7, settled(1, slice))).join();
    SocketChannel link = connect(LINK);
    SocketChannel edge = connect(1);
    ovs.appctl("version"); // Its main loop has accepted both connections by the time it answers.
    for (int protocol : List.of(0, 1)) {
      send(
          edge,
          new Probe(0, 0, 20, 1, Examples.address(0), protocol, 0, 0).toFrame(Probe.Part.WHOLE));
    }

    var in = new DataInputStream(Channels.newInputStream(link));
    assertThat(Headers.of(in.readNBytes(in.readUnsignedShort())).get(Field.IP_PROTO))
        .as("the protocol of the first packet to pass")
        .isEqualTo(1);
  }

  @Test
  void aRuleCanDropOnlyWhatOpensAConnection() throws Exception {
    ovs.addPorts(List.of(1, LINK), Map.of());
    site.startAgent(ovs.openflow());
    Slice slice =
        forwarding(0, 1)
            .with(Slice.of(attachment(1, 20), Examples.dropOpenings(60_000, Prefix.ANY)));
    site.surveyed(1, CAPACITY).ask(write(1, 7, settled(1, slice))).join();
    SocketChannel link = connect(LINK);
    SocketChannel edge = connect(1);
    ovs.appctl("version"); // Its main loop has accepted both connections by the time it answers.
    for (boolean syn : List.of(true, false)) {
      send(
          edge,
          new Probe(0, 0, 20, 1, Examples.address(0), Field.IP_PROTO_TCP, 443, 25, syn).toFrame());
    }

    var in = new DataInputStream(Channels.newInputStream(link));
    assertThat(Headers.of(in.readNBytes(in.readUnsignedShort())).get(Field.TCP_OPENING))
        .as("whether the first packet to pass is the SYN")
        .isZero();
    assertThat(ofctl("dump-flows", "tcp,tp_src=443")).contains("tcp_flags=+syn-ack");
  }

  /** The whole datagram is sent last, and shows that the others are done. */
  private static List<Probe.Part> partsThatPass(SocketChannel edge, SocketChannel link)
      throws IOException {
    List<Probe.Part> parts = List.of(Probe.Part.values());
    for (Probe.Part part : parts.reversed()) {
      send(
          edge,
          new Probe(part.ordinal(), 0, 20, 1, Examples.address(0), Field.IP_PROTO_TCP, 1024, 80)
              .toFrame(part));
    }
    var in = new DataInputStream(Channels.newInputStream(link));
    var passed = new ArrayList<Probe.Part>();
    do {
      passed.addFirst(
          parts.get((int) Probe.idOf(in.readNBytes(in.readUnsignedShort())).orElseThrow()));
    } while (passed.getFirst() != Probe.Part.WHOLE);
    return passed.subList(1, passed.size());
  }

  @Test
  void theDocumentedSetUpKeepsTheFlowsInOtherTables() throws Exception {
    ovs.vsctl("set-controller", PrivateOvs.BRIDGE, "unix:" + folder.resolve("former"));
    // Their dump has several parts, each with a heading.
    Path groups = folder.resolve("groups");
    Files.write(
        groups,
        IntStream.rangeClosed(1, 1_000)
            .mapToObj("group_id=%d,type=all,bucket=output:1,bucket=output:2"::formatted)
            .toList());
    ofctl("add-groups", groups.toString());
    ofctl("add-flow", "table=20,in_port=1,actions=output:2");
    ofctl("add-flow", "table=21,cookie=5,actions=group:1000");
    ofctl("add-flow", "table=0,ip,actions=ct(table=20,zone=1)");

    setUpAsDocumented();

    assertThat(ovs.vsctl("get-controller", PrivateOvs.BRIDGE)).isBlank();
    assertThat(ofctl("dump-flows", "table=20")).contains("output:2");
    assertThat(ofctl("dump-flows", "table=21")).contains("group:1000");
    assertThat(ofctl("dump-flows", "table=0")).doesNotContain("ct(");
  }

  @Test
  void theDocumentedSetUpMakesAMissDropAgain() throws Exception {
    goOnAfterEveryMiss();
    ovs.addPorts(List.of(1, 2), Map.of());
    ofctl("add-flow", "table=1,actions=output:1");
    assertThat(ovs.appctl("ofproto/trace", PrivateOvs.BRIDGE, "in_port=2")).contains("output:1");

    setUpAsDocumented();

    assertThat(ovs.appctl("ofproto/trace", PrivateOvs.BRIDGE, "in_port=2"))
        .doesNotContain("output:1");
  }

  @Test
  void aHostForgesNoTenantThoughAStrangerHasChangedWhatAMissDoes() throws Exception {
    goOnAfterEveryMiss();

    assertThat(fateOfAForgedFrame()).endsWith("Datapath actions: drop");
  }

  @Test
  void noPacketFaresOtherwiseWhenEveryMissGoesOn() throws Exception {
    ovs.addPorts(List.of(1, 2, LINK), Map.of());
    ofctl("add-flow", "table=8,actions=output:2");
    site.startAgent(ovs.openflow());
    Peer peer = site.surveyed(1, CAPACITY);
    Slice slice = forwarding(0, 1).with(Slice.of(attachment(1, 20), Examples.deliver(1, 1, 20)));
    // Its floor reads as the link's port.
    peer.ask(write(1, 7, settled(LINK, slice))).join();
    // It has no row for later versions.
    var closed = new LiveSlice(List.of(Examples.row(1, forwarding(0, 1), 0)), false, Stamp.NONE);
    assertThat(peer.ask(write(1, 8, closed)).join().hasWritten()).isTrue();
    var frames = new ArrayList<String>();
    for (String from : List.of("1,dl_vlan=20", "1,dl_vlan=21", "2", "" + LINK)) {
      for (int tenant = 7; tenant <= 9; tenant++) {
        for (int host = 0; host <= 2; host++) {
          frames.add(
              "in_port=%s,dl_dst=02:00:00:00:00:0%d,dl_src=02:00:00:00:00:ff,icmp,nw_ttl=64,nw_dst=10.0.0.%d"
                  .formatted(from, tenant, host));
        }
      }
    }
    Map<String, String> before = fatesOf(frames);
    goOnAfterEveryMiss();

    assertThat(fatesOf(frames)).isEqualTo(before);
    assertThat(before.values()).filteredOn(fate -> !fate.endsWith("drop")).hasSize(8);
  }

  private Map<String, String> fatesOf(List<String> frames) throws IOException {
    var fates = new TreeMap<String, String>();
    for (String frame : frames) {
      String trace = ovs.appctl("ofproto/trace", PrivateOvs.BRIDGE, frame);
      fates.put(frame, trace.substring(trace.lastIndexOf("Datapath actions:")).strip());
    }
    return fates;
  }

  private void goOnAfterEveryMiss() throws Exception {
    shell(
        """
        ovs-vsctl add bridge br0 protocols OpenFlow11
        ovs-ofctl -O OpenFlow11 mod-table br0 all continue
        ovs-vsctl set bridge br0 protocols=OpenFlow14
        """);
  }

  /** It comes in where nobody has an attachment, with tenant 7's tag. */
  private String fateOfAForgedFrame() throws Exception {
    ovs.addPorts(List.of(1, 2, LINK), Map.of());
    site.startAgent(ovs.openflow());
    Slice slice = forwarding(0, 1).with(Slice.of(attachment(1, 20)));
    Peer peer = site.surveyed(1, CAPACITY);
    peer.ask(write(1, 7, settled(1, slice))).join();
    String frame = "in_port=2,dl_dst=02:00:00:00:00:07,icmp,nw_ttl=64,nw_dst=10.0.0.0";
    return ovs.appctl("ofproto/trace", PrivateOvs.BRIDGE, frame).strip();
  }

  private void setUpAsDocumented() throws Exception {
    String page = Files.readString(Path.of("../docs/agent.md"));
    shell(page.substring(page.indexOf("2. Set the bridge up")).split("```", 3)[1]);
  }

  private void shell(String commands) throws Exception {
    var shell =
        new ProcessBuilder("sh", "-ec", commands)
            .directory(folder.toFile())
            .redirectErrorStream(true);
    shell.environment().put("OVS_RUNDIR", folder.toString());
    Process run = shell.start();
    String output = new String(run.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(run.waitFor()).as(output).isZero();
  }

  @Test
  void startUpSaysWhatToFix() throws Exception {
    EventLoopGroup loop = Endpoint.newLoops(1, "test");
    site.own(() -> loop.shutdownGracefully(0, 1, TimeUnit.SECONDS));
    var address = new SwitchAddress(Site.ID, ovs.openflow(), Optional.empty());
    var elsewhere = new SwitchAddress(Site.ID, ovs.openflow(), Optional.of(folder.resolve("no")));
    assertThatThrownBy(Device.connect(loop, elsewhere)::join)
        .hasMessageContaining("--ovs-run-dir leaf-1=DIR");

    ovs.vsctl(
        "--",
        "--id=@t",
        "create",
        "Flow_Table",
        "overflow_policy=evict",
        "--",
        "set",
        "bridge",
        "br0",
        "flow_tables:5=@t",
        "fail_mode=standalone");
    assertThatThrownBy(Device.connect(loop, address)::join)
        .hasMessageContaining("ovs-vsctl set-fail-mode br0 secure")
        .hasMessageContaining("ovs-vsctl remove bridge br0 flow_tables 5");

    ovs.vsctl("set", "bridge", "br0", "protocols=OpenFlow13");
    assertThatThrownBy(Device.connect(loop, address)::join)
        .hasMessageContaining("protocols OpenFlow14");
    assertThat(site.startAgent(ovs.openflow()).awaitFinished()).isFalse();
  }

  private static void assertAllStamped(int version, SocketChannel edge, SocketChannel link)
      throws IOException {
    for (int first = 0; first < CACHED_FLOWS; first += WINDOW) {
      for (int host = first; host < first + WINDOW; host++) {
        send(edge, frame(20, host));
      }
      for (int count = 0; count < WINDOW; count++) {
        assertThat(nextVersion(link)).isEqualTo(version);
      }
    }
  }

  /** Sends a frame to each host, the two halves mixed, and counts those that come back out. */
  private static int passing(SocketChannel link, int version) throws IOException {
    return passing(link, version, version);
  }

  private static int passing(SocketChannel link, int version, int series) throws IOException {
    int passed = 0;
    for (int first = 0; first < CACHED_FLOWS / 2; first += WINDOW / 2) {
      for (int host = first; host < first + WINDOW / 2; host++) {
        send(link, tagged(version, series, host));
        send(link, tagged(version, series, host + CACHED_FLOWS / 2));
      }
      send(link, tagged(MARKER_VERSION, 0));
      while (nextVersion(link) != MARKER_VERSION) {
        passed++;
      }
    }
    return passed;
  }

  private static void send(SocketChannel port, byte[] frame) throws IOException {
    port.write(
        ByteBuffer.allocate(2 + frame.length).putShort((short) frame.length).put(frame).flip());
  }

  private static int nextVersion(SocketChannel link) throws IOException {
    var in = new DataInputStream(Channels.newInputStream(link));
    return (int) Headers.of(in.readNBytes(in.readUnsignedShort())).get(Field.ETH_SRC);
  }

  private SocketChannel connect(int port) throws IOException {
    return site.own(SocketChannel.open(PrivateOvs.port(folder, port).address()));
  }

  private Set<String> flows() throws IOException {
    return ofctl("dump-flows", "--no-stats").lines().collect(Collectors.toSet());
  }

  private String ofctl(String command, String... arguments) throws IOException {
    return ovs.ofctl(command, arguments);
  }
}
