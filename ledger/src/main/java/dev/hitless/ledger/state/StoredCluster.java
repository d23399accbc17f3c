package dev.hitless.ledger.state;

import dev.hitless.ledger.store.Store;
import dev.hitless.policy.ClusterId;
import dev.hitless.wire.ledger.StoredOwnership;

/** Reads whose ledger a store holds, without loading it. */
public final class StoredCluster {
  private StoredCluster() {}

  public static ClusterId idIn(Store store) {
    byte[] map = store.get(Keys.OWNERSHIP);
    return map == null
        ? ClusterId.NONE
        : new ClusterId(Keys.parse(StoredOwnership.parser(), map).getFounding().getClusterId());
  }
}
