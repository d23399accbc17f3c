package dev.hitless.ledger.raft;

import com.google.protobuf.Empty;
import dev.hitless.ledger.gate.MemberReport;
import dev.hitless.ledger.gate.StartGate;
import dev.hitless.ledger.gate.StartPhase;
import dev.hitless.ledger.raft.transport.Transport;
import dev.hitless.wire.replication.MemberAddress;
import dev.hitless.wire.replication.RollCallAnswer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;

/** Feeds the start gate with roll calls until it is open. */
final class StartGateDriver implements Runnable {
  private static final Duration GATED_PAUSE = Duration.ofMillis(40);
  private static final Duration OPEN_PAUSE = Duration.ofSeconds(1);
  private static final Duration COMPLAINT_INTERVAL = Duration.ofSeconds(10);
  private static final Duration EXERCISE_DEADLINE = Duration.ofSeconds(5);

  /** A voter that runs calls all the others in this time. */
  private static final Duration TIME_TO_BE_CALLED = OPEN_PAUSE.multipliedBy(3);

  private final MemberStatusPoll memberStatusPoll;
  private final LocalMemberState localMemberState;
  private final LocalRaft raft;
  private final Transport transport;
  private final KnownVoters voters;
  private final LogFetcher fetcher;
  private final long electionsOverNanos;
  private final long startedNanos = System.nanoTime();
  private final Set<String> known = new HashSet<>();

  StartGateDriver(
      LogSettings settings,
      MemberStatusPoll memberStatusPoll,
      LocalMemberState localMemberState,
      LocalRaft raft,
      Transport transport,
      KnownVoters voters,
      LogFetcher fetcher) {
    this.fetcher = fetcher;
    this.memberStatusPoll = memberStatusPoll;
    this.localMemberState = localMemberState;
    this.raft = raft;
    this.transport = transport;
    this.voters = voters;
    known.addAll(MemberList.names(settings.members()));
    // A candidate counts votes for one election time-out; the second is a margin.
    electionsOverNanos =
        System.nanoTime() + 2 * settings.tuning().longestElectionTimeout().toNanos();
  }

  @Override
  public void run() {
    try {
      long complainedNanos = System.nanoTime();
      while (localMemberState.gate().phase() != StartPhase.OPEN) {
        if (localMemberState.firstPlace().filter(raft::holds).isPresent()) {
          // Voting takes only the log. The state may be many seconds from applying it.
          localMemberState.updateGate(StartGate::onCaughtUp);
          break;
        }
        callRoll();
        memberStatusPoll.storeAcquaintances();
        localMemberState.setRoundTrip(memberStatusPoll.longestRoundTripToAVoter());
        StartGate gate = localMemberState.gate();
        if (System.nanoTime() - complainedNanos > COMPLAINT_INTERVAL.toNanos()) {
          complainedNanos = System.nanoTime();
          localMemberState.logger().warn("at the start gate, waiting for {}", gate.waitingFor());
          explainDoubts();
        }
        Thread.sleep(GATED_PAUSE);
      }
      // Followers don't otherwise talk to each other, and an election shouldn't have to connect.
      while (true) {
        raft.voters().stream().map(Member::name).forEach(this::exerciseStreamsTo);
        var _ = memberStatusPoll.askAll(MemberList.names(raft.listeners()));
        memberStatusPoll.askAll(MemberList.names(raft.voters())).get();
        memberStatusPoll.storeAcquaintances();
        localMemberState.setRoundTrip(memberStatusPoll.longestRoundTripToAVoter());
        Thread.sleep(OPEN_PAUSE);
      }
    } catch (ExecutionException e) {
      throw new IllegalStateException(e);
    } catch (InterruptedException _) {
      // The log is closing.
    }
  }

  /** They have a connection of their own, which a firewall would forget if it were idle. */
  private void exerciseStreamsTo(String voter) {
    if (!voter.equals(raft.name())) {
      var _ =
          transport.callInOrder(
              voter, RaftRpcs.INTRODUCE, Empty.getDefaultInstance(), EXERCISE_DEADLINE);
    }
  }

  private void explainDoubts() {
    if (!voters.doubted().isEmpty()) {
      localMemberState
          .logger()
          .warn(
              "{} may have become voters since these disks were written. If you know that they"
                  + " haven't, take them out of every --member list and start again. Only force goes on without one that a log or a machine names",
              voters.doubted().stream().map(MemberAddress::getName).toList());
    }
    if (!voters.namesakes().isEmpty()) {
      localMemberState
          .logger()
          .warn(
              "{} count as absent, since they were started with --join on empty disks. If they have never been removed, start them without it",
              voters.namesakes());
    }
  }

  private void callRoll() throws InterruptedException, ExecutionException {
    known.addAll(MemberList.names(raft.voters()));
    known.addAll(MemberList.names(raft.outgoingVoters()));
    raft.listeners().forEach(each -> meet(each.toWire()));
    known.remove(raft.name());
    boolean electionsOver = System.nanoTime() - electionsOverNanos >= 0;
    boolean wasCalled = System.nanoTime() - startedNanos > TIME_TO_BE_CALLED.toNanos();
    var revoked = memberStatusPoll.peerAuthorizer.revoked();
    var answers = memberStatusPoll.askAll(known).get().values();
    if (!revoked.equals(memberStatusPoll.peerAuthorizer.revoked())) {
      // One of these answers may have come under a certificate that another says is revoked.
      return;
    }
    for (var answer : answers) {
      answer.getVotersList().forEach(this::meet);
      answer.getOutgoingVotersList().forEach(this::meet);
      answer.getListenersList().forEach(this::meet);
    }
    var heard = Stream.concat(Stream.of(memberStatusPoll.own()), answers.stream()).toList();
    List<RollCallAnswer> corrected = voters.correct(heard);
    voters.doubted().forEach(this::meet);
    if (localMemberState.gate().intact() && Lineages.refuteFirst(corrected)) {
      localMemberState
          .logger()
          .warn("this controller has run elsewhere since, so this disk may be old");
      localMemberState.updateGate(StartGate::onRefutedProof);
      return;
    }
    boolean shut = localMemberState.gate().phase() == StartPhase.SHUT;
    boolean leftOut =
        shut && answers.stream().anyMatch(each -> ForkDetector.isLeftOut(heard.getFirst(), each));
    memberStatusPoll.leftOut.setOwn(leftOut);
    Optional<String> fork =
        leftOut
            ? Optional.of("a choice between two histories: " + ForkDetector.LEFT_OUT)
            : ForkDetector.among(corrected);
    if (fork.isPresent()) {
      localMemberState.updateGate(gate -> gate.waiting(fork.get()));
      return;
    }
    List<MemberReport> all = corrected.stream().map(MemberStatusPoll::forGate).toList();
    Optional<String> founding =
        memberStatusPoll.founding.onRollCall(heard, all.getFirst().voters().all());
    if (founding.isPresent()) {
      awaitFounding(founding.get());
      return;
    }
    List<MemberReport> others = all.subList(1, all.size());
    if (shut
        && !wasCalled
        && voters.mayLackVoters()
        && localMemberState.gate().onRollCall(all.getFirst(), others, electionsOver).phase()
            != StartPhase.SHUT) {
      localMemberState.updateGate(
          gate -> gate.waiting("a call from any voter that these disks don't know"));
    } else {
      localMemberState.onRollCall(all.getFirst(), others, electionsOver);
    }
    fetchFromAListener(all.getFirst(), others);
  }

  private void fetchFromAListener(MemberReport own, List<MemberReport> others)
      throws InterruptedException {
    StartGate gate = localMemberState.gate();
    Optional<MemberReport> listener =
        others.stream().filter(each -> each.log().equals(gate.bestLog())).findFirst();
    if (gate.awaitsAListenersLog()
        && own.voters().all().contains(own.member())
        && listener.isPresent()) {
      fetcher.fetchFrom(listener.get().member());
    }
  }

  private void awaitFounding(String awaited) {
    if (awaited.equals(Founding.THE_ORDER)
        && !awaited.equals(localMemberState.gate().waitingFor())) {
      localMemberState.logger().info("waiting for {}", awaited);
    }
    localMemberState.updateGate(gate -> gate.waiting(awaited));
  }

  /** An old disk doesn't know the voters that were added since. */
  private void meet(MemberAddress voter) {
    known.add(voter.getName());
    transport.learn(voter.getName(), voter.getAddress(), voter.getAddedAt());
  }
}
