package dev.hitless.controller.core.ownership;

import dev.hitless.controller.core.health.Share;
import dev.hitless.ledger.state.ControllerId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Works out the next list of owners, moving as few shards as it can. Each controller's load is
 * measured against its {@link Share}.
 */
final class ShardPlacement {
  private final List<ControllerId> owners;
  private final Function<ControllerId, Share> shares;
  private final int memberCount;

  ShardPlacement(List<ControllerId> owners, Function<ControllerId, Share> shares, int memberCount) {
    this.owners = new ArrayList<>(owners);
    this.shares = shares;
    this.memberCount = memberCount;
  }

  List<ControllerId> owners() {
    return owners;
  }

  /** Gives each shard of those owners to the candidate that it burdens least. */
  ShardPlacement evacuate(Predicate<ControllerId> leaving, List<ControllerId> candidates) {
    for (int shard = 0; shard < owners.size() && !candidates.isEmpty(); shard++) {
      if (leaving.test(owners.get(shard))) {
        owners.set(shard, Collections.min(candidates, byBurdenWith(1, candidates)));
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
    // Those that only seem able to help for a moment would make a small share come and go.
    Set<ControllerId> working = Set.copyOf(owners);
    while (!takers.isEmpty()) {
      ControllerId most = Collections.max(givers, byBurdenWith(0, working));
      ControllerId least = Collections.min(takers, byBurdenWith(1, working));
      if (burden(least, 1, working) >= burden(most, 0, working)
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

  private Comparator<ControllerId> byBurdenWith(int more, Collection<ControllerId> working) {
    return Comparator.comparingDouble(id -> burden(id, more, working));
  }

  /** While the others that work are no majority, nobody is spared more than half of a share. */
  private double burden(ControllerId id, int more, Collection<ControllerId> working) {
    boolean isNeeded = 2 * (working.size() - (working.contains(id) ? 1 : 0)) <= memberCount;
    int weight = Math.max(shares.apply(id).weight(), isNeeded ? Share.HALF.weight() : 0);
    return (double) (load(id) + more) / weight;
  }

  private int load(ControllerId id) {
    return Collections.frequency(owners, id);
  }
}
