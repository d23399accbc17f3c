package dev.hitless.agent.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.hitless.agent.core.Event;
import dev.hitless.agent.server.disk.RevokedFolder;
import dev.hitless.agent.server.stream.ConnectionContext;
import dev.hitless.agent.server.stream.ControllerAddress;
import dev.hitless.agent.server.stream.ControllerList;
import dev.hitless.agent.server.stream.ControllerStreams;
import dev.hitless.agent.server.stream.HandshakeQueue;
import dev.hitless.agent.server.stream.HostResolver;
import dev.hitless.agent.server.stream.ReconnectPacer;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.protocol.ChannelSteps;
import dev.hitless.trust.Authority;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Endorsement;
import dev.hitless.trust.Identity;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.AgentStreamGrpc;
import dev.hitless.wire.agent.Carried;
import dev.hitless.wire.agent.Challenge;
import dev.hitless.wire.agent.Countersignature;
import dev.hitless.wire.agent.HubOffer;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Reports;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Which hubs an agent obeys. The hubs are made up, and send an order on any channel that opens. */
@Timeout(120)
class StolenHubTest {
  private static final String HALL = "east";

  @TempDir Path folder;

  private final EventLoopGroup loops = Endpoint.newLoops(1, "test");
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final List<Server> servers = new ArrayList<>();

  /** The hubs whose orders have reached the core, by their ports. */
  private final BlockingQueue<Integer> obeyed = new LinkedBlockingQueue<>();

  private @Nullable ControllerStreams agent;

  @BeforeEach
  void issueCertificates() {
    Authority authority = Authority.in(folder);
    authority.issueAgents(List.of("leaf"));
    authority.issueController("c1", List.of());
    authority.issueHub("a", HALL);
    authority.issueHub("b", HALL);
    authority.issueHub("stranger", "west");
  }

  @AfterEach
  void stop() {
    Optional.ofNullable(agent).ifPresent(ControllerStreams::close);
    timer.shutdownNow();
    servers.forEach(Server::shutdownNow);
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void aHubAloneIsObeyedOnlyOnAControllersSignatureOfThisAgentsNonce() throws Exception {
    var hub = new FakeHub("a", HALL);
    hub.offer("c1", hub);
    startAgent(hub);

    long nonce = hub.challenges.take().getNonce();
    hub.send(signed(Identity.controller("c1"), hub, nonce, List.of(1L, 2L)));
    hub.send(signed(Identity.hub("b", HALL), hub, nonce, List.of(1L, nonce)));
    hub.challenges.clear();
    hub.challenges.take();
    hub.challenges.take();
    assertThat(obeyed).isEmpty();

    hub.challenges.clear();
    nonce = hub.challenges.take().getNonce();
    hub.send(signed(Identity.controller("c1"), hub, nonce, List.of(1L, nonce)));

    assertThat(obeyed.take()).isEqualTo(hub.port());
  }

  @Test
  void aHubForWhichTheOtherStopsVouchingIsLeft() throws Exception {
    var thief = new FakeHub("a", HALL);
    var honest = new FakeHub("b", HALL);
    thief.offer("c1", thief, honest);
    honest.offer("", thief, honest);
    startAgent(thief, honest);
    assertThat(obeyed.take()).isEqualTo(thief.port());

    honest.offer("c1", honest);

    assertThat(obeyed.take()).isEqualTo(honest.port());
  }

  @Test
  void noChannelIsOpenedToAControllerThatOnlyTheAgentKnowsToBeRevoked() throws Exception {
    new RevokedFolder(folder.resolve("revoked"))
        .learn(1, Set.of(SerialNumber.parse("c1")), true, Runnable::run);
    var forgetful = new FakeHub("a", HALL);
    var other = new FakeHub("b", HALL);
    forgetful.offer("c1", forgetful, other);
    other.offer("c2", forgetful, other);
    startAgent(forgetful, other);
    assertThat(obeyed.take()).isEqualTo(other.port());

    forgetful.offer("c3", forgetful, other);

    assertThat(obeyed.take()).isEqualTo(forgetful.port());
    assertThat(forgetful.opened).containsExactly("c3");
  }

  @Test
  void aHubOfAnotherHallGetsNoStream() throws Exception {
    var stranger = new FakeHub("stranger", "west");
    var own = new FakeHub("a", HALL);
    own.offer("c1", stranger);
    stranger.offer("c1", own);
    startAgent(stranger, own);

    own.challenges.take();
    own.challenges.take();

    assertThat(stranger.stream).isNull();
    assertThat(obeyed).isEmpty();
  }

  private Orders signed(Identity signer, FakeHub hub, long nonce, List<Long> nonces) {
    String words =
        Endorsement.notRevokedAtAll(
            hub.credentials.serial(), ChannelSteps.digestOf(nonces).toByteArray());
    var endorsement = Endorsement.of(words, Credentials.load(folder, signer).keys());
    return Orders.newBuilder()
        .setCountersignature(
            Countersignature.newBuilder()
                .setNonce(nonce)
                .addAllNonces(nonces)
                .setCertificates(ByteString.copyFrom(endorsement.certificates()))
                .setSignature(ByteString.copyFrom(endorsement.signature())))
        .build();
  }

  private void startAgent(FakeHub... hubs) {
    var credentials = Credentials.load(folder, Identity.agent("leaf"));
    agent =
        ControllerStreams.open(
            new ConnectionContext(
                "leaf",
                credentials.forDialingHubsOf(HALL),
                credentials.trusting(Identity.Kind.CONTROLLER),
                loops.next(),
                new ReconnectPacer(loops, 100),
                new HandshakeQueue(loops.next()),
                new HostResolver(InetAddress::getAllByName),
                new RevokedFolder(folder.resolve("revoked")),
                Runnable::run),
            ControllerList.ofHubs(
                Stream.of(hubs)
                    .map(hub -> new ControllerAddress("127.0.0.1", hub.port()))
                    .toList()),
            event -> {
              if (event instanceof Event.Received received) {
                obeyed.add((int) received.orders().getFirst().getId());
              }
              return CompletableFuture.completedFuture(null);
            },
            System::nanoTime);
  }

  private final class FakeHub extends AgentStreamGrpc.AgentStreamImplBase
      implements StreamObserver<Reports> {
    final BlockingQueue<Challenge> challenges = new LinkedBlockingQueue<>();
    final List<String> opened = new CopyOnWriteArrayList<>();
    final Credentials credentials;
    final Server server;
    volatile @Nullable StreamObserver<Orders> stream;
    private Orders offer = Orders.getDefaultInstance();

    FakeHub(String name, String hall) throws IOException {
      credentials = Credentials.load(folder, Identity.hub(name, hall));
      server =
          NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
              .sslContext(credentials.forAccepting(Identity.Kind.AGENT))
              .addService(this)
              .build()
              .start();
      servers.add(server);
      timer.scheduleWithFixedDelay(
          () -> send(Orders.getDefaultInstance()), 0, 200, TimeUnit.MILLISECONDS);
    }

    int port() {
      return server.getPort();
    }

    /** Of that controller, unless its name is empty. The name is its serial number too. */
    synchronized void offer(String controller, FakeHub... vouchedFor) {
      var next = HubOffer.newBuilder();
      if (!controller.isEmpty()) {
        next.addControllersBuilder().setName(controller).setCertificate(controller);
      }
      Stream.of(vouchedFor).forEach(hub -> next.addUnrevoked(hub.credentials.serial().toString()));
      offer = Orders.newBuilder().addOrders(Order.newBuilder().setHubOffer(next)).build();
      send(offer);
    }

    synchronized void send(Orders orders) {
      Optional.ofNullable(stream).ifPresent(open -> open.onNext(orders));
    }

    @Override
    public synchronized StreamObserver<Reports> connect(StreamObserver<Orders> orders) {
      ((ServerCallStreamObserver<Orders>) orders).setOnCancelHandler(() -> {});
      stream = orders;
      send(offer);
      return this;
    }

    @Override
    public void onNext(Reports reports) {
      if (reports.hasChallenge()) {
        challenges.add(reports.getChallenge());
      }
      for (Report report : reports.getReportsList()) {
        if (report.getCarried().hasStart()) {
          opened.add(report.getCarried().getStart().getController());
          Orders order = Orders.newBuilder().addOrders(Order.newBuilder().setId(port())).build();
          Carried step =
              ChannelSteps.content(report.getCarried().getChannel(), order.toByteString());
          send(Orders.newBuilder().addOrders(ChannelSteps.asOrder(step)).build());
        }
      }
    }

    @Override
    public void onError(Throwable failure) {}

    @Override
    public void onCompleted() {}
  }
}
