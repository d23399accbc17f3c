package dev.hitless.controller.reach;

/**
 * The time after a start in which the agents are still finding this controller. After a cold start
 * of a large fabric that can outlast a commit's deadline, so new commits are asked to come back.
 */
final class Gathering {
  /** If no more have come for this long, the rest are down. */
  private static final long QUIET_MS = 3_000;

  private static final double NEARLY_ALL = 0.99;

  private int mostReached = -1;
  private long lastArrivalMs;
  private boolean over;

  void observe(int reached, int switchCount, long nowMs, long lagMs) {
    if (reached > mostReached) {
      mostReached = reached;
      lastArrivalMs = nowMs;
    }
    over |= reached >= NEARLY_ALL * switchCount || nowMs - lastArrivalMs > QUIET_MS + 2 * lagMs;
  }

  boolean isOver() {
    return over;
  }
}
