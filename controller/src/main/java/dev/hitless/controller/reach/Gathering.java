package dev.hitless.controller.reach;

/**
 * The time after a start in which the agents are still finding this controller. After a cold start
 * of a large fabric that can outlast a commit's deadline, so new commits are asked to come back.
 * Nothing is written meanwhile either, since a switch that is yet to come may bring a hold.
 */
final class Gathering {
  /** If no more have come for this long, the rest are down. */
  private static final long QUIET_MS = 3_000;

  private static final double NEARLY_ALL = 0.99;

  private final int expected;
  private int mostReached = -1;
  private long lastArrivalMs;
  private boolean over;

  /** It waits for that many agents, or for those of the whole fabric if they are fewer. */
  Gathering(int expected) {
    this.expected = expected;
  }

  void observe(int reached, int switchCount, long nowMs, long lagMs) {
    if (reached > mostReached) {
      mostReached = reached;
      lastArrivalMs = nowMs;
    }
    over |=
        reached >= NEARLY_ALL * Math.min(expected, switchCount)
            || nowMs - lastArrivalMs > QUIET_MS + 2 * lagMs;
  }

  void end() {
    over = true;
  }

  boolean isOver() {
    return over;
  }
}
