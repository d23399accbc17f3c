package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.PlacedSlice;
import dev.hitless.agent.core.tables.InstalledSlice;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.policy.TenantNumber;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps a tenant's IP fragments from the tracker while its zone is banned. That changes neither the
 * number of its entries nor its digest. See journal/fragment-floods.md.
 */
final class FragmentBans {
  private final Outbox outbox;
  private final InstalledTables tables;
  private Set<Integer> banned = Set.of();
  private boolean isDue;

  FragmentBans(Outbox outbox, InstalledTables tables) {
    this.outbox = outbox;
    this.tables = tables;
  }

  void set(Set<Integer> zones) {
    banned = zones;
    isDue = true;
  }

  /** Whether it has begun a request. */
  boolean takeTurn() {
    if (!isDue) {
      return false;
    }
    for (TenantNumber tenant : tables.zones().tenants()) {
      if (tables.of(tenant) instanceof InstalledSlice.Intact held
          && held.placement().dropsFragments() != banned.contains(held.zone())) {
        rewrite(tenant, held, held.placement().droppingFragments(banned.contains(held.zone())));
        return true;
      }
    }
    isDue = false;
    return false;
  }

  private void rewrite(TenantNumber tenant, InstalledSlice held, PlacedSlice next) {
    var bundle = new ArrayList<FlowMod>();
    held.changesFor(tenant, next).addTo(bundle);
    outbox.applyWrites(
        new Effect.Apply(bundle, List.of(), Set.of(), Optional.empty(), List.of()),
        () -> tables.put(tenant, InstalledSlice.of(next)),
        _ -> isDue = false);
  }
}
