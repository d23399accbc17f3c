package dev.hitless.ledger.raft;

import static dev.hitless.ledger.raft.Cluster.eventually;
import static dev.hitless.ledger.raft.Cluster.staysTrue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.gate.StartPhase;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restarts of one member of three while another is gone. A clean stop earns it no trust. */
class CleanStopTest {
  private Cluster cluster;
  private String leader;
  private String second;
  private String third;

  @BeforeEach
  void start(@TempDir Path root) throws LogFailure {
    cluster = new Cluster(root, "a", "b", "c").startAll();
    leader = cluster.leader().name;
    List<Node> others = cluster.others(cluster.node(leader));
    second = others.get(0).name;
    third = others.get(1).name;
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  private void stopCleanly(String name) {
    cluster.node(name).log.handOverLeadership().join();
    cluster.stop(name);
  }

  @Test
  void oneOfTheTwoThatAreLeftWaitsForTheThirdOrForAnOperator() throws Exception {
    cluster.crash(third);
    cluster.node(leader).commit("first");
    stopCleanly(second);
    cluster.emptyDisk(second);

    Node restarted = cluster.start(second);
    staysTrue("it waits", () -> restarted.phase() == StartPhase.SHUT);
    restarted.log.overrideGate();

    assertThat(restarted.read()).containsExactly("first");
    assertThat(restarted.log.wasStartedByForce()).isTrue();
  }

  @Test
  void aCopyOfACleanlyStoppedDiskIsNotTrusted() throws Exception {
    stopCleanly(second);
    cluster.copyDisk(second);
    cluster.start(second).awaitCaughtUp();
    cluster.isolate(leader);
    cluster.node(third).commit("without the first leader");
    cluster.crash(third);
    cluster.crash(second);
    cluster.rollBackDisk(second);
    cluster.heal();

    Node restarted = cluster.start(second);
    staysTrue("it waits", () -> restarted.phase() == StartPhase.SHUT);

    assertThat(cluster.startAll().node(leader).read()).containsExactly("without the first leader");
  }

  @Test
  void aLostDiskWaitsForWhatTheOtherNeverHad() throws Exception {
    cluster.isolate(leader);
    cluster.node(third).commit("without the first leader");
    cluster.node(second).log.handOverLeadership().join();
    cluster.node(second).holdElectionTimer();
    cluster.crash(third);
    cluster.node(leader).log.raftAssembly.localMemberState.standAside(Cluster.PATIENCE);
    cluster.heal();
    eventually(
        "they talk",
        () ->
            cluster.node(second).log.raftAssembly.memberStatusPoll.ask(leader).join().isPresent());
    eventually("it steps down", () -> !cluster.node(leader).log.raftAssembly.raft.leads());
    stopCleanly(second);
    cluster.emptyDisk(second);
    cluster.node(leader).log.raftAssembly.localMemberState.standAside(Duration.ZERO);

    Node restarted = cluster.start(second);
    staysTrue("it waits", () -> restarted.phase() == StartPhase.SHUT);
    staysTrue("nobody leads", () -> restarted.log.status().leader().isEmpty());

    assertThat(cluster.startAll().node(leader).read()).containsExactly("without the first leader");
  }
}
