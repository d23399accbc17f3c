package dev.hitless.controller.server.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.trust.Identity;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.Items;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.PingRequest;
import dev.hitless.wire.api.WatchRequest;
import io.grpc.Status;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The limits of docs/overload.md, at their real sizes. Everybody calls from one address. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(value = 3, unit = TimeUnit.MINUTES)
class OverloadTest {
  private static final Identity SPARE = Identity.agent("spare");
  private static final String CALLS = "/" + OperatorGrpc.SERVICE_NAME + "/";
  private static final String UNAVAILABLE = "" + Status.Code.UNAVAILABLE.value();

  private final List<AutoCloseable> attackers = new ArrayList<>();
  private TestCluster cluster;
  private RawHttp2 slowSender;
  private RawHttp2 slowReader;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    cluster = new TestCluster(folder, "c1");
    String source = "x".repeat(100_000);
    cluster.api(0).commit("wordy", "{'source': '" + source + "'}").ok();
    String token = cluster.issueToken("slow", "OPERATOR", "wordy");
    slowSender = cluster.rawApi(0);
    slowSender.openGrpc(CALLS + "Commit", token);
    slowReader = cluster.rawApi(0);
    slowReader.get("/v1/tenants/wordy", token);
  }

  @AfterEach
  void endTheAttack() throws Exception {
    for (AutoCloseable each : attackers) {
      each.close();
    }
    attackers.clear();
    cluster.assertUnharmed();
  }

  @AfterAll
  void stop() throws IOException {
    slowSender.close();
    slowReader.close();
    cluster.close();
  }

  /** Last, so that the other tests fill its half minute. */
  @Test
  @Order(Integer.MAX_VALUE)
  void neitherBodyNorAnswerMayTakeForEver() {
    assertThat(slowSender.awaitHeader(1, "grpc-message")).contains("too slowly");
    await().until(slowReader::isClosed);
  }

  @Test
  void callsWithNoTokenMakeWayForNewerOnes() throws Exception {
    RawHttp2 attacker = http2();
    for (int i = 0; i < 3_000; i++) {
      attacker.openGrpc(CALLS + "Ping", "");
    }
    await().until(() -> attacker.openStreams() == 1_000);
    assertOthersAreServed();
  }

  @Test
  void silentConnectionsMakeWayOnEveryPort() throws Exception {
    ControllerSettings.Listening ports = cluster.listening(0);
    for (InetSocketAddress port :
        List.of(ports.api(), ports.agents(), ports.peers(), ports.ledger())) {
      var silent = new ArrayList<Socket>();
      int allowed = port.equals(ports.api()) || port.equals(ports.agents()) ? 5_000 : 1_000;
      for (int i = 0; i < allowed + 100; i++) {
        silent.add(attacker(new Socket(port.getAddress(), port.getPort())));
      }
      await().atMost(5, TimeUnit.SECONDS).until(() -> RawSockets.isClosed(silent.getFirst()));
      assertThat(RawSockets.isClosed(silent.getLast())).isFalse();
      assertOthersAreServed();
      endTheAttack();
    }
  }

  @Test
  void oneAgentKeepsOnlyItsNewestConnections() throws Exception {
    var connections = new ArrayList<RawHttp2>();
    for (int i = 0; i < 12; i++) {
      Socket socket = RawSockets.connect(cluster.tls(SPARE), cluster.listening(0).agents());
      connections.add(attacker(new RawHttp2(socket)));
    }
    await().until(() -> connections.stream().filter(each -> !each.isClosed()).count() == 4);
    assertOthersAreServed();
  }

  @Test
  void viewersLongPollsShutNobodyOutAndEndWithItsToken() throws Exception {
    String viewer = cluster.issueToken("wallboard", "VIEWER");
    String cursor = cluster.api(0).get("/v1/watch").ok().get("cursor").asText();
    RawHttp2 attacker = http2();
    for (int i = 0; i < 4_100; i++) {
      attacker.get("/v1/watch?tenant=none&timeoutMs=60000&cursor=" + cursor, viewer);
    }
    await().until(() -> attacker.count("retry-after", "1") == 100);
    assertThat(attacker.count(":status", "503")).isEqualTo(100);
    assertOthersAreServed();

    cluster.api(0).sendOnce("DELETE", "/v1/tokens/wallboard", "").ok();
    await().until(() -> attacker.count(":status", "401") == 4_000);
  }

  @Test
  void tokensReadsReachTheDecidingThreadAFewAtATime() throws Exception {
    RawHttp2 attacker = http2();
    CompletableFuture<Boolean> release = holdDecidingThread();
    try {
      for (int i = 0; i < 2_000; i++) {
        attacker.get("/v1/tenants/wordy/commits/none", cluster.api(0).token());
      }
      attacker.awaitHeader(attacker.get("/livez", ""), ":status");
      assertThat(metric("hitless_decider_backlog")).isBetween(128.0, 1_000.0);
    } finally {
      release.complete(true);
    }
    await()
        .until(() -> attacker.count(":status", "404") + attacker.count(":status", "503") == 2_000);
  }

  @Test
  void readsThatWaitLongDoNotHoldUpTheirTokensOtherReads() throws Exception {
    RawHttp2 tool = http2();
    String token = cluster.api(0).token();
    CompletableFuture<Boolean> release = holdDecidingThread();
    try {
      for (int i = 0; i < 128; i++) {
        tool.get("/v1/tenants/wordy/commits/none", token);
      }
      await().until(() -> metric("hitless_decider_backlog") >= 128);
      int needsNoLedger = tool.get("/v1/tenants/not!a!name/commits/none", token);
      assertThat(tool.awaitHeader(needsNoLedger, ":status")).isEqualTo("400");
      assertThat(tool.count(":status", "503")).isZero();
    } finally {
      release.complete(true);
    }
  }

  /** Until the result is completed. */
  private CompletableFuture<Boolean> holdDecidingThread() {
    var held = new CompletableFuture<Boolean>();
    var release = new CompletableFuture<Boolean>();
    CoreQueries coreQueries = cluster.node(0).parts.coreQueries();
    CompletableFuture.runAsync(() -> coreQueries.peek(_ -> held.complete(true) && release.join()));
    held.join();
    return release;
  }

  @Test
  void tokensThatFillTheRoomForCallsGiveWayToEachOtherAndToNewcomers() throws Exception {
    RawHttp2 first = openCommits("first", 20_001);
    assertThat(first.awaitHeader(2 * 20_001 - 1, "grpc-status")).isEqualTo(UNAVAILABLE);
    assertThat(first.openStreams()).isBetween(20_000, 20_001);

    RawHttp2 second = openCommits("second", 6_000);
    await().until(() -> first.openStreams() <= 19_000);
    assertThat(second.openStreams()).isEqualTo(6_000);
    assertOthersAreServed();
  }

  private RawHttp2 openCommits(String tokenName, int count) throws Exception {
    String token = cluster.issueToken(tokenName, "OPERATOR", tokenName);
    RawHttp2 client = http2();
    for (int i = 0; i < count; i++) {
      client.openGrpc(CALLS + "Commit", token);
    }
    return client;
  }

  @Test
  void largeBodiesAreShedWhileOthersFillTheBudgetAndSmallOnesAreNot() throws Exception {
    Rest loader = cluster.api(0).as(cluster.issueToken("loader", "OPERATOR", "big"));
    fillLargeBudget(loader.token());
    String large = "{" + " ".repeat(16 << 20) + "}";
    Rest.Reply shed = loader.sendOnce("POST", "/v1/tenants/big/commits", large);
    assertThat(shed.problem(503, "UNKNOWN")).contains("too many large requests");
    assertThat(shed.headers().firstValue("retry-after")).contains("1");
    loader.sendOnce("POST", "/v1/tenants/big/commits", "{}").ok();
    cluster.api(0).sendOnce("POST", "/v1/tenants/other/commits", large).ok();

    endTheAttack();
    loader.send("POST", "/v1/tenants/big/commits", large).ok();
  }

  @Test
  void messageCountsAsItIsUnpacked() throws Exception {
    String viewer = cluster.issueToken("packer", "VIEWER");
    RawHttp2 client = http2();
    int bomb = client.openGrpc(CALLS + "Watch", viewer, "grpc-encoding", "gzip");
    var huge = WatchRequest.newBuilder().setTenant("a".repeat(10 << 20)).build();
    client.sendMessage(bomb, gzip(huge.toByteArray()), true);
    assertThat(client.awaitHeader(bomb, "grpc-status")).isEqualTo("3");
    assertThat(client.awaitHeader(bomb, "grpc-message")).contains("16 KiB at most");

    var commit = CommitRequest.newBuilder().setTenant("packed").setPut(Items.getDefaultInstance());
    var admin = OperatorGrpc.newBlockingStub(cluster.grpc(0, cluster.api(0).token()));
    assertThat(admin.withCompression("gzip").commit(commit.build()).getVersion()).isOne();
  }

  @Test
  void listCountsAsItIsParsed() throws Exception {
    String token = cluster.issueToken("lister", "OPERATOR", "big");
    fillLargeBudget(token);
    String small = "{'put': {'rules': [" + "{},".repeat(100_000) + "{}]}}";
    Rest.Reply shed = cluster.api(0).as(token).sendOnce("POST", "/v1/tenants/big/commits", small);
    assertThat(shed.problem(503, "UNKNOWN")).contains("too many large requests");
  }

  @Test
  void callsThatAreResetAtOnceLeaveNothingBehind() throws Exception {
    String viewer = cluster.issueToken("resetter", "VIEWER");
    String cursor = cluster.api(0).get("/v1/watch").ok().get("cursor").asText();
    RawHttp2 attacker = http2();
    for (int i = 0; i < 5_000; i++) {
      attacker.reset(
          attacker.get("/v1/watch?timeoutMs=60000&tenant=none&cursor=" + cursor, viewer));
    }
    attacker.awaitHeader(attacker.get("/livez", ""), ":status");
    await().atMost(30, TimeUnit.SECONDS).until(() -> used("watch") == 0);
  }

  @Test
  void clientThatLeavesItsRefusalsUnreadIsHungUpOn() throws Exception {
    RawHttp2 attacker = http2();
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 200_000; i++) {
                attacker.get("/v1/cluster", "");
              }
            })
        .isInstanceOf(IOException.class);
    assertOthersAreServed();
  }

  @Test
  void clientThatPingsAndNeverReadsIsHungUpOn() throws Exception {
    Socket socket = attacker(RawSockets.connect(cluster.tls(SPARE), cluster.listening(0).api()));
    socket
        .getOutputStream()
        .write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0".getBytes(US_ASCII));
    assertHungUpOn(socket, "\0\0\10\6\0\0\0\0\0whatever", 64 << 20);
  }

  @Test
  void requestsCannotPileUpBehindALongPoll() throws Exception {
    String cursor = cluster.api(0).get("/v1/watch").ok().get("cursor").asText();
    Socket socket = http1();
    String poll =
        "GET /v1/watch?tenant=none&timeoutMs=60000&cursor=%s HTTP/1.1\r\nHost: c1\r\n"
            + "Authorization: Bearer %s\r\n\r\n";
    socket
        .getOutputStream()
        .write(poll.formatted(cursor, cluster.api(0).token()).getBytes(US_ASCII));
    assertHungUpOn(socket, "OPTIONS * HTTP/1.1\r\nHost: c1\r\n\r\n", 8 << 20);
  }

  /** Leaves the token 3 MiB. */
  private void fillLargeBudget(String token) throws Exception {
    String head =
        "POST /v1/tenants/big/commits HTTP/1.1\r\nHost: c1\r\nAuthorization: Bearer %s\r\n"
            + "Content-Length: %d\r\n\r\n";
    var mebibyte = new byte[1 << 20];
    for (int i = 0; i < 3; i++) {
      var out = http1().getOutputStream();
      out.write(head.formatted(token, 128 << 20).getBytes(US_ASCII));
      for (int sent = 0; sent < 127; sent++) {
        out.write(mebibyte);
      }
    }
    await().until(() -> used("large") > 380 << 20);
  }

  private double used(String budget) {
    return metric("hitless_api_budget_used{budget=\"" + budget + "\"}");
  }

  private double metric(String name) {
    return cluster
        .api(0)
        .get("/metrics")
        .text()
        .lines()
        .filter(line -> line.startsWith(name))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .findFirst()
        .orElseThrow();
  }

  private static void assertHungUpOn(Socket socket, String request, int withinBytes) {
    byte[] many = request.repeat(1_000).getBytes(US_ASCII);
    assertThatThrownBy(
            () -> {
              for (int sent = 0; sent < withinBytes; sent += many.length) {
                socket.getOutputStream().write(many);
              }
            })
        .isInstanceOf(IOException.class);
  }

  /** Each at its first attempt, and over new connections. */
  private void assertOthersAreServed() {
    Rest admin =
        Rest.to(cluster.listening(0).api(), cluster.certificates(), cluster.api(0).token());
    Stream.of("/livez", "/readyz", "/metrics", "/", "/v1/ping", "/v1/watch", "/v1/tokens")
        .forEach(
            path -> assertThat(admin.sendOnce("GET", path, "").status()).as(path).isEqualTo(200));
    admin.sendOnce("POST", "/v1/tenants/bystander/commits", "{}").ok();
    OperatorGrpc.newBlockingStub(cluster.grpc(0, "")).ping(PingRequest.getDefaultInstance());
  }

  private RawHttp2 http2() throws Exception {
    return attacker(cluster.rawApi(0));
  }

  private Socket http1() throws Exception {
    return attacker(RawSockets.connect(cluster.tls(SPARE), cluster.listening(0).api(), "http/1.1"));
  }

  private <T extends AutoCloseable> T attacker(T connection) {
    attackers.add(connection);
    return connection;
  }

  private static byte[] gzip(byte[] bytes) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(bytes);
    }
    return packed.toByteArray();
  }

  private static ConditionFactory await() {
    return Awaitility.await().atMost(TestCluster.PATIENCE);
  }
}
