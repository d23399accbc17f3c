package dev.hitless.ledger.raft;

import dev.hitless.ledger.gate.StartGate;
import dev.hitless.ledger.gate.StartPhase;
import dev.hitless.wire.replication.RollCallAnswer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.apache.ratis.server.storage.RaftStorageMetadata;

/**
 * Holds back the elections in which Ratis would ask nobody, so that {@link OutboundRaftFilter}
 * can't stop them. If its list of members makes this one the only voter, Ratis elects it, and if
 * the list lacks it, Ratis shuts it down. But a member that copies the log passes through every
 * list that the cluster has had.
 */
final class ElectionGuard implements Runnable {
  /** Two election time-outs. */
  private static final int REVIEWS_PER_QUESTION = 16;

  private final LocalRaft raft;
  private final RatisInternals ratis;
  private final MemberStatusPoll memberStatusPoll;
  private final LocalMemberState localMemberState;
  private final FatalErrorHandler fatalErrorHandler;
  private final Duration interval;
  private long silentReviews;

  // Under the division's lock.
  private boolean listIsChanging;
  private boolean wasVoter;

  ElectionGuard(
      LocalRaft raft,
      MemberStatusPoll memberStatusPoll,
      LocalMemberState localMemberState,
      FatalErrorHandler fatalErrorHandler,
      LogTuning tuning) {
    this.raft = raft;
    this.memberStatusPoll = memberStatusPoll;
    this.localMemberState = localMemberState;
    this.fatalErrorHandler = fatalErrorHandler;
    ratis = new RatisInternals(raft.division());
    interval = tuning.heartbeat();
  }

  /**
   * Every member runs as a follower, whatever its list says. It must answer ballots, and be able to
   * stand as soon as its log makes it a voter, even if no leader is left to wake it.
   */
  void startRatis(Function<RaftStorageMetadata, TermFile> termFile) throws IOException {
    ratis.holdElections(true);
    raft.server().start();
    ratis.storeTermsIn(termFile.apply(raft.division().getRaftLog().loadMetadata()));
    ratis.ignorePauses();
    ratis.afterEachSync(() -> localMemberState.earlyCommits.syncListeners().forEach(Runnable::run));
    synchronized (raft.division()) {
      ratis.runAsFollower();
    }
  }

  /** For what may change the list of members. One at a time. */
  <R> R whileHeld(InboundRaftFilter.Step<R> step) throws IOException {
    setListIsChanging(true);
    try {
      return step.take();
    } finally {
      setListIsChanging(false);
    }
  }

  private void setListIsChanging(boolean changing) throws IOException {
    synchronized (raft.division()) {
      listIsChanging = changing;
      holdOrRelease();
    }
  }

  @Override
  public void run() {
    try {
      while (!fatalErrorHandler.isStopped()) {
        fatalErrorHandler.guard("deciding whether to stand", this::review);
        Thread.sleep(interval);
      }
    } catch (InterruptedException _) {
      // The log is closing.
    }
  }

  private void review() throws IOException {
    boolean mayBeRemoved;
    synchronized (raft.division()) {
      holdOrRelease();
      if (localMemberState.heardLeaderWithin(
          localMemberState.roundTrips(DeadLeaderElection.ROUND_TRIPS))) {
        ratis.restartElectionTimer();
      }
      if (ratis.isHeldCandidate()) {
        // The gate's term, as a candidate that asks it learns from a refusal.
        ratis.follow(Math.max(raft.term(), localMemberState.gate().termFloor()));
      }
      mayBeRemoved = wasVoter && !raft.leads() && !localMemberState.hearsLeader();
    }
    silentReviews = mayBeRemoved ? silentReviews + 1 : 0;
    if (mayBeRemoved && silentReviews % REVIEWS_PER_QUESTION == 0) {
      voters().forEach(voter -> memberStatusPoll.ask(voter).thenAcceptAsync(this::stopIfRemoved));
    }
  }

  private void holdOrRelease() throws IOException {
    StartGate gate = localMemberState.gate();
    List<String> voters = voters();
    boolean votes = voters.contains(raft.name());
    // A promotion that is undone by a change of leader is no removal: it is tried again.
    boolean committed = raft.division().getRaftConf().getLogEntryIndex() <= raft.commitIndex();
    wasVoter |= votes && committed && gate.phase() == StartPhase.OPEN;
    // Ratis also elects a lone voter that is half way through adding the second.
    boolean asksOthers = voters.size() > 1 && raft.outgoingVoters().size() != 1;
    boolean mayStand = votes && (asksOthers || gate.mayBack(raft.term() + 1, raft.lastPosition()));
    ratis.holdElections(listIsChanging || !mayStand);
  }

  /**
   * The entry that removes this member may never reach it, or never be committed, so it takes a
   * leader's word.
   */
  private void stopIfRemoved(Optional<RollCallAnswer> answer) {
    String self = raft.name();
    boolean removed =
        answer
            .filter(leader -> leader.getLeads() && leader.getTerm() >= raft.term())
            .filter(leader -> !MemberStatusPoll.forGate(leader).voters().all().contains(self))
            .isPresent();
    if (removed && ForkDetector.isLeftOut(memberStatusPoll.own(), answer.orElseThrow())) {
      fatalErrorHandler.raise("the ledger has shut down, because " + ForkDetector.LEFT_OUT, null);
    } else if (removed) {
      fatalErrorHandler.raise(new LogFailure.Removal(self));
    }
  }

  private List<String> voters() {
    return MemberList.names(raft.voters());
  }
}
