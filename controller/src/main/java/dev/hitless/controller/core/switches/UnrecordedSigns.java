package dev.hitless.controller.core.switches;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What this controller has seen wrong in others' shards, until it sees that mended or the ledger
 * has it. It counts if such a shard comes here, since its owner may have died before its record.
 */
final class UnrecordedSigns {
  private static final class Sign {
    final Set<Integer> shards = new TreeSet<>();
    int age;
  }

  private final LedgerReplica replica;
  private final Map<SwitchId, Sign> bySwitch = new LinkedHashMap<>();

  /** Their next survey shows what happened unwatched. A connected agent reports drift to all. */
  private final Set<SwitchId> justConnected = new TreeSet<>();

  UnrecordedSigns(LedgerReplica replica) {
    this.replica = replica;
  }

  void onHello(SwitchId id) {
    justConnected.add(id);
  }

  void onBlank(SwitchId id) {
    Ledger ledger = replica.ledger();
    add(
        id,
        IntStream.range(0, ledger.ownership().shardCount())
            .filter(shard -> ledger.digest(id, shard) != 0)
            .boxed());
  }

  void onSurveyed(SwitchId id, Collection<Integer> differing) {
    if (bySwitch.get(id) instanceof Sign sign) {
      sign.shards.retainAll(differing);
    }
    if (justConnected.remove(id) && !differing.stream().allMatch(replica::owns)) {
      Set<Integer> beingWritten = replica.ledger().untidyShardsOn(id);
      add(id, differing.stream().filter(shard -> !beingWritten.contains(shard)));
    }
  }

  private void add(SwitchId id, Stream<Integer> shards) {
    shards
        .filter(shard -> !replica.owns(shard))
        .forEach(shard -> bySwitch.computeIfAbsent(id, _ -> new Sign()).shards.add(shard));
  }

  /** Returns the switches to survey again, which each is at ever longer intervals. */
  List<SwitchId> age() {
    forgetSettled();
    var due = new ArrayList<SwitchId>();
    bySwitch.forEach(
        (id, sign) -> {
          if (Integer.bitCount(++sign.age) == 1) {
            due.add(id);
          }
        });
    return due;
  }

  /** Hands over the signs in the shards that this controller now owns. */
  Map<SwitchId, List<Integer>> takeOwned() {
    forgetSettled();
    var owned = new LinkedHashMap<SwitchId, List<Integer>>();
    bySwitch.forEach(
        (id, sign) -> {
          owned.put(id, sign.shards.stream().filter(replica::owns).toList());
          sign.shards.removeIf(replica::owns);
        });
    return owned;
  }

  private void forgetSettled() {
    Ledger ledger = replica.ledger();
    bySwitch.forEach((id, sign) -> sign.shards.removeAll(ledger.wrongSwitches().shardsOf(id)));
    bySwitch.values().removeIf(sign -> sign.shards.isEmpty());
    bySwitch.keySet().removeIf(id -> ledger.fabric().find(id).isEmpty());
  }
}
