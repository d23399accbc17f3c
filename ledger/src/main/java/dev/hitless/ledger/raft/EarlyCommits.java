package dev.hitless.ledger.raft;

import dev.hitless.ledger.gate.StartPhase;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;

/**
 * Of three voters, the leader and one follower are a majority. So a follower that is told what the
 * leader's disk holds knows that an entry is committed a round trip before the leader could say so.
 * Any thread may call. See journal/decisions/early-commits.md.
 */
final class EarlyCommits {
  /** Of Ratis's request, which has no such field. Releases that don't know it pass over it. */
  private static final int FIELD = 880;

  /** A member's latest process, which is not believed as the leader of a term up to that one. */
  private record Start(long id, long doubtedTerm) {}

  private final long startId = new SecureRandom().nextLong();
  private final Map<String, Start> starts = new ConcurrentHashMap<>();
  private final Set<Runnable> syncListeners = new CopyOnWriteArraySet<>();

  /** Tells this process from the member's others. */
  long startId() {
    return startId;
  }

  /** They are run whenever more of this member's log is on its disk, and must not block. */
  Set<Runnable> syncListeners() {
    return syncListeners;
  }

  /**
   * Adds the leader's word that its disk has that entry of its own term, and that the follower's
   * copy would make a majority.
   */
  AppendEntriesRequestProto offering(long index, AppendEntriesRequestProto request) {
    var offer = UnknownFieldSet.Field.newBuilder().addFixed64(index).addFixed64(startId).build();
    return request.toBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(FIELD, offer).build())
        .build();
  }

  /**
   * Before the roll call is answered. A leader that has restarted may have lost its copy, and will
   * vote by the logs that it hears of now. So an offer that is still on its way must not count.
   */
  void onRollCall(String asker, long askersStart, long term) {
    starts.merge(
        asker,
        new Start(askersStart, 0),
        (known, _) -> known.id() == askersStart ? known : new Start(askersStart, term));
  }

  /** Commits the entry that the request offers, if it can. The caller keeps votes out meanwhile. */
  void take(AppendEntriesRequestProto request, LocalRaft raft, StartPhase phase)
      throws IOException {
    List<Long> offer = request.getUnknownFields().getField(FIELD).getFixed64List();
    RaftLog log = raft.division().getRaftLog();
    // In this order, a later term or roll call that is not seen here has seen the entry.
    if (offer.size() == 2
        && phase == StartPhase.OPEN
        && log.contains(TermIndex.valueOf(request.getLeaderTerm(), offer.getFirst()))
        && log.getFlushIndex() >= offer.getFirst()
        && raft.term() == request.getLeaderTerm()
        && starts.get(request.getServerRequest().getRequestorId().toStringUtf8())
            instanceof Start(long id, long doubtedTerm)
        && id == offer.getLast()
        && doubtedTerm < request.getLeaderTerm()) {
      new RatisInternals(raft.division()).commitAsFollower(offer.getFirst(), raft.term());
    }
  }

  static boolean offersNoneAfter(long index, AppendEntriesRequestProto request) {
    List<Long> offer = request.getUnknownFields().getField(FIELD).getFixed64List();
    return offer.isEmpty() || offer.getFirst() <= index;
  }

  static boolean hasOffer(AppendEntriesRequestProto request) {
    return request.getUnknownFields().hasField(FIELD);
  }
}
