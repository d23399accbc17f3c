package dev.hitless.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.InetAddresses;
import com.google.protobuf.Timestamp;
import dev.hitless.protocol.DeadlineHeader;
import dev.hitless.protocol.Feature;
import dev.hitless.protocol.HostAndPort;
import dev.hitless.protocol.Problems;
import dev.hitless.protocol.RequestIdHeader;
import dev.hitless.protocol.Shards;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.PingRequest;
import dev.hitless.wire.api.Pong;
import io.grpc.CallCredentials;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The connections to one controller, and its health. Confined to the dispatcher's thread. */
final class ControllerChannel {
  /** How one attempt ended. */
  record Reply<R>(Optional<R> answer, Status status, Metadata trailers) {}

  private static final Metadata.Key<String> REQUEST_ID =
      Metadata.Key.of(RequestIdHeader.NAME, Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<String> DEADLINE =
      Metadata.Key.of(DeadlineHeader.NAME, Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<String> MAX_METADATA =
      Metadata.Key.of(Problems.MAX_METADATA_HEADER, Metadata.ASCII_STRING_MARSHALLER);

  private static final int MAX_METADATA_BYTES = 1 << 20;
  private static final Duration PING_LIMIT = Duration.ofSeconds(5);
  private static final Duration REDIAL_PERIOD = Duration.ofSeconds(1);
  private static final int BULK_BYTES = 256 * 1024;

  private final URI address;
  private final RevocationCheck.Address revocation;
  private final CallCredentials withToken;
  private final CallCredentials withoutToken;
  private final Executor dispatcher;
  private final Optional<AuthorityFile> authority;
  // gRPC's own threads would outlive the client, and a JVM that exits waits 0.3 s for them.
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          2, new DefaultThreadFactory("hitless-link", true), NioIoHandler.newFactory());
  private ManagedChannel main;
  // Large requests travel apart, so that neither pings nor small commits queue behind them.
  private ManagedChannel bulk;
  private final ControllerHealth health = new ControllerHealth();
  private final ControllerClock clock = new ControllerClock();

  /** The open calls on {@link #main} that may be sent again. */
  private final Set<ClientCall<?, ?>> repeatable = new HashSet<>();

  /** Those of them whose connection has left a ping unanswered. */
  private final Set<ClientCall<?, ?>> stranded = new HashSet<>();

  private long redialledNanos = System.nanoTime() - REDIAL_PERIOD.toNanos();
  private int unanswered;
  private boolean keepsRequestIds;
  private volatile boolean readsPackedCommits;
  private boolean usesBulk;
  private List<Boolean> ownsShard = List.of();

  ControllerChannel(
      URI address, ClientSettings settings, Executor dispatcher, RevocationCheck revocationCheck) {
    this.address = address;
    revocation = revocationCheck.add();
    Consumer<RevocationCheck.Certificate> onUnknown =
        shown -> dispatcher.execute(() -> onShown(shown));
    withToken = new TokenCredentials(settings.token(), revocationCheck::allows, onUnknown);
    // Every ping notes its certificate, which may be one that another address has shown.
    withoutToken = new TokenCredentials(Optional.empty(), _ -> false, onUnknown);
    this.dispatcher = dispatcher;
    authority =
        settings
            .authority()
            .filter(_ -> address.getScheme().equals("https"))
            .map(AuthorityFile::new);
    ChannelCredentials credentials = credentials();
    main = channel(credentials);
    bulk = channel(credentials);
  }

  /** A connection keeps its certificate, and a new one may show the renewed one. */
  private void onShown(RevocationCheck.Certificate certificate) {
    revocation.onShown(certificate);
    if (revocation.isRevoked()
        && !main.isShutdown()
        && System.nanoTime() - redialledNanos > REDIAL_PERIOD.toNanos()) {
      redialledNanos = System.nanoTime();
      // The same channels would resume their TLS sessions, and with those the certificate.
      main.shutdown();
      bulk.shutdown();
      main = channel(credentials());
      bulk = channel(credentials());
    }
  }

  URI address() {
    return address;
  }

  ControllerHealth health() {
    return health;
  }

  boolean mayHaveToken() {
    return revocation.mayHaveToken();
  }

  int unanswered() {
    return unanswered;
  }

  /** As it last said. It is true of the whole cluster, since the format level never falls. */
  /** Any thread. If one does, all do. */
  boolean readsPackedCommits() {
    return readsPackedCommits;
  }

  boolean keepsRequestIds() {
    return keepsRequestIds;
  }

  /** As it last said. A wrong guess costs only the forwarding. */
  boolean owns(String tenant) {
    return !ownsShard.isEmpty() && ownsShard.get(Shards.of(tenant, ownsShard.size()));
  }

  void tick(boolean busy) {
    authority.ifPresent(AuthorityFile::readIfDoubted);
    if (health.tick(busy, unanswered > 0)) {
      // gRPC would wait up to two minutes before dialling a controller that has come back.
      main.resetConnectBackoff();
      long sentNanos = System.nanoTime();
      List<String> question = revocation.question();
      var ping = PingRequest.newBuilder().addAllCertificates(question).build();
      start(
          main,
          EncodedRequest.of(OperatorGrpc.getPingMethod(), ping),
          withoutToken,
          PING_LIMIT,
          Optional.empty(),
          reply -> {
            revocation.onPingEnded(question, reply.answer());
            onPingReply(reply, sentNanos);
          });
    }
  }

  private void onPingReply(Reply<Pong> reply, long sentNanos) {
    if (reply.answer().isPresent()) {
      if (reply.answer().get().hasClock()) {
        Timestamp said = reply.answer().get().getClock();
        clock.onPong(
            Instant.ofEpochSecond(said.getSeconds(), said.getNanos()),
            sentNanos,
            System.nanoTime());
      }
      keepsRequestIds = reply.answer().get().getKeepsRequestIds();
      readsPackedCommits = Feature.PACKED_COMMITS.isOnAt(reply.answer().get().getFormatLevel());
      ownsShard = reply.answer().get().getOwnsShardList();
      // After a restart, the next large request shouldn't wait for a handshake.
      bulk.getState(usesBulk && reply.answer().get().getReady());
      health.onPong(reply.answer().get().getReady());
      // A new connection works, so a firewall may have forgotten theirs.
      stranded.forEach(call -> call.cancel("its connection has stopped answering", null));
      stranded.clear();
      return;
    }
    keepsRequestIds = false;
    readsPackedCommits = false;
    health.onPingFailed(CallFailure.describe(reply.status()));
    bulk.enterIdle();
    if (reply.status().getCode() == Status.Code.DEADLINE_EXCEEDED) {
      // A host that lost its power never closes the connection.
      main.enterIdle();
      stranded.addAll(repeatable);
    }
  }

  /** A change is not begun once {@code lifetime} is over, however long it is on its way. */
  <R> void send(
      EncodedRequest<R> request, Duration limit, Duration lifetime, Consumer<Reply<R>> onReply) {
    unanswered++;
    health.onCallSent();
    usesBulk |= request.size() >= BULK_BYTES;
    long sentNanos = System.nanoTime();
    start(
        request.size() < BULK_BYTES ? main : bulk,
        request,
        withToken,
        limit,
        clock.after(lifetime, sentNanos).filter(_ -> request.effect() != RetrySafety.NONE),
        reply -> {
          unanswered--;
          if (reply.answer().isPresent()) {
            health.onOutcome(NANOSECONDS.toMillis(System.nanoTime() - sentNanos));
          }
          onReply.accept(reply);
        });
  }

  @SuppressWarnings("ReferenceEquality") // It is one of two.
  private <R> void start(
      ManagedChannel channel,
      EncodedRequest<R> request,
      CallCredentials callCredentials,
      Duration limit,
      Optional<Instant> deadline,
      Consumer<Reply<R>> onReply) {
    ClientCall<byte[], R> call =
        channel.newCall(
            request.method(),
            CallOptions.DEFAULT
                .withCallCredentials(callCredentials)
                .withDeadlineAfter(limit.toNanos(), NANOSECONDS));
    if (channel == main && mayBeGivenUp(request)) {
      repeatable.add(call);
    }
    var headers = new Metadata();
    headers.put(MAX_METADATA, String.valueOf(MAX_METADATA_BYTES));

    request.requestId().ifPresent(id -> headers.put(REQUEST_ID, id));
    deadline.ifPresent(time -> headers.put(DEADLINE, time.toString()));
    call.start(
        new ClientCall.Listener<>() {
          private @Nullable R answer;

          @Override
          public void onMessage(R message) {
            answer = message;
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            if (status.getCause() != null) {
              authority.ifPresent(AuthorityFile::doubt);
            }
            var reply = new Reply<>(Optional.ofNullable(answer), status, trailers);
            dispatcher.execute(
                () -> {
                  repeatable.remove(call);
                  stranded.remove(call);
                  onReply.accept(reply);
                });
          }
        },
        headers);
    call.request(1);
    call.sendMessage(request.bytes());
    call.halfClose();
  }

  /** A commit's attempt has a limit of its own, and thousands must not come again after a stall. */
  private boolean mayBeGivenUp(EncodedRequest<?> request) {
    String commit = OperatorGrpc.getCommitMethod().getFullMethodName();
    return !request.method().getFullMethodName().equals(commit)
        && request.effect() != RetrySafety.UNREPEATABLE
        && (request.effect() != RetrySafety.BY_REQUEST_ID || keepsRequestIds);
  }

  void close() {
    main.shutdownNow();
    bulk.shutdownNow();
    loops.shutdownGracefully(0, 1, SECONDS);
  }

  private ManagedChannel channel(ChannelCredentials credentials) {
    var builder = NettyChannelBuilder.forAddress(address.getHost(), address.getPort(), credentials);
    if (!InetAddresses.isUriInetAddress(address.getHost())) {
      builder.withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, HostAndPort.MS_FOR_EACH_ADDRESS);
    }
    return builder
        .eventLoopGroup(loops)
        .channelType(NioSocketChannel.class)
        .directExecutor()
        .disableRetry()
        .maxInboundMessageSize(Integer.MAX_VALUE)
        .maxInboundMetadataSize(MAX_METADATA_BYTES)
        .build();
  }

  private ChannelCredentials credentials() {
    if (address.getScheme().equals("http")) {
      return InsecureChannelCredentials.create();
    }
    var tls = TlsChannelCredentials.newBuilder();
    authority.ifPresent(file -> tls.trustManager(file.trust()));
    return tls.build();
  }

  @Override
  public String toString() {
    return address
        + ": "
        + (revocation.isRevoked()
            ? "another controller says that its certificate is revoked"
            : health);
  }
}
