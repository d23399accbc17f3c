package dev.hitless.lab.generate;

/** The workloads that can be generated, with their usual length and commit rate. */
public enum Scenario {
  STEADY(120, 5),
  RELEASE(300, 20),
  /** A release day at ten times the rate, with machines that come and go, and faulty switches. */
  CLOUD(300, 200),
  /** The same with its machines as rules in JSON, which releases before 0.8.0 can run. */
  CLOUD_JSON(300, 200),
  /** A run too short for its faults is made longer. */
  PEAK(300, 500),
  GRAY(300, 100),
  /** For five controllers on three sites, which fall silent in turn. */
  SITES(300, 20),
  /** A release day, with a quarter as many commits again that are network files. */
  GROUPS(300, 20),
  /** The same, but those commits are edits that add or remove one machine. */
  BOOTS(300, 20),
  /** As {@link #GROUPS}, but the files are of tenants whose probes cross peerings. */
  PEERS(300, 20),
  /** Tenants with network files, and so on the underlay, while links and spines fail. */
  PATHS(300, 20),
  /** The length is that of each of its two rounds. */
  BURST(30, 500),
  PRESSURE(120, 20),
  CHAOS(300, 20),
  FAIRNESS(120, 20),
  FLOOD(60, 20),
  SOAK(3_600, 20),
  /** The length is that of each step, and the rate that of the last. */
  RAMP(10, 5_000);

  final double seconds;
  final double commitsPerSecond;

  Scenario(double seconds, double commitsPerSecond) {
    this.seconds = seconds;
    this.commitsPerSecond = commitsPerSecond;
  }
}
