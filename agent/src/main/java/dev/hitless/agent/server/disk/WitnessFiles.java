package dev.hitless.agent.server.disk;

import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Witnessed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How much of the ledger's history this disk can speak for. The latest mark may change many times a
 * second, and is synced only for a receipt or now and then: its loss only leaves one witness fewer.
 * Thread-safe, if only one thread changes it.
 */
public final class WitnessFiles {
  private static final Logger log = LoggerFactory.getLogger(WitnessFiles.class);

  /** The kernel writes a file back about as often, but never at once after a quiet time. */
  private static final Duration BETWEEN_SYNCS = Duration.ofSeconds(30);

  private final Path sinceFile;
  private final Path latestFile;
  private volatile Witnessed witnessed;
  private long nextSyncNanos = System.nanoTime();

  /** Blocks while it reads the files. */
  WitnessFiles(Path folder) {
    sinceFile = folder.resolve("witnessed-since");
    latestFile = folder.resolve("witnessed-latest");
    var found = Witnessed.newBuilder();
    read(sinceFile).ifPresent(found::setSince);
    read(latestFile).ifPresent(found::setLatest);
    witnessed = found.build();
  }

  private static Optional<Mark> read(Path file) {
    try {
      return Optional.of(Mark.parseFrom(Files.readAllBytes(file)))
          .filter(mark -> mark.getPosition() != 0);
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException e) {
      log.warn("Can't read {}: {}", file, e.toString());
      return Optional.empty();
    }
  }

  public Witnessed get() {
    return witnessed;
  }

  public void raise(Mark latest, Executor disk) {
    if (InstalledTables.isNewer(latest, witnessed.getLatest())) {
      witnessed = witnessed.toBuilder().setLatest(latest).build();
      long nowNanos = System.nanoTime();
      boolean isSyncDue = nowNanos - nextSyncNanos >= 0;
      nextSyncNanos = isSyncDue ? nowNanos + BETWEEN_SYNCS.toNanos() : nextSyncNanos;
      disk.execute(isSyncDue ? this::sync : () -> save(false));
    }
  }

  /** Blocks until the latest mark would outlast a loss of power. Returns false if that fails. */
  public synchronized boolean sync() {
    try {
      SmallFiles.replaceDurably(latestFile, witnessed.getLatest().toByteArray());
      return true;
    } catch (IOException e) {
      log.warn("Can't write {}: {}", latestFile, e.toString());
      return false;
    }
  }

  /** A release gives up the history that the switch has seen, and so the one that its agent has. */
  public void onOrder(Order order, Executor disk) {
    boolean dates = order.hasSurvey() && !order.getSurvey().getAwaitsReceipts();
    if (order.hasRelease() || (dates && !witnessed.hasSince())) {
      Witnessed.Builder next = order.hasRelease() ? Witnessed.newBuilder() : witnessed.toBuilder();
      witnessed = next.setSince(order.getMark()).build();
      disk.execute(() -> save(true));
    }
  }

  /**
   * The folder's sync for the first mark also keeps a latest one that was given up from returning.
   */
  private synchronized void save(boolean withSince) {
    Witnessed now = witnessed;
    try {
      if (withSince) {
        SmallFiles.replace(latestFile, now.getLatest().toByteArray());
        SmallFiles.replaceDurably(sinceFile, now.getSince().toByteArray());
      } else {
        SmallFiles.rewrite(latestFile, now.getLatest().toByteArray());
      }
    } catch (IOException e) {
      log.warn("Can't write {}: {}", latestFile, e.toString());
    }
  }
}
