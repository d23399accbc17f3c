package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.hitless.controller.server.loop.CoreQueries;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SickControllerTest {
  private static final List<String> NAMES = List.of("c1", "c2", "c3");

  @TempDir Path folder;

  @Test
  void aLeaderWhoseDecidingThreadIsStuckIsReplacedAndSaysWhy() throws Exception {
    var release = new CompletableFuture<Boolean>();
    try (var cluster = new TestCluster(folder, NAMES.toArray(String[]::new))) {
      await().atMost(TestCluster.PATIENCE).until(() -> owners(cluster.api(0)).containsAll(NAMES));
      String sick = leader(cluster.api(0));
      int index = NAMES.indexOf(sick);
      Rest other = cluster.api((index + 1) % NAMES.size());
      CompletableFuture.runAsync(
          () -> cluster.node(index).parts.coreQueries().peek(_ -> release.join()));
      try {
        await()
            .atMost(TestCluster.PATIENCE)
            .until(() -> !leader(other).equals(sick) && !owners(other).contains(sick));

        other.commit("acme", "{}").ok();
        assertThat(other.get("/v1/cluster").ok().at("/controllers/" + index + "/unfit").asText())
            .contains("stuck deciding thread");
        assertThat(cluster.api(index).sendOnce("GET", "/readyz", "").text())
            .contains("stuck deciding thread");
        assertThat(cluster.api(index).sendOnce("GET", "/metrics", "").text())
            .contains("hitless_unfit{reason=\"stuck\"} 1");
      } finally {
        release.complete(true);
      }
      await().atMost(TestCluster.PATIENCE).until(cluster.node(index)::isReady);
    }
  }

  @Test
  void aControllerThatIsBehindTakesNoCommitAndStillTakesACancellation() throws Exception {
    var release = new CompletableFuture<Boolean>();
    try (var cluster = new TestCluster(folder, "c1")) {
      Rest api = cluster.api(0);
      api.commit("acme", "{}").ok();
      CoreQueries coreQueries = cluster.node(0).parts.coreQueries();
      CompletableFuture<String> cancelled;
      try {
        CompletableFuture.runAsync(
            () -> coreQueries.peek(_ -> release.join()), Thread::startVirtualThread);
        await()
            .atMost(TestCluster.PATIENCE)
            .until(
                () -> {
                  CompletableFuture.runAsync(
                      () -> coreQueries.peek(_ -> true), Thread::startVirtualThread);
                  return catchThrowable(coreQueries::requireKeepingUp) != null;
                });

        assertThat(api.sendOnce("POST", "/v1/tenants/acme/commits", "{}").text())
            .contains("seconds behind");
        cancelled =
            CompletableFuture.supplyAsync(
                () -> api.sendOnce("POST", "/v1/tenants/acme/commits/r-9/cancel", "{}").text(),
                Thread::startVirtualThread);
        Thread.sleep(500);
      } finally {
        release.complete(true);
      }
      assertThat(cancelled.join()).doesNotContain("seconds behind");
    }
  }

  private static String leader(Rest api) {
    return api.get("/v1/cluster").ok().path("leader").asText();
  }

  private static List<String> owners(Rest api) {
    return api.get("/v1/cluster")
        .ok()
        .get("shardOwners")
        .valueStream()
        .map(o -> o.asText())
        .toList();
  }
}
