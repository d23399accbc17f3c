package dev.hitless.controller.core.health;

/**
 * How well a controller would do a job, best first. A job only ever moves to a better one.
 * Heartbeats carry the ordinal.
 */
public enum Fitness {
  FIT,
  /** It keeps what it has, and is given more only if nobody is fit. */
  DOUBTFUL,
  /** It gives up what it has, but is better than nobody. */
  IMPAIRED,
  DOWN;

  public boolean isBetterThan(Fitness other) {
    return compareTo(other) < 0;
  }

  Fitness orWorse(Fitness other) {
    return isBetterThan(other) ? other : this;
  }
}
