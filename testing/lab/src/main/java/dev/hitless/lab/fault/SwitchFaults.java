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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/** The faults of switches, their agents and their links. Each runs on a thread of its own. */
final class SwitchFaults {
  private final Lab lab;
  private final Switches switches;
  private final Agents agents;
  private final Network network;
  private final Optional<Observer> observer;
  private final FaultLog log;
  private final Holds<String> agentsDead = new Holds<>();
  private final Holds<String> off = new Holds<>();
  private final Holds<String> paused = new Holds<>();
  private final Holds<Set<Fabric.Port>> cutLinks = new Holds<>();
  private final Map<String, ReentrantLock> locks = new ConcurrentHashMap<>();

  SwitchFaults(Lab lab, Network network, Optional<Observer> observer, FaultLog log) {
    this.lab = lab;
    this.switches = lab.switches();
    this.agents = lab.agents();
    this.network = network;
    this.observer = observer;
    this.log = log;
  }

  Occurrence killAgents(Fault.KillAgents fault, Cancellation early) {
    List<String> ids = fault.switches();
    Span dead =
        hold(
            ids,
            fault.length(),
            early,
            () -> agents.kill(agentsDead.take(ids)),
            () -> agents.revive(agentsDead.release(ids)));
    return untilServing(fault, dead);
  }

  Occurrence upgradeAgents(Fault.UpgradeAgents fault, Jvm next, Cancellation early) {
    long from = WallClock.nanos();
    // Host by host: each old process can go early, and each new one has switches of every tier.
    List<String> ids = lab.site().layout().switchIds();
    // Only an agent that serves can be replaced, so those that other faults hold go last.
    List<String> left = new ArrayList<>(ids);
    while (!left.isEmpty() && !early.isCancelled()) {
      Set<String> up = Set.copyOf(paused.free(agentsDead.free(left)));
      if (up.isEmpty()) {
        early.await(Duration.ofMillis(100));
        continue;
      }
      left.sort(Comparator.comparing(id -> !up.contains(id)));
      List<String> batch = left.subList(0, Math.min(fault.batch(), up.size()));
      agents.upgrade(List.copyOf(batch), next);
      batch.clear();
    }
    return new Occurrence(fault, ids, Span.since(from));
  }

  Occurrence reboot(Fault.RebootSwitches fault, Cancellation early) {
    List<String> ids = fault.switches();
    Runnable begin =
        () -> {
          if (fault.isPlanned()) {
            new PlannedIsolation(lab).takeOut(ids, early);
          }
          powerOff(ids);
        };
    return untilServing(fault, hold(ids, fault.length(), early, begin, () -> powerOn(ids)));
  }

  Occurrence freeze(Fault.Freeze fault, Cancellation early) {
    List<String> ids = fault.switches();
    Span held =
        hold(
            ids,
            fault.length(),
            early,
            () -> switches.pause(off.free(paused.take(ids))),
            () -> switches.resume(off.free(paused.release(ids))));
    return new Occurrence(fault, ids, Span.since(held.fromNanos()));
  }

  Occurrence cutLink(Fault.CutLink fault, Cancellation early) {
    String id = fault.switchId();
    Fabric.Port peer = requireNonNull(lab.site().fabric().peer(id, fault.port()));
    var link = List.of(Set.of(new Fabric.Port(id, fault.port()), peer));
    Span held =
        hold(
            List.of(id, peer.switchId()),
            fault.length(),
            early,
            () -> cutLinks.take(link).forEach(_ -> switches.cut(id, fault.port())),
            () -> cutLinks.release(link).forEach(_ -> switches.restore(id, fault.port())));
    return new Occurrence(fault, List.of(id, peer.switchId()), Span.since(held.fromNanos()));
  }

  Occurrence cutControl(Fault.CutControl fault, Cancellation early) {
    List<Wire> wires = network.controlWires(fault.switches());
    Span held =
        hold(
            List.of(),
            fault.length(),
            early,
            () -> wires.forEach(Wire::cut),
            () -> wires.forEach(Wire::mend));
    return new Occurrence(fault, fault.switches(), Span.since(held.fromNanos()));
  }

  Occurrence slowControl(Fault.SlowControl fault, Cancellation early) {
    List<Wire> wires = network.controlWires(fault.switches());
    Span held =
        hold(
            List.of(),
            fault.length(),
            early,
            () -> wires.forEach(wire -> wire.slow(fault.delay())),
            () -> wires.forEach(wire -> wire.stopSlowing(fault.delay())));
    return new Occurrence(fault, fault.switches(), Span.since(held.fromNanos()));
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
                () -> locking(List.of(id), () -> corruptIfUp(id, fault.rules(), seed)),
                () -> id + " is still down, and can't be corrupted"));
    return new Occurrence(fault, fault.switches(), Span.since(from));
  }

  private boolean corruptIfUp(String id, int rules, long seed) {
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

  /** Switch and agent start together, so that neither's slowness puts off the end of the excuse. */
  private void powerOn(List<String> ids) {
    List<String> back = off.release(ids);
    observer.ifPresent(one -> one.watchAfresh(back));
    Parallel.run(() -> switches.powerOn(back), () -> agents.revive(agentsDead.release(ids)));
    observer.ifPresent(one -> one.tap().awaitListening(back));
    switches.pause(back.stream().filter(paused::has).toList());
  }

  private Occurrence untilServing(Fault.OnSwitches fault, Span dead) {
    agents.awaitServing(fault.switches());
    var restart = Optional.of(Span.since(dead.untilNanos()));
    return new Occurrence(fault, fault.switches(), Span.since(dead.fromNanos()), restart);
  }

  /** Returns the time from just before the first step until just before the second. */
  private Span hold(
      List<String> ids, Duration length, Cancellation early, Runnable begin, Runnable end) {
    long from = timeOf(ids, begin);
    log.madeNanos.put(from, WallClock.nanos());
    early.await(length);
    return new Span(from, timeOf(ids, end));
  }

  private long timeOf(List<String> ids, Runnable step) {
    return locking(
        ids,
        () -> {
          long nanos = WallClock.nanos();
          step.run();
          return nanos;
        });
  }

  /**
   * Steps on one switch take turns. Starting a switch is slow, and must hold up no other's fault.
   */
  private <T> T locking(List<String> ids, Supplier<T> step) {
    List<ReentrantLock> needed =
        ids.stream()
            .sorted()
            .map(id -> locks.computeIfAbsent(id, _ -> new ReentrantLock()))
            .toList();
    needed.forEach(ReentrantLock::lock);
    try {
      return step.get();
    } finally {
      needed.forEach(ReentrantLock::unlock);
    }
  }
}
