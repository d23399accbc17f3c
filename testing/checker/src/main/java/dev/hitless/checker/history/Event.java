package dev.hitless.checker.history;

import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Change;
import dev.hitless.checker.model.Entry;
import dev.hitless.checker.model.Packet;
import dev.hitless.checker.model.Rule;
import java.util.List;

/** Something that was sent, answered or seen. All times are nanoseconds on one clock. */
public sealed interface Event {
  /** An event that is judged together with the others of its tenant. */
  sealed interface OfTenant extends Event {
    String tenant();
  }

  /** A tenant's version 1, in force before the clock started. */
  record Loaded(Change change) implements OfTenant {
    @Override
    public String tenant() {
      return change.tenant();
    }
  }

  /** A commit, timed just before its first attempt was sent. */
  record Submitted(
      String requestId, long nanos, Change change, Expectation expectation, long baseVersion)
      implements OfTenant {
    public static final long NO_BASE = -1;

    @Override
    public String tenant() {
      return change.tenant();
    }
  }

  /** What the workload says should become of a commit. */
  enum Expectation {
    COMMIT,
    REFUSE,
    EITHER
  }

  /** An answer to an attempt, timed just after it came. Only a committed one has a version. */
  record Answered(
      String tenant, String requestId, long nanos, Outcome outcome, long version, String detail)
      implements OfTenant {}

  /** An answer which said that the version was in force at every edge but the pending ones. */
  record InForceElsewhere(String tenant, long nanos, long version, List<String> pending)
      implements OfTenant {}

  /** What the cluster says of a request once the run has settled. */
  record LookedUp(String tenant, String requestId, long nanos, Outcome outcome, long version)
      implements OfTenant {}

  enum Outcome {
    COMMITTED,
    IN_FORCE,
    COLLECTED,
    REFUSED,
    UNKNOWN,
    NOT_FOUND;

    public boolean committed() {
      return this == COMMITTED || inForce();
    }

    public boolean inForce() {
      return this == IN_FORCE || this == COLLECTED;
    }
  }

  /** A read of a tenant's current version, which is 0 if there is no such tenant. */
  record VersionRead(String tenant, long askedNanos, long answeredNanos, long version)
      implements OfTenant {}

  /**
   * A packet and what became of it.
   *
   * @param endedNanos when its ending was learnt, or it was given up for lost
   * @param traced false where switches can't report hops, and a denied packet looks lost
   */
  record Probe(
      String tenant,
      Attachment entry,
      Packet packet,
      long sentNanos,
      long endedNanos,
      boolean traced,
      List<Hop> hops,
      Ending ending)
      implements OfTenant {}

  /** The flow that a probe hit in a switch's rule table, and whose it is. */
  record Hop(String tenant, Rule rule) {}

  /**
   * A fault that excuses the probes lost to it. Only a cut link has a port.
   *
   * @param madeNanos it began at some time between {@code fromNanos} and this
   */
  record Outage(
      String switchId, int port, Kind kind, long fromNanos, long untilNanos, long madeNanos)
      implements Event {
    public Outage(String switchId, int port, Kind kind, long fromNanos, long untilNanos) {
      this(switchId, port, kind, fromNanos, untilNanos, fromNanos);
    }

    public enum Kind {
      LINK_CUT,
      PAUSED,
      /** From just before it died until 5 s after its restart with a working cluster in reach. */
      REBOOTED
    }
  }

  /** A slice was damaged on purpose, and must have been mended by the end. */
  record Corrupted(String switchId, String tenant, long fromNanos, long untilNanos)
      implements OfTenant {}

  /**
   * What one atomic bundle did to a slice, as the switch saw it: an entry for each flow.
   *
   * @param spreadNanos how much later it may have been, for all that is known of that host's clock
   */
  record TableChanged(
      String switchId,
      String tenant,
      long nanos,
      long spreadNanos,
      List<Entry> removed,
      List<Entry> added)
      implements OfTenant {}

  /** An agent let an epoch through its fence, with a write or without. */
  record AgentAccepted(String switchId, long nanos, long epoch, boolean write) implements Event {}

  /**
   * A slice as the switch holds it once the run has settled.
   *
   * @param strayFlows how many of the tenant's other flows have no place in a settled table
   */
  record FinalTable(String switchId, String tenant, List<Entry> entries, int strayFlows)
      implements OfTenant {}

  /** Every slice of this switch has its {@link FinalTable}, so what is absent is missing. */
  record TablesRead(String switchId) implements Event {}
}
