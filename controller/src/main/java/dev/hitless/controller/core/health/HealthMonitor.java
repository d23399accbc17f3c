package dev.hitless.controller.core.health;

import dev.hitless.ledger.state.ControllerId;
import dev.hitless.wire.peer.Heartbeat;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The core of the health lane: heartbeats and readings go in, and a heartbeat and a verdict come
 * out. Confined to one thread, which is not the deciding thread.
 *
 * <p>It measures everything by a clock that stops while this process stands still. So a controller
 * that wakes from a pause finds nobody silent and nothing overdue, and a starved one is patient.
 */
public final class HealthMonitor {
  /** The heartbeat is for every other member. */
  public record Beat(Heartbeat heartbeat, ClusterHealth verdict) {}

  static final long MAX_HEARTBEAT_PERIOD_MS = 50;

  private static final long MIN_PAUSE_MS = 1_000;

  private final SortedMap<ControllerId, MemberHistory> members = new TreeMap<>();
  private final MemberHistory own;
  private final HeartbeatBuilder heartbeatBuilder = new HeartbeatBuilder();
  private final ControllerId self;
  private final long silenceMs;
  private long stopwatchMs;
  private long beatMs;
  private long awakeMs;
  private long stoodStillAtAwakeMs = Long.MIN_VALUE / 2;
  private long pauseEndedMs = Long.MIN_VALUE / 2;
  private Fitness ownFitnessToLead = Fitness.FIT;

  public HealthMonitor(ControllerId self, long silenceMs, long nowMs) {
    this.self = self;
    this.silenceMs = silenceMs;
    stopwatchMs = nowMs;
    beatMs = nowMs;
    own = new MemberHistory(self);
    members.put(self, own);
  }

  /** How often {@link #beat} is to be called. */
  public long periodMs() {
    return Math.min(MAX_HEARTBEAT_PERIOD_MS, silenceMs / 8);
  }

  public void onHeartbeat(ControllerId from, Heartbeat heartbeat, long nowMs) {
    advanceTo(nowMs);
    MemberHistory member = members.get(from);
    if (member != null) {
      member.hear(heartbeat, awakeMs);
    }
  }

  /**
   * A process that dies closes its connections, long before its silence would tell. But so does one
   * that gave up on this controller while it was paused.
   */
  public void onGone(ControllerId id, long nowMs) {
    advanceTo(nowMs);
    if (nowMs - pauseEndedMs >= MIN_PAUSE_MS) {
      onHeartbeat(id, Heartbeat.getDefaultInstance(), nowMs);
    }
  }

  public Beat beat(HealthReadings readings, long nowMs) {
    advanceTo(nowMs);
    var ids = readings.progress().members();
    members.keySet().removeIf(id -> !id.equals(self) && !ids.contains(id));
    ids.forEach(id -> members.computeIfAbsent(id, MemberHistory::new));
    Heartbeat heartbeat = report(readings, nowMs);
    beatMs = nowMs;
    own.hear(heartbeat, awakeMs);

    SymptomDetector symptomDetector = symptomDetector();
    var assessments = new TreeMap<ControllerId, MemberHealth>();
    members.forEach(
        (id, member) -> {
          SymptomDetector.Evidence evidence = member.evidence(awakeMs);
          member
              .flapDamper()
              .observe(
                  symptomDetector.symptomsOf(evidence, self),
                  symptomDetector.paceOf(evidence),
                  awakeMs);
          assessments.put(id, member.flapDamper().assess(evidence, symptomDetector, awakeMs));
        });
    ownFitnessToLead = assessments.getOrDefault(self, MemberHealth.UNKNOWN).toLead();
    return new Beat(
        heartbeat,
        new ClusterHealth(
            Collections.unmodifiableSortedMap(assessments),
            symptomDetector.usualDelayMs(),
            symptomDetector.starvedSilenceMs()));
  }

  private Heartbeat report(HealthReadings readings, long nowMs) {
    SymptomDetector symptomDetector = symptomDetector();
    var heard = new TreeMap<>(members);
    heard
        .values()
        .removeIf(each -> each == own || !symptomDetector.isAudible(each.evidence(awakeMs)));
    long furthest =
        heard.values().stream().mapToLong(each -> each.said().getApplied()).max().orElse(0);
    return heartbeatBuilder
        .report(readings, furthest, nowMs - pauseEndedMs, awakeMs)
        .addAllHears(heard.keySet().stream().map(ControllerId::value).toList())
        .setGapMs(Math.clamp(nowMs - beatMs, 0, Integer.MAX_VALUE))
        .setUnfitnessToLead(ownFitnessToLead.ordinal())
        .setRunning(true)
        .build();
  }

  private SymptomDetector symptomDetector() {
    return new SymptomDetector(
        members.values().stream().map(each -> each.evidence(awakeMs)).toList(),
        silenceMs,
        awakeMs - stoodStillAtAwakeMs);
  }

  private void advanceTo(long nowMs) {
    long gapMs = nowMs - stopwatchMs;
    stopwatchMs = nowMs;
    awakeMs += Math.min(gapMs, 2 * periodMs());
    stoodStillAtAwakeMs = gapMs > 2 * MAX_HEARTBEAT_PERIOD_MS ? awakeMs : stoodStillAtAwakeMs;
    pauseEndedMs = gapMs < MIN_PAUSE_MS ? pauseEndedMs : nowMs;
  }
}
