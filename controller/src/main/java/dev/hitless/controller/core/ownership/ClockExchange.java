package dev.hitless.controller.core.ownership;

import dev.hitless.controller.core.cluster.ClusterClock;
import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.cluster.PeerMessenger;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.wire.peer.Observations;
import dev.hitless.wire.peer.PeerMessage;
import java.util.Collection;

/**
 * Tells the other controllers what this one's clock says, and whether it vouches for the ledger.
 * Nobody is suspected because these are late, so they may wait behind work.
 */
public final class ClockExchange {
  private static final long PERIOD_MS = 50;

  /** That list is mostly empty, but may name thousands of switches. */
  private static final long WITNESSES_PERIOD_MS = 250;

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final PeerMessenger peerMessenger;
  private final Outbox out;
  private final ClockStepRecorder steps;
  private long dueMs;
  private long witnessesDueMs;

  public ClockExchange(
      LedgerReplica replica, AgentSessions sessions, PeerMessenger peerMessenger, Outbox out) {
    this.replica = replica;
    this.sessions = sessions;
    this.peerMessenger = peerMessenger;
    this.out = out;
    steps = new ClockStepRecorder(replica, out);
  }

  public void onMessage(ControllerId from, Observations observations) {
    replica.clocks().onReading(from, observations.getClock());
    if (observations.getVouchesForLedger()) {
      sessions.onVouched();
      // One that has not heard this start may have sent it before all controllers stopped.
      boolean isSinceStart =
          observations.getClock().getEcho().getIncarnation() == replica.incarnation();
      if (isSinceStart && (observations.hasUnwitnessed() || !observations.getTracksWitnesses())) {
        sessions.onWitnessed(observations.getUnwitnessed());
      }
    }
  }

  public void flush(Collection<ControllerId> members) {
    if (out.nowMs() < dueMs) {
      return;
    }
    dueMs = out.nowMs() + PERIOD_MS;
    ClusterClock clocks = replica.clocks();
    clocks.compare(members);
    steps.follow(sessions.vouchesForLedger() && !sessions.quarantines().isHeld());
    var observations =
        Observations.newBuilder()
            .setTracksWitnesses(true)
            .setVouchesForLedger(sessions.vouchesForLedger());
    if (observations.getVouchesForLedger() && out.nowMs() >= witnessesDueMs) {
      witnessesDueMs = out.nowMs() + WITNESSES_PERIOD_MS;
      observations.setUnwitnessed(sessions.witnesses().told());
    }
    for (ControllerId member : members) {
      if (!member.equals(replica.self())) {
        observations.setClock(clocks.readingFor(member));
        peerMessenger.send(member, PeerMessage.newBuilder().setObservations(observations));
      }
    }
  }
}
