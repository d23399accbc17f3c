package dev.hitless.network.source;

import dev.hitless.policy.Change;

/**
 * Bounds the time and the memory that one file may take, since controllers compile what anybody
 * sends. A step is roughly ten nanoseconds.
 */
public final class Effort {
  /** For whatever is kept in memory, such as a member of a set. */
  public static final int PER_ITEM = 500;

  private static final long STEPS = 1_000_000_000;

  /** No change may have more rules and attachments than this leaves. */
  public static final long PER_ENTRY = STEPS / Change.MAX_ENTRIES;

  private final SourceLocation start;
  private long left = STEPS;

  public Effort(SourceLocation start) {
    this.start = start;
  }

  public void spend(long steps) {
    foresee(steps);
    left -= steps;
  }

  long spent() {
    return STEPS - left;
  }

  /** Refuses now what would be refused after that work. */
  public void foresee(long steps) {
    if (left < steps) {
      throw start.error(
          "this network is too large to compile. Let fewer switches reach so many endpoints, or split it into several tenants");
    }
  }
}
