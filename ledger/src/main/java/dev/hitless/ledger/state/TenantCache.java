package dev.hitless.ledger.state;

import com.google.common.collect.MapMaker;
import dev.hitless.policy.Policy;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.ledger.StoredTenant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** The finished tenants that were used last. The others are read from the store when asked for. */
final class TenantCache {
  private static final int BYTES_PER_TENANT = 500;
  private static final int BYTES_PER_SLICE = 110;

  private final StoredTenants stored;
  private final long maxBytes;
  private final LinkedHashMap<TenantId, Tenant> byUse = new LinkedHashMap<>(16, 0.75f, true);

  /**
   * Work that is based on a policy holds only while the tenant has that very object. So a policy
   * that anybody still refers to is not read again.
   */
  private final Map<TenantId, Policy> dropped =
      new MapMaker().concurrencyLevel(1).weakValues().makeMap();

  private long bytes;

  TenantCache(StoredTenants stored) {
    this.stored = stored;
    maxBytes = stored.store().cacheBytes();
  }

  Optional<Tenant> find(TenantId id) {
    Tenant cached = byUse.get(id);
    return cached != null ? Optional.of(cached) : stored.header(id).map(header -> read(id, header));
  }

  private Tenant read(TenantId id, StoredTenant header) {
    Policy inUse = dropped.get(id);
    Tenant tenant = stored.whole(id, header, inUse != null ? inUse : stored.committed(id, header));
    put(tenant);
    return tenant;
  }

  /** The newest stays, however large it is. */
  void put(Tenant tenant) {
    remove(tenant.id());
    bytes += bytesOf(tenant);
    while (bytes > maxBytes && !byUse.isEmpty()) {
      Tenant oldest = byUse.pollFirstEntry().getValue();
      bytes -= bytesOf(oldest);
      dropped.put(oldest.id(), oldest.committed());
    }
    byUse.put(tenant.id(), tenant);
  }

  void remove(TenantId id) {
    Tenant cached = byUse.remove(id);
    bytes -= cached == null ? 0 : bytesOf(cached);
    dropped.remove(id);
  }

  private static long bytesOf(Tenant tenant) {
    Policy policy = tenant.committed();
    return BYTES_PER_TENANT
        + (long) BYTES_PER_SLICE * policy.switches().size()
        + policy.byteCount();
  }
}
