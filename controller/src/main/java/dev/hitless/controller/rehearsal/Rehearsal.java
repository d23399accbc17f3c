package dev.hitless.controller.rehearsal;

import dev.hitless.controller.node.Node;
import dev.hitless.controller.node.NodeSettings;
import dev.hitless.ledger.log.LogFailure;
import dev.hitless.trust.AdminToken;
import dev.hitless.trust.Authority;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.wire.api.GetClusterRequest;
import dev.hitless.wire.api.HandOverRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.OperatorGrpc.OperatorBlockingStub;
import dev.hitless.wire.api.PingRequest;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs commits and a handover through two throw-away controllers in this JVM. They are the real
 * thing down to TLS and the disk, so every class on a commit's path is loaded and compiled.
 */
public final class Rehearsal implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
  private static final List<String> NAMES = List.of("rehearsal-a", "rehearsal-b");
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int OPERATORS = 8;

  private final Path folder;
  private final List<Node> nodes = new ArrayList<>();
  private final List<ManagedChannel> channels = new ArrayList<>();
  private final List<OperatorBlockingStub> operators = new ArrayList<>();
  private final AtomicInteger submitted = new AtomicInteger();
  private final AtomicInteger committed = new AtomicInteger();

  private Rehearsal(Path folder) {
    this.folder = folder;
  }

  /**
   * Commits for that long, in a folder that it deletes. A controller works without a rehearsal, so
   * one that fails, or is interrupted, just ends.
   */
  public static void run(Path folder, Duration length) {
    if (length.isZero()) {
      return;
    }
    long began = System.nanoTime();
    try (var rehearsal = new Rehearsal(folder)) {
      rehearsal.clearFolder();
      rehearsal.setUp();
      rehearsal.perform(length);
      LOG.info(
          "warmed up on {} commits in {} ms",
          rehearsal.committed,
          Duration.ofNanos(System.nanoTime() - began).toMillis());
    } catch (IOException | LogFailure | InterruptedException | RuntimeException e) {
      LOG.warn("starting without a full warm-up: {}", e.toString());
    }
  }

  private void setUp() throws IOException, LogFailure, InterruptedException {
    List<NodeSettings> cluster = PrivateCluster.in(folder, NAMES);
    Path certificates = cluster.getFirst().certificates();
    Authority.in(certificates).issueAgents(Script.SWITCHES);
    for (NodeSettings each : cluster) {
      nodes.add(new Node(each, failure -> LOG.warn("the warm-up failed", failure)));
    }
    nodes.forEach(Node::joinWhenCaughtUp);
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!nodes.stream().allMatch(Node::isReady)) {
      if (System.nanoTime() - deadline > 0) {
        throw new IOException("its controllers didn't start");
      }
      Thread.sleep(10);
    }
    var headers = new Metadata();
    headers.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER),
        "Bearer " + AdminToken.read(certificates));
    for (NodeSettings each : cluster) {
      for (String id : Script.SWITCHES) {
        StandIn.play(id, dial(each.listening().agents(), certificates, id));
      }
      operators.add(
          OperatorGrpc.newBlockingStub(
                  dial(each.listening().api(), certificates, Script.SWITCHES.getFirst()))
              .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers)));
    }
    operator(0).putFabric(Script.fabric());
  }

  private ManagedChannel dial(InetSocketAddress address, Path certificates, String asAgent) {
    channels.add(
        NettyChannelBuilder.forAddress(address)
            .sslContext(
                Credentials.load(certificates, Identity.agent(asAgent)).forDialingControllers())
            .directExecutor()
            .build());
    return channels.getLast();
  }

  private void perform(Duration length) throws InterruptedException {
    long deadline = System.nanoTime() + length.toNanos();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < OPERATORS; i++) {
        threads.execute(
            () -> {
              while (System.nanoTime() - deadline < 0 && !Thread.currentThread().isInterrupted()) {
                commitNext();
              }
            });
      }
      Thread.sleep(length.dividedBy(2));
      handOver();
    }
  }

  private void handOver() {
    try {
      var cluster = operator(0).getCluster(GetClusterRequest.getDefaultInstance());
      operator(0).handOver(HandOverRequest.newBuilder().setName(cluster.getLeader()).build());
    } catch (StatusRuntimeException e) {
      LOG.debug("the rehearsed handover failed", e);
    }
  }

  private void commitNext() {
    int number = submitted.incrementAndGet();
    try {
      operator(number).ping(PingRequest.getDefaultInstance());
      operator(number).commit(Script.commit(number));
      committed.incrementAndGet();
    } catch (StatusRuntimeException e) {
      LOG.debug("a rehearsed commit failed", e);
    }
  }

  private OperatorBlockingStub operator(int number) {
    return operators.get(number % operators.size()).withDeadlineAfter(PATIENCE);
  }

  @Override
  public void close() throws IOException {
    channels.forEach(ManagedChannel::shutdownNow);
    nodes.forEach(Node::close);
    clearFolder();
  }

  private void clearFolder() throws IOException {
    Files.createDirectories(folder);
    try (var files = Files.walk(folder)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }
}
