package dev.hitless.ledger.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hitless.ledger.store.Store;
import dev.hitless.policy.TenantId;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The tenants that have gone back to an earlier version, each under the {@linkplain RecentCommits
 * number} of the last commit that did so. Any thread may read it.
 */
public final class RolledBackTenants {
  private final Store store;

  RolledBackTenants(Store store) {
    this.store = store;
  }

  void add(TenantId tenant, long commitNumber) {
    if (store.get(Keys.lastRollback(tenant)) instanceof byte[] earlier) {
      store.delete(earlier);
    }
    byte[] key = Keys.numbered(Keys.ROLLBACKS, commitNumber);
    store.put(key, tenant.value().getBytes(UTF_8));
    store.put(Keys.lastRollback(tenant), key);
  }

  /** The first few whose last rollback came after that commit. */
  public NavigableMap<Long, TenantId> after(long commitNumber, int most) {
    var found = new TreeMap<Long, TenantId>();
    store.scan(
        Keys.numbered(Keys.ROLLBACKS, commitNumber + 1),
        Keys.end(Keys.ROLLBACKS),
        (key, name) -> {
          found.put(Keys.numberOf(key), new TenantId(new String(name, UTF_8)));
          return found.size() < most;
        });
    return found;
  }
}
