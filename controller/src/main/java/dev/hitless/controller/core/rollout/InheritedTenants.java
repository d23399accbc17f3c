package dev.hitless.controller.core.rollout;

import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.TenantId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * The unfinished tenants that have come with a shard, and that nothing waits for. A new owner knows
 * nothing of their switches, and works out and writes every untidy slice again. All at once that
 * would hold up its commits, so they are taken up in turn, or as soon as something asks for one.
 * See journal/decisions/inherited-tenants.md.
 */
final class InheritedTenants {
  private static final int SLICES_PER_MS = 2;

  /** However many they are, so that old rules still go in time. */
  private static final long ALL_WITHIN_MS = 5_000;

  private final SequencedMap<TenantId, Integer> slicesByTenant = new LinkedHashMap<>();
  private final int burst;
  private long slicesPerMs = SLICES_PER_MS;
  private long allowed;
  private long lastTakenMs;

  /** No more than that many slices, and one tenant more, are taken up at once. */
  InheritedTenants(int burst) {
    this.burst = Math.max(1, burst);
  }

  /** Whether only old versions, or switches that are away, keep it from being finished. */
  static boolean mayWait(Tenant tenant) {
    return tenant.open().isEmpty()
        && tenant.rollback().isEmpty()
        && tenant.unclosed().isEmpty()
        && !tenant.flipped().isBefore(tenant.version());
  }

  /** In place of those that were waiting. They keep their turns if they are among these. */
  void replaceWith(List<Tenant> tenants) {
    var slices = new LinkedHashMap<TenantId, Integer>();
    tenants.forEach(each -> slices.put(each.id(), 1 + each.untidy().size() + each.pins().size()));
    slicesByTenant.keySet().retainAll(slices.keySet());
    slicesByTenant.putAll(slices);
    long all = slices.values().stream().mapToLong(count -> count).sum();
    slicesPerMs = Math.max(SLICES_PER_MS, Math.ceilDiv(all, ALL_WITHIN_MS));
  }

  boolean includes(TenantId id) {
    return slicesByTenant.containsKey(id);
  }

  List<TenantId> all() {
    return List.copyOf(slicesByTenant.keySet());
  }

  void remove(TenantId id) {
    slicesByTenant.remove(id);
  }

  void takeDue(long nowMs, Consumer<TenantId> takeUp) {
    long passedMs = Math.min(nowMs - lastTakenMs, ALL_WITHIN_MS);
    lastTakenMs = nowMs;
    allowed = Math.min(allowed + passedMs * slicesPerMs, burst * slicesPerMs / SLICES_PER_MS);
    while (allowed > 0 && !slicesByTenant.isEmpty()) {
      var next = slicesByTenant.pollFirstEntry();
      allowed -= next.getValue();
      takeUp.accept(next.getKey());
    }
  }
}
