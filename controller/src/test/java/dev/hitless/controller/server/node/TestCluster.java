package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.controller.server.stream.ControllerAddresses;
import dev.hitless.controller.server.warmup.InProcessCluster;
import dev.hitless.controller.server.warmup.WarmUpAgent;
import dev.hitless.ledger.raft.FoundingState;
import dev.hitless.ledger.raft.LogFailure;
import dev.hitless.policy.DigestKey;
import dev.hitless.protocol.DigestKeys;
import dev.hitless.trust.AdminToken;
import dev.hitless.trust.Authority;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.wire.ledger.Founding;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Member;
import dev.hitless.wire.ledger.OwnershipRecord;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import javax.net.SocketFactory;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/**
 * Real controllers in this JVM. The fabric has leaf-1 and leaf-2, linked by their ports 49, whose
 * agents agree to everything, and "dead", which has no agent.
 */
final class TestCluster implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(60);

  static final String FABRIC =
      """
      {"switches": [{"id": "leaf-1", "capacity": 1000}, {"id": "leaf-2", "capacity": 5},
                    {"id": "dead", "capacity": 1000}],
       "links": [{"a": {"switch": "leaf-1", "port": 49}, "b": {"switch": "leaf-2", "port": 49}}]}
      """;

  private final List<ControllerSettings> settings;
  private final List<ControllerServer> nodes = new ArrayList<>();
  private final Map<Integer, ControllerSettings> joiners = new HashMap<>();
  private final List<Rest> apis = new ArrayList<>();
  private final Queue<ManagedChannel> channels = new ConcurrentLinkedQueue<>();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

  TestCluster(Path folder, String... names) throws IOException, LogFailure {
    this(folder, _ -> {}, names);
  }

  TestCluster(Path folder, Consumer<ControllerServer> beforeJoining, String... names)
      throws IOException, LogFailure {
    this(InProcessCluster.in(folder, List.of(names)), beforeJoining);
  }

  TestCluster(List<ControllerSettings> settings, Consumer<ControllerServer> beforeJoining)
      throws IOException, LogFailure {
    this.settings = settings;
    Authority.in(certificates()).issueAgents(List.of("leaf-1", "leaf-2", "spare"));
    for (ControllerSettings each : settings) {
      nodes.add(new ControllerServer(each, failures::add));
      apis.add(Rest.to(each.listening().api(), certificates(), AdminToken.read(certificates())));
    }
    found(nodes.getFirst());
    beforeJoining.accept(nodes.getFirst());
    nodes.forEach(ControllerServer::joinWhenCaughtUp);
    await().atMost(PATIENCE).until(() -> nodes.stream().allMatch(ControllerServer::isReady));
    settings.forEach(this::playAgents);
    api(0).send("PUT", "/v1/fabric", FABRIC).ok();
  }

  /** Returns once a member has a ledger. It leaves no line in the audit trail. */
  static void found(ControllerServer node) {
    await().atMost(PATIENCE).until(() -> node.parts.log().found() == FoundingState.LEDGER_EXISTS);
  }

  /** Has the lone controller c1 begin at that format level. It must not have joined yet. */
  static void foundAt(int level, ControllerServer node) {
    var map =
        OwnershipRecord.newBuilder()
            .setEpoch(1)
            .setFounding(
                Founding.newBuilder()
                    .setClusterId(1)
                    .setDigestKey(DigestKeys.write(new DigestKey(1, 2))))
            .addMembers(Member.newBuilder().setName("c1").setLevel(level))
            .addOwners("c1");
    node.parts.log().append(LedgerRecord.newBuilder().setOwnership(map).build().toByteArray());
  }

  /** A loaded machine can make a stream fall silent, after which a real agent dials again too. */
  static void keepPlaying(String id, ManagedChannel channel) {
    Thread.startVirtualThread(
        () -> {
          while (!channel.isShutdown()) {
            WarmUpAgent.play(id, channel).join();
            channel.resetConnectBackoff();
            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
          }
        });
  }

  /** Starts a controller that waits to be added. Its end by removal is no failure. */
  ControllerAddresses startJoiner(Path folder, String name) throws IOException, LogFailure {
    ControllerSettings alone = InProcessCluster.in(folder, List.of(name)).getFirst();
    var members = new ArrayList<>(settings.getFirst().members());
    members.removeIf(member -> member.name().equals(name));
    members.addAll(alone.members());
    var joiner =
        new ControllerSettings(
            alone.name(),
            folder.resolve(name + "-" + nodes.size()),
            alone.certificates(),
            alone.listening(),
            members,
            true,
            alone.electionTimeout(),
            alone.coreSettings());
    joiners.put(nodes.size(), joiner);
    nodes.add(startJoiner(joiner));
    playAgents(alone);
    ControllerAddresses own = members.getLast();
    InetSocketAddress agents = alone.listening().agents();
    return new ControllerAddresses(
        name,
        own.ledger(),
        own.peer(),
        Optional.of(agents.getHostString() + ":" + agents.getPort()));
  }

  private ControllerServer startJoiner(ControllerSettings joiner) throws IOException, LogFailure {
    var node =
        new ControllerServer(
            joiner,
            failure -> {
              if (!String.valueOf(failure.getMessage()).contains("removed")) {
                failures.add(failure);
              }
            });
    node.joinWhenCaughtUp();
    return node;
  }

  /** On the disk that it had. It may be no member, so this doesn't wait. */
  void restartJoiner(int index) throws IOException, LogFailure {
    nodes.get(index).close();
    nodes.set(index, startJoiner(Objects.requireNonNull(joiners.get(index))));
  }

  /** Starts a founder again, with the settings that it had. */
  void restart(int index) throws IOException, LogFailure {
    nodes.get(index).close();
    nodes.set(index, new ControllerServer(settings.get(index), failures::add));
    nodes.get(index).joinWhenCaughtUp();
    await().atMost(PATIENCE).until(nodes.get(index)::isReady);
  }

  private void playAgents(ControllerSettings node) {
    for (String id : List.of("leaf-1", "leaf-2")) {
      keepPlaying(id, dial(node.listening().agents(), Identity.agent(id)));
    }
  }

  Path certificates() {
    return settings.getFirst().certificates();
  }

  ControllerSettings.Listening listening(int index) {
    return settings.get(index).listening();
  }

  ControllerServer node(int index) {
    return nodes.get(index);
  }

  /** With the admin's token. */
  Rest api(int index) {
    return apis.get(index);
  }

  ManagedChannel dial(InetSocketAddress address, Identity as) {
    return dial(NettyChannelBuilder.forAddress(address), as);
  }

  private ManagedChannel dial(NettyChannelBuilder builder, Identity as) {
    ManagedChannel channel =
        builder.sslContext(Credentials.load(certificates(), as).forDialingControllers()).build();
    channels.add(channel);
    return channel;
  }

  /** The API over gRPC, with that token on every call. */
  Channel grpc(int index, String token) {
    return grpc(index, token, 8 << 10);
  }

  Channel grpc(int index, String token, int maxMetadataBytes) {
    var headers = new Metadata();
    headers.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
    return ClientInterceptors.intercept(
        dial(
            NettyChannelBuilder.forAddress(listening(index).api())
                .maxInboundMetadataSize(maxMetadataBytes),
            Identity.agent("spare")),
        MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  /** Returns the secret. */
  String issueToken(String name, String role, String... tenants) {
    String listed = tenants.length == 0 ? "" : "'" + String.join("', '", tenants) + "'";
    String request = "{'name': '%s', 'role': '%s', 'tenants': [%s]}".formatted(name, role, listed);
    return api(0).send("POST", "/v1/tokens", request).ok().get("secret").asText();
  }

  RawHttp2 rawApi(int index) throws IOException, GeneralSecurityException {
    return new RawHttp2(RawSockets.connect(tls(Identity.agent("spare")), listening(index).api()));
  }

  SocketFactory tls(Identity identity) throws GeneralSecurityException {
    Credentials credentials = Credentials.load(certificates(), identity);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(
        new KeyManager[] {credentials.keys()},
        new TrustManager[] {credentials.trusting(Identity.Kind.CONTROLLER)},
        null);
    return context.getSocketFactory();
  }

  List<Throwable> failures() {
    return List.copyOf(failures);
  }

  void assertUnharmed() {
    assertThat(failures).isEmpty();
    api(0).commit("canary", "{}").ok();
  }

  @Override
  public void close() {
    channels.forEach(ManagedChannel::shutdownNow);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      nodes.forEach(node -> threads.execute(node::close));
    }
    assertThat(failures).isEmpty();
  }
}
