package dev.hitless.ledger.raft;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/**
 * Passes a snapshot's chunks to Ratis, and changes the list of members exactly when the snapshot
 * replaces the log. Ratis would take the list from any chunk, even from one that it refuses, and
 * drop it again at the next append.
 */
final class SnapshotReceiver {
  private record Arrival(LocalRaft raft, TermIndex end, LogEntryProto members) {}

  private final SnapshotStore snapshotStore;
  private final LogFolder folder;
  private final MembersFile membersFile;
  private final FatalErrorHandler fatalErrorHandler;
  private String transfer = "";
  private volatile @Nullable Arrival arrival;

  SnapshotReceiver(
      SnapshotStore snapshotStore,
      LogFolder folder,
      MembersFile membersFile,
      FatalErrorHandler fatalErrorHandler) {
    this.fatalErrorHandler = fatalErrorHandler;
    this.snapshotStore = snapshotStore;
    this.folder = folder;
    this.membersFile = membersFile;
  }

  /** One at a time, and while no entries are being appended. */
  InstallSnapshotReplyProto receive(LocalRaft raft, InstallSnapshotRequestProto request)
      throws IOException {
    var chunk = request.getSnapshotChunk();
    TermIndex end = TermIndex.valueOf(chunk.getTermIndex());
    if (request.getLeaderTerm() < raft.term()) {
      throw new IOException(raft.name() + " knows of a later term");
    }
    if (raft.isLoading()) {
      throw new IOException(raft.name() + " is still loading the snapshot before");
    }
    if (raft.division().getRaftLog().contains(end)) {
      return InstallSnapshotReplyProto.newBuilder()
          .setTerm(raft.term())
          .setResult(InstallSnapshotResult.ALREADY_INSTALLED)
          .build();
    }
    if (chunk.getRequestIndex() == 0) {
      transfer = chunk.getRequestId();
      snapshotStore.dropIncoming();
    } else if (!chunk.getRequestId().equals(transfer)) {
      throw new IOException(raft.name() + " has given that snapshot up");
    }
    // It is the leader's present list, which may be later than the snapshot. That is safe: a list
    // follows only a committed one, whose voters refuse a log that lacks it.
    LogEntryProto members =
        request.getLastRaftConfigurationLogEntryProto().toBuilder()
            .setTerm(end.getTerm())
            .setIndex(end.getIndex())
            .build();
    arrival = new Arrival(raft, end, members);
    try {
      return raft.server()
          .installSnapshot(request.toBuilder().clearLastRaftConfigurationLogEntryProto().build());
    } catch (IOException e) {
      if (raft.isLoading()) {
        // It could not be put in place, and only a start can undo the preparations.
        fatalErrorHandler.diskFailed(e);
      }
      throw e;
    }
  }

  /**
   * Ratis has accepted the last chunk, holds its lock, and is about to put the snapshot in place.
   */
  void beforeInstalling() throws IOException {
    if (arrival instanceof Arrival(LocalRaft raft, TermIndex end, LogEntryProto members)) {
      snapshotStore.beginReceipt();
      RaftLog log = raft.division().getRaftLog();
      if (log.getNextIndex() > end.getIndex()) {
        // They are a deposed leader's, and Ratis would keep their whole segment.
        log.truncate(end.getIndex()).join();
      }
      storeMembers(members);
      var ratis = new RatisInternals(raft.division());
      ratis.forgetMembersFrom(end.getIndex());
      ratis.addMembers(members);
      raft.onSnapshotReceived(end);
    }
  }

  /** On the thread that applies entries, which may have stored an older list meanwhile. */
  void beforeLoading() throws IOException {
    if (arrival instanceof Arrival(_, _, LogEntryProto members)) {
      storeMembers(members);
    }
    snapshotStore.endReceipt();
  }

  private void storeMembers(LogEntryProto list) throws IOException {
    membersFile.store(list);
    folder.sync();
  }
}
