package dev.hitless.controller.core.rollout;

import dev.hitless.policy.SwitchId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * One commit's {@link Wait}, and how long it has waited for each thing that it could be refused
 * for. Waits for a turn, or for the controllers, are counted against nothing.
 */
final class WaitTimes {
  private final LongSupplier clockMs;
  private final ToLongFunction<SwitchId> silentForMs;
  private final long arrivedMs;
  private final long usualBeginMs;
  private final Map<SwitchId, Long> forSwitchMs = new HashMap<>(0);
  private long forRoomMs;
  private long forRollbackMs;
  private long beginningMs;
  private long behindWavesMs;
  private Wait wait = Wait.TURN;
  private long sinceMs;

  /** The clock must stop while this controller is paused, or can't hear the switches. */
  WaitTimes(LongSupplier clockMs, ToLongFunction<SwitchId> silentForMs, long usualBeginMs) {
    this.silentForMs = silentForMs;
    this.clockMs = clockMs;
    this.usualBeginMs = usualBeginMs;
    sinceMs = clockMs.getAsLong();
    arrivedMs = sinceMs;
  }

  Wait current() {
    return wait;
  }

  void enter(Wait next) {
    if (next.equals(wait)) {
      return;
    }
    forRoomMs = forRoomMs();
    forRollbackMs = forRollbackMs();
    beginningMs = beginningMs();
    awaited().forEach(id -> forSwitchMs.put(id, forSwitchMs(id)));
    wait = next;
    sinceMs = clockMs.getAsLong();
  }

  /** A wave that it was in or behind has waited that long for those switches, in vain. */
  void onWaveFailed(List<SwitchId> unprepared, long waveMs) {
    long spentMs = Math.min(waveMs, currentMs());
    unprepared.forEach(id -> forSwitchMs.merge(id, spentMs, Long::sum));
  }

  /** A wave of its tenant has taken that long to prepare, and it may have waited behind that. */
  void onWaveAhead(long waveMs) {
    behindWavesMs += wait instanceof Wait.Turn ? Math.min(waveMs, currentMs()) : 0;
  }

  /** An earlier commit of its tenant has got room, so until now it has waited for its turn. */
  void onRoomWentAhead() {
    forRoomMs = 0;
    sinceMs = clockMs.getAsLong();
  }

  long forRoomMs() {
    return forRoomMs + (wait instanceof Wait.Room ? currentMs() : 0);
  }

  long forRollbackMs() {
    return forRollbackMs + (wait instanceof Wait.Rollback ? currentMs() : 0);
  }

  /** For one of the switches that it waits for, or that its wave has just waited for. */
  long forSwitchMs(SwitchId id) {
    long presentMs =
        switch (wait) {
          // Had the echo been overdue, it would have been found so at its next turn.
          case Wait.Echoes _ -> Math.min(currentMs(), LivenessCheck.OVERDUE_MS);
          case Wait.Switches _, Wait.Declined _ -> currentMs();
          default -> 0;
        };
    long waitedMs = forSwitchMs.getOrDefault(id, 0L) + presentMs;
    // Behind its tenant's waves it could not be judged, but a silent switch was in its way already.
    long silentMs =
        wait instanceof Wait.Switches
            ? Math.min(silentForMs.applyAsLong(id), clockMs.getAsLong() - arrivedMs)
            : 0;
    return Math.max(waitedMs, Math.min(silentMs, waitedMs + behindWavesMs));
  }

  /** What the ledger took to begin its waves, as far as any attempt would have needed that. */
  long beginningMs() {
    return beginningMs + (wait instanceof Wait.Begin ? Math.min(currentMs(), usualBeginMs) : 0);
  }

  /** The switches that its present wait counts against. */
  List<SwitchId> awaited() {
    return wait instanceof Wait.Declined declined ? declined.by() : wait.switches();
  }

  private long currentMs() {
    return clockMs.getAsLong() - sinceMs;
  }
}
