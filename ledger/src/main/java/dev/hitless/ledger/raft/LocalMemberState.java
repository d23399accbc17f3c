package dev.hitless.ledger.raft;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.gate.MemberReport;
import dev.hitless.ledger.gate.StartGate;
import dev.hitless.ledger.gate.StartPhase;
import dev.hitless.ledger.gate.Terms;
import dev.hitless.wire.replication.ParcelPlace;
import dev.hitless.wire.replication.TermSkip;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What this member may do at the moment, and how far its own parcels have come. Any thread. */
final class LocalMemberState {
  final EarlyCommits earlyCommits = new EarlyCommits();

  private final Logger logger;
  private final CompletableFuture<StartPhase> admission = new CompletableFuture<>();
  private final CompletableFuture<Void> opening = new CompletableFuture<>();
  private final Duration heartbeat;
  private final BooleanSupplier stateCanLead;
  private volatile long distrustedTerm = -1;
  private volatile StartGate gate;
  private volatile Optional<ParcelPlace> firstPlace = Optional.empty();
  private volatile List<TermSkip> skips = List.of();
  private volatile boolean restored;
  private volatile boolean serving;
  private volatile long asideUntilNanos = System.nanoTime();
  private volatile long heardNanos = System.nanoTime();
  private volatile long toleratedNanos;
  private volatile boolean voting;
  private volatile long votedUntilNanos = System.nanoTime();
  private volatile Duration roundTrip = Duration.ZERO;
  private volatile boolean recordsPromises;
  private boolean startedByForce;
  private volatile boolean startedCold;
  private long committedSequence;
  private long changes;
  private long overrides;

  LocalMemberState(String self, Duration heartbeat, BooleanSupplier stateCanLead) {
    this.heartbeat = heartbeat;
    this.stateCanLead = stateCanLead;
    logger = LoggerFactory.getLogger("ledger." + self);
    gate = StartGate.shut(self);
  }

  Logger logger() {
    return logger;
  }

  CompletableFuture<StartPhase> admission() {
    return admission;
  }

  CompletableFuture<Void> opening() {
    return opening;
  }

  StartGate gate() {
    return gate;
  }

  synchronized void updateGate(UnaryOperator<StartGate> step) {
    StartGate before = gate;
    gate = step.apply(before);
    if (gate.phase() != before.phase()) {
      logger.info("start gate: {}, from term {}", gate.phase(), gate.termFloor());
      admission.complete(gate.phase());
      if (gate.phase() == StartPhase.OPEN) {
        opening.complete(null);
      }
      signal();
    }
  }

  /** A start in which most disks may be old skips {@link Terms}, and a forced one begins an era. */
  synchronized void onRollCall(MemberReport own, List<MemberReport> others, boolean electionsOver) {
    updateGate(before -> skippingTerms(before.onRollCall(own, others, electionsOver), own, others));
    startedCold |=
        gate.phase() == StartPhase.COLD_START
            && !gate.bestLog().equals(LogPosition.EMPTY)
            && others.stream().noneMatch(each -> each.phase() == StartPhase.OPEN);
  }

  private StartGate skippingTerms(StartGate next, MemberReport own, List<MemberReport> others) {
    if (next.phase() != StartPhase.COLD_START || startedByForce) {
      return next;
    }
    startedByForce = next.overridden() || others.stream().anyMatch(MemberReport::overridden);
    Set<String> voters = own.voters().all();
    if (!voters.contains(own.member())) {
      // No election has to pass its term, so it might never follow a leader again.
      return next;
    }
    long nowMs = System.currentTimeMillis();
    if (startedByForce) {
      return next.skippingTo(Terms.skippedTo(nowMs, Terms.firstOfNextEra(next.bestLog().term())));
    }
    List<MemberReport> answers = Stream.concat(Stream.of(own), others.stream()).toList();
    // Every majority has one of those without a proof, so no leader is elected before the skip.
    boolean isUnproven =
        gate.phase() != StartPhase.COLD_START
            && own.voters().mayHaveForgotten(answers)
            && !next.bestLog().equals(LogPosition.EMPTY);
    return isUnproven && !Terms.haveASkipBetween(next.bestLog().term(), next.termFloor())
        ? next.skippingTo(Terms.skippedPast(nowMs, next.termFloor()))
        : next;
  }

  synchronized void overrideFor(Duration time) {
    long own = ++overrides;
    updateGate(StartGate::override);
    CompletableFuture.delayedExecutor(time.toNanos(), TimeUnit.NANOSECONDS)
        .execute(() -> endOverride(own));
  }

  private synchronized void endOverride(long which) {
    if (which == overrides && !startedByForce) {
      updateGate(StartGate::withoutOverride);
    }
  }

  synchronized boolean wasStartedByForce() {
    return startedByForce;
  }

  boolean wasStartedCold() {
    return startedCold;
  }

  void startRecordingPromises() {
    recordsPromises = true;
  }

  /** Once it does, it must go on: a note that lags would vouch for an old disk. */
  boolean recordsPromises() {
    return recordsPromises;
  }

  void setRestored(boolean stateIsLoaded) {
    restored = stateIsLoaded;
  }

  /** The skips of terms that the state has applied, which the log may no longer show. */
  List<TermSkip> skips() {
    return skips;
  }

  void setSkips(List<TermSkip> applied) {
    skips = applied;
  }

  void startServing() {
    serving = true;
  }

  boolean isServing() {
    return serving && restored;
  }

  void heardFromLeader() {
    heardNanos = System.nanoTime();
  }

  void setRoundTrip(Duration measured) {
    roundTrip = measured;
  }

  /** What so many exchanges with the farthest voter add to a time-out. */
  Duration roundTrips(int count) {
    return roundTrip.multipliedBy(count);
  }

  boolean heardLeaderWithin(Duration time) {
    return System.nanoTime() - heardNanos < time.toNanos();
  }

  void tolerateSilence(Duration silence) {
    toleratedNanos = silence.toNanos();
  }

  boolean toleratesSilenceSince(long nanos) {
    return System.nanoTime() - nanos < toleratedNanos;
  }

  boolean toleratesLeadersSilence() {
    return toleratesSilenceSince(heardNanos);
  }

  void beginVote() {
    voting = true;
  }

  void endVote(boolean granted) {
    if (granted) {
      votedUntilNanos = System.nanoTime() + heartbeat.multipliedBy(8).plus(roundTrip).toNanos();
    }
    voting = false;
  }

  /** Ratis's timer runs while a vote is stored, and its candidate needs time to count it. */
  boolean awaitsItsCandidate() {
    return voting || System.nanoTime() - votedUntilNanos < 0;
  }

  /** Within the shortest election time-out, which is eight heartbeats. */
  boolean hearsLeader() {
    return heardLeaderWithin(heartbeat.multipliedBy(8).plus(roundTrip));
  }

  boolean missesLeader() {
    return gate.phase() == StartPhase.OPEN
        && !heardLeaderWithin(heartbeat.multipliedBy(2).plus(roundTrip));
  }

  /** The leader of that term is heard, and yet of no use; -1 for none. */
  void distrustLeaderOf(long term) {
    distrustedTerm = term;
  }

  boolean distrustsLeaderOf(long term) {
    return distrustedTerm == term;
  }

  boolean wantsAnotherLeader(long term) {
    return missesLeader() || distrustsLeaderOf(term);
  }

  /** Keeps a member that is about to stop from becoming the leader. */
  void standAside(Duration time) {
    asideUntilNanos = System.nanoTime() + time.toNanos();
  }

  /** Whether the cluster would be well served by this member as its leader. */
  boolean isFitToLead() {
    return serving && mayStand() && stateCanLead.getAsBoolean();
  }

  /**
   * While the state loads, entries pile up unapplied, and a leader would soon take no more. So the
   * others get three election time-outs first. They can't win if this member has the best log.
   */
  boolean mayStand() {
    return (restored || System.nanoTime() - heardNanos > 24 * heartbeat.toNanos())
        && System.nanoTime() - asideUntilNanos >= 0;
  }

  /** A parcel of this process is committed, and in this member's own log or snapshot. */
  synchronized void onOwnParcelCommitted(long sequence) {
    if (gate.phase() != StartPhase.OPEN) {
      updateGate(StartGate::onCaughtUp);
    }
    committedSequence = Math.max(committedSequence, sequence);
    signal();
  }

  /** A parcel of this process is committed there, though this member may not have it yet. */
  void onOwnParcelPlaced(ParcelPlace place) {
    if (firstPlace.isEmpty() && place.getTerm() > 0) {
      firstPlace = Optional.of(place);
    }
  }

  Optional<ParcelPlace> firstPlace() {
    return firstPlace;
  }

  synchronized long committedSequence() {
    return committedSequence;
  }

  /** Wakes whoever is in {@link #awaitChange}. */
  synchronized void signal() {
    changes++;
    notifyAll();
  }

  /** Read this before looking at the state, and pass it to {@link #awaitChange} afterwards. */
  synchronized long changes() {
    return changes;
  }

  synchronized void awaitChange(long seen, Duration limit) throws InterruptedException {
    if (changes == seen) {
      wait(Math.max(1, limit.toMillis()));
    }
  }
}
