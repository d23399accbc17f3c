package dev.hitless.ledger.raft;

import static dev.hitless.ledger.raft.Cluster.outrunTheLog;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.testdisk.TestDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A cluster runs in another process, on one test disk, and writes down each record that it is told
 * is committed. A write whose sync hangs is left torn. All its members then lose power together,
 * and are started again here.
 */
class PowerLossTest {
  /** What the cluster does before it loses power. */
  enum Story {
    SYNCS_HANG,
    SNAPSHOTS_REPLACE_THE_LOG,
    ONE_IS_REFILLED,
    A_BACKUP_IS_TAKEN,
    A_LONE_VOTER_BEGINS_A_SEGMENT,
    ONE_VOTES
  }

  @TempDir Path scratch;

  @Test
  void nothingIsCommittedBeforeItIsSynced() throws Exception {
    TestDisk disk = play(Story.SYNCS_HANG);

    try (var cluster = new Cluster(disk.root(), "a", "b", "c").startAll()) {
      assertKept(cluster.node("a"));
    }
  }

  @Test
  void aSnapshotIsDurableBeforeTheLogBehindItGoes() throws Exception {
    TestDisk disk = play(Story.SNAPSHOTS_REPLACE_THE_LOG);

    try (var cluster = new Cluster(disk.root(), "a").startAll()) {
      assertKept(cluster.node("a"));
    }
  }

  @Test
  void aMemberThatWasRefilledHoldsWhatItAcknowledged() throws Exception {
    TestDisk disk = play(Story.ONE_IS_REFILLED);

    try (var cluster = new Cluster(disk.root(), "a", "b", "c")) {
      cluster.emptyDisk("a");
      assertKept(cluster.startAll().node("c"));
    }
  }

  @Test
  void aBackupIsDurableOnceItIsReported() throws Exception {
    TestDisk disk = play(Story.A_BACKUP_IS_TAKEN);

    try (var cluster = new Cluster(scratch.resolve("restored"), "x")) {
      ReplicatedLog.seed(disk.root().resolve("backups/first"), cluster.disk("x"), _ -> {});
      assertKept(cluster.startAll().node("x"));
    }
  }

  @Test
  void aVoteIsRememberedThoughNoEntryFollowedIt() throws Exception {
    TestDisk disk = play(Story.ONE_VOTES);

    try (var cluster = new Cluster(disk.root(), "a", "b", "c")) {
      assertThat(cluster.start("a").log.raftAssembly.raft.term())
          .as("the term after the power loss")
          .isEqualTo(InboundRaftFilterTest.VOTED_TERM);
    }
  }

  @Test
  void aLoneVoterNotesNoEntryWhoseSegmentCanStillBeLost() throws Exception {
    TestDisk disk = play(Story.A_LONE_VOTER_BEGINS_A_SEGMENT);
    // A write may reach the disk at any time before its sync.
    Files.write(noteOn(disk), Files.readAllBytes(scratch.resolve("note")));

    try (var cluster = new Cluster(disk.root(), "a").startAll()) {
      assertKept(cluster.node("a"));
    }
  }

  private static Path noteOn(TestDisk disk) throws IOException {
    try (var files = Files.walk(disk.root().resolve("a/log"))) {
      return files.filter(file -> file.endsWith("acknowledged")).findAny().orElseThrow();
    }
  }

  private TestDisk play(Story story) throws Exception {
    TestDisk disk = diskIn(scratch);
    Path output = scratch.resolve("output");
    Process process =
        new ProcessBuilder(disk.java(Doomed.class, scratch.toString(), story.name()))
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    assertThat(process.waitFor()).as(Files.readString(output)).isZero();
    assertThat(disk.isRecording()).isTrue();
    disk.losePower();
    return disk;
  }

  private void assertKept(Node node) throws IOException {
    List<String> committed = Files.readAllLines(scratch.resolve("committed"));
    assertThat(committed).isNotEmpty();
    assertThat(node.read())
        .as("the records after the power loss")
        .startsWith(committed.toArray(String[]::new));
  }

  private static TestDisk diskIn(Path scratch) {
    return new TestDisk(scratch.resolve("disk"), scratch.resolve("work"));
  }

  /** The other process, which halts without closing anything. */
  static final class Doomed {
    /** Ample for a commit that doesn't wait for its sync. */
    private static final Duration HANG = Duration.ofSeconds(2);

    private Doomed() {}

    public static void main(String[] arguments) {
      int status = 1;
      try {
        Path scratch = Path.of(arguments[0]);
        List<String> committed = play(Story.valueOf(arguments[1]), diskIn(scratch));
        Files.write(scratch.resolve("committed"), committed);
        status = 0;
      } catch (Exception | AssertionError e) {
        e.printStackTrace();
      } finally {
        Runtime.getRuntime().halt(status);
      }
    }

    private static List<String> play(Story story, TestDisk disk) throws Exception {
      boolean alone =
          story == Story.SNAPSHOTS_REPLACE_THE_LOG
              || story == Story.A_BACKUP_IS_TAKEN
              || story == Story.A_LONE_VOTER_BEGINS_A_SEGMENT;
      var cluster = alone ? new Cluster(disk.root(), "a") : new Cluster(disk.root(), "a", "b", "c");
      cluster.tuning = Cluster.FORGETFUL;
      if (story == Story.ONE_VOTES) {
        InboundRaftFilterTest.voteAlone(cluster.start("a"));
        return List.of();
      }
      Node writer = cluster.startAll().node("a");
      writer.commit("first");
      switch (story) {
        case SYNCS_HANG -> {
          disk.delaySyncs(Duration.ofHours(1));
          writer.append("unsynced");
          Thread.sleep(HANG);
        }
        case SNAPSHOTS_REPLACE_THE_LOG -> {
          outrunTheLog(cluster.nodes());
          for (int segment = 0; segment < 3; segment++) {
            writer.log.append(Notebook.record("filler", 100_000));
            writer.commit("in segment " + segment);
          }
        }
        case ONE_IS_REFILLED -> {
          cluster.crash("c");
          cluster.emptyDisk("c");
          outrunTheLog(cluster.nodes());
          cluster.start("c").awaitCaughtUp().commit("after the snapshot");
          cluster.crash("b");
          writer.commit("on a and c alone");
        }
        case A_BACKUP_IS_TAKEN -> writer.log.backUp(disk.root().resolve("backups/first")).join();
        case A_LONE_VOTER_BEGINS_A_SEGMENT -> {
          writer.log.append(Notebook.record("filler", 40_000));
          writer.read();
          Path note = noteOn(disk);
          Path folder = Objects.requireNonNull(note.getParent());
          long before = writer.log.status().commitIndex();
          disk.delaySyncs(Duration.ofMillis(300));
          writer.log.append(Notebook.record("filler", 40_000));
          Cluster.eventually("it is noted", () -> SyncedIndexFile.in(folder) > before);
          Files.copy(note, disk.root().resolveSibling("note"));
        }
        case ONE_VOTES -> throw new AssertionError();
      }
      return writer.notebook.labels();
    }
  }
}
