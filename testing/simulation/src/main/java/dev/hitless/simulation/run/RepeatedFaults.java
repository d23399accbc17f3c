package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;

import dev.hitless.simulation.check.TenantHistory;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerNode;
import dev.hitless.simulation.cluster.SwitchNode;
import dev.hitless.simulation.workload.Traffic;

/** One fault on every switch, again and again, to meet a moment that the storm seldom hits. */
record RepeatedFaults(Finale finale, Cluster cluster) {
  private static final int ROUNDS = 4;

  private static final long ROUND_MICROS = 400 * MILLISECOND;

  private static final long COMMIT_GAP_MICROS = 40 * MILLISECOND;

  /** A write that is held up on the old stream arrives after later ones on the new. */
  void redialUnderCommits(TenantHistory tenant) {
    for (int round = 0; round < ROUNDS; round++) {
      for (SwitchNode switchNode : cluster.sites()) {
        cluster.markTroubled(switchNode);
        for (ControllerNode controller : cluster.controllers()) {
          switchNode.agents().forEach(agent -> agent.redial(controller, ROUND_MICROS));
        }
      }
      for (long micros = 0; micros < ROUND_MICROS; micros += COMMIT_GAP_MICROS) {
        finale.operators().submitSmall(tenant);
        cluster.engine().runFor(COMMIT_GAP_MICROS);
      }
    }
    finale.settling().await("after the agents had kept redialling");
  }

  /** Packets meet the blank tables, so the flow cache drops them when the slices come back. */
  void rebootUnderTraffic() {
    var traffic = new Traffic(cluster, finale.referee());
    for (SwitchNode switchNode : cluster.sites()) {
      cluster.markTroubled(switchNode);
      switchNode.killAgents();
      switchNode.loseDisk().reboot();
      traffic.burst();
      cluster.engine().runFor(ROUND_MICROS);
      finale.settling().await("after " + switchNode + " rebooted under traffic");
    }
  }
}
