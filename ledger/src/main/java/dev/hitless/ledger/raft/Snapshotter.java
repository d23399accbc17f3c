package dev.hitless.ledger.raft;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.store.RocksStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * Takes snapshots and backups and purges the log, on a thread of its own. Ratis would do it on the
 * thread that applies entries, and every commit would wait for the flush.
 */
final class Snapshotter {
  /** Time for a follower that has received a snapshot to fetch the log that follows it. */
  private static final Duration LOAN = Duration.ofSeconds(20);

  /** Ratis keeps an index of every entry on the heap, however small the entry is. */
  private static final long MAX_RETAINED_ENTRIES = 200_000;

  /**
   * Under a light load snapshots are cheap, and spare a new JVM seconds of replay after a crash.
   */
  private static final Duration OLD = Duration.ofSeconds(10);

  private static final int SOONER_WHEN_OLD = 16;

  private static final Pattern CLOSED_SEGMENT = Pattern.compile("log_\\d+-(\\d+)");

  private final SnapshotStore snapshotStore;
  private final LogTuning tuning;
  private final FatalErrorHandler fatalErrorHandler;
  private final ExecutorService thread;
  private final AtomicLong bytesSinceSnapshot = new AtomicLong();
  private final AtomicBoolean busy = new AtomicBoolean();
  private volatile long takenNanos = System.nanoTime();
  private volatile long lentUntilNanos = System.nanoTime();

  /** Confined to the thread. */
  private @Nullable RocksStore live;

  Snapshotter(
      String name,
      SnapshotStore snapshotStore,
      LogTuning tuning,
      FatalErrorHandler fatalErrorHandler) {
    this.snapshotStore = snapshotStore;
    this.tuning = tuning;
    this.fatalErrorHandler = fatalErrorHandler;
    thread =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name(name + "-log-snapshots").factory());
  }

  /** Takes charge of the store that is now applied to, and disposes of the one before. */
  void adopt(RocksStore store) {
    run(
        () -> {
          RocksStore old = live;
          live = store;
          if (old != null) {
            old.close();
            Folders.delete(old.directory());
          }
        });
  }

  void countApplied(long bytes) {
    bytesSinceSnapshot.addAndGet(bytes);
  }

  void snapshotIfDue(RaftServer.Division division) {
    boolean isOld = System.nanoTime() - takenNanos > OLD.toNanos();
    long dueBytes = tuning.snapshotBytes() / (isOld ? SOONER_WHEN_OLD : 1);
    if (bytesSinceSnapshot.get() >= dueBytes && busy.compareAndSet(false, true)) {
      run(
          () -> {
            if (System.nanoTime() - lentUntilNanos >= 0 || hasLoanOutlivedItsUse()) {
              snapshot();
              purge(division);
            }
            busy.set(false);
          });
    }
  }

  /** A new snapshot would be less to send than the log since. A borrower may fail without end. */
  private boolean hasLoanOutlivedItsUse() {
    return bytesSinceSnapshot.get() > Math.max(tuning.retainedBytes(), snapshotStore.latestBytes());
  }

  /** The latest snapshot. It, and the log after it, stay while the loan is extended and of use. */
  CompletableFuture<SnapshotInfo> lend() {
    var lent = new CompletableFuture<SnapshotInfo>();
    run(
        () -> {
          try {
            snapshotStore.verifiedLatest().ifPresent(lent::complete);
            extendLoan();
          } finally {
            lent.completeExceptionally(new IOException("there is no snapshot to lend"));
          }
        });
    return lent;
  }

  void extendLoan() {
    lentUntilNanos = System.nanoTime() + LOAN.toNanos();
  }

  /** A backup that fails stops the member only if the store itself is damaged. */
  CompletableFuture<Void> backUp(Path target) {
    var done = new CompletableFuture<Void>();
    run(
        () -> {
          try {
            if (live == null) {
              throw new IOException("nothing is loaded");
            }
            Backups.take(live, snapshotStore.freshDraft(), target, tuning);
            done.complete(null);
          } catch (IOException e) {
            done.completeExceptionally(new BackupRefused(e));
          } finally {
            done.completeExceptionally(new IOException("the store has failed"));
          }
        });
    return done;
  }

  /** Returns when that is done, or has failed. */
  void snapshotNow() {
    run(this::snapshot);
    CompletableFuture.runAsync(() -> {}, thread).join();
  }

  void close() {
    run(
        () -> {
          if (live != null) {
            live.close();
            Folders.delete(live.directory());
          }
        });
    thread.close();
  }

  private void snapshot() throws IOException {
    if (live == null) {
      return;
    }
    bytesSinceSnapshot.set(0);
    takenNanos = System.nanoTime();
    Path checkpoint = snapshotStore.freshDraft();
    live.checkpoint(checkpoint);
    LogPosition position;
    // Entries are applied meanwhile, so only the checkpoint itself knows where it was cut.
    try (var taken = RocksStore.inspect(checkpoint)) {
      position = new EntryDecoder(taken).position();
    }
    if (position.index() > snapshotStore.latestIndex()) {
      snapshotStore.publish(Checkpoints.withoutEarlierStates(checkpoint), position);
    }
    // Its links would keep table files that the store has done with.
    snapshotStore.dropDraft();
  }

  private void purge(RaftServer.Division division) throws IOException {
    Path folder = division.getRaftStorage().getStorageDir().getCurrentDir().toPath();
    var sizesByEnd = new TreeMap<Long, Long>();
    for (Path file : Folders.list(folder)) {
      Matcher name = CLOSED_SEGMENT.matcher(file.getFileName().toString());
      if (name.matches()) {
        sizesByEnd.put(Long.parseLong(name.group(1)), file.toFile().length());
      }
    }
    long upTo = division.getRaftLog().getNextIndex() - MAX_RETAINED_ENTRIES;
    long retained = 0;
    for (var segment : sizesByEnd.descendingMap().entrySet()) {
      retained += segment.getValue();
      if (retained > tuning.retainedBytes()) {
        upTo = Math.max(upTo, segment.getKey());
      }
    }
    // Once the entry that named the members has gone, only a file that Ratis renamed has them.
    Folders.sync(folder);
    division.getRaftLog().purge(Math.min(upTo, snapshotStore.latestIndex()));
  }

  private void run(FatalErrorHandler.Work work) {
    thread.execute(() -> fatalErrorHandler.guard("taking a snapshot", work));
  }
}
