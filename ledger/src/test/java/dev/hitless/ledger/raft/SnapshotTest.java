package dev.hitless.ledger.raft;

import static dev.hitless.ledger.raft.Cluster.outrunTheLog;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotTest {
  @TempDir Path root;

  private static void assertSameState(Node one, Node other) {
    assertThat(one.read()).isEqualTo(other.read());
    assertThat(one.notebook.checksum()).isEqualTo(other.notebook.checksum());
  }

  @Test
  void anEmptyDiskIsFilledFromASnapshotAndSurvivesTheNextCrash() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c")) {
      cluster.tuning = Cluster.FORGETFUL;
      cluster.startAll().crash("c");
      cluster.emptyDisk("c");
      outrunTheLog(cluster.nodes());

      Node refilled = cluster.start("c");
      refilled.commit("after the snapshot");
      assertThat(refilled.notebook.restores()).isGreaterThan(1);
      assertSameState(refilled, cluster.node("a"));

      cluster.crash("c");
      assertSameState(cluster.start("c"), cluster.node("a"));
    }
  }

  @Test
  void aRunningMemberThatFellBehindCatchesUpBySnapshotAndKeepsItsOwnRecords() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c")) {
      cluster.tuning = Cluster.FORGETFUL;
      Node behind = cluster.startAll().node("c");
      cluster.isolate("c");
      behind.append("held back");
      outrunTheLog(cluster.others(behind));

      cluster.heal();

      behind.commit("last");
      assertThat(behind.notebook.restores()).isGreaterThan(1);
      assertThat(behind.read()).containsOnlyOnce("held back");
      assertSameState(behind, cluster.node("a"));
    }
  }

  @Test
  void aCrashReplaysTheLogFromTheLastSnapshotExactlyOnce() throws Exception {
    try (var cluster = new Cluster(root, "a")) {
      cluster.tuning = Cluster.FORGETFUL;
      outrunTheLog(cluster.startAll().nodes());
      cluster.node("a").commit("after the snapshot");
      List<String> before = cluster.node("a").read();

      cluster.crash("a");

      assertThat(cluster.start("a").read()).isEqualTo(before);
    }
  }

  @Test
  void theStateExaminesACopyThatItMaySpoil() throws Exception {
    try (var cluster = new Cluster(root, "a")) {
      cluster.startAll().node("a").commit("kept");
      cluster.stop("a");
      Node node = cluster.start("a").awaitCaughtUp();

      node.log.raftAssembly.examiner.examine();

      assertThat(node.notebook.examined).isNotNull().asString().contains("kept");
      assertThat(cluster.disk("a").resolve("live-1")).doesNotExist();
      cluster.crash("a");
      assertThat(cluster.start("a").read()).containsExactly("kept");
    }
  }

  @Test
  void aBackupStartsANewClusterWithOtherMembers() throws Exception {
    Path backup = root.resolve("backup");
    try (var old = new Cluster(root, "a", "b", "c").startAll()) {
      old.leader().log.handOverLeadership().join();
      old.node("a").commit("saved");
      old.node("b").log.backUp(backup).join();
      old.node("a").commit("too late");
      assertThatThrownBy(() -> old.node("b").log.backUp(backup).join())
          .hasMessageContaining("is not empty");
    }
    try (var fresh = new Cluster(root, "x", "y", "z")) {
      ReplicatedLog.seed(backup, fresh.disk("y"), _ -> {});
      fresh.startAll().node("x").commit("new");

      for (Node node : fresh.nodes()) {
        assertThat(node.read()).containsExactly("saved", "new");
      }
      assertThatThrownBy(() -> ReplicatedLog.seed(backup, fresh.disk("x"), _ -> {}))
          .hasMessageContaining("is not empty");
    }
    try (var alone = new Cluster(root, "only")) {
      ReplicatedLog.seed(backup, alone.disk("only"), _ -> {});
      assertThat(alone.start("only").read()).containsExactly("saved");
    }
  }

  @Test
  void aBorrowerThatNeverFinishesDoesNotKeepTheLogFromBeingPurged() throws Exception {
    try (var cluster = new Cluster(root, "a")) {
      cluster.tuning = Cluster.FORGETFUL;
      outrunTheLog(cluster.startAll().nodes());
      Node lender = cluster.node("a");
      long lent = lender.log.raftAssembly.snapshotter.lend().join().getIndex();

      for (long left = 4 * lender.log.raftAssembly.snapshotStore.latestBytes() + (4 << 20);
          left > 0;
          left -= 100_000) {
        lender.log.raftAssembly.snapshotter.extendLoan();
        lender.log.append(Notebook.record("filler", 100_000));
        lender.read();
      }

      Cluster.eventually(
          "the log is purged past the loan",
          () -> {
            lender.log.raftAssembly.snapshotter.extendLoan();
            return lender.log.raftAssembly.raft.division().getRaftLog().getStartIndex() > lent + 1;
          });
    }
  }
}
