package dev.hitless.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.util.Timestamps;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.hitless.cli.output.Json;
import dev.hitless.wire.api.Activity;
import dev.hitless.wire.api.ClusterStatus;
import dev.hitless.wire.api.Difference;
import dev.hitless.wire.api.LinkList;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.QueuePage;
import dev.hitless.wire.api.SwitchList;
import dev.hitless.wire.api.TenantHistory;
import dev.hitless.wire.api.TenantPolicy;
import dev.hitless.wire.api.WatchBatch;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URLConnection;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The page in a browser, over made-up answers of a size and trouble that a small lab can't give.
 */
class WebPageIT {
  private static final Map<String, MessageOrBuilder> ANSWERS =
      Map.of(
          "/v1/cluster", cluster(),
          "/v1/activity", activity(),
          "/v1/switches", switches(),
          "/v1/links", LinkList.getDefaultInstance(),
          "/v1/queue", QueuePage.getDefaultInstance(),
          "/v1/tenants/shop", TenantPolicy.newBuilder().setVersion(6).setInForceVersion(5),
          "/v1/watch", WatchBatch.newBuilder().addAllCommits(history().getVersionsList()),
          "/v1/tenants/shop/history", history(),
          "/v1/tenants/shop/diff", difference());

  @TempDir private Path scratch;
  private final HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);

  WebPageIT() throws IOException {
    server.createContext("/v1", WebPageIT::answer);
    server.createContext("/", WebPageIT::serveFile);
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void everyViewShowsAtFullSize() {
    String page = render("#token=secret&tenant=shop", "web-page-full-size");
    assertThat(Pattern.compile("<a [^>]*class=\"heat-").matcher(page).results()).hasSize(2400);
    assertThat(page)
        .contains("epoch 12 · leader c2", "title=\"shard 31: c2\"", "ledger is behind")
        .contains("class=\"heat-5\" title=\"leaf-7: 19900 of 20000, 99%\"", "7 unreachable")
        .contains("<b>7</b>preparing", "<b>31</b>old versions", "<td>collect</td>", "3 to 5")
        .contains("Version 6 is committed, but not in force", "7 in all are unreachable")
        .doesNotContain("Out of date", "Not answered")
        .contains("<line class=\"handover\"", "<path class=\"slowest\" d=\"M")
        .contains("~ leaf-1 rule 100 any → output=50 (was output=49)")
        .contains("rule 7 dstPortRange=(first=1 last=9)", "rule 7 dstPortRange=(first=2 last=9)")
        .contains("attachment port=3 untagged → any host addresses=10.0.0.1")
        .as("a comment is text, never markup")
        .contains("&lt;img src=x&gt;");
  }

  @Test
  void wrongTokenLeadsBackToSigningIn() {
    assertThat(render("#token=wrong", "web-page-signed-out"))
        .contains("<form id=\"sign-in\">", "<main hidden", "that token is not valid")
        .doesNotContain("leaf-7");
  }

  private String render(String fragment, String name) {
    return Chromium.render(
        "http://127.0.0.1:" + server.getAddress().getPort() + "/" + fragment, name, scratch);
  }

  private static void answer(HttpExchange exchange) throws IOException {
    boolean valid = "Bearer secret".equals(exchange.getRequestHeaders().getFirst("authorization"));
    MessageOrBuilder denial = Problem.newBuilder().setMessage("that token is not valid");
    MessageOrBuilder body =
        valid ? ANSWERS.getOrDefault(exchange.getRequestURI().getPath(), denial) : denial;
    send(exchange, valid ? 200 : 401, Json.oneLine(body).getBytes(UTF_8));
  }

  private static void serveFile(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath().replaceAll("/$", "/index.html");
    try (InputStream file =
        WebPageIT.class.getResourceAsStream("/dev/hitless/controller/web" + path)) {
      exchange
          .getResponseHeaders()
          .set("content-type", URLConnection.guessContentTypeFromName(path));
      exchange.getResponseHeaders().set("content-security-policy", "default-src 'self'");
      send(exchange, 200, file.readAllBytes());
    }
  }

  private static void send(HttpExchange exchange, int status, byte[] body) throws IOException {
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  private static ClusterStatus cluster() {
    var cluster = ClusterStatus.newBuilder().setEpoch(12).setLeader("c2").setAnsweredBy("c1");
    for (int i = 1; i <= 3; i++) {
      cluster
          .addControllersBuilder()
          .setName("c" + i)
          .setVoter(true)
          .setReachable(i < 3)
          .setCaughtUp(true)
          .setShardCount(i < 3 ? 16 : 0);
    }
    for (int shard = 0; shard < 32; shard++) {
      cluster.addShardOwners("c" + (1 + shard % 2));
    }
    return cluster.addAlarms("the ledger is behind the fabric").build();
  }

  private static SwitchList switches() {
    var random = new Random(1);
    var list = SwitchList.newBuilder();
    for (int i = 0; i < 2400; i++) {
      list.addSwitchesBuilder()
          .setId((i < 1920 ? "leaf-" : i < 2240 ? "agg-" : "core-") + i)
          .setReachable(i % 300 != 3 || i > 1920)
          .setDraining(i == 2300)
          .setCapacity(20_000)
          .setUsed(i == 7 ? 19_900 : (int) Math.min(19_800, random.nextGaussian(16_600, 900)));
    }
    return list.build();
  }

  private static Activity activity() {
    var random = new Random(2);
    var activity = Activity.newBuilder().setPreparing(7).setFlipping(2).setUncollectedVersions(31);
    for (int second = 0; second < 900; second++) {
      activity
          .addLatencyBuilder()
          .setTime(Timestamps.fromSeconds(second))
          .setMeanMs(9 + random.nextDouble(2))
          .setMaxMs(second % 300 == 200 ? 600 : 25 + random.nextDouble(20));
      if (second % 300 == 200) {
        activity
            .addHandoversBuilder()
            .setTime(Timestamps.fromSeconds(second))
            .setEpoch(10 + second / 300);
      }
    }
    activity.addCommitsBuilder().setTenant("shop").setVersion(6).setStep("collect");
    activity
        .addPinsBuilder()
        .setTenant("shop")
        .setSwitch("leaf-3")
        .setFromVersion(3)
        .setThroughVersion(5);
    return activity.build();
  }

  private static TenantHistory history() {
    var history = TenantHistory.newBuilder();
    history
        .addVersionsBuilder()
        .setTenant("shop")
        .setVersion(6)
        .setAuthor("ana")
        .setTime(Timestamps.fromSeconds(890))
        .setComment("<img src=x>");
    return history.build();
  }

  private static Difference difference() {
    var difference = Difference.newBuilder().setFromVersion(5).setToVersion(6);
    var before =
        difference.getDeleteBuilder().addRulesBuilder().setSwitch("leaf-1").setPriority(100);
    before.getActionBuilder().setOutput(49);
    difference
        .getPutBuilder()
        .addRulesBuilder()
        .mergeFrom(before.build())
        .getActionBuilder()
        .setOutput(50);
    for (int first = 1; first <= 2; first++) {
      var ranged = difference.getPutBuilder().addRulesBuilder().setSwitch("leaf-1").setPriority(7);
      ranged.getMatchBuilder().getDstPortRangeBuilder().setFirst(first).setLast(9);
      ranged.getActionBuilder().setOutput(49);
    }
    difference
        .getPutBuilder()
        .addAttachmentsBuilder()
        .setSwitch("leaf-1")
        .setPort(3)
        .setUntagged(true)
        .addAddresses("10.0.0.1");
    return difference.build();
  }
}
