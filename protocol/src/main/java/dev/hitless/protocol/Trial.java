package dev.hitless.protocol;

import java.util.List;

/**
 * Designs that are in the tree only to be measured against the usual one. A trial is switched on
 * for a whole cluster, or a simulation, with {@code -Dhitless.trials=ONE_WRITE,WAVE_EACH}.
 */
public enum Trial {
  /** Prepares before anything is recorded, and begins and commits with one record. */
  ONE_WRITE,
  /** A commit is in force once the edges whose traffic can meet it have flipped. */
  BYSTANDERS,
  /** An agent gives each order a bundle of its own. */
  BUNDLE_EACH,
  /** The ledger's leader owns every shard. */
  GATHERED_SHARDS,
  /** Queued commits of a tenant don't share a wave. */
  WAVE_EACH;

  private final boolean on =
      List.of(System.getProperty("hitless.trials", "").split(",", -1)).contains(name());

  public boolean isOn() {
    return on;
  }
}
