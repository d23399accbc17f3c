package dev.hitless.controller.server.stream;

import com.linecorp.armeria.common.util.EventLoopGroups;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.server.loop.CoreLoop;
import dev.hitless.controller.server.loop.HealthLoop;
import dev.hitless.ledger.raft.Member;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.protocol.HostAndPort;
import dev.hitless.protocol.OutboundQueue;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.peer.Heartbeat;
import dev.hitless.wire.peer.PeerMessage;
import dev.hitless.wire.peer.PeerMessages;
import dev.hitless.wire.peer.PeerStreamGrpc;
import io.grpc.BindableService;
import io.grpc.Channel;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The streams between controllers. Each sends on connections that it has dialled, three to every
 * other: one for large messages, so that no small commit waits behind a huge change, and one for
 * heartbeats, which wait for nothing.
 */
public final class PeerStreams implements AutoCloseable {
  public static final Duration CHECK_PERIOD = Duration.ofMillis(50);

  private static final Logger LOG = LoggerFactory.getLogger(PeerStreams.class);
  private static final int THREADS = 3;
  private static final int CHECKS_PER_SIGN_OF_LIFE = 5;
  private static final int LARGE_BYTES = 64 << 10;
  private static final int MAX_BATCHED = 256;

  private record Peer(
      String address, PeerConnection quick, PeerConnection bulk, PeerConnection heartbeats) {
    void close() {
      quick.close();
      bulk.close();
      heartbeats.close();
    }
  }

  private final CoreLoop coreLoop;
  private final HealthLoop health;
  private final Credentials credentials;
  private final BiPredicate<String, SerialNumber> isCertificateOf;
  private final Map<ControllerId, Peer> peers = new ConcurrentHashMap<>();
  private final Set<Incoming> incoming = ConcurrentHashMap.newKeySet();
  private volatile Map<String, Long> addedAt = Map.of();
  private volatile long ownAddedAt;
  private volatile @Nullable MutualTlsServer mutualTlsServer;
  private volatile boolean serving;
  private long checks;

  // Confined to the deciding thread.
  private final Map<Peer, PeerMessages.Builder> batches = new HashMap<>();

  public PeerStreams(
      CoreLoop coreLoop,
      HealthLoop health,
      Credentials credentials,
      BiPredicate<String, SerialNumber> isCertificateOf) {
    this.isCertificateOf = isCertificateOf;
    this.health = health;
    this.coreLoop = coreLoop;
    this.credentials = credentials;
  }

  /** Until {@link #serve} it shows no sign of life, so it is only asked to countersign. */
  public void listen(InetSocketAddress address, BindableService queries, AgentStreamService relayed)
      throws IOException {
    var service =
        new PeerStreamGrpc.PeerStreamImplBase() {
          @Override
          public StreamObserver<PeerMessages> send(StreamObserver<PeerMessages> back) {
            return new Incoming((ServerCallStreamObserver<PeerMessages>) back);
          }
        };
    mutualTlsServer =
        new MutualTlsServer(
            address,
            credentials,
            Identity.Kind.CONTROLLER,
            THREADS,
            service,
            () -> ServerInterceptors.intercept(queries, new MembersOnly()),
            relayed.fromPeers());
  }

  public void serve() {
    serving = true;
    showLife();
  }

  private final class MembersOnly implements ServerInterceptor {
    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
      if (isGenuine(MutualTlsServer.caller())) {
        return next.startCall(call, headers);
      }
      call.close(Status.PERMISSION_DENIED.withDescription("only a member may ask"), new Metadata());
      return new ServerCall.Listener<>() {};
    }
  }

  /** Takes the members as the log has them. On one thread at a time. */
  public void listenTo(List<Member> members, ControllerId self) {
    addedAt =
        members.stream()
            .collect(Collectors.toUnmodifiableMap(Member::name, Member::addedAt, Math::max));
    ownAddedAt = addedAt.getOrDefault(self.value(), ownAddedAt);
  }

  /** Keeps connections to exactly these, by HOST:PORT. On the thread that calls {@link #check}. */
  public void connectTo(Map<ControllerId, String> addresses) {
    peers.forEach(
        (id, peer) -> {
          if (!peer.address.equals(addresses.get(id))) {
            peers.remove(id);
            peer.close();
          }
        });
    addresses.forEach((id, address) -> peers.computeIfAbsent(id, _ -> peerAt(id, address)));
  }

  /** Another controller may answer at its address for a while, and would take its messages. */
  private Peer peerAt(ControllerId id, String address) {
    SslContext dialing = credentials.forDialingController(id.value());
    Supplier<ManagedChannel> dial = () -> dial(address, dialing);
    Consumer<String> complain = why -> LOG.warn("can't dial {} at {}: {}", id, address, why);
    return new Peer(
        address,
        new PeerConnection(dial, complain),
        new PeerConnection(dial, _ -> {}),
        new PeerConnection(dial, _ -> {}));
  }

  private ManagedChannel dial(String address, SslContext dialing) {
    EventLoopGroup loops = Objects.requireNonNull(mutualTlsServer).loops();
    return NettyChannelBuilder.forTarget(HostAndPort.asGrpcTarget(address))
        .eventLoopGroup(loops)
        .channelType(EventLoopGroups.socketChannelType(loops))
        .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, HostAndPort.MS_FOR_EACH_ADDRESS)
        .sslContext(dialing)
        .proxyDetector(_ -> null)
        .directExecutor()
        .disableRetry()
        .maxInboundMessageSize(MutualTlsServer.MAX_MESSAGE_BYTES)
        .build();
  }

  /** Called every {@link #CHECK_PERIOD}, by one thread. */
  public void check() {
    for (Peer peer : peers.values()) {
      peer.quick.check();
      peer.bulk.check();
      peer.heartbeats.check();
    }
    if (checks++ % CHECKS_PER_SIGN_OF_LIFE == 0) {
      showLife();
    }
  }

  private void showLife() {
    incoming.forEach(each -> each.back.sendUnlessBehind(PeerMessages.getDefaultInstance()));
  }

  /** Whether messages would get to every other controller, and back. */
  public boolean isMeshed() {
    return peers.entrySet().stream()
        .allMatch(
            peer ->
                peer.getValue().quick.channel().isPresent()
                    && incoming.stream().filter(in -> in.from.equals(peer.getKey())).count() >= 3);
  }

  /** When the certificates end with which the others have connected. */
  public Map<ControllerId, Instant> certificateExpiries() {
    var expiries = new HashMap<ControllerId, Instant>();
    for (Incoming each : incoming) {
      each.caller
          .expiry()
          .filter(_ -> peers.containsKey(each.from))
          .ifPresent(
              end -> expiries.merge(each.from, end, BinaryOperator.minBy(Instant::compareTo)));
    }
    return expiries;
  }

  public Set<ControllerId> others() {
    return Set.copyOf(peers.keySet());
  }

  /**
   * A controller that has been removed still has its certificate, and is not listened to, even once
   * another has its name.
   */
  boolean isMember(MutualTlsServer.Caller caller, long itsAddedAt) {
    return peers.containsKey(new ControllerId(caller.name()))
        && itsAddedAt >= addedAt.getOrDefault(caller.name(), Member.AFTER_ALL)
        && isGenuine(caller);
  }

  private boolean isGenuine(MutualTlsServer.Caller caller) {
    return addedAt.containsKey(caller.name())
        && isCertificateOf.test(caller.name(), caller.certificate());
  }

  long ownAddedAt() {
    return ownAddedAt;
  }

  /** For queries and relayed streams. Empty while that controller can't be reached. */
  public Optional<Channel> channelTo(ControllerId id) {
    return Optional.ofNullable(peers.get(id)).flatMap(peer -> peer.bulk.channel());
  }

  /** Those that warm up too, since they vote. */
  List<Channel> channelsToSigners() {
    return peers.values().stream().flatMap(peer -> peer.bulk.dialledChannel().stream()).toList();
  }

  /** On the deciding thread. The message goes out at the next {@link #flush}, or before. */
  public void tell(Effect.TellPeer effect) {
    Peer peer = peers.get(effect.to());
    if (peer == null) {
      return;
    }
    if (effect.message().getSerializedSize() > LARGE_BYTES) {
      // Sending encodes it, which for the largest takes tens of milliseconds.
      PeerMessages alone = newBatch().addMessages(effect.message()).build();
      Thread.ofVirtual().name("bulk").start(() -> peer.bulk.send(alone));
      return;
    }
    var batch = batches.computeIfAbsent(peer, _ -> newBatch());
    if (batch.addMessages(effect.message()).getMessagesCount() == MAX_BATCHED) {
      flush();
    }
  }

  /** To every other controller. On the health lane. */
  public void broadcast(Heartbeat heartbeat) {
    var batch = newBatch().addMessages(PeerMessage.newBuilder().setHeartbeat(heartbeat)).build();
    peers.values().forEach(peer -> peer.heartbeats.send(batch));
  }

  private PeerMessages.Builder newBatch() {
    return PeerMessages.newBuilder().setAddedAt(ownAddedAt);
  }

  /** On the deciding thread. */
  public void flush() {
    batches.forEach((peer, batch) -> peer.quick.send(batch.build()));
    batches.clear();
  }

  @Override
  public void close() {
    connectTo(Map.of());
    Optional.ofNullable(mutualTlsServer).ifPresent(MutualTlsServer::close);
  }

  /** A rebooted switch is admitted only once no controller hears its former instance. */
  private static boolean holdsUpARefill(PeerMessage message) {
    return message.hasHolderQuery() || message.hasHolderState();
  }

  /** A stream that another controller has dialled. */
  private final class Incoming implements StreamObserver<PeerMessages> {
    private final MutualTlsServer.Caller caller = MutualTlsServer.caller();
    private final ControllerId from = new ControllerId(caller.name());
    private final InboundWindow inboundWindow;
    private final OutboundQueue<PeerMessages> back;

    Incoming(ServerCallStreamObserver<PeerMessages> stream) {
      stream.setOnCancelHandler(this::ended);
      inboundWindow = new InboundWindow(stream, coreLoop);
      back = new OutboundQueue<>(stream, 0);
      incoming.add(this);
      if (serving) {
        back.send(PeerMessages.getDefaultInstance());
      }
    }

    @Override
    public void onNext(PeerMessages batch) {
      if (!isMember(caller, batch.getAddedAt())) {
        inboundWindow.skip();
      } else if (batch.getMessagesCount() == 1 && batch.getMessages(0).hasHeartbeat()) {
        health.onHeartbeat(from, batch.getMessages(0).getHeartbeat());
        inboundWindow.skip();
      } else {
        batch.getMessagesList().stream()
            .filter(PeerStreams::holdsUpARefill)
            .forEach(each -> coreLoop.executeAhead(() -> deliver(each)));
        batch.getMessagesList().stream().filter(PeerMessage::hasCall).forEach(this::offer);
        inboundWindow.handOn(
            () ->
                batch.getMessagesList().stream()
                    .filter(each -> !holdsUpARefill(each) && !each.hasCall())
                    .forEach(this::deliver));
      }
    }

    /** One that finds no room is dropped, since its sender repeats it until it is answered. */
    private void offer(PeerMessage message) {
      var identity =
          List.of(from, message.getIncarnation(), message.getCallId(), message.getCall().getById());
      var _ = coreLoop.offer(message.getCall(), identity, () -> deliver(message));
    }

    private void deliver(PeerMessage message) {
      coreLoop.deliver(new Event.PeerSaid(from, message));
    }

    @Override
    public void onError(Throwable failure) {
      ended();
    }

    @Override
    public void onCompleted() {
      ended();
      back.end(Status.CANCELLED.asRuntimeException());
    }

    private void ended() {
      if (incoming.remove(this)
          && serving
          && incoming.stream().noneMatch(other -> other.from.equals(from))) {
        health.onGone(from);
      }
    }
  }
}
