package dev.hitless.ledger.raft;

import static dev.hitless.ledger.raft.Cluster.eventually;
import static dev.hitless.ledger.raft.Cluster.staysTrue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.gate.StartPhase;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoundingTest {
  private static final List<String> THREE = List.of("a", "b", "c");

  @TempDir Path root;

  @Test
  void emptyFoldersWaitUntilOneMemberIsTold() throws Exception {
    try (var cluster = untold("a", "b", "c")) {
      start(cluster, THREE);
      awaitAllAskForTheOrder(cluster);

      eventually("b is told", () -> cluster.node("b").log.found() == FoundingState.POSSIBLE);
      cluster.node("a").awaitCaughtUp().commit("first");

      assertThat(cluster.node("a").log.found()).isEqualTo(FoundingState.LEDGER_EXISTS);
      assertThat(cluster.node("c").read()).contains("first");
    }
  }

  @Test
  void soDoesALoneController() throws Exception {
    try (var cluster = untold("a")) {
      cluster.start("a");
      awaitAllAskForTheOrder(cluster);
    }
  }

  @Test
  void rebuiltMachinesFoundNothingEvenByForce() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      cluster.leader().commit("acknowledged");
      for (String name : THREE) {
        cluster.crash(name);
        cluster.reboot(name);
        cluster.emptyDisk(name);
      }
      start(cluster, THREE);
      cluster.nodes().forEach(node -> node.log.overrideGate());

      awaitAllAskForTheOrder(cluster);
    }
  }

  @Test
  void anOrderIsNotTakenWhileAMemberIsSilentOrHoldsALedger() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      cluster.node("c").commit("acknowledged");
      THREE.forEach(cluster::stop);
      cluster.emptyDisk("a");
      cluster.emptyDisk("b");
      start(cluster, List.of("a", "b"));
      cluster.nodes().forEach(node -> node.log.overrideGate());
      Node told = cluster.node("a");
      eventually("a misses c", () -> told.log.status().waitingFor().startsWith("c: no member"));

      staysTrue("it is refused", () -> told.log.found() == FoundingState.INCOMPLETE);
      assertThat(cluster.nodes()).allMatch(node -> node.phase() == StartPhase.SHUT);

      cluster.start("c");
      eventually("a hears c", () -> told.log.found() == FoundingState.LEDGER_EXISTS);
      assertThat(told.read()).contains("acknowledged");
    }
  }

  @Test
  void foundersWithDifferentListsAreRefused() throws Exception {
    try (var cluster = untold("a", "b", "c")) {
      start(cluster, List.of("a", "b"));
      cluster.start("c", List.of("a", "c"), false);
      Node told = cluster.node("a");

      eventually("it is refused", () -> told.log.found() == FoundingState.LISTS_DIFFER);
      eventually("it says why", () -> told.log.status().waitingFor().contains("c has [a, c]"));
      staysTrue("all wait", () -> allAreShut(cluster));
    }
  }

  private Cluster untold(String... founders) {
    var cluster = new Cluster(root, founders);
    cluster.isNew = false;
    return cluster;
  }

  private static void start(Cluster cluster, List<String> names) throws LogFailure {
    for (String name : names) {
      cluster.start(name);
    }
  }

  private static void awaitAllAskForTheOrder(Cluster cluster) throws Exception {
    for (Node node : cluster.nodes()) {
      eventually(
          node.name + " says what it waits for",
          () -> node.log.status().waitingFor().equals(Founding.THE_ORDER));
    }
    staysTrue("all wait", () -> allAreShut(cluster));
  }

  private static boolean allAreShut(Cluster cluster) {
    return cluster.nodes().stream().allMatch(node -> node.phase() == StartPhase.SHUT);
  }
}
