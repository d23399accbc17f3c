package dev.hitless.controller.core.restore;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Write;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.SwitchesReady;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The switches that a restore has shut out of its own accord, and where no packets enter. Behind
 * closed links their old rules serve nobody. Without those they can be trusted, and be restored
 * with the others before any tenant is flipped onto them.
 */
final class ShutOutSpines {
  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final PendingOrders orders;
  private final Set<SwitchId> tried = new HashSet<>();

  /** The tenants whose removal each has yet to confirm. */
  private final SortedMap<SwitchId, Set<Integer>> remaining = new TreeMap<>();

  ShutOutSpines(LedgerReplica replica, AgentSessions sessions, PendingOrders orders) {
    this.replica = replica;
    this.sessions = sessions;
    this.orders = orders;
  }

  /** Returns whether there are any that it hasn't tried before. */
  boolean beginEmptying() {
    List<SwitchId> heard =
        replica.ledger().quarantines().shutOut().stream()
            .filter(id -> isOnlyDistrusted(id) && !tried.contains(id))
            .toList();
    tried.addAll(heard);
    remaining.clear();
    for (SwitchId id : heard) {
      orders.add(id, () -> DivergedTenants.listing(replica.ledger(), id), list -> empty(id, list));
    }
    return !heard.isEmpty();
  }

  private boolean isOnlyDistrusted(SwitchId id) {
    Ledger ledger = replica.ledger();
    return ledger.distrusts(id)
        && sessions.isOpen(id)
        && !ledger.evicted().contains(id)
        && !ledger.isolatedSwitches().contains(id);
  }

  private void empty(SwitchId id, Report listed) {
    if (!listed.hasSliceList()
        || listed.getSliceList().getStampsList().stream()
            .anyMatch(each -> each.getVersion() != 0)) {
      return;
    }
    var tenants = new HashSet<Integer>();
    remaining.put(id, tenants);
    for (int number : listed.getSliceList().getTenantsList()) {
      if (number > 0 && tenants.add(number)) {
        orders.add(
            id,
            () -> Order.newBuilder().setWrite(Write.newBuilder().setTenant(number)),
            report -> {
              if (report.hasWritten()) {
                tenants.remove(number);
              }
            });
      }
    }
  }

  /** The restore has agreed to go on without them, so it waits for none that falls silent. */
  void giveUpSilent() {
    tried.stream()
        .filter(id -> replica.ledger().distrusts(id) && !sessions.isOpen(id))
        .forEach(orders::dropUnsent);
  }

  /** The record that trusts those which are empty now. */
  Optional<LedgerRecord.Builder> admission() {
    var ready = SwitchesReady.newBuilder().setSurveyRevision(replica.ledger().surveyRevision());
    remaining.forEach(
        (id, tenants) -> {
          if (tenants.isEmpty() && isOnlyDistrusted(id)) {
            ready.addSwitches(id.value());
          }
        });
    var record = AdminRecord.newBuilder().setReadRevision(replica.ledger().adminRevision());
    return ready.getSwitchesCount() == 0
        ? Optional.empty()
        : Optional.of(LedgerRecord.newBuilder().setAdmin(record.setSwitchesReady(ready)));
  }
}
