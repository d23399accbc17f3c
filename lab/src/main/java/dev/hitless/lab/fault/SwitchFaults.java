package dev.hitless.lab.fault;

import static java.util.Objects.requireNonNull;

import dev.hitless.checker.model.Fabric;
import dev.hitless.lab.Parallel;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.dataplane.Switches;
import dev.hitless.lab.deploy.Agents;
import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.fault.FaultLog.Occurrence;
import dev.hitless.lab.observe.Observer;
import dev.hitless.lab.process.Jvm;
import dev.hitless.lab.relay.Wire;
import dev.hitless.lab.workload.Fault;
import dev.hitless.openflow.frame.WallClock;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;

/** The faults of switches, their agents and their links. Each runs on a thread of its own. */
final class SwitchFaults {
  private final Lab lab;
  private final Switches switches;
  private final Agents agents;
  private final Network network;
  private final Observer observer;
  private final FaultLog log;
  private final Holds<String> agentsDead = new Holds<>();
  private final Holds<String> off = new Holds<>();
  private final Holds<String> paused = new Holds<>();
  private final Holds<Set<Fabric.Port>> cutLinks = new Holds<>();

  SwitchFaults(Lab lab, Network network, Observer observer, FaultLog log) {
    this.lab = lab;
    this.switches = lab.switches();
    this.agents = lab.agents();
    this.network = network;
    this.observer = observer;
    this.log = log;
  }

  Occurrence killAgents(Fault.KillAgents fault) {
    List<String> ids = fault.switches();
    long from =
        hold(
            fault.length(),
            () -> agents.kill(agentsDead.take(ids)),
            () -> agents.revive(agentsDead.release(ids)));
    agents.awaitServing(ids);
    return new Occurrence(fault, ids, Span.since(from));
  }

  Occurrence upgradeAgents(Fault.UpgradeAgents fault, Jvm next) {
    long from = WallClock.nanos();
    // Host by host: each old process can go early, and each new one has switches of every tier.
    List<String> ids = lab.site().layout().switchIds();
    ids.stream()
        .gather(Gatherers.windowFixed(fault.batch()))
        .forEach(batch -> agents.upgrade(batch, next));
    return new Occurrence(fault, ids, Span.since(from));
  }

  Occurrence reboot(Fault.RebootSwitches fault) {
    List<String> ids = fault.switches();
    long from = hold(fault.length(), () -> powerOff(ids), () -> powerOn(ids));
    agents.awaitServing(ids);
    var restart = Span.since(from + fault.length().toNanos());
    return new Occurrence(fault, ids, Span.since(from), Optional.of(restart));
  }

  Occurrence pause(Fault.PauseSwitches fault) {
    List<String> ids = fault.switches();
    long from =
        hold(
            fault.length(),
            () -> switches.pause(off.free(paused.take(ids))),
            () -> switches.resume(off.free(paused.release(ids))));
    return new Occurrence(fault, ids, Span.since(from));
  }

  Occurrence cutLink(Fault.CutLink fault) {
    String id = fault.switchId();
    Fabric.Port peer = requireNonNull(lab.site().fabric().peer(id, fault.port()));
    var link = List.of(Set.of(new Fabric.Port(id, fault.port()), peer));
    long from =
        hold(
            fault.length(),
            () -> cutLinks.take(link).forEach(_ -> switches.cut(id, fault.port())),
            () -> cutLinks.release(link).forEach(_ -> switches.restore(id, fault.port())));
    return new Occurrence(fault, List.of(id, peer.switchId()), Span.since(from));
  }

  Occurrence cutControl(Fault.CutControl fault) {
    List<Wire> wires = network.controlWires(fault.switches());
    long from =
        hold(fault.length(), () -> wires.forEach(Wire::cut), () -> wires.forEach(Wire::mend));
    return new Occurrence(fault, fault.switches(), Span.since(from));
  }

  Occurrence slowControl(Fault.SlowControl fault) {
    List<Wire> wires = network.controlWires(fault.switches());
    long from =
        hold(
            fault.length(),
            () -> wires.forEach(wire -> wire.slow(fault.delay())),
            () -> wires.forEach(wire -> wire.stopSlowing(fault.delay())));
    return new Occurrence(fault, fault.switches(), Span.since(from));
  }

  /** A switch that is off or frozen takes no write, so it is corrupted when it is back. */
  Occurrence corrupt(Fault.CorruptTables fault, long seed) {
    long from = WallClock.nanos();
    Parallel.forEach(
        fault.switches(),
        Parallel.CORES,
        id ->
            Waiting.require(
                Duration.ofMinutes(10),
                () -> corruptIfUp(id, fault.rules(), seed),
                () -> id + " is still down, and can't be corrupted"));
    return new Occurrence(fault, fault.switches(), Span.since(from));
  }

  private synchronized boolean corruptIfUp(String id, int rules, long seed) {
    if (off.has(id) || paused.has(id)) {
      return false;
    }
    log.damages.add(Corruption.inflict(id, switches.openflow(id), rules, seed));
    return true;
  }

  private void powerOff(List<String> ids) {
    agents.kill(agentsDead.take(ids));
    switches.powerOff(off.take(ids));
    ids.forEach(agents::emptyDisk);
  }

  private void powerOn(List<String> ids) {
    List<String> back = off.release(ids);
    switches.powerOn(back);
    observer.watchAfresh(back);
    switches.pause(back.stream().filter(paused::has).toList());
    agents.revive(agentsDead.release(ids));
  }

  /** Returns the time just before it began. */
  private long hold(Duration length, Runnable begin, Runnable end) {
    long from;
    synchronized (this) {
      from = WallClock.nanos();
      begin.run();
    }
    Waiting.pause(length);
    synchronized (this) {
      end.run();
    }
    return from;
  }
}
