package dev.hitless.ledger.log;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Objects;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Votes for a listener, which Ratis won't. A candidate asks only those that its own log makes
 * voters, and may need one that has not yet heard of its promotion. Only a leader could tell it, so
 * without this vote there would never be one again. Raft is safe whoever votes, if each votes once
 * in a term, for a log as recent as its own, and stores that first.
 */
final class ListenerVote {
  private final LocalRaft raft;

  ListenerVote(LocalRaft raft) {
    this.raft = raft;
  }

  /** Empty unless this member is a listener, and the candidate a voter. */
  Optional<RequestVoteReplyProto> answer(RequestVoteRequestProto request) throws IOException {
    RaftServer.Division division = raft.division();
    var candidate = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
    // Ratis changes role, term and vote under this lock.
    synchronized (division) {
      if (!division.getInfo().isListener()
          || !Roster.names(raft.voters()).contains(candidate.toString())) {
        return Optional.empty();
      }
      TermIndex last = TermIndex.valueOf(raft.lastPosition().term(), raft.lastPosition().index());
      boolean granted =
          request.getCandidateTerm() >= raft.term()
              && TermIndex.valueOf(request.getCandidateLastEntry()).compareTo(last) >= 0
              && (request.getPreVote() || cast(candidate, request.getCandidateTerm()));
      return Optional.of(
          Ballots.reply(request, granted, raft.term()).setLastEntry(last.toProto()).build());
    }
  }

  /** Ratis keeps term and vote in a class that it doesn't export, so its version is pinned. */
  private boolean cast(RaftPeerId candidate, long term) throws IOException {
    Object state = Objects.requireNonNull(call(raft.division(), "getState"));
    call(state, "updateCurrentTerm", term);
    Object earlier = call(state, "getVotedFor");
    boolean free = earlier == null || earlier.equals(candidate);
    if (free) {
      call(state, "grantVote", candidate);
    }
    call(state, "persistMetadata");
    return free;
  }

  private static @Nullable Object call(Object target, String name, Object... arguments)
      throws IOException {
    for (Method method : target.getClass().getDeclaredMethods()) {
      if (method.getName().equals(name) && method.getParameterCount() == arguments.length) {
        try {
          method.setAccessible(true);
          return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
          throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
        } catch (IllegalAccessException e) {
          throw new IOException(e);
        }
      }
    }
    throw new IllegalStateException("this release of Ratis has no " + name);
  }
}
