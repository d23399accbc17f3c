package dev.hitless.ledger.raft;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.hitless.wire.replication.RollCallAnswer;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Replaces a leader as soon as its host refuses the connection, or it has answered nothing for one
 * election time-out. Ratis would take up to three. A majority must miss it. The election itself is
 * an ordinary one, so a wrong guess costs a term and nothing more.
 */
final class DeadLeaderElection implements Runnable {
  /** What it takes beyond the time-out. Ratis's own timer waits as much, or votes would split. */
  static final int ROUND_TRIPS = 5;

  private static final Comparator<RollCallAnswer> BEST_LOG =
      Comparator.comparingLong(RollCallAnswer::getLastTerm)
          .thenComparingLong(RollCallAnswer::getLastIndex)
          .thenComparing(RollCallAnswer::getFitToLead)
          .thenComparing(RollCallAnswer::getName);

  private final LocalRaft raft;
  private final MemberStatusPoll memberStatusPoll;
  private final LocalMemberState localMemberState;
  private final Duration interval;

  /** What is left of the election time-out when the leader is first missed. */
  private final Duration patience;

  DeadLeaderElection(
      LocalRaft raft,
      MemberStatusPoll memberStatusPoll,
      LocalMemberState localMemberState,
      LogTuning tuning) {
    this.raft = raft;
    this.memberStatusPoll = memberStatusPoll;
    this.localMemberState = localMemberState;
    interval = tuning.heartbeat().dividedBy(2);
    patience = tuning.electionTimeout().minus(tuning.heartbeat().multipliedBy(2));
  }

  @Override
  public void run() {
    try {
      Optional<String> leader = Optional.empty();
      long term = -1;
      while (true) {
        Thread.sleep(interval);
        // Ratis forgets the leader whenever its own timer runs out, even if nothing comes of that.
        if (raft.term() != term || raft.leader().isPresent()) {
          term = raft.term();
          leader = raft.leader().filter(name -> !name.equals(raft.name()));
        }
        // Such a leader leaves all its followers behind, and so unfit.
        if (leader.isPresent()
            && (localMemberState.distrustsLeaderOf(term)
                || (localMemberState.missesLeader() && localMemberState.isFitToLead()))) {
          succeedIfGone(leader.get());
        }
      }
    } catch (InterruptedException _) {
      // The log is closing.
    }
  }

  /** A deadline that is noticed late shows only that this process has stood still. */
  private boolean isGone(String leader) {
    long askedNanos = System.nanoTime();
    Duration deadline = patience.plus(localMemberState.roundTrips(1));
    Status.Code outcome = memberStatusPoll.probe(leader, deadline).join();
    return outcome == Status.Code.UNAVAILABLE
        || (outcome == Status.Code.DEADLINE_EXCEEDED
            && System.nanoTime() - askedNanos < deadline.plus(interval).toNanos()
            && !localMemberState.hearsLeader()
            && !localMemberState.toleratesLeadersSilence());
  }

  /**
   * Others may have gone with the leader's site. So once every answer is overdue, a majority is
   * enough.
   */
  private List<RollCallAnswer> thoseWhoMiss(String leader, List<String> voters) {
    var bereft = new CopyOnWriteArrayList<RollCallAnswer>();
    var majority = new CompletableFuture<Boolean>();
    var calls = new ArrayList<CompletableFuture<?>>();
    for (String voter : voters) {
      if (!voter.equals(leader)) {
        calls.add(
            memberStatusPoll
                .ask(voter)
                .thenAccept(
                    answer -> {
                      answer.filter(RollCallAnswer::getMissesLeader).ifPresent(bereft::add);
                      if (2 * bereft.size() > voters.size()) {
                        majority.complete(true);
                      }
                    }));
      }
    }
    long dueNanos = interval.multipliedBy(2).plus(localMemberState.roundTrips(1)).toNanos();
    var overdue = new CompletableFuture<Boolean>().completeOnTimeout(true, dueNanos, NANOSECONDS);
    CompletableFuture.anyOf(
            CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new)),
            CompletableFuture.allOf(majority, overdue))
        .join();
    return List.copyOf(bereft);
  }

  /** Every voter sees the same answers, so just one stands, and it is one that can win. */
  private void succeedIfGone(String leader) {
    if (!localMemberState.distrustsLeaderOf(raft.term()) && !isGone(leader)) {
      return;
    }
    List<String> voters = MemberList.names(raft.voters());
    List<RollCallAnswer> bereft = thoseWhoMiss(leader, voters);
    if (2 * bereft.size() > voters.size()
        && bereft.stream().max(BEST_LOG).orElseThrow().getName().equals(raft.name())
        && localMemberState.wantsAnotherLeader(raft.term())) {
      try {
        localMemberState
            .logger()
            .info("{} has gone, so this controller stands for election", leader);
        raft.standInPlaceOf(leader);
      } catch (IOException e) {
        localMemberState.logger().debug("it can't stand", e);
      }
    }
  }
}
