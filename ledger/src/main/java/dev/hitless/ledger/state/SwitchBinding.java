package dev.hitless.ledger.state;

import dev.hitless.policy.DatapathId;
import dev.hitless.wire.ledger.StoredBinding;
import java.util.List;

/**
 * Which hardware a switch id stands for.
 *
 * @param instance the one that may serve as the switch; 0 if none has yet
 * @param clones instances with the same datapath id that were alive beside it, newest last
 * @param disputed two have served as the switch, and an operator must say which is right
 */
public record SwitchBinding(
    long revision, DatapathId datapath, long instance, List<Long> clones, boolean disputed) {
  static final SwitchBinding NONE = of(StoredBinding.getDefaultInstance());

  static SwitchBinding of(StoredBinding stored) {
    return new SwitchBinding(
        stored.getRevision(),
        new DatapathId(stored.getDatapathId()),
        stored.getInstance(),
        List.copyOf(stored.getClonesList()),
        stored.getDisputed());
  }

  StoredBinding.Builder stored() {
    return StoredBinding.newBuilder()
        .setRevision(revision)
        .setDatapathId(datapath.value())
        .setInstance(instance)
        .addAllClones(clones)
        .setDisputed(disputed);
  }

  /** Whether that datapath is the bound one, or there is none yet. */
  public boolean allows(DatapathId claimed) {
    return datapath.equals(DatapathId.NONE) || datapath.equals(claimed);
  }
}
