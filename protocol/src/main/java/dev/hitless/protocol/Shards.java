package dev.hitless.protocol;

/** Where a tenant belongs. Controllers and clients agree on it, and stored tenants depend on it. */
public final class Shards {
  private Shards() {}

  public static int of(String tenant, int shardCount) {
    return (tenant.hashCode() * 0x9e3779b1 >>> 8) % shardCount;
  }
}
