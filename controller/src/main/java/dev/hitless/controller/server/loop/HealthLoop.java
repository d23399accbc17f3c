package dev.hitless.controller.server.loop;

import dev.hitless.controller.core.health.ClusterHealth;
import dev.hitless.controller.core.health.HealthMonitor;
import dev.hitless.controller.core.health.HealthReadings;
import dev.hitless.ledger.raft.ReplicatedLog;
import dev.hitless.ledger.raft.SyncTimes;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.wire.peer.Heartbeat;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The thread that runs the {@link HealthMonitor}. It waits for no lock, no disk and no other
 * thread, and it doesn't log, since the log may be on the disk that hangs.
 */
public final class HealthLoop implements AutoCloseable {
  /** Filled only while this process stands still, and what is dropped then is soon said again. */
  private static final int MAX_WAITING = 1_024;

  /** With no heartbeat, it says that the sender has gone. */
  private record Arrival(ControllerId from, @Nullable Heartbeat heartbeat) {}

  private final BlockingQueue<Arrival> arrivals = new ArrayBlockingQueue<>(MAX_WAITING);
  private final long startNanos = System.nanoTime();
  private final ControllerId self;
  private final long silenceMs;
  private final CoreLoop coreLoop;
  private volatile ClusterHealth verdict = ClusterHealth.NONE;
  private volatile boolean closed;

  public HealthLoop(ControllerId self, long silenceMs, CoreLoop coreLoop) {
    this.self = self;
    this.silenceMs = silenceMs;
    this.coreLoop = coreLoop;
  }

  /**
   * @param out is given each heartbeat, and must not block
   */
  public void start(ReplicatedLog log, Consumer<Heartbeat> out, Consumer<Throwable> onFailure) {
    Thread.ofPlatform()
        .name("health")
        .daemon()
        .uncaughtExceptionHandler((_, failure) -> onFailure.accept(failure))
        .start(() -> run(log, out));
  }

  /** The latest. Any thread. */
  public ClusterHealth verdict() {
    return verdict;
  }

  public void onHeartbeat(ControllerId from, Heartbeat heartbeat) {
    var _ = arrivals.offer(new Arrival(from, heartbeat));
  }

  public void onGone(ControllerId id) {
    var _ = arrivals.offer(new Arrival(id, null));
  }

  private void run(ReplicatedLog log, Consumer<Heartbeat> out) {
    var monitor = new HealthMonitor(self, silenceMs, nowMs());
    try {
      while (!closed) {
        SyncTimes syncs = log.syncTimes();
        var readings =
            new HealthReadings(
                coreLoop.progress(),
                coreLoop.oldestEventMs(),
                coreLoop.cpuMs(),
                syncs.recentMs(),
                syncs.waitingMs());
        HealthMonitor.Beat beat = monitor.beat(readings, nowMs());
        out.accept(beat.heartbeat());
        verdict = beat.verdict();
        coreLoop.follow(verdict);
        log.tolerateSilence(Duration.ofMillis(verdict.starvedSilenceMs()));
        listen(monitor, nowMs() + monitor.periodMs());
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("nobody may interrupt the health lane", e);
    }
  }

  /** Returns at that time, or at once when a controller has gone. */
  private void listen(HealthMonitor monitor, long untilMs) throws InterruptedException {
    for (Arrival next; (next = arrivals.poll(untilMs - nowMs(), TimeUnit.MILLISECONDS)) != null; ) {
      if (next.heartbeat == null) {
        monitor.onGone(next.from, nowMs());
        return;
      }
      monitor.onHeartbeat(next.from, next.heartbeat, nowMs());
    }
  }

  private long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  @Override
  public void close() {
    closed = true;
  }
}
