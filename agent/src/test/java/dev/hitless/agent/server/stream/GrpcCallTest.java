package dev.hitless.agent.server.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.protocol.RelayHeader;
import dev.hitless.trust.Authority;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.wire.agent.AgentStreamGrpc;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Piece;
import dev.hitless.wire.agent.Relay;
import dev.hitless.wire.agent.Reports;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The agent's own client, against gRPC's server. */
@Timeout(120)
class GrpcCallTest {
  private static final int MEBIBYTE = 1 << 20;

  private final EventLoop loop = Endpoint.newLoops(1, "client").next();
  private final BlockingQueue<FarEnd> accepted = new LinkedBlockingQueue<>();
  private final Path folder;
  private final Server server;
  private final InetSocketAddress address;
  private final GrpcConnection connection;

  GrpcCallTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    Authority authority = Authority.in(folder);
    authority.issueController("c1", List.of());
    authority.issueAgents(List.of("leaf-1"));
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
            .sslContext(
                Credentials.load(folder, Identity.controller("c1"))
                    .forAccepting(Identity.Kind.AGENT))
            .maxInboundMessageSize(64 * MEBIBYTE)
            .addService(
                ServerServiceDefinition.builder(AgentStreamGrpc.SERVICE_NAME)
                    .addMethod(AgentStreamGrpc.getConnectMethod(), this::accept)
                    .build())
            .build()
            .start();
    address = new InetSocketAddress("127.0.0.1", server.getPort());
    connection = dial(folder, Identity.agent("leaf-1"));
  }

  @AfterEach
  void stop() throws InterruptedException {
    server.shutdownNow().awaitTermination();
    loop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  @Test
  void messagesOfEverySizeArriveWholeAndInOrderBothWays() throws InterruptedException {
    NearEnd near = new NearEnd(connection);
    FarEnd far = accepted.take();
    far.call.request(Integer.MAX_VALUE);
    List<ByteString> contents =
        List.of(0, 1, 1_000, 16_370, 16_384, 70_000, 9 * MEBIBYTE, 5, 3 * MEBIBYTE, 0).stream()
            .map(GrpcCallTest::noise)
            .toList();

    for (ByteString content : contents) {
      far.call.sendMessage(ordersOf(content));
      loop.execute(() -> near.call.send(reportsOf(content)));
    }

    for (ByteString content : contents) {
      assertThat(near.next().equals(ordersOf(content))).isTrue();
      assertThat(far.messages.take().equals(reportsOf(content))).isTrue();
    }
  }

  @Test
  void aCallThatIsNotReadHoldsItsServerBackAndNoOtherCall() throws InterruptedException {
    NearEnd idle = new NearEnd(connection);
    FarEnd farIdle = accepted.take();
    NearEnd busy = new NearEnd(connection);
    FarEnd farBusy = accepted.take();
    Orders large = ordersOf(noise(MEBIBYTE));

    for (int sent = 0; sent < 20; sent++) {
      farIdle.call.sendMessage(large);
      farBusy.call.sendMessage(large);
      assertThat(busy.next().equals(large)).isTrue();
    }

    assertThat(farIdle.call.isReady()).isFalse();
    for (int read = 0; read < 20; read++) {
      assertThat(idle.next().equals(large)).isTrue();
    }
  }

  @Test
  void itIsNotReadyWhileTheServerReadsNothing() throws InterruptedException {
    NearEnd near = new NearEnd(connection);
    FarEnd far = accepted.take();
    near.ready.join();
    assertThat(onLoop(near.call::isReady)).isTrue();

    loop.execute(() -> near.call.send(reportsOf(noise(20 * MEBIBYTE))));
    assertThat(onLoop(near.call::isReady)).isFalse();

    far.call.request(1);
    far.messages.take();
    assertThat(onLoop(near.call::isReady)).isTrue();
  }

  @Test
  void theStatusComesAfterTheMessagesAndTheConnectionServesAgain() throws InterruptedException {
    NearEnd near = new NearEnd(connection);
    FarEnd far = accepted.take();
    far.call.sendMessage(ordersOf(noise(1)));
    far.call.sendMessage(ordersOf(noise(2)));
    far.call.close(Status.PERMISSION_DENIED.withDescription("1 + 1 is 100% ü"), new Metadata());
    far.ended.join();

    assertThat(near.next()).isEqualTo(ordersOf(noise(1)));
    assertThat(near.closed).isNotDone();
    assertThat(near.next()).isEqualTo(ordersOf(noise(2)));
    assertThat(near.closed.join().getCode()).isEqualTo(Status.Code.PERMISSION_DENIED);
    assertThat(near.closed.join().getDescription()).isEqualTo("1 + 1 is 100% ü");
    assertThat(onLoop(connection::takesCalls)).isTrue();
    new NearEnd(connection).ready.join();
  }

  @Test
  void aRelayedCallNamesItsControllerAndIsCancelledAlone() throws InterruptedException {
    NearEnd direct = new NearEnd(connection);
    FarEnd farDirect = accepted.take();
    Relay relay = Relay.newBuilder().setController("c2").build();
    var relayed = new NearEnd(connection, Map.of(RelayHeader.NAME, relay.toByteArray()));
    FarEnd farRelayed = accepted.take();
    assertThat(RelayHeader.read(farRelayed.headers)).contains(relay);

    loop.execute(() -> relayed.call.cancel(Status.CANCELLED));

    farRelayed.ended.join();
    assertThat(relayed.closed.join()).isEqualTo(Status.CANCELLED);
    farDirect.call.sendMessage(Orders.getDefaultInstance());
    assertThat(direct.next()).isEqualTo(Orders.getDefaultInstance());
  }

  @Test
  void aServerThatGoesAwayFinishesItsCallAndGetsNoOther() throws InterruptedException {
    NearEnd near = new NearEnd(connection);
    FarEnd far = accepted.take();

    server.shutdown();
    while (onLoop(connection::takesCalls)) {
      far.call.sendMessage(Orders.getDefaultInstance());
      near.next();
    }

    assertThat(new NearEnd(connection).closed.join().getCode()).isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(near.closed).isNotDone();
    far.call.close(Status.OK, new Metadata());
    assertThat(near.closed.join().isOk()).isTrue();
    server.awaitTermination();
  }

  @Test
  void aMessageOverTheLimitEndsItsCall() throws InterruptedException {
    NearEnd near = new NearEnd(connection);
    loop.execute(near.call::readNext);

    accepted.take().call.sendMessage(ordersOf(noise(64 * MEBIBYTE)));

    assertThat(near.closed.join().getCode()).isEqualTo(Status.Code.INTERNAL);
    assertThat(near.messages).isEmpty();
  }

  @Test
  void aClosedPortIsToldFromOtherFailures() throws InterruptedException {
    server.shutdownNow().awaitTermination();

    var near = new NearEnd(dial(folder, Identity.agent("leaf-1")));

    assertThat(near.closed.join().getCause()).isInstanceOf(ConnectException.class);
  }

  @Test
  void noCallIsReadyUnlessEachEndAcceptsTheOther(@TempDir Path foreign) {
    Authority.in(foreign).issueAgents(List.of("leaf-1"));

    var stranger = new NearEnd(dial(foreign, Identity.agent("leaf-1")));
    var noAgent = new NearEnd(dial(folder, Identity.controller("c1")));

    assertThat(stranger.closed.join().getDescription()).isEqualTo("ssl exception");
    assertThat(noAgent.closed.join().getCode()).isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(stranger.ready).isNotDone();
    assertThat(noAgent.ready).isNotDone();
  }

  private GrpcConnection dial(Path certificates, Identity as) {
    var tls = Credentials.load(certificates, as).forDialingControllers();
    var dialer = new Bootstrap().group(loop).channel(NioSocketChannel.class);
    return onLoop(() -> GrpcConnection.open(dialer, loop, tls, address));
  }

  private <T> T onLoop(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, loop).join();
  }

  private FarEnd accept(ServerCall<Reports, Orders> call, Metadata headers) {
    var far = new FarEnd(call, headers);
    call.sendHeaders(new Metadata());
    accepted.add(far);
    return far;
  }

  private static ByteString noise(int bytes) {
    byte[] content = new byte[bytes];
    new Random(bytes).nextBytes(content);
    return ByteString.copyFrom(content);
  }

  private static Orders ordersOf(ByteString content) {
    return Orders.newBuilder().setPiece(Piece.newBuilder().setContent(content)).build();
  }

  private static Reports reportsOf(ByteString content) {
    return Reports.newBuilder().setRemembered(content).build();
  }

  private final class NearEnd implements GrpcCall.Listener {
    final CompletableFuture<Void> ready = new CompletableFuture<>();
    final BlockingQueue<Orders> messages = new LinkedBlockingQueue<>();
    final CompletableFuture<Status> closed = new CompletableFuture<>();
    final GrpcCall call;

    NearEnd(GrpcConnection on) {
      this(on, Map.of());
    }

    NearEnd(GrpcConnection on, Map<String, byte[]> headers) {
      call = onLoop(() -> new GrpcCall(on, headers, this));
    }

    Orders next() throws InterruptedException {
      loop.execute(call::readNext);
      return messages.take();
    }

    @Override
    public void onReady() {
      ready.complete(null);
    }

    @Override
    public void onMessage(Orders message) {
      messages.add(message);
    }

    @Override
    public void onClose(Status status) {
      closed.complete(status);
    }
  }

  private static final class FarEnd extends ServerCall.Listener<Reports> {
    final BlockingQueue<Reports> messages = new LinkedBlockingQueue<>();
    final CompletableFuture<Void> ended = new CompletableFuture<>();
    final ServerCall<Reports, Orders> call;
    final Metadata headers;

    FarEnd(ServerCall<Reports, Orders> call, Metadata headers) {
      this.call = call;
      this.headers = headers;
    }

    @Override
    public void onMessage(Reports message) {
      messages.add(message);
    }

    @Override
    public void onCancel() {
      ended.complete(null);
    }

    @Override
    public void onComplete() {
      ended.complete(null);
    }
  }
}
