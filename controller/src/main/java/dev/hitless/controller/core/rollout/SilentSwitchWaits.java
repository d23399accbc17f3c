package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The tenants that rest until a silent switch is back. Each dead switch has hundreds of them, and
 * news of other switches must not cost a look at each.
 */
final class SilentSwitchWaits {
  /** All that a resting tenant needs to know of a switch. */
  private record Standing(SwitchId id, boolean isSilent, boolean isEvicted, boolean isIsolated) {}

  private final LedgerReplica replica;
  private final AgentSessions sessions;

  /** A tenant may also be here for a rest that has ended. */
  private final Map<Standing, Set<TenantId>> waiting = new LinkedHashMap<>();

  SilentSwitchWaits(LedgerReplica replica, AgentSessions sessions) {
    this.replica = replica;
    this.sessions = sessions;
  }

  /** Returns whether there is any switch to wait for. */
  boolean add(TenantId tenant, List<SwitchId> silent) {
    silent.forEach(
        id -> waiting.computeIfAbsent(standingOf(id), _ -> new LinkedHashSet<>()).add(tenant));
    return !silent.isEmpty();
  }

  /** Gives, and forgets, the tenants of the switches that no longer stand as they did. */
  void takeEnded(Consumer<TenantId> wake) {
    waiting
        .entrySet()
        .removeIf(
            each -> {
              boolean hasEnded = !each.getKey().equals(standingOf(each.getKey().id()));
              if (hasEnded) {
                each.getValue().forEach(wake);
              }
              return hasEnded;
            });
  }

  private Standing standingOf(SwitchId id) {
    Ledger ledger = replica.ledger();
    return new Standing(
        id,
        ledger.fabric().find(id).isPresent() && !sessions.reaches(id),
        ledger.evicted().contains(id),
        ledger.isolatedSwitches().contains(id));
  }
}
