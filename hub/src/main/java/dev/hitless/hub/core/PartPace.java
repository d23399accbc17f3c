package dev.hitless.hub.core;

/**
 * Says how many parts of the agents are due for their signs of life. A busy hub's timer is late at
 * every part. If that added up, the agents would take the hub for silent and move to the other,
 * which makes both busier. After a pause it catches up only so far, since checks in a burst would
 * find every agent silent.
 */
public final class PartPace {
  private final long periodNanos;
  private final int mostAtOnce;
  private long dueNanos;

  public PartPace(long periodNanos, int mostAtOnce, long nowNanos) {
    this.periodNanos = periodNanos;
    this.mostAtOnce = mostAtOnce;
    dueNanos = nowNanos;
  }

  public int takeDue(long nowNanos) {
    long due = Math.max(0, Math.floorDiv(nowNanos - dueNanos, periodNanos) + 1);
    dueNanos += due * periodNanos;
    return (int) Math.min(due, mostAtOnce);
  }
}
