package dev.hitless.controller.access;

import com.google.protobuf.util.Timestamps;
import dev.hitless.trust.PrivateFiles;
import dev.hitless.wire.api.AuditEntry;
import dev.hitless.wire.peer.AuditCopy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.Stream;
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

  /** After such a sync, commits' entries go to another controller at once for this long. */
  public static final long SLOW_DISK_MS = 1_000;

  private static final long ANY_DISK_TIMEOUT_MS = 5_000;

  /** Enough to pass over one silent colleague, and less than an answer may be late. */
  private static final long PAST_DEADLINE_MS = 1_500;

  private record Waiting(AuditEntry entry, CompletableFuture<Boolean> written) {}

  private record Trail(AuditFile file, BlockingQueue<Waiting> waiting, AtomicBoolean isDue) {
    Trail(Path file) {
      this(
          new AuditFile(file, FILE_BYTES),
          new ArrayBlockingQueue<>(MOST_WAITING),
          new AtomicBoolean());
    }
  }

  private final String controller;
  private final Trail administration;
  private final Trail changes;
  private final Trail attempts;
  private final Trail denials;
  private final LongAdder lost = new LongAdder();
  private volatile Predicate<AuditCopy> colleagues = _ -> false;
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

  /** Where an entry goes as well if the disk is slow. The call blocks, and says if it is safe. */
  public void copyTo(Predicate<AuditCopy> colleagues) {
    this.colleagues = colleagues;
  }

  /** An administrator's call. Returns once the entry is on a disk, or none has taken it in time. */
  public void administered(AuditEntry.Builder entry) {
    var copy = AuditCopy.newBuilder().setEntry(stamped(entry)).setAdministration(true).build();
    CompletableFuture<Boolean> own = writeSoon(copy);
    if (!await(own, SYNC_TIMEOUT_MS) && !await(hereOrElsewhere(own, copy), SYNC_TIMEOUT_MS)) {
      LOG.warn("answering {} before its audit entry is on any disk", entry.getCall());
    }
  }

  /** A dry run, or a change of a tenant that was allowed and is known to have changed nothing. */
  public void attempted(AuditEntry.Builder entry) {
    add(attempts, stamped(entry));
  }

  public void changed(AuditEntry.Builder entry) {
    add(changes, stamped(entry));
  }

  /** A change of a tenant that was made. False if no disk has taken the entry in time. */
  public boolean made(AuditEntry.Builder entry, Duration untilDeadline) {
    var copy = AuditCopy.newBuilder().setEntry(stamped(entry)).build();
    CompletableFuture<Boolean> own = writeSoon(copy);
    if (System.nanoTime() - slowUntilNanos >= 0) {
      if (await(own, COMMIT_SYNC_TIMEOUT_MS)) {
        return true;
      }
      slowUntilNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(SLOW_DISK_MS);
    }
    long patienceMs = Math.min(ANY_DISK_TIMEOUT_MS, untilDeadline.toMillis() + PAST_DEADLINE_MS);
    return await(hereOrElsewhere(own, copy), patienceMs);
  }

  /** Another controller's entry. False if it is not on the disk in time. */
  public boolean keep(AuditCopy copy) {
    return await(writeSoon(copy), SYNC_TIMEOUT_MS);
  }

  private CompletableFuture<Boolean> hereOrElsewhere(
      CompletableFuture<Boolean> own, AuditCopy copy) {
    var theirs =
        CompletableFuture.supplyAsync(() -> colleagues.test(copy), Thread::startVirtualThread);
    CompletableFuture<Boolean> either = own.thenCombine(theirs, Boolean::logicalOr);
    Stream.of(own, theirs)
        .forEach(
            each ->
                each.thenAccept(
                    kept -> {
                      if (kept) {
                        either.complete(true);
                      }
                    }));
    return either;
  }

  private static boolean await(CompletableFuture<Boolean> written, long timeoutMs) {
    try {
      return written.get(timeoutMs, TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    } catch (ExecutionException | TimeoutException _) {
      return false;
    }
  }

  /** All who come before the write begins share its sync. */
  private CompletableFuture<Boolean> writeSoon(AuditCopy copy) {
    Trail trail = copy.getAdministration() ? administration : changes;
    CompletableFuture<Boolean> written = add(trail, copy.getEntry());
    if (!trail.isDue.getAndSet(true)) {
      try {
        writer.execute(() -> write(trail));
      } catch (RejectedExecutionException _) {
        written.complete(false);
      }
    }
    return written;
  }

  public void denied(AuditEntry.Builder entry) {
    add(denials, stamped(entry));
  }

  private AuditEntry stamped(AuditEntry.Builder entry) {
    return entry.setTime(Timestamps.now()).setController(controller).build();
  }

  private CompletableFuture<Boolean> add(Trail trail, AuditEntry entry) {
    var written = new CompletableFuture<Boolean>();
    if (!trail.waiting.offer(new Waiting(entry, written))) {
      lost.increment();
      written.complete(false);
    }
    return written;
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
    trail.isDue.set(false);
    var entries = new ArrayList<Waiting>();
    try {
      if (trail.waiting.drainTo(entries) > 0) {
        trail.file.append(entries.stream().map(Waiting::entry).toList());
        entries.forEach(each -> each.written.complete(true));
      }
    } catch (IOException e) {
      entries.forEach(each -> each.written.complete(false));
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
