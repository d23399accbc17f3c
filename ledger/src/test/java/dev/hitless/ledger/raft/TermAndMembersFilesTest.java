package dev.hitless.ledger.raft;

import static dev.hitless.ledger.raft.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each failure to store or read a term, a vote or the members stops the member. */
class TermAndMembersFilesTest {
  private static final String MESSAGE = "the ledger's disk is full or damaged";

  @TempDir Path root;

  /** A new leader brings a term, a vote and a list of members. */
  @ParameterizedTest
  @CsvSource({
    "raft-meta, open, a term or a vote",
    "raft-meta, write, a term or a vote",
    "raft-meta.conf, open, the list of members",
    "raft-meta.conf, write, the list of members"
  })
  void aFailedWriteStopsTheMemberAndLeavesItsFileWhole(String name, String failing, String what)
      throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      cluster.nodes().forEach(node -> node.log.tolerateSilence(Cluster.PATIENCE));
      Node victim = cluster.others(cluster.leader()).getFirst();
      victim.commit("before");
      Path file = logFolderOf(victim).resolve(name);
      byte[] before = Files.readAllBytes(file);
      Path obstacle = obstruct(file, failing);

      beginOneMoreTerm(cluster, victim);

      assertThat(victim.awaitFailure()).contains(MESSAGE, what + " can't be stored");
      cluster.crash(victim.name);
      assertThat(file).isRegularFile().hasBinaryContent(before);
      Files.deleteIfExists(obstacle);
      assertThat(cluster.start(victim.name).read()).contains("before");
    }
  }

  @Test
  void aSnapshotIsNotInstalledWithoutItsListOfMembers() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c")) {
      cluster.tuning = Cluster.FORGETFUL;
      Path folder = logFolderOf(cluster.startAll().node("c"));
      cluster.crash("c");
      cluster.node("a").commit("before");
      Cluster.outrunTheLog(cluster.nodes());
      cluster.emptyDisk("c");
      cluster.isolate("c");
      Node receiver = cluster.start("c");
      Path obstacle = obstruct(folder.resolve("members"), "open");

      cluster.heal();

      assertThat(receiver.awaitFailure()).contains(MESSAGE);
      cluster.crash("c");
      Files.delete(obstacle);
      assertThat(cluster.start("c").read()).contains("before");
    }
  }

  @Test
  void aCandidateThatCannotStoreItsOwnVoteStops() throws Exception {
    try (var cluster = new Cluster(root, "a")) {
      cluster.isNew = false;
      Node lone = cluster.start("a");
      obstruct(logFolderOf(lone).resolve("raft-meta"), "write");

      eventually("it is told", () -> lone.log.found() == FoundingState.POSSIBLE);

      assertThat(lone.awaitFailure()).contains(MESSAGE, "a term or a vote can't be stored");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"emptied", "cut short", "a folder", "missing"})
  void aMemberDoesNotStartWithoutItsOnlyListOfMembers(String harm) throws Exception {
    try (var cluster = new Cluster(root, "a")) {
      cluster.tuning = Cluster.FORGETFUL;
      Cluster.outrunTheLog(cluster.startAll().nodes());
      Path file = logFolderOf(cluster.node("a")).resolve("raft-meta.conf");
      cluster.stop("a");
      byte[] whole = Files.readAllBytes(file);
      Files.delete(file);
      switch (harm) {
        case "emptied" -> Files.createFile(file);
        case "cut short" -> Files.write(file, Arrays.copyOf(whole, whole.length / 2));
        case "a folder" -> Files.createDirectory(file);
        default -> {}
      }

      assertThatThrownBy(() -> cluster.start("a", List.of("a"), false))
          .hasMessageContainingAll(MESSAGE, "raft-meta.conf");

      Files.deleteIfExists(file);
      Files.write(file, whole);
      cluster.start("a").commit("afterwards");
    }
  }

  /** On a starved machine any member may lead by now, or none. */
  private static void beginOneMoreTerm(Cluster cluster, Node victim) {
    long term = latestTermIn(cluster);
    cluster.nodes().forEach(node -> node.log.tolerateSilence(Duration.ZERO));
    eventually(
        "a later term begins",
        () -> {
          cluster.leader().log.handOverLeadership().exceptionally(_ -> null).get();
          return victim.failure.isDone() || latestTermIn(cluster) > term;
        });
  }

  private static long latestTermIn(Cluster cluster) {
    return cluster.nodes().stream()
        .mapToLong(node -> node.log.raftAssembly.raft.term())
        .max()
        .orElseThrow();
  }

  /** Either the file's draft can't be opened, or it can and has no room. */
  private static Path obstruct(Path file, String failing) throws IOException {
    Path draft = Path.of(file + ".tmp");
    return failing.equals("open")
        ? Files.createDirectory(draft)
        : Files.createSymbolicLink(draft, Path.of("/dev/full"));
  }

  private static Path logFolderOf(Node node) {
    var storage = node.log.raftAssembly.raft.division().getRaftStorage();
    return storage.getStorageDir().getCurrentDir().toPath();
  }
}
