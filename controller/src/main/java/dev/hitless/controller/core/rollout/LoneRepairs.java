package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.SwitchId;

/**
 * Puts back a missing slice of a tenant that has nothing under way by one write, with no {@link
 * Rollout} and without reading the tenant's other slices. A refill is nearly all such writes. If a
 * commit comes meanwhile, its writes follow on the same stream. See
 * journal/decisions/refill-in-a-window.md.
 */
public final class LoneRepairs {
  /** Hears of a write that was declined, or whose fate is unknown. */
  public interface OnFailure {
    void accept(boolean declined);
  }

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final Outbox out;
  private final CoreSettings coreSettings;
  private int unanswered;

  public LoneRepairs(
      LedgerReplica replica, AgentSessions sessions, Outbox out, CoreSettings coreSettings) {
    this.replica = replica;
    this.sessions = sessions;
    this.out = out;
    this.coreSettings = coreSettings;
  }

  public int unanswered() {
    return unanswered;
  }

  /**
   * Returns whether the write has left.
   *
   * @param tenant is finished, and needs to have only that switch's slice
   */
  public boolean send(Tenant tenant, SwitchId id, OnFailure onFailure) {
    var repair = new Repair(tenant, id, onFailure);
    repair.writer.suspect(id, true);
    repair.writer.send(true);
    repair.writer.abandon();
    repair.isSent = repair.writer.isWriting();
    unanswered += repair.isSent ? 1 : 0;
    return repair.isSent;
  }

  private final class Repair {
    final SliceWriter writer;
    final SwitchId id;
    final OnFailure onFailure;
    boolean isSent;

    Repair(Tenant tenant, SwitchId id, OnFailure onFailure) {
      this.id = id;
      this.onFailure = onFailure;
      var timer = new WakeUpTimer(out, _ -> {});
      writer = new SliceWriter(replica, sessions, out, coreSettings, timer, tenant, this::onNews);
    }

    private void onNews() {
      if (isSent) {
        unanswered--;
        if (!writer.find(id).orElseThrow().isSatisfied()) {
          onFailure.accept(writer.isDeclining(id));
        }
      }
    }
  }
}
