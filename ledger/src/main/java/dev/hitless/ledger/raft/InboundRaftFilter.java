package dev.hitless.ledger.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.gate.StartGate;
import dev.hitless.ledger.gate.StartPhase;
import dev.hitless.ledger.raft.transport.Transport;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;

/** The way in for the other members' Raft traffic. Ratis sees only what the start gate admits. */
final class InboundRaftFilter {
  private final LocalRaft raft;
  private final LogFolder folder;
  private final LocalMemberState localMemberState;
  private final ElectionGuard electionGuard;
  private final SnapshotReceiver receiver;
  private final ReplacedHistory replaced;
  private final PromiseRecorder promises;
  private final FatalErrorHandler fatalErrorHandler;

  /**
   * Held until an append is on the disk. Ratis would acknowledge at once a second copy of entries
   * that it is still writing, and would vote without counting entries that it has just accepted.
   */
  private final Object writing = new Object();

  /** The term, and that of the last entry, when the folder was last synced. Under that lock. */
  private List<Long> syncedTerms = List.of();

  /** The last one granted, which {@link VoteCollector} may want repeated at once. Likewise. */
  private Map<RequestVoteRequestProto, RequestVoteReplyProto> storedVote = Map.of();

  InboundRaftFilter(
      LocalRaft raft,
      LogFolder folder,
      LocalMemberState localMemberState,
      ElectionGuard electionGuard,
      SnapshotReceiver receiver,
      ReplacedHistory replaced,
      PromiseRecorder promises,
      FatalErrorHandler fatalErrorHandler) {
    this.raft = raft;
    this.folder = folder;
    this.localMemberState = localMemberState;
    this.electionGuard = electionGuard;
    this.receiver = receiver;
    this.replaced = replaced;
    this.promises = promises;
    this.fatalErrorHandler = fatalErrorHandler;
  }

  void serveOn(Transport transport) {
    transport.serve(RaftRpcs.APPEND, request -> completedFuture(append(request)));
    transport.serve(RaftRpcs.VOTE, request -> completedFuture(vote(request)));
    transport.serve(RaftRpcs.INSTALL, request -> completedFuture(install(request)));
    transport.serve(RaftRpcs.TAKE_OVER, request -> completedFuture(takeOver(request)));
  }

  AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
    StartGate gate = gateFor(request.getServerRequest());
    if (!gate.mayFollow(request.getLeaderTerm())) {
      return AppendEntriesReplyProto.newBuilder()
          .setResult(AppendResult.NOT_LEADER)
          .setTerm(gate.termFloor())
          .build();
    }
    localMemberState.heardFromLeader();
    AppendEntriesReplyProto reply;
    if (request.getEntriesCount() == 0) {
      takeOffer(request);
      reply = raft.server().appendEntries(withSafeCommit(request));
    } else {
      synchronized (writing) {
        requireTakingPart();
        AppendEntriesRequestProto news = withoutHeldEntries(withSafeCommit(request));
        commitBeforeStoring(news);
        reply =
            cutsTheLog(news)
                ? promises.whileCuttingTo(
                    LocalRaft.position(TermIndex.valueOf(news.getPreviousLog())),
                    () -> appendAndSync(news))
                : appendEntries(news);
        syncNames();
        takeOffer(request);
      }
    }
    if (reply.getResult() == AppendResult.INCONSISTENCY && request.hasPreviousLog()) {
      stopIfDiverged(TermIndex.valueOf(request.getPreviousLog()));
    }
    // The leader counts it as a copy of its own entries, which a later leader may have replaced.
    long committed = raft.commitIndex();
    boolean isItsOwn = raft.term() == request.getLeaderTerm();
    return reply.toBuilder().setFollowerCommit(isItsOwn ? committed : -1).build();
  }

  /** What a request says of the entries before its own needn't wait for their sync. */
  private void commitBeforeStoring(AppendEntriesRequestProto news) throws IOException {
    var previous = TermIndex.valueOf(news.getPreviousLog());
    if (!news.hasPreviousLog()
        || news.getLeaderTerm() != raft.term()
        || !raft.division().getRaftLog().contains(previous)) {
      return;
    }
    long committed = Math.min(news.getLeaderCommit(), previous.getIndex());
    new RatisInternals(raft.division()).commitAsFollower(committed, raft.term());
    if (EarlyCommits.offersNoneAfter(previous.getIndex(), news)) {
      takeOffer(news);
    }
  }

  /** The heartbeats that go beside a slow append have none, and so don't wait for it. */
  private void takeOffer(AppendEntriesRequestProto request) throws IOException {
    if (EarlyCommits.hasOffer(request)) {
      synchronized (writing) {
        requireTakingPart();
        localMemberState.earlyCommits.take(request, raft, localMemberState.gate().phase());
      }
    }
  }

  /** Whether Ratis will take its entries, which are new here, in place of others. */
  private boolean cutsTheLog(AppendEntriesRequestProto news) {
    long first = news.getEntriesCount() == 0 ? -1 : news.getEntries(0).getIndex();
    return first > raft.commitIndex()
        && first <= raft.lastPosition().index()
        && news.getLeaderTerm() >= raft.term()
        && raft.division().getRaftLog().contains(TermIndex.valueOf(news.getPreviousLog()));
  }

  private AppendEntriesReplyProto appendAndSync(AppendEntriesRequestProto request)
      throws IOException {
    AppendEntriesReplyProto reply = appendEntries(request);
    syncNames();
    return reply;
  }

  private AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    List<LogEntryProto> entries = request.getEntriesList();
    List<LogEntryProto> lists =
        entries.stream().filter(LogEntryProto::hasConfigurationEntry).toList();
    boolean replaces =
        !entries.isEmpty() && entries.getFirst().getIndex() <= raft.lastPosition().index();
    if (lists.isEmpty() && !replaces) {
      return raft.server().appendEntries(request);
    }
    if (replaces) {
      keepCopy(() -> replaced.beforeOverwritingFrom(TermIndex.valueOf(entries.getFirst())));
    }
    return electionGuard.whileHeld(
        () -> {
          AppendEntriesReplyProto reply = raft.server().appendEntries(request);
          if (replaces && reply.getResult() == AppendResult.SUCCESS) {
            // With the lists of the entries that it cuts away, Ratis forgets those of the new ones.
            synchronized (raft.division()) {
              for (LogEntryProto list : lists) {
                new RatisInternals(raft.division()).addMembers(list);
              }
            }
          }
          return reply;
        });
  }

  /** Stores entries that follow that end of the log, unless a leader has moved it meanwhile. */
  void extend(LogPosition end, List<LogEntryProto> entries) {
    synchronized (writing) {
      fatalErrorHandler.guard(
          "storing a listener's entries",
          () -> {
            electionGuard
                .whileHeld(() -> appendAfter(end, entries))
                .forEach(CompletableFuture::join);
            folder.sync();
          });
    }
  }

  private List<CompletableFuture<Long>> appendAfter(LogPosition end, List<LogEntryProto> entries)
      throws IOException {
    synchronized (raft.division()) {
      if (raft.leads() || !raft.lastPosition().equals(end)) {
        return List.of();
      }
      var ratis = new RatisInternals(raft.division());
      ratis.follow(Math.max(raft.term(), entries.getLast().getTerm()));
      for (LogEntryProto entry : entries) {
        if (entry.hasConfigurationEntry()) {
          ratis.addMembers(entry);
        }
      }
      return raft.division().getRaftLog().append(entries);
    }
  }

  /** A member that can't make the copy stops, with its ledger as it was. */
  private void keepCopy(FatalErrorHandler.Work copying) throws IOException {
    fatalErrorHandler.guard("copying a history that is being replaced", copying);
    requireTakingPart();
  }

  /** For entries that come twice, Ratis forgets the lists of members in those that follow them. */
  private AppendEntriesRequestProto withoutHeldEntries(AppendEntriesRequestProto request) {
    List<LogEntryProto> entries = request.getEntriesList();
    if (entries.getFirst().getIndex() <= raft.commitIndex()) {
      // Ratis refuses these, and tells the leader where to go on.
      return request;
    }
    int held = 0;
    while (held < entries.size()
        && raft.division().getRaftLog().contains(TermIndex.valueOf(entries.get(held)))) {
      held++;
    }
    if (held == 0) {
      return request;
    }
    return request.toBuilder()
        .setPreviousLog(TermIndex.valueOf(entries.get(held - 1)).toProto())
        .clearEntries()
        .addAllEntries(entries.subList(held, entries.size()))
        .build();
  }

  /**
   * Entries that replace others always end in another term, and may be in a segment of the same
   * name.
   */
  private void syncNames() throws IOException {
    List<Long> terms = List.of(raft.term(), raft.lastPosition().term());
    if (terms.equals(syncedTerms)) {
      folder.syncIfChanged();
    } else {
      folder.sync();
      syncedTerms = terms;
    }
  }

  /**
   * Ratis takes a request with no previous entry to follow entry 0, not to precede it. It would
   * commit one entry more than the leader has vouched for, which may be a deposed leader's.
   */
  private static AppendEntriesRequestProto withSafeCommit(AppendEntriesRequestProto request) {
    if (request.hasPreviousLog()) {
      return request;
    }
    long lastVouchedFor = request.getEntriesCount() - 1;
    return request.toBuilder()
        .setLeaderCommit(Math.min(request.getLeaderCommit(), lastVouchedFor))
        .build();
  }

  RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException {
    StartGate gate = gateFor(request.getServerRequest());
    if (!VoteFilter.allowed(gate, request)) {
      return VoteFilter.refusal(gate, request);
    }
    synchronized (writing) {
      requireTakingPart();
      if (raft.term() == request.getCandidateTerm()
          && storedVote.get(request) instanceof RequestVoteReplyProto again) {
        return again;
      }
      if (!request.getPreVote()) {
        localMemberState.beginVote();
      }
      try {
        RequestVoteReplyProto reply = decide(request);
        if (!request.getPreVote() && reply.getServerReply().getSuccess()) {
          folder.sync();
          storedVote = Map.of(request, reply);
        }
        return reply;
      } finally {
        localMemberState.endVote(storedVote.containsKey(request));
      }
    }
  }

  private RequestVoteReplyProto decide(RequestVoteRequestProto request) throws IOException {
    Optional<RequestVoteReplyProto> own = new UnlistedVote(raft, localMemberState).answer(request);
    return own.isPresent() ? own.get() : raft.server().requestVote(request);
  }

  InstallSnapshotReplyProto install(InstallSnapshotRequestProto request) throws IOException {
    if (!gateFor(request.getServerRequest()).mayFollow(request.getLeaderTerm())) {
      throw new IOException(raft.name() + " knows of a later term");
    }
    synchronized (writing) {
      requireTakingPart();
      keepCopy(
          () ->
              replaced.beforeInstalling(
                  TermIndex.valueOf(request.getSnapshotChunk().getTermIndex())));
      InstallSnapshotReplyProto reply =
          electionGuard.whileHeld(() -> receiver.receive(raft, request));
      if (request.getSnapshotChunk().getDone()) {
        // The entries that follow are of no use without the snapshot.
        folder.syncWithParents();
      }
      return reply;
    }
  }

  private StartLeaderElectionReplyProto takeOver(StartLeaderElectionRequestProto request)
      throws IOException {
    if (gateFor(request.getServerRequest()).phase() != StartPhase.OPEN
        || !localMemberState.mayStand()) {
      throw new IOException(raft.name() + " is not ready to lead");
    }
    return raft.server().startLeaderElection(request);
  }

  private StartGate gateFor(RaftRpcRequestProto header) throws IOException {
    String addressee = header.getReplyId().toStringUtf8();
    if (!addressee.equals(raft.name())) {
      // Otherwise one member, reached at two addresses, would count twice.
      throw new IOException("this is " + raft.name() + ", not " + addressee);
    }
    requireTakingPart();
    return localMemberState.gate();
  }

  private void requireTakingPart() throws IOException {
    if (localMemberState.gate().phase() == StartPhase.SHUT || fatalErrorHandler.isStopped()) {
      throw new IOException(raft.name() + " takes no Raft traffic at the moment");
    }
  }

  /** Possible only after an override, or after most disks were lost. */
  private void stopIfDiverged(TermIndex leaders) {
    SnapshotInfo snapshot = raft.division().getStateMachine().getLatestSnapshot();
    TermIndex own =
        snapshot != null && snapshot.getIndex() == leaders.getIndex()
            ? snapshot.getTermIndex()
            : raft.division().getRaftLog().getTermIndex(leaders.getIndex());
    if (leaders.getIndex() <= raft.commitIndex() && own != null && !own.equals(leaders)) {
      fatalErrorHandler.raise(
          """
          this controller holds commits that the cluster has lost: its entry %d is of term %d, the \
          leader's of term %d. Keep a copy of its data folder, then empty that and start it again."""
              .formatted(own.getIndex(), own.getTerm(), leaders.getTerm()),
          null);
    }
  }

  interface Step<R> {
    R take() throws IOException;
  }
}
