package dev.hitless.ledger.raft;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.gate.Terms;
import dev.hitless.ledger.store.RocksStore;
import dev.hitless.wire.replication.OriginProgress;
import dev.hitless.wire.replication.Parcel;
import dev.hitless.wire.replication.TermSkip;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * All that the log does on the deciding thread. None of it waits for a write to the disk, but for
 * the folder's label, once. Other threads call these methods, which only queue the work.
 */
final class StateDriver {
  private final Executor thread;
  private final ReplicatedState state;
  private final ClusterIdFile clusterIdFile;
  private final EntryBatcher entryBatcher;
  private final LocalMemberState localMemberState;
  private final Snapshotter snapshotter;
  private final FatalErrorHandler fatalErrorHandler;

  // Confined to the deciding thread.
  private @Nullable RocksStore store;
  private LogPosition lastEntry = LogPosition.EMPTY;
  private final List<TermSkip> unstoredSkips = new ArrayList<>();
  private boolean caughtUp;
  private Optional<String> leader = Optional.empty();

  StateDriver(
      Executor thread,
      ReplicatedState state,
      ClusterIdFile clusterIdFile,
      EntryBatcher entryBatcher,
      LocalMemberState localMemberState,
      Snapshotter snapshotter,
      FatalErrorHandler fatalErrorHandler) {
    this.thread = thread;
    this.state = state;
    this.clusterIdFile = clusterIdFile;
    this.entryBatcher = entryBatcher;
    this.localMemberState = localMemberState;
    this.snapshotter = snapshotter;
    this.fatalErrorHandler = fatalErrorHandler;
    entryBatcher.offerRead(this::onFirstRead);
  }

  void restore(RocksStore restored) throws IOException {
    // The start gate needs them, and doesn't wait for the state.
    localMemberState.setSkips(new EntryDecoder(restored).skips());
    localMemberState.setRestored(false);
    run(
        "loading its state",
        () -> {
          store = restored;
          lastEntry = new EntryDecoder(restored).position();
          unstoredSkips.clear();
          state.restore(restored);
          clusterIdFile.writeIfMissing(state.cluster());
          snapshotter.adopt(restored);
          localMemberState.setRestored(true);

          // A parcel of this process may have come inside a snapshot.
          OriginProgress own = new EntryDecoder(restored).progress(entryBatcher.origin());
          if (entryBatcher.packed(entryBatcher.origin(), own.getIncarnation())) {
            localMemberState.onOwnParcelCommitted(own.getSequence());
            finishReads(own.getSequence());
          }
        });
  }

  /** Unlike the others, it does its work on the caller's thread. */
  void readAhead(Parcel parcel) {
    parcel.getRecordsList().forEach(state::readAhead);
  }

  void apply(LogPosition position, List<Parcel> parcels, Runnable afterwards) {
    run(
        "applying entry " + position.index(),
        () -> {
          RocksStore live = Objects.requireNonNull(store);
          var entryDecoder = new EntryDecoder(live);
          if (position.term() >= Terms.firstOfNextEra(entryDecoder.position().term())) {
            state.startedByForce(Terms.wallMsOf(position.term()));
          } else if (Terms.haveASkipBetween(entryDecoder.position().term(), position.term())) {
            state.startedUnproven(Terms.wallMsOf(position.term()));
          }
          pass(position);
          while (!unstoredSkips.isEmpty()) {
            entryDecoder.addSkip(unstoredSkips.removeFirst());
            localMemberState.setSkips(entryDecoder.skips());
          }
          long ownSequence = 0;
          for (Parcel parcel : parcels) {
            if (entryDecoder.unpack(parcel, state::apply) && entryBatcher.packed(parcel)) {
              ownSequence = parcel.getSequence();
            }
          }
          clusterIdFile.writeIfMissing(state.cluster());
          entryDecoder.setPosition(position);
          live.endBatch();
          afterwards.run();
          if (ownSequence > 0) {
            finishReads(ownSequence);
          }
        });
  }

  /** For an entry that has no parcel, and so leaves the store as it is. */
  void applyEmpty(LogPosition position) {
    run("passing entry " + position.index(), () -> pass(position));
  }

  private void pass(LogPosition entry) {
    if (Terms.haveASkipBetween(lastEntry.term(), entry.term())) {
      unstoredSkips.add(
          TermSkip.newBuilder()
              .setTerm(entry.term())
              .setFromTerm(lastEntry.term())
              .setFromIndex(lastEntry.index())
              .build());
    }
    lastEntry = entry;
  }

  void setLeader(Optional<String> current) {
    run(
        "announcing the leader",
        () -> {
          if (caughtUp && !current.equals(leader)) {
            state.leaderChanged(current);
          }
          leader = current;
        });
  }

  /** Once the alarm has stopped, returns when no call to the state is under way. */
  synchronized void awaitQuiet() {
    store = null;
  }

  private void finishReads(long sequence) {
    entryBatcher.takeReads(sequence).forEach(Runnable::run);
  }

  private void onFirstRead() {
    caughtUp = true;
    localMemberState.startServing();
    state.caughtUp();
    state.leaderChanged(leader);
  }

  private void run(String doing, FatalErrorHandler.Work work) {
    thread.execute(
        () -> {
          synchronized (this) {
            if (!fatalErrorHandler.isStopped()) {
              fatalErrorHandler.guard(doing, work);
            }
          }
        });
  }
}
