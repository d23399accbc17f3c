package dev.hitless.controller.core.restore;

import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.AddressHolders;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.TenantNumber;
import dev.hitless.wire.agent.TakenAddresses;
import dev.hitless.wire.agent.Written;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The addresses that had other holders in a lost history. Only their own edges know that, and say
 * so when they are prepared. Every edge then forgets their connections as it flips.
 */
final class LostHolders {
  private final Map<TenantNumber, NavigableSet<Prefix>> reported = new HashMap<>();
  private final Map<TenantNumber, List<TakenAddresses>> takings = new HashMap<>();

  void hear(TenantNumber tenant, Written written) {
    for (String address : written.getChangingHandsList()) {
      try {
        Prefix prefix = Prefix.parse(address);
        reported.computeIfAbsent(tenant, _ -> new TreeSet<>()).add(prefix);
        takings.remove(tenant);
      } catch (InvalidPolicyException _) {
        return; // No agent's word may stop its controller.
      }
    }
  }

  /** For the writes that flip that tenant to its renewed version. */
  List<TakenAddresses> of(Tenant tenant) {
    NavigableSet<Prefix> addresses = reported.get(tenant.number());
    return addresses == null
        ? List.of()
        : takings.computeIfAbsent(tenant.number(), _ -> List.of(taking(tenant, addresses)));
  }

  private static TakenAddresses taking(Tenant tenant, NavigableSet<Prefix> addresses) {
    List<Prefix> taken = new AddressHolders(tenant.committed()).taking(addresses).taken();
    return TakenAddresses.newBuilder()
        .setVersion(tenant.version().value())
        .addAllPrefixes(taken.stream().map(Prefix::toShortString).toList())
        .setHandedOver(true)
        .build();
  }
}
