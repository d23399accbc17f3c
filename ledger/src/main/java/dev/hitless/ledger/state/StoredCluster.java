package dev.hitless.ledger.state;

import dev.hitless.ledger.store.Store;
import dev.hitless.policy.ClusterId;
import dev.hitless.wire.ledger.StoredAdmin;
import dev.hitless.wire.ledger.StoredHold;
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

  /**
   * Zero until lost commits are given up, as by a restore. That skips past what the switches show,
   * and further by chance, so two restores of one backup differ in this.
   */
  public static long skipsIn(Store store) {
    return Keys.parse(StoredHold.parser(), store.get(Keys.HOLD)).getAcceptedEpoch()
        + Keys.parse(StoredAdmin.parser(), store.get(Keys.ADMIN)).getSkippedToVersion();
  }
}
