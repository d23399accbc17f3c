package dev.hitless.controller.core.switches;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The signs that a switch doesn't hold what the ledger says. An agent confirms nothing that it has
 * yet to mend, and its stream keeps the order, so whatever it has said last stands.
 */
public final class SuspectSlices {
  private static final class Doubt {
    /** Shards whose digests differ, as they also do while a write is on its way. */
    final BitSet differing = new BitSet();

    /** Those of them that have not been found right since a sign that named no tenant. */
    final BitSet drifted = new BitSet();

    /** Tenants of those shards whose slices the switch has confirmed since. */
    final Set<TenantNumber> confirmed = new HashSet<>();

    /** By shard. No set is empty. */
    final Map<Integer, Set<TenantNumber>> wrong = new HashMap<>();

    boolean isFirm() {
      return !drifted.isEmpty() || !wrong.isEmpty();
    }
  }

  private final LedgerReplica replica;
  private final Predicate<SwitchId> reaches;
  private final Map<SwitchId, Doubt> bySwitch = new LinkedHashMap<>();

  /** Every switch that has the tenant among its wrong ones, and some that had. */
  private final Map<TenantNumber, Set<SwitchId>> wrongOn = new HashMap<>();

  /** Likewise, every switch on which the shard differs. */
  private final Map<Integer, Set<SwitchId>> differingOn = new HashMap<>();

  private final UnrecordedSigns unrecorded;
  private Epoch followed = Epoch.NONE;

  SuspectSlices(LedgerReplica replica, Predicate<SwitchId> reaches) {
    this.replica = replica;
    this.reaches = reaches;
    unrecorded = new UnrecordedSigns(replica);
  }

  UnrecordedSigns unrecorded() {
    return unrecorded;
  }

  /** The agent doesn't say whose entries had drifted. */
  void onDrift(SwitchId id) {
    suspect(id, _ -> true);
  }

  /** Its hello shows no slice at all. Only a shard's owner sees when that has been put right. */
  void onBlank(SwitchId id) {
    suspect(id, shard -> replica.owns(shard) && replica.ledger().digest(id, shard) != 0);
    unrecorded.onBlank(id);
  }

  private void suspect(SwitchId id, IntPredicate inShard) {
    List<Integer> shards = IntStream.range(0, shardCount()).filter(inShard).boxed().toList();
    if (!shards.isEmpty()) {
      Doubt doubt = of(id);
      shards.forEach(shard -> setDiffering(id, doubt, shard, true));
      shards.forEach(doubt.drifted::set);
      doubt.confirmed.clear();
    }
  }

  /** Of all shards, since this controller may own any of them next. */
  public void onSurveyed(SwitchId id, Collection<Integer> differing) {
    unrecorded.onSurveyed(id, differing);
    Doubt doubt = of(id);
    for (int shard : doubt.differing.stream().toArray()) {
      setDiffering(id, doubt, shard, false);
    }
    differing.forEach(shard -> setDiffering(id, doubt, shard, true));
    doubt.drifted.and(doubt.differing);
    doubt.confirmed.clear();
    doubt.wrong.keySet().removeIf(shard -> !doubt.differing.get(shard));
    forgetIfNone(id, doubt);
  }

  /**
   * Whatever is wrong in those shards has been named. A slice that is right may have had a repair
   * whose confirmation was lost.
   */
  public void onListed(SwitchId id, Collection<Integer> shards, Predicate<TenantNumber> isRight) {
    Doubt doubt = of(id);
    var listed = new HashSet<>(shards);
    listed.forEach(shard -> setDiffering(id, doubt, shard, false));
    listed.forEach(doubt.drifted::clear);
    listed.forEach(
        shard ->
            doubt.wrong.computeIfPresent(
                shard, (_, wrong) -> wrong.removeIf(isRight) && wrong.isEmpty() ? null : wrong));
    forgetIfNone(id, doubt);
  }

  public boolean mayHaveDrifted(SwitchId id, TenantNumber tenant) {
    Doubt doubt = bySwitch.get(id);
    return doubt != null && doubt.drifted.get(tenant.shard(shardCount()));
  }

  public boolean hasFirmSign(SwitchId id) {
    return bySwitch.get(id) instanceof Doubt doubt && doubt.isFirm();
  }

  boolean differsInOwnShard(SwitchId id) {
    return bySwitch.get(id) instanceof Doubt doubt
        && doubt.differing.stream().anyMatch(replica::owns);
  }

  /** Whether that slice was found wrong, and has been neither confirmed nor found right since. */
  public boolean isWrong(SwitchId id, TenantNumber tenant) {
    return bySwitch.get(id) instanceof Doubt doubt
        && doubt.wrong.getOrDefault(tenant.shard(shardCount()), Set.of()).contains(tenant);
  }

  public void onWrong(SwitchId id, TenantNumber tenant) {
    of(id).wrong.computeIfAbsent(tenant.shard(shardCount()), _ -> new HashSet<>()).add(tenant);
    wrongOn.computeIfAbsent(tenant, _ -> new HashSet<>()).add(id);
  }

  public void onConfirmed(SwitchId id, TenantNumber tenant) {
    Doubt doubt = bySwitch.get(id);
    if (doubt != null) {
      doubt.wrong.computeIfPresent(
          tenant.shard(shardCount()),
          (_, wrong) -> wrong.remove(tenant) && wrong.isEmpty() ? null : wrong);
      wrongOn.computeIfPresent(tenant, (_, on) -> on.remove(id) && on.isEmpty() ? null : on);
      if (doubt.differing.get(tenant.shard(shardCount()))) {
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
    // After a power loss every switch is in doubt, and this is asked for each slice of each.
    Collection<SwitchId> own = tenant.committed().switches();
    Set<SwitchId> differing =
        differingOn.getOrDefault(tenant.number().shard(shardCount()), Set.of());
    return Stream.concat(
            (differing.size() <= own.size() ? differing : own).stream(),
            wrongOn.getOrDefault(tenant.number(), Set.of()).stream())
        .filter(id -> bySwitch.get(id) instanceof Doubt doubt && concerns(id, doubt, tenant))
        .sorted()
        .distinct()
        .toList();
  }

  /** The same, but in place of one that is cut off come those that may still send to it. */
  public Stream<SwitchId> awaitedFor(Tenant tenant) {
    Ledger ledger = replica.ledger();
    return about(tenant).stream()
        .flatMap(
            id ->
                ledger.isolatedSwitches().contains(id)
                        && tenant.committed().sliceOn(id).attachmentCount() == 0
                    ? ledger
                        .isolatedSwitches()
                        .openWaysTo(id, tenant.committed(), ledger.fabric())
                        .stream()
                    : Stream.of(id));
  }

  /** The shards that this controller owns and has firm evidence about, by switch. */
  SortedMap<SwitchId, SortedSet<Integer>> firm() {
    var firm = new TreeMap<SwitchId, SortedSet<Integer>>();
    bySwitch.forEach(
        (id, doubt) -> {
          if (!doubt.isFirm()) {
            return;
          }
          SortedSet<Integer> shards = firmShards(doubt);
          shards.removeIf(shard -> !replica.owns(shard));
          if (!shards.isEmpty() && replica.ledger().fabric().find(id).isPresent()) {
            firm.put(id, shards);
          }
        });
    return firm;
  }

  /** The switches with firm signs in others' shards, whose repair only a survey shows here. */
  List<SwitchId> firmElsewhere() {
    return bySwitch.entrySet().stream()
        .filter(each -> !firmShards(each.getValue()).stream().allMatch(replica::owns))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  private SortedSet<Integer> firmShards(Doubt doubt) {
    var shards = new TreeSet<>(doubt.wrong.keySet());
    doubt.drifted.stream().forEach(shards::add);
    return shards;
  }

  /** A silent switch is waited for only on firm evidence, and only if packets may need it. */
  private boolean concerns(SwitchId id, Doubt doubt, Tenant tenant) {
    Ledger ledger = replica.ledger();
    int shard = tenant.number().shard(shardCount());
    boolean wrong = isWrong(id, tenant.number());
    if (!wrong && (!doubt.differing.get(shard) || doubt.confirmed.contains(tenant.number()))) {
      return false;
    }
    boolean carries = !tenant.committed().sliceOn(id).isEmpty();
    return reaches.test(id)
        ? wrong || carries
        : carries
            && (wrong || doubt.drifted.get(shard))
            && (!ledger.distrusts(id) || ledger.isolatedSwitches().contains(id));
  }

  /** Switches may have left the fabric, and shards have come with what their owners knew. */
  void follow() {
    Ledger ledger = replica.ledger();
    bySwitch.keySet().removeIf(id -> ledger.fabric().find(id).isEmpty());
    if (!followed.equals(ledger.ownership().epoch())) {
      for (SwitchId id : ledger.wrongSwitches().switches()) {
        Set<Integer> recorded = ledger.wrongSwitches().shardsOf(id);
        suspect(id, shard -> recorded.contains(shard) && isNewlyOwned(shard));
      }
    }
    unrecorded.takeOwned().forEach((id, shards) -> suspect(id, shards::contains));
    followed = ledger.ownership().epoch();
  }

  private boolean isNewlyOwned(int shard) {
    return replica.owns(shard) && followed.isBefore(replica.ledger().ownership().since(shard));
  }

  private void setDiffering(SwitchId id, Doubt doubt, int shard, boolean differs) {
    doubt.differing.set(shard, differs);
    Set<SwitchId> switches = differingOn.computeIfAbsent(shard, _ -> new LinkedHashSet<>());
    if (differs) {
      switches.add(id);
    } else {
      switches.remove(id);
    }
  }

  private Doubt of(SwitchId id) {
    return bySwitch.computeIfAbsent(id, _ -> new Doubt());
  }

  private void forgetIfNone(SwitchId id, Doubt doubt) {
    if (doubt.differing.isEmpty() && doubt.wrong.isEmpty()) {
      bySwitch.remove(id);
    }
    if (bySwitch.isEmpty() && !wrongOn.isEmpty()) {
      wrongOn.clear();
    }
  }

  private int shardCount() {
    return replica.ledger().ownership().shardCount();
  }
}
