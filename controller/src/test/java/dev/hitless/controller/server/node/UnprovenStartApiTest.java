package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.controller.server.warmup.InProcessCluster;
import dev.hitless.wire.agent.Receipt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The only controller starts on a copy of its folder, for which it has no proof. */
class UnprovenStartApiTest {
  @TempDir Path folder;
  private final List<Receipt> receipts = new CopyOnWriteArrayList<>();
  private ControllerSettings settings;
  private Rest admin;
  private Rest viewer;

  @BeforeEach
  void makeATenantAndCopyTheFolder() throws Exception {
    settings = InProcessCluster.in(folder, List.of("c1")).getFirst();
    try (var cluster = new TestCluster(List.of(settings), _ -> {})) {
      admin = cluster.api(0);
      viewer = admin.as(cluster.issueToken("wallboard", "VIEWER"));
      admin.commit("shop", "{'requestId': 'first'}").ok();
    }
    Path data = settings.dataDirectory();
    try (var files = Files.walk(data)) {
      for (Path file : files.toList()) {
        Files.copy(file, folder.resolve("copy").resolve(data.relativize(file)));
      }
    }
  }

  @Test
  void nothingIsAnsweredOfTenantsUntilEverySwitchIsHeardOrEvicted() throws Exception {
    putTheCopyBack();
    try (var node = start();
        var _ = agent(node, "leaf-1");
        var _ = agent(node, "leaf-2")) {
      await()
          .atMost(TestCluster.PATIENCE)
          .until(() -> admin.get("/v1/cluster").text().contains("1 of the switches: [dead]"));
      assertThat(cause()).isEqualTo("UNPROVEN_START");
      for (String read :
          List.of("tenants/shop", "tenants/gone", "tenants/shop/commits/first", "tokens")) {
        assertThat(admin.sendOnce("GET", "/v1/" + read, "").problem(503, "UNKNOWN"))
            .contains("ends by itself");
      }
      admin.sendOnce("POST", "/v1/tenants/shop/commits", "{}").problem(503, "UNKNOWN");
      viewer.sendOnce("GET", "/v1/cluster", "").problem(503, "UNKNOWN");

      admin.send("POST", "/v1/switches/dead/evict", "{}").ok();

      assertThat(viewer.get("/v1/tenants/shop").ok().get("version").asInt()).isEqualTo(1);
      assertThat(admin.get("/v1/cluster").ok().has("hold")).isFalse();
    }
  }

  @Test
  void aRestartOnItsOwnFolderIsNotHeld() throws Exception {
    try (var _ = start()) {
      assertThat(admin.get("/v1/cluster").ok().has("hold")).isFalse();
      viewer.get("/v1/tenants/shop").ok();
    }
  }

  private void putTheCopyBack() throws IOException {
    Files.move(settings.dataDirectory(), folder.resolve("lost"));
    Files.move(folder.resolve("copy"), settings.dataDirectory());
  }

  private String cause() {
    return admin.get("/v1/cluster").ok().at("/hold/cause").asText();
  }

  private KeepingAgent agent(ControllerServer node, String id) {
    return new KeepingAgent(settings, node, id, receipts);
  }

  private ControllerServer start() throws Exception {
    var node = new ControllerServer(settings, _ -> {});
    node.joinWhenCaughtUp();
    await().atMost(TestCluster.PATIENCE).until(node::isReady);
    return node;
  }
}
