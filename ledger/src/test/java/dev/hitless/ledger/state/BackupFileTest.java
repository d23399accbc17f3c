package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.raft.BackupFile;
import dev.hitless.ledger.store.RocksStore;
import dev.hitless.wire.ledger.StoredAdmin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFileTest {
  @TempDir Path folder;

  @Test
  void twoRestoresOfOneBackupAreTwoHistories() throws IOException {
    assertThat(historyAfterSkippingTo(20_000)).isNotEqualTo(historyAfterSkippingTo(50_000));
  }

  private String historyAfterSkippingTo(int version) throws IOException {
    Path checkpoint = folder.resolve("checkpoint-" + version);
    try (var store = RocksStore.open(folder.resolve("live-" + version))) {
      store.put(
          Keys.ADMIN, StoredAdmin.newBuilder().setSkippedToVersion(version).build().toByteArray());
      store.endBatch();
      store.checkpoint(checkpoint);
    }
    Path backup = folder.resolve(version + ".zip");
    try (var zip = new ZipOutputStream(Files.newOutputStream(backup));
        var files = Files.list(checkpoint)) {
      for (Path file : files.toList()) {
        zip.putNextEntry(new ZipEntry(file.getFileName().toString()));
        Files.copy(file, zip);
      }
    }
    return BackupFile.verify(backup, folder);
  }
}
