package dev.hitless.controller.reach;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.protocol.Trial;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;

/**
 * Where an earlier owner may have left a prepare that the ledger never heard of: anywhere, until
 * this owner has compared the switch's digests. Such a switch counts as a leftover (rule 2).
 */
public final class Doubts {
  private record Compared(Epoch ownedSince, Set<SwitchId> switches) {}

  private record Place(SwitchId switchId, TenantNumber tenant) {}

  private final Replica replica;
  private final Map<TenantId, Tenant> ahead = new HashMap<>();
  private final Map<Integer, Compared> byShard = new HashMap<>();
  private final Set<Place> differing = new HashSet<>();

  Doubts(Replica replica) {
    this.replica = replica;
  }

  /** The switch was fenced at that epoch, and every difference since found has been noted. */
  public void onCompared(SwitchId id, int shard, Epoch fencedAt) {
    if (Trial.ONE_WRITE.isOn() && !fencedAt.isBefore(replica.ledger().ownership().since(shard))) {
      compared(shard).add(id);
    }
  }

  public void onDiffering(SwitchId id, TenantNumber tenant) {
    if (Trial.ONE_WRITE.isOn()) {
      differing.add(new Place(id, tenant));
    }
  }

  public void onWritten(SwitchId id, TenantNumber tenant) {
    differing.remove(new Place(id, tenant));
  }

  public void onSentAhead(Tenant supposed) {
    ahead.put(supposed.id(), supposed);
  }

  /** Rule 4: its record may land until the tenant moves on, even if a snapshot ends its rollout. */
  public Optional<Tenant> sentAhead(Tenant tenant) {
    return Optional.ofNullable(
        ahead.computeIfPresent(
            tenant.id(), (_, sent) -> sent.revision() == tenant.revision() ? sent : null));
  }

  private Set<SwitchId> compared(int shard) {
    Epoch since = replica.ledger().ownership().since(shard);
    return byShard
        .compute(
            shard,
            (_, old) ->
                old != null && old.ownedSince().equals(since)
                    ? old
                    : new Compared(since, new HashSet<>()))
        .switches();
  }

  /** The switches that must confirm before that policy can be committed. */
  public SortedSet<SwitchId> neededFor(Tenant tenant, Policy result, Collection<SwitchId> touched) {
    Ledger ledger = replica.ledger();
    SortedSet<SwitchId> needed = tenant.neededFor(result, touched, ledger.fabric());
    if (Trial.ONE_WRITE.isOn()) {
      Set<SwitchId> compared = compared(ledger.ownership().shardOf(tenant.id()));
      // A prepare goes ahead of its record only to switches that hold the committed version.
      for (SwitchId id : tenant.committed().switches()) {
        if ((!compared.contains(id) || differing.contains(new Place(id, tenant.number())))
            && !result.sliceOn(id).isEmpty()) {
          needed.add(id);
        }
      }
    }
    return needed;
  }
}
