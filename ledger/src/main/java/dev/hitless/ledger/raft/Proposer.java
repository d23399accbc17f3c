package dev.hitless.ledger.raft;

import dev.hitless.ledger.gate.StartPhase;
import dev.hitless.ledger.raft.transport.Transport;
import dev.hitless.wire.replication.Parcel;
import dev.hitless.wire.replication.ParcelPlace;
import io.grpc.Status;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Carries parcels from the {@link EntryBatcher} to the leader, one at a time, and sends each again
 * until it is committed. It never waits on a leader that has been replaced.
 */
final class Proposer implements Runnable {
  private static final Duration DEADLINE = Duration.ofSeconds(2);

  private static final Duration RETRY_PAUSE = Duration.ofMillis(5);

  private final EntryBatcher entryBatcher;
  private final LocalMemberState localMemberState;
  private final LocalRaft raft;
  private final Transport transport;
  private final LinkPace pace = new LinkPace();

  Proposer(
      EntryBatcher entryBatcher,
      LocalMemberState localMemberState,
      LocalRaft raft,
      Transport transport) {
    this.entryBatcher = entryBatcher;
    this.localMemberState = localMemberState;
    this.raft = raft;
    this.transport = transport;
    transport.serve(RaftRpcs.PROPOSE, raft::append);
  }

  @Override
  public void run() {
    try {
      while (true) {
        deliver(entryBatcher.takeParcel());
      }
    } catch (InterruptedException _) {
      // The log is closing.
    }
  }

  private void deliver(Parcel parcel) throws InterruptedException {

    while (localMemberState.committedSequence() < parcel.getSequence()) {
      long seen = localMemberState.changes();
      Optional<String> leader = raft.leader();
      if (leader.isEmpty() || localMemberState.gate().phase() == StartPhase.SHUT) {
        localMemberState.awaitChange(seen, DEADLINE);
      } else if (sendTo(leader.get(), entryBatcher.withoutWithdrawn(parcel))) {
        return;
      }
    }
  }

  /** Returns whether the parcel is now known to be committed. */
  private boolean sendTo(String leader, Parcel parcel) throws InterruptedException {
    long term = raft.term();
    CompletableFuture<ParcelPlace> reply =
        leader.equals(entryBatcher.origin())
            ? raft.append(parcel)
            : transport.callInOrder(
                leader, RaftRpcs.PROPOSE, parcel, pace.deadline(parcel.getSerializedSize()));
    reply.whenComplete((_, _) -> localMemberState.signal());
    while (true) {
      long seen = localMemberState.changes();
      if (localMemberState.committedSequence() >= parcel.getSequence()) {
        return true;
      }
      if (raft.term() != term || !raft.leader().orElse(leader).equals(leader)) {
        return false;
      }
      if (reply.isDone()) {
        if (reply.isCompletedExceptionally()) {
          if (Status.fromThrowable(reply.exceptionNow()).getCode()
              == Status.Code.DEADLINE_EXCEEDED) {
            pace.onOverdue();
          }
          Thread.sleep(RETRY_PAUSE);
          return false;
        }
        pace.onStored();
        localMemberState.onOwnParcelPlaced(reply.join());
        return true;
      }
      localMemberState.awaitChange(seen, DEADLINE);
    }
  }
}
