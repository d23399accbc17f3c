package dev.hitless.ledger.raft;

import static dev.hitless.ledger.raft.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.gate.StartPhase;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member that has the log takes part in elections, however long its state takes to load. */
class SlowLoadingTest {
  @TempDir Path root;

  @Test
  void theLeaderDiesWhileTheMemberWithTheBestLogIsLoading() throws Exception {
    var loaded = new CompletableFuture<Void>();
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      cluster.crash("c");
      cluster.node("a").commit("without c");
      // More than may wait for a deciding thread.
      for (int each = 0; each < 70; each++) {
        cluster.node("a").log.append(Notebook.record("filler", 1_000_000));
      }
      cluster.node("a").commit("filled");
      cluster.beforeLoading = loaded::join;
      Node loading = cluster.start("c");
      eventually("it votes", () -> loading.phase() == StartPhase.OPEN);

      eventually("another leads", () -> cluster.leader() != loading);
      boolean firstLeads = cluster.node("a").log.raftAssembly.raft.leads();
      Node leader = cluster.node(firstLeads ? "a" : "b");
      Node behind = cluster.node(firstLeads ? "b" : "a");
      cluster.isolate(behind.name);
      leader.commit("only on two disks");
      cluster.crash(leader.name);
      cluster.heal();

      assertThat(behind.read()).contains("only on two disks");
      assertThat(loading.notebook.restores()).isZero();
    } finally {
      loaded.complete(null);
    }
  }
}
