package dev.hitless.controller.core.switches;

import dev.hitless.policy.SwitchId;
import java.util.HashMap;
import java.util.Map;

/**
 * How long switches have been silent, for the alarms that advise an eviction. Time counts only
 * while this controller listens, so that no switch is blamed for its pause or for the ledger's.
 */
public final class SwitchDowntimes {
  /** Longer than it takes an agent to start, or to dial again. */
  private static final long ALARMING_MS = 5_000;

  /** After a longer step this controller has stood still. */
  private static final long MAX_STEP_MS = 100;

  private static final long NEVER = Long.MAX_VALUE;

  private final Map<SwitchId, Long> silentSinceMs = new HashMap<>();
  private long listenedMs;
  private long lastMs;
  private boolean listening;

  void advance(long nowMs, boolean listening) {
    listenedMs += listening ? Math.min(nowMs - lastMs, MAX_STEP_MS) : 0;
    lastMs = nowMs;
    this.listening = listening;
  }

  /** How long this controller has listened, with the step that is under way. */
  public long listenedUntil(long nowMs) {
    return listenedMs + (listening ? Math.min(nowMs - lastMs, MAX_STEP_MS) : 0);
  }

  void onLineChanged(SwitchId id, boolean open) {
    silentSinceMs.put(id, open ? NEVER : listenedMs);
  }

  /** The stopwatch that all times here are on. */
  long listenedMs() {
    return listenedMs;
  }

  /** How much longer the switch must be silent for an alarm; 0 if it has been. */
  public long msUntilAlarming(SwitchId id) {
    return msUntilSilentFor(id, ALARMING_MS);
  }

  /** How much longer the switch must be silent to have been so for that long; 0 if it has. */
  public long msUntilSilentFor(SwitchId id, long lengthMs) {
    return Math.max(0, lengthMs - silentForMs(id));
  }

  /** It is 0 while its agent is connected. */
  public long silentForMs(SwitchId id) {
    return Math.max(0, listenedMs - silentSinceMs.getOrDefault(id, 0L));
  }
}
