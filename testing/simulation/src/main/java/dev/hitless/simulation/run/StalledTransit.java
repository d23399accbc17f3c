package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;

import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Version;
import dev.hitless.simulation.check.TenantHistory;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.SwitchNode;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.simulation.reference.Amendment;
import dev.hitless.wire.peer.Stage;
import java.util.List;

/** A switch between a tenant's edges stands still, while callers wait for its old versions. */
record StalledTransit(Finale finale, Cluster cluster) {
  /** A shorter period is over before an answer counts as late. */
  private static final long MIN_GRACE_MS = 500;

  private static final long STALL_MICROS = 2_000 * MILLISECOND;

  private static final long LONG_STALL_MICROS = 10_000 * MILLISECOND;

  private enum Agent {
    ALIVE,
    DEAD,
    RESTARTED,
    UPGRADED
  }

  void play() {
    for (TenantHistory tenant : finale.referee().histories()) {
      Policy old = finale.referee().ledger().tenantOrUnborn(tenant.id()).committed();
      old.switches().stream()
          .filter(id -> !old.edges().isEmpty() && !old.edges().contains(id))
          .findFirst()
          .ifPresent(
              id -> {
                if (cluster.scenario().coreSettings().graceMs() >= MIN_GRACE_MS) {
                  commitDuringStall(tenant, old, id);
                }
                commitDuringLongStall(tenant, cluster.site(id));
              });
    }
  }

  /** Whatever its agent does, and however busy the tenant is. */
  private void commitDuringLongStall(TenantHistory tenant, SwitchNode transit) {
    Engine engine = cluster.engine();
    Version old = finale.referee().ledger().tenantOrUnborn(tenant.id()).version();
    transit.frozen().lastFor(LONG_STALL_MICROS);
    Agent agent = engine.dice().oneOf(List.of(Agent.values()));
    transit.unattended().lastFor(agent == Agent.DEAD ? LONG_STALL_MICROS : 0);
    switch (agent) {
      case ALIVE -> {}
      case DEAD, RESTARTED -> transit.killAgents();
      case UPGRADED -> transit.startAgent();
    }
    long gapMicros = engine.dice().percent(30) ? busyGapMicros() : LONG_STALL_MICROS;
    while (transit.frozen().isOn()) {
      finale.operators().submit(tenant, Amendment.NOTHING, Stage.COLLECTED);
      engine.runFor(gapMicros);
    }
    engine.runFor(cluster.scenario().coreSettings().graceMs() / 2 * MILLISECOND);
    var live = finale.referee().ledger().tenantOrUnborn(tenant.id()).live();
    Check.NO_COMMITTED_FLOW_REMOVED.require(
        live.getFirst().version().equals(old),
        () ->
            "%s's version %s went while %s, its agent %s, held its packets"
                .formatted(tenant, old, transit, agent));
    finale.settling().await("after " + transit + " stalled for long");
  }

  /** Changes that go to the workers share no wave, so each of them needs one of the 32 rows. */
  private long busyGapMicros() {
    boolean shareWaves =
        cluster.scenario().coreSettings().inlineSteps() == CoreSettings.DEFAULT.inlineSteps();
    return (shareWaves ? 50 : 400) * MILLISECOND;
  }

  /** The packets that the switch holds go on when it wakes, and must find their version. */
  private void commitDuringStall(TenantHistory tenant, Policy old, SwitchId transit) {
    cluster.site(transit).frozen().lastFor(STALL_MICROS);
    finale.operators().submit(tenant, Amendment.NOTHING, Stage.COLLECTED);
    cluster.engine().runFor(STALL_MICROS + MIN_GRACE_MS / 2 * MILLISECOND);
    var live = finale.referee().ledger().tenantOrUnborn(tenant.id()).live();
    Check.NO_COMMITTED_FLOW_REMOVED.require(
        live.getFirst().version().equals(old.version()),
        () ->
            "%s's version %s went while %s held its packets"
                .formatted(tenant, old.version(), transit));
    if (live.size() > 1) {
      cluster.engine().reach(RarePath.VERSION_KEPT_FOR_A_STALLED_SWITCH);
    }
    finale.settling().await("after " + transit + " stalled");
  }
}
