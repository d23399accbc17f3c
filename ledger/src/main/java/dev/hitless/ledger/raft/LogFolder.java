package dev.hitless.ledger.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Makes the names in Ratis's folder durable. Ratis syncs its files and never their directory, so a
 * loss of power could take a new segment whole, or undo the rename that stores a term and a vote.
 *
 * <p>A member calls this before it grants or asks for a vote, acknowledges entries, or lets anybody
 * learn that they are committed, since a leader counts its own copy. Thread-safe.
 */
final class LogFolder {
  private final Path path;
  private final LongSupplier commitIndex;
  private final BooleanSupplier votesAlone;
  private final SyncedIndexFile syncedIndexFile;
  private final Runnable beforePromise;
  private final FatalErrorHandler fatalErrorHandler;
  private final AtomicLong syncedCommitIndex = new AtomicLong(-1);
  private volatile Set<String> syncedNames = Set.of();

  LogFolder(
      Path path,
      LongSupplier commitIndex,
      BooleanSupplier votesAlone,
      Runnable beforePromise,
      FatalErrorHandler fatalErrorHandler) {
    this.beforePromise = beforePromise;
    this.votesAlone = votesAlone;
    syncedIndexFile = new SyncedIndexFile(path);
    this.path = path;
    this.fatalErrorHandler = fatalErrorHandler;
    this.commitIndex = commitIndex;
  }

  /** Before Ratis starts. A process that was killed may have left writes that only look durable. */
  void syncLeftovers() throws IOException {
    if (Files.exists(path)) {
      Folders.syncAll(path);
    }
  }

  void syncWithParents() throws IOException {
    Folders.syncWithParents(path);
    beforePromise.run();
  }

  /** For a new term or vote, and for entries that replace others: the names may look the same. */
  void sync() throws IOException {
    Set<String> names = names();
    try {
      Folders.sync(path);
    } catch (ClosedByInterruptException e) {
      // Ratis interrupts an election that is over. That says nothing of the disk.
      throw e;
    } catch (IOException e) {
      fatalErrorHandler.diskFailed(e);
      throw e;
    }
    syncedNames = names;
    beforePromise.run();
  }

  /** Costs a listing of the folder, and a sync only after a segment was begun or removed. */
  void syncIfChanged() throws IOException {
    if (!names().equals(syncedNames)) {
      sync();
    }
    beforePromise.run();
  }

  /** Completes when a synced entry may be spoken of, which is nearly always at once. */
  CompletableFuture<Void> syncThrough(long committed) throws IOException {
    if (committed <= syncedCommitIndex.get()) {
      return CompletableFuture.completedFuture(null);
    }
    long covered = Math.max(committed, commitIndex.getAsLong());
    beforePromise.run();
    boolean alone = votesAlone.getAsBoolean();
    CompletableFuture<Void> synced =
        !alone && names().equals(syncedNames)
            ? CompletableFuture.completedFuture(null)
            : CompletableFuture.runAsync(
                () -> syncUnchecked(alone, covered), Thread::startVirtualThread);
    return synced.thenRun(() -> syncedCommitIndex.accumulateAndGet(covered, Math::max));
  }

  private void syncUnchecked(boolean alone, long covered) {
    try {
      // The note must not outlast the name of its entry's segment. Its own name may be new too.
      syncIfChanged();
      if (alone) {
        note(covered);
        syncIfChanged();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void note(long committed) throws IOException {
    try {
      syncedIndexFile.note(committed);
    } catch (IOException e) {
      fatalErrorHandler.diskFailed(e);
      throw e;
    }
  }

  private Set<String> names() throws IOException {
    String[] names = path.toFile().list();
    if (names == null) {
      throw new IOException("can't list " + path);
    }
    return Set.copyOf(List.of(names));
  }
}
