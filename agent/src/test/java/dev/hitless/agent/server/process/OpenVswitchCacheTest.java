package dev.hitless.agent.server.process;

import static dev.hitless.agent.Examples.LINK;
import static dev.hitless.agent.Examples.attachment;
import static dev.hitless.agent.Examples.forward;
import static dev.hitless.agent.Examples.forwarding;
import static dev.hitless.agent.Examples.frame;
import static dev.hitless.agent.Examples.row;
import static dev.hitless.agent.Examples.settled;
import static dev.hitless.agent.Examples.tagged;
import static dev.hitless.agent.Examples.writeAfter;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.agent.core.Effect;
import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.server.device.Device;
import dev.hitless.agent.server.device.SwitchAddress;
import dev.hitless.agent.server.process.FakeController.Peer;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.ovs.PrivateOvs;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Match;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Stamp;
import dev.hitless.wire.agent.Report;
import io.netty.channel.EventLoopGroup;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open vSwitch's revalidators are paused here, so that its flow cache stays as stale as can be. */
@Timeout(300)
class OpenVswitchCacheTest {
  private static final int CAPACITY = 1_000;
  private static final Slice EDGE = forwarding(0, 1).with(Slice.of(attachment(1, 20)));

  /** Ample for an answer that doesn't wait. On a slow machine a test only shows less. */
  private static final Duration A_WHILE = Duration.ofSeconds(1);

  private final Site site;
  private final PrivateOvs ovs;
  private final Path daemonsLog;
  private final SocketChannel edge;
  private final SocketChannel link;

  OpenVswitchCacheTest(@TempDir Path folder) throws IOException {
    site = new Site(folder);
    daemonsLog = folder.resolve("ovs-vswitchd.log");
    ovs = site.own(PrivateOvs.start(folder));
    ovs.addPorts(List.of(1, LINK), Map.of());
    ovs.vsctl("set", "Open_vSwitch", ".", "other_config:max-idle=600000");
    // No flows overlap in most of these tests, so any version revises them as this one does.
    ovs.vsctl("set", "Open_vSwitch", ".", "ovs_version=3.1.3");
    edge = site.own(SocketChannel.open(PrivateOvs.port(folder, 1).address()));
    link = site.own(SocketChannel.open(PrivateOvs.port(folder, LINK).address()));
    ovs.appctl("version"); // Its main loop has accepted both connections by the time it answers.
  }

  @AfterEach
  void stop() throws Exception {
    site.close();
  }

  @Test
  void aNeighboursCachedFlowOutlivesCommitsAndAnUpgradeOfTheAgent() throws Exception {
    AgentServer old = site.startAgent(ovs.openflow());
    Peer peer = site.surveyed(1, CAPACITY);
    peer.ask(writeAfter(1, 7, settled(1, EDGE))).join();
    Slice other = forwarding(0, 1).with(Slice.of(attachment(1, 21)));

    for (int version = 1; version <= 10; version++) {
      pass(edge, frame(20, 0));
      peer.ask(writeAfter(version, 8, settled(version, other))).join();
    }
    site.startAgent(ovs.openflow());
    assertThat(old.awaitFinished()).isTrue();
    site.surveyed(1, CAPACITY);
    pass(edge, frame(20, 0));

    assertThat(ovs.appctl("dpctl/show")).contains("hit:10 missed:1 ");
  }

  /** On the kernel datapath, later packets can overtake the one that misses. */
  @Test
  void aNeighboursCachedFlowOutlivesAWriteAfterASlowPass() throws Exception {
    Device device = connect();
    stampAll(device, 1);
    pass(edge, frame(20, 0));
    pass(edge, frame(20, 0));
    ovs.appctl("revalidator/wait");
    ovs.appctl("revalidator/wait");
    ovs.appctl("revalidator/pause");
    Thread.sleep(A_WHILE);
    stepToNextPass();

    var stranger = new Flow(PipelineLayout.RULES, 1, 8, FlowMatch.ANY, List.of());
    device.apply(new Effect.Apply(List.of(FlowMod.add(stranger)), List.of())).join();
    ovs.appctl("revalidator/resume");
    ovs.appctl("revalidator/wait");

    String cached = ovs.appctl("dpctl/dump-flows");
    KnownBug.mayShow("3-T83", "to contain", () -> assertThat(cached).contains("in_port(1)"));
  }

  /** In one message, so that hardly ever a pass fits between the two. */
  private void stepToNextPass() throws IOException {
    String call = "{\"id\": 0, \"method\": \"revalidator/%s\", \"params\": []}";
    try (var control = SocketChannel.open(UnixDomainSocketAddress.of(ovs.controlSocket()))) {
      control.write(UTF_8.encode(call.formatted("resume") + call.formatted("pause")));
      control.shutdownOutput();
      Channels.newInputStream(control).readAllBytes();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFlipIsConfirmedOnlyOnceTheCacheIsRevised(boolean besideAnotherDatapath) throws Exception {
    if (besideAnotherDatapath) {
      ovs.vsctl("add-br", "other", "--", "set", "bridge", "other", "datapath_type=netdev");
      assertThat(ovs.appctl("upcall/show")).contains("netdev@ovs-netdev", "dummy@ovs-dummy");
    }
    site.startAgent(ovs.openflow());
    Peer peer = site.surveyed(1, CAPACITY);
    peer.ask(writeAfter(1, 7, settled(1, EDGE))).join();
    pass(edge, frame(20, 0));

    ovs.appctl("revalidator/pause");
    CompletableFuture<Report> flip = peer.ask(writeAfter(2, 7, settled(2, EDGE)));
    Thread.sleep(A_WHILE);
    assertThat(pass(edge, frame(20, 0))).isEqualTo(1);
    assertThat(flip).isNotDone();

    ovs.appctl("revalidator/resume");
    assertThat(flip.join().hasWritten()).isTrue();
    assertThat(pass(edge, frame(20, 0))).isEqualTo(2);
  }

  @Test
  void noneOfTwoOverlappingFlowsKeepsAnOldStampWhateverTheVersion() throws Exception {
    String installed =
        ovs.appctl("version").lines().findFirst().orElseThrow().replaceAll(".* ", "");
    ovs.vsctl("set", "Open_vSwitch", ".", "ovs_version=" + installed);
    site.startAgent(ovs.openflow());
    Peer peer = site.surveyed(1, CAPACITY);
    Slice everything = Slice.of(new Rule(1, Match.ALL, forward(0).action()));
    // Another tenant's flow makes the datapath look among the wide flows first.
    peer.ask(writeAfter(1, 8, settled(1, everything.with(Slice.of(attachment(1, 21)))))).join();
    pass(edge, frame(21, 0));
    Slice wide = everything.with(Slice.of(attachment(1, 20)));
    peer.ask(writeAfter(1, 7, settled(1, EDGE))).join();
    pass(edge, frame(20, 0));
    peer.ask(writeAfter(2, 7, settled(2, wide))).join();
    pass(edge, frame(20, 1));
    assertThat(ovs.appctl("dpctl/dump-flows", "dummy@ovs-dummy")).contains("src=02:02:00:00:00:02");

    peer.ask(writeAfter(3, 7, settled(3, wide))).join();

    assertThat(ovs.appctl("dpctl/dump-flows", "dummy@ovs-dummy"))
        .doesNotContain("src=02:02:00:00:00:02");
  }

  /** A purge reaches all of a daemon's datapaths, and one of the kernel's can abort it. */
  @Test
  void besideAnotherDatapathTheCacheIsEmptiedWithoutAPurge() throws Exception {
    ovs.vsctl("add-br", "other", "--", "set", "bridge", "other", "datapath_type=netdev");
    ovs.appctl("vlog/set", "unixctl:dbg");

    noneOfTwoOverlappingFlowsKeepsAnOldStampWhateverTheVersion();

    pass(edge, frame(21, 0));
    await()
        .atMost(Site.PATIENCE)
        .until(() -> ovs.appctl("dpctl/dump-flows", "dummy@ovs-dummy").contains("vid=21"));
    assertThat(Files.readString(daemonsLog))
        .contains("upcall/show")
        .doesNotContain("revalidator/purge");
  }

  @Test
  void whereTheCacheIsEmptiedAnywayCachedFlowsChangeWithTheStamp() throws Exception {
    ovs.vsctl("set", "Open_vSwitch", ".", "ovs_version=3.1.0");
    Device device = connect();
    stampAll(device, 1);
    ovs.appctl("revalidator/pause");
    ovs.appctl("upcall/set-flow-limit", "1000");
    assertThat(pass(edge, frame(20, 0))).isEqualTo(1);

    stampAll(device, 2);

    assertThat(pass(edge, frame(20, 0))).isEqualTo(2);
    await().atMost(Site.PATIENCE).until(() -> !ovs.appctl("upcall/show").contains("(limit 0)"));
  }

  private static void stampAll(Device device, int version) {
    var entering =
        new Flow(
            PipelineLayout.PORTS,
            1,
            0,
            FlowMatch.ANY,
            List.of(new FlowAction.GotoTable(PipelineLayout.STAMPS)));
    List<FlowAction> actions =
        List.of(new FlowAction.SetField(Field.ETH_SRC, version), new FlowAction.Output(LINK));
    var stamp = new Flow(PipelineLayout.STAMPS, 1, 0, FlowMatch.ANY, actions);
    List<FlowMod> bundle = List.of(FlowMod.add(entering), FlowMod.add(stamp));
    assertThat(
            device
                .apply(new Effect.Apply(bundle, List.of(), Set.of(), Optional.empty(), List.of()))
                .join())
        .isInstanceOf(Event.Applied.class);
  }

  private Device connect() {
    EventLoopGroup loop = Endpoint.newLoops(1, "test");
    site.own(() -> loop.shutdownGracefully(0, 1, TimeUnit.SECONDS));
    var address = new SwitchAddress(Site.ID, ovs.openflow(), Optional.empty());
    return site.own(Device.connect(loop, address).join());
  }

  /** The floor table alone would examine only the high bits of versions 16 and 17. */
  @Test
  void aPrepareNeedsNoWaitSinceNoCachedFlowCatchesANewVersion() throws Exception {
    site.startAgent(ovs.openflow());
    Peer peer = site.surveyed(1, CAPACITY);
    Slice old = forwarding(0, 1);
    peer.ask(writeAfter(1, 7, settled(1, old))).join();
    send(link, tagged(16, 1));
    assertThat(pass(link, tagged(16, 0))).isEqualTo(16);

    ovs.appctl("revalidator/pause");
    var rows = List.of(row(16, old, 16), row(17, forwarding(0, 2), 0));
    peer.ask(writeAfter(16, 7, new LiveSlice(rows, true, Stamp.NONE))).join();
    send(link, tagged(17, 1));

    assertThat(pass(link, tagged(16, 0))).as("the first to pass").isEqualTo(17);
  }

  @Test
  void aSuccessorSaysHelloOnlyOnceTheCacheIsRevised() throws Exception {
    AgentServer old = site.startAgent(ovs.openflow());
    Peer peer = site.surveyed(1, CAPACITY);
    peer.ask(writeAfter(1, 7, settled(1, EDGE))).join();
    pass(edge, frame(20, 0));
    ovs.appctl("revalidator/pause");
    var _ = peer.ask(writeAfter(2, 7, settled(2, EDGE)));
    awaitWitnessed("accepted", 2);
    old.stop(Site.ID);

    site.startAgent(ovs.openflow());
    FutureTask<Peer> hello = inBackground(site::nextHello);
    awaitWitnessed("serving", 2);
    Thread.sleep(A_WHILE);
    assertThat(hello.isDone()).as("hello while the cache is not revised").isFalse();

    ovs.appctl("revalidator/resume");
    hello.get();
    assertThat(pass(edge, frame(20, 0))).isEqualTo(2);
  }

  /** The kernel forwards by its cached flows until that wait ends, and then forgets them. */
  @Test
  void anAgentMayMendRestoredFlowsBeforeOpenVswitchStopsWaitingForThem() throws Exception {
    site.startAgent(ovs.openflow());
    site.surveyed(1, CAPACITY).ask(writeAfter(1, 7, settled(1, EDGE))).join();
    ovs.powerOff();
    ovs.vsctl("--no-wait", "set", "Open_vSwitch", ".", "other_config:flow-restore-wait=true");
    ovs.powerOn();
    FutureTask<Peer> hello = inBackground(site::nextHello);

    ovs.vsctl("set", "Open_vSwitch", ".", "other_config:flow-restore-wait=TRUE");
    String frame = "in_port=1,dl_vlan=20,icmp,nw_ttl=64,nw_dst=10.0.0.0";
    await()
        .atMost(Site.PATIENCE)
        .until(() -> ovs.appctl("ofproto/trace", PrivateOvs.BRIDGE, frame).contains("pop_vlan,"));
    assertThat(hello.isDone()).as("hello while the cache is not revised").isFalse();

    ovs.vsctl("remove", "Open_vSwitch", ".", "other_config", "flow-restore-wait");
    hello.get();
  }

  /** An exception here would stop the whole process, as a broken invariant does. */
  @Test
  void aWaitOnAClosedConnectionFailsAndThrowsNothing() {
    Device device = connect();
    device.close();

    assertThat(device.awaitFlowCache(1)).isCompletedExceptionally();
  }

  private static <T> FutureTask<T> inBackground(Callable<T> call) {
    var task = new FutureTask<>(call);
    Thread.startVirtualThread(task);
    return task;
  }

  private void awaitWitnessed(String fact, int times) {
    await()
        .atMost(Site.PATIENCE)
        .until(
            () -> site.witnessed().stream().filter(line -> line.startsWith(fact)).count() >= times);
  }

  /** The version of the next frame that leaves by the link. */
  private int pass(SocketChannel port, byte[] frame) throws IOException {
    send(port, frame);
    var in = new DataInputStream(Channels.newInputStream(link));
    return (int) Headers.of(in.readNBytes(in.readUnsignedShort())).get(Field.ETH_SRC);
  }

  private static void send(SocketChannel port, byte[] frame) throws IOException {
    port.write(
        ByteBuffer.allocate(2 + frame.length).putShort((short) frame.length).put(frame).flip());
  }
}
