package dev.hitless.policy;

/**
 * Tells one cluster from every other. Random, fixed by the ledger's first record, and in backups.
 */
public record ClusterId(long value) {
  /** Of a ledger that has no record yet, and of a switch that no cluster has used. */
  public static final ClusterId NONE = new ClusterId(0);

  @Override
  public String toString() {
    return "%016x".formatted(value);
  }
}
