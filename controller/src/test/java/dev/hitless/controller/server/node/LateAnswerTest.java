package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.server.access.Tokens;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 5, unit = TimeUnit.MINUTES)
class LateAnswerTest {
  @Test
  void aCommitDoesNotOutwaitItsTimeoutForTheCheckOfItsToken(@TempDir Path folder) throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      Rest ana = cluster.api(0).as(cluster.issueToken("ana", "OPERATOR", "acme"));
      ana.commit("acme", "{}").ok();
      Thread.sleep(Tokens.MAX_AGE.multipliedBy(2));
      var stuck = new CompletableFuture<Boolean>();
      var freed = new CompletableFuture<Boolean>();
      CompletableFuture.runAsync(
          () -> cluster.node(0).parts.coreQueries().peek(_ -> stuck.complete(true) && freed.join()),
          Thread::startVirtualThread);
      try {
        stuck.join();

        Rest.Reply reply = ana.sendOnce("POST", "/v1/tenants/acme/commits", "{'timeoutMs': 9}");

        assertThat(reply.problem(503, "UNKNOWN")).doesNotContainPattern("within (5000|10000) ms");
      } finally {
        freed.complete(true);
      }
    }
  }

  @Test
  void aCommitDoesNotOutwaitItsTimeoutForAStuckDecidingThread(@TempDir Path folder)
      throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      var stuck = new CompletableFuture<Boolean>();
      var freed = new CompletableFuture<Boolean>();
      CompletableFuture.runAsync(
          () -> cluster.node(0).parts.coreQueries().peek(_ -> stuck.complete(true) && freed.join()),
          Thread::startVirtualThread);
      try {
        stuck.join();

        Rest.Reply reply =
            cluster.api(0).sendOnce("POST", "/v1/tenants/acme/commits", "{'timeoutMs': 9}");

        assertThat(reply.problem(503, "UNKNOWN")).doesNotContain("within 10009 ms");
      } finally {
        freed.complete(true);
      }
    }
  }
}
