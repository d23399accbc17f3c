package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.controller.server.warmup.InProcessCluster;
import dev.hitless.trust.Authority;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateAlarmTest {
  @Test
  void everyControllerWarnsOfAControllersCertificateThatEndsSoon(@TempDir Path folder)
      throws Exception {
    var settings = InProcessCluster.in(folder, List.of("c1", "c2"));
    Authority.in(settings.getLast().certificates(), Duration.ofDays(2))
        .issueController("c2", List.of(settings.getLast().listening().api().getHostString()));

    try (var cluster = new TestCluster(settings, _ -> {})) {
      for (Rest api : List.of(cluster.api(0), cluster.api(1))) {
        await()
            .atMost(TestCluster.PATIENCE)
            .untilAsserted(
                () ->
                    assertThat(api.get("/v1/cluster").text())
                        .contains("the certificate of controller c2 expires")
                        .doesNotContain("of controller c1"));
      }
    }
  }
}
