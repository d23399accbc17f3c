package dev.hitless.ledger.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.store.RocksStore;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColdDiskTest {
  @TempDir Path root;

  @Test
  void aStartReadsTheWholeStoreIntoMemoryBeforeAnybodyAsks() throws Exception {
    var snapshots = new SnapshotStore(root);
    Path draft = snapshots.freshDraft();
    try (var store = RocksStore.open(root.resolve("first"))) {
      var random = new Random(1);
      for (int key = 0; key < 8_000; key++) {
        byte[] value = new byte[4_000];
        random.nextBytes(value);
        store.put(("value " + key).getBytes(UTF_8), value);
      }
      new EntryDecoder(store).setPosition(new LogPosition(1, 1));
      store.endBatch();
      store.checkpoint(draft);
    }
    Path table = root.resolve("table");
    try (var tables = Files.newDirectoryStream(draft, "*.sst")) {
      Files.createLink(table, tables.iterator().next());
    }
    snapshots.publish(draft, new LogPosition(1, 1));
    new ProcessBuilder("dd", "if=" + table, "iflag=nocache", "count=0").start().waitFor();
    assumeFalse(isInMemory(table), "this file system keeps its files in memory");

    try (var _ = snapshots.openLive()) {
      Cluster.eventually("the table is in memory", () -> isInMemory(table));
    }
  }

  private static boolean isInMemory(Path file) throws IOException {
    try (var channel = FileChannel.open(file);
        var arena = Arena.ofConfined()) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena).isLoaded();
    }
  }
}
