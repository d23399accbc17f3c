package dev.hitless.controller.core.restore;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.controller.core.underlay.Underlay;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Epoch;
import org.jspecify.annotations.Nullable;

/**
 * Has a {@link RestoreAttempt} running while the ledger is restoring and this controller is to do
 * it.
 */
public final class RestoreDriver {
  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final Underlay underlay;
  private final Outbox out;
  private final CoreSettings coreSettings;
  private @Nullable RestoreAttempt restore;
  private Epoch ownedSince = Epoch.NONE;

  public RestoreDriver(
      LedgerReplica replica,
      AgentSessions sessions,
      Underlay underlay,
      Outbox out,
      CoreSettings coreSettings) {
    this.underlay = underlay;
    this.replica = replica;
    this.sessions = sessions;
    this.out = out;
    this.coreSettings = coreSettings;
  }

  /** Accepting the ledger again counts as a move of the shard, so that also begins afresh. */
  public void flush() {
    if (!replica.ledger().quarantines().isRestoring() || !replica.owns(Ledger.RESTORING_SHARD)) {
      stop();
      return;
    }
    Epoch since = replica.ledger().ownership().since(Ledger.RESTORING_SHARD);
    if (restore == null || !since.equals(ownedSince)) {
      stop();
      ownedSince = since;
      restore = new RestoreAttempt(replica, sessions, underlay, out, coreSettings);
    }
    restore.flush();
  }

  public void stop() {
    if (restore != null) {
      restore.abandon();
      restore = null;
    }
  }
}
