package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The link between the leaves drains. Their agents say that no route uses it. */
class DrainApiTest {
  private static final String RULE =
      "{'rules': [{'switch': 'leaf-1', 'priority': 1, 'action': %s}]}";

  @Test
  void aLinkIsInUseWhileARollbackWouldSendOverIt(@TempDir Path folder) throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      Rest api = cluster.api(0);
      api.commit("shop", "{'put': %s}".formatted(RULE.formatted("{'output': 49}"))).ok();
      api.commit("shop", "{'requestId': 'off', 'replace': true, 'confirmWithinMs': 600000}").ok();
      await()
          .atMost(TestCluster.PATIENCE)
          .until(
              () ->
                  api.get("/v1/tenants/shop/commits/off?wait=COLLECTED")
                      .ok()
                      .get("state")
                      .asText()
                      .equals("COLLECTED"));

      assertThat(drain(api).path("leavingTenants").toString()).contains("shop");

      api.commit("shop", "{'baseVersion': 2}").ok();
      assertThat(drain(api).path("leavingTenants")).isEmpty();
    }
  }

  @Test
  void aTenantsLastPathIsInUseWhateverTheRoutesAre(@TempDir Path folder) throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      Rest api = cluster.api(0);
      api.commit("shop", "{'put': %s}".formatted(RULE.formatted("{'towards': 'leaf-2'}"))).ok();

      await()
          .atMost(TestCluster.PATIENCE)
          .untilAsserted(
              () -> assertThat(drain(api).path("routingSwitches").toString()).contains("leaf-1"));
    }
  }

  @Test
  void soIsOneThatATenantMayBeginToCross(@TempDir Path folder) throws Exception {
    String host = "{'attachments': [{'switch': '%s', 'port': 1, 'vlan': 10}]}";
    try (var cluster = new TestCluster(folder, "c1")) {
      Rest api = cluster.api(0);
      api.commit("shop", "{'put': %s}".formatted(host.formatted("leaf-1"))).ok();
      api.commit("shop", "{'put': %s}".formatted(host.formatted("leaf-2"))).ok();

      assertThat(drain(api).path("routingSwitches").toString()).contains("leaf-1", "leaf-2");

      api.commit("shop", "{'delete': %s}".formatted(host.formatted("leaf-2"))).ok();
      assertThat(drain(api).path("routingSwitches")).isEmpty();
    }
  }

  private static JsonNode drain(Rest api) {
    String link =
        "{'a': {'switch': 'leaf-1', 'port': 49}, 'b': {'switch': 'leaf-2', 'port': 49}, 'draining': true}";
    api.send("POST", "/v1/fabric/edits", "{'putLinks': [" + link + "]}").ok();
    return api.get("/v1/switches/leaf-1/drain?port=49").ok();
  }
}
