package dev.hitless.agent.core;

import java.util.List;
import java.util.function.Predicate;

/** What the disk says of agents that came after the one that reads it. */
public enum Successor {
  /** The last generation that was stored is this agent's own, or it has stored none. */
  NONE,
  /** An agent that was started later still runs. */
  RUNNING,
  /** Others have stored generations since, and none of them is a successor that still runs. */
  GONE,
  /** The disk has lost this agent's generations, and has nobody else's. */
  UNKNOWN;

  /**
   * For an agent that has stored a generation.
   *
   * @param claimants in order, who stored each generation that was higher than all before it
   */
  public static <T> Successor of(T self, List<T> claimants, Predicate<T> runs) {
    if (claimants.isEmpty()) {
      return UNKNOWN;
    }
    if (claimants.stream().distinct().skip(placeOf(self, claimants)).anyMatch(runs)) {
      return RUNNING;
    }
    return claimants.getLast().equals(self) ? NONE : GONE;
  }

  private static <T> int placeOf(T self, List<T> claimants) {
    return claimants.stream().distinct().toList().indexOf(self) + 1;
  }
}
