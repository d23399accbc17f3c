package dev.hitless.ledger.state;

import com.google.common.collect.MapMaker;
import dev.hitless.ledger.state.StoredTenants.StoredSlice;
import dev.hitless.policy.Policy;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.ledger.StoredTenant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** The finished tenants that were used last. The others are read from the store when asked for. */
final class TenantCache {
  private static final int BYTES_PER_TENANT = 500;
  private static final int BYTES_PER_SLICE = 110;

  final ReadAhead readAhead;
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
    readAhead = new ReadAhead(stored);
    maxBytes = stored.store().cacheBytes();
  }

  boolean holds(TenantId id) {
    return byUse.containsKey(id);
  }

  Optional<Tenant> find(TenantId id) {
    Tenant cached = byUse.get(id);
    if (cached != null) {
      return Optional.of(cached);
    }
    return readAhead.find(id).orElse(null) instanceof ReadAhead.Read early
        ? early.header().map(header -> takeIn(id, header, early::slices))
        : stored.header(id).map(header -> takeIn(id, header, () -> stored.slices(id)));
  }

  private Tenant takeIn(TenantId id, StoredTenant header, Supplier<List<StoredSlice>> slices) {
    Policy inUse = dropped.get(id);
    Tenant tenant =
        stored.whole(id, header, inUse != null ? inUse : stored.policyOf(slices.get(), header));
    put(tenant);
    return tenant;
  }

  /** The newest stays, however large it is. */
  void put(Tenant tenant) {
    release(tenant);
    bytes += bytesOf(tenant);
    while (bytes > maxBytes && !byUse.isEmpty()) {
      Tenant oldest = byUse.pollFirstEntry().getValue();
      bytes -= bytesOf(oldest);
      dropped.put(oldest.id(), oldest.committed());
      readAhead.onDropped(oldest.id());
    }
    byUse.put(tenant.id(), tenant);
  }

  /** The caller keeps it in memory, until it puts it here. */
  void release(Tenant tenant) {
    Tenant cached = byUse.remove(tenant.id());
    if (cached == null) {
      dropped.remove(tenant.id());
      readAhead.onTakenIntoMemory(tenant);
    } else {
      bytes -= bytesOf(cached);
    }
  }

  private static long bytesOf(Tenant tenant) {
    Policy policy = tenant.committed();
    return BYTES_PER_TENANT
        + (long) BYTES_PER_SLICE * policy.switches().size()
        + policy.byteCount();
  }
}
