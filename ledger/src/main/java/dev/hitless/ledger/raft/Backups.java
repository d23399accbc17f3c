package dev.hitless.ledger.raft;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.gate.Terms;
import dev.hitless.ledger.store.RocksStore;
import dev.hitless.ledger.store.Store;
import dev.hitless.ledger.store.StoreFailure;
import dev.hitless.trust.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.Consumer;

/** Takes a backup, and turns one into the first snapshot of a new cluster. */
final class Backups {
  private static final String UNFINISHED = ".unfinished";

  private Backups() {}

  /**
   * The target gets its name only once it has been read back. A {@link StoreFailure} means that the
   * live store is damaged.
   *
   * @param draft an unused place beside the live store
   */
  static void take(RocksStore live, Path draft, Path target, LogTuning tuning) throws IOException {
    if (!Folders.list(target).isEmpty()) {
      throw new IOException(target + " is not empty");
    }
    Path copy = target.resolveSibling(target.getFileName() + UNFINISHED);
    try {
      PrivateFiles.createFolder(copy);
      // A checkpoint takes room too, for what was only in memory.
      requireRoom(live.directory(), copy, tuning);
      live.checkpoint(draft);
      Path source = Checkpoints.withoutEarlierStates(draft);
      requireRoom(source, copy, tuning);
      Folders.copyStore(source, copy);
      verifyCopy(copy, source);
      Files.move(copy, target, StandardCopyOption.ATOMIC_MOVE);
      Folders.syncWithParents(target);
    } finally {
      Folders.delete(copy);
      Folders.delete(draft);
    }
  }

  /** On the ledger's own disk, room must be left to compact the store and to take a snapshot. */
  private static void requireRoom(Path store, Path copy, LogTuning tuning) throws IOException {
    long size = Folders.list(store).stream().mapToLong(file -> file.toFile().length()).sum();
    long needed =
        Files.getFileStore(copy).equals(Files.getFileStore(store))
            ? 2 * size + tuning.snapshotBytes() + tuning.reserveBytes()
            : size;
    long free = copy.toFile().getUsableSpace();
    if (free < needed) {
      throw new IOException(
          "it needs %d MiB, with what the ledger needs to go on, and only %d MiB are free. Move older backups out of %s"
              .formatted(Math.ceilDiv(needed, 1 << 20), free >> 20, copy.getParent()));
    }
  }

  private static void verifyCopy(Path copy, Path source) throws IOException {
    try {
      verify(copy, copy);
    } catch (StoreFailure e) {
      verify(source, source);
      throw new IOException("the copy can't be read back: " + e.getMessage(), e);
    }
  }

  static void dropUnfinished(Path backups) throws IOException {
    for (Path entry : Folders.list(backups)) {
      if (entry.toString().endsWith(UNFINISHED)) {
        Folders.delete(entry);
      }
    }
  }

  static void seed(Path backup, Path directory, Consumer<Store> amend) throws IOException {
    if (!Folders.list(directory).isEmpty()) {
      throw new IOException(directory + " is not empty: a backup starts a new cluster only");
    }
    if (!Files.isRegularFile(backup) && !Files.exists(backup.resolve("CURRENT"))) {
      throw new IOException(backup + " is not a backup of the ledger");
    }
    var snapshotStore = new SnapshotStore(PrivateFiles.createFolder(directory));
    Path copy = directory.resolve("seed");
    try (var store = openCopy(backup, copy)) {
      amend.accept(store);
      var entryDecoder = new EntryDecoder(store);
      // Alike for all founders, and a term that no election has, so no lost log continues this one.
      long term = Terms.firstOfNextEra(entryDecoder.position().term());
      var position = new LogPosition(term, Math.max(1, entryDecoder.position().index()));
      TermFile.preset(
          RatisSettings.logFolder(directory), Terms.skippedTo(System.currentTimeMillis(), term));
      entryDecoder.setPosition(position);
      store.endBatch();
      Path checkpoint = snapshotStore.freshDraft();
      store.checkpoint(checkpoint);
      snapshotStore.publish(Checkpoints.withoutEarlierStates(checkpoint), position);
      snapshotStore.dropDraft();
    } catch (StoreFailure e) {
      throw new IOException("the backup " + backup + " is damaged: " + e.getMessage(), e);
    } finally {
      Folders.delete(copy);
    }
  }

  private static RocksStore openCopy(Path backup, Path copy) throws IOException {
    if (Files.isDirectory(backup)) {
      Folders.copyStore(backup, copy);
    } else {
      BackupFile.unpack(backup, copy);
      Folders.syncAll(copy);
    }
    verify(copy, backup);
    return RocksStore.open(copy);
  }

  static void verify(Path copy, Path backup) throws IOException {
    try (var store = RocksStore.inspect(copy)) {
      store.verify();
      store.verifyManifest();
      long index = new EntryDecoder(store).position().index();
      if (SnapshotStore.indexNamedBy(backup).orElse(index) != index) {
        throw new IOException("the backup " + backup + " is damaged: its manifest is incomplete");
      }
    }
  }
}
