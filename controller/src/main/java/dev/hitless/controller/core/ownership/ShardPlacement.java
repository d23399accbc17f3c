package dev.hitless.controller.core.ownership;

import dev.hitless.ledger.state.ControllerId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * Works out the next list of owners, moving as few shards as it can. Each controller's load is
 * measured against its weight.
 */
final class ShardPlacement {
  private final List<ControllerId> owners;
  private final ToIntFunction<ControllerId> weights;

  ShardPlacement(List<ControllerId> owners, ToIntFunction<ControllerId> weights) {
    this.owners = new ArrayList<>(owners);
    this.weights = weights;
  }

  List<ControllerId> owners() {
    return owners;
  }

  /** Gives each shard of those owners to the candidate that it burdens least. */
  ShardPlacement evacuate(Predicate<ControllerId> leaving, List<ControllerId> candidates) {
    for (int shard = 0; shard < owners.size() && !candidates.isEmpty(); shard++) {
      if (leaving.test(owners.get(shard))) {
        owners.set(shard, Collections.min(candidates, byBurdenWith(1)));
      }
    }
    return this;
  }

  /**
   * Evens the shards out, until a taker that had none has that many.
   *
   * @param givers include the takers
   */
  ShardPlacement spread(List<ControllerId> givers, List<ControllerId> takers, int firstShare) {
    List<ControllerId> cold = takers.stream().filter(id -> load(id) == 0).toList();
    while (!takers.isEmpty()) {
      ControllerId most = Collections.max(givers, byBurdenWith(0));
      ControllerId least = Collections.min(takers, byBurdenWith(1));
      if (burden(least, 1) >= burden(most, 0)
          || (cold.contains(least) && load(least) >= firstShare)) {
        break;
      }
      owners.set(shardFor(least, most, givers), least);
    }
    return this;
  }

  /** Every nth shard if it can be, so that a controller which returns gets those that it had. */
  private int shardFor(ControllerId taker, ControllerId giver, List<ControllerId> among) {
    for (int shard = among.indexOf(taker); shard < owners.size(); shard += among.size()) {
      if (owners.get(shard).equals(giver)) {
        return shard;
      }
    }
    return owners.lastIndexOf(giver);
  }

  private Comparator<ControllerId> byBurdenWith(int more) {
    return Comparator.comparingDouble(id -> burden(id, more));
  }

  private double burden(ControllerId id, int more) {
    return (double) (load(id) + more) / weights.applyAsInt(id);
  }

  private int load(ControllerId id) {
    return Collections.frequency(owners, id);
  }
}
