package dev.hitless.agent.server.process;

import static dev.hitless.agent.Examples.forwarding;
import static dev.hitless.agent.Examples.settled;
import static dev.hitless.agent.Examples.survey;
import static dev.hitless.agent.Examples.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.agent.Examples;
import dev.hitless.agent.core.Event;
import dev.hitless.agent.server.device.Device;
import dev.hitless.agent.server.device.SwitchAddress;
import dev.hitless.agent.server.disk.FenceFile;
import dev.hitless.agent.server.disk.HearingSocket;
import dev.hitless.agent.server.disk.RevokedFolder;
import dev.hitless.agent.server.process.FakeController.Peer;
import dev.hitless.agent.server.stream.ConnectionContext;
import dev.hitless.agent.server.stream.ControllerAddress;
import dev.hitless.agent.server.stream.ControllerConnections;
import dev.hitless.agent.server.stream.ControllerList;
import dev.hitless.agent.server.stream.HandshakeQueue;
import dev.hitless.agent.server.stream.HostResolver;
import dev.hitless.agent.server.stream.ReconnectPacer;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.RoleState;
import dev.hitless.openflow.plane.Command;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Slice;
import dev.hitless.softswitch.host.SwitchProcess;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Surveyed;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.UnixDomainSocketAddress;
import java.net.UnknownHostException;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class AgentServerTest {
  private static final int CAPACITY = 50;

  private final Path folder;
  private final Site site;
  private final SwitchProcess switches;
  private final Endpoint openflow;

  AgentServerTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    site = new Site(folder);
    switches = site.own(new SwitchProcess(1));
    openflow = new Endpoint.Unix(folder.resolve("switch"));
    switches.execute(new Command.AddSwitch(Site.ID.value(), CAPACITY, openflow)).join();
  }

  @AfterEach
  void stop() throws Exception {
    site.close();
  }

  @Test
  void anUpgradeKeepsEpochAndRulesAndEndsTheOldAgent() throws Exception {
    AgentServer old = site.startAgent(openflow);
    site.surveyed(3, CAPACITY).ask(write(3, 7, settled(1, forwarding(0, 5)))).join();
    // As with an agent of the release before.
    await().atMost(Site.PATIENCE).until(() -> Files.deleteIfExists(site.handoverSocket()));
    site.startAgent(openflow);
    assertThat(old.awaitFinished()).isTrue();
    Peer fresh = site.surveyed(3, CAPACITY);

    assertThat(fresh.ask(write(2, 7, LiveSlice.ABSENT)).join().hasFenced()).isTrue();
    fresh.ask(write(3, 7, settled(1, forwarding(0, 5)))).join();
    assertThat(site.witnessed())
        .containsExactlyInAnyOrder(
            "waiting",
            "serving 1 0 0",
            "epoch 3",
            "accepted 3 1 5 0 0",
            "demoted",
            "serving 2 3 5",
            "rejected 2 3",
            "accepted 3 1 0 0 0");
  }

  /** On a busy machine a predecessor may be too late, and the next one is then asked. */
  @Test
  void aSuccessorThatIsHandedTheTablesReadsNoRuleAndRewritesNone() throws Exception {
    site.startAgent(openflow);
    Peer peer = site.surveyed(3, CAPACITY);
    peer.ask(write(3, 7, settled(1, forwarding(0, 5)))).join();

    for (int tries = 1;
        site.witnessed().stream().noneMatch(line -> line.matches("serving \\d+ 3 0"));
        tries++) {
      assertThat(tries).isLessThanOrEqualTo(3);
      site.startAgent(openflow);
      peer = site.surveyed(3, CAPACITY);
    }

    peer.ask(write(3, 7, settled(1, forwarding(0, 5)))).join();
    assertThat(site.witnessed()).contains("accepted 3 1 0 0 0");
  }

  /** The built-in switch keeps no note of its last agent, so any other may have served it since. */
  @Test
  void aRebootEndsTheStreamsAndIsFollowedByANewHelloWithNothingPutBack() throws Exception {
    site.startAgent(openflow);
    Peer before = site.surveyed(1, CAPACITY);
    Surveyed empty = before.ask(survey(1, CAPACITY)).join().getSurveyed();
    before.ask(write(1, 7, settled(1, forwarding(0, 5)))).join();
    Surveyed held = before.ask(survey(1, CAPACITY)).join().getSurveyed();
    switches.execute(new Command.OnSwitch(Command.SwitchVerb.POWER_OFF, Site.ID.value())).join();
    before.ended.join();
    switches.execute(new Command.OnSwitch(Command.SwitchVerb.POWER_ON, Site.ID.value())).join();

    Peer after = site.nextHello();
    assertThat(after.ask(survey(1, CAPACITY)).join().getSurveyed()).isEqualTo(empty);
    after.ask(write(1, 7, settled(1, forwarding(0, 5)))).join();
    assertThat(after.ask(survey(1, CAPACITY)).join().getSurveyed()).isEqualTo(held);
  }

  /** On such a switch an agent waits for no paused controller, since it demotes nobody. */
  @Test
  void aSwitchThatHasJustStartedIsKnownToHaveHadNoMaster() throws Exception {
    assertThat(hasHadMaster()).isFalse();
    AgentServer agent = site.startAgent(openflow);
    site.nextHello();
    assertThat(hasHadMaster()).isTrue();

    agent.stop(Site.ID);
    switches.execute(new Command.OnSwitch(Command.SwitchVerb.POWER_OFF, Site.ID.value())).join();
    switches.execute(new Command.OnSwitch(Command.SwitchVerb.POWER_ON, Site.ID.value())).join();
    assertThat(hasHadMaster()).isFalse();
  }

  private boolean hasHadMaster() {
    var loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    var address = new SwitchAddress(Site.ID, openflow, Optional.empty());
    try (Device device = Device.connect(loops, address).join()) {
      return device.generation().join() != RoleState.NO_GENERATION;
    } finally {
      loops.shutdownGracefully();
    }
  }

  @Test
  void anAgentWhosePredecessorHasDiedWaitsNeitherForTheRehearsalNorBehindUpgrades()
      throws Exception {
    AgentServer old = site.startAgent(openflow);
    site.surveyed(4, CAPACITY);
    old.stop(Site.ID);
    EventLoopGroup loops = Endpoint.newLoops(1, "agent");
    site.own(loops::shutdownGracefully);
    var takeoverQueue = new TakeoverQueue(loops.next());
    var known = new CompletableFuture<Void>();
    var progress = new AtomicLong();
    loops.execute(
        () -> {
          takeoverQueue.enter(() -> known, progress::incrementAndGet);
          takeoverQueue.enter(CompletableFuture::new, progress::incrementAndGet);
        });

    site.startUnrehearsed(openflow, takeoverQueue);
    await().until(() -> loops.submit(takeoverQueue::waitingCount).get() == 2);
    known.complete(null);

    assertThat(site.nextHello().hello.getEpoch()).isEqualTo(4);
  }

  @Test
  void norDoesOneWhosePredecessorDiesWhileItWaits() throws Exception {
    AgentServer old = site.startAgent(openflow);
    site.surveyed(4, CAPACITY);
    EventLoopGroup loops = Endpoint.newLoops(1, "agent");
    site.own(loops::shutdownGracefully);
    site.startUnrehearsed(openflow, new TakeoverQueue(loops.next()));
    await()
        .during(Duration.ofSeconds(1))
        .until(
            () ->
                site.witnessed().stream().filter(line -> line.startsWith("serving")).count() == 1);

    old.stop(Site.ID);

    assertThat(site.nextHello().hello.getEpoch()).isEqualTo(4);
  }

  @Test
  void anAgentThatReachesNoControllerOustsNoWorkingOneEvenInALaterOutage() throws Exception {
    site.startAgent(openflow);
    site.surveyed(4, CAPACITY);
    AgentServer fresh = startRefusedAgentAndSeeItWait();

    site.controller.close();

    assertWaits(fresh);
  }

  @Test
  void itLeavesOnceAThirdHasTheSwitch() throws Exception {
    site.startAgent(openflow);
    site.surveyed(4, CAPACITY);
    AgentServer deaf = startRefusedAgentAndSeeItWait();

    AgentServer third = site.startAgent(openflow);

    assertThat(deaf.awaitFinished()).isTrue();
    awaitServing(third);
  }

  @Test
  void itReplacesOneThatHearsNoControllerEither() throws Exception {
    AgentServer first = site.startAgent(openflow);
    site.surveyed(4, CAPACITY);
    first.stop(Site.ID);
    AgentServer old = site.startAgent(openflow, List.of());
    awaitServing(old);
    await().atMost(Site.PATIENCE).until(() -> !hearingSocket().mayHearAController().join());

    site.startAgent(openflow, List.of());

    assertThat(old.awaitFinished()).isTrue();
  }

  /** After going back, the socket's file is there and nobody listens. */
  @Test
  void besideOneOfAnEarlierReleaseItWaitsUntilThatEnds() throws Exception {
    AgentServer old = site.startAgent(openflow);
    site.surveyed(4, CAPACITY);
    Path socket = hearingSocket().path();
    await().atMost(Site.PATIENCE).until(() -> Files.deleteIfExists(socket));
    Files.createFile(socket);

    AgentServer fresh = startRefusedAgentAndSeeItWait();
    old.stop(Site.ID);

    awaitServing(fresh);
  }

  private HearingSocket hearingSocket() {
    return new FenceFile(folder.resolve("disk")).hearingSocket();
  }

  private static void awaitServing(AgentServer agent) {
    await()
        .atMost(Site.PATIENCE)
        .until(() -> agent.stateOf(Site.ID) == AgentLifecycle.State.SERVING);
  }

  @Test
  void norDoesItTakeASwitchThatRestartsWhileItWaits() throws Exception {
    site.startAgent(openflow);
    site.surveyed(4, CAPACITY);
    AgentServer fresh = startRefusedAgentAndSeeItWait();

    switches.execute(new Command.OnSwitch(Command.SwitchVerb.POWER_OFF, Site.ID.value())).join();
    switches.execute(new Command.OnSwitch(Command.SwitchVerb.POWER_ON, Site.ID.value())).join();

    site.surveyed(4, CAPACITY);
    assertWaits(fresh);
  }

  private AgentServer startRefusedAgentAndSeeItWait() throws IOException {
    Socket deaf = site.own(new Socket());
    deaf.bind(new InetSocketAddress("127.0.0.1", 0));
    AgentServer fresh =
        site.startAgent(openflow, List.of(new ControllerAddress("127.0.0.1", deaf.getLocalPort())));
    await()
        .atMost(Site.PATIENCE)
        .failFast(() -> site.witnessed().contains("demoted"))
        .until(() -> fresh.stateOf(Site.ID) == AgentLifecycle.State.WAITING);
    return fresh;
  }

  private void assertWaits(AgentServer fresh) {
    await()
        .atMost(Site.PATIENCE)
        .during(Duration.ofSeconds(4))
        .failFast(() -> site.witnessed().contains("demoted"))
        .until(() -> fresh.stateOf(Site.ID) == AgentLifecycle.State.WAITING);
  }

  @Test
  void theSwitchsLimitFollowsTheCapacity() throws Exception {
    site.startAgent(openflow);
    Peer peer = site.surveyed(1, 2 * CAPACITY);

    assertThat(peer.ask(write(1, 7, settled(1, forwarding(0, 2 * CAPACITY)))).join().hasWritten())
        .isTrue();
  }

  @Test
  void aFullAttachmentTableMayHaveEachEntryOnAPortOfItsOwn() throws Exception {
    int capacity = 4_200;
    site.startAgent(openflow);
    Peer peer = site.surveyed(1, capacity);
    Slice attached =
        Slice.of(
            IntStream.range(0, capacity).mapToObj(n -> Examples.attachment(100 + n, 5)).toList());

    assertThat(peer.ask(write(1, 7, settled(1, attached))).join().hasWritten()).isTrue();
  }

  @Test
  void itDialsAControllerThatReturnsAndThoseThatItIsToldOf() throws Exception {
    site.startAgent(openflow);
    site.nextHello();
    int port = site.controller.address().port();
    FakeController other = site.newController(0);
    site.controller.close();
    site.newController(port);
    Peer returned = site.nextHello();

    returned.send(Orders.newBuilder().addControllers(other.address().toString()).build());
    site.nextHello();
    returned.ended.join();
  }

  @Test
  void itOnlyKnocksAtAControllerWhosePortWasClosed() throws Exception {
    site.startAgent(openflow);
    site.nextHello();
    int port = site.controller.address().port();
    site.controller.close();

    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofSeconds(1))
        .ignoreExceptions()
        .until(() -> isNextConnectionEmpty(port));

    site.newController(port);
    site.nextHello();
  }

  private static boolean isNextConnectionEmpty(int port) throws IOException {
    try (var listener = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
        Socket connection = listener.accept()) {
      return connection.getInputStream().read() < 0;
    }
  }

  @Test
  void anAddressThatCannotBeDialledKeepsItFromNoOtherController() throws Exception {
    var malformed = new ControllerAddress("127.0..1", 7101);
    site.startAgent(openflow, List.of(malformed, site.controller.address()));

    site.surveyed(1, 10);
  }

  @Test
  void aSilentStreamIsReplaced() throws Exception {
    site.startAgent(openflow);
    Peer first = site.nextHello();
    first.silent = true;

    site.nextHello();
    first.ended.join();
  }

  @Test
  void aHungSwitchEndsTheStreamsAndIsGreetedAgainWhenItWakes() throws Exception {
    site.startAgent(openflow);
    Peer before = site.surveyed(1, CAPACITY);
    switches.execute(new Command.OnSwitch(Command.SwitchVerb.PAUSE, Site.ID.value())).join();
    before.ended.get(30, TimeUnit.SECONDS);
    switches.execute(new Command.OnSwitch(Command.SwitchVerb.RESUME, Site.ID.value())).join();

    site.surveyed(1, CAPACITY);
  }

  @Test
  void aCoreWhoseThreadHangsLosesItsStreams() throws Exception {
    EventLoopGroup loops = Endpoint.newLoops(1, "links");
    site.own(loops::shutdownGracefully);
    var tls = Credentials.load(folder, Identity.agent(Site.ID.value())).forDialingControllers();
    var events = new LinkedBlockingQueue<Event>();
    var controllerConnections =
        new ControllerConnections(
            new ConnectionContext(
                Site.ID.value(),
                tls,
                site.trust(),
                loops.next(),
                new ReconnectPacer(loops, 1),
                new HandshakeQueue(loops.next()),
                new HostResolver(InetAddress::getAllByName),
                new RevokedFolder(folder),
                Runnable::run),
            new ControllerList(List.of(site.controller.address()), true, false),
            event -> CompletableFuture.runAsync(() -> events.add(event), Runnable::run),
            () -> 0);
    site.own(controllerConnections);
    var hello = Report.newBuilder().setHello(Hello.getDefaultInstance()).build();
    controllerConnections.send(((Event.StreamOpened) events.take()).stream(), List.of(hello));

    site.nextHello().ended.get(30, TimeUnit.SECONDS);
  }

  @Test
  void aNewAgentWithTheSameFlagsFindsControllersThatHaveMoved() throws Exception {
    FakeController moved = site.newController(0);
    List<ControllerAddress> flags = List.of(site.controller.address());
    AgentServer first = site.startAgent(openflow, flags);
    site.nextHello().send(Orders.newBuilder().addControllers(moved.address().toString()).build());
    site.nextHello();
    await()
        .atMost(Site.PATIENCE)
        .until(() -> Files.exists(folder.resolve("disk/revoked/controllers")));
    first.stop(Site.ID);
    site.controller.close();

    site.startAgent(openflow, flags);

    site.nextHello();
  }

  @Test
  void aSilentNameServerKeepsItFromNoControllerWhoseAddressItHasKnown() throws Exception {
    var never = new CompletableFuture<Void>();
    var answered = new AtomicBoolean();
    HostResolver.Resolver answersOnce =
        host -> {
          if (host.equals("near") && !answered.getAndSet(true)) {
            return InetAddress.getAllByName(site.controller.address().host());
          }
          never.join();
          throw new UnknownHostException(host);
        };
    site.own(() -> never.complete(null));

    assertItReconnectsToNear(answersOnce);
  }

  @Test
  void itTriesEveryAddressOfAName() throws Exception {
    InetAddress[] onlyTheLastListens = {
      InetAddress.getByName("127.0.0.2"), InetAddress.getByName(site.controller.address().host())
    };

    assertItReconnectsToNear(
        host -> {
          if (host.equals("near")) {
            return onlyTheLastListens;
          }
          throw new UnknownHostException(host);
        });
  }

  private void assertItReconnectsToNear(HostResolver.Resolver resolver) throws Exception {
    EventLoopGroup loops = Endpoint.newLoops(1, "links");
    site.own(loops::shutdownGracefully);
    var tls = Credentials.load(folder, Identity.agent(Site.ID.value())).forDialingControllers();
    var near = new ControllerAddress("near", site.controller.address().port());
    var events = new LinkedBlockingQueue<Event>();
    var controllerConnections =
        new ControllerConnections(
            new ConnectionContext(
                Site.ID.value(),
                tls,
                site.trust(),
                loops.next(),
                new ReconnectPacer(loops, 1),
                new HandshakeQueue(loops.next()),
                new HostResolver(resolver),
                new RevokedFolder(folder),
                Runnable::run),
            new ControllerList(List.of(new ControllerAddress("far", 7101), near), true, true),
            event -> CompletableFuture.runAsync(() -> events.add(event), Runnable::run),
            System::nanoTime);
    site.own(controllerConnections);

    controllerConnections.end(nextStream(events));
    nextStream(events);
  }

  private static long nextStream(BlockingQueue<Event> events) throws InterruptedException {
    Event event = events.poll(Site.PATIENCE.toSeconds(), TimeUnit.SECONDS);
    assertThat(event).as("news of a stream").isNotNull();
    return event instanceof Event.StreamOpened opened ? opened.stream() : nextStream(events);
  }

  @Test
  void oneAgentOfAProcessCanBeKilledAndStartedAgain() throws Exception {
    AgentServer agentServer = site.startAgent(openflow);
    Path path = folder.resolve("control");
    site.own(new ControlSocket(agentServer)).listen(path);
    Peer before = site.surveyed(4, CAPACITY);
    SocketChannel control = site.own(SocketChannel.open(UnixDomainSocketAddress.of(path)));
    var answers = new BufferedReader(Channels.newReader(control, StandardCharsets.UTF_8));
    control.write(
        StandardCharsets.UTF_8.encode("stop leaf-1\nstatus\nstop leaf-2\nstart leaf-1\n"));

    assertThat(answers.lines().limit(5))
        .containsExactly(
            "ok", "leaf-1 stopped", "ok", "error switch leaf-2 is not in this process", "ok");
    before.ended.join();
    assertThat(site.nextHello().hello.getEpoch()).isEqualTo(4);
    await()
        .atMost(Site.PATIENCE)
        .until(() -> agentServer.stateOf(Site.ID) == AgentLifecycle.State.SERVING);
  }

  @Test
  void anAgentThatCannotKeepItsFenceStops() throws IOException {
    Files.writeString(folder.resolve("disk"), "not a folder");

    assertThat(site.startAgent(openflow).awaitFinished()).isFalse();
  }

  @Test
  void anAgentThatSharesItsProcessServesAgainOnceItsDiskDoes() throws Exception {
    AgentServer agentServer = site.startAgentInCompany(openflow);
    Peer before = site.surveyed(1, CAPACITY);
    Path fence = folder.resolve("disk/fence");
    Path kept = Files.move(fence, folder.resolve("kept"));
    Files.createSymbolicLink(fence, folder);
    before.ask(survey(2, CAPACITY));
    await()
        .atMost(Site.PATIENCE)
        .until(() -> agentServer.stateOf(Site.ID) == AgentLifecycle.State.FAILED);
    Files.move(kept, fence, StandardCopyOption.ATOMIC_MOVE);

    site.surveyed(2, CAPACITY);
  }

  @Test
  void anAgentThatHasFailedSinceItsStartYieldsToOneThatCameMeanwhile() throws Exception {
    EventLoopGroup loops = Endpoint.newLoops(1, "stranger");
    site.own(loops::shutdownGracefully);
    site.own(SwitchClient.connect(loops, openflow).join())
        .send(FlowMod.add(new Flow(0, 0, 0, FlowMatch.ANY, List.of())))
        .join();
    AgentServer agentServer = site.startAgentInCompany(openflow);
    await()
        .atMost(Site.PATIENCE)
        .until(() -> agentServer.stateOf(Site.ID) == AgentLifecycle.State.FAILED);

    // The first may come before it has looked at the disk, and so pass for a predecessor.
    var generation = new AtomicLong();
    await()
        .atMost(Site.PATIENCE)
        .pollInterval(Duration.ofSeconds(1))
        .until(
            () -> {
              var successor = new FenceFile(folder.resolve("disk"));
              site.own(successor::leave);
              successor.storeGeneration(generation.incrementAndGet());
              return agentServer.stateOf(Site.ID) == AgentLifecycle.State.DEMOTED;
            });
  }
}
