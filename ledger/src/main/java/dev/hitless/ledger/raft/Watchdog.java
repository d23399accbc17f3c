package dev.hitless.ledger.raft;

import java.io.IOException;
import java.time.Duration;
import org.apache.ratis.server.RaftServer;

/** Looks for what Ratis doesn't report: that it has closed, has no leader, or has no room. */
final class Watchdog implements Runnable {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  private final LogSettings settings;
  private final LocalRaft raft;
  private final StateDriver driver;
  private final Snapshotter snapshotter;
  private final PromiseRecorder promises;
  private final FatalErrorHandler fatalErrorHandler;

  Watchdog(
      LogSettings settings,
      LocalRaft raft,
      StateDriver driver,
      Snapshotter snapshotter,
      PromiseRecorder promises,
      FatalErrorHandler fatalErrorHandler) {
    this.promises = promises;
    this.settings = settings;
    this.raft = raft;
    this.driver = driver;
    this.snapshotter = snapshotter;
    this.fatalErrorHandler = fatalErrorHandler;
  }

  @Override
  public void run() {
    try {
      while (!fatalErrorHandler.isStopped()) {
        fatalErrorHandler.guard("checking its health", this::check);
        Thread.sleep(INTERVAL);
      }
    } catch (InterruptedException _) {
      // The log is closing.
    }
  }

  private void check() throws IOException {
    requireRoom(settings);
    RaftServer.Division division = raft.division();
    if (!division.getInfo().isAlive() || !division.getRaftLog().isOpened()) {
      fatalErrorHandler.raise(
          """
          the ledger has shut down. Either %s was removed from the cluster, or its log in %s is \
          damaged; the lines logged before this one say which."""
              .formatted(settings.name(), settings.directory()),
          null);
      return;
    }
    // Ratis announces a leader while it holds this lock, so the two can't cross.
    if (raft.leader().isEmpty()) {
      synchronized (division) {
        driver.setLeader(raft.leader());
      }
    }
    // Or the note of an idle member would expire.
    promises.record();
    snapshotter.snapshotIfDue(division);
  }

  /** Stopping before the disk is quite full leaves every file whole. */
  static void requireRoom(LogSettings settings) throws IOException {
    long free = settings.directory().toFile().getUsableSpace();
    if (free < settings.tuning().reserveBytes()) {
      throw new IOException(
          "only %d MiB are free, and %d MiB must be"
              .formatted(free >> 20, settings.tuning().reserveBytes() >> 20));
    }
  }
}
