package dev.hitless.agent.core;

/**
 * Tells what has stopped from what is slow. It counts checks and not time, so a pause of the one
 * who checks is never blamed on what is checked.
 */
public final class StallDetector {
  private static final int MIN_IDLE_CHECKS = 3;
  private static final int MAX_LEARNED_CHECKS = 12;

  private int idleChecks;
  private int learnedChecks;

  /**
   * A wait that ended by itself was slowness, so for a while the next may be that much longer.
   * Otherwise a switch that takes four seconds for everything would never be usable.
   *
   * @param progressed whether anything was done since the last check
   * @param extraChecks that the work under way may take because of its size
   * @return whether it has stalled
   */
  public boolean check(boolean progressed, int extraChecks) {
    if (progressed) {
      learnedChecks = Math.clamp(idleChecks, Math.max(0, learnedChecks - 1), MAX_LEARNED_CHECKS);
      idleChecks = 0;
      return false;
    }
    return ++idleChecks >= MIN_IDLE_CHECKS + learnedChecks + extraChecks;
  }
}
