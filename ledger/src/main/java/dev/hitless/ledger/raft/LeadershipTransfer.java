package dev.hitless.ledger.raft;

import dev.hitless.ledger.raft.transport.Transport;
import dev.hitless.wire.replication.RollCallAnswer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Passes the leadership on to another voter. */
final class LeadershipTransfer {
  private static final Duration STAND_ASIDE = Duration.ofSeconds(2);

  /** Reached only while the others live but are unfit: a leader left alone soon steps down. */
  private static final Duration LIMIT = Duration.ofSeconds(10);

  /** Appends are refused while the successor catches up, so it must be nearly there. */
  private static final int MAX_ENTRIES_BEHIND = 20;

  private final LocalRaft raft;
  private final MemberStatusPoll memberStatusPoll;
  private final LocalMemberState localMemberState;
  private final Transport transport;
  private final LogTuning tuning;

  LeadershipTransfer(
      LocalRaft raft,
      MemberStatusPoll memberStatusPoll,
      LocalMemberState localMemberState,
      Transport transport,
      LogTuning tuning) {
    this.transport = transport;
    this.raft = raft;
    this.memberStatusPoll = memberStatusPoll;
    this.localMemberState = localMemberState;
    this.tuning = tuning;
  }

  /** Returns once this member doesn't lead. */
  void run() throws InterruptedException {
    String obstacle = "no other voter is caught up and reachable";
    long start = System.nanoTime();
    while (raft.leads()) {
      if (raft.voters().size() == 1 || System.nanoTime() - start > LIMIT.toNanos()) {
        localMemberState.standAside(Duration.ZERO);
        throw new MembershipRefused(raft.name() + " can't hand over: " + obstacle);
      }
      try {
        Optional<String> successor = firstFitVoter().get();
        if (successor.isPresent()) {
          localMemberState.standAside(STAND_ASIDE);
          raft.transferTo(successor.get(), transferLimit()).get();
          continue;
        }
      } catch (ExecutionException e) {
        obstacle = String.valueOf(e.getCause());
      }
      Thread.sleep(tuning.heartbeat());
    }
    localMemberState.standAside(STAND_ASIDE);
  }

  /**
   * Runs until interrupted. Raft elects by the log alone, and may pick a member that just began.
   */
  void yieldWhileUnfit() {
    try {
      while (true) {
        Thread.sleep(tuning.heartbeat());
        if (raft.leads() && !localMemberState.isFitToLead()) {
          tryToYield();
        }
      }
    } catch (InterruptedException _) {
      // The log is closing.
    }
  }

  private void tryToYield() throws InterruptedException {
    try {
      Optional<String> successor = firstFitVoter().get();
      if (successor.isEmpty() || localMemberState.isFitToLead()) {
        return;
      } else if (raft.division().getInfo().isLeaderReady()) {
        raft.transferTo(successor.get(), transferLimit()).get();
      } else {
        // Ratis neither appends nor hands over until this member has applied its whole log.
        var request = raft.requestToStand(raft.name(), successor.get());
        transport.call(successor.get(), RaftRpcs.TAKE_OVER, request, transferLimit()).get();
      }
    } catch (ExecutionException _) {
      // Each attempt holds up appends, so the next waits.
      Thread.sleep(tuning.electionTimeout());
    }
  }

  /** The successor catches up, is asked to stand, and gathers its votes. */
  private Duration transferLimit() {
    return tuning.electionTimeout().plus(localMemberState.roundTrips(3));
  }

  /** The first to answer, so that a paused voter delays nothing. */
  private CompletableFuture<Optional<String>> firstFitVoter() {
    long lowestIndex = raft.commitIndex() - MAX_ENTRIES_BEHIND;
    var first = new CompletableFuture<Optional<String>>();
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (String voter : MemberList.names(raft.voters())) {
      if (!voter.equals(raft.name())) {
        calls.add(
            memberStatusPoll
                .ask(voter)
                .thenCombine(
                    memberStatusPoll.getsLargePackets(voter),
                    (answer, getsThem) ->
                        answer.filter(each -> getsThem && isFit(each, lowestIndex)))
                .thenAccept(fit -> fit.ifPresent(_ -> first.complete(Optional.of(voter)))));
      }
    }
    CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new))
        .thenRun(() -> first.complete(Optional.empty()));
    return first;
  }

  private static boolean isFit(RollCallAnswer voter, long lowestIndex) {
    return voter.getFitToLead() && voter.getLastIndex() >= lowestIndex;
  }
}
