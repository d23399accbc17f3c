package dev.hitless.lab.fault;

import dev.hitless.client.HitlessClient;
import dev.hitless.lab.LabException;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.deploy.Hubs;
import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.fault.FaultLog.Occurrence;
import dev.hitless.lab.process.Jvm;
import dev.hitless.lab.process.Pid;
import dev.hitless.lab.process.Supervisor;
import dev.hitless.lab.relay.Wire;
import dev.hitless.lab.workload.Fault;
import dev.hitless.openflow.frame.WallClock;
import dev.hitless.wire.api.ClusterStatus;
import dev.hitless.wire.api.GetClusterRequest;
import dev.hitless.wire.api.HubStatus;
import dev.hitless.wire.api.OperatorGrpc;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The faults of hubs. Each runs on a thread of its own. */
final class HubFaults {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final Duration ASKING_TIME = Duration.ofSeconds(1);

  private final Lab lab;
  private final Hubs hubs;
  private final Supervisor supervisor;
  private final Network network;
  private final Holds<String> dead = new Holds<>();
  private final Holds<Pid> paused = new Holds<>();
  private final Map<String, Jvm> builds = new HashMap<>();

  HubFaults(Lab lab, Network network) {
    this.lab = lab;
    this.network = network;
    hubs = lab.hubs();
    supervisor = lab.site().supervisor();
  }

  Occurrence kill(Fault.KillHubs fault, Cancellation early) {
    List<String> names = known(fault);
    long from = WallClock.nanos();
    Span restart = restart(names, fault.length(), early);
    return new Occurrence(fault, names, Span.since(from), Optional.of(restart));
  }

  /** One at a time, each when the one before serves again. */
  Occurrence upgrade(Fault.UpgradeHubs fault, Jvm next, Cancellation early) {
    long from = WallClock.nanos();
    for (String name : hubs.names()) {
      if (!early.isCancelled()) {
        synchronized (this) {
          builds.put(name, next);
        }
        restart(List.of(name), Duration.ZERO, early);
      }
    }
    return new Occurrence(fault, hubs.names(), Span.since(from));
  }

  /** Returns the time from starting them again until they serve. */
  private Span restart(List<String> names, Duration length, Cancellation early) {
    try (HitlessClient client = lab.describe().client()) {
      List<Integer> oldStarts = heardBy(client).stream().map(HubStatus::getStartId).toList();
      long started = killAndStart(names, length, early);
      for (String name : names) {
        Waiting.require(
            PATIENCE,
            () -> {
              supervisor.requireNotCrashed(name);
              return dead.has(name) || serves(name, oldStarts, heardBy(client));
            },
            () -> name + " doesn't serve: see " + supervisor.log(name));
      }
      return Span.since(started);
    }
  }

  private static List<HubStatus> heardBy(HitlessClient client) {
    return client
        .call(
            OperatorGrpc.getGetClusterMethod(), GetClusterRequest.getDefaultInstance(), ASKING_TIME)
        .thenApply(ClusterStatus::getHubsList)
        .exceptionally(_ -> List.of())
        .join();
  }

  /** It has started anew, and has as many agents as any hub of its hall. */
  private static boolean serves(String name, List<Integer> oldStarts, List<HubStatus> heard) {
    return heard.stream()
        .filter(hub -> hub.getName().equals(name) && !oldStarts.contains(hub.getStartId()))
        .anyMatch(
            hub ->
                heard.stream()
                    .noneMatch(
                        other ->
                            other.getHall().equals(hub.getHall())
                                && other.getAgents() > hub.getAgents()));
  }

  private long killAndStart(List<String> names, Duration length, Cancellation early) {
    synchronized (this) {
      dead.take(names);
      supervisor.kill(names.toArray(String[]::new));
    }
    early.await(length);
    long started = WallClock.nanos();
    synchronized (this) {
      dead.release(names)
          .forEach(name -> hubs.start(name, builds.getOrDefault(name, lab.site().jvm())));
    }
    return started;
  }

  Occurrence pause(Fault.PauseHubs fault, Cancellation early) {
    long from = WallClock.nanos();
    List<Pid> pids = known(fault).stream().map(supervisor::get).toList();
    synchronized (this) {
      paused.take(pids).forEach(Pid::pause);
    }
    early.await(fault.length());
    synchronized (this) {
      paused.release(pids).forEach(Pid::resume);
    }
    return new Occurrence(fault, fault.hubs(), Span.since(from));
  }

  Occurrence cut(Fault.CutHubs fault, Cancellation early) {
    long from = WallClock.nanos();
    List<Wire> wires =
        known(fault).stream()
            .flatMap(name -> network.hubWires(name, fault.side()).stream())
            .toList();
    wires.forEach(Wire::cut);
    early.await(fault.length());
    wires.forEach(Wire::mend);
    return new Occurrence(fault, fault.hubs(), Span.since(from));
  }

  Occurrence move(Fault.MoveHall fault) {
    if (lab.site().layout().hubsOf(fault.hall()).isEmpty()) {
      throw new LabException("this lab has no hubs in a hall " + fault.hall());
    }
    long from = WallClock.nanos();
    List<String> moved = lab.agents().move(fault.hall(), fault.to() == Fault.Dialled.HUBS);
    return new Occurrence(fault, moved, Span.since(from));
  }

  private List<String> known(Fault.OnHubs fault) {
    fault.hubs().forEach(hubs::require);
    return fault.hubs();
  }
}
