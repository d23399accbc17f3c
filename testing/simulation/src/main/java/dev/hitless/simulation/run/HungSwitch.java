package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerProcess;
import dev.hitless.simulation.cluster.SwitchNode;
import dev.hitless.simulation.engine.Check;

/** A hung switch under a live agent is treated as a dead one, and is back as soon as it wakes. */
record HungSwitch(Finale finale, Cluster cluster) {
  /** By then an agent has forgotten how slow its switch was in the storm. */
  private static final long CALM_MICROS = 10 * SECOND;

  private static final long HANG_NOTICED_MICROS = 4 * SECOND;
  private static final long HANG_MICROS = 12 * SECOND;

  void play(SwitchNode switchNode) {
    cluster.engine().runFor(CALM_MICROS);
    switchNode.frozen().lastFor(HANG_MICROS);
    cluster.engine().runFor(HANG_NOTICED_MICROS);
    requireReached(switchNode, false);
    finale.commitWithout(switchNode);
    cluster.engine().runUntil(() -> !switchNode.frozen().isOn(), HANG_MICROS);
    cluster.engine().runFor(SECOND / 4);
    requireReached(switchNode, true);
    finale.settling().await("after " + switchNode + " woke");
  }

  private void requireReached(SwitchNode switchNode, boolean expected) {
    for (ControllerProcess process : cluster.runningControllers()) {
      Check.REACHABLE_IS_TRUE.require(
          process.core().reaches(switchNode.id()) == expected,
          () -> "%s takes %s for %sreachable".formatted(process, switchNode, expected ? "un" : ""));
    }
  }
}
