package dev.hitless.controller.server.node;

import static org.awaitility.Awaitility.await;

import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.server.warmup.InProcessCluster;
import dev.hitless.ledger.state.ControllerId;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailoverTest {
  @TempDir Path folder;

  @Test
  void aDeadControllerLosesItsShardsWithoutItsSilenceBeingWaitedOut() throws Exception {
    List<String> names = List.of("c1", "c2", "c3");
    var patient = InProcessCluster.in(folder, names).stream().map(FailoverTest::patient).toList();
    try (var cluster = new TestCluster(patient, _ -> {})) {
      // With no agents, no controller can lose its shards for reaching fewer than another.
      cluster
          .api(0)
          .send("PUT", "/v1/fabric", "{'switches': [{'id': 'dead', 'capacity': 9}]}")
          .ok();
      ControllerId dead = owners(cluster.node(0)).getFirst();
      int index = names.indexOf(dead.value());
      await().atMost(TestCluster.PATIENCE).until(cluster.node(index).parts.peers()::isMeshed);
      cluster.node(index).close();

      ControllerServer survivor = cluster.node((index + 1) % names.size());
      await().atMost(TestCluster.PATIENCE).until(() -> !owners(survivor).contains(dead));
    }
  }

  private static List<ControllerId> owners(ControllerServer node) {
    return node.parts.coreQueries().peek(core -> core.ledger().ownership().owners());
  }

  /** Bears a silence for longer than the test waits. */
  private static ControllerSettings patient(ControllerSettings node) {
    CoreSettings usual = node.coreSettings();
    return new ControllerSettings(
        node.name(),
        node.dataDirectory(),
        node.certificates(),
        node.listening(),
        node.members(),
        false,
        node.electionTimeout(),
        new CoreSettings(
            usual.shardCount(),
            2 * TestCluster.PATIENCE.toMillis(),
            usual.graceMs(),
            usual.repairEntriesPerSecond(),
            usual.refillEntriesPerSecond(),
            usual.queuedCalls(),
            usual.fewEdges(),
            usual.window(),
            usual.retention(),
            CoreSettings.DEFAULT.restoreMargin(),
            CoreSettings.DEFAULT.inlineSteps()));
  }
}
