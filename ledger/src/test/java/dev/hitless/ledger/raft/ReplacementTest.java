package dev.hitless.ledger.raft;

import static dev.hitless.ledger.raft.Cluster.eventually;
import static dev.hitless.ledger.raft.Cluster.staysTrue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.gate.StartPhase;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three voters and the listener d survive what three voters do. No list of members is updated. */
class ReplacementTest {
  private static final List<String> FOUNDERS = List.of("a", "b", "c");

  @TempDir Path root;

  @Test
  void thereAreNeverFewerVotersThanBefore() throws Exception {
    try (var cluster = withAListener()) {
      Node leader = replaceC(cluster);

      RaftLog log = leader.log.raftAssembly.raft.division().getRaftLog();
      for (long index = 0; index < log.getNextIndex(); index++) {
        LogEntryProto entry = log.get(index);
        if (entry.hasConfigurationEntry()) {
          assertThat(entry.getConfigurationEntry().getPeersList()).hasSize(3);
        }
      }
      cluster.nodes().forEach(Node::read);
      cluster.crash("a");
      cluster.node("d").commit("with b and d");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "b", "bd"})
  void aColdStartDoesNotWaitForTheVoterThatWasReplaced(String emptied) throws Exception {
    try (var cluster = withAListener()) {
      replaceC(cluster).commit("after");

      losePower(cluster);
      for (String name : List.of("a", "b", "d")) {
        if (emptied.contains(name)) {
          cluster.emptyDisk(name);
        }
        cluster.start(name);
      }

      assertThat(cluster.node("b").read()).contains("after");
    }
  }

  @Test
  void norForAListener() throws Exception {
    try (var cluster = withAListener()) {
      cluster.node("a").commit("before");

      losePower(cluster);

      assertThat(cluster.startAll().node("b").read()).contains("before");
    }
  }

  @Test
  void unlessTheMachinesKnowThatItHasBecomeAVoterSinceTheseDisks() throws Exception {
    try (var cluster = withAListener()) {
      losePower(cluster);
      for (String name : FOUNDERS) {
        cluster.copyDisk(name);
      }
      cluster.start("d");
      replaceC(cluster.startAll()).commit("after");
      losePower(cluster);
      for (String name : FOUNDERS) {
        cluster.rollBackDisk(name);
        cluster.start(name);
      }

      Node old = cluster.node("c");
      eventually(
          "they have met",
          () -> old.phase() != StartPhase.SHUT || old.log.status().waitingFor().startsWith("d:"));
      staysTrue("they wait", () -> old.phase() == StartPhase.SHUT);
      cluster.start("d");
      assertThat(cluster.node("b").read()).contains("after");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void entriesThatOnlyTheListenerHasAreFetchedFromIt(int emptied) throws Exception {
    try (var cluster = withAListener()) {
      cluster.nodes().forEach(Node::read);
      cluster.crash("c");
      cluster.node("d").commit("without c");
      losePower(cluster);
      cluster.rebootOnItsSystemDisk("c");
      cluster.emptyDisk("a");
      cluster.emptyDisk("b");
      if (emptied == 1) {
        cluster.copyDisk("c");
        Cluster.copyTree(root.resolve("c-old"), cluster.disk("b"));
      }

      cluster.start("d");

      assertThat(cluster.startAll().node("a").read()).contains("without c");
    }
  }

  private Cluster withAListener() throws LogFailure {
    var cluster = new Cluster(root, "a", "b", "c").startAll();
    cluster.start("d");
    cluster.node("a").log.add(cluster.newcomer("d"), false).join();
    return cluster;
  }

  /** Returns a member that has seen it done. A leader that changes meanwhile may unlist d. */
  private static Node replaceC(Cluster cluster) {
    cluster.nodes().forEach(Node::read);
    cluster.crash("c");
    Node a = cluster.node("a");
    eventually(
        "d has replaced c",
        () -> {
          a.log
              .add(cluster.newcomer("d"), false)
              .thenCompose(_ -> cluster.leader().log.replaceAsLeader("c", cluster.newcomer("d"), 0))
              .exceptionally(_ -> null)
              .join();
          a.read();
          return MemberList.names(a.log.status().voters()).equals(List.of("a", "b", "d"));
        });
    return a;
  }

  private static void losePower(Cluster cluster) throws Exception {
    List<Node> running = cluster.nodes();
    running.forEach(Node::read);
    running.forEach(node -> cluster.crash(node.name));
    for (Node node : running) {
      cluster.rebootOnItsSystemDisk(node.name);
    }
  }
}
