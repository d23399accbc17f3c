package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;

import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.check.TenantHistory;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.simulation.reference.Amendment;
import dev.hitless.wire.peer.Stage;

/** A switch between a tenant's edges stands still for longer than the grace period. */
record StalledTransit(Finale finale, Cluster cluster) {
  /** A shorter period is over before an answer counts as late. */
  private static final long MIN_GRACE_MS = 500;

  private static final long STALL_MICROS = 2_000 * MILLISECOND;

  void play() {
    if (cluster.scenario().tuning().graceMs() < MIN_GRACE_MS) {
      return;
    }
    for (TenantHistory tenant : finale.referee().histories()) {
      Policy old = finale.referee().ledger().tenantOrUnborn(tenant.id()).committed();
      old.switches().stream()
          .filter(id -> !old.edges().isEmpty() && !old.edges().contains(id))
          .findFirst()
          .ifPresent(id -> commitDuringStall(tenant, old, id));
    }
  }

  /** The packets that the switch holds go on when it wakes, and must find their version. */
  private void commitDuringStall(TenantHistory tenant, Policy old, SwitchId transit) {
    cluster.site(transit).frozen().lastFor(STALL_MICROS);
    finale.operators().submit(tenant, Amendment.NOTHING, Stage.COMMITTED);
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
