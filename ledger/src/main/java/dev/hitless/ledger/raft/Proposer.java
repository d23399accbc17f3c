package dev.hitless.ledger.raft;

import dev.hitless.ledger.gate.StartPhase;
import dev.hitless.ledger.raft.transport.Transport;
import dev.hitless.wire.replication.Parcel;
import dev.hitless.wire.replication.ParcelPlace;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/**
 * Carries parcels from the {@link EntryBatcher} to the leader, and sends each again until it is
 * committed. It never waits on a leader that has been replaced.
 *
 * <p>A parcel that leaves while the one before is on its way is <em>chained</em>: if it gets into
 * the log first, it doesn't apply. See journal/decisions/appends-under-load.md.
 */
final class Proposer implements Runnable {
  private static final Duration DEADLINE = Duration.ofSeconds(2);

  private static final Duration RETRY_PAUSE = Duration.ofMillis(5);

  /** Each costs some CPU, however little it holds. */
  private static final int USUALLY_UNDER_WAY = 3;

  private static final int MAX_UNDER_WAY = 2 * USUALLY_UNDER_WAY;

  /** Behind more than this, a parcel would only wait for the link. */
  private static final int MAX_BYTES_BEFORE_CHAINED = 128 << 10;

  private static final long MIN_GAP_NANOS = Duration.ofMillis(2).toNanos();
  private static final long MAX_GAP_NANOS = Duration.ofMillis(20).toNanos();

  /**
   * @param place where the parcel applies, unless it has applied earlier
   */
  private record Sent(Parcel parcel, long nanos, CompletableFuture<ParcelPlace> place) {}

  private final EntryBatcher entryBatcher;
  private final LocalMemberState localMemberState;
  private final LocalRaft raft;
  private final EntryAssembler entryAssembler;
  private final Transport transport;
  private final BooleanSupplier mayChain;
  private final LinkPace pace = new LinkPace();
  private final Deque<PackedParcel> uncommitted = new ArrayDeque<>();

  /** The same parcels, as the present attempt has sent them. */
  private final Deque<Sent> underWay = new ArrayDeque<>();

  /** Spreads the parcels evenly over the time that one takes. */
  private long gapNanos = MIN_GAP_NANOS;

  Proposer(
      EntryBatcher entryBatcher,
      LocalMemberState localMemberState,
      LocalRaft raft,
      EntryAssembler entryAssembler,
      Transport transport,
      BooleanSupplier mayChain) {
    this.entryBatcher = entryBatcher;
    this.localMemberState = localMemberState;
    this.raft = raft;
    this.entryAssembler = entryAssembler;
    this.transport = transport;
    this.mayChain = mayChain;
    transport.serve(RaftRpcs.PROPOSE, entryAssembler::append);
  }

  @Override
  public void run() {
    try {
      while (true) {
        long seen = localMemberState.changes();
        uncommitted.removeIf(each -> isCommitted(each.parcel()));
        Optional<String> leader = raft.leader();
        if (uncommitted.isEmpty()) {
          uncommitted.add(entryBatcher.takeParcel());
        } else if (leader.isEmpty() || localMemberState.gate().phase() == StartPhase.SHUT) {
          localMemberState.awaitChange(seen, DEADLINE);
        } else {
          sendAllTo(leader.get());
        }
      }
    } catch (InterruptedException _) {
      // The log is closing.
    }
  }

  private boolean isCommitted(Parcel parcel) {
    return localMemberState.committedSequence() >= parcel.getSequence();
  }

  /** Returns when none is left, or those that are left must be sent again. */
  private void sendAllTo(String leader) throws InterruptedException {
    long term = raft.term();
    underWay.clear();
    uncommitted.forEach(each -> send(leader, each));
    while (!underWay.isEmpty()) {
      long seen = localMemberState.changes();
      Sent oldest = underWay.getFirst();
      if (isCommitted(oldest.parcel())) {
        finishOldest();
      } else if (raft.term() != term || !raft.leader().orElse(leader).equals(leader)) {
        return;
      } else if (oldest.place().isCompletedExceptionally()) {
        onFailed(oldest.place().exceptionNow());
        return;
      } else if (oldest.place().state() == Future.State.SUCCESS) {
        pace.onStored();
        localMemberState.onOwnParcelPlaced(oldest.place().join());
        finishOldest();
      } else {
        chainOrWait(leader, seen);
      }
    }
  }

  private void chainOrWait(String leader, long seen) throws InterruptedException {
    long gapLeftNanos = underWay.getLast().nanos() + gapNanos - System.nanoTime();
    if (!hasRoomToChain() || !entryBatcher.hasWaiting(localMemberState::signal)) {
      localMemberState.awaitChange(seen, DEADLINE);
    } else if (gapLeftNanos > 0) {
      localMemberState.awaitChange(seen, Duration.ofNanos(gapLeftNanos));
    } else {
      uncommitted.add(entryBatcher.takeParcel());
      send(leader, uncommitted.getLast());
    }
  }

  private boolean hasRoomToChain() {
    return underWay.size() < MAX_UNDER_WAY
        && bytesUnderWay() <= MAX_BYTES_BEFORE_CHAINED
        && localMemberState.gate().phase() == StartPhase.OPEN
        && mayChain.getAsBoolean();
  }

  private long bytesUnderWay() {
    return underWay.stream().mapToLong(each -> each.parcel().getSerializedSize()).sum();
  }

  private void send(String leader, PackedParcel packed) {
    Parcel parcel = packed.withoutWithdrawn().toBuilder().setChained(!underWay.isEmpty()).build();
    CompletableFuture<ParcelPlace> reply =
        leader.equals(entryBatcher.origin())
            ? entryAssembler.append(parcel)
            : transport.callInOrder(
                leader,
                RaftRpcs.PROPOSE,
                parcel,
                pace.deadline(bytesUnderWay() + parcel.getSerializedSize()));
    CompletableFuture<ParcelPlace> place =
        parcel.getChained()
            ? underWay.getLast().place().thenCombine(reply, Proposer::requireInOrder)
            : reply;
    place.whenComplete((_, _) -> localMemberState.signal());
    underWay.add(new Sent(parcel, System.nanoTime(), place));
  }

  private static ParcelPlace requireInOrder(ParcelPlace earlier, ParcelPlace later) {
    if (later.getIndex() < earlier.getIndex()) {
      throw new IllegalStateException("a parcel has overtaken the one before it");
    }
    return later;
  }

  private void finishOldest() {
    uncommitted.removeFirst();
    long tookNanos = System.nanoTime() - underWay.removeFirst().nanos();
    gapNanos =
        (3 * gapNanos + Math.clamp(tookNanos / USUALLY_UNDER_WAY, MIN_GAP_NANOS, MAX_GAP_NANOS))
            / 4;
  }

  private void onFailed(Throwable failure) throws InterruptedException {
    if (Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED) {
      pace.onOverdue();
    }
    Thread.sleep(RETRY_PAUSE);
  }
}
