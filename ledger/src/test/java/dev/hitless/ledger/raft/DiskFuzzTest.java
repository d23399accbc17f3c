package dev.hitless.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;

/** Any damage to any file of a member or a backup is either reported, or costs no record. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DiskFuzzTest {
  /** One harm: the file, the kind of harm, the place in two bytes, and a value. */
  private static final int HARM_BYTES = 5;

  private static final int MAX_HARMS = 3;

  /** How many there are of each differs from run to run, so an input names a kind of file. */
  private static final List<String> KINDS =
      List.of(
          "log_\\d+-\\d+",
          "log_inprogress_\\d+",
          "raft-meta",
          "raft-meta.conf",
          ".*\\.sst",
          "MANIFEST.*",
          "CURRENT",
          "OPTIONS.*");

  private Path root;
  private Cluster cluster;
  private long checksumOfBackup;

  /** Member c is left with a snapshot, closed segments of the log and an open one. */
  @BeforeAll
  void fillDisks(@TempDir Path folder) throws Exception {
    root = folder;
    cluster = new Cluster(root, "a", "b", "c");
    cluster.tuning = Cluster.FORGETFUL;
    Cluster.outrunTheLog(cluster.startAll().nodes());
    Node victim = cluster.node("c");
    victim.commit("in the backup's last file");
    victim.log.backUp(root.resolve("backup")).join();
    checksumOfBackup = victim.notebook.checksum();
    victim.commit("only in the log");
    cluster.crash("c");
    cluster.copyDisk("c");
  }

  @AfterAll
  void stop() throws IOException {
    cluster.close();
  }

  static Stream<byte[]> someHarms() {
    return IntStream.range(0, KINDS.size())
        .mapToObj(kind -> new byte[] {(byte) kind, (byte) (kind / 2), 0, 9, 4});
  }

  @MethodSource("someHarms")
  @FuzzTest
  void aMemberStopsAndSaysWhyOrHasEveryRecord(byte[] harms) throws IOException {
    cluster.rollBackDisk("c");
    String done = harm(cluster.disk("c"), harms);
    Node victim;
    try {
      victim = cluster.start("c");
    } catch (LogFailure refusal) {
      assertClear(String.valueOf(refusal.getMessage()), done);
      return;
    }
    try {
      Cluster.eventually(
          "c catches up or fails after " + done,
          () -> victim.notebook.caughtUp || victim.failure.isDone());
      if (victim.failure.isDone()) {
        assertClear(victim.awaitFailure(), done);
      } else {
        assertThat(victim.read()).as(done).isEqualTo(cluster.node("a").read());
        assertThat(victim.notebook.checksum()).isEqualTo(cluster.node("a").notebook.checksum());
      }
    } finally {
      cluster.crash("c");
    }
    assertThat(cluster.nodes()).as(done).noneMatch(other -> other.failure.isDone());
  }

  private void assertClear(String message, String done) {
    assertThat(message).as(done).contains("damaged", cluster.disk("c").toString());
    assertThat(message).as(done).doesNotContain(": null");
  }

  @MethodSource("someHarms")
  @FuzzTest
  void aBackupIsRefusedOrHasEveryRecord(byte[] harms) throws IOException {
    Path backup = copyOfBackup();
    assertRefusedOrWhole(backup, harm(backup, harms));
  }

  @Test
  void aBackupWhoseManifestIsCutShortDoesNotRestoreAnEarlierState() throws IOException {
    Path backup = copyOfBackup();
    Path manifest = backup.resolve(Files.readString(backup.resolve("CURRENT")).strip());
    byte[] whole = Files.readAllBytes(manifest);
    for (int part = 1; part < 20; part++) {
      Files.write(manifest, Arrays.copyOf(whole, whole.length * part / 20));
      assertRefusedOrWhole(backup, part + " twentieths of the manifest");
    }
  }

  @Test
  void aBackupWithoutItsNewestFilesAndTheEndOfItsManifestIsNoEarlierBackup() throws IOException {
    Path backup = copyOfBackup();
    withEachLossOfTheNewest(backup, done -> assertRefusedOrWhole(backup, done));
  }

  @Test
  void norIsASnapshot() throws IOException {
    cluster.rollBackDisk("c");
    Path snapshot = Folders.list(cluster.disk("c").resolve("snapshots")).getLast();
    Path restored = root.resolve("restored");
    Folders.delete(restored);
    var whole = new Notebook();
    ReplicatedLog.seed(snapshot, restored, whole::restore);
    withEachLossOfTheNewest(snapshot, done -> assertRefusedOrHas(whole.checksum(), snapshot, done));
  }

  @Test
  void norIsOneThatHasLostItsName() throws IOException {
    cluster.rollBackDisk("c");
    Path snapshot = Folders.list(cluster.disk("c").resolve("snapshots")).getLast();
    Path renamed = Files.move(snapshot, snapshot.resolveSibling("renamed"));
    Path restored = root.resolve("restored");
    Folders.delete(restored);
    var whole = new Notebook();
    ReplicatedLog.seed(renamed, restored, whole::restore);

    withEachLossOfTheNewest(renamed, done -> assertRefusedOrHas(whole.checksum(), renamed, done));
  }

  private interface Check {
    void after(String done) throws IOException;
  }

  /** Deletes table files from the newest on, and cuts the manifest at the end of each record. */
  private static void withEachLossOfTheNewest(Path store, Check check) throws IOException {
    Path manifest = store.resolve(Files.readString(store.resolve("CURRENT")).strip());
    var whole = ByteBuffer.wrap(Files.readAllBytes(manifest)).order(ByteOrder.LITTLE_ENDIAN);
    for (Path table : filesLike(".*\\.sst", store).reversed().stream().limit(2).toList()) {
      Files.delete(table);
      // A record begins with a checksum of four bytes, a length of two and a type of one.
      for (int end = 0; end + 7 < whole.limit(); end += 7 + whole.getChar(end + 4)) {
        Files.write(manifest, Arrays.copyOf(whole.array(), end));
        check.after("without " + table.getFileName() + ", and the manifest cut at " + end);
      }
    }
  }

  private Path copyOfBackup() throws IOException {
    Path copy = root.resolve("damaged");
    Folders.delete(copy);
    Cluster.copyTree(root.resolve("backup"), copy);
    return copy;
  }

  private void assertRefusedOrWhole(Path backup, String done) throws IOException {
    assertRefusedOrHas(checksumOfBackup, backup, done);
  }

  private void assertRefusedOrHas(long checksum, Path backup, String done) throws IOException {
    Path restored = root.resolve("restored");
    Folders.delete(restored);
    var notebook = new Notebook();
    try {
      ReplicatedLog.seed(backup, restored, notebook::restore);
      assertThat(notebook.checksum()).as(done).isEqualTo(checksum);
    } catch (IOException refusal) {
      assertThat(refusal).as(done).hasMessageContaining(backup.toString());
      assertThat(Folders.list(restored)).as("what would stop the next try").isEmpty();
    }
  }

  /** Returns what it did. */
  private static String harm(Path folder, byte[] harms) throws IOException {
    int length = Math.clamp(harms.length, HARM_BYTES, MAX_HARMS * HARM_BYTES);
    var input = ByteBuffer.wrap(Arrays.copyOf(harms, length));
    var done = new StringBuilder();
    while (input.remaining() >= HARM_BYTES) {
      int choice = Byte.toUnsignedInt(input.get());
      List<Path> files = filesLike(KINDS.get(choice % KINDS.size()), folder);
      if (files.isEmpty()) {
        break;
      }
      Path file = files.get(choice / KINDS.size() % files.size());
      Harm harm = Harm.values()[Math.floorMod(input.get(), Harm.values().length)];
      byte[] bytes = Files.readAllBytes(file);
      int at = placeIn(bytes, input.getShort());
      byte value = input.get();
      switch (harm) {
        case FLIP -> bytes[at] ^= value;
        case FILL -> Arrays.fill(bytes, at, Math.min(at + 512, bytes.length), value);
        case CUT -> bytes = Arrays.copyOf(bytes, at);
        case DELETE -> Files.delete(file);
      }
      if (harm != Harm.DELETE) {
        Files.write(file, bytes);
      }
      done.append("%s %s at %d with %d; ".formatted(harm, folder.relativize(file), at, value));
    }
    return done.toString();
  }

  private enum Harm {
    FLIP,
    FILL,
    CUT,
    DELETE
  }

  private static List<Path> filesLike(String kind, Path folder) throws IOException {
    try (var all = Files.walk(folder)) {
      return all.filter(file -> file.toFile().getName().matches(kind) && file.toFile().length() > 0)
          .sorted()
          .toList();
    }
  }

  /** Small numbers are near either end, where the headers and indexes are. */
  private static int placeIn(byte[] bytes, int number) {
    return Math.floorMod(Math.abs(number) < 1 << 13 ? number : number * 7_919, bytes.length);
  }
}
