package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.raft.ReplicatedLog;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinearizableReadTest {
  /** A replica is sure to be current only once an entry of its own has passed through the log. */
  @Test
  void everyReadOfTheLedgerWaitsForAnEntryOfItsOwn(@TempDir Path folder) throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      cluster.api(0).commit("acme", "{}").ok();
      ReplicatedLog log = cluster.node(0).parts.log();

      for (String path :
          List.of(
              "links",
              "fabric",
              "guards",
              "tokens",
              "revoked-certificates",
              "switches",
              "switches/leaf-1",
              "cluster",
              "activity",
              "tenants",
              "tenants/acme",
              "tenants/acme/history")) {
        for (int read = 0; read < 10; read++) {
          long before = log.status().commitIndex();
          cluster.api(0).get("/v1/" + path).ok();
          assertThat(log.status().commitIndex()).as(path).isGreaterThan(before);
        }
      }
    }
  }
}
