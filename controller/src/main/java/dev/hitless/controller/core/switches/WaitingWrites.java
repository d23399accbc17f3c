package dev.hitless.controller.core.switches;

import dev.hitless.policy.SwitchId;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Lets a write that nobody waits for leave with its switch's next one. The two share a message and
 * a bundle, which are most of what a write costs. See journal/decisions/writes-that-wait.md.
 */
public final class WaitingWrites {
  private static final long SECOND_MS = 1_000;

  private final Map<SwitchId, Set<Consumer<SwitchId>>> writers = new HashMap<>();
  private final Queue<Runnable> due = new ArrayDeque<>();
  private long second;
  private int rounds;
  private int roundsBefore;

  /**
   * The writer is called once, after the next write to that switch, and only then makes its own.
   */
  public void add(SwitchId id, Consumer<SwitchId> writer) {
    writers.computeIfAbsent(id, _ -> new LinkedHashSet<>()).add(writer);
  }

  public void remove(SwitchId id, Consumer<SwitchId> writer) {
    writers.computeIfPresent(id, (_, all) -> all.remove(writer) && all.isEmpty() ? null : all);
  }

  public void onWrite(SwitchId id) {
    Set<Consumer<SwitchId>> waiting = writers.remove(id);
    if (waiting != null) {
      due.add(() -> waiting.forEach(writer -> writer.accept(id)));
    }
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

  void flush() {
    while (!due.isEmpty()) {
      due.remove().run();
    }
  }
}
