package dev.hitless.policy;

/** Stands for a tenant in flows and digests. Positive, given by the ledger and never reused. */
public record TenantNumber(int value) implements Comparable<TenantNumber> {
  /** The first release counts numbers below this. Later ones are drawn from all the rest. */
  public static final int FIRST_DRAWN = 1 << 30;

  public int shard(int shardCount) {
    return value % shardCount;
  }

  @Override
  public int compareTo(TenantNumber other) {
    return Integer.compare(value, other.value);
  }

  @Override
  public String toString() {
    return "#" + value;
  }
}
