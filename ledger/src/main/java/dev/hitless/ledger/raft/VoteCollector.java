package dev.hitless.ledger.raft;

import dev.hitless.ledger.raft.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/**
 * Asks for a candidate's votes. A voter stores its vote before it answers, which on a slow disk
 * takes longer than the {@link VotingWindow}. The window need only bound when votes were last
 * stated, so after a late vote all who have voted are asked again, in a window of their own.
 */
final class VoteCollector {
  /** A voter that answers roll calls may have a hung disk, so patience is earned by running out. */
  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(2);

  private static final Duration LONGEST_PATIENCE = Duration.ofSeconds(16);

  private final LocalRaft raft;
  private final MemberStatusPoll memberStatusPoll;
  private final Transport transport;
  private final LogFolder folder;
  private final Duration heartbeat;
  private final Duration windowLength;
  private final VotingWindow window;
  private final List<RequestVoteRequestProto> granted = new ArrayList<>();
  private volatile Duration patience = FIRST_PATIENCE;

  VoteCollector(
      LocalRaft raft,
      MemberStatusPoll memberStatusPoll,
      Transport transport,
      LogFolder folder,
      LogTuning tuning) {
    this.raft = raft;
    this.memberStatusPoll = memberStatusPoll;
    this.transport = transport;
    this.folder = folder;
    heartbeat = tuning.heartbeat();
    windowLength = tuning.longestElectionTimeout();
    window = new VotingWindow(windowLength);
  }

  /** Leaves it to the requests' own deadlines to end the election under way. */
  void prolongElection() {
    new RatisInternals(raft.division())
        .amendElection(() -> patience.plus(windowLength.multipliedBy(2)));
  }

  RequestVoteReplyProto ask(RequestVoteRequestProto request) throws IOException {
    Duration given = patience;
    long lastNanos = System.nanoTime() + given.plus(windowLength).toNanos();
    long term = request.getCandidateTerm();
    try {
      folder.sync();
      window.asking(term, ClockSample.now());
      var reply = awaitWhileAlive(request, Duration.ofNanos(lastNanos - System.nanoTime()));
      if (reply.getServerReply().getSuccess()) {
        List<RequestVoteRequestProto> soFar = grantedWith(request);
        if (!window.isOpen(term, ClockSample.now())) {
          requireRestated(soFar);
        }
      }
      return reply;
    } finally {
      if (System.nanoTime() - lastNanos >= 0 && given.compareTo(LONGEST_PATIENCE) < 0) {
        patience = given.multipliedBy(2);
      }
    }
  }

  private RequestVoteReplyProto awaitWhileAlive(RequestVoteRequestProto request, Duration deadline)
      throws IOException {
    String voter = voterOf(request);
    var heardNanos = new AtomicLong(System.nanoTime());
    CompletableFuture<RequestVoteReplyProto> reply =
        transport.call(voter, RaftRpcs.VOTE, request, deadline);
    while (!OutboundRaftFilter.await(
        reply
            .thenApply(_ -> true)
            .completeOnTimeout(false, heartbeat.toNanos(), TimeUnit.NANOSECONDS))) {
      // Until this returns, Ratis holds up a rival's votes and appends too.
      if (!raft.division().getInfo().isCandidate()
          || System.nanoTime() - heardNanos.get() > windowLength.toNanos()) {
        throw new IOException(voter + " has not voted");
      }
      memberStatusPoll
          .ask(voter)
          .thenAccept(answer -> answer.ifPresent(_ -> heardNanos.set(System.nanoTime())));
    }
    return reply.join();
  }

  /** Ratis may have counted any of these, so the last vote that it counts must vouch for all. */
  private synchronized List<RequestVoteRequestProto> grantedWith(RequestVoteRequestProto request) {
    granted.removeIf(each -> each.getCandidateTerm() < request.getCandidateTerm());
    granted.add(request);
    return List.copyOf(granted);
  }

  private void requireRestated(List<RequestVoteRequestProto> requests) throws IOException {
    ClockSample asked = ClockSample.now();
    for (var reply :
        requests.stream()
            .map(each -> transport.call(voterOf(each), RaftRpcs.VOTE, each, windowLength))
            .toList()) {
      if (!OutboundRaftFilter.await(reply).getServerReply().getSuccess()
          || ClockSample.now().since(asked).compareTo(windowLength) > 0) {
        throw new IOException("a vote came late, and was not repeated in time");
      }
    }
  }

  private static String voterOf(RequestVoteRequestProto request) {
    return request.getServerRequest().getReplyId().toStringUtf8();
  }
}
