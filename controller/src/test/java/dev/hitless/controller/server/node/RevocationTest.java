package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.controller.server.access.Tokens;
import dev.hitless.controller.server.service.FirstAdminWatch;
import dev.hitless.controller.server.warmup.InProcessCluster;
import dev.hitless.trust.AdminToken;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CreateTokenRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.Role;
import io.grpc.Status;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Once a revocation is answered the token does nothing, by any call or at any controller. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 3, unit = TimeUnit.MINUTES)
class RevocationTest {
  private static final String CALLS = "/" + OperatorGrpc.SERVICE_NAME + "/";
  private static final String UNAUTHENTICATED = "" + Status.Code.UNAUTHENTICATED.value();

  private TestCluster cluster;
  private Path data;
  private Rest admin;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1", "c2", "c3"));
    data = settings.getFirst().dataDirectory();
    cluster = new TestCluster(settings, _ -> {});
    admin = cluster.api(0);
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void callsThatWereOpenedEarlierDoNothing() throws Exception {
    String token = cluster.issueToken("leaver", "ADMIN");
    try (RawHttp2 client = cluster.rawApi(1)) {
      int create = client.openGrpc(CALLS + "CreateToken", token);
      int commit = client.openGrpc(CALLS + "Commit", token);
      client.awaitHeader(client.get("/v1/cluster", token), ":status");
      revoke("leaver");

      var comeback = CreateTokenRequest.newBuilder().setName("back").setRole(Role.ADMIN).build();
      client.sendMessage(create, comeback.toByteArray(), false);
      client.sendMessage(
          commit, CommitRequest.newBuilder().setTenant("shop").build().toByteArray(), false);
      assertThat(client.awaitHeader(create, "grpc-status")).isEqualTo(UNAUTHENTICATED);
      assertThat(client.awaitHeader(commit, "grpc-status")).isEqualTo(UNAUTHENTICATED);
    }
    assertThat(admin.get("/v1/tokens").text()).doesNotContain("back");
    admin.get("/v1/tenants/shop").problem(404, "NOT_FOUND");
  }

  @Test
  void longPollsEndOnEveryController() throws Exception {
    String token = cluster.issueToken("watcher", "VIEWER");
    String cursor = admin.get("/v1/watch").ok().get("cursor").asText();
    try (RawHttp2 one = cluster.rawApi(0);
        RawHttp2 other = cluster.rawApi(2)) {
      for (RawHttp2 client : List.of(one, other)) {
        client.get("/v1/watch?timeoutMs=60000&cursor=" + cursor, token);
        client.awaitHeader(client.get("/v1/cluster", token), ":status");
      }
      revoke("watcher");
      admin.commit("news", "{}").ok();
      assertThat(one.awaitHeader(1, ":status")).isEqualTo("401");
      assertThat(other.awaitHeader(1, ":status")).isEqualTo("401");
    }
  }

  @Test
  void commitThatWaitsForADeadSwitchIsCancelled() {
    Rest holder = admin.as(cluster.issueToken("patient", "OPERATOR", "patient"));
    String change =
        "{'requestId': 'r', 'timeoutMs': 3600000, 'put': {'rules': [{'switch': 'dead', 'priority': 1,"
            + " 'action': {'drop': true}}]}}";
    var answer =
        CompletableFuture.supplyAsync(
            () -> holder.send("POST", "/v1/tenants/patient/commits", change));
    String lookUp = "/v1/tenants/patient/commits/r";
    await()
        .atMost(TestCluster.PATIENCE)
        .until(() -> admin.sendOnce("GET", lookUp, "").text().contains("waits for"));
    revoke("patient");
    assertThat(admin.get(lookUp).problem(422, "CANCELLED")).contains("revoked");
    assertThat(answer.join().status()).isIn(401, 422);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstAdminTokensWaitingCommitIsCancelledToo(boolean replaced, @TempDir Path folder)
      throws Exception {
    try (var own = new TestCluster(folder, "c1")) {
      Rest keeper = own.api(0).as(own.issueToken("keeper", "ADMIN"));
      String change =
          "{'requestId': 'r', 'timeoutMs': 3600000, 'put': {'rules': [{'switch': 'dead', 'priority': 1,"
              + " 'action': {'drop': true}}]}}";
      Thread.startVirtualThread(() -> own.api(0).send("POST", "/v1/tenants/shop/commits", change));
      Callable<String> lookUp =
          () -> keeper.sendOnce("GET", "/v1/tenants/shop/commits/r", "").text();
      await().atMost(TestCluster.PATIENCE).until(lookUp, text -> text.contains("waits for"));

      if (replaced) {
        AdminToken.create(own.certificates());
      } else {
        Files.delete(own.certificates().resolve("admin.sha256"));
      }

      await().atMost(TestCluster.PATIENCE).until(lookUp, text -> text.contains("CANCELLED"));
    }
  }

  @Test
  void controllerThatAloneLacksTheFirstAdminsFileCancelsNothing(@TempDir Path folder)
      throws Exception {
    try (var own = new TestCluster(folder, "c1", "c2")) {
      String change =
          "{'requestId': 'r', 'timeoutMs': 3600000, 'put': {'rules': [{'switch': 'dead', 'priority': 1,"
              + " 'action': {'drop': true}}]}}";
      Thread.startVirtualThread(() -> own.api(0).send("POST", "/v1/tenants/shop/commits", change));
      Callable<String> lookUp =
          () -> own.api(0).sendOnce("GET", "/v1/tenants/shop/commits/r", "").text();
      await().atMost(TestCluster.PATIENCE).until(lookUp, text -> text.contains("waits for"));
      await().atMost(TestCluster.PATIENCE).until(own.node(1).parts.peers()::isMeshed);

      var withoutFile = new AdminToken(folder.resolve("empty"));
      Thread watch = Thread.startVirtualThread(new FirstAdminWatch(withoutFile, own.node(1).parts));
      Thread.sleep(1_500);
      watch.interrupt();

      assertThat(lookUp.call()).doesNotContain("CANCELLED");
    }
  }

  /** Its deciding thread is held, so it neither applies the revocation nor knows that it lags. */
  @Test
  void controllerThatLagsDoesNotAcceptTheToken() throws Exception {
    Rest lagging = cluster.api(follower()).as(cluster.issueToken("late", "OPERATOR", "late"));
    lagging.commit("late", "{}").ok();
    var release = new CompletableFuture<Boolean>();
    var held = new CompletableFuture<Boolean>();
    ControllerServer node = cluster.node(follower());
    CompletableFuture.runAsync(
        () -> node.parts.coreQueries().peek(_ -> held.complete(true) && release.join()));
    CompletableFuture<Rest.Reply> attempt;
    try {
      held.join();
      revoke("late");
      attempt =
          CompletableFuture.supplyAsync(
              () -> lagging.send("POST", "/v1/tenants/late/commits", "{}"));
      Thread.sleep(500);
    } finally {
      release.complete(true);
    }
    attempt.join().problem(401, "UNAUTHENTICATED");
    await().atMost(TestCluster.PATIENCE).until(node::isReady);
    assertThat(admin.get("/v1/tenants/late").ok().get("version").asInt()).isOne();
  }

  /** So it hears of no revocation. */
  @Test
  void controllerThatIsCutOffEndsItsWatchesAndTakesNoBody(@TempDir Path folder) throws Exception {
    try (var pair = new TestCluster(folder, "c1", "c2");
        RawHttp2 client = pair.rawApi(0)) {
      String token = pair.issueToken("stranded", "ADMIN");
      String cursor = pair.api(0).get("/v1/watch").ok().get("cursor").asText();
      int watch = client.get("/v1/watch?timeoutMs=60000&cursor=" + cursor, token);
      int commit = client.openGrpc(CALLS + "Commit", token);
      client.awaitHeader(client.get("/v1/cluster", token), ":status");
      pair.node(1).close();

      await().atMost(45, TimeUnit.SECONDS).until(() -> client.header(watch, ":status").isPresent());
      client.sendMessage(
          commit, CommitRequest.newBuilder().setTenant("shop").build().toByteArray(), false);
      assertThat(client.awaitHeader(commit, "grpc-status"))
          .isEqualTo("" + Status.Code.UNAVAILABLE.value());
    }
  }

  private int follower() {
    return admin.get("/v1/cluster").ok().get("leader").asText().equals("c2") ? 2 : 1;
  }

  @Test
  void controllerOnAnOldDiskAcceptsNoneOfItsTokens(@TempDir Path folder) throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1", "c2", "c3"));
    Rest holder;
    try (var old = new TestCluster(settings, _ -> {})) {
      holder = old.api(2).as(old.issueToken("gone", "ADMIN"));
      holder.get("/v1/tokens").ok();
      old.node(2).close();
      old.api(0).send("DELETE", "/v1/tokens/gone", "").ok();
    }
    try (var alone = new ControllerServer(settings.get(2), _ -> {})) {
      await()
          .atMost(TestCluster.PATIENCE)
          .ignoreExceptions()
          .until(
              () ->
                  alone
                      .parts
                      .coreQueries()
                      .peek(core -> !Tokens.in(core.ledger().settings()).isEmpty()));
      Rest again =
          Rest.to(
              settings.get(2).listening().api(), settings.get(2).certificates(), holder.token());
      String why = again.sendOnce("POST", "/v1/cluster/force-start", "{}").problem(503, "UNKNOWN");
      assertThat(why).contains("the token can't be checked");
    }
  }

  @Test
  void unreadableBodyNeverReachesTheTrailOfChanges() throws Exception {
    for (String token :
        List.of(cluster.issueToken("v", "VIEWER"), cluster.issueToken("o", "OPERATOR", "own"))) {
      assertThat(admin.as(token).send("POST", "/v1/tenants/other/commits", "{garbage").status())
          .isIn(400, 403);
    }
    admin.get("/v1/audit").ok();
    String[] actors = {"\"actor\":\"v\"", "\"actor\":\"o\""};
    assertThat(Files.readString(data.resolve("audit/changes.jsonl"))).doesNotContain(actors);
    assertThat(Files.readString(data.resolve("audit/denials.jsonl"))).contains(actors);
  }

  private void revoke(String name) {
    admin.send("DELETE", "/v1/tokens/" + name, "").ok();
  }
}
