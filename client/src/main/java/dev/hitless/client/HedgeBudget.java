package dev.hitless.client;

/**
 * Keeps hedges to a tenth of the calls in the long run, so that a cluster that is slow because it
 * is busy doesn't get its load multiplied. A large request costs more, and a huge one more than
 * there ever is.
 */
final class HedgeBudget {
  static final int MOST_HEDGES_AT_ONCE = 400;

  private static final double EARNED_PER_CALL = 0.1;
  private static final int BYTES_PER_HEDGE = 8 * 1024;

  private double balance = MOST_HEDGES_AT_ONCE;

  void earn() {
    balance = Math.min(MOST_HEDGES_AT_ONCE, balance + EARNED_PER_CALL);
  }

  /** For a call whose controller shows signs of trouble. */
  boolean spendOnEvidence(int bytes) {
    return spend(bytes, 0);
  }

  /** For a call that is merely late. Half the budget is kept for those with evidence. */
  boolean spendOnGuess(int bytes) {
    return spend(bytes, MOST_HEDGES_AT_ONCE / 2.0);
  }

  private boolean spend(int bytes, double reserve) {
    int cost = 1 + bytes / BYTES_PER_HEDGE;
    if (balance - cost < reserve) {
      return false;
    }
    balance -= cost;
    return true;
  }
}
