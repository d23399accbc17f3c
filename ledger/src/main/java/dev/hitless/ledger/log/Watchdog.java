package dev.hitless.ledger.log;

import java.io.IOException;
import java.time.Duration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Looks for what Ratis doesn't report: that it has closed, has no leader, has no room, or waits for
 * a disk that hangs.
 */
final class Watchdog implements Runnable {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  /** Counted in checks, so that a pause of the whole process is no hang. Two seconds at least. */
  private static final int HUNG_AFTER_CHECKS = 40;

  private final LogSettings settings;
  private final Standing standing;
  private final LocalRaft raft;
  private final StateDriver driver;
  private final Snapshotter snapshotter;
  private final Alarm alarm;
  private long flushed;
  private int checksWithoutFlush;

  Watchdog(
      LogSettings settings,
      Standing standing,
      LocalRaft raft,
      StateDriver driver,
      Snapshotter snapshotter,
      Alarm alarm) {
    this.settings = settings;
    this.standing = standing;
    this.raft = raft;
    this.driver = driver;
    this.snapshotter = snapshotter;
    this.alarm = alarm;
  }

  @Override
  public void run() {
    try {
      while (!alarm.isStopped()) {
        alarm.guard("checking its health", this::check);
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
      alarm.raise(
          """
          the ledger has shut down. Either %s was removed from the cluster, or its log in %s is \
          damaged; the lines logged before this one say which."""
              .formatted(settings.name(), settings.directory()),
          null);
      return;
    }
    watchDisk(division.getRaftLog());
    // Ratis announces a leader while it holds this lock, so the two can't cross.
    if (raft.leader().isEmpty()) {
      synchronized (division) {
        driver.setLeader(raft.leader());
      }
    }
    snapshotter.snapshotIfDue(division);
  }

  /** A leader commits nothing that its own disk lacks, while its heartbeats keep it in office. */
  private void watchDisk(RaftLog log) {
    long before = flushed;
    flushed = log.getFlushIndex();
    boolean waiting = flushed == before && log.getNextIndex() > flushed + 1;
    checksWithoutFlush = waiting ? checksWithoutFlush + 1 : 0;
    standing.setDiskHangs(checksWithoutFlush >= HUNG_AFTER_CHECKS);
    if (checksWithoutFlush == HUNG_AFTER_CHECKS) {
      standing
          .logger()
          .error(
              "the disk of {} hangs: this controller leaves the leadership to the others until it answers",
              settings.directory());
    }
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
