package dev.hitless.ledger.raft;

import static dev.hitless.ledger.raft.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import dev.hitless.ledger.gate.StartPhase;
import dev.hitless.wire.replication.RoleChange;
import dev.hitless.wire.replication.RoleChange.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipTest {
  @TempDir Path root;

  @Test
  void handoversLoseNoRecord() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      Node writer = cluster.node("a");
      for (int round = 0; round < 3; round++) {
        Node leader = cluster.leader();
        var handover = leader.log.handOverLeadership();
        IntStream.range(0, 500).forEach(number -> writer.append(leader.name + number));
        handover.join();
      }
      writer.commit("last");

      assertThat(cluster.node("b").read()).hasSize(1501);
    }
  }

  @Test
  void aLeaderThatIsNotAtWorkYieldsToTheMemberThatIs() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      Node working = cluster.others(cluster.leader()).getLast();

      cluster.others(working).forEach(node -> node.notebook.atWork = false);

      eventually("it leads", working.log.raftAssembly.raft::leads);
    }
  }

  @Test
  void aDeadLeaderIsSucceededWithNoTimeOutButASilentOneIsNot() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      Node first = cluster.leader();
      cluster.others(first).forEach(each -> each.log.tolerateSilence(Duration.ofMinutes(30)));
      for (Node follower : cluster.others(first)) {
        follower.holdElectionTimer();
      }
      Node survivor = cluster.others(first).getFirst();
      long term = survivor.log.raftAssembly.raft.term();

      cluster.isolate(first.name);
      Cluster.staysTrue("nobody stands", () -> survivor.log.raftAssembly.raft.term() == term);
      cluster.crash(first.name);
      cluster.heal();

      survivor.commit("after");
    }
  }

  @Test
  void aSilentLeaderIsSucceededWithoutWaitingForRatissTimer() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      Node first = cluster.leader();
      for (Node follower : cluster.others(first)) {
        follower.holdElectionTimer();
      }

      cluster.isolate(first.name);

      cluster.others(first).getFirst().commit("after");
    }
  }

  @Test
  void aHandoverWithNobodyToTakeOverIsRefused() throws Exception {
    try (var cluster = new Cluster(root, "a").startAll()) {
      assertThatThrownBy(() -> cluster.node("a").log.handOverLeadership().join())
          .hasCauseInstanceOf(MembershipRefused.class)
          .hasMessageContaining("no other voter");
    }
  }

  @Test
  void aNewcomerThatMissedItsPromotionVotesForThoseWhoNeedIt() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      Node leader = cluster.leader();
      Node follower = cluster.others(leader).getFirst();
      String dead = cluster.others(leader).getLast().name;
      Node newcomer = cluster.start("d");
      leader.log.add(cluster.newcomer("d"), false).join();
      cluster.crash(dead);

      Relay toNewcomer = cluster.relay("d", "d");
      LocalRaft raft = leader.log.raftAssembly.raft;
      var promotion = leader.log.add(cluster.newcomer("d"), true);
      // The leader takes up the new members before it sends them to anybody.
      while (raft.voters().size() < 4 && !promotion.isDone()) {
        Thread.onSpinWait();
      }
      toNewcomer.setCut(true);
      eventually("the leader steps down", () -> !raft.leads());
      toNewcomer.setCut(false);

      follower.commit("after");
      assertThat(newcomer.read()).contains("after");
      eventually(
          "it is a voter",
          () ->
              newcomer.log.raftAssembly.raft.division().getInfo().isFollower()
                  || newcomer.log.raftAssembly.raft.leads());
    }
  }

  @Test
  void aPromotionThatWasBrokenOffBetweenItsStepsIsFinishedByAddingAgain() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      cluster.start("d");
      cluster.node("a").log.add(cluster.newcomer("d"), false).join();
      cluster.node("d").commit("before");
      String leader =
          await()
              .atMost(Cluster.PATIENCE)
              .ignoreExceptions()
              .until(() -> takeTheFirstStepOfAPromotion(cluster), _ -> true);
      cluster.crash(leader);
      cluster.start(leader).commit("between");

      cluster.node(leader).log.add(cluster.newcomer("d"), true).join();

      assertThat(cluster.node("d").read()).containsExactly("before", "between");
      assertThat(cluster.leader().log.raftAssembly.raft.voters()).hasSize(4);
    }
  }

  private static String takeTheFirstStepOfAPromotion(Cluster cluster) {
    LocalRaft raft = cluster.leader().log.raftAssembly.raft;
    MemberList now = raft.roster();
    now.find("d")
        .ifPresent(d -> raft.changeMembers(now, now.with(d, Role.NONE), raft.removals()).join());
    return raft.name();
  }

  @Test
  void aDeadVoterIsReplacedByANewcomerThatThenCounts() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c")) {
      cluster.tuning = Cluster.FORGETFUL;
      cluster.startAll().crash("c");
      Cluster.outrunTheLog(cluster.nodes());
      Node newcomer = cluster.start("d");

      cluster.node("a").log.add(cluster.newcomer("d"), true).join();
      cluster.node("b").log.remove("c").join();
      Node leader = cluster.leader();
      cluster.crash(leader == newcomer ? "a" : leader.name);

      newcomer.commit("with the newcomer's vote");
      assertThat(MemberList.names(newcomer.log.status().voters())).containsExactly("a", "b", "d");
    }
  }

  @Test
  void aMemberThatHasMovedSinceItWasAddedIsDialledWhereTheOperatorSays() throws Exception {
    try (var cluster = new Cluster(root, "a").startAll()) {
      cluster.start("b");
      cluster.node("a").log.add(cluster.newcomer("b"), true).join();
      cluster.stop("a");
      cluster.setCut("b", "b", true); // The address that it was added with.

      cluster.laterMembers = List.of("b");
      cluster.moved = List.of("b");

      cluster.start("a").commit("with b's vote");
    }
  }

  @Test
  void aListenerFollowsAndRestartsWithoutVoting() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      cluster.start("d");
      cluster.node("a").log.add(cluster.newcomer("d"), false).join();
      cluster.node("d").commit("from the listener");
      cluster.crash("d");
      cluster.emptyDisk("d");

      assertThat(cluster.start("d").read()).containsExactly("from the listener");
      cluster.crash("c");
      eventually(
          "the status shows who answers",
          () ->
              cluster.node("d").log.members().join().stream().filter(MemberStatus::caughtUp).count()
                  == 3);
      assertThat(cluster.node("d").log.members().join())
          .extracting(status -> status.member().details(), MemberStatus::voter)
          .containsExactly(
              tuple("details of a", true),
              tuple("details of b", true),
              tuple("details of c", true),
              tuple("details of d", false));
    }
  }

  @Test
  void aNewcomerThatDiesIsGivenUpAmongCommitsAndNoListenerWithIt() throws Exception {
    try (var cluster = new Cluster(root, "a").startAll()) {
      Node leader = cluster.node("a");
      Node listener = cluster.start("b");
      leader.log.add(cluster.newcomer("b"), false).join();
      LocalRaft raft = leader.log.raftAssembly.raft;
      MemberList withDead = raft.roster().with(cluster.newcomer("c"), RoleChange.Role.LISTENER);

      var adding = raft.changeMembers(raft.roster(), withDead, raft.removals());
      eventually(
          "it is given up",
          () -> {
            leader.append("meanwhile");
            return adding.isCompletedExceptionally();
          });

      listener.commit("after");
      leader.log.remove("b").join();
    }
  }

  @Test
  void anAddUnderWayDoesNotUndoARemoval() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      Node asking = cluster.node("a");
      Node newcomer = cluster.start("d");
      eventually("its state is loaded", () -> newcomer.notebook.restores() == 1);
      var loading = new CompletableFuture<Void>();
      newcomer.decider.execute(loading::join);
      CompletableFuture<Void> adding;
      try {
        adding = asking.log.add(cluster.newcomer("d"), true);
        eventually("it has all that it needs to serve", () -> newcomer.phase() == StartPhase.OPEN);
        eventually("it is a listener", () -> !asking.log.status().listeners().isEmpty());
        asking.commit("after the first step");
        eventually(
            "that step is over", () -> asking.log.raftAssembly.raft.outgoingVoters().isEmpty());
        asking.log.remove("d").join();
      } finally {
        loading.complete(null);
      }

      assertThatThrownBy(adding::join).hasMessageContaining("d has just been removed");
      assertThat(MemberList.names(asking.log.raftAssembly.raft.roster().all()))
          .containsExactly("a", "b", "c");
    }
  }

  @Test
  void aRemovalThatWasHeldUpOnItsWayUndoesNoLaterAdd() throws Exception {
    try (var cluster = new Cluster(root, "a").startAll()) {
      Node leader = cluster.leader();
      cluster.start("b");
      leader.log.add(cluster.newcomer("b"), false).join();
      var heldUp =
          RoleChange.newBuilder()
              .setMember(new Member("b", "", "").toWire())
              .setRole(RoleChange.Role.NONE)
              .setKnownRemoval(0)
              .build();
      leader.log.remove("b").join();
      cluster.stop("b");
      cluster.emptyDisk("b");
      cluster.start("b");
      leader.log.add(cluster.newcomer("b"), false).join();

      var answer =
          leader.log.raftAssembly.transport.call(
              "a", RaftRpcs.CHANGE_ROLE, heldUp, Cluster.PATIENCE);

      assertThat(answer.join().getRefusal()).contains("added again");
      assertThat(MemberList.names(leader.log.raftAssembly.raft.roster().all()))
          .containsExactly("a", "b");
    }
  }

  @Test
  void aRemovalThatWouldLoseTheMajorityIsRefused() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      cluster.crash("c");
      cluster.node("a").commit("two are left");

      assertThatThrownBy(() -> cluster.node("a").log.remove("b").join())
          .hasCauseInstanceOf(MembershipRefused.class)
          .hasMessageContaining("the voters would be a, c, with no majority");
      assertThatThrownBy(() -> cluster.node("a").log.remove("nobody").join())
          .hasMessageContaining("nobody is not a member");
    }
  }

  @Test
  void aRemovedLeaderHandsOverFirstAndThenStops() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      Node leader = cluster.leader();
      Node asking = cluster.others(leader).getFirst();

      asking.log.remove(leader.name).join();

      asking.commit("without it");
      assertThat(leader.awaitFailure()).contains("was removed");
    }
  }

  @Test
  void oneMemberGrowsToThree() throws Exception {
    try (var cluster = new Cluster(root, "a").startAll()) {
      cluster.node("a").commit("alone");
      for (String name : List.of("b", "c")) {
        cluster.start(name);
        cluster.node("a").log.add(cluster.newcomer(name), true).join();
      }
      cluster.node("b").read();
      cluster.node("c").read();

      cluster.crash("a");

      assertThat(cluster.node("c").read()).containsExactly("alone");
    }
  }
}
