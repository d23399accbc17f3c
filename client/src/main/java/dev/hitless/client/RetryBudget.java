package dev.hitless.client;

/**
 * Paces the attempts after a call's second, whatever their grounds. Otherwise every open call comes
 * back each second, so the further a cluster falls behind, the more it is sent. Each answer allows
 * one more, so the calls that have piled up follow as fast as the cluster takes them.
 */
final class RetryBudget {
  static final int FREE_ATTEMPTS = 2;
  static final int MAX_BALANCE = 1_000;
  static final int EARNED_PER_TICK = 5;

  private static final int BYTES_PER_RETRY = 8 * 1024;

  /** So that a huge request holds up the others only briefly. */
  private static final int MAX_COST = 100;

  private int balance = MAX_BALANCE;

  void onTick() {
    balance = Math.min(MAX_BALANCE, balance + EARNED_PER_TICK);
  }

  void onAnswer() {
    balance = Math.min(MAX_BALANCE, balance + 1);
  }

  boolean isSpent() {
    return balance <= 0;
  }

  /** It may leave a debt, so that small requests can't starve a large one. */
  void spend(int bytes) {
    balance -= Math.min(MAX_COST, 1 + bytes / BYTES_PER_RETRY);
  }
}
