package dev.hitless.ledger.raft;

import static dev.hitless.ledger.raft.Cluster.eventually;
import static dev.hitless.ledger.raft.Cluster.staysTrue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.ledger.gate.StartPhase;
import dev.hitless.policy.ClusterId;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The start gate in real members. {@link PlainRatisTest} shows what happens without it. */
class OldDiskTest {
  @TempDir Path root;

  /** Leaves all stopped. Only a holds the acknowledged write: c missed it, and b forgot it. */
  private static void loseAllCopiesButOne(Cluster cluster, boolean emptyDisk) throws Exception {
    cluster.startAll().node("a").commit("early");
    cluster.nodes().forEach(Node::read);
    cluster.crash("b");
    cluster.copyDisk("b");
    cluster.start("b").awaitCaughtUp();
    cluster.crash("c");
    cluster.node("a").commit("acknowledged");
    cluster.crash("a");
    cluster.crash("b");
    if (emptyDisk) {
      cluster.emptyDisk("b");
    } else {
      cluster.rollBackDisk("b");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAcknowledgedWriteSurvivesALostDiskWhileItsOtherHolderIsDown(boolean emptyDisk)
      throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c")) {
      loseAllCopiesButOne(cluster, emptyDisk);

      Node b = cluster.start("b");
      Node c = cluster.start("c");
      staysTrue("both wait", () -> b.phase() == StartPhase.SHUT && c.phase() == StartPhase.SHUT);
      eventually("it says for whom", () -> b.log.status().waitingFor().startsWith("a:"));

      for (Node node : cluster.startAll().nodes()) {
        assertThat(node.read()).containsExactly("early", "acknowledged");
      }
    }
  }

  @Test
  void anotherClustersDiskWaitsAtTheGateAndTheOthersGoOn() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c")) {
      found(cluster, new ClusterId(1));
      cluster.node("c").commit("another cluster's");
      List.of("a", "b", "c").forEach(cluster::crash);
      cluster.copyDisk("c");
      for (String name : List.of("a", "b", "c")) {
        cluster.emptyDisk(name);
      }
      cluster.isNew = true;
      found(cluster, new ClusterId(2));
      cluster.crash("c");
      cluster.rollBackDisk("c");

      Node misplaced = cluster.start("c");
      staysTrue("it waits", () -> misplaced.phase() == StartPhase.SHUT);
      cluster.node("a").commit("ours");

      cluster.crash("c");
      cluster.emptyDisk("c");
      assertThat(cluster.start("c").read()).containsExactly("ours");
    }
  }

  @Test
  void aFolderIsLabelledBeforeAnythingThatFollowsTheFoundingIsAnswered() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      for (Node node : cluster.nodes()) {
        node.notebook.cluster = new ClusterId(1);
        node.read();

        assertThat(cluster.disk(node.name).resolve("cluster-" + new ClusterId(1))).exists();
      }
    }
  }

  private static void found(Cluster cluster, ClusterId id) throws LogFailure {
    for (Node node : cluster.startAll().nodes()) {
      node.notebook.cluster = id;
      node.read();
    }
    for (Node node : cluster.nodes()) {
      eventually(
          "it is labelled", () -> node.log.raftAssembly.memberStatusPoll.own().getClusterId() != 0);
    }
  }

  @Test
  void theOverrideGoesOnWithoutAVoterAndLosesWhatOnlyThatHeld() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c")) {
      loseAllCopiesButOne(cluster, false);
      cluster.start("a");
      cluster.start("c");
      cluster.nodes().forEach(node -> node.log.overrideGate());
      assertThat(cluster.node("c").read()).containsExactly("early", "acknowledged");
      cluster.stop("a");
      cluster.crash("c");

      cluster.emptyDisk("c");
      cluster.start("b").log.overrideGate();
      cluster.start("c").log.overrideGate();
      cluster.node("c").commit("afterwards");

      assertThat(cluster.node("b").read()).containsExactly("early", "afterwards");
    }
  }

  @Test
  void aZombieLeaderCannotCommitWithARolledBackFollower() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      Node deposed = cluster.leader();
      String forgetful = cluster.others(deposed).get(0).name;
      Node witness = cluster.others(deposed).get(1);
      cluster.crash(forgetful);
      cluster.copyDisk(forgetful);
      cluster.start(forgetful).awaitCaughtUp();
      cluster.isolate(deposed.name);
      try (var zombie = new Zombie(deposed)) {
        witness.commit("acknowledged");
        cluster.crash(forgetful);
        cluster.rollBackDisk(forgetful);

        // It has forgotten the new term, and can hear only the zombie.
        cluster.setCut(forgetful, witness.name, true);
        cluster.setCut(forgetful, deposed.name, false);
        Node restarted = cluster.start(forgetful);
        staysTrue("it waits", () -> restarted.phase() == StartPhase.SHUT);

        // Now it hears both, which still can't hear each other.
        cluster.setCut(forgetful, witness.name, false);
        assertThat(restarted.read()).containsExactly("acknowledged");
        assertThat(zombie.acknowledged()).isZero();
      }
      cluster.heal();
      assertThat(deposed.read()).containsExactly("acknowledged");
    }
  }

  @Test
  void aFollowerWhoseLogWentBackwardsIsRefilledByTheSameLeader() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      Node leader = cluster.leader();
      String follower = cluster.others(leader).getFirst().name;
      cluster.crash(follower);
      cluster.copyDisk(follower);
      cluster.start(follower).commit("forgotten");

      cluster.crash(follower);
      cluster.rollBackDisk(follower);
      assertThat(cluster.start(follower).awaitCaughtUp().notebook.labels()).contains("forgotten");

      cluster.crash(follower);
      cluster.emptyDisk(follower);
      assertThat(cluster.start(follower).awaitCaughtUp().notebook.labels()).contains("forgotten");
    }
  }

  @Test
  void aRebootWhileAnotherMemberIsSilentRecoversOnceAllAreBack() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      cluster.node("a").commit("before");
      cluster.isolate("b");
      cluster.crash("c");
      cluster.reboot("c");
      Node restarted = cluster.start("c");
      cluster.node("a").append("meanwhile");
      staysTrue("it waits", () -> restarted.phase() == StartPhase.SHUT);

      cluster.heal();

      restarted.commit("after");
      eventually("all is applied", () -> cluster.node("b").notebook.labels().size() == 3);
    }
  }

  @Test
  void twoMembersThatRestartTogetherRecoverBesideTheOneThatStayed() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      Node leader = cluster.leader();
      List<Node> followers = cluster.others(leader);
      leader.commit("before");
      cluster.crash(leader.name);
      cluster.crash(followers.getFirst().name);
      cluster.emptyDisk(leader.name);

      for (Node node : cluster.startAll().nodes()) {
        assertThat(node.read()).containsExactly("before");
      }
    }
  }

  @Test
  void theBestLogLeadsAColdStartEvenIfAllOthersAreEmpty() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      cluster.node("b").commit("kept");
      for (String name : List.of("b", "a", "c")) {
        cluster.stop(name);
      }
      cluster.emptyDisk("a");
      cluster.emptyDisk("c");

      for (Node node : cluster.startAll().nodes()) {
        assertThat(node.read()).containsExactly("kept");
      }
    }
  }

  @Test
  void aDiskFromWhenItWasTheOnlyVoterDoesNotLeadAgain() throws Exception {
    try (var cluster = new Cluster(root, "a").startAll()) {
      cluster.stop("a");
      cluster.copyDisk("a");
      cluster.start("a").awaitCaughtUp();
      for (String name : List.of("b", "c")) {
        cluster.start(name);
        cluster.node("a").log.add(cluster.newcomer(name), true).join();
      }
      cluster.node("b").commit("among three");
      cluster.crash("a");
      cluster.rollBackDisk("a");
      cluster.laterMembers = List.of("b", "c");

      assertThatThrownBy(() -> cluster.start("a")).hasMessageContaining("a is the only voter");
      cluster.emptyDisk("a");
      assertThat(cluster.start("a").read()).containsExactly("among three");
    }
  }
}
