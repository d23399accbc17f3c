package dev.hitless.controller.core.health;

import dev.hitless.ledger.state.ControllerId;
import dev.hitless.wire.peer.Heartbeat;

/** One controller's last heartbeat, and the longest delays that it has had lately. */
final class MemberHistory {
  /** A starved host is late only now and then. */
  private static final long CPU_WINDOW_MS = 10_000;

  /** Shorter, so that one election or one hiccup doesn't hide the next fault for long. */
  private static final long LOG_WINDOW_MS = 3_000;

  private final ControllerId id;
  private final SlidingMax gaps = new SlidingMax(CPU_WINDOW_MS);
  private final SlidingMax decider = new SlidingMax(CPU_WINDOW_MS);
  private final SlidingMax replica = new SlidingMax(LOG_WINDOW_MS);
  private final SlidingMax disk = new SlidingMax(LOG_WINDOW_MS);
  private final SlidingMax rounds = new SlidingMax(LOG_WINDOW_MS);
  private final FlapDamper flapDamper = new FlapDamper();
  private Heartbeat said = Heartbeat.getDefaultInstance();
  private long heardMs;

  MemberHistory(ControllerId id) {
    this.id = id;
  }

  void hear(Heartbeat heartbeat, long nowMs) {
    if (said.getJoined() && heartbeat.getJoined()) {
      // A long gap that its sender didn't feel was a cut, and must not slow the next failover.
      long gapMs = nowMs - heardMs > SymptomDetector.MAX_HEARTBEAT_GAP_MS ? 0 : nowMs - heardMs;
      gaps.add(
          Math.clamp(heartbeat.getGapMs(), gapMs, SymptomDetector.MAX_HEARTBEAT_GAP_MS), nowMs);
    }
    if (!said.getJoined() || flapDamper.hasDelay()) {
      // Otherwise a sick controller, once mended, would excuse the next to fall sick.
      decider.clear();
      replica.clear();
      disk.clear();
      rounds.clear();
    }
    said = heartbeat;
    heardMs = nowMs;
    decider.add(Math.max(said.getStalledMs(), said.getOldestEventMs()), nowMs);
    replica.add(said.getReplicaLagMs(), nowMs);
    disk.add(Math.max(said.getSyncMs(), said.getSyncWaitingMs()), nowMs);
    rounds.add(said.getRoundMs(), nowMs);
  }

  Heartbeat said() {
    return said;
  }

  FlapDamper flapDamper() {
    return flapDamper;
  }

  SymptomDetector.Evidence evidence(long nowMs) {
    return new SymptomDetector.Evidence(
        id,
        said,
        nowMs - heardMs,
        said.getJoined()
            ? new PeakDelays(
                gaps.at(nowMs),
                decider.at(nowMs),
                replica.at(nowMs),
                disk.at(nowMs),
                rounds.at(nowMs))
            : PeakDelays.NONE);
  }
}
