package dev.hitless.ledger.log;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.store.RocksStore;
import dev.hitless.ledger.store.Store;
import dev.hitless.ledger.store.StoreFailure;
import dev.hitless.trust.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.Consumer;

/** Turns a backup into the first snapshot of a new cluster. */
final class Backups {
  private Backups() {}

  static void seed(Path backup, Path directory, Consumer<Store> amend) throws IOException {
    if (!Folders.list(directory).isEmpty()) {
      throw new IOException(directory + " is not empty: a backup starts a new cluster only");
    }
    if (!Files.exists(backup.resolve("CURRENT"))) {
      throw new IOException(backup + " is not a backup of the ledger");
    }
    var shelf = new Shelf(PrivateFiles.createFolder(directory));
    Path copy = directory.resolve("seed");
    Folders.copyStore(backup, copy);
    try (var store = openWhole(copy, backup)) {
      amend.accept(store);
      var unpacker = new Unpacker(store);
      // The new cluster counts its terms from 1 again, and a log's terms must never fall.
      var position = new LogPosition(1, Math.max(1, unpacker.position().index()));
      unpacker.setPosition(position);
      store.endBatch();
      Path checkpoint = shelf.freshDraft();
      store.checkpoint(checkpoint);
      shelf.publish(checkpoint, position);
    } catch (StoreFailure e) {
      throw new IOException("the backup " + backup + " is damaged: " + e.getMessage(), e);
    } finally {
      Folders.delete(copy);
    }
  }

  /** RocksDB takes a damaged manifest for one torn by a crash, and opens an older state. */
  private static RocksStore openWhole(Path copy, Path backup) throws IOException {
    try (var store = RocksStore.inspect(copy)) {
      store.verify();
      Set<String> listed = store.tableFiles();
      boolean listsAll =
          Folders.storeFiles(copy).stream()
              .map(file -> file.toFile().getName())
              .allMatch(name -> !name.endsWith(".sst") || listed.contains(name));
      if (listed.isEmpty() || !listsAll) {
        throw new IOException("the backup " + backup + " is damaged: its manifest is incomplete");
      }
    }
    return RocksStore.open(copy);
  }
}
