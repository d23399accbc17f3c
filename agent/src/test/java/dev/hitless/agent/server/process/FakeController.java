package dev.hitless.agent.server.process;

import com.google.protobuf.ByteString;
import dev.hitless.agent.server.stream.ControllerAddress;
import dev.hitless.protocol.OrderPieces;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.wire.agent.Admit;
import dev.hitless.wire.agent.AgentStreamGrpc;
import dev.hitless.wire.agent.Challenge;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Receipt;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Reports;
import dev.hitless.wire.api.PortStatus;
import io.grpc.Attributes;
import io.grpc.Server;
import io.grpc.ServerTransportFilter;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The controller's end of the agent stream, over real TLS, with the orders left to a test. */
final class FakeController extends AgentStreamGrpc.AgentStreamImplBase implements AutoCloseable {
  private final Server server;
  private final Set<Peer> open = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Consumer<Peer> onHello;
  private final AtomicInteger connections = new AtomicInteger();

  FakeController(Path certificates, String name, int port, Consumer<Peer> onHello)
      throws IOException {
    this.onHello = onHello;
    var credentials = Credentials.load(certificates, Identity.controller(name));
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", port))
            .sslContext(credentials.forAccepting(Identity.Kind.AGENT))
            .directExecutor()
            .addTransportFilter(
                new ServerTransportFilter() {
                  @Override
                  public Attributes transportReady(Attributes attributes) {
                    connections.incrementAndGet();
                    return attributes;
                  }
                })
            .addService(this)
            .build()
            .start();
    timer.scheduleWithFixedDelay(
        () -> open.forEach(peer -> peer.send(peer.signOfLife)), 0, 500, TimeUnit.MILLISECONDS);
  }

  /** Its streams go on, and none can be replaced. */
  void stopListening() {
    server.shutdown();
  }

  /** The streams on which no agent has said hello. */
  List<Peer> listeners() {
    return open.stream().filter(peer -> peer.hello.getSwitch().isEmpty()).toList();
  }

  int connections() {
    return connections.get();
  }

  ControllerAddress address() {
    return new ControllerAddress("127.0.0.1", server.getPort());
  }

  @Override
  public StreamObserver<Reports> connect(StreamObserver<Orders> orders) {
    var peer = new Peer(orders);
    open.add(peer);
    return peer;
  }

  @Override
  public void close() throws InterruptedException {
    timer.shutdownNow();
    server.shutdownNow().awaitTermination();
  }

  /** One stream. */
  final class Peer implements StreamObserver<Reports> {
    final CompletableFuture<Void> ended = new CompletableFuture<>();
    final CompletableFuture<Void> drifted = new CompletableFuture<>();
    final CompletableFuture<ByteString> remembered = new CompletableFuture<>();
    final BlockingQueue<Challenge> challenges = new LinkedBlockingQueue<>();
    final CompletableFuture<Long> kept = new CompletableFuture<>();
    volatile List<Receipt> receipts = List.of();
    volatile List<PortStatus> edgePorts = List.of();
    volatile List<Integer> fullTrackers = List.of();
    volatile boolean silent;
    volatile Orders signOfLife = Orders.getDefaultInstance();
    volatile Hello hello = Hello.getDefaultInstance();
    private final StreamObserver<Orders> orders;
    private final Map<Long, CompletableFuture<Report>> unanswered = new ConcurrentHashMap<>();
    private final AtomicLong ids = new AtomicLong();

    Peer(StreamObserver<Orders> orders) {
      this.orders = orders;
    }

    CompletableFuture<Report> ask(Order.Builder order) {
      var answer = new CompletableFuture<Report>();
      order.setId(ids.incrementAndGet());
      unanswered.put(order.getId(), answer);
      send(Orders.newBuilder().addOrders(order).build());
      return answer.orTimeout(2, TimeUnit.MINUTES);
    }

    synchronized void send(Orders batch) {
      if (!ended.isDone() && !silent) {
        try {
          OrderPieces.split(batch).forEach(orders::onNext);
        } catch (StatusRuntimeException cancelled) {
          onCompleted();
        }
      }
    }

    @Override
    public void onNext(Reports reports) {
      if (reports.hasRemembered()) {
        remembered.complete(reports.getRemembered());
      }
      if (reports.hasChallenge()) {
        challenges.add(reports.getChallenge());
      }
      if (reports.hasKept()) {
        kept.complete(reports.getKept());
      }
      if (reports.getReceiptsCount() > 0) {
        receipts = reports.getReceiptsList();
      }
      for (Report report : reports.getReportsList()) {
        if (report.hasHello()) {
          hello = report.getHello();
          onHello.accept(this);
        } else if (report.hasClaim()) {
          var admit =
              Admit.newBuilder().setClusterId(7).setInstance(report.getClaim().getInstance());
          send(Orders.newBuilder().addOrders(Order.newBuilder().setAdmit(admit)).build());
        } else if (report.hasEdgePorts()) {
          edgePorts = report.getEdgePorts().getPortsList();
        } else if (report.hasFullTrackers()) {
          fullTrackers = report.getFullTrackers().getTenantsList();
        } else if (report.hasDrifted()) {
          drifted.complete(null);
        } else if (!report.hasCabling()) {
          Objects.requireNonNull(unanswered.remove(report.getId())).complete(report);
        }
      }
    }

    @Override
    public void onError(Throwable cause) {
      onCompleted();
    }

    @Override
    public void onCompleted() {
      open.remove(this);
      ended.complete(null);
    }
  }
}
