package dev.hitless.simulation.fault;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;

import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerProcess;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.Trouble;

/** Threads that run only now and then, each by itself, as on a host with too few processors. */
public record Starvation(Engine engine, long untilMicros) {
  /** The longest waits are over the limits of a silence and of a stuck thread. Raft is spared. */
  public static void ofAllControllers(Cluster cluster, long micros) {
    Engine engine = cluster.engine();
    var starvation = new Starvation(engine, engine.nowMicros() + micros);
    int laneMs = engine.faultDice().oneOf(0, 100, 300, 800);
    int deciderMs = engine.faultDice().oneOf(300, 800, 2_000);
    int syncMs = engine.faultDice().oneOf(1, 1, 300);
    for (ControllerProcess process : cluster.runningControllers()) {
      starvation.stall(process.lane().starved(), laneMs);
      starvation.stall(process.stuck(), Math.max(laneMs, deciderMs));
    }
    cluster.controllers().forEach(node -> node.slowSyncs().lastFor(micros, syncMs * MILLISECOND));
  }

  /** Each deciding thread takes up to that long over a batch, with one tick in between. */
  public static void ofDeciders(Cluster cluster, long micros, int batchMs) {
    var starvation = new Starvation(cluster.engine(), cluster.engine().nowMicros() + micros);
    cluster.runningControllers().forEach(each -> starvation.stall(each.stuck(), batchMs, 12));
  }

  private void stall(Trouble thread, int maxMs) {
    stall(thread, maxMs, 60);
  }

  private void stall(Trouble thread, int maxMs, int betweenMs) {
    if (maxMs > 0 && engine.nowMicros() < untilMicros) {
      long micros = engine.faultDice().between(maxMs / 2, maxMs) * MILLISECOND;
      thread.lastFor(micros);
      engine.after(micros + betweenMs * MILLISECOND, () -> stall(thread, maxMs, betweenMs));
    }
  }
}
