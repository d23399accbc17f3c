package dev.hitless.controller.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.hitless.controller.server.access.AuditLog;
import dev.hitless.controller.server.access.Permission;
import dev.hitless.controller.server.access.Tokens;
import dev.hitless.controller.server.api.AgreedTime;
import dev.hitless.controller.server.api.ApiMethod;
import dev.hitless.controller.server.api.ApiServer;
import dev.hitless.controller.server.api.CallArrivalTime;
import dev.hitless.controller.server.api.CallExecutor;
import dev.hitless.controller.server.api.LargeResponseLimit;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.controller.server.warmup.InProcessCluster;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.trust.AdminToken;
import dev.hitless.trust.Authority;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.HoldClusterRequest;
import dev.hitless.wire.api.Notice;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.PingRequest;
import dev.hitless.wire.api.Pong;
import dev.hitless.wire.api.Role;
import dev.hitless.wire.api.TokenInfo;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a commit waits for outside the core, which here commits everything. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FrontDeadlineTest {
  private static final String COMMITS = "/v1/tenants/acme/commits";

  private static final String LARGE = "x".repeat(1_500_000);

  /** Far more than any of these time-outs, and less than a wait for a turn that heeds none. */
  private static final Duration TURN = Duration.ofMillis(29_900);

  private final CompletableFuture<Boolean> turnsEnd = new CompletableFuture<>();
  private volatile Runnable whileCommitting = () -> {};
  private volatile Runnable whilePinged = () -> {};
  private final SortedMap<String, ByteString> settings = new ConcurrentSkipListMap<>();
  private volatile boolean isCrowded;
  private InetSocketAddress address;
  private AuditLog audit;
  private ApiServer server;
  private Rest http;
  private ManagedChannel channel;
  private OperatorGrpc.OperatorBlockingStub grpc;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    address = InProcessCluster.in(folder, List.of("c1")).getFirst().listening().api();
    Path certificates = folder.resolve("certificates");
    Authority.in(certificates).issueAgents(List.of("spare"));
    var tokens = new Tokens(new AdminToken(certificates));
    audit = new AuditLog(folder.resolve("audit"), "c1");
    var callExecutor =
        new CallExecutor(
            Optional::empty,
            _ -> isCrowded,
            tokens,
            () -> tokens.follow(settings),
            audit,
            new AgreedTime(),
            new SimpleMeterRegistry());
    var commit =
        new ApiMethod<>(
            OperatorGrpc.getCommitMethod(),
            Permission.CHANGE_TENANT,
            (_, _) -> {
              whileCommitting.run();
              return CommitStatus.getDefaultInstance();
            });
    var hold =
        new ApiMethod<>(
            OperatorGrpc.getHoldClusterMethod(),
            Permission.ADMINISTER,
            (_, _) -> {
              whileCommitting.run();
              return Notice.getDefaultInstance();
            });
    var ping =
        new ApiMethod<>(
            OperatorGrpc.getPingMethod(),
            Permission.NONE,
            (_, _) -> {
              whilePinged.run();
              return Pong.getDefaultInstance();
            });
    server =
        new ApiServer(
            address,
            Credentials.load(certificates, Identity.controller("c1")),
            new ApiServer.Content(
                List.of(commit, hold, ping), callExecutor, Optional::empty, List::of, () -> ""));
    http = Rest.to(address, certificates, AdminToken.read(certificates));
    channel =
        NettyChannelBuilder.forAddress(address)
            .sslContext(
                Credentials.load(certificates, Identity.agent("spare")).forDialingControllers())
            .build();
    var headers = new Metadata();
    headers.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER),
        "Bearer " + http.token());
    grpc =
        OperatorGrpc.newBlockingStub(channel)
            .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  @AfterEach
  void stop() {
    turnsEnd.complete(true);
    channel.shutdownNow();
    server.close();
    audit.close();
  }

  @Test
  void aLargeBodyWaitsForItsTurnUntilItsDeadlineAndNoLonger() {
    takeBothTurns();
    String body = "{'put': {'rules': [{'timeoutMs': 60000}]}, 'source': '" + LARGE + "'%s}";

    for (String[] each : new String[][] {{"", ", 'timeout_ms': '700'"}, {"?timeoutMs=700", ""}}) {
      long began = System.nanoTime();
      Rest.Reply reply = http.sendOnce("POST", COMMITS + each[0], body.formatted(each[1]));

      assertThat(since(began)).isBetween(Duration.ofMillis(700), TURN);
      assertThat(reply.problem(503, "UNKNOWN")).contains("ahead of this one");
    }
  }

  @Test
  void soItDoesOverGrpc() {
    takeBothTurns();
    var commit =
        CommitRequest.newBuilder().setTenant("acme").setSource(LARGE).setTimeoutMs(700).build();

    long began = System.nanoTime();
    assertThatThrownBy(() -> grpc.commit(commit)).hasMessageContaining("ahead of this one");
    assertThat(since(began)).isBetween(Duration.ofMillis(700), TURN);

    began = System.nanoTime();
    assertThatThrownBy(() -> grpc.withCompression("gzip").commit(commit))
        .hasMessageContaining("ahead of this one");
    assertThat(since(began)).isLessThan(TURN);
  }

  @Test
  void aCommitIsNotEvenReadWhileItsTokensLineIsTooLong() {
    isCrowded = true;
    assertThat(http.sendOnce("POST", COMMITS, "no JSON").problem(503, "UNKNOWN"))
        .contains("this token's requests");

    isCrowded = false;
    assertThat(http.sendOnce("POST", COMMITS, "no JSON").problem(400, "INVALID")).isNotEmpty();
  }

  @Test
  void readingAHugeBodyEndsAtItsDeadline() {
    var readFor = new CompletableFuture<Duration>();
    whileCommitting = () -> readFor.complete(since(CallArrivalTime.nanos()));
    String rule = "{'switch': 'a', 'priority': 1, 'match': {'ipDst': '10.0.0.1', 'dstPort': 1}}";
    String rules = String.join(",", Collections.nCopies(200_000, rule));

    http.commit("acme", "{'timeoutMs': 1, 'put': {'rules': [" + rules + "]}}").ok();

    KnownBug.mayShow(
        "U8",
        "read in time",
        () -> assertThat(readFor.join()).as("read in time").isLessThan(Duration.ofMillis(251)));
  }

  /** As in a starved JVM that has just started, where that thread is slow to load code. */
  @Test
  void aCommitIsAnsweredByItsDeadlineThoughItsOwnThreadDoesNotGetOn() {
    var stalled = new CompletableFuture<Boolean>();
    whileCommitting =
        () -> {
          stalled.complete(true);
          turnsEnd.join();
        };
    var answered =
        CompletableFuture.supplyAsync(
            () -> {
              while (!stalled.isDone()) {
                http.sendOnce("POST", COMMITS, "{'timeoutMs': 1}");
              }
              return true;
            },
            Thread::startVirtualThread);
    stalled.join();

    boolean inTime = answered.completeOnTimeout(false, 1, TimeUnit.SECONDS).join();

    KnownBug.shows("U8", "answered", () -> assertThat(inTime).as("answered").isTrue());
  }

  @Test
  void aCommitThatLayInItsSocketIsNotBegunButItsRepeatIs() {
    var commit = CommitRequest.newBuilder().setTenant("acme").setTimeoutMs(2_000).build();

    assertNotBegunAfterAStall(() -> grpc.commit(commit));

    await().atMost(TURN).ignoreExceptions().until(() -> grpc.commit(commit) != null);
  }

  @Test
  void oneOnAConnectionThatWasOpenedAfterTheStallIsBegun() throws IOException {
    var commit = CommitRequest.newBuilder().setTenant("acme").setTimeoutMs(2_000).build();
    assertNotBegunAfterAStall(() -> grpc.commit(commit));

    // New connections go to each network thread in turn.
    for (int i = 0; i < 4; i++) {
      try (Socket socket = connect()) {
        assertThat(commitInJson(socket)).contains("HTTP/1.1 200");
      }
    }
  }

  @Test
  void norIsAnyOtherChange() {
    assertNotBegunAfterAStall(() -> grpc.holdCluster(HoldClusterRequest.getDefaultInstance()));
  }

  @Test
  void norOneInJson() throws IOException {
    var begun = new AtomicInteger();
    whileCommitting = begun::incrementAndGet;
    try (Socket socket = connect()) {
      CompletableFuture<Boolean> stalled = stallAtNextPing();
      socket.getOutputStream().write("GET /v1/ping HTTP/1.1\r\nHost: c1\r\n\r\n".getBytes(UTF_8));
      stalled.join();

      assertThat(commitInJson(socket)).contains("HTTP/1.1 503", "stood still");
    }
    assertThat(begun).hasValue(0);
  }

  /** As on a host that was suspended with both its clocks: no time seems to have passed. */
  @ParameterizedTest
  @ValueSource(strings = {"/v1/cluster/hold", COMMITS})
  void aTokenThatTheLedgerHasJustLostGetsNoAnswer(String path) {
    var token = TokenInfo.newBuilder().setName("leaver").setRole(Role.ADMIN).build();
    settings.put(Tokens.keyOf("secret"), token.toByteString());
    Rest leaver = http.as("secret");
    leaver.send("POST", path, "{}").ok();
    leaver.send("POST", path, "{}").ok();

    settings.clear();

    assertThat(leaver.sendOnce("POST", path, "{}").status()).isIn(401, 503);
  }

  private Socket connect() throws IOException {
    return http.client()
        .sslContext()
        .getSocketFactory()
        .createSocket(address.getAddress(), address.getPort());
  }

  private String commitInJson(Socket socket) throws IOException {
    String request =
        "POST %s HTTP/1.1\r\nHost: c1\r\nAuthorization: Bearer %s\r\nConnection: close\r\nContent-Length: 2\r\n\r\n{}";
    socket.getOutputStream().write(request.formatted(COMMITS, http.token()).getBytes(UTF_8));
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }

  private void assertNotBegunAfterAStall(ThrowingCallable change) {
    var begun = new AtomicInteger();
    whileCommitting = begun::incrementAndGet;
    CompletableFuture<Boolean> stalled = stallAtNextPing();
    Thread.startVirtualThread(() -> grpc.ping(PingRequest.getDefaultInstance()));
    stalled.join();

    assertThatThrownBy(change).hasMessageContainingAll("UNAVAILABLE", "stood still");
    assertThat(begun).hasValue(0);
  }

  /** A ping is answered on the thread that reads its connection, which reads nothing meanwhile. */
  private CompletableFuture<Boolean> stallAtNextPing() {
    var stalled = new CompletableFuture<Boolean>();
    whilePinged =
        () -> {
          stalled.complete(true);
          CoreQueries.pause(Duration.ofSeconds(4));
        };
    return stalled;
  }

  private void takeBothTurns() {
    var taken = new Semaphore(0);
    whileCommitting =
        () -> {
          LargeResponseLimit.awaitTurn();
          taken.release();
          turnsEnd.join();
        };
    for (int i = 0; i < 2; i++) {
      CompletableFuture.runAsync(() -> http.commit("acme", "{}"), Thread::startVirtualThread);
    }
    taken.acquireUninterruptibly(2);
  }

  private static Duration since(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos);
  }

  /** The log writes under its own lock, so holding that is a disk that hangs. */
  @Test
  void aSuccessWaitsForNoDiskLongAfterItsDeadline() {
    var begun = new CompletableFuture<Boolean>();
    var hanging = new CompletableFuture<Boolean>();
    whileCommitting =
        () -> {
          begun.complete(true);
          hanging.join();
        };
    var reply =
        CompletableFuture.supplyAsync(
            () -> {
              Rest.Reply last;
              do {
                last = http.sendOnce("POST", COMMITS, "{'timeoutMs': 1}");
              } while (!begun.isDone());
              return last;
            },
            Thread::startVirtualThread);
    begun.join();
    audit.copyTo(
        _ -> List.of(CompletableFuture.supplyAsync(this::keepsItLate, Thread::startVirtualThread)),
        () -> 3);
    synchronized (audit) {
      hanging.complete(true);

      assertThat(reply.join().problem(503, "UNKNOWN")).contains("audit entry");
    }
  }

  /** After a second. In steps, so that a pause of the whole process counts as one. */
  private boolean keepsItLate() {
    for (int step = 0; step < 20; step++) {
      new CompletableFuture<>().completeOnTimeout(step, 50, TimeUnit.MILLISECONDS).join();
    }
    return true;
  }
}
