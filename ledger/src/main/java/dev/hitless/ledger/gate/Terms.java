package dev.hitless.ledger.gate;

/**
 * Keeps a history that may replace a lost one out of that one's terms, since Raft takes two entries
 * of one term and index to be the same. No disk knows how far the lost one got, so a term skips to
 * the wall clock's milliseconds, which elections never keep up with. A wrong clock does no other
 * harm, because terms only rise.
 *
 * <p>The bits above those count the <i>era</i>. A forced start begins a new one, so the log itself
 * shows where it took place. So does a restore. A skip within an era shows an unproven start.
 */
public final class Terms {
  private static final int CLOCK_BITS = 48;
  private static final long CLOCK_MASK = (1L << CLOCK_BITS) - 1;
  private static final long MIN_SKIP = 1_000;

  private Terms() {}

  /** The term, or a later one of its era if the clock has passed it. */
  public static long skippedTo(long wallMs, long term) {
    return Math.max(term, (term & ~CLOCK_MASK) + Math.clamp(wallMs, 0, CLOCK_MASK / 2));
  }

  /** A skip even if the clock is behind the term. The clock then only says how far. */
  public static long skippedPast(long wallMs, long term) {
    long byClock = skippedTo(wallMs, term);
    return haveASkipBetween(term, byClock)
        ? byClock
        : term + 2 * MIN_SKIP + Math.floorMod(wallMs, 60 * MIN_SKIP);
  }

  public static long eraOf(long term) {
    return term >> CLOCK_BITS;
  }

  public static long firstOfNextEra(long term) {
    return (term | CLOCK_MASK) + 1;
  }

  /** No election has such a term, so a log that ends in it is a backup that has not yet run. */
  public static boolean isFirstOfAnEra(long term) {
    return term > 0 && (term & CLOCK_MASK) == 0;
  }

  /** Whether a start has skipped between the two. So many elections are not held in a row. */
  public static boolean haveASkipBetween(long earlier, long later) {
    return later - earlier > MIN_SKIP;
  }

  /** About when the start took place that skipped to this term. */
  public static long wallMsOf(long term) {
    return term & CLOCK_MASK;
  }
}
