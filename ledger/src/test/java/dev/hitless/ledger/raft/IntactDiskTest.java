package dev.hitless.ledger.raft;

import static dev.hitless.ledger.raft.Cluster.eventually;
import static dev.hitless.ledger.raft.Cluster.staysTrue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.hitless.knownbug.KnownBug;
import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.gate.Promises;
import dev.hitless.ledger.gate.StartPhase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts on a machine that stays up, while one member of three is gone. */
class IntactDiskTest {
  private Cluster cluster;
  private String leader;
  private String second;
  private String third;

  @BeforeEach
  void start(@TempDir Path root) throws LogFailure {
    cluster = new Cluster(root, "a", "b", "c");
    cluster.tuning = Cluster.FORGETFUL;
    leader = cluster.startAll().leader().name;
    List<Node> others = cluster.others(cluster.node(leader));
    second = others.get(0).name;
    third = others.get(1).name;
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void theTwoThatAreLeftRestartInTurnOrTogetherHoweverTheyEnded() throws Exception {
    cluster.crash(third);
    cluster.node(leader).commit("first");
    cluster.stop(second);
    cluster.start(second).commit("second");
    cluster.crash(leader);
    cluster.start(leader).commit("third");
    cluster.crash(leader);
    cluster.stop(second);
    cluster.start(second);
    // A start that gets nowhere doesn't use up the proof.
    cluster.crash(second);
    cluster.start(second);

    assertThat(cluster.start(leader).read()).containsExactly("first", "second", "third");
    assertThat(cluster.nodes()).noneMatch(node -> node.log.wasStartedByForce());
    assertThat(cluster.start(third).read()).hasSize(3);
  }

  @Test
  void aStartIsUnprovenOnlyIfMostVotersHaveRebooted() throws Exception {
    cluster.node(leader).commit("first");
    List.of(leader, second, third).forEach(cluster::crash);
    cluster.reboot(third);
    assertThat(unprovenStartsAfterStarting(leader, second, third)).containsOnly(0);

    cluster.node(leader).commit("second");
    List.of(leader, second, third).forEach(cluster::crash);
    cluster.reboot(second);
    cluster.reboot(third);
    assertThat(unprovenStartsAfterStarting(leader, second, third)).doesNotContain(0);
  }

  /** That one may have missed the commits that the others' disks have lost. */
  @Test
  void soItIsIfTheThirdHasRunAllAlong() throws Exception {
    cluster.node(leader).commit("first");
    for (String name : List.of(second, third)) {
      cluster.crash(name);
      cluster.reboot(name);
    }

    assertThat(unprovenStartsAfterStarting(second, third)).hasSize(3).doesNotContain(0);
  }

  private List<Integer> unprovenStartsAfterStarting(String... names) throws Exception {
    for (String name : names) {
      cluster.start(name);
    }
    cluster.nodes().forEach(Node::read);
    return cluster.nodes().stream().map(node -> node.notebook.unprovenStarts()).toList();
  }

  @Test
  void onceTheLostMemberIsRemovedARebootNeedsNoForceEither() throws Exception {
    cluster.crash(third);
    cluster.node(leader).commit("first");
    cluster.leader().log.remove(third).join();
    cluster.stop(second);
    cluster.reboot(second);

    assertThat(cluster.start(second).read()).containsExactly("first");
  }

  @Test
  void aRebootBesideTheLostMemberNeedsNoForce() throws Exception {
    cluster.crash(third);
    cluster.node(leader).commit("first");
    cluster.stop(second);
    cluster.reboot(second);

    assertNeedsNoForce(cluster.start(second));
  }

  private static void assertNeedsNoForce(Node rebooted) {
    Throwable waiting =
        catchThrowable(
            () ->
                await()
                    .atMost(Duration.ofSeconds(3))
                    .until(() -> rebooted.phase() != StartPhase.SHUT));

    KnownBug.shows(
        "K38", "ConditionTimeout", () -> assertThat(waiting).as("its wait at the gate").isNull());
  }

  @Test
  void aMemberThatWasRefilledByASnapshotRestartsUnaidedToo() throws Exception {
    cluster.crash(second);
    cluster.emptyDisk(second);
    Cluster.outrunTheLog(cluster.nodes());
    cluster.start(second).awaitCaughtUp().commit("last");
    cluster.crash(second);
    cluster.crash(third);

    assertThat(cluster.start(second).read()).endsWith("last");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVolumeThatLacksOneCommitWaitsHoweverOftenItStarts(boolean led) throws Exception {
    cluster.node(third).read();
    cluster.crash(third);
    cluster.node(leader).commit("early");
    cluster.stop(second);
    cluster.copyDisk(second);
    cluster.start(second).awaitCaughtUp();
    if (cluster.leader().name.equals(second) != led) {
      cluster.leader().log.handOverLeadership().join();
    }
    cluster.leader().commit("acknowledged");
    cluster.crash(second);
    cluster.crash(leader);
    cluster.rollBackVolume(second);
    cluster.start(third);

    for (int start = 0; start < 2; start++) {
      Node old = cluster.start(second);
      staysTrue("it waits", () -> old.phase() == StartPhase.SHUT);
      cluster.stop(second);
    }

    assertThat(cluster.start(leader).read()).containsExactly("early", "acknowledged");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProofIsVoidOnceItsMemberHasRunOnAnotherMachine(boolean witnessRestarts) throws Exception {
    Node returned = moveAndReturn(witnessRestarts);

    eventually(
        "it has heard the witness",
        () ->
            returned.phase() != StartPhase.SHUT
                || !returned.log.raftAssembly.localMemberState.gate().intact());
    staysTrue("it waits", () -> returned.phase() == StartPhase.SHUT);
    assertThat(cluster.start(leader).read()).containsExactly("early", "acknowledged");
  }

  private Node moveAndReturn(boolean witnessRestarts) throws Exception {
    cluster.node(second).commit("early");
    cluster.stop(second);
    Promises proof = memoryOf(second).read(System.currentTimeMillis()).orElseThrow();
    var note = cluster.memberMemoryOf(second).read();
    Path disk = cluster.disk(second);
    Path firstDisk = Files.move(disk, disk.resolveSibling("first-machine"));
    Files.delete(cluster.memberMemoryOf(second).file());
    cluster.start(second).awaitCaughtUp();
    cluster.node(third).read();
    cluster.isolate(third);
    cluster.node(second).commit("acknowledged");
    cluster.crash(second);
    cluster.crash(leader);
    if (witnessRestarts) {
      cluster.crash(third);
      cluster.start(third);
    }
    cluster.heal();

    cluster.emptyDisk(second);
    Files.move(firstDisk, disk);
    memoryOf(second).write(proof, System.currentTimeMillis());
    cluster.memberMemoryOf(second).write(note);
    return cluster.start(second);
  }

  @Test
  void aCommitIsInTheMemoryOfBothBeforeAnybodyLearnsOfIt() throws Exception {
    cluster.crash(third);
    List<PromiseMemory> memories = List.of(memoryOf(leader), memoryOf(second));
    Node reader = cluster.node(leader);
    for (int round = 0; round < 50; round++) {
      long before = reader.log.status().commitIndex();
      reader.read();

      for (PromiseMemory memory : memories) {
        assertThat(memory.read(System.currentTimeMillis()).orElseThrow().entry().index())
            .isGreaterThan(before);
      }
    }
  }

  @Test
  void aProofExpiresAndEndsWhenItsMemberOrItsFolderIsUsedWithAnother() throws Exception {
    cluster.crash(second);
    cluster.crash(third);
    var promises = new Promises(3, new LogPosition(2, 7));
    long nowMs = System.currentTimeMillis();

    memoryOf(second).write(promises, nowMs);
    assertThat(memoryOf(second).read(nowMs)).contains(promises);
    assertThat(memoryOf(second).read(nowMs + PromiseMemory.LIFETIME.toMillis())).isEmpty();
    cluster.memoryOf(second, third);
    assertThat(memoryOf(second).read(nowMs)).isEmpty();

    memoryOf(second).write(promises, nowMs);
    cluster.memoryOf(third, second);
    assertThat(memoryOf(second).read(nowMs)).isEmpty();
  }

  private PromiseMemory memoryOf(String name) throws IOException {
    return cluster.memoryOf(name, name);
  }
}
