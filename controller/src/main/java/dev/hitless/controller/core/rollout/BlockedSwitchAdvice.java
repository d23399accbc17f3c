package dev.hitless.controller.core.rollout;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.SwitchId;
import java.util.List;

/** Tells an operator what to do about switches that stop commits which don't change them. */
final class BlockedSwitchAdvice {
  private BlockedSwitchAdvice() {}

  /** A further sentence for a refusal that names those switches; empty if none is in the way. */
  static String past(List<SwitchId> named, Tenant tenant, Ledger ledger) {
    List<SwitchId> inTheWay = List.copyOf(ledger.inTheWayOf(tenant));
    return !inTheWay.isEmpty()
            && named.stream()
                .anyMatch(id -> inTheWay.contains(id) || ledger.isolatedSwitches().contains(id))
        ? ". " + of(inTheWay, tenant)
        : "";
  }

  static String of(List<SwitchId> inTheWay, Tenant tenant) {
    return ("A failed commit of tenant %s may have left rules that its packets would meet, so even commits that don't change %s wait. "
            + "Bring each back, or close its links to all tenants' packets, also if it is evicted already: hitless switch evict %s")
        .formatted(tenant.id(), Admission.named(inTheWay), inTheWay.getFirst());
  }
}
