package dev.hitless.ledger.raft;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.store.RocksStore;
import dev.hitless.wire.replication.Parcel;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.LifeCycle;

/**
 * Ratis's state machine. It passes committed entries on to the deciding thread, and does that
 * thread's waiting for it: when it, or the store, falls behind, Ratis's own thread is held here.
 */
final class RatisStateMachine extends BaseStateMachine {
  private static final int MAX_BYTES_HANDED_OVER = 64 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 1 << 10;
  private static final int POLL_MILLIS = 10;

  private final SnapshotStore snapshotStore;
  private final LogFolder folder;
  private final MembersFile membersFile;
  private final SnapshotReceiver receiver;
  private final StateDriver driver;
  private final EntryBatcher entryBatcher;
  private final LocalMemberState localMemberState;
  private final Snapshotter snapshotter;
  private final FatalErrorHandler fatalErrorHandler;
  private final Semaphore room = new Semaphore(MAX_BYTES_HANDED_OVER);

  /** The last is the live one. An earlier one may still be waiting for the deciding thread. */
  private final List<RocksStore> stores = new CopyOnWriteArrayList<>();

  private volatile LifeCycle.State state = LifeCycle.State.NEW;
  private long bytesSinceCongestionCheck;

  RatisStateMachine(
      SnapshotStore snapshotStore,
      LogFolder folder,
      MembersFile membersFile,
      SnapshotReceiver receiver,
      StateDriver driver,
      EntryBatcher entryBatcher,
      LocalMemberState localMemberState,
      Snapshotter snapshotter,
      FatalErrorHandler fatalErrorHandler) {
    this.snapshotStore = snapshotStore;
    this.folder = folder;
    this.membersFile = membersFile;
    this.receiver = receiver;
    this.driver = driver;
    this.entryBatcher = entryBatcher;
    this.localMemberState = localMemberState;
    this.snapshotter = snapshotter;
    this.fatalErrorHandler = fatalErrorHandler;
  }

  /** Ratis has locked the data folder by now. */
  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    membersFile.link();
    snapshotStore.open();
    load();
  }

  /** Ratis calls this just before it puts a received snapshot in place. */
  @Override
  public void pause() {
    fatalErrorHandler.guard("receiving a snapshot", receiver::beforeInstalling);
    if (fatalErrorHandler.isStopped()) {
      // Or Ratis would go on, and leave a snapshot whose members were never stored.
      throw new IllegalStateException("this member is stopping");
    }
    state = LifeCycle.State.PAUSED;
  }

  @Override
  public void reinitialize() {
    fatalErrorHandler.guard(
        "installing a snapshot",
        () -> {
          receiver.beforeLoading();
          load();
        });
  }

  private void load() throws IOException {
    RocksStore store = snapshotStore.openLive();
    stores.add(store);
    SnapshotInfo snapshot = snapshotStore.getLatestSnapshot();
    if (snapshot != null) {
      setLastAppliedTermIndex(snapshot.getTermIndex());
    }
    driver.restore(store);
    state = LifeCycle.State.RUNNING;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    fatalErrorHandler.guard("reading entry " + entry.getIndex(), () -> handOver(entry));
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    driver.applyEmpty(new LogPosition(term, index));
    super.notifyTermIndexUpdated(term, index);
  }

  private void handOver(LogEntryProto entry) throws IOException {
    var content = entry.getStateMachineLogEntry().getLogData();
    List<Parcel> parcels =
        EntryAssembler.parcelsIn(Parcel.parseFrom(content.asReadOnlyByteBuffer()));
    int cost = content.size() + ENTRY_OVERHEAD_BYTES;
    folder.syncThrough(entry.getIndex()).join();
    if (awaitRoom(cost)) {
      // The author of a record has read all that already.
      parcels.stream().filter(parcel -> !entryBatcher.packed(parcel)).forEach(driver::readAhead);
      driver.apply(
          new LogPosition(entry.getTerm(), entry.getIndex()),
          parcels,
          () -> {
            room.release(cost);
            snapshotter.countApplied(cost);
          });
      for (Parcel parcel : parcels) {
        if (entryBatcher.packed(parcel)
            && EntryDecoder.mayFollow(parcel, localMemberState.committedSequence())) {
          localMemberState.onOwnParcelCommitted(parcel.getSequence());
        }
      }
    }
  }

  /** Returns false if the member stops first. */
  private boolean awaitRoom(int cost) throws InterruptedIOException {
    try {
      bytesSinceCongestionCheck += cost;
      if (bytesSinceCongestionCheck >= EntryBatcher.PARCEL_BYTES) {
        bytesSinceCongestionCheck = 0;
        while (!fatalErrorHandler.isStopped() && stores.getLast().isCongested()) {
          Thread.sleep(POLL_MILLIS);
        }
      }
      while (!fatalErrorHandler.isStopped()) {
        if (room.tryAcquire(cost, POLL_MILLIS, TimeUnit.MILLISECONDS)) {
          return true;
        }
      }
      return false;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting to apply an entry");
    }
  }

  /** Closes even the stores that the deciding thread never got to. */
  void closeStores() {
    stores.forEach(RocksStore::close);
  }

  @Override
  public void notifyLeaderChanged(RaftGroupMemberId self, RaftPeerId leader) {
    localMemberState.signal();
    driver.setLeader(Optional.of(leader.toString()));
  }

  /** No later entry is applied before this returns, so none can lead to a purge of this one. */
  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto list) {
    fatalErrorHandler.guard("storing the members", () -> membersFile.requireStored(index));
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    fatalErrorHandler.diskFailed(cause);
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return state;
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return snapshotStore;
  }
}
