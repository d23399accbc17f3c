package dev.hitless.ledger.raft;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.store.PageCache;
import dev.hitless.ledger.store.RocksStore;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * The stores in a member's data folder.
 *
 * <p>Only {@code snapshots/INDEX-TERM} and Ratis's {@code log} outlive the process. The live store
 * is made afresh from the latest snapshot at every start, so a crash can't leave it torn.
 */
final class SnapshotStore implements StateMachineStorage {
  private static final Pattern SNAPSHOT_NAME = Pattern.compile("(\\d{19})-(\\d+)");
  private static final String LIVE_PREFIX = "live-";
  private static final String MOVED_ASIDE = "snapshots.tmp";

  private record Snapshot(Path folder, SnapshotInfo info) {}

  private final Path directory;
  private final Path snapshots;
  private final Path incoming;
  private final Path draft;
  private volatile @Nullable Snapshot latest;
  private boolean receiving;
  private int liveStores;

  SnapshotStore(Path directory) {
    this.directory = directory;
    snapshots = directory.resolve("snapshots");
    incoming = directory.resolve("incoming");
    draft = directory.resolve("draft");
  }

  /**
   * Before Ratis starts, and so before it has locked the folder. Ratis moves the snapshots aside
   * before it puts a received one in their place, and the process may have ended in between.
   */
  synchronized void recover() throws IOException {
    for (Path entry : Folders.list(directory)) {
      if (entry.getFileName().toString().startsWith(MOVED_ASIDE)
          && Folders.list(snapshots).isEmpty()) {
        Files.move(entry, snapshots, StandardCopyOption.REPLACE_EXISTING);
      }
    }
    if (Files.exists(snapshots)) {
      // The log that it replaces may go next.
      Folders.syncAll(snapshots);
      Folders.sync(directory);
    }
    findLatest();
  }

  /** Clears away what an earlier process left half done, and finds the latest snapshot. */
  synchronized void open() throws IOException {
    Files.createDirectories(snapshots);
    dropLeftovers();
    Folders.syncAll(snapshots);
    findLatest();
  }

  /** Only after {@link #recover}, and while no other process uses the folder. */
  synchronized void dropLeftovers() throws IOException {
    for (Path entry : Folders.list(directory)) {
      String name = entry.getFileName().toString();
      if (name.startsWith(LIVE_PREFIX) || name.startsWith(MOVED_ASIDE)) {
        Folders.delete(entry);
      }
    }
  }

  /** Ratis is about to put a received snapshot in place of all others, without syncing it. */
  synchronized void beginReceipt() throws IOException {
    receiving = true;
    Folders.syncAll(incoming);
  }

  synchronized void endReceipt() throws IOException {
    Folders.sync(directory);
    findLatest();
    receiving = false;
  }

  /** Deletes the part of a snapshot that has been received. */
  void dropIncoming() throws IOException {
    Folders.delete(incoming);
  }

  private void findLatest() throws IOException {
    dropIncoming();
    for (Path folder : Folders.list(snapshots)) {
      Matcher name = SNAPSHOT_NAME.matcher(folder.getFileName().toString());
      if (name.matches()) {
        latest = describe(folder, Long.parseLong(name.group(2)), Long.parseLong(name.group(1)));
      }
    }
  }

  /** A new live store that holds the latest snapshot, or nothing if there is none. */
  synchronized RocksStore openLive() throws IOException {
    Path live = directory.resolve(LIVE_PREFIX + liveStores++);
    Snapshot source = latest;
    if (source != null) {
      inspect(source).close();
      Folders.linkStore(source.folder(), live);
      PageCache.beginLoading(live);
    }
    return RocksStore.open(live);
  }

  /** Likewise, unless the snapshot is just being replaced. */
  synchronized Optional<RocksStore> openCopy() throws IOException {
    return receiving ? Optional.empty() : Optional.of(openLive());
  }

  /** Gives another data folder on this disk the latest snapshot, if there is one. */
  synchronized void linkLatestInto(Path other) throws IOException {
    if (latest instanceof Snapshot(Path folder, _)) {
      Folders.linkStore(folder, other.resolve(directory.relativize(folder)));
    }
  }

  /** An unused place for a checkpoint. For one thread only. */
  Path freshDraft() throws IOException {
    dropDraft();
    return draft;
  }

  void dropDraft() throws IOException {
    Folders.delete(draft);
    Folders.delete(directory.resolve("draft.tmp"));
  }

  /** Makes a checkpoint the latest snapshot, unless there is a later one. */
  synchronized void publish(Path checkpoint, LogPosition position) throws IOException {
    if (receiving || position.index() <= latestIndex()) {
      return;
    }
    Files.createDirectories(snapshots);
    List<Path> outdated = Folders.list(snapshots);
    Path folder = snapshots.resolve("%019d-%d".formatted(position.index(), position.term()));
    Files.move(checkpoint, folder);
    Folders.sync(snapshots);
    latest = describe(folder, position.term(), position.index());
    for (Path old : outdated) {
      Folders.delete(old);
    }
  }

  /** Checks every byte of the latest snapshot, so that damage isn't passed on to others. */
  synchronized Optional<SnapshotInfo> verifiedLatest() throws IOException {
    Snapshot snapshot = latest;
    if (snapshot == null || receiving) {
      return Optional.empty();
    }
    try (var store = inspect(snapshot)) {
      store.verify();
    }
    return Optional.of(snapshot.info());
  }

  /** RocksDB takes a damaged manifest for one torn by a crash, and opens an older state. */
  private static RocksStore inspect(Snapshot snapshot) throws IOException {
    var store = RocksStore.inspect(snapshot.folder());
    long index = new EntryDecoder(store).position().index();
    if (index != snapshot.info().getIndex()) {
      store.close();
      throw new IOException("the snapshot " + snapshot.folder() + " ends at entry " + index);
    }
    return store;
  }

  /** Empty unless that folder is named as a snapshot is. */
  static Optional<Long> indexNamedBy(Path folder) {
    Matcher name = SNAPSHOT_NAME.matcher(folder.toFile().getName());
    return name.matches() ? Optional.of(Long.parseLong(name.group(1))) : Optional.empty();
  }

  long latestBytes() {
    Snapshot snapshot = latest;
    return snapshot == null
        ? 0
        : snapshot.info().getFiles().stream()
            .mapToLong(file -> file.getPath().toFile().length())
            .sum();
  }

  long latestIndex() {
    Snapshot snapshot = latest;
    return snapshot == null ? -1 : snapshot.info().getIndex();
  }

  private static Snapshot describe(Path folder, long term, long index) throws IOException {
    var files = Folders.storeFiles(folder).stream().map(file -> new FileInfo(file, null)).toList();
    return new Snapshot(folder, new FileListSnapshotInfo(files, term, index));
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    Snapshot snapshot = latest;
    return snapshot == null ? null : snapshot.info();
  }

  @Override
  public File getSnapshotDir() {
    return snapshots.toFile();
  }

  @Override
  public File getTmpDir() {
    return incoming.toFile();
  }

  // Ratis calls these only for snapshots that it takes itself.

  @Override
  public void init(RaftStorage storage) {}

  @Override
  public void format() {}

  @Override
  public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}
}
