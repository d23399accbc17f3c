package dev.hitless.network.source;

/**
 * Bounds the time and the memory that one file may take, since controllers compile what anybody
 * sends. A step is roughly ten nanoseconds.
 */
public final class Effort {
  /** For whatever is kept in memory: a value that is read, a clause, or a rule. */
  public static final int PER_ITEM = 500;

  private static final long STEPS = 1_000_000_000;

  private final SourceLocation start;
  private long left = STEPS;

  public Effort(SourceLocation start) {
    this.start = start;
  }

  public void spend(long steps) {
    left -= steps;
    if (left < 0) {
      throw start.error("this network is too large to compile. Split it into several tenants");
    }
  }
}
