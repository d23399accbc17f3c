package dev.hitless.controller.reach;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The signs that a switch doesn't hold what the ledger says. An agent confirms nothing that it has
 * yet to mend, and its stream keeps the order, so whatever it has said last stands.
 */
public final class Doubts {
  private static final class Doubt {
    /** Shards whose digests differ, as they also do while a write is on its way. */
    final Set<Integer> differing = new HashSet<>();

    /** Those of them that have not been found right since the agent reported drift. */
    final Set<Integer> drifted = new HashSet<>();

    /** Tenants of those shards whose slices the switch has confirmed since. */
    final Set<TenantNumber> confirmed = new HashSet<>();

    final Set<TenantNumber> wrong = new HashSet<>();
  }

  private final Replica replica;
  private final Predicate<SwitchId> reaches;
  private final Map<SwitchId, Doubt> bySwitch = new TreeMap<>();

  Doubts(Replica replica, Predicate<SwitchId> reaches) {
    this.replica = replica;
    this.reaches = reaches;
  }

  /** The agent doesn't say whose entries had drifted. */
  void onDrift(SwitchId id) {
    Doubt doubt = of(id);
    IntStream.range(0, shardCount()).forEach(doubt.differing::add);
    doubt.drifted.addAll(doubt.differing);
    doubt.confirmed.clear();
  }

  /** Of all shards, since this controller may own any of them next. */
  public void onSurveyed(SwitchId id, Collection<Integer> differing) {
    Doubt doubt = of(id);
    doubt.differing.clear();
    doubt.differing.addAll(differing);
    doubt.drifted.retainAll(doubt.differing);
    doubt.confirmed.clear();
    doubt.wrong.removeIf(tenant -> !doubt.differing.contains(tenant.shard(shardCount())));
    forgetIfNone(id, doubt);
  }

  /** Whatever is wrong in those shards has been named. */
  public void onListed(SwitchId id, Collection<Integer> shards) {
    Doubt doubt = of(id);
    var listed = new HashSet<>(shards);
    doubt.differing.removeAll(listed);
    doubt.drifted.removeAll(listed);
    forgetIfNone(id, doubt);
  }

  public boolean mayHaveDrifted(SwitchId id, TenantNumber tenant) {
    Doubt doubt = bySwitch.get(id);
    return doubt != null && doubt.drifted.contains(tenant.shard(shardCount()));
  }

  public void onWrong(SwitchId id, TenantNumber tenant) {
    of(id).wrong.add(tenant);
  }

  public void onConfirmed(SwitchId id, TenantNumber tenant) {
    Doubt doubt = bySwitch.get(id);
    if (doubt != null) {
      doubt.wrong.remove(tenant);
      if (doubt.differing.contains(tenant.shard(shardCount()))) {
        doubt.confirmed.add(tenant);
      }
      forgetIfNone(id, doubt);
    }
  }

  /** The switches that must confirm the tenant's slice before more is said of its versions. */
  public List<SwitchId> about(Tenant tenant) {
    if (bySwitch.isEmpty()) {
      return List.of();
    }
    var doubted = new ArrayList<SwitchId>();
    bySwitch.forEach(
        (id, doubt) -> {
          if (concerns(id, doubt, tenant)) {
            doubted.add(id);
          }
        });
    return doubted;
  }

  /** A silent switch is waited for only on firm evidence, and only if packets may need it. */
  private boolean concerns(SwitchId id, Doubt doubt, Tenant tenant) {
    Ledger ledger = replica.ledger();
    int shard = tenant.number().shard(shardCount());
    boolean wrong = doubt.wrong.contains(tenant.number());
    if (!wrong && (!doubt.differing.contains(shard) || doubt.confirmed.contains(tenant.number()))) {
      return false;
    }
    boolean carries = !tenant.committed().sliceOn(id).isEmpty();
    return reaches.test(id)
        ? wrong || carries
        : carries && (wrong || doubt.drifted.contains(shard)) && !ledger.distrusts(id);
  }

  /** Switches may have left the fabric. */
  void follow() {
    bySwitch.keySet().removeIf(id -> replica.ledger().fabric().find(id).isEmpty());
  }

  private Doubt of(SwitchId id) {
    return bySwitch.computeIfAbsent(id, _ -> new Doubt());
  }

  private void forgetIfNone(SwitchId id, Doubt doubt) {
    if (doubt.differing.isEmpty() && doubt.wrong.isEmpty()) {
      bySwitch.remove(id);
    }
  }

  private int shardCount() {
    return replica.ledger().ownership().shardCount();
  }
}
