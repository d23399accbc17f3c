package dev.hitless.ledger.raft;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;

/**
 * Notices a leader whose heartbeats arrive, and whose port loses large packets. This member then
 * counts it as missing, so that {@link DeadLeaderElection} replaces it once a majority does.
 */
final class LargePacketCheck implements Runnable {
  private static final Duration INTERVAL = Duration.ofSeconds(2);
  private static final int FAILURES_IN_A_ROW = 3;

  private final LocalRaft raft;
  private final MemberStatusPoll memberStatusPoll;
  private final LocalMemberState localMemberState;

  LargePacketCheck(
      LocalRaft raft, MemberStatusPoll memberStatusPoll, LocalMemberState localMemberState) {
    this.raft = raft;
    this.memberStatusPoll = memberStatusPoll;
    this.localMemberState = localMemberState;
  }

  @Override
  public void run() {
    try {
      for (int failures = 0; true; Thread.sleep(INTERVAL)) {
        long term = raft.term();
        Optional<String> leader = raft.leader().filter(name -> !name.equals(raft.name()));
        boolean hasFailed =
            leader.isPresent() && aloneLosesLargePackets(leader.get()) && raft.term() == term;
        failures = hasFailed ? failures + 1 : 0;
        localMemberState.distrustLeaderOf(failures >= FAILURES_IN_A_ROW ? term : -1);
        if (failures == FAILURES_IN_A_ROW) {
          localMemberState
              .logger()
              .warn("large packets don't get to {}. Check its port's MTU", leader.orElseThrow());
        }
      }
    } catch (InterruptedException _) {
      // The log is closing.
    }
  }

  /** If no other voter gets them either, the fault may be this member's own. */
  private boolean aloneLosesLargePackets(String leader) throws InterruptedException {
    if (!localMemberState.isServing() || getsThem(leader) || !localMemberState.hearsLeader()) {
      return false;
    }
    for (String other : MemberList.names(raft.voters())) {
      if (!other.equals(leader) && !other.equals(raft.name()) && getsThem(other)) {
        return true;
      }
    }
    return false;
  }

  private boolean getsThem(String member) throws InterruptedException {
    try {
      return memberStatusPoll.getsLargePackets(member).get();
    } catch (ExecutionException e) {
      throw new IllegalStateException(e);
    }
  }
}
