package dev.hitless.controller.core.switches;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.SwitchId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Lets a write that nobody waits for leave with its switch's next one. The two share a message and
 * a bundle, which are most of what a write costs. See journal/decisions/writes-that-wait.md.
 */
public final class WaitingWrites {
  private static final long SECOND_MS = 1_000;

  /** Other owners may have as much waiting for that switch. */
  private static final int ROOM_PER_FREED_ENTRY = 4;

  private static final long ROOM_CHECK_MS = 250;

  /** A queue that empties for no longer than this has not ended. */
  private static final long LULL_MS = 200;

  /** A longer queue is no backlog but the usual load, and then nothing is gained by waiting. */
  private static final long MAX_BACKLOG_MS = 4_000;

  /** For each switch, those whose writes wait, each with the entries that it will remove. */
  private final Map<SwitchId, Map<Consumer<SwitchId>, Long>> writers = new LinkedHashMap<>();

  private final Queue<Runnable> due = new ArrayDeque<>();
  private long second;
  private int rounds;
  private int roundsBefore;
  private long nextRoomCheckMs;
  private long queueBeganMs;
  private long queuedMs = Long.MIN_VALUE / 2;
  private boolean isBacklogged;

  /**
   * The writer is called once, after the next write to that switch, and only then makes its own.
   */
  public void add(SwitchId id, Consumer<SwitchId> writer, long freedEntries) {
    writers.computeIfAbsent(id, _ -> new LinkedHashMap<>()).put(writer, freedEntries);
  }

  public void remove(SwitchId id, Consumer<SwitchId> writer) {
    writers.computeIfPresent(
        id, (_, all) -> all.remove(writer) != null && all.isEmpty() ? null : all);
  }

  public void onWrite(SwitchId id) {
    if (!isBacklogged) {
      release(id);
    }
  }

  private void release(SwitchId id) {
    Map<Consumer<SwitchId>, Long> waiting = writers.remove(id);
    if (waiting != null) {
      due.add(() -> waiting.keySet().forEach(writer -> writer.accept(id)));
    }
  }

  /** Called often, with whether more commits have come than go at once as a rule. */
  public void followQueue(boolean hasCommits, long nowMs) {
    if (hasCommits) {
      queueBeganMs = nowMs - queuedMs > LULL_MS ? nowMs : queueBeganMs;
      queuedMs = nowMs;
    }
    isBacklogged = nowMs - queuedMs <= LULL_MS && nowMs - queueBeganMs < MAX_BACKLOG_MS;
  }

  /** Whether work that nobody waits for should leave the switches to the commits for a while. */
  public boolean isBacklogged() {
    return isBacklogged;
  }

  /** The ledger gives others the room of a collected version at once. */
  public static boolean isNearlyFull(Ledger ledger, SwitchId id, long freedEntries) {
    return freedEntries > 0 && ledger.freeEntries(id) < ROOM_PER_FREED_ENTRY * freedEntries;
  }

  /** Some tenant has sent writes. */
  public void onRound(long nowMs) {
    int before = roundsIn(nowMs / SECOND_MS - 1);
    rounds = roundsIn(nowMs / SECOND_MS) + 1;
    roundsBefore = before;
    second = nowMs / SECOND_MS;
  }

  public int roundsPerSecond(long nowMs) {
    return Math.max(roundsIn(nowMs / SECOND_MS), roundsIn(nowMs / SECOND_MS - 1));
  }

  private int roundsIn(long which) {
    return which == second ? rounds : which == second - 1 ? roundsBefore : 0;
  }

  void flush(Ledger ledger, long nowMs) {
    if (nowMs >= nextRoomCheckMs) {
      nextRoomCheckMs = nowMs + ROOM_CHECK_MS;
      var full = new ArrayList<SwitchId>();
      writers.forEach(
          (id, waiting) -> {
            long freedEntries = 0;
            for (long each : waiting.values()) {
              freedEntries += each;
            }
            if (isNearlyFull(ledger, id, freedEntries)) {
              full.add(id);
            }
          });
      full.forEach(this::release);
    }
    while (!due.isEmpty()) {
      due.remove().run();
    }
  }
}
