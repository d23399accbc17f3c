package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.SwitchId;
import java.util.List;
import java.util.Optional;

/** Tells operators of switches that stop all of a tenant's commits. */
final class RolloutAlarms {
  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final Outbox out;
  private final WakeUpTimer timer;
  private final SliceWriter sliceWriter;
  private boolean alarmedOfPins;
  private boolean stoppedByLeftovers;
  private boolean alarmedOfLeftovers;

  RolloutAlarms(
      LedgerReplica replica,
      AgentSessions sessions,
      Outbox out,
      WakeUpTimer timer,
      SliceWriter sliceWriter) {
    this.replica = replica;
    this.sessions = sessions;
    this.out = out;
    this.timer = timer;
    this.sliceWriter = sliceWriter;
  }

  /** Once, when pinned versions have come to take all of the tenant's rows. */
  void checkPins(Tenant tenant, boolean full) {

    if (full && !alarmedOfPins) {
      String why = Admission.obstacleOfPins(tenant).orElseThrow().refusal().getMessage();
      out.emit(new Effect.Alarm(why, Optional.of(tenant.id())));
    }
    alarmedOfPins = full;
  }

  /** Once, if a commit has waited for them and they stay as they are. */
  void checkLeftovers(Tenant tenant, boolean commitsWait) {
    if ((!commitsWait && !stoppedByLeftovers)
        || sessions.doubtsLedger()
        || sessions.awaitsAgents()) {
      return;
    }
    List<SwitchId> stuck =
        replica.ledger().inTheWayOf(tenant).stream().filter(sliceWriter::isStuck).toList();
    stoppedByLeftovers = !stuck.isEmpty();
    alarmedOfLeftovers &= stoppedByLeftovers;
    List<SwitchId> lasting = stuck.stream().filter(this::staysStuck).toList();
    if (!lasting.isEmpty() && !alarmedOfLeftovers) {
      alarmedOfLeftovers = true;
      String why = BlockedSwitchAdvice.of(lasting, tenant);
      out.emit(new Effect.Alarm(why, Optional.of(tenant.id())));
    }
  }

  private boolean staysStuck(SwitchId id) {
    return sessions.reaches(id)
        ? sliceWriter.isDeclining(id)
        : timer.reached(out.nowMs() + sessions.switchDowntimes().msUntilAlarming(id));
  }
}
