package dev.hitless.simulation.run;

/**
 * The parts of a seed's run, in their order. Each has a clock and dice of its own, so it runs the
 * same with or without the others.
 */
enum Trial {
  /** Commits under faults, and then a {@link Finale}. */
  STORM,
  GATE,
  INTERFACES,
  CONNECTIONS,
  MACS,
  IPV6,
  UNDERLAY(5, 1),
  /** The rarest steps of the last one, with no storm before them and none left out. */
  ROUTES(5, 3),
  HANDOVERS(10, 2),
  GUARDS(10, 2),
  UNPROVEN_STARTS(10, 4),
  LAGGING_EDGES(10, 6),
  HUBS(5, 4),
  ISOLATION(10, 7),
  /** A storm of edits of machines, and then a restore or none. */
  EDITS(40, 8),
  QUEUE(5, 0);

  private final int every;
  private final int remainder;

  Trial() {
    this(1, 0);
  }

  /** A costly trial is part of only one seed in so many. */
  Trial(int every, int remainder) {
    this.every = every;
    this.remainder = remainder;
  }

  boolean isPartOf(long seed) {
    return seed % every == remainder;
  }

  /** Counts the seeds that have this trial. */
  long turnOf(long seed) {
    return seed / every;
  }
}
