package dev.hitless.ledger.raft.transport;

import dev.hitless.protocol.HostAndPort;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.trust.Revocations;
import dev.hitless.trust.SerialNumber;
import dev.hitless.trust.limit.CertifiedConnection;
import dev.hitless.trust.limit.ConnectionBudgets;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.logging.Level;
import java.util.logging.Logger;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Calls other members by name, and serves their calls. It has threads of its own, so that no other
 * traffic of the process can delay a heartbeat.
 */
public final class Transport implements AutoCloseable {
  private static final int LARGEST_MESSAGE_BYTES = 16 << 20;
  private static final int MAX_CALLS_PER_CONNECTION = 256;
  private static final int MAX_CONNECTIONS = 1_000;
  private static final int MAX_CONNECTIONS_PER_MEMBER = 64;
  private static final int NETWORK_THREADS = 3;
  private static final int DEADLINE_CHECK_MS = 100;
  private static final Status NO_MEMBER =
      Status.PERMISSION_DENIED.withDescription("the certificate is not known to be a member's");

  /** Held here because java.util.logging forgets the level of a logger that nobody holds. */
  private static final Logger GRPC_LOG = Logger.getLogger("io.grpc");

  static {
    GRPC_LOG.setLevel(Level.WARNING);
  }

  /** May block: it runs on a thread of its own. */
  public interface Handler<Q, R> {
    CompletableFuture<R> handle(Q request) throws IOException;
  }

  /** The two ends of mutual TLS, each of which accepts only a controller at the other. */
  public record Tls(SslContext server, SslContext client, Revocations revocations) {
    public static Tls of(Credentials credentials) throws SSLException {
      var keys = credentials.keys();
      var trust = credentials.trusting(Identity.Kind.CONTROLLER);
      var server = SslContextBuilder.forServer(keys).clientAuth(ClientAuth.REQUIRE);
      return new Tls(
          GrpcSslContexts.configure(server.trustManager(trust)).build(),
          credentials.forDialingControllers(),
          credentials.revocations());
    }
  }

  private record Address(String hostAndPort, long addedAt) {}

  private volatile Predicate<SerialNumber> isRefused = _ -> false;
  private final Optional<Tls> tls;
  private final EventLoopGroup network;
  private final ExecutorService handlers;
  private final ServerServiceDefinition.Builder service =
      ServerServiceDefinition.builder(RpcMethod.SERVICE);
  private final Map<String, Address> addresses = new HashMap<>();
  private final Map<String, MemberLink> links = new HashMap<>();
  private BiPredicate<RpcMethod<?, ?>, Peer> mayCall = (_, _) -> false;
  private @Nullable Server server;
  private boolean closed;

  public Transport(String name, Optional<Tls> tls) {
    this.tls = tls;
    network =
        new MultiThreadIoEventLoopGroup(
            NETWORK_THREADS,
            Thread.ofPlatform().daemon().name(name + "-log-network-", 0).factory(),
            NioIoHandler.newFactory());
    handlers =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name(name + "-log-handler-", 0).factory());
    var _ =
        network.scheduleWithFixedDelay(
            () -> allLinks().forEach(link -> link.streams().endOverdueStreams()),
            DEADLINE_CHECK_MS,
            DEADLINE_CHECK_MS,
            TimeUnit.MILLISECONDS);
  }

  /** Must come before {@link #listen}. */
  public <Q, R> void serve(RpcMethod<Q, R> rpcMethod, Handler<Q, R> handler) {
    ServerCallHandler<Q, R> unary =
        ServerCalls.asyncUnaryCall((request, observer) -> answer(handler, request, observer));
    service.addMethod(rpcMethod.method, admitted(rpcMethod, unary));
    service.addMethod(
        rpcMethod.streamed,
        admitted(rpcMethod, (incoming, _) -> streamOf(rpcMethod, incoming, handler)));
  }

  private <Q, R> ServerCallHandler<Q, R> admitted(
      RpcMethod<Q, R> rpcMethod, ServerCallHandler<Q, R> handler) {
    return (incoming, headers) -> {
      if (isAllowed(rpcMethod, Peer.of(incoming.getAttributes()))) {
        return handler.startCall(incoming, headers);
      }
      incoming.close(NO_MEMBER, new Metadata());
      return new ServerCall.Listener<>() {};
    };
  }

  /** The caller may be removed or revoked while its stream lasts. */
  private <Q, R> IncomingStream<Q, R> streamOf(
      RpcMethod<Q, R> rpcMethod, ServerCall<Q, R> incoming, Handler<Q, R> handler) {
    Optional<Peer> caller = Peer.of(incoming.getAttributes());
    return new IncomingStream<>(
        incoming,
        request ->
            isAllowed(rpcMethod, caller)
                ? replyTo(request, handler)
                : CompletableFuture.failedFuture(NO_MEMBER.asException()));
  }

  private boolean isAllowed(RpcMethod<?, ?> rpcMethod, Optional<Peer> caller) {
    return caller.map(who -> mayCall.test(rpcMethod, who)).orElse(true);
  }

  /** Under TLS, no other call is served. Must come before {@link #listen}. */
  public void admit(BiPredicate<RpcMethod<?, ?>, Peer> allowed) {
    mayCall = allowed;
  }

  private static <Q, R> CompletableFuture<R> replyTo(Q request, Handler<Q, R> handler) {
    try {
      return handler.handle(request);
    } catch (IOException | RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static <Q, R> void answer(Handler<Q, R> handler, Q request, StreamObserver<R> observer) {
    replyTo(request, handler)
        .whenComplete(
            (value, failure) -> {
              if (failure == null) {
                observer.onNext(value);
                observer.onCompleted();
              } else {
                observer.onError(
                    Status.ABORTED.withDescription(failure.getMessage()).asException());
              }
            });
  }

  /** Returns the port. */
  public synchronized int listen(InetSocketAddress address) throws IOException {
    var builder =
        NettyServerBuilder.forAddress(address)
            .channelFactory(
                CertifiedConnection.listeners(
                    NioServerSocketChannel.class,
                    ConnectionBudgets.of(
                        MAX_CONNECTIONS, MAX_CONNECTIONS, MAX_CONNECTIONS_PER_MEMBER),
                    tls.map(Tls::revocations).orElseGet(Revocations::new)))
            .bossEventLoopGroup(network)
            .workerEventLoopGroup(network)
            .executor(handlers)
            .maxInboundMessageSize(LARGEST_MESSAGE_BYTES)
            .flowControlWindow(LARGEST_MESSAGE_BYTES)
            .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
            .addService(service.build());
    tls.ifPresent(contexts -> builder.sslContext(contexts.server()));
    server = builder.build().start();
    return server.getPort();
  }

  /** The first address that is learnt for a name stays, until a later addition brings another. */
  public synchronized void learn(String member, String address, long addedAt) {
    addresses.merge(
        member,
        new Address(address, addedAt),
        (known, told) -> told.addedAt() > known.addedAt() ? told : known);
  }

  /** The reply completes on a network thread, which must not be blocked. */
  public <Q, R> CompletableFuture<R> call(
      String member, RpcMethod<Q, R> rpcMethod, Q request, Duration deadline) {
    try {
      return linkTo(member).calls().call(rpcMethod, request, deadline);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Cheaper, for what is asked all the time. It waits behind earlier ones, and fails with them. */
  public <Q, R> CompletableFuture<R> callInOrder(
      String member, RpcMethod<Q, R> rpcMethod, Q request, Duration deadline) {
    try {
      return linkTo(member).streams().callInOrder(rpcMethod, request, deadline);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Whether {@link #callInOrder} is known to keep the order. With releases before 0.3 it can't. */
  public synchronized boolean keepsOrder(String member, RpcMethod<?, ?> rpcMethod) {
    return links.get(member) instanceof MemberLink link && link.streams().hasStreamFor(rpcMethod);
  }

  private synchronized List<MemberLink> allLinks() {
    return List.copyOf(links.values());
  }

  /**
   * Calls whoever is at an address, on a connection of its own that no member's calls depend on.
   */
  public <Q, R> CompletableFuture<R> callAt(
      String address, RpcMethod<Q, R> rpcMethod, Q request, Duration deadline) {
    try {
      MemberChannel memberChannel = dial(address, _ -> true);
      return memberChannel
          .call(rpcMethod, request, deadline)
          .whenComplete((_, _) -> memberChannel.close());
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  public synchronized Optional<Duration> sinceReply(String member) {
    return Optional.ofNullable(links.get(member)).flatMap(MemberLink::sinceReply);
  }

  private synchronized MemberLink linkTo(String member) throws IOException {
    Address address = addresses.get(member);
    if (closed || address == null) {
      throw new IOException(closed ? "the log is closed" : "no address is known for " + member);
    }
    MemberLink link = links.get(member);
    if (link == null || !link.calls().address().equals(address.hostAndPort())) {
      if (link != null) {
        link.close();
      }
      Predicate<Peer> isBelieved = peer -> peer.name().equals(member) && !isRevoked(peer);
      link =
          new MemberLink(
              dial(address.hostAndPort(), isBelieved), dial(address.hostAndPort(), isBelieved));
      links.put(member, link);
    }
    return link;
  }

  /** Drops the replies that come under those certificates, as if they were revoked. */
  public void refuse(Predicate<SerialNumber> certificates) {
    isRefused = certificates;
  }

  /** A handshake sees only new connections. */
  private boolean isRevoked(Peer peer) {
    return tls.orElseThrow().revocations().list().serials().contains(peer.certificate())
        || isRefused.test(peer.certificate());
  }

  private MemberChannel dial(String address, Predicate<Peer> isBelieved) throws IOException {
    try {
      var builder =
          NettyChannelBuilder.forTarget(HostAndPort.asGrpcTarget(address))
              .channelType(NioSocketChannel.class)
              .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, HostAndPort.MS_FOR_EACH_ADDRESS)
              .eventLoopGroup(network)
              .directExecutor()
              .disableRetry()
              .disableServiceConfigLookUp()
              .proxyDetector(_ -> null)
              .maxInboundMessageSize(LARGEST_MESSAGE_BYTES);
      tls.ifPresentOrElse(contexts -> builder.sslContext(contexts.client()), builder::usePlaintext);
      return new MemberChannel(address, builder.build(), isBelieved);
    } catch (IllegalArgumentException e) {
      throw new IOException(address + " is not an address of the form host:port", e);
    }
  }

  @Override
  public void close() {
    Server listening;
    synchronized (this) {
      closed = true;
      links.values().forEach(MemberLink::close);
      listening = server;
    }
    if (listening != null) {
      listening.shutdownNow();
    }
    network.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    handlers.shutdown();
  }
}
