package dev.hitless.controller.core.cluster;

/**
 * The entries that only the old versions of this controller's tenants have. A commit copies each
 * slice that it changes, and every replica keeps the old one in memory for the grace period.
 */
public final class OldVersionBudget {
  /** About 100 MB on each replica, or twice that for a network file's rules. */
  private static final long DRAINED_ABOVE = 4_000_000;

  private static final long FULL_ABOVE = 2 * DRAINED_ABOVE;

  /** A tenant with fewer is not the cause, and doesn't pay for the others. */
  private static final long LARGE_SHARE = 1_000_000;

  private long entries;

  public void add(long count) {
    entries += count;
  }

  /** Whether a tenant that has so many should let its old versions go as soon as it can. */
  public boolean callsForDrain(long share) {
    return share > LARGE_SHARE && entries > DRAINED_ABOVE;
  }

  /** Whether it should make no more until some have gone. */
  public boolean isUsedUpFor(long share) {
    return share > LARGE_SHARE && entries > FULL_ABOVE;
  }
}
