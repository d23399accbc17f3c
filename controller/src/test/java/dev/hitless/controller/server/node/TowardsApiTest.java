package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TowardsApiTest {
  private static final String EDITS = "/v1/fabric/edits";
  private static final String UNLINK = "{'removeLinks': [{'switch': 'leaf-1', 'port': 49}]}";

  @Test
  void inALargeFabricTargetsGetLabelsOnDemandAndKeepTheirLastPath(@TempDir Path folder)
      throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      Rest api = cluster.api(0);
      String spares =
          IntStream.range(0, 300)
              .mapToObj("{'id': 'spare-%d', 'capacity': 1}"::formatted)
              .collect(Collectors.joining(","));
      api.send("POST", EDITS, "{'putSwitches': [" + spares + "]}").ok();
      String rule = "{'switch': 'leaf-%d', 'priority': 1, 'action': {'towards': 'leaf-%d'}}";

      api.commit(
              "shop",
              "{'put': {'rules': [%s, %s]}}".formatted(rule.formatted(1, 2), rule.formatted(2, 1)))
          .ok();

      assertThat(api.get("/v1/tenants/shop").ok().findValuesAsText("towards"))
          .containsExactly("leaf-2", "leaf-1");
      api.send("POST", EDITS, UNLINK).problem(409, "CONFLICT");
      api.commit("shop", "{'requestId': 'gone', 'replace': true}").ok();
      assertThat(
              Stream.generate(() -> api.get("/v1/tenants/shop/commits/gone?wait=COLLECTED").ok())
                  .limit(6)
                  .anyMatch(answer -> answer.get("state").asText().equals("COLLECTED")))
          .isTrue();
      api.send("POST", EDITS, UNLINK).ok();
    }
  }
}
