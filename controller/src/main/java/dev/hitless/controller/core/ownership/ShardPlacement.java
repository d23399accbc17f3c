package dev.hitless.controller.core.ownership;

import dev.hitless.ledger.state.ControllerId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Works out the next list of owners, moving as few shards as it can. */
final class ShardPlacement {
  private final List<ControllerId> owners;

  ShardPlacement(List<ControllerId> owners) {
    this.owners = new ArrayList<>(owners);
  }

  List<ControllerId> owners() {
    return owners;
  }

  /** Gives each shard of those owners to the candidate that has the fewest. */
  ShardPlacement evacuate(Predicate<ControllerId> leaving, List<ControllerId> candidates) {
    for (int shard = 0; shard < owners.size() && !candidates.isEmpty(); shard++) {
      if (leaving.test(owners.get(shard))) {
        owners.set(shard, Collections.min(candidates, byLoad()));
      }
    }
    return this;
  }

  /** Evens the shards out among these controllers, until one that had none has that many. */
  ShardPlacement spread(List<ControllerId> among, int firstShare) {
    List<ControllerId> cold = among.stream().filter(id -> load(id) == 0).toList();
    while (among.size() > 1) {
      ControllerId most = Collections.max(among, byLoad());
      ControllerId fewest = Collections.min(among, byLoad());
      if (load(most) - load(fewest) <= 1 || (cold.contains(fewest) && load(fewest) >= firstShare)) {
        break;
      }
      owners.set(shardFor(fewest, most, among), fewest);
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

  private Comparator<ControllerId> byLoad() {
    return Comparator.comparingInt(this::load);
  }

  private int load(ControllerId id) {
    return Collections.frequency(owners, id);
  }
}
