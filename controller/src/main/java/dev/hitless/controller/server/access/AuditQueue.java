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

  private record Waiting(AuditEntry entry, CompletableFuture<Boolean> written) {}

  private final AuditFile file;
  private final Executor writer;
  private final Object fileLock;
  private final BlockingQueue<Waiting> waiting = new ArrayBlockingQueue<>(MAX_WAITING);
  private final AtomicBoolean isDue = new AtomicBoolean();
  private final LongAdder lost = new LongAdder();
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
    } else if (!isDue.getAndSet(true)) {
      try {
        writer.execute(this::flush);
      } catch (RejectedExecutionException _) {
        written.complete(false);
      }
    }
    return written;
  }

  long lostCount() {
    return lost.sum();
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
    if (waiting.drainTo(entries) > 0) {
      boolean written = write(entries.stream().map(Waiting::entry).toList());
      entries.forEach(each -> each.written.complete(written));
    }
  }

  /** Blocks, and says whether they are durable. */
  boolean write(List<AuditEntry> entries) {
    synchronized (fileLock) {
      try {
        long missing = lost.sum() - reported;
        Stream<AuditEntry> gap =
            gapEntry.filter(_ -> missing > 0).map(of -> of.apply(missing)).stream();
        file.append(Stream.concat(entries.stream(), gap).toList());
        reported += missing;
        return true;
      } catch (IOException e) {
        lost.add(entries.size());
        LOG.error("could not write {} audit entries: {}", entries.size(), e.toString());
        return false;
      }
    }
  }
}
