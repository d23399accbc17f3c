package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.EntryForm;
import dev.hitless.agent.core.pipeline.PlacedSlice;
import dev.hitless.agent.core.tables.InstalledSlice;
import dev.hitless.agent.core.tables.InstalledTables;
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
 * into the current {@link EntryForm} after a raise, and keeps a tenant's IP fragments from the
 * tracker while its zone is banned. See journal/fragment-floods.md.
 */
final class SliceRewrites {
  private final Outbox outbox;
  private final InstalledTables tables;
  private final DriftRepair upkeep;
  private final FlowCache cache;
  private final SequencedSet<TenantNumber> due = new LinkedHashSet<>();
  private final List<TenantNumber> refused = new ArrayList<>();

  /** The last agent's bans stay until the store has been looked at. */
  private @Nullable Set<Integer> banned;

  private boolean converts;
  private boolean wentLast;

  SliceRewrites(Outbox outbox, InstalledTables tables, DriftRepair upkeep, FlowCache cache) {
    this.outbox = outbox;
    this.tables = tables;
    this.upkeep = upkeep;
    this.cache = cache;
  }

  void banFragments(Set<Integer> zones) {
    banned = zones;
    due.addAll(tables.zones().tenants());
  }

  void retry() {
    due.addAll(refused);
    refused.clear();
  }

  /** Whether it has begun a request. Commits that wait get every other turn. */
  boolean takeTurn(Streams streams) {
    // Settings show that the switch has taken its fixtures.
    boolean mayConvert = upkeep.forms().isCurrent() && upkeep.settings().isPresent();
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
        PlacedSlice next = wanted(now);
        if (!next.equals(now)) {
          rewrite(tenant, held, next);
          return true;
        }
      }
    }
    return false;
  }

  private PlacedSlice wanted(PlacedSlice now) {
    PlacedSlice next = banned == null ? now : now.droppingFragments(banned.contains(now.zone()));
    return converts && now.form() == EntryForm.EARLIER ? next.inForm(EntryForm.CURRENT) : next;
  }

  private void rewrite(TenantNumber tenant, InstalledSlice held, PlacedSlice next) {
    var bundle = new ArrayList<FlowMod>();
    held.changesFor(tenant, next).addTo(bundle);
    outbox.applyWrites(
        new Effect.Apply(bundle, List.of(), upkeep.pagedIn(bundle), Optional.empty(), List.of()),
        () -> {
          tables.put(tenant, InstalledSlice.of(next));
          cache.onSliceChanged(tenant);
        },
        _ -> refused.add(tenant));
  }
}
