package dev.hitless.checker.promise;

import dev.hitless.checker.history.Ending;
import dev.hitless.checker.history.Event.Outage;
import dev.hitless.checker.history.Event.Outage.Kind;
import dev.hitless.checker.history.Event.Probe;
import dev.hitless.checker.model.Fabric.Port;
import dev.hitless.checker.model.Walk;
import java.util.function.Predicate;

/** The faults that were on a probe's own path while it was under way. Nothing else excuses it. */
record Excuses(RunFacts facts) {
  /**
   * A lost probe is given up on long after it was lost. A fault that began later than this after
   * its sending isn't taken for the cause. A loss that a switch reported, with hops, has its true
   * time.
   */
  private static final long LONGEST_FLIGHT_NANOS = 1_000_000_000;

  /** The switches must have gone around a cut link by then. */
  private static final long CUT_NOTICED_NANOS = 30_000_000;

  /**
   * Likewise if only BFD shows the fault: a dead switch, or a cut between the lab's Open vSwitches.
   */
  private static final long SILENCE_NOTICED_NANOS = 100_000_000;

  boolean forLoss(Probe probe, Walk walk) {
    Predicate<Outage> isDown =
        outage -> outage.kind() == Kind.PAUSED || outage.kind() == Kind.REBOOTED;
    if (during(probe, walk.lastSwitch(), isDown)) {
      return true;
    }
    if (walk.steps().stream().anyMatch(step -> step.getFirst().action().carries())
        && mayHaveMetAFailure(probe, walk, isDown)) {
      return true;
    }
    for (Port exit : walk.exits()) {
      Port peer = facts.fabric().peer(exit.switchId(), exit.number());
      if (during(probe, exit.switchId(), isDown)
          || (peer != null && (isCut(probe, exit) || isCut(probe, peer)))) {
        return true;
      }
    }
    return false;
  }

  boolean forAnything(Probe probe, Tenant tenant, Walk walk) {
    return tenant.wasCorrupted(walk::crosses, probe.sentNanos(), lastInFlight(probe));
  }

  /** A carried probe may cross any switch. Only a fault of its own ones excuses it for long. */
  private boolean mayHaveMetAFailure(Probe probe, Walk walk, Predicate<Outage> isDown) {
    long cutNanos = probe.hops().isEmpty() ? SILENCE_NOTICED_NANOS : CUT_NOTICED_NANOS;
    Predicate<Outage> excuses =
        outage -> {
          long ageNanos = probe.sentNanos() - outage.madeNanos();
          return outage.kind() == Kind.LINK_CUT
              ? ageNanos <= cutNanos
              : isDown.test(outage)
                  && (ageNanos <= SILENCE_NOTICED_NANOS || walk.crosses(outage.switchId()));
        };
    return facts.fabric().capacities().keySet().stream().anyMatch(id -> during(probe, id, excuses));
  }

  private boolean isCut(Probe probe, Port end) {
    return during(
        probe,
        end.switchId(),
        outage -> outage.kind() == Kind.LINK_CUT && outage.port() == end.number());
  }

  private boolean during(Probe probe, String switchId, Predicate<Outage> wanted) {
    for (Outage outage : facts.outagesOf(switchId)) {
      if (outage.fromNanos() <= lastInFlight(probe)
          && probe.sentNanos() <= outage.untilNanos()
          && wanted.test(outage)) {
        return true;
      }
    }
    return false;
  }

  private static long lastInFlight(Probe probe) {
    return probe.ending() instanceof Ending.Lost && probe.hops().isEmpty()
        ? Math.min(probe.endedNanos(), probe.sentNanos() + LONGEST_FLIGHT_NANOS)
        : probe.endedNanos();
  }
}
