package dev.hitless.ledger.raft;

import static dev.hitless.ledger.raft.Cluster.eventually;
import static dev.hitless.ledger.raft.Cluster.staysTrue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.gate.MemberReport;
import dev.hitless.ledger.gate.StartGate;
import dev.hitless.ledger.gate.StartPhase;
import dev.hitless.ledger.gate.Terms;
import dev.hitless.ledger.gate.Voters;
import dev.hitless.wire.replication.RollCallAnswer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A history that replaces a lost one shares no term with it, so that Raft tells the two apart. */
class LostHistoryTest {
  private static final List<String> ALL = List.of("a", "b", "c");

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVoterThatMissedAStartFromOldDisksDoesNotKeepAnotherHistory(boolean forced)
      throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      cluster.node("a").commit("early");
      cluster.nodes().forEach(Node::read);
      ALL.forEach(cluster::crash);
      for (String name : ALL) {
        cluster.copyDisk(name);
      }
      long lostTerm = commit(cluster.startAll(), "lost");
      ALL.forEach(cluster::crash);
      Path lost = root.resolve("lost");
      Cluster.copyTree(cluster.disk("c"), lost);
      for (String name : ALL) {
        cluster.rollBackDisk(name);
      }

      cluster.start("a");
      cluster.start("b");
      if (forced) {
        cluster.nodes().forEach(node -> node.log.overrideGate());
      } else {
        cluster.start("c");
      }
      assertThat(commit(cluster, "new")).isGreaterThan(lostTerm);
      if (!forced) {
        cluster.crash("c");
      }

      requireStoppedOrPutRight(cluster, lost);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVoterThatMissedAForcedStartKeepsACopyOfWhatOnlyItHad(boolean bySnapshot) throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c")) {
      cluster.tuning = Cluster.FORGETFUL;
      commit(cluster.startAll(), "early");
      cluster.crash("b");
      commit(cluster, "lost");
      List.of("a", "c").forEach(cluster::crash);
      cluster.emptyDisk("a");
      cluster.start("b").log.overrideGate();
      cluster.start("a").log.overrideGate();
      commit(cluster, "new");
      if (bySnapshot) {
        Cluster.outrunTheLog(cluster.nodes());
      }

      assertThat(cluster.start("c").read()).contains("new").doesNotContain("lost");

      ALL.forEach(cluster::crash);
      List<Path> copies =
          Folders.list(cluster.disk("c")).stream()
              .filter(each -> each.getFileName().toString().startsWith("replaced-"))
              .toList();
      assertThat(copies).hasSize(1);
      Path copy = Files.move(copies.getFirst(), root.resolve("copy"));
      for (String name : ALL) {
        cluster.emptyDisk(name);
      }
      Files.move(copy, cluster.disk("c"));
      assertThat(cluster.startAll().node("a").read()).containsExactly("early", "lost");
    }
  }

  /** A link to nothing is listed and can't be read, like a draft that has just been renamed. */
  @Test
  void aDraftThatVanishesDoesNotStopTheCopyOfAReplacedHistory() throws Exception {
    try (var cluster = new Cluster(root, "a").startAll()) {
      ReplacedHistory replaced = cluster.node("a").log.raftAssembly.replaced;
      Path log = RatisSettings.logFolder(replaced.settings());
      Files.createSymbolicLink(log.resolve("draft.tmp"), root.resolve("nothing"));

      replaced.beforeInstalling(TermIndex.valueOf(Terms.firstOfNextEra(1), 100));

      assertThat(cluster.disk("a")).isDirectoryContaining("glob:**/replaced-*");
    }
  }

  @Test
  void aForcedStartThatFoundNoMajorityLetsNoEmptyDiskStartTheClusterLater() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      cluster.crash("b");
      commit(cluster, "kept");
      List.of("a", "c").forEach(cluster::crash);
      LocalMemberState forced = cluster.start("b").log.raftAssembly.localMemberState;
      forced.overrideFor(Duration.ofMillis(100));
      eventually("the force has lapsed", () -> !forced.gate().overridden());

      cluster.emptyDisk("a");
      cluster.start("a");
      eventually("b has heard a", () -> forced.gate().waitingFor().startsWith("c:"));

      assertThat(cluster.start("c").read()).contains("kept");
    }
  }

  @Test
  void itLapsesAtAVoterThatWasCatchingUpToo() {
    var localMemberState = new LocalMemberState("c", Duration.ofMillis(10), () -> true);
    localMemberState.updateGate(
        gate -> new StartGate("c", StartPhase.CATCHING_UP, 1, gate.bestLog(), false, false, ""));

    localMemberState.overrideFor(Duration.ofMillis(100));

    eventually("the force has lapsed", () -> !localMemberState.gate().overridden());
  }

  @Test
  void aColdStartSkipsTermsThoughTheClockIsBehindThem() {
    long term = 1_800_000_000_000L;
    long first = Terms.skippedPast(term - 3_600_000, term);

    assertThat(Terms.haveASkipBetween(term, first)).isTrue();
    assertThat(Terms.skippedPast(term - 3_595_000, term)).isNotEqualTo(first);
  }

  @Test
  void soDoesTheGateOfAMemberWhoseTermsAreAheadOfItsClock() {
    long term = System.currentTimeMillis() + 3_600_000;
    var voters = new Voters(Set.copyOf(ALL), Set.of());
    var log = new LogPosition(term, 7);
    List<MemberReport> roll =
        ALL.stream()
            .map(
                name ->
                    new MemberReport(name, StartPhase.SHUT, term, false, log, voters, false, false))
            .toList();
    var localMemberState = new LocalMemberState("a", Duration.ofMillis(10), () -> true);

    localMemberState.onRollCall(roll.getFirst(), roll.subList(1, 3), true);

    assertThat(localMemberState.gate().phase()).isEqualTo(StartPhase.COLD_START);
    assertThat(Terms.haveASkipBetween(term, localMemberState.gate().termFloor())).isTrue();
  }

  @Test
  void eachRestoreOfOneBackupHasTermsOfItsOwn() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      Path backup = root.resolve("backup");
      cluster.node("a").commit("early");
      cluster.node("a").log.backUp(backup).join();
      long lostTerm = commit(cluster, "lost");
      restore(cluster, backup);
      long firstTerm = commit(cluster, "lost too");
      assertThat(firstTerm).isGreaterThan(lostTerm);
      cluster.crash("c");
      Path lost = root.resolve("lost");
      Cluster.copyTree(cluster.disk("c"), lost);

      restore(cluster, backup);
      assertThat(commit(cluster, "new")).isGreaterThan(firstTerm);
      cluster.crash("c");

      requireStoppedOrPutRight(cluster, lost);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneMemberThatIsFilledFromABackupDoesNotOverruleTheOthers(boolean cold) throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      Path backup = root.resolve("backup");
      cluster.node("a").commit("early");
      cluster.node("a").log.backUp(backup).join();
      commit(cluster, "kept");
      List<String> away = cold ? ALL : List.of("c");
      away.forEach(cluster::crash);
      cluster.emptyDisk("c");
      ReplicatedLog.seed(backup, cluster.disk("c"), _ -> {});
      for (String name : away) {
        cluster.start(name);
      }

      LocalMemberState restored = cluster.node("c").log.raftAssembly.localMemberState;
      eventually(
          "c has heard both",
          () ->
              restored.gate().phase() != StartPhase.SHUT
                  || restored.gate().waitingFor().startsWith("a, b to be restored"));
      assertThat(restored.gate().phase()).isEqualTo(StartPhase.SHUT);

      cluster.crash("c");
      cluster.emptyDisk("c");
      assertThat(cluster.start("c").awaitCaughtUp().read()).containsExactly("early", "kept");
    }
  }

  /** A backup names no voters, so its holder's list stands in. Here that lacks the dead c. */
  @Test
  void theListOfALoneBackupIsNotTakenForTheVoters() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      Path backup = root.resolve("backup");
      commit(cluster, "early");
      cluster.node("a").log.backUp(backup).join();
      cluster.crash("a");
      cluster.copyDisk("a");
      cluster.start("a").awaitCaughtUp();
      cluster.crash("b");
      commit(cluster, "kept");
      List.of("a", "c").forEach(cluster::crash);
      cluster.rollBackDisk("a");

      ReplicatedLog.seed(backup, cluster.disk("d"), _ -> {});
      cluster.start("d", List.of("a", "b", "d"), false);
      cluster.laterMembers = List.of("d");
      List<Node> behind = List.of(cluster.start("a"), cluster.start("b"));
      for (Node node : behind) {
        eventually("d is heard", () -> node.log.status().waitingFor().contains("backup"));
      }
      cluster.crash("d");
      cluster.emptyDisk("d");
      cluster.start("d");

      staysTrue(
          "they wait", () -> behind.stream().allMatch(node -> node.phase() == StartPhase.SHUT));
      assertThat(cluster.start("c").awaitCaughtUp().read()).containsExactly("early", "kept");
    }
  }

  @Test
  void aLoneBackupDoesNotHideThatThereAreTwoHistories() {
    var newer =
        RollCallAnswer.newBuilder()
            .setPhase(RollCallAnswer.GatePhase.SHUT)
            .setLastTerm(2)
            .setLastIndex(9);
    ALL.forEach(name -> newer.addVotersBuilder().setName(name));
    var wrong = newer.clone().setName("c").setLastTerm(5_000);
    wrong.addTermsBuilder().setTerm(5_000).setFirstIndex(6);
    var backup = newer.clone().setName("d").setLastTerm(Terms.firstOfNextEra(2));

    assertThat(
            ForkDetector.among(
                List.of(
                    newer.setName("a").build(),
                    newer.setName("b").build(),
                    wrong.build(),
                    backup.build())))
        .hasValueSatisfying(why -> assertThat(why).contains("a, b have entries"));
  }

  /** It would be no voter, so empty disks beside it would found a cluster without the backup. */
  @Test
  void aMemberThatIsFilledFromABackupDoesNotStartAsANewcomer() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      Path backup = root.resolve("backup");
      cluster.node("a").log.backUp(backup).join();
      ReplicatedLog.seed(backup, cluster.disk("d"), _ -> {});

      assertThatThrownBy(() -> cluster.start("d")).hasMessageContaining("filled from a backup");
    }
  }

  @Test
  void aNewcomerThatIsFilledFromABackupIsNotAdded() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      Path backup = root.resolve("backup");
      cluster.node("a").log.backUp(backup).join();
      ReplicatedLog.seed(backup, cluster.disk("d"), _ -> {});
      cluster.start("d", ALL, false);

      assertThat(cluster.node("a").log.add(cluster.newcomer("d"), true))
          .failsWithin(Cluster.PATIENCE)
          .withThrowableThat()
          .withMessageContaining("filled from a backup");

      assertThat(cluster.node("a").log.status().listeners()).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void oneDiskOfAWrongStartDoesNotEraseTheNewerDisksOfAMajority(boolean cold, boolean purged)
      throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      commit(cluster, "early");
      ALL.forEach(cluster::crash);
      for (String name : ALL) {
        cluster.copyDisk(name);
      }
      commit(cluster.startAll(), "kept");
      ALL.forEach(cluster::crash);
      for (String name : ALL) {
        Cluster.copyTree(cluster.disk(name), root.resolve("newer-" + name));
        cluster.rollBackDisk(name);
      }
      long keptMs = System.currentTimeMillis();
      eventually("a second passes", () -> System.currentTimeMillis() > keptMs + 1_000);
      cluster.tuning = purged ? Cluster.FORGETFUL : cluster.tuning;
      cluster.startAll();
      for (int entry = 0; entry < 30; entry++) {
        commit(cluster, "wrong");
      }
      if (purged) {
        Cluster.outrunTheLog(cluster.nodes());
      }
      List<String> away = cold ? ALL : List.of("a", "b");
      away.forEach(cluster::crash);
      for (String name : List.of("a", "b")) {
        cluster.emptyDisk(name);
        Cluster.copyTree(root.resolve("newer-" + name), cluster.disk(name));
      }

      for (String name : away) {
        cluster.start(name);
      }
      for (Node node : away.stream().map(cluster::node).toList()) {
        LocalMemberState localMemberState = node.log.raftAssembly.localMemberState;
        eventually(
            node.name + " has heard all",
            () ->
                node.phase() != StartPhase.SHUT
                    || localMemberState.gate().waitingFor().contains("a, b have"));
        assertThat(node.phase()).isEqualTo(StartPhase.SHUT);
      }

      cluster.crash("c");
      cluster.emptyDisk("c");
      assertThat(cluster.start("c").awaitCaughtUp().read()).containsExactly("early", "kept");
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void norDoTheDisksOfAWrongStartEraseTheOnlyNewerOne(boolean othersRun, boolean purged)
      throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      commit(cluster, "early");
      ALL.forEach(cluster::crash);
      for (String name : ALL) {
        cluster.copyDisk(name);
      }
      cluster.startAll().node("a").commit("kept");
      ALL.forEach(cluster::crash);
      Cluster.copyTree(cluster.disk("a"), root.resolve("newer"));
      for (String name : ALL) {
        cluster.rollBackDisk(name);
      }
      long keptMs = System.currentTimeMillis();
      eventually("a second passes", () -> System.currentTimeMillis() > keptMs + 1_000);
      cluster.tuning = purged ? Cluster.FORGETFUL : cluster.tuning;
      commit(cluster.startAll(), "wrong");
      if (purged) {
        Cluster.outrunTheLog(cluster.nodes());
      }
      List<String> away = othersRun ? List.of("a") : ALL;
      away.forEach(cluster::crash);
      cluster.emptyDisk("a");
      Cluster.copyTree(root.resolve("newer"), cluster.disk("a"));
      if (!othersRun) {
        cluster.emptyDisk("b");
      }

      for (String name : away) {
        cluster.start(name);
      }
      for (Node node : away.stream().map(cluster::node).toList()) {
        eventually(
            node.name + " has heard all",
            () -> node.phase() != StartPhase.SHUT || awaitsAChoice(node));
        assertThat(node.phase()).isEqualTo(StartPhase.SHUT);
      }

      List.of("b", "c").forEach(cluster::crash);
      for (String name : List.of("b", "c")) {
        cluster.emptyDisk(name);
        cluster.start(name);
      }
      assertThat(cluster.node("c").read()).containsExactly("early", "kept");
    }
  }

  /** It follows no leader below a term that it has skipped to, and no election would pass that. */
  @Test
  void aNewcomerThatWaitedThroughAForcedStartCanBeAdded() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      cluster.node("a").commit("early");
      ALL.forEach(cluster::crash);
      List<Node> left = List.of(cluster.start("a"), cluster.start("b"));
      left.forEach(node -> node.log.raftAssembly.localMemberState.standAside(Duration.ofHours(1)));
      left.forEach(node -> node.log.overrideGate());
      eventually("both skip", () -> left.stream().allMatch(node -> node.log.wasStartedByForce()));
      long skippedMs = System.currentTimeMillis();
      eventually("the clock outruns the terms", () -> System.currentTimeMillis() > skippedMs + 100);
      Node newcomer = cluster.start("d");
      newcomer.log.overrideGate();
      eventually("d hears of the start", () -> newcomer.phase() == StartPhase.COLD_START);
      left.forEach(node -> node.log.raftAssembly.localMemberState.standAside(Duration.ZERO));
      cluster.node("a").commit("new");

      assertThat(cluster.node("a").log.add(cluster.newcomer("d"), true))
          .succeedsWithin(Cluster.PATIENCE);

      assertThat(newcomer.read()).contains("new");
    }
  }

  @Test
  void onlyAStartOfAllMembersFromTheirDisksIsCold() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      cluster.crash("c");
      assertThat(cluster.start("c").awaitCaughtUp().log.wasStartedCold()).isFalse();

      ALL.forEach(cluster::crash);

      assertThat(cluster.startAll().nodes()).anyMatch(node -> node.log.wasStartedCold());
    }
  }

  private static void restore(Cluster cluster, Path backup) throws Exception {
    cluster.nodes().forEach(node -> cluster.crash(node.name));
    for (String name : ALL) {
      cluster.emptyDisk(name);
      ReplicatedLog.seed(backup, cluster.disk(name), _ -> {});
    }
    cluster.startAll();
  }

  /** Returns the term of the last entry, once all have the record. */
  private static long commit(Cluster cluster, String label) {
    cluster.node("a").commit(label);
    cluster.nodes().forEach(Node::read);
    return cluster.node("a").log.raftAssembly.raft.lastPosition().term();
  }

  private static boolean awaitsAChoice(Node node) {
    return node.log.status().waitingFor().contains("a choice between two histories");
  }

  private static void requireStoppedOrPutRight(Cluster cluster, Path lostDisk)
      throws IOException, LogFailure {
    cluster.emptyDisk("c");
    Cluster.copyTree(lostDisk, cluster.disk("c"));
    // The new log grows past the end of the lost one.
    for (int entry = 0; entry < 20; entry++) {
      cluster.node("a").read();
    }
    Node returned = cluster.start("c");
    eventually(
        "c serves, stops or waits",
        () -> returned.notebook.caughtUp || returned.failure.isDone() || awaitsAChoice(returned));
    if (awaitsAChoice(returned)) {
      assertThat(returned.phase()).isEqualTo(StartPhase.SHUT);
    } else if (returned.failure.isDone()) {
      assertThat(returned.awaitFailure()).contains("holds commits that the cluster has lost");
    } else {
      assertThat(returned.read()).containsExactly("early", "new");
    }
  }
}
