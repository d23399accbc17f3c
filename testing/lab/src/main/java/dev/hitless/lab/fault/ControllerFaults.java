package dev.hitless.lab.fault;

import dev.hitless.lab.LabException;
import dev.hitless.lab.Parallel;
import dev.hitless.lab.Progress;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.deploy.Controllers;
import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.fault.FaultLog.Absence;
import dev.hitless.lab.fault.FaultLog.Occurrence;
import dev.hitless.lab.layout.Layout;
import dev.hitless.lab.process.Jvm;
import dev.hitless.lab.process.Pid;
import dev.hitless.lab.process.Supervisor;
import dev.hitless.lab.relay.Wire;
import dev.hitless.lab.workload.Fault;
import dev.hitless.openflow.frame.WallClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The faults of controllers. Each fault runs on a thread of its own. */
final class ControllerFaults {
  private static final Duration UPGRADE_PATIENCE = Duration.ofMinutes(5);

  private final Controllers controllers;
  private final Supervisor supervisor;
  private final Layout layout;
  private final Network network;
  private final FaultLog log;
  private final Supplier<String> leader;
  private final Holds<String> absent = new Holds<>();
  private final Holds<String> dead = new Holds<>();
  private final Holds<String> diskLost = new Holds<>();
  private final Holds<Pid> paused = new Holds<>();

  private final Map<String, Jvm> builds = new HashMap<>();
  private final Jvm firstBuild;
  private int followerTurn;

  ControllerFaults(Lab lab, Network network, FaultLog log, Supplier<String> leader) {
    this.controllers = lab.controllers();
    this.supervisor = lab.site().supervisor();
    this.firstBuild = lab.site().jvm();
    this.layout = lab.site().layout();
    this.network = network;
    this.log = log;
    this.leader = leader;
  }

  /** The occurrence tells what was done, so it says "kept" of a disk that had to be spared. */
  Occurrence kill(Fault.KillController fault, Cancellation early) {
    List<String> lost = new ArrayList<>();
    var restart = new AtomicReference<Span>();
    Occurrence done =
        absence(
            fault,
            choose(fault.target()),
            names -> {
              lost.addAll(takeDown(names, fault.disk()));
              early.await(fault.length());
              restart.set(restart(names));
              synchronized (this) {
                diskLost.release(lost);
              }
            });
    Fault.Disk disk = lost.isEmpty() ? Fault.Disk.KEPT : fault.disk();
    return new Occurrence(
        new Fault.KillController(fault.target(), fault.length(), disk),
        done.hit(),
        done.span(),
        Optional.ofNullable(restart.get()));
  }

  Occurrence cutPower(Fault.PowerLoss fault, Cancellation early) {
    var restart = new AtomicReference<Span>();
    Occurrence done =
        absence(
            fault,
            choose(fault.target()),
            names -> {
              takeDown(names, Fault.Disk.KEPT);
              long dueNanos = System.nanoTime() + fault.length().toNanos();
              Parallel.forEach(names, names.size(), controllers::losePower);
              early.await(Duration.ofNanos(dueNanos - System.nanoTime()));
              restart.set(restart(names));
            });
    return new Occurrence(fault, done.hit(), done.span(), Optional.ofNullable(restart.get()));
  }

  /** Returns the time from starting them until they vote. */
  private Span restart(List<String> names) {
    long started = WallClock.nanos();
    bringUp(names);
    names.forEach(controllers::awaitVoting);
    return Span.since(started);
  }

  Occurrence pause(Fault.PauseController fault, Cancellation early) {
    return absence(
        fault,
        choose(fault.target()),
        names -> {
          List<Pid> pids = names.stream().map(supervisor::get).toList();
          synchronized (this) {
            paused.take(pids).forEach(Pid::pause);
          }
          early.await(fault.length());
          synchronized (this) {
            paused.release(pids).forEach(Pid::resume);
          }
        });
  }

  Occurrence isolate(Fault.IsolateController fault, Cancellation early) {
    return absence(
        fault,
        choose(fault.target()),
        names -> {
          names.forEach(name -> network.controllerWire(name).cut());
          early.await(fault.length());
          names.forEach(name -> network.controllerWire(name).mend());
        });
  }

  Occurrence slowDisk(Fault.SlowDisk fault, Cancellation early) {
    List<String> names = choose(fault.target());
    long from = WallClock.nanos();
    names.forEach(name -> controllers.slowDisk(name, fault.delay()));
    early.await(fault.length());
    names.forEach(name -> controllers.stopSlowingDisk(name, fault.delay()));
    return new Occurrence(fault, names, Span.since(from));
  }

  /** Both ends are chosen under one leader, so two followers are never the same one. */
  Occurrence cutBetween(Fault.CutBetween fault, Cancellation early) {
    String leading = leader.get();
    List<String> other =
        fault.other() == Fault.Target.LEADER ? own(leading) : follower(List.of(leading));
    List<String> targets =
        switch (fault.target()) {
          case ALL -> allBut(other);
          case LEADER -> own(leading);
          case LEADER_SITE, FOLLOWER_SITE -> throw new IllegalStateException(fault.toString());
          case FOLLOWER -> follower(Stream.concat(Stream.of(leading), other.stream()).toList());
        };
    if (other.isEmpty() || targets.isEmpty()) {
      throw new LabException("this lab has too few controllers for that cutBetween");
    }
    List<Wire> wires =
        targets.stream().map(name -> network.wireBetween(name, other.getFirst())).toList();
    List<String> hit = Stream.concat(targets.stream(), other.stream()).toList();
    return new Occurrence(fault, hit, cut(wires, fault.length(), early));
  }

  Occurrence cutFromSwitches(Fault.CutFromSwitches fault, Cancellation early) {
    List<String> names = choose(fault.target());
    List<Wire> wires = network.controlWires(fault.switches(), names);
    return new Occurrence(fault, names, cut(wires, fault.length(), early));
  }

  private static Span cut(List<Wire> wires, Duration length, Cancellation early) {
    long from = WallClock.nanos();
    wires.forEach(Wire::cut);
    early.await(length);
    wires.forEach(Wire::mend);
    return Span.since(from);
  }

  /**
   * The first controller goes at once, whatever else is going on. Each later one goes when all are
   * ready, as the runbook has it.
   */
  Occurrence upgrade(Fault.UpgradeControllers fault, Jvm next, Cancellation early) {
    long from = WallClock.nanos();
    List<String> names = controllers.names();
    for (String name : names) {
      Waiting.require(
          UPGRADE_PATIENCE,
          () -> name.equals(names.getFirst()) || early.isCancelled() || allReady(),
          () -> "the controllers are not all ready, so " + name + " can't be upgraded");
      if (early.isCancelled()) {
        break;
      }
      absence(fault, List.of(name), _ -> replace(name, next));
    }
    return new Occurrence(fault, names, Span.since(from));
  }

  private boolean allReady() {
    List<String> names = controllers.names();
    return names.stream().allMatch(controllers::isReady) && names.stream().noneMatch(absent::has);
  }

  private void replace(String name, Jvm next) {
    Pid old;
    synchronized (this) {
      dead.take(List.of(name));
      builds.put(name, next);
      old = supervisor.terminate(name);
    }
    Waiting.require(UPGRADE_PATIENCE, () -> !old.isAlive(), () -> name + " ignores SIGTERM");
    bringUp(List.of(name));
    controllers.awaitVoting(name);
  }

  /** The effect lasts until they vote again. Those that it restarted then still have to warm up. */
  private Occurrence absence(Fault fault, List<String> names, Consumer<List<String>> effect) {
    long from = WallClock.nanos();

    synchronized (this) {
      absent.take(names);
    }
    effect.accept(names);
    long votesFrom = WallClock.nanos();

    if (!(fault instanceof Fault.PauseController || fault instanceof Fault.IsolateController)) {
      names.forEach(controllers::awaitReady);
    }
    Span span = Span.since(from);
    names.forEach(name -> log.absences.add(new Absence(name, span, votesFrom)));
    synchronized (this) {
      absent.release(names);
    }
    return new Occurrence(fault, names, span);
  }

  /** Returns those that lost their disks. */
  private synchronized List<String> takeDown(List<String> names, Fault.Disk disk) {
    dead.take(names);
    supervisor.kill(names.toArray(String[]::new));
    if (disk == Fault.Disk.KEPT) {
      return List.of();
    }
    // A workload can't know how long a controller takes to catch up, but promises this much.
    long intact =
        diskLost.free(controllers.names()).stream().filter(n -> !names.contains(n)).count();
    if (2 * intact <= controllers.names().size()) {
      Progress.say(names + " keeps its disk: losing it now would lose a majority of them");
      return List.of();
    }
    diskLost.take(names);
    names.forEach(disk == Fault.Disk.EMPTY ? controllers::emptyDisk : controllers::restoreOldDisk);
    return names;
  }

  private synchronized void bringUp(List<String> names) {
    dead.release(names).stream()
        // Unless lab restart has already.
        .filter(name -> !supervisor.get(name).isAlive())
        .forEach(name -> controllers.start(name, builds.getOrDefault(name, firstBuild)));
  }

  private List<String> choose(Fault.Target target) {
    return switch (target) {
      case ALL -> controllers.names();
      case LEADER -> own(leader.get());
      case FOLLOWER -> follower(List.of(leader.get()));
      case LEADER_SITE -> atSiteOf(leader.get());
      case FOLLOWER_SITE ->
          follower(atSiteOf(leader.get())).stream().flatMap(one -> atSiteOf(one).stream()).toList();
    };
  }

  /** A member that was added from outside may lead, and has none of the lab's relays or disks. */
  private List<String> own(String leading) {
    if (!controllers.names().contains(leading)) {
      throw new LabException(
          "the leader, %s, is not one of this lab's controllers. Aim at a follower"
              .formatted(leading));
    }
    return List.of(leading);
  }

  private List<String> atSiteOf(String controller) {
    int site = layout.siteOf(own(controller).getFirst());
    return controllers.names().stream().filter(name -> layout.siteOf(name) == site).toList();
  }

  private List<String> allBut(List<String> excluded) {
    return controllers.names().stream().filter(name -> !excluded.contains(name)).toList();
  }

  /** The followers take turns, and one that is already down is the last resort. */
  private synchronized List<String> follower(List<String> excluded) {
    List<String> followers = allBut(excluded);
    List<String> choices = absent.free(followers).isEmpty() ? followers : absent.free(followers);
    return choices.isEmpty() ? choices : List.of(choices.get(followerTurn++ % choices.size()));
  }
}
