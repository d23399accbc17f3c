package dev.hitless.ledger.state;

import dev.hitless.ledger.store.Store;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.ledger.AbandonedRollback;
import dev.hitless.wire.ledger.StoredAbandonedRollbacks;
import java.util.ArrayList;
import java.util.List;

/**
 * The latest tenants whose automatic rollbacks were given up, and that have had no commit since.
 */
public final class AbandonedRollbacks {
  private static final int MAX_KEPT = 100;

  private final Store store;
  private List<AbandonedRollback> all;

  AbandonedRollbacks(Store store) {
    this.store = store;
    all =
        Keys.parse(StoredAbandonedRollbacks.parser(), store.get(Keys.ABANDONED_ROLLBACKS))
            .getRollbacksList();
  }

  /** Immutable, and oldest first. */
  public List<AbandonedRollback> all() {
    return all;
  }

  void add(TenantId tenant, String why) {
    var next = new ArrayList<>(all);
    next.add(AbandonedRollback.newBuilder().setTenant(tenant.value()).setWhy(why).build());
    save(next.subList(Math.max(0, next.size() - MAX_KEPT), next.size()));
  }

  void remove(TenantId tenant) {
    var next = new ArrayList<>(all);
    if (next.removeIf(each -> each.getTenant().equals(tenant.value()))) {
      save(next);
    }
  }

  private void save(List<AbandonedRollback> next) {
    all = List.copyOf(next);
    store.put(
        Keys.ABANDONED_ROLLBACKS,
        StoredAbandonedRollbacks.newBuilder().addAllRollbacks(all).build().toByteArray());
  }
}
