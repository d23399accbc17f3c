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
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The changes and denials that this controller has answered, on its own disk within a moment.
 * Denials are kept apart, so that a flood of them can't push the changes out.
 */
public final class AuditLog implements AutoCloseable {
  public static final Comparator<AuditEntry> NEWEST_FIRST =
      Comparator.comparing(AuditEntry::getTime, Timestamps.comparator().reversed());

  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final int MOST_WAITING = 100_000;
  private static final long FILE_BYTES = 64 << 20;
  private static final long WRITE_PERIOD_MS = 200;

  private record Trail(AuditFile file, BlockingQueue<AuditEntry> waiting) {
    Trail(Path file) {
      this(new AuditFile(file, FILE_BYTES), new ArrayBlockingQueue<>(MOST_WAITING));
    }
  }

  private final String controller;
  private final Trail changes;
  private final Trail denials;
  private final LongAdder lost = new LongAdder();
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("audit").daemon().factory());

  public AuditLog(Path directory, String controller) throws IOException {
    PrivateFiles.createFolder(directory);
    this.controller = controller;
    changes = new Trail(directory.resolve("changes.jsonl"));
    denials = new Trail(directory.resolve("denials.jsonl"));
    writer.scheduleWithFixedDelay(this::write, 0, WRITE_PERIOD_MS, TimeUnit.MILLISECONDS);
  }

  public void changed(AuditEntry.Builder entry) {
    add(changes, entry);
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
      var entries = new ArrayList<>(changes.file.latest(limit));
      entries.addAll(denials.file.latest(limit));
      return entries.stream().sorted(NEWEST_FIRST).limit(limit).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void write() {
    for (Trail trail : List.of(changes, denials)) {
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
  }

  @Override
  public void close() {
    writer.close();
    write();
  }
}
