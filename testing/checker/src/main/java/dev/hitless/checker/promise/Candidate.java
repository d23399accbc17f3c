package dev.hitless.checker.promise;

import dev.hitless.checker.history.Ending;
import dev.hitless.checker.history.Event.Probe;
import dev.hitless.checker.model.Walk;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A version that a probe may have been stamped with, and what that version does with it.
 *
 * @param onward if that is to deliver it to a peer, the same for the rest of its way
 */
record Candidate(Probe probe, Tenant tenant, int version, Walk walk, @Nullable Candidate onward) {
  static Candidate of(Probe probe, Tenant tenant, int version, boolean reply) {
    Walk walk = tenant.walker().walk(probe.entry(), probe.packet(), version, reply);
    return new Candidate(probe, tenant, version, walk, null);
  }

  /** One for each tenant that it crosses. */
  Stream<Candidate> legs() {
    return Stream.iterate(this, Objects::nonNull, Candidate::onward);
  }

  boolean admits() {
    return walk.fate() != Walk.Fate.NOT_ADMITTED;
  }

  /** Of a probe and its copies, only the first to end is recorded. */
  boolean explains() {
    if (onward != null) {
      return Traces.beginsWith(probe, tenant.name(), walk) && onward.explains();
    }
    Walk way = walk;
    while (way != null && !Traces.equal(probe, tenant.name(), way)) {
      way = probe.ending() instanceof Ending.Lost ? null : way.copy();
    }
    return way != null;
  }

  boolean wasCutShort() {
    return Traces.cutShort(probe, tenant.name(), walk)
        || (onward != null
            && Traces.beginsWith(probe, tenant.name(), walk)
            && onward.wasCutShort());
  }
}
