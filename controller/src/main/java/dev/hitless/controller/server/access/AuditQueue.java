package dev.hitless.controller.server.access;

import dev.hitless.wire.api.AuditEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The entries on their way to one file. All that come before a write begins share its sync. */
final class AuditQueue {
  private static final Logger LOG = LoggerFactory.getLogger(AuditQueue.class);
  private static final int MAX_WAITING = 100_000;
  private static final long FILE_BYTES = 64 << 20;

  /** Entries that the disk has refused, and that wait in memory for it to be mended. */
  private static final int MAX_REFUSED = 10_000;

  private record Waiting(AuditEntry entry, CompletableFuture<Boolean> written) {}

  private final AuditFile file;
  private final Executor writer;
  private final Object fileLock;
  private final BlockingQueue<Waiting> waiting = new ArrayBlockingQueue<>(MAX_WAITING);
  private final AtomicBoolean isDue = new AtomicBoolean();
  private final LongAdder lost = new LongAdder();
  private final LongAdder everRefused = new LongAdder();
  private volatile List<AuditEntry> refused = List.of();
  private Optional<LongFunction<AuditEntry>> gapEntry = Optional.empty();
  private long reported;

  AuditQueue(Path file, Executor writer, Object fileLock) {
    this.file = new AuditFile(file, FILE_BYTES);
    this.writer = writer;
    this.fileLock = fileLock;
  }

  /** Before any use. The next write after a loss then says how many entries are missing. */
  void reportGapsAs(LongFunction<AuditEntry> entry) {
    gapEntry = Optional.of(entry);
  }

  /** Never blocks. The result says whether the entry is durable. */
  CompletableFuture<Boolean> add(AuditEntry entry) {
    var written = new CompletableFuture<Boolean>();
    if (!waiting.offer(new Waiting(entry, written))) {
      lost.increment();
      written.complete(false);
    } else if (!flushSoon()) {
      written.complete(false);
    }
    return written;
  }

  /** Never blocks. */
  void retryRefused() {
    if (!refused.isEmpty()) {
      flushSoon();
    }
  }

  /** False once the log is closed. */
  private boolean flushSoon() {
    try {
      if (!isDue.getAndSet(true)) {
        writer.execute(this::flush);
      }
      return true;
    } catch (RejectedExecutionException _) {
      return false;
    }
  }

  /** With those that were refused at first, and may have been written since. */
  long lostCount() {
    return lost.sum() + everRefused.sum();
  }

  /** Newest first, with all that were added before the call. */
  List<AuditEntry> latest(int limit) {
    synchronized (fileLock) {
      writeWaiting();
      try {
        return file.latest(limit);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  void flush() {
    synchronized (fileLock) {
      isDue.set(false);
      writeWaiting();
    }
  }

  private void writeWaiting() {
    var entries = new ArrayList<Waiting>();
    waiting.drainTo(entries);
    List<AuditEntry> all =
        Stream.concat(refused.stream(), entries.stream().map(Waiting::entry)).toList();
    if (all.isEmpty()) {
      return;
    }
    boolean written = append(all, entries.size());
    if (written) {
      refused = List.of();
    } else {
      int kept = Math.min(all.size(), MAX_REFUSED);
      everRefused.add(kept - refused.size());
      lost.add(all.size() - kept);
      refused = List.copyOf(all.subList(0, kept));
    }
    entries.forEach(each -> each.written.complete(written));
  }

  /** Blocks, and says whether they are durable. */
  boolean write(List<AuditEntry> entries) {
    synchronized (fileLock) {
      boolean written = append(entries, entries.size());
      if (!written) {
        lost.add(entries.size());
      }
      return written;
    }
  }

  /** A failure is logged only if some of the entries are new. */
  private boolean append(List<AuditEntry> entries, int newCount) {
    try {
      long missing = lost.sum() - reported;
      Stream<AuditEntry> gap =
          gapEntry.filter(_ -> missing > 0).map(of -> of.apply(missing)).stream();
      file.append(Stream.concat(entries.stream(), gap).toList());
      reported += missing;
      return true;
    } catch (IOException e) {
      if (newCount > 0) {
        LOG.error("could not write {} audit entries: {}", newCount, e.toString());
      }
      return false;
    }
  }
}
