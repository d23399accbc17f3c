package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.EntryForm;
import dev.hitless.agent.core.pipeline.FragmentBan;
import dev.hitless.agent.core.pipeline.PlacedSlice;
import dev.hitless.agent.core.tables.InstalledSlice;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.agent.core.tables.Zones;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.policy.TenantNumber;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Changes how slices are written, and neither what they allow nor their digests. It brings them
 * into the latest {@link EntryForm}, takes them out of another bridge's zones, and keeps a tenant's
 * IP fragments from the tracker while its zone is banned. See journal/decisions/fragment-floods.md.
 */
final class SliceRewrites {
  private final Outbox outbox;
  private final InstalledTables tables;
  private final DriftRepair driftRepair;
  private final FlowCache cache;
  private final SequencedSet<TenantNumber> due = new LinkedHashSet<>();
  private final List<TenantNumber> refused = new ArrayList<>();

  /** The last agent's bans stay until the store has been looked at. */
  private @Nullable Set<FragmentBan> banned;

  private boolean converts;
  private boolean wentLast;
  private boolean freesZones;

  SliceRewrites(Outbox outbox, InstalledTables tables, DriftRepair driftRepair, FlowCache cache) {
    this.outbox = outbox;
    this.tables = tables;
    this.driftRepair = driftRepair;
    this.cache = cache;
  }

  void banFragments(Set<FragmentBan> bans) {
    banned = bans;
    driftRepair.forms().banFragments(bans);
    due.addAll(tables.zones().tenants());
  }

  void leave(Set<Integer> zones) {
    tables.zones().avoid(zones);
    due.addAll(tables.zones().tenants());
  }

  void advanceCycle() {
    freesZones = true;
    due.addAll(refused);
    refused.clear();
  }

  /** Whether it has begun a request. Commits that wait get every other turn. */
  boolean takeTurn(Streams streams) {
    if (driftRepair.forms().takeStale()) {
      driftRepair.rewriteFixtures();
      return true;
    }
    if (freesZones && driftRepair.settings().isPresent()) {
      freesZones = false;
      if (tables.zones().forgetUnused(tenant -> cache.isPast(cache.waitFor(tenant)))) {
        driftRepair.setLimits(() -> {});
        return true;
      }
    }
    // Settings show that the switch has taken its fixtures.
    boolean mayConvert = driftRepair.forms().isCurrent() && driftRepair.settings().isPresent();
    if (mayConvert && !converts) {
      due.addAll(tables.tenants());
    }
    converts = mayConvert;
    boolean yields = wentLast && !streams.where(OrderQueue::isUrgent).isEmpty();
    wentLast = !yields && rewriteNext();
    return wentLast;
  }

  private boolean rewriteNext() {
    while (!due.isEmpty()) {
      TenantNumber tenant = due.removeFirst();
      if (tables.of(tenant) instanceof InstalledSlice.Intact held) {
        PlacedSlice now = held.placement();
        PlacedSlice next = wanted(tenant, now);
        if (!next.equals(now)) {
          rewrite(tenant, held, next);
          return true;
        }
      }
    }
    return false;
  }

  private PlacedSlice wanted(TenantNumber tenant, PlacedSlice now) {
    PlacedSlice next =
        banned == null
            ? now
            : now.droppingFragments(
                banned.contains(FragmentBan.ofZone(now.zone()))
                    && !driftRepair.forms().passesFragments());
    if (tables.zones().isForeign(now.zone())) {
      next = next.inZone(tables.zones().findFor(tenant, now.zone()).orElse(now.zone()));
    }
    return converts ? next.inForm(driftRepair.forms().latest()) : next;
  }

  private void rewrite(TenantNumber tenant, InstalledSlice held, PlacedSlice next) {
    var bundle = new ArrayList<FlowMod>();
    held.changesFor(tenant, next).addTo(bundle);
    List<Zones.Use> newZones =
        next.zone() == held.zone() ? List.of() : List.of(new Zones.Use(next.zone(), tenant));
    outbox.applyWrites(
        new Effect.Apply(
            bundle, List.of(), driftRepair.pagedIn(bundle), Optional.empty(), newZones),
        () -> {
          tables.put(tenant, InstalledSlice.of(next));
          cache.onSliceChanged(tenant);
        },
        _ -> refused.add(tenant));
  }
}
