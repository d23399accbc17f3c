package dev.hitless.agent.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.Successor;
import dev.hitless.policy.ClusterId;
import dev.hitless.policy.Epoch;
import dev.hitless.protocol.FormatLevel;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;

class FenceFileTest {
  @TempDir Path folder;

  @Test
  void theHighestEpochKeepsItsSeal() throws IOException {
    var fence = new FenceFile(folder);
    fence.storeGeneration(1);
    fence.storeEpoch(new Epoch(9), -9);
    fence.storeEpoch(new Epoch(8), 8);

    assertThat(new FenceFile(folder).read().epochSeal()).isEqualTo(-9);
  }

  @Test
  void onlyTheFirstAgentToStoreAGenerationMayUseIt(@TempDir Path own) throws IOException {
    assertThat(new FenceFile(own).storeGeneration(12)).isEqualTo(new Event.Stored());
    assertThat(new FenceFile(own).storeGeneration(1)).isEqualTo(new Event.Stored());
    assertThat(new FenceFile(own).storeGeneration(12)).isEqualTo(new Event.Taken());
  }

  @Test
  void aSwitchIsAbandonedOnlyIfItsLastMasterIsKnownToHaveDied() throws IOException {
    var old = new FenceFile(folder);
    var fresh = new FenceFile(folder);
    assertThat(fresh.isAbandonedAt(0)).as("with an empty disk").isFalse();
    old.storeGeneration(1);
    assertThat(fresh.isAbandonedAt(1)).as("while it runs").isFalse();
    old.leave();

    assertThat(fresh.isAbandonedAt(1)).isTrue();
    assertThat(fresh.isAbandonedAt(2)).as("under an agent with another disk").isFalse();

    var checksum = new CRC32();
    checksum.update("generation 2".getBytes(StandardCharsets.US_ASCII));
    Files.writeString(
        folder.resolve("fence"),
        "\ngeneration 2 " + Long.toHexString(checksum.getValue()),
        StandardOpenOption.APPEND);
    assertThat(fresh.read().generation()).isEqualTo(2);
    assertThat(fresh.isAbandonedAt(2)).as("under the release before").isFalse();
  }

  @Test
  void aPausedAgentCannotLowerWhatItsSuccessorStored() throws IOException {
    var old = new FenceFile(folder.resolve("leaf-1"));
    var fresh = new FenceFile(folder.resolve("leaf-1"));
    assertThat(old.read()).isEqualTo(new Event.DiskRead(Epoch.NONE, 0, ClusterId.NONE));
    fresh.storeGeneration(2);
    fresh.storeEpoch(new Epoch(9), 0);
    old.storeGeneration(1);
    old.storeEpoch(new Epoch(8), 0);

    assertThat(fresh.read()).isEqualTo(new Event.DiskRead(new Epoch(9), 2, ClusterId.NONE));
  }

  @Test
  void aSuccessorCountsOnlyWhileItRuns() throws IOException {
    var old = new FenceFile(folder);
    var fresh = new FenceFile(folder);
    old.storeGeneration(1);
    assertThat(fresh.read().successor()).isEqualTo(Successor.NONE);
    fresh.storeGeneration(2);
    assertThat(old.read().successor()).isEqualTo(Successor.RUNNING);
    assertThat(fresh.read().successor()).isEqualTo(Successor.NONE);

    fresh.leave();
    assertThat(old.read().successor()).isEqualTo(Successor.GONE);
    old.storeGeneration(3);
    assertThat(old.read().successor()).isEqualTo(Successor.NONE);
    assertThat(folder.toFile().list()).as("the fence, and one agent's lock").hasSize(2);
  }

  @Test
  void anAgentLearnsThatAnotherWasMasterEvenIfTheFolderIsEmptiedAfterwards(@TempDir Path away)
      throws IOException {
    var old = new FenceFile(folder.resolve("leaf-1"));
    var fresh = old.forAnotherAgent();
    old.storeGeneration(1);
    old.takeOver();
    fresh.storeGeneration(2);
    assertThat(old.read().ousted()).as("by an upgrade that may yet be aborted").isFalse();

    fresh.takeOver();
    assertThat(fresh.read().ousted()).isFalse();
    fresh.leave();
    Files.move(folder.resolve("leaf-1"), away.resolve("lost"));
    assertThat(old.read().ousted()).isTrue();
  }

  @Test
  void anAgentKnowsItsOwnGenerationFromTheSameNumberOnAnEmptiedDisk() throws IOException {
    var old = new FenceFile(folder);
    old.storeGeneration(1);
    Files.delete(folder.resolve("fence"));
    assertThat(old.read().successor()).isEqualTo(Successor.UNKNOWN);
    assertThat(old.read().ousted()).isFalse();
    var fresh = new FenceFile(folder);
    fresh.storeGeneration(1);

    assertThat(old.read().successor()).isEqualTo(Successor.RUNNING);
    assertThat(old.read().ousted()).as("by one that couldn't have said so").isTrue();
    fresh.leave();
  }

  @Test
  void theReleaseBeforeReadsEachLineAndIsTakenToRunUntilItIsOutbid() throws IOException {
    var fence = new FenceFile(folder);
    Path file = folder.resolve("fence");
    fence.storeGeneration(1);
    assertThat(Files.readString(file)).matches("\ngeneration 1( to \\d{1,20})? \\w+");
    var crc = new CRC32();
    crc.update("generation 2".getBytes(StandardCharsets.US_ASCII));
    Files.writeString(
        file, "\ngeneration 2 %x".formatted(crc.getValue()), StandardOpenOption.APPEND);
    assertThat(fence.read().successor()).isEqualTo(Successor.RUNNING);
    assertThat(fence.read().ousted()).isTrue();

    fence.storeGeneration(3);
    assertThat(fence.read().successor()).isEqualTo(Successor.NONE);
  }

  @Test
  void theLastClusterThatEarlierReleasesReadIsNone() throws IOException {
    var cluster = new ClusterId(77);
    var fence = new FenceFile(folder);
    fence.storeCluster(cluster);
    fence.hideCluster(cluster, FormatLevel.LOWEST);
    var successor = fence.forAnotherAgent();
    assertThat(successor.read().cluster()).isEqualTo(cluster);
    successor.hideCluster(cluster, FormatLevel.LOWEST);

    assertThat(Files.readString(folder.resolve("fence")))
        .matches("\ncluster 77 \\w+\ncluster 0 \\w+\nlevel 12 to 77 \\w+");
  }

  @Test
  void aLevelThatThisReleaseDoesNotKnowEndsTheTakeover() throws IOException {
    new FenceFile(folder).hideCluster(new ClusterId(77), FormatLevel.SUPPORTED + 1);

    assertThatThrownBy(new FenceFile(folder)::read)
        .hasMessageContaining("Start an agent of the controllers' release");
  }

  @Test
  void aReleaseReplacesAnyStrayEpochAndALateOneDoesNothing() throws IOException {
    var fence = new FenceFile(folder);
    var stray = new Epoch(Long.MIN_VALUE);
    fence.storeEpoch(stray, 0);
    assertThat(fence.read().epoch()).isEqualTo(stray);

    fence.replaceEpoch(stray, new Epoch(5));
    assertThat(fence.read().epoch()).isEqualTo(new Epoch(5));
    fence.storeEpoch(new Epoch(6), 0);
    fence.replaceEpoch(stray, new Epoch(5));
    assertThat(fence.read().epoch()).isEqualTo(new Epoch(6));
  }

  @Test
  void aLineTornOrDamagedAnywhereIsNeverMisreadAndHarmsNoOther() throws IOException {
    var fence = new FenceFile(folder);
    Path file = folder.resolve("fence");
    fence.storeEpoch(new Epoch(5), 0);
    int firstLength = (int) Files.size(file);
    fence.storeEpoch(new Epoch(678), 0);
    byte[] whole = Files.readAllBytes(file);

    for (int at = firstLength + 1; at < whole.length; at++) {
      byte[] flipped = whole.clone();
      flipped[at] ^= 1;
      for (byte[] damaged : List.of(Arrays.copyOf(whole, at), flipped)) {
        Files.write(file, damaged);
        fence.storeGeneration(3);
        assertThat(fence.read()).isEqualTo(new Event.DiskRead(new Epoch(5), 3, ClusterId.NONE));
      }
    }
  }

  static Stream<byte[]> soundLines() {
    return Stream.of("\nepoch 5 f8c27395\ngeneration 3 0".getBytes(StandardCharsets.US_ASCII));
  }

  @MethodSource("soundLines")
  @FuzzTest
  void garbageLowersNothingStoredBeforeOrAfterIt(byte[] garbage) throws IOException {
    var fence = new FenceFile(folder);
    Path file = Files.write(folder.resolve("fence"), garbage);
    fence.storeEpoch(new Epoch(678), 0);
    Files.writeString(file, "\n", StandardOpenOption.APPEND);
    Files.write(file, garbage, StandardOpenOption.APPEND);
    fence.storeGeneration(9);

    assertThat(fence.read()).isEqualTo(new Event.DiskRead(new Epoch(678), 9, ClusterId.NONE));
  }
}
