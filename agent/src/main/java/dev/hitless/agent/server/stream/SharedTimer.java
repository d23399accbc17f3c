package dev.hitless.agent.server.stream;

import io.netty.channel.EventLoop;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Repeats a task at the loop's ticks, so that its timers share their wake-ups. Waking a thread
 * whose caches have gone cold costs more than most of these tasks do. Any thread may cancel it.
 */
public final class SharedTimer {
  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The processes of one host don't all wake together. */
  private static final long OFFSET_NANOS = ThreadLocalRandom.current().nextLong(TICK_NANOS);

  private final EventLoop loop;
  private final long periodNanos;
  private final Runnable task;
  private volatile boolean isCancelled;

  /**
   * The first run comes at a random tick within the period. After a pause, none is made up for.
   *
   * @param periodMs a whole number of ticks
   */
  public SharedTimer(EventLoop loop, long periodMs, Runnable task) {
    this.loop = loop;
    this.task = task;
    periodNanos = TimeUnit.MILLISECONDS.toNanos(periodMs);
    runAfter(ThreadLocalRandom.current().nextLong(periodNanos));
  }

  private void runAfter(long nanos) {
    loop.schedule(this::run, untilNearestTick(System.nanoTime(), nanos), TimeUnit.NANOSECONDS);
  }

  static long untilNearestTick(long nowNanos, long wantedNanos) {
    long latest = wantedNanos + TICK_NANOS / 2;
    return latest - Math.floorMod(nowNanos + latest - OFFSET_NANOS, TICK_NANOS);
  }

  private void run() {
    if (!isCancelled) {
      task.run();
      runAfter(periodNanos);
    }
  }

  public void cancel() {
    isCancelled = true;
  }

  boolean isCancelled() {
    return isCancelled;
  }
}
