package dev.hitless.agent.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.agent.server.device.SwitchAddress;
import dev.hitless.agent.server.disk.FenceFile;
import dev.hitless.agent.server.disk.RevokedFolder;
import dev.hitless.agent.server.disk.WriteLog;
import dev.hitless.agent.server.process.FakeController.Peer;
import dev.hitless.agent.server.stream.ConnectWait;
import dev.hitless.agent.server.stream.ControllerAddress;
import dev.hitless.agent.server.stream.ControllerList;
import dev.hitless.agent.server.stream.HandshakeQueue;
import dev.hitless.agent.server.stream.HostResolver;
import dev.hitless.agent.server.stream.ReconnectPacer;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.policy.SwitchId;
import dev.hitless.trust.Authority;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.X509TrustManager;

/** Certificates, a controller and agents of one switch, all in this JVM but on real sockets. */
final class Site implements AutoCloseable {
  static final SwitchId ID = new SwitchId("leaf-1");
  static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Path folder;
  private final SwitchId switchId;
  private final BlockingQueue<Peer> greeted = new LinkedBlockingQueue<>();
  private final List<AutoCloseable> started = new ArrayList<>();
  private final WriteLog writeLog;
  final FakeController controller;

  Site(Path folder) throws IOException {
    this(folder, ID);
  }

  Site(Path folder, SwitchId switchId) throws IOException {
    this.folder = folder;
    this.switchId = switchId;
    Authority authority = Authority.in(folder);
    authority.issueController("c1", List.of());
    authority.issueAgents(List.of(switchId.value()));
    writeLog = WriteLog.appendingTo(folder.resolve("witness"));
    controller = newController(0);
  }

  FakeController newController(int port) throws IOException {
    return own(new FakeController(folder, "c1", port, greeted::add));
  }

  AgentServer startAgent(Endpoint openflow) {
    return startAgent(openflow, List.of(controller.address()));
  }

  /** Its slow cycle never comes round, so it must learn of foreign writes from its switch. */
  AgentServer startAgent(Endpoint openflow, List<ControllerAddress> controllers) {
    return start(List.of(assignment(switchId, openflow, controllers)));
  }

  /** Its process has another agent too, which waits for its switch for ever. */
  AgentServer startAgentInCompany(Endpoint openflow) {
    var absent = new Endpoint.Unix(folder.resolve("absent"));
    List<ControllerAddress> controllers = List.of(controller.address());
    return start(
        List.of(
            assignment(switchId, openflow, controllers),
            assignment(new SwitchId("leaf-2"), absent, controllers)));
  }

  /** The rehearsal of its process never ends. */
  void startUnrehearsed(Endpoint openflow, TakeoverQueue takeoverQueue) {
    EventLoopGroup linkLoops = Endpoint.newLoops(1, "links");
    own(linkLoops::shutdownGracefully);
    var facilities =
        new SharedResources(
            own(Executors.newCachedThreadPool()),
            linkLoops,
            new ReconnectPacer(linkLoops, 1),
            new HandshakeQueue(takeoverQueue.loop()),
            new HostResolver(InetAddress::getAllByName),
            new ConnectWait(),
            writeLog,
            Duration.ofDays(365),
            CompletableFuture::new);
    AgentSettings assignment = assignment(switchId, openflow, List.of(controller.address()));
    var agentLifecycle = new AgentLifecycle(assignment, facilities, takeoverQueue, () -> {});
    own(() -> CompletableFuture.runAsync(agentLifecycle::stop, takeoverQueue.loop()).join());
    takeoverQueue.loop().execute(agentLifecycle::connect);
  }

  private AgentSettings assignment(
      SwitchId id, Endpoint openflow, List<ControllerAddress> controllers) {
    return new AgentSettings(
        new SwitchAddress(id, openflow, Optional.empty()),
        new ControllerList(controllers, false, controllers.size() > 1),
        Credentials.load(folder, Identity.agent(switchId.value())).forDialingControllers(),
        trust(),
        new FenceFile(folder.resolve("disk")),
        new RevokedFolder(folder.resolve("disk/revoked")));
  }

  X509TrustManager trust() {
    return Credentials.load(folder, Identity.agent(switchId.value()))
        .trusting(Identity.Kind.CONTROLLER);
  }

  private AgentServer start(List<AgentSettings> assignments) {
    AgentServer agentServer = own(new AgentServer(assignments, writeLog, Duration.ofDays(365)));
    agentServer.switches().forEach(agentServer::start);
    return agentServer;
  }

  Peer nextHello() throws InterruptedException {
    return Objects.requireNonNull(greeted.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS), "no hello");
  }

  /** The next stream that says hello, once it has been surveyed. */
  Peer surveyed(long epoch, int capacity) throws InterruptedException {
    Peer peer = nextHello();
    assertThat(peer.ask(Examples.survey(epoch, capacity)).join().hasSurveyed()).isTrue();
    return peer;
  }

  /** Without their times and switch. */
  List<String> witnessed() throws IOException {
    return Files.readAllLines(folder.resolve("witness")).stream()
        .map(line -> line.split(" ", 3)[2])
        .toList();
  }

  <T extends AutoCloseable> T own(T resource) {
    started.add(resource);
    return resource;
  }

  Path handoverSocket() {
    return new FenceFile(folder.resolve("disk")).handoverSocket();
  }

  @Override
  public void close() throws Exception {
    for (AutoCloseable resource : started.reversed()) {
      resource.close();
    }
    writeLog.close();
  }
}
