package dev.hitless.ledger.raft;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Votes where Ratis won't, because this member's list lacks the candidate or the member itself. A
 * candidate asks only those that its own log makes voters, and may need one that has not yet heard
 * of the change. Only a leader could tell it, so without this vote there would never be one again.
 * Raft is safe whoever votes, if each votes once in a term, for a log as recent as its own, and
 * stores that first.
 */
final class UnlistedVote {
  private final LocalRaft raft;
  private final LocalMemberState localMemberState;

  UnlistedVote(LocalRaft raft, LocalMemberState localMemberState) {
    this.raft = raft;
    this.localMemberState = localMemberState;
  }

  /** Empty if Ratis can be left to answer. */
  Optional<RequestVoteReplyProto> answer(RequestVoteRequestProto request) throws IOException {
    var candidate = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
    synchronized (raft.division()) {
      List<String> voters = MemberList.names(raft.voters());
      boolean knowsCandidate = voters.contains(candidate.toString());
      // Until a received snapshot is loaded, Ratis takes the log that it has replaced for empty.
      if (raft.leads() || (knowsCandidate && voters.contains(raft.name()) && !raft.isLoading())) {
        return Optional.empty();
      }
      // A stranger may be a member that was removed, which must not unseat a leader.
      boolean led = raft.leader().isPresent() && localMemberState.hearsLeader();
      TermIndex last = TermIndex.valueOf(raft.lastPosition().term(), raft.lastPosition().index());
      boolean granted =
          !(led && (request.getPreVote() || !knowsCandidate))
              && request.getCandidateTerm() >= raft.term()
              && TermIndex.valueOf(request.getCandidateLastEntry()).compareTo(last) >= 0
              && (request.getPreVote() || cast(candidate, request.getCandidateTerm()));
      return Optional.of(
          VoteFilter.reply(request, granted, raft.term()).setLastEntry(last.toProto()).build());
    }
  }

  private boolean cast(RaftPeerId candidate, long term) throws IOException {
    var ratis = new RatisInternals(raft.division());
    if (term > raft.term()) {
      ratis.follow(term);
    }
    return term == raft.term() && ratis.voteFor(candidate);
  }
}
