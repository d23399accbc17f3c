package dev.hitless.controller.core.event;

import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.LedgerRecords;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.TurnAway;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.PeerMessage;
import java.util.Optional;
import java.util.function.Supplier;

/** Something that the core wants done. None of it needs to succeed, and none may block the core. */
public sealed interface Effect {
  /** Propose a record. The core learns of success from {@link Event.Recorded}, and else retries. */
  record Append(LedgerRecord record, long deadlineMs) implements Effect {
    /** What must go in its place, if it is still with its author at that time. */
    public Optional<LedgerRecord> substituteAt(long nowMs) {
      return nowMs < deadlineMs ? Optional.empty() : Optional.of(LedgerRecords.withdrawn(record));
    }
  }

  /** Start a linearizable read, and report its end as {@link Event.LedgerRead}. */
  record ReadLedger(long id) implements Effect {}

  /** Send in order on that very stream, or end the stream. */
  record TellAgent(StreamId stream, Order order) implements Effect {}

  /** End a stream that a newer one has superseded. */
  record CloseStream(StreamId stream) implements Effect {}

  /** That stream is now its switch's. */
  record AgentAccepted(StreamId stream) implements Effect {}

  /** For operators to see, until that stream is accepted or ends. */
  record AgentTurnedAway(StreamId stream, TurnAway why) implements Effect {}

  record TellPeer(ControllerId to, PeerMessage message) implements Effect {}

  record Reply(CallId id, Answer answer) implements Effect {}

  /** Run this on another thread, and deliver the event. Unlike the rest, it must not be lost. */
  record Compute(long id, Supplier<?> work) implements Effect {
    public Event.Computed run() {
      try {
        return new Event.Computed(id, work.get());
      } catch (RuntimeException failure) {
        return new Event.Computed(id, failure);
      }
    }
  }

  /** Something that an operator must look at. */
  record Alarm(String message, Optional<TenantId> tenant) implements Effect {
    /** One that every token may read. */
    public Alarm(String message) {
      this(message, Optional.empty());
    }
  }

  /** For the log: why this controller proposes to move shards. */
  record Moving(String why) implements Effect {}

  /** For the log. */
  record LinkDown(String message) implements Effect {}

  /** For the audit trail: the one change that no caller asks for. */
  record RolledBack(TenantId tenant, String requestId, int newVersion) implements Effect {}

  /** For metrics: a step of a wave took this long. */
  record Timed(Phase phase, long elapsedMs) implements Effect {}

  /** The steps that a commit's time is spent in. */
  enum Phase {
    QUEUE,
    BEGIN,
    PREPARE,
    COMMIT,
    FLIP
  }
}
