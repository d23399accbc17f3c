package dev.hitless.controller.core.event;

import dev.hitless.ledger.state.Archive;
import dev.hitless.wire.ledger.Retention;

/**
 * The limits and times of a controller's core. No promise rests on any of them, except that a
 * packet that takes longer than the grace period may be dropped, and that a request id is
 * remembered only as long as the retention says.
 *
 * @param shardCount used only when the cluster first starts
 * @param silenceMs after which a controller's shards are moved
 * @param graceMs from the last stamping of a version until it may be collected, once drained
 * @param repairEntriesPerSecond that the cluster may send to put switches right
 * @param refillEntriesPerSecond that it may send, apart from those, to switches that came back
 *     blank
 * @param queuedCalls that may wait at an owner, from which all limits on calls are derived
 * @param fewEdges a tenant with no more than these flips them all before a commit is in force
 * @param window the cost of the waves that a busy owner has under way, in writes to a switch
 * @param restoreMargin by how much a restore skips past the versions, tenant numbers and revisions
 *     that it knows of, for those that only a silent switch or a client has seen
 * @param inlineSteps that checking one wave, or each 16 commits of a longer one, may take on the
 *     deciding thread; workers do the rest
 */
public record CoreSettings(
    int shardCount,
    long silenceMs,
    long graceMs,
    int repairEntriesPerSecond,
    int refillEntriesPerSecond,
    int queuedCalls,
    int fewEdges,
    int window,
    Retention retention,
    int restoreMargin,
    long inlineSteps) {
  public static final CoreSettings DEFAULT =
      new CoreSettings(
          60,
          400,
          500,
          50_000,
          4_000_000,
          6_000,
          16,
          600,
          Archive.USUAL_RETENTION,
          1_000_000,
          400_000);
}
