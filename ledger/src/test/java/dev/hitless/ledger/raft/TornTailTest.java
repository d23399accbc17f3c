package dev.hitless.ledger.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code PowerLossTest} tears a log that Ratis wrote itself. */
class TornTailTest {
  private static final int SECTOR = 512;

  @TempDir Path folder;
  private final byte[] whole = new byte[16 * SECTOR];
  private final int[] ends = new int[4];

  @BeforeEach
  void writeFourEntries() throws IOException {
    ByteBuffer segment = ByteBuffer.wrap(whole).put("RaftLog1".getBytes(ISO_8859_1));
    for (int index = 0; index < ends.length; index++) {
      var data =
          StateMachineLogEntryProto.newBuilder()
              .setLogData(ByteString.copyFromUtf8("x".repeat(700)));
      var bytes = ByteString.newOutput();
      LogEntryProto.newBuilder()
          .setTerm(1)
          .setIndex(index)
          .setStateMachineLogEntry(data)
          .build()
          .writeDelimitedTo(bytes);
      byte[] entry = bytes.toByteString().toByteArray();
      var checksum = new CRC32C();
      checksum.update(entry);
      ends[index] = segment.put(entry).putInt((int) checksum.getValue()).position();
    }
  }

  @Test
  void aWholeLogIsLeftAlone() throws IOException {
    assertThat(afterStart(whole)).isEqualTo(whole);
  }

  @Test
  void aWriteThatStopsAtAnyByteIsDropped() throws IOException {
    for (int stop = ends[2] + 1; stop < ends[3]; stop++) {
      byte[] cut = Arrays.copyOf(whole, stop);
      assertThat(afterStart(cut)).hasSize(ends[2]);
      assertThat(afterStart(Arrays.copyOf(cut, whole.length))).hasSize(ends[2]);
    }
  }

  @Test
  void aWriteOfWhichOnlyLaterSectorsArrivedIsDropped() throws IOException {
    int boundary = (ends[1] / SECTOR + 1) * SECTOR;
    for (int[] hole : new int[][] {{ends[1], boundary}, {boundary, boundary + SECTOR}}) {
      byte[] torn = whole.clone();
      Arrays.fill(torn, hole[0], hole[1], (byte) 0);
      assertThat(afterStart(torn)).hasSize(ends[1]);
    }
  }

  @Test
  void aWrongByteIsDamageEvenIfItMakesAnEntryReachPastTheEnd() {
    for (int at = ends[0]; at < ends[2]; at++) {
      for (int wrong : new int[] {0, whole[at] ^ 0x40, whole[at] ^ 0x80}) {
        byte[] damaged = whole.clone();
        damaged[at] = (byte) wrong;
        if (damaged[at] != whole[at]) {
          assertThatThrownBy(() -> afterStart(damaged)).hasMessageContaining("damaged");
        }
      }
    }
  }

  @Test
  void aLastEntryThatWasWrittenToItsEndIsNotTorn() {
    whole[ends[3] - 100] ^= 1;

    assertThatThrownBy(() -> afterStart(whole)).hasMessageContaining("damaged");
  }

  @Test
  void theLogOfARunningMemberIsNotTouched() throws Exception {
    try (var cluster = new Cluster(folder, "a").startAll()) {
      var storage =
          cluster.node("a").log.raftAssembly.raft.division().getRaftStorage().getStorageDir();

      assertThatThrownBy(() -> TornTail.dropIn(storage.getCurrentDir().toPath(), -1))
          .isInstanceOf(OverlappingFileLockException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"RaftLog1", "middle", "last"})
  void aLoneVoterTakesNoZeroedSectorOfAcknowledgedEntriesForATornWrite(String hit)
      throws Exception {
    try (var cluster = new Cluster(folder, "a").startAll()) {
      Node node = cluster.node("a");
      for (String label : List.of("first", "middle", "last")) {
        node.log.append(Notebook.record(label, 4 * SECTOR));
        node.read();
      }
      Path log =
          node.log
              .raftAssembly
              .raft
              .division()
              .getRaftStorage()
              .getStorageDir()
              .getCurrentDir()
              .toPath();
      cluster.crash("a");
      Path file = log.resolve("log_inprogress_0");
      byte[] intact = Files.readAllBytes(file);
      byte[] damaged = intact.clone();
      int sector = new String(intact, ISO_8859_1).indexOf(hit) / SECTOR * SECTOR;
      Arrays.fill(damaged, sector, hit.equals("last") ? damaged.length : sector + SECTOR, (byte) 0);
      Files.write(file, damaged);

      assertThatThrownBy(() -> cluster.start("a")).hasMessageContaining("damaged");

      assertThat(file).hasBinaryContent(damaged);
      Files.write(file, intact);
      assertThat(cluster.start("a").read()).containsExactly("first", "middle", "last");
    }
  }

  @Test
  void norDoesItIfItsNoteOfThemIsZeroedToo() throws Exception {
    try (var cluster = new Cluster(folder, "a").startAll()) {
      Node node = cluster.node("a");
      node.commit("last");
      Path log = RatisSettings.logFolder(node.log.raftAssembly.replaced.settings());
      cluster.crash("a");
      Path file = log.resolve("log_inprogress_0");
      byte[] damaged = Files.readAllBytes(file);
      Arrays.fill(
          damaged, new String(damaged, ISO_8859_1).indexOf("last"), damaged.length, (byte) 0);
      Files.write(file, damaged);
      Files.write(log.resolve("acknowledged"), new byte[16]);

      assertThatThrownBy(() -> cluster.start("a")).hasMessageContaining("acknowledged is damaged");
    }
  }

  private byte[] afterStart(byte[] segment) throws IOException {
    Path log = Files.createDirectories(folder.resolve("current"));
    Path file = Files.write(log.resolve("log_inprogress_0"), segment);
    TornTail.dropIn(log, -1);
    return Files.readAllBytes(file);
  }
}
