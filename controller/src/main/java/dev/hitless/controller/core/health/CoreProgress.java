package dev.hitless.controller.core.health;

import dev.hitless.ledger.state.ControllerId;
import java.util.Set;

/**
 * How far the deciding core had got at the end of its last batch.
 *
 * @param batches counts them
 * @param applied the position of the newest record that the replica has applied
 * @param pendingRead the id of the read of the ledger that is under way, or 0
 * @param switches how many it can write to, or will as soon as their agents are replaced
 * @param roundMs how long its rounds of writes have lately taken, or 0 if it has made too few
 */
public record CoreProgress(
    long batches,
    Set<ControllerId> members,
    boolean joined,
    boolean leaving,
    boolean warmingUp,
    boolean clockWrong,
    long applied,
    long pendingRead,
    int switches,
    long roundMs) {
  public static final CoreProgress NONE =
      new CoreProgress(0, Set.of(), false, false, false, false, 0, 0, 0, 0);
}
