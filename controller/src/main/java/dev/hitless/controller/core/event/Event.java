package dev.hitless.controller.core.event;

import com.google.protobuf.ByteString;
import dev.hitless.controller.core.health.ClusterHealth;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.store.Store;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.TrailEntry;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.PeerMessage;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Something that happened outside the core. */
public sealed interface Event {
  /** The store holds a whole state: first of all, and again whenever a snapshot is installed. */
  record Restored(Store store) implements Event {}

  /** The next record of the log, whoever proposed it. */
  record Recorded(ByteString record) implements Event {}

  /** Every record committed before {@link Effect.ReadLedger} with this id has been delivered. */
  record LedgerRead(long id) implements Event {}

  /** The ledger's leader as far as is known here. A hint: nothing is fenced on it. */
  record LeaderChanged(Optional<ControllerId> leader) implements Event {}

  /** What the host's wall clock says now. It may be wrong, and may jump either way. */
  record WallClockRead(long wallMs) implements Event {}

  /** The events that follow have waited this long for the deciding thread. */
  record Lagged(long waitedMs) implements Event {}

  /** The health lane's latest. It comes just before a flush, and never waits behind work. */
  record Judged(ClusterHealth verdict) implements Event {}

  /** The controllers that the log is replicated to, this one included. */
  record MembersChanged(Set<ControllerId> members, Set<ControllerId> voters) implements Event {
    public MembersChanged(Set<ControllerId> voters) {
      this(voters, voters);
    }
  }

  /**
   * A report on a stream. The first is a claim or hello, whose switch the certificate has vouched
   * for.
   */
  record AgentSaid(StreamId stream, Report report) implements Event {}

  /** The stream has ended or fallen silent. Nothing more comes from it. */
  record AgentLost(StreamId stream) implements Event {}

  record PeerSaid(ControllerId from, PeerMessage message) implements Event {}

  /** A request about a tenant, whose id is well formed. Answered exactly once. */
  record Called(CallId id, Call call, long arrivedMs) implements Event {
    /** One that arrives as the core takes it. */
    public Called(CallId id, Call call) {
      this(id, call, Long.MAX_VALUE);
    }
  }

  /** A commit has been read here, or told to come again. It may be called much later, or never. */
  record CommitHeard(Call call) implements Event {}

  /** A commit of that token, which may change those tenants, was told to come again unread. */
  record CommitUnread(String token, Predicate<TenantId> tenants) implements Event {}

  /** What an {@link Effect.Compute} returned, or the exception that it threw. */
  record Computed(long id, Object result) implements Event {}

  /** A change to the fabric, an eviction or a setting. Answered exactly once. */
  record Administered(CallId id, AdminRecord change, long deadlineMs) implements Event {
    /** One whose time begins as the core takes it. */
    public Administered(CallId id, AdminRecord change) {
      this(id, change, Long.MAX_VALUE);
    }
  }

  /** The process has just started, and would warm up. It comes before the first flush. */
  record StartedCold() implements Event {}

  /** The process has warmed up as far as it will. */
  record WarmedUp() implements Event {}

  /** An operator lets this controller start without all voters, so commits may have been lost. */
  record StartedByForce() implements Event {}

  /** A commit is about to be called, and no controller's audit file has taken this entry of it. */
  record Unaudited(TrailEntry begun) implements Event {}

  /** An agent asked for another controller's word for this one, and none could be had. */
  record Unvouched() implements Event {}

  /**
   * Give every shard away, and take none for this long. Answered once none is left, or can't go.
   */
  record HandOver(CallId id, long forMs) implements Event {}
}
