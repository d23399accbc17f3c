package dev.hitless.ledger.raft;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargePacketsTest {
  @TempDir Path root;

  @Test
  void aLeaderWhosePortLosesThemIsReplaced() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      cluster.nodes().forEach(each -> each.commit("before, from " + each.name));
      Node leader = cluster.leader();
      List<Node> others = cluster.others(leader);
      for (Node other : others) {
        cluster.relay(leader.name, other.name).setLargestPiece(4_000);
        cluster.relay(other.name, leader.name).setLargestPiece(4_000);
      }

      Cluster.eventually(
          "another leads",
          () ->
              others.stream()
                  .allMatch(
                      each ->
                          each.log
                              .status()
                              .leader()
                              .filter(it -> !it.equals(leader.name))
                              .isPresent()));

      Node writer = others.getFirst();
      writer.log.append(Notebook.record("large", 30_000));
      Cluster.eventually(
          "a large record applies", () -> writer.notebook.labels().contains("large"));
    }
  }
}
