package dev.hitless.ledger.state;

import dev.hitless.ledger.store.Store;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.DoubtRecord;
import dev.hitless.wire.ledger.StoredDoubts;
import dev.hitless.wire.ledger.SwitchShards;
import java.util.Collections;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The switches that owners have found wrong and not yet put right, and in which shards. A later
 * owner can't find that out while the switch is silent.
 */
public final class WrongSwitches {
  private final Store store;
  private final SortedMap<SwitchId, SortedSet<Integer>> shards = new TreeMap<>();
  private long revision;

  WrongSwitches(Store store) {
    this.store = store;
    StoredDoubts stored = Keys.parse(StoredDoubts.parser(), store.get(Keys.DOUBTS));
    revision = stored.getRevision();
    stored.getWrongList().forEach(each -> at(each).addAll(each.getShardsList()));
  }

  public long revision() {
    return revision;
  }

  /** A live view. */
  public Set<SwitchId> switches() {
    return Collections.unmodifiableSet(shards.keySet());
  }

  public SortedSet<Integer> shardsOf(SwitchId id) {
    return new TreeSet<>(shards.getOrDefault(id, Collections.emptySortedSet()));
  }

  Applied apply(DoubtRecord record, Fabric fabric) {
    if (record.getReadRevision() != revision) {
      return new Applied.Stale();
    }
    record.getWrongList().forEach(each -> at(each).addAll(each.getShardsList()));
    record.getRightList().forEach(each -> each.getShardsList().forEach(at(each)::remove));
    save(fabric);
    return new Applied.Noted();
  }

  /** Switches may have left it. */
  void follow(Fabric fabric) {
    if (!shards.isEmpty()) {
      save(fabric);
    }
  }

  private SortedSet<Integer> at(SwitchShards named) {
    return shards.computeIfAbsent(new SwitchId(named.getSwitch()), _ -> new TreeSet<>());
  }

  private void save(Fabric fabric) {
    shards
        .entrySet()
        .removeIf(each -> each.getValue().isEmpty() || fabric.find(each.getKey()).isEmpty());
    var stored = StoredDoubts.newBuilder().setRevision(++revision);
    shards.forEach(
        (id, wrong) -> stored.addWrongBuilder().setSwitch(id.value()).addAllShards(wrong));
    store.put(Keys.DOUBTS, stored.build().toByteArray());
  }
}
