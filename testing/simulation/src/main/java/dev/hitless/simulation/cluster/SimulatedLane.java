package dev.hitless.simulation.cluster;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;

import dev.hitless.controller.core.health.ClusterHealth;
import dev.hitless.controller.core.health.HealthMonitor;
import dev.hitless.controller.core.health.HealthReadings;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.Pipe;
import dev.hitless.simulation.engine.Trouble;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One running controller's health lane, which goes on while its deciding thread is stuck. */
public final class SimulatedLane {
  private final Cluster cluster;
  private final Engine engine;
  private final ControllerProcess process;
  private final ControllerNode node;
  private final HealthMonitor monitor;
  private final Trouble starved;
  private final Pipe arrivals;
  private ClusterHealth verdict = ClusterHealth.NONE;

  SimulatedLane(Cluster cluster, ControllerProcess process) {
    this.cluster = cluster;
    this.process = process;
    engine = cluster.engine();
    node = process.node();
    monitor = new HealthMonitor(node.id(), cluster.scenario().coreSettings().silenceMs(), nowMs());
    starved = new Trouble(engine);
    arrivals = new Pipe(engine, () -> 0, this::isRunning);
  }

  public ClusterHealth verdict() {
    return verdict;
  }

  /** Its thread gets no processor. */
  public Trouble starved() {
    return starved;
  }

  void start(Supplier<HealthReadings> readings) {
    engine.repeat(() -> monitor.periodMs() * MILLISECOND, process::isAlive, () -> beat(readings));
  }

  /** The others see its connections close, unless its whole machine went. */
  void stop() {
    arrivals.close();
    if (engine.networkDice().percent(50)) {
      broadcast(lane -> lane.monitor.onGone(node.id(), nowMs()));
    }
  }

  private boolean isRunning() {
    return process.isRunning() && !starved.isOn();
  }

  private void beat(Supplier<HealthReadings> readings) {
    if (!isRunning()) {
      return;
    }
    HealthMonitor.Beat beat = monitor.beat(readings.get(), nowMs());
    beat.verdict().members().keySet().forEach(id -> noteChange(id, beat.verdict()));
    verdict = beat.verdict();
    broadcast(lane -> lane.monitor.onHeartbeat(node.id(), beat.heartbeat(), nowMs()));
    if (cluster.log().leader() == node && !mayLead()) {
      cluster.log().transferLeadership();
    }
  }

  private void noteChange(ControllerId id, ClusterHealth next) {
    var symptom = next.of(id).symptom();
    if (!symptom.equals(verdict.of(id).symptom())) {
      symptom.ifPresent(each -> engine.coverage().add(each, 1));
      engine.note(node, () -> "finds " + id + " " + symptom.map(Enum::name).orElse("well"));
    }
  }

  boolean mayLead() {
    return verdict.mayLead(node.id());
  }

  private void broadcast(Consumer<SimulatedLane> message) {
    Network network = cluster.network();
    for (ControllerNode peer : cluster.controllers()) {
      if (peer != node && network.copies() > 0) {
        engine.after(
            network.latencyMicros(node.host(), peer.host()),
            () -> {
              if (network.reachesPeerPort(node.host(), peer.host())) {
                peer.process().ifPresent(other -> other.lane().receive(message));
              }
            });
      }
    }
  }

  private void receive(Consumer<SimulatedLane> message) {
    if (isRunning()) {
      message.accept(this);
    } else {
      arrivals.send(() -> message.accept(this));
    }
  }

  private long nowMs() {
    return engine.nowMicros() / MILLISECOND;
  }
}
