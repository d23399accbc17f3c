package dev.hitless.ledger.raft;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.raft.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * In a cold start, copies to a voter the last entries that only a listener has. They may have been
 * committed, and a listener can't be elected. The voter is then as if it had got them from their
 * leader before it stopped.
 */
final class LogFetcher {
  private static final int BATCH_BYTES = 1 << 20;

  /** Enough for a batch and one more entry at 1 Mbit/s. */
  private static final Duration DEADLINE = Duration.ofSeconds(30);

  private final LocalRaft raft;
  private final Transport transport;
  private final InboundRaftFilter inboundRaftFilter;

  LogFetcher(LocalRaft raft, Transport transport, InboundRaftFilter inboundRaftFilter) {
    this.raft = raft;
    this.transport = transport;
    this.inboundRaftFilter = inboundRaftFilter;
    transport.serve(RaftRpcs.FETCH, end -> CompletableFuture.completedFuture(entriesAfter(end)));
  }

  /** Takes one batch. It gets none if this log is empty, or is not a part of the listener's. */
  void fetchFrom(String listener) throws InterruptedException {
    LogPosition end = raft.lastPosition();
    if (end.equals(LogPosition.EMPTY)) {
      return;
    }
    TermIndexProto asked = TermIndex.valueOf(end.term(), end.index()).toProto();
    try {
      var batch = transport.call(listener, RaftRpcs.FETCH, asked, DEADLINE).get();
      if (batch.getEntriesCount() > 0) {
        inboundRaftFilter.extend(end, batch.getEntriesList());
      }
    } catch (ExecutionException _) {
      // The gate goes on waiting, and says what an operator can do.
    }
  }

  private AppendEntriesRequestProto entriesAfter(TermIndexProto end) throws IOException {
    var batch = AppendEntriesRequestProto.newBuilder();
    RaftLog log = raft.division().getRaftLog();
    // Under this lock no leader replaces entries.
    synchronized (raft.division()) {
      long last = log.contains(TermIndex.valueOf(end)) ? log.getNextIndex() - 1 : -1;
      long bytes = 0;
      for (long index = end.getIndex() + 1; index <= last && bytes < BATCH_BYTES; index++) {
        LogEntryProto entry = log.get(index);
        batch.addEntries(entry);
        bytes += entry.getSerializedSize();
      }
    }
    return batch.build();
  }
}
