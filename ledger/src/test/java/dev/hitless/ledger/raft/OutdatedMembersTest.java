package dev.hitless.ledger.raft;

import static dev.hitless.ledger.raft.Cluster.eventually;
import static dev.hitless.ledger.raft.Cluster.staysTrue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.gate.StartPhase;
import dev.hitless.trust.Authority;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.wire.replication.RoleChange.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Members whose own list of members is not the cluster's. */
class OutdatedMembersTest {
  @TempDir Path root;

  @Test
  void aRefilledFounderDoesNotElectItselfOnTheFirstPartOfTheLog() throws Exception {
    try (var cluster = new Cluster(root, "a").startAll()) {
      pad(cluster.node("a"));
      add(cluster, "b", true);
      add(cluster, "c", true);
      cluster.node("a").commit("with three");
      cluster.nodes().forEach(Node::read);
      cluster.crash("a");
      cluster.emptyDisk("a");
      cluster.node("b").read();

      cluster.laterMembers = List.of("b", "c");
      cluster.laterMembers.forEach(other -> cluster.relay(other, "a").cutAfter(4_000_000));
      Node founder = cluster.start("a");
      eventually("it has the founding list", () -> voters(founder).equals(List.of("a")));
      cluster.laterMembers.forEach(cluster::crash);

      staysTrue("it doesn't lead", () -> !founder.log.raftAssembly.raft.leads());
      eventually("it waits", () -> founder.log.status().waitingFor().startsWith("b, c"));
      cluster.heal();
      cluster.start("b");
      cluster.start("c");
      assertThat(founder.read()).contains("with three");
    }
  }

  @Test
  void aNameThatReturnsAsAListenerOutlastsTheLeadersSilence() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      pad(cluster.node("a"));
      cluster.node("a").log.remove("c").join();
      cluster.crash("c");
      cluster.emptyDisk("c");
      Node returned = cluster.start("c", List.of("a", "b"), true);
      cluster.node("a").log.add(cluster.newcomer("c"), false).join();

      cluster.relay("c", "c").setCut(true);
      staysTrue("it runs", () -> !returned.failure.isDone());
      cluster.heal();

      returned.commit("after");
    }
  }

  @Test
  void aVoterThatMissedAChangeVotesForTheNewcomer() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      cluster.crash("c");
      add(cluster, "d", true);
      cluster.node("a").log.remove("b").join();
      cluster.crash("b");
      cluster.node("d").commit("without c");
      cluster.crash("a");

      cluster.start("c", List.of("a", "c", "d"), false).log.overrideGate();

      assertThat(cluster.node("c").read()).contains("without c");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "c", "d", "cd"})
  void underTlsAVoterThatMissedAChangeLetsTheNewcomerIn(String restarted) throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c")) {
      useTls(cluster);
      cluster.startAll();
      eventually(
          "c knows the others' certificates",
          () -> cluster.node("c").log.members().join().stream().allMatch(MemberStatus::reachable));
      cluster.isolate("c");
      cluster.relay("d", "c").setCut(true);
      cluster.node("a").commit("c is cut off");
      add(cluster, "d", true);
      cluster.node("a").log.remove("b").join();
      cluster.crash("b");
      cluster.node("d").commit("without c");
      eventually(
          "d has asked a",
          () -> cluster.node("d").log.raftAssembly.memberStatusPoll.ask("a").join().isPresent());
      awaitStoredReference(cluster);
      eventually(
          "c has stored a's certificate",
          () -> new AcquaintanceFile(cluster.disk("c")).stored().containsCertificates("a"));
      cluster.crash("a");
      for (String name : List.of("c", "d")) {
        if (restarted.contains(name)) {
          cluster.crash(name);
          cluster.start(name);
        }
      }

      cluster.relay("d", "c").setCut(false);

      assertThat(cluster.node("c").read()).contains("without c");
    }
  }

  @Test
  void aNewcomerThatRestartsInItsPromotionStillVotes() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      add(cluster, "d", false);
      Node leader = cluster.leader();
      List<Node> others = cluster.others(leader);
      cluster.crash(others.get(1).name);

      // The leader takes up the new members before it sends them to anybody.
      LocalRaft raft = leader.log.raftAssembly.raft;
      var promotion = leader.log.add(cluster.newcomer("d"), true);
      while (raft.voters().size() < 4 && !promotion.isDone()) {
        Thread.onSpinWait();
      }
      cluster.relay("d", "d").setCut(true);
      eventually("the leader steps down", () -> !raft.leads());
      cluster.crash("d");
      cluster.start("d").log.overrideGate();
      cluster.heal();

      others.getFirst().commit("with three voters of four");
    }
  }

  @Test
  void aVoterThatIsBeingRemovedNeverHasTheOnlyLogThatCouldWin() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c", "d").startAll()) {
      Node leader = cluster.leader();
      Node leaving = cluster.others(leader).getFirst();
      List<Node> staying = cluster.others(leader).subList(1, 3);
      leader.log.tolerateSilence(Cluster.PATIENCE);
      staying.forEach(node -> cluster.setCut(leader.name, node.name, true));
      LocalRaft raft = leader.log.raftAssembly.raft;
      MemberList without = raft.roster().with(cluster.newcomer(leaving.name), Role.NONE);
      var _ = raft.changeMembers(raft.roster(), without, raft.removals());

      // Time for the entry to reach whom it can.
      Thread.sleep(500);
      cluster.nodes().forEach(node -> cluster.crash(node.name));
      for (Node node : List.of(leaving, staying.getFirst(), staying.getLast())) {
        cluster.start(node.name).log.overrideGate();
      }

      cluster.node(staying.getFirst().name).commit("with three voters of four");
    }
  }

  /** Under TLS the others take no ballot from it, so no leader tells it in reply to one. */
  @Test
  void aVoterThatMissedItsRemovalStops() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      Node leader = cluster.leader();
      Node removed = cluster.others(leader).getFirst();
      removed.log.raftAssembly.localMemberState.standAside(Cluster.PATIENCE.multipliedBy(2));
      cluster.others(removed).forEach(node -> cluster.relay(node.name, removed.name).setCut(true));

      leader.log.remove(removed.name).join();

      assertThat(removed.awaitFailure()).contains("was removed");
    }
  }

  @Test
  void aLoneVoterRestartsOnceItsListenerHasAnswered() throws Exception {
    try (var cluster = new Cluster(root, "a").startAll()) {
      add(cluster, "b", false);
      cluster.node("a").commit("before");
      cluster.stop("b");
      cluster.stop("a");
      cluster.laterMembers = List.of("b");

      Node voter = cluster.start("a");
      staysTrue("it waits, for b may vote by now", () -> voter.phase() == StartPhase.SHUT);
      cluster.start("b");

      assertThat(voter.read()).contains("before");

      cluster.stop("b");
      cluster.stop("a");
      cluster.start("a").log.overrideGate();
      assertThat(cluster.node("a").read()).contains("before");
      assertThat(cluster.node("a").log.wasStartedByForce()).isTrue();
    }
  }

  @Test
  void disksFromBeforeTheClusterGrewWaitForTheNewerVoters() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      growAndGoBack(cluster);
      requireFoundersToWait(cluster);
    }
  }

  @Test
  void disksThatKnowTheNewerVotersAsListenersWaitForThem() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      add(cluster, "d", false);
      add(cluster, "e", false);
      growAndGoBack(cluster);
      requireFoundersToWait(cluster);
    }
  }

  @Test
  void theyDoSoEvenIfNoListNamesThem() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      add(cluster, "d", false);
      add(cluster, "e", false);
      growAndGoBack(cluster);
      rebootFounders(cluster);
      requireFoundersToWait(cluster, List.of());
    }
  }

  @Test
  void disksThatKnowTheNewerVotersAsRemovedWaitForThem() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      for (String name : List.of("d", "e")) {
        add(cluster, name, false);
        cluster.node("a").read();
        cluster.node("a").log.remove(name).join();
        cluster.crash(name);
        cluster.emptyDisk(name);
      }
      growAndGoBack(cluster);
      requireFoundersToWait(cluster);
    }
  }

  @Test
  void oldDisksWithOldListsLoseNoCommit() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      growAndGoBack(cluster);
      requireFoundersToWait(cluster, List.of());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldListsLoseNoCommitOfAVotersSuccessor(boolean emptied) throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      replaceAVoterAndGoBack(cluster);
      if (emptied) {
        cluster.emptyDisk("a");
        cluster.emptyDisk("c");
      }

      requireToWaitForTheSuccessor(cluster);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoOldDisksWaitForASuccessorThatTheyKnowAsAListenerOrAsRemoved(boolean removed)
      throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      add(cluster, "d", false);
      if (removed) {
        cluster.node("a").read();
        cluster.node("a").log.remove("d").join();
      }
      cluster.crash("d");
      cluster.emptyDisk("d");
      replaceAVoterAndGoBack(cluster);
      rebootFounders(cluster);
      cluster.laterMembers = removed ? List.of("d") : List.of();

      requireToWaitForTheSuccessor(cluster);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSuccessorThatNobodyRemembersIsHeardIfItRuns(boolean tls) throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c")) {
      if (tls) {
        useTls(cluster);
      }
      replaceAVoterAndGoBack(cluster.startAll());
      rebootFounders(cluster);

      cluster.start("d");
      cluster.start("a");
      Node behind = cluster.start("b");
      eventually(
          "b has heard of d",
          () ->
              !behind.log.raftAssembly.memberStatusPoll.peerAuthorizer.referred().isEmpty()
                  || behind.phase() != StartPhase.SHUT);
      cluster.start("c");

      assertThat(behind.read()).contains("after the change");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebootedMachinesOfWhichOnlyTheDataFoldersWentBackWaitForTheNewerVoters(boolean replaced)
      throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      if (replaced) {
        replaceAVoterAndGoBack(cluster);
      } else {
        growAndGoBack(cluster);
      }
      for (String name : List.of("a", "b", "c")) {
        cluster.rebootOnItsSystemDisk(name);
      }

      if (replaced) {
        requireToWaitForTheSuccessor(cluster);
      } else {
        requireFoundersToWait(cluster, List.of());
      }
    }
  }

  @Test
  void emptyVotersFoundNoClusterBesideAListenerThatNoListNames() throws Exception {
    List<String> founders = List.of("a", "b", "c");
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      add(cluster, "d", false);
      cluster.node("d").commit("the only copy");
      cluster.nodes().forEach(Node::read);
      cluster.nodes().forEach(node -> cluster.crash(node.name));
      for (String name : founders) {
        cluster.rebootOnItsSystemDisk(name);
        cluster.emptyDisk(name);
        cluster.start(name);
      }

      for (Node empty : cluster.nodes()) {
        eventually(
            "they have met",
            () ->
                empty.phase() != StartPhase.SHUT
                    || empty.log.status().waitingFor().startsWith("d:"));
        assertThat(empty.phase()).isEqualTo(StartPhase.SHUT);
      }
      cluster.start("d");
      eventually(
          "they say what to do",
          () -> cluster.node("a").log.status().waitingFor().endsWith("The listener is d"));
    }
  }

  @Test
  void rebootedFoundersWithOldDisksAndListsKnowThatTheyMayLackTheCommitsOfSilentVoters()
      throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      growAndGoBack(cluster);
      rebootFounders(cluster);

      requireToBeUnproven(cluster.startAll());
    }
  }

  @Test
  void orThoseOfASilentSuccessorWhichKeepsThemAndSaysSo() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      replaceAVoterAndGoBack(cluster);
      rebootFounders(cluster);

      requireToBeUnproven(cluster.startAll());
      Node successor = cluster.start("d");
      eventually("d says so", () -> successor.log.status().waitingFor().contains("two histories"));
      eventually("b says so", () -> !cluster.node("b").log.alarms().isEmpty());
      cluster.nodes().forEach(node -> cluster.stop(node.name));
      cluster.laterMembers = List.of("d");
      for (String name : List.of("a", "b", "c")) {
        cluster.emptyDisk(name);
        cluster.start(name, List.of("a", "b", "d"), name.equals("c"));
      }
      assertThat(cluster.start("d").read()).contains("after the change");
    }
  }

  @Test
  void aVoterThatMissedARebootVoidsNoLaterProof() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c", "d", "e").startAll()) {
      cluster.nodes().forEach(Node::read);
      cluster.crash("e");
      cluster.crash("a");
      cluster.reboot("a");
      cluster.start("a").awaitCaughtUp().commit("after the reboot");
      List.of("c", "d", "a").forEach(cluster::crash);

      cluster.start("e");

      assertThat(cluster.start("a").read()).contains("after the reboot");
    }
  }

  @Test
  void aColdStartWaitsForNoRemovedMemberOnceTheListsAreUpToDate() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c", "d").startAll()) {
      cluster.node("a").log.remove("c").join();
      cluster.node("a").log.remove("d").join();
      cluster.node("b").commit("with two");
      cluster.nodes().forEach(node -> cluster.crash(node.name));

      cluster.start("a", List.of("a", "b"), false);

      assertThat(cluster.start("b", List.of("a", "b", "c"), false).read()).contains("with two");
    }
  }

  /**
   * Only a has a bad disk, since c is no voter any more. b has missed all, and has its old list.
   */
  @ParameterizedTest
  @CsvSource({"true, true, false", "true, false, true", "false, false, true"})
  void aRemovedVoterDoesNotCompleteAColdStartWithoutItsSuccessor(
      boolean emptied, boolean joins, boolean listed) throws Exception {
    List<String> founders = List.of("a", "b", "c");
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      replaceAVoterWhileAnotherIsDown(cluster);
      for (String name : List.of("a", "c")) {
        cluster.reboot(name);
        if (emptied) {
          cluster.emptyDisk(name);
        } else {
          cluster.rollBackDisk(name);
        }
      }

      cluster.start("a", listed ? List.of("a", "b", "d") : founders, false);
      cluster.start("c", founders, joins);
      Node behind = cluster.start("b");
      eventually(
          "b has heard both",
          () ->
              behind.phase() != StartPhase.SHUT
                  || behind.log.status().waitingFor().startsWith(listed ? "d:" : "c:"));
      staysTrue("b waits", () -> behind.phase() == StartPhase.SHUT);

      cluster.start("d");
      cluster.crash("b");
      assertThat(cluster.start("b", List.of("a", "b", "d"), false).read())
          .contains("after the change");
    }
  }

  /** Makes d and e voters while c is down. Then a and b get their disks from before. */
  private static void growAndGoBack(Cluster cluster) throws Exception {
    cluster.nodes().forEach(Node::read);
    for (String name : List.of("a", "b", "c")) {
      cluster.crash(name);
      cluster.copyDisk(name);
    }
    cluster.startAll().crash("c");
    for (String name : List.of("d", "e")) {
      if (cluster.nodes().stream().noneMatch(node -> node.name.equals(name))) {
        cluster.start(name);
      }
      cluster.node("a").log.add(cluster.newcomer(name), true).join();
    }
    cluster.node("d").commit("with five");
    cluster.nodes().forEach(Node::read);
    cluster.nodes().forEach(node -> cluster.crash(node.name));
    cluster.rollBackDisk("a");
    cluster.rollBackDisk("b");
  }

  private static void requireFoundersToWait(Cluster cluster) throws Exception {
    rebootFounders(cluster);
    requireFoundersToWait(cluster, List.of("d", "e"));
  }

  private static void requireFoundersToWait(Cluster cluster, List<String> alsoListed)
      throws Exception {
    cluster.laterMembers = alsoListed;
    List<Node> founders = List.of(cluster.start("a"), cluster.start("b"), cluster.start("c"));
    eventually("they have met", () -> founders.stream().allMatch(OutdatedMembersTest::hasMetAll));
    staysTrue("they wait", () -> founders.stream().allMatch(n -> n.phase() == StartPhase.SHUT));
    cluster.start("d");
    cluster.start("e");

    assertThat(cluster.node("c").read()).contains("with five");
  }

  private static boolean hasMetAll(Node founder) {
    return founder.phase() != StartPhase.SHUT
        || founder.log.status().waitingFor().startsWith("d, e:");
  }

  private static void add(Cluster cluster, String name, boolean voter) throws LogFailure {
    cluster.start(name);
    cluster.node("a").log.add(cluster.newcomer(name), voter).join();
  }

  /** Enough for a member that copies the log to get it in several batches. */
  private static void pad(Node writer) {
    for (int record = 0; record < 14; record++) {
      writer.log.append(Notebook.record("filler", 900_000));
      writer.read();
    }
  }

  private static List<String> voters(Node node) {
    return MemberList.names(node.log.status().voters());
  }

  private void useTls(Cluster cluster) {
    Path certificates = root.resolve("certificates");
    Authority authority = Authority.in(certificates);
    List.of("a", "b", "c", "d").forEach(name -> authority.issueController(name, List.of()));
    cluster.credentials =
        name -> Optional.of(Credentials.load(certificates, Identity.controller(name)));
  }

  private static void awaitStoredReference(Cluster cluster) {
    eventually(
        "d has stored a's reference",
        () -> new AcquaintanceFile(cluster.disk("d")).stored().containsReferences("a"));
  }

  /** The controllers are then held, and the agents' receipts show what is missing. */
  private static void requireToBeUnproven(Cluster cluster) {
    for (Node node : cluster.nodes()) {
      node.read();
      assertThat(node.notebook.unprovenStarts()).isPositive();
    }
  }

  private static void rebootFounders(Cluster cluster) throws Exception {
    for (String name : List.of("a", "b", "c")) {
      cluster.reboot(name);
    }
  }

  private static void requireToWaitForTheSuccessor(Cluster cluster) throws Exception {
    List<Node> founders = List.of(cluster.start("a"), cluster.start("b"), cluster.start("c"));
    eventually(
        "they have met",
        () ->
            founders.stream()
                .allMatch(
                    n ->
                        n.phase() != StartPhase.SHUT
                            || n.log.status().waitingFor().startsWith("d:")));
    staysTrue("they wait", () -> founders.stream().allMatch(n -> n.phase() == StartPhase.SHUT));
    cluster.start("d");

    assertThat(cluster.node("b").read()).contains("after the change");
  }

  private static void replaceAVoterAndGoBack(Cluster cluster) throws Exception {
    replaceAVoterWhileAnotherIsDown(cluster);
    cluster.rollBackDisk("a");
    cluster.rollBackDisk("c");
  }

  private static void replaceAVoterWhileAnotherIsDown(Cluster cluster) throws Exception {
    cluster.nodes().forEach(Node::read);
    for (String name : List.of("a", "b", "c")) {
      cluster.crash(name);
      cluster.copyDisk(name);
    }
    cluster.startAll().crash("b");
    add(cluster, "d", true);
    cluster.node("a").log.remove("c").join();
    cluster.node("d").commit("after the change");
    awaitStoredReference(cluster);
    cluster.nodes().forEach(node -> cluster.crash(node.name));
  }
}
