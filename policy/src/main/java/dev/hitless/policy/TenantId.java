package dev.hitless.policy;

/** A tenant's name, as operators know it. */
public record TenantId(String value) implements Comparable<TenantId> {
  public TenantId {
    InvalidPolicyException.requireId("tenant", value);
  }

  @Override
  public int compareTo(TenantId other) {
    return value.compareTo(other.value);
  }

  @Override
  public String toString() {
    return value;
  }

  /** Controllers and clients agree on it, and stored tenants depend on it. */
  public int shard(int shardCount) {
    return (value.hashCode() * 0x9e3779b1 >>> 8) % shardCount;
  }
}
