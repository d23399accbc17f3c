package dev.hitless.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.ledger.store.StoreFailure;
import dev.hitless.wire.replication.RoleChange.Role;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BadDiskTest {
  private static final String MESSAGE = "the ledger's disk is full or damaged";

  @TempDir Path root;

  private static Path largest(Path disk, String pattern) throws IOException {
    try (var files = Files.walk(disk)) {
      return files
          .filter(file -> disk.relativize(file).toString().matches(pattern))
          .max(Comparator.comparingLong(file -> file.toFile().length()))
          .orElseThrow();
    }
  }

  private static void scribbleOn(Path file) throws IOException {
    try (var open = new RandomAccessFile(file.toFile(), "rw")) {
      open.seek(open.length() / 2);
      open.writeBytes("garbage ".repeat(8));
    }
  }

  private static String failureOfStart(Cluster cluster, String name) {
    try {
      return cluster.start(name).awaitFailure();
    } catch (LogFailure e) {
      return String.valueOf(e.getMessage());
    }
  }

  private Cluster stoppedWithSnapshotAndLog() throws LogFailure {
    var cluster = new Cluster(root, "a");
    cluster.tuning = Cluster.FORGETFUL;
    Cluster.outrunTheLog(cluster.startAll().nodes());
    cluster.stop("a");
    return cluster;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "log/.*/log_\\d+-\\d+",
        "log/.*/raft-meta",
        "snapshots/.*\\.sst",
        "snapshots/.*/MANIFEST.*"
      })
  void aDamagedFileStopsTheStart(String pattern) throws Exception {
    try (var cluster = stoppedWithSnapshotAndLog()) {
      scribbleOn(largest(cluster.disk("a"), pattern));

      assertThat(failureOfStart(cluster, "a")).contains(MESSAGE, cluster.disk("a").toString());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"snapshots", "snapshots/.*\\.sst", "snapshots/.*/CURRENT"})
  void aMissingFileStopsTheStart(String pattern) throws Exception {
    try (var cluster = stoppedWithSnapshotAndLog()) {
      Folders.delete(largest(cluster.disk("a"), pattern));

      assertThat(failureOfStart(cluster, "a")).contains(MESSAGE);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"log/.*/log_inprogress_\\d+", "log"})
  void aLoneVoterDoesNotStartWithoutItsNewestEntries(String pattern) throws Exception {
    try (var cluster = new Cluster(root, "a").startAll()) {
      cluster.stop("a");
      cluster.start("a").commit("acknowledged");
      cluster.crash("a");
      Path missing = largest(cluster.disk("a"), pattern);
      Path aside = Files.move(missing, root.resolve("aside"));

      for (int start = 0; start < 2; start++) {
        assertThatThrownBy(() -> cluster.start("a")).hasMessageContainingAll(MESSAGE, "missing");
      }

      Folders.delete(missing);
      Files.move(aside, missing);
      assertThat(cluster.start("a").read()).containsExactly("acknowledged");
    }
  }

  @Test
  void aDiskWithoutRoomStopsTheStart() throws Exception {
    try (var cluster = new Cluster(root, "a")) {
      cluster.tuning =
          new LogTuning(LogTuning.DEFAULT.electionTimeout(), 1 << 20, 1 << 20, 1L << 60);

      assertThat(failureOfStart(cluster, "a")).contains(MESSAGE, "MiB are free");
    }
  }

  @Test
  void theLastLiveStoreMakesRoomFirst() throws Exception {
    try (var cluster = new Cluster(root, "a")) {
      cluster.tuning =
          new LogTuning(LogTuning.DEFAULT.electionTimeout(), 1 << 20, 1 << 20, 1L << 60);
      Path live = Files.createDirectories(cluster.disk("a").resolve("live-0"));

      assertThat(failureOfStart(cluster, "a")).contains("MiB are free");

      assertThat(live).doesNotExist();
    }
  }

  @Test
  void aLogThatCannotBeWrittenStopsThatOneMember() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c")) {
      cluster.tuning = Cluster.FORGETFUL;
      Node leader = cluster.startAll().leader();
      Node survivor = cluster.others(leader).getFirst();
      var storage = leader.log.raftAssembly.raft.division().getRaftStorage().getStorageDir();
      Path segments = storage.getCurrentDir().toPath();
      Files.move(segments, segments.resolveSibling("gone"));

      Cluster.outrunTheLog(cluster.others(leader));

      assertThat(leader.awaitFailure()).contains("damaged");
      survivor.commit("without it");
      assertThat(survivor.failure).isNotDone();
    }
  }

  @Test
  void aDamagedSnapshotIsNotPassedOn() throws Exception {
    try (var cluster = new Cluster(root, "a")) {
      cluster.tuning = Cluster.FORGETFUL;
      Node holder = cluster.startAll().node("a");
      Cluster.outrunTheLog(cluster.nodes());
      holder.log.raftAssembly.snapshotter.lend().join();
      scribbleOn(largest(cluster.disk("a").resolve("snapshots"), ".*\\.sst"));

      Node newcomer = cluster.start("b");
      holder.log.add(cluster.newcomer("b"), false);

      assertThat(holder.awaitFailure()).contains(MESSAGE, "checksum");
      assertThat(newcomer.failure).isNotDone();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damageThatOnlyAReaderOrTheDailyExaminationMeetsStopsTheMember(boolean read)
      throws Exception {
    try (var cluster = new Cluster(root, "a").startAll()) {
      Node holder = cluster.node("a");
      IntStream.range(0, 50).forEach(each -> holder.log.append(Notebook.record("r" + each, 9_000)));
      holder.commit("last");
      holder.log.raftAssembly.snapshotter.snapshotNow();
      scribbleOn(largest(cluster.disk("a"), "live-.*\\.sst"));

      if (read) {
        assertThatThrownBy(
                () -> holder.notebook.store().scan(new byte[1], new byte[] {1}, (_, _) -> true))
            .isInstanceOf(StoreFailure.class);
        holder.append("next");
      } else {
        holder.log.raftAssembly.fatalErrorHandler.guard(
            "examining", holder.log.raftAssembly.examiner::examine);
      }

      assertThat(holder.awaitFailure()).contains(MESSAGE, "checksum");
    }
  }

  @Test
  void aDamagedStoreIsNotReportedAsBackedUp() throws Exception {
    try (var cluster = new Cluster(root, "a")) {
      Node holder = cluster.startAll().node("a");
      IntStream.range(0, 50).forEach(each -> holder.log.append(Notebook.record("r" + each, 9_000)));
      holder.commit("last");
      holder.log.backUp(root.resolve("first")).join();
      scribbleOn(largest(cluster.disk("a"), "live-.*\\.sst"));

      assertThatThrownBy(() -> holder.log.backUp(root.resolve("backups/second")).join());

      assertThat(holder.awaitFailure()).contains(MESSAGE);
      assertThat(Folders.list(root.resolve("backups"))).isEmpty();
    }
  }

  /** A record that seems to end after the file is taken for a torn one, and all after it too. */
  @Test
  void aStoreWithADamagedManifestIsNotBackedUpAsItOnceWas() throws Exception {
    try (var cluster = new Cluster(root, "a")) {
      Node holder = cluster.startAll().node("a");
      holder.commit("early");
      holder.log.backUp(root.resolve("first")).join();
      Path manifest = largest(cluster.disk("a"), "live-.*MANIFEST.*");
      long nextRecord = Files.size(manifest);
      holder.commit("late");
      holder.log.backUp(root.resolve("second")).join();
      try (var open = new RandomAccessFile(manifest.toFile(), "rw")) {
        // The high byte of its length.
        open.seek(nextRecord + 5);
        open.write(0x40);
      }

      assertThatThrownBy(() -> holder.log.backUp(root.resolve("backups/third")).join());

      assertThat(holder.awaitFailure()).contains(MESSAGE);
      assertThat(Folders.list(root.resolve("backups"))).isEmpty();
    }
  }

  @Test
  void aBackupThatWouldLeaveNoRoomForTheNextSnapshotIsRefused() throws Exception {
    try (var cluster = new Cluster(root, "a")) {
      cluster.tuning =
          new LogTuning(LogTuning.DEFAULT.electionTimeout(), 1L << 60, 1 << 20, 1 << 20);
      Node holder = cluster.startAll().node("a");
      holder.commit("before");

      assertThatThrownBy(() -> holder.log.backUp(root.resolve("backups/first")).join())
          .hasMessageContainingAll("no backup was made", "MiB are free");

      holder.commit("after");
      assertThat(holder.failure).isNotDone();
      assertThat(Folders.list(root.resolve("backups"))).isEmpty();
    }
  }

  @Test
  void onlyUnfinishedBackupsAreDropped() throws Exception {
    Path whole = Files.createDirectories(root.resolve("first"));
    Files.createFile(Files.createDirectories(root.resolve("second.unfinished")).resolve("1.sst"));

    ReplicatedLog.dropUnfinishedBackups(root);

    assertThat(Folders.list(root)).containsExactly(whole);
  }

  @Test
  void aLeaderWhoseDiskHangsMakesWay() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll();
        var stuck = fullPipe()) {
      Node leader = cluster.leader();
      Node other = cluster.others(leader).getFirst();
      leader.commit("before");
      leader.writeLogTo(stuck);

      other.commit("in spite of the hung disk");

      assertThat(other.log.status().leader()).isNotEqualTo(Optional.of(leader.name));
    }
  }

  @Test
  void noVoterIsRemovedIfThatLeavesAHungDiskInEveryMajority() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll();
        var stuck = fullPipe()) {
      cluster.nodes().forEach(node -> node.log.tolerateSilence(Cluster.PATIENCE));
      cluster.nodes().forEach(Node::read);
      Node leader = cluster.leader();
      Node hung = cluster.others(leader).getFirst();
      hung.writeLogTo(stuck);

      assertThat(leader.log.remove(cluster.others(leader).getLast().name))
          .failsWithin(Cluster.PATIENCE)
          .withThrowableThat()
          .withMessageContaining(hung.name + " can't vote");

      leader.commit("with all three");
    }
  }

  @Test
  void aListenerWhoseDiskHangsReplacesNoVoterAndKeepsNoOtherChangeOut() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll();
        var stuck = fullPipe()) {
      cluster.nodes().forEach(node -> node.log.tolerateSilence(Cluster.PATIENCE));
      Node leader = cluster.leader();
      String other = cluster.others(leader).getFirst().name;
      Node hung = cluster.start("d");
      Member listener = cluster.newcomer("d");
      leader.log.add(listener, false).join();
      Cluster.eventually("it keeps up", () -> leader.log.keepsUp("d"));
      hung.writeLogTo(stuck);

      assertThat(leader.log.replaceAsLeader(other, listener, 0))
          .failsWithin(Cluster.PATIENCE)
          .withThrowableThat()
          .withMessageContaining("d can't vote");
      Cluster.eventually("it is not ready", () -> !leader.log.keepsUp("d"));

      var promotion = leader.log.changeAsLeader(listener, Role.VOTER, 0);
      Cluster.eventually("its promotion is given up", promotion::isCompletedExceptionally);
      leader.log.remove(other).join();
    }
  }

  @Test
  void aLeaderWhoseMajorityNeedsAHungDiskMakesWayForOneThatDoesNot() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c", "d", "e").startAll();
        var stuck = fullPipe()) {
      cluster.nodes().forEach(Node::read);
      Node leader = cluster.leader();
      List<Node> others = cluster.others(leader);
      others.getFirst().writeLogTo(stuck);
      others.subList(1, 3).forEach(node -> cluster.setCut(leader.name, node.name, true));

      others.getLast().commit("by the three that are well");
    }
  }

  /** A write to it waits in the kernel, as one to a hung disk does. */
  private FileChannel fullPipe() throws IOException, InterruptedException {
    Path pipe = root.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    var channel = FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE);
    var moreThanFits = ByteBuffer.allocate(4 << 20);
    Thread.ofPlatform().daemon().start(new FutureTask<>(() -> channel.write(moreThanFits)));
    return channel;
  }
}
