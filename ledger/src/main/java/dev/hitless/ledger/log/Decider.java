package dev.hitless.ledger.log;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.store.RocksStore;
import dev.hitless.wire.replication.OriginProgress;
import dev.hitless.wire.replication.Parcel;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * All that the log does on the deciding thread. None of it waits for a write to the disk. Other
 * threads call these methods, which only queue the work.
 */
final class Decider {
  private final Executor thread;
  private final Replica replica;
  private final Outbox outbox;
  private final Standing standing;
  private final Snapshotter snapshotter;
  private final Alarm alarm;
  private volatile long appliedIndex = -1;

  // Confined to the deciding thread.
  private @Nullable RocksStore store;
  private boolean caughtUp;
  private Optional<String> leader = Optional.empty();

  Decider(
      Executor thread,
      Replica replica,
      Outbox outbox,
      Standing standing,
      Snapshotter snapshotter,
      Alarm alarm) {
    this.thread = thread;
    this.replica = replica;
    this.outbox = outbox;
    this.standing = standing;
    this.snapshotter = snapshotter;
    this.alarm = alarm;
    outbox.offerRead(this::onFirstRead);
  }

  long appliedIndex() {
    return appliedIndex;
  }

  void restore(RocksStore restored) {
    standing.setRestored(false);
    run(
        "loading its state",
        () -> {
          store = restored;
          replica.restore(restored);
          snapshotter.adopt(restored);
          standing.setRestored(true);
          var unpacker = new Unpacker(restored);
          appliedIndex = unpacker.position().index();
          // A parcel of this process may have come inside a snapshot.
          OriginProgress own = unpacker.progress(outbox.origin());
          if (outbox.packed(outbox.origin(), own.getIncarnation())) {
            standing.onOwnParcelCommitted(own.getSequence());
            finishReads(own.getSequence());
          }
        });
  }

  void apply(LogPosition position, Parcel parcel, Runnable afterwards) {
    run(
        "applying entry " + position.index(),
        () -> {
          RocksStore live = Objects.requireNonNull(store);
          var unpacker = new Unpacker(live);
          unpacker.unpack(parcel, replica::apply);
          unpacker.setPosition(position);
          live.endBatch();
          appliedIndex = position.index();
          afterwards.run();
          if (outbox.packed(parcel.getOrigin(), parcel.getIncarnation())) {
            finishReads(parcel.getSequence());
          }
        });
  }

  void setLeader(Optional<String> current) {
    run(
        "announcing the leader",
        () -> {
          if (caughtUp && !current.equals(leader)) {
            replica.leaderChanged(current);
          }
          leader = current;
        });
  }

  /** Once the alarm has stopped, returns when no call to the replica is under way. */
  synchronized void awaitQuiet() {
    store = null;
  }

  private void finishReads(long sequence) {
    outbox.takeReads(sequence).forEach(Runnable::run);
  }

  private void onFirstRead() {
    caughtUp = true;
    standing.startServing();
    replica.caughtUp();
    replica.leaderChanged(leader);
  }

  private void run(String doing, Alarm.Work work) {
    thread.execute(
        () -> {
          synchronized (this) {
            if (!alarm.isStopped()) {
              alarm.guard(doing, work);
            }
          }
        });
  }
}
