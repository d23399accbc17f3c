package dev.hitless.controller.server.warmup;

import com.linecorp.armeria.common.util.EventLoopGroups;
import dev.hitless.controller.server.node.ControllerServer;
import dev.hitless.controller.server.node.ControllerSettings;
import dev.hitless.controller.server.stream.ControllerAddresses;
import dev.hitless.ledger.raft.LogFailure;
import dev.hitless.ledger.raft.ReplicatedLog;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.trust.AdminToken;
import dev.hitless.trust.Authority;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.wire.api.FabricSpec;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.OperatorGrpc.OperatorBlockingStub;
import dev.hitless.wire.api.PutFabricRequest;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Two throw-away controllers in this process, with agents that agree to everything. They are real
 * down to TLS and the disk, and share nothing with the real cluster: see {@link InProcessCluster}.
 */
final class PrivateCluster implements AutoCloseable {
  /** The log's settings silence these names. */
  private static final List<String> NAMES = List.of("rehearsal-a", "rehearsal-b");

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  private final EventLoopGroup loops = EventLoopGroups.newEventLoopGroup(2, "rehearsal", true);
  private final List<ControllerSettings> settings;
  private final Path certificates;
  private final List<ControllerServer> nodes = new ArrayList<>();
  private final List<OperatorBlockingStub> apis = new ArrayList<>();
  private final Queue<ManagedChannel> channels = new ConcurrentLinkedQueue<>();
  private volatile @Nullable Throwable failure;

  PrivateCluster(Path folder) throws IOException {
    settings = InProcessCluster.in(folder, NAMES);
    certificates = settings.getFirst().certificates();
  }

  /** Throws {@link CancellationException} once it should no longer go on. */
  void start(Fabric fabric, BooleanSupplier goesOn) throws IOException, LogFailure {
    for (ControllerSettings each : settings) {
      nodes.add(new ControllerServer(each, fatal -> failure = fatal));
      nodes.getLast().joinWhenCaughtUp();
    }
    List<SwitchId> switches = fabric.switches().stream().map(Fabric.Switch::id).toList();
    Authority.in(certificates).issueAgents(switches.stream().map(SwitchId::value).toList());
    await(nodes.getFirst()::found, goesOn);
    await(() -> nodes.stream().allMatch(ControllerServer::isReady), goesOn);
    var headers = new Metadata();
    headers.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER),
        "Bearer " + AdminToken.read(certificates));
    for (ControllerSettings each : settings) {
      apis.add(
          OperatorGrpc.newBlockingStub(dial(each.listening().api(), tlsOf(switches.getFirst())))
              .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers)));
    }
    FabricSpec spec = FabricSpecs.write(fabric);
    var put =
        PutFabricRequest.newBuilder()
            .addAllSwitches(spec.getSwitchesList())
            .addAllLinks(spec.getLinksList());
    var _ = api(0).putFabric(put.build());
    switches.forEach(this::playAgent);
  }

  private void await(BooleanSupplier condition, BooleanSupplier goesOn) {
    while (!condition.getAsBoolean()) {
      requireUnharmed();
      if (!goesOn.getAsBoolean()) {
        throw new CancellationException("it was ended before its first commit");
      }
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
  }

  private void requireUnharmed() {
    if (failure instanceof Throwable fatal) {
      throw new IllegalStateException(fatal);
    }
  }

  /** Of each controller in turn. */
  OperatorBlockingStub api(int turn) {
    requireUnharmed();
    return apis.get(turn % apis.size()).withDeadlineAfter(CALL_TIMEOUT);
  }

  private void playAgent(SwitchId id) {
    SslContext tls = tlsOf(id);
    settings.forEach(each -> keepPlaying(id, dial(each.listening().agents(), tls)));
  }

  private SslContext tlsOf(SwitchId agent) {
    return Credentials.load(certificates, Identity.agent(agent.value())).forDialingControllers();
  }

  /** A busy machine can make a stream fall silent, after which a real agent dials again too. */
  private void keepPlaying(SwitchId id, ManagedChannel channel) {
    if (!channel.isShutdown()) {
      WarmUpAgent.play(id.value(), channel)
          .thenRun(() -> loops.schedule(() -> keepPlaying(id, channel), 50, TimeUnit.MILLISECONDS));
    }
  }

  private ManagedChannel dial(InetSocketAddress address, SslContext tls) {
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(address)
            .sslContext(tls)
            .eventLoopGroup(loops)
            .channelType(EventLoopGroups.socketChannelType(loops))
            .proxyDetector(_ -> null)
            .flowControlWindow(NettyChannelBuilder.DEFAULT_FLOW_CONTROL_WINDOW)
            .directExecutor()
            .build();
    channels.add(channel);
    return channel;
  }

  @Override
  public void close() throws IOException {
    channels.forEach(ManagedChannel::shutdownNow);
    try (var sideBySide = Executors.newVirtualThreadPerTaskExecutor()) {
      nodes.forEach(node -> sideBySide.execute(node::close));
    }
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    for (ControllerAddresses member : settings.getFirst().members()) {
      ReplicatedLog.forget(member.toMember());
    }
  }
}
