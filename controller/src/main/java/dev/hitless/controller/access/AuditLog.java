package dev.hitless.controller.access;

import com.google.protobuf.util.Timestamps;
import dev.hitless.trust.PrivateFiles;
import dev.hitless.wire.api.AuditEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The calls that this controller has answered, on its own disk within a moment. Each kind has files
 * of its own, so that a flood of one can't push another out.
 */
public final class AuditLog implements AutoCloseable {
  public static final Comparator<AuditEntry> NEWEST_FIRST =
      Comparator.comparing(AuditEntry::getTime, Timestamps.comparator().reversed());

  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final int MOST_WAITING = 100_000;
  private static final long FILE_BYTES = 64 << 20;
  private static final long WRITE_PERIOD_MS = 200;

  /** A disk that hangs must not keep an administrator from dealing with it. */
  private static final long SYNC_TIMEOUT_MS = 2_000;

  /** A disk that takes longer is sick, and must not slow every commit down as well. */
  public static final long COMMIT_SYNC_TIMEOUT_MS = 200;

  /** After such a sync, no commit waits for this long. */
  public static final long SLOW_DISK_MS = 1_000;

  private record Trail(AuditFile file, BlockingQueue<AuditEntry> waiting) {
    Trail(Path file) {
      this(new AuditFile(file, FILE_BYTES), new ArrayBlockingQueue<>(MOST_WAITING));
    }
  }

  private final String controller;
  private final Trail administration;
  private final Trail changes;
  private final Trail attempts;
  private final Trail denials;
  private final LongAdder lost = new LongAdder();
  private final AtomicReference<@Nullable CompletableFuture<Void>> nextWrite =
      new AtomicReference<>();
  private volatile long slowUntilNanos = System.nanoTime();
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("audit").daemon().factory());

  public AuditLog(Path directory, String controller) throws IOException {
    PrivateFiles.createFolder(directory);
    this.controller = controller;
    administration = new Trail(directory.resolve("administration.jsonl"));
    attempts = new Trail(directory.resolve("attempts.jsonl"));
    changes = new Trail(directory.resolve("changes.jsonl"));
    denials = new Trail(directory.resolve("denials.jsonl"));
    writer.scheduleWithFixedDelay(this::write, 0, WRITE_PERIOD_MS, TimeUnit.MILLISECONDS);
  }

  /** An administrator's call. Returns once the entry is on the disk. */
  public void administered(AuditEntry.Builder entry) {
    add(administration, entry);
    try {
      writer.submit(() -> write()).get(SYNC_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException | RejectedExecutionException e) {
      LOG.warn(
          "answering {} before its audit entry is on the disk: {}", entry.getCall(), e.toString());
    }
  }

  /** A dry run, or a change of a tenant that was allowed and is known to have changed nothing. */
  public void attempted(AuditEntry.Builder entry) {
    add(attempts, entry);
  }

  public void changed(AuditEntry.Builder entry) {
    add(changes, entry);
  }

  /** A change of a tenant that was made. Returns once it is on the disk, unless that is slow. */
  public void made(AuditEntry.Builder entry) {
    add(changes, entry);
    if (System.nanoTime() - slowUntilNanos < 0) {
      return;
    }
    try {
      writeSoon().get(COMMIT_SYNC_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException | RejectedExecutionException _) {
      slowUntilNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(SLOW_DISK_MS);
    }
  }

  /** All who come before the write begins share its sync. */
  private CompletableFuture<Void> writeSoon() {
    var own = new CompletableFuture<Void>();
    CompletableFuture<Void> shared = nextWrite.compareAndExchange(null, own);
    if (shared != null) {
      return shared;
    }
    writer.execute(
        () -> {
          nextWrite.set(null);
          write(changes);
          own.complete(null);
        });
    return own;
  }

  public void denied(AuditEntry.Builder entry) {
    add(denials, entry);
  }

  private void add(Trail trail, AuditEntry.Builder entry) {
    if (!trail.waiting.offer(entry.setTime(Timestamps.now()).setController(controller).build())) {
      lost.increment();
    }
  }

  /** Entries that the disk didn't take, or not fast enough. */
  public long lostCount() {
    return lost.sum();
  }

  /** Newest first. */
  public synchronized List<AuditEntry> latest(int limit) {
    write();
    try {
      var entries = new ArrayList<AuditEntry>();
      for (Trail trail : trails()) {
        entries.addAll(trail.file.latest(limit));
      }
      return entries.stream().sorted(NEWEST_FIRST).limit(limit).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<Trail> trails() {
    return List.of(administration, changes, attempts, denials);
  }

  private void write() {
    trails().forEach(this::write);
  }

  private synchronized void write(Trail trail) {
    var entries = new ArrayList<AuditEntry>();
    try {
      if (trail.waiting.drainTo(entries) > 0) {
        trail.file.append(entries);
      }
    } catch (IOException e) {
      lost.add(entries.size());
      LOG.error("lost {} audit entries: {}", entries.size(), e.toString());
    }
  }

  @Override
  public void close() {
    writer.close();
    write();
  }
}
