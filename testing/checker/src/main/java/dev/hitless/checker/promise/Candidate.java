package dev.hitless.checker.promise;

import dev.hitless.checker.history.Ending;
import dev.hitless.checker.history.Event.Probe;
import dev.hitless.checker.model.Walk;

/** A version that a probe may have been stamped with, and what that version does with it. */
record Candidate(Probe probe, Tenant tenant, int version, Walk walk) {
  static Candidate of(Probe probe, Tenant tenant, int version, boolean reply) {
    Walk walk = tenant.walker().walk(probe.entry(), probe.packet(), version, reply);
    return new Candidate(probe, tenant, version, walk);
  }

  boolean admits() {
    return walk.fate() != Walk.Fate.NOT_ADMITTED;
  }

  /** Of a probe and its copies, only the first to end is recorded. */
  boolean explains() {
    Walk way = walk;
    while (way != null && !Traces.equal(probe, tenant.name(), way)) {
      way = probe.ending() instanceof Ending.Lost ? null : way.copy();
    }
    return way != null;
  }

  boolean wasCutShort() {
    return Traces.cutShort(probe, tenant.name(), walk);
  }
}
