package dev.hitless.controller.core.health;

import dev.hitless.wire.peer.Heartbeat;
import java.util.ArrayDeque;
import java.util.Deque;

/** Turns this controller's readings into what its heartbeats report. */
final class HeartbeatBuilder {
  private static final int MAX_POSITIONS = 1_000;
  private static final long CPU_PERIOD_MS = 1_000;

  /** Until then a thread that uses CPU is busy, and its work would only follow its shards. */
  private static final long LONGEST_BATCH_MS = 10_000;

  /** A position that another controller has applied, and since when that has been known here. */
  private record Position(long applied, long knownMs) {}

  private final Deque<Position> ahead = new ArrayDeque<>();
  private CoreProgress last = CoreProgress.NONE;
  private long batchEndedMs;
  private long workedMs;
  private long lastCpuMs;
  private long readBegunMs;
  private long cpuPeriodBegunMs;
  private long cpuBeforeMs;
  private long cpuPercent;

  /**
   * @param furthest the highest position that any controller which is heard has applied
   * @param sincePauseMs since this process last stood still, which its queue is not to blame for
   */
  Heartbeat.Builder report(HealthReadings readings, long furthest, long sincePauseMs, long nowMs) {
    CoreProgress progress = readings.progress();
    batchEndedMs = progress.batches() == last.batches() ? batchEndedMs : nowMs;
    boolean sameRead = progress.pendingRead() != 0 && progress.pendingRead() == last.pendingRead();
    readBegunMs = sameRead ? readBegunMs : nowMs;
    last = progress;
    boolean works = readings.cpuMs() > lastCpuMs && nowMs - batchEndedMs < LONGEST_BATCH_MS;
    workedMs = works ? nowMs : workedMs;
    lastCpuMs = readings.cpuMs();
    if (nowMs - cpuPeriodBegunMs >= CPU_PERIOD_MS) {
      cpuPercent = 100 * (readings.cpuMs() - cpuBeforeMs) / (nowMs - cpuPeriodBegunMs);
      cpuPeriodBegunMs = nowMs;
      cpuBeforeMs = readings.cpuMs();
    }
    return Heartbeat.newBuilder()
        .setJoined(progress.joined())
        .setLeaving(progress.leaving())
        .setWarmingUp(progress.warmingUp())
        .setClockWrong(progress.clockWrong())
        .setSwitches(progress.switches())
        .setRoundMs(saturated(progress.roundMs()))
        .setApplied(progress.applied())
        .setStalledMs(saturated(nowMs - Math.max(batchEndedMs, workedMs)))
        .setOldestEventMs(saturated(Math.min(readings.oldestEventMs(), sincePauseMs)))
        .setCpuPercent(saturated(cpuPercent))
        .setReplicaLagMs(saturated(Math.max(nowMs - readBegunMs, behindMs(furthest, nowMs))))
        .setSyncMs(saturated(readings.syncMs()))
        .setSyncWaitingMs(saturated(readings.syncWaitingMs()));
  }

  /** A position that nobody claims any more may be of a history that was lost. */
  private long behindMs(long furthest, long nowMs) {
    ahead.removeIf(each -> each.applied <= last.applied() || each.applied > furthest);
    long known = ahead.isEmpty() ? last.applied() : ahead.getLast().applied;
    if (furthest > known && ahead.size() < MAX_POSITIONS) {
      ahead.add(new Position(furthest, nowMs));
    }
    return ahead.isEmpty() ? 0 : nowMs - ahead.getFirst().knownMs;
  }

  private static int saturated(long value) {
    return Math.clamp(value, 0, Integer.MAX_VALUE);
  }
}
