package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.controller.server.warmup.InProcessCluster;
import dev.hitless.protocol.FormatLevel;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaiseBesideIsolationTest {
  @Test
  void anIsolatedSwitchStopsTheRaiseUntilAnOperatorHasEvictedIt(@TempDir Path folder)
      throws Exception {
    try (var cluster =
        new TestCluster(
            InProcessCluster.in(folder, List.of("c1")),
            node -> TestCluster.foundAt(FormatLevel.LOWEST, node))) {
      Rest admin = cluster.api(0);
      for (String leaf : List.of("leaf-1", "leaf-2")) {
        awaitFlag(admin, leaf, "reachable");
      }
      admin.send("POST", "/v1/switches/dead/isolate", "{}").ok();
      awaitFlag(admin, "dead", "evicted");

      assertThat(admin.send("POST", "/v1/cluster/raise-level", "{}").problem(409, "CONFLICT"))
          .contains("the agent of dead");

      admin.send("POST", "/v1/switches/dead/evict", "{}").ok();
      await()
          .atMost(TestCluster.PATIENCE)
          .untilAsserted(() -> admin.send("POST", "/v1/cluster/raise-level", "{}").ok());
    }
  }

  private static void awaitFlag(Rest admin, String id, String flag) {
    await()
        .atMost(TestCluster.PATIENCE)
        .until(() -> admin.get("/v1/switches/" + id).ok().path(flag).asBoolean());
  }
}
