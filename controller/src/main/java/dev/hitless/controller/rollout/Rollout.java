package dev.hitless.controller.rollout;

import com.google.protobuf.ByteString;
import dev.hitless.controller.event.Answers;
import dev.hitless.controller.event.Counters;
import dev.hitless.controller.event.Effect;
import dev.hitless.controller.reach.Caller;
import dev.hitless.controller.reach.Replica;
import dev.hitless.controller.reach.Surroundings;
import dev.hitless.ledger.state.Applied;
import dev.hitless.ledger.state.Archive;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.ledger.state.Wave;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.api.CommitPhase;
import dev.hitless.wire.ledger.Abort;
import dev.hitless.wire.ledger.Commit;
import dev.hitless.wire.ledger.ConfirmWindow;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Outcome;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.Step;
import dev.hitless.wire.ledger.TenantRecord;
import dev.hitless.wire.ledger.TenantRecordOrBuilder;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * Drives one tenant's commits from begin to collect. It works from the ledger's state alone, never
 * from how that came about, so a new owner carries on exactly as the old one would have. One record
 * is on its way at a time, and only its showing up in the log decides anything (rule 4).
 */
final class Rollout {
  /** A wave that has waited this long is stuck rather than busy. */
  private static final long STUCK_MS = 100;

  /** A wave that waits for a dead switch makes way for other commits after this long. */
  private static final long YIELD_MS = 1_000;

  /** With more live versions than this, waves are spaced so that collection keeps up. */
  private static final int UNPACED_VERSIONS = 8;

  private static final int ROLLBACK_TIMEOUT_MS = 10_000;
  private static final long AGREEMENT_POLL_MS = 500;

  private final Surroundings around;
  private final Timer timer;
  private final Delivery delivery;
  private final Collector collector;
  private final Backlog backlog;
  private final Claims claims;
  private final Waiters waiters;
  private final Runnable onNews;
  private Tenant tenant;
  private SortedSet<SwitchId> needed = Collections.emptySortedSet();
  private Replica.@Nullable Proposal proposal;
  private TenantRecordOrBuilder proposed = TenantRecord.getDefaultInstance();
  private long phaseBeganMs;
  private long lastBeginMs;
  private OptionalLong flipBeganMs = OptionalLong.empty();
  private long nextRollbackMs;
  private long versionSeenMs;
  private long ownAttempt = -1;

  /** {@code onNews} asks for {@link #advance} to be called soon. */
  Rollout(Surroundings around, Tenant tenant, Window window, Runnable onNews) {
    this.around = around;
    this.tenant = tenant;
    this.onNews = onNews;
    timer = new Timer(around.out());
    delivery = new Delivery(around, timer, tenant, onNews);
    collector = new Collector(around, timer, delivery);
    backlog = new Backlog(around, timer, window.newPlace(onNews), onNews);
    claims = new Claims(around, timer, delivery, tenant);
    waiters = new Waiters(around, timer, delivery, claims);
    phaseBeganMs = around.nowMs();
    versionSeenMs = around.nowMs();
    findNeeded();
    around.out().count(Counters.Name.WAVES_INHERITED, tenant.open().isPresent() ? 1 : 0);
  }

  /** Rule 10: the first outcome for a request id stands, so it is looked up before all else. */
  void commit(Caller caller, Call call, Throttle throttle) {
    if (waiters.includes(caller)) {
      return;
    }
    follow();
    String requestId = call.getRequestId();
    Optional<Outcome> recorded = around.ledger().archive().recorded(tenant.id(), requestId);
    Optional<ByteString> other =
        recorded
            .map(Outcome::getFingerprint)
            .or(() -> tenant.open().flatMap(wave -> wave.step(requestId)).map(Step::getFingerprint))
            .or(() -> backlog.fingerprintOf(requestId))
            .filter(first -> !first.equals(call.getFingerprint()));
    Optional<Outcome> outcome =
        recorded.filter(first -> other.isPresent() || Archive.isDecided(first));
    boolean isNew = outcome.isEmpty() && other.isEmpty() && backlog.find(requestId).isEmpty();
    boolean mustBind = other.isPresent() && recorded.isEmpty();
    String account = Quota.accountOf(tenant, call.getProvenance());
    Optional<Answer> objection =
        objectionTo(call, isNew, throttle)
            .or(
                () ->
                    mustBind
                        ? Quota.of(around)
                            .inPlaceOfRefusal(account, requestId, "the requestId is in use")
                        : Optional.empty());
    if (objection.isPresent()) {
      around.out().count(Counters.Name.CALLS_SHED);
      around.post().answer(caller, objection.get());
      return;
    }
    if (isNew) {
      backlog.add(call);
    } else if (mustBind) {
      // A queue dies with its owner, and the next might take this call for the first. So it is
      // turned away only once the ledger knows which change the id belongs to.
      backlog.bind(requestId, other.get(), account);
    }
    waiters.add(caller, call, outcome);
  }

  /** Every reason for which a caller is told to come back later. */
  private Optional<Answer> objectionTo(Call call, boolean isNew, Throttle throttle) {
    if (hasTooManyWaiters() || (isNew && backlog.size() >= around.tuning().mostCallsPerTenant())) {
      return Optional.of(tooManyCommits());
    } else if (!isNew) {
      return Optional.empty();
    } else if (around.switches().quarantines().isHeld()) {
      return around.switches().quarantines().whyHeld().map(Answers::undecided);
    } else if (around.switches().isGathering()) {
      return Optional.of(Answers.undecided("the controllers are waiting to hear from the agents"));
    }
    long lagMs = around.replica().lagMs();
    OptionalInt delayMs =
        throttle.isHopeless(call.getTimeoutMs(), lagMs)
            ? OptionalInt.of((int) (4 * lagMs))
            : throttle.delayFor(tenant.id(), backlog.size() > 0, around.nowMs());
    return delayMs.isEmpty()
        ? Optional.empty()
        : Optional.of(Answers.undecided("too many commits are under way", delayMs.getAsInt()));
  }

  private boolean hasTooManyWaiters() {
    return waiters.size() >= 4 * around.tuning().mostCallsPerTenant();
  }

  private Answer tooManyCommits() {
    return Answers.undecided("too many commits are under way for tenant " + tenant.id());
  }

  /** Answers a lookup or a status call. A linearizable one needs a read of the ledger first. */
  void describe(Caller caller, Call call) {
    if (waiters.includes(caller)) {
      return;
    }
    follow();
    String requestId = call.getRequestId();
    Optional<Outcome> outcome =
        call.getKind() != Call.Kind.STATUS
            ? around.ledger().archive().outcome(tenant.id(), requestId)
            : Optional.of(Outcome.newBuilder().setVersion(tenant.version().value()).build())
                .filter(current -> current.getVersion() > 0);
    Optional<Wave> wave = tenant.open().filter(open -> open.includes(requestId));
    if (call.getKind() == Call.Kind.AWAIT && hasTooManyWaiters()) {
      around.post().answer(caller, tooManyCommits());
    } else if (outcome.isPresent()) {
      waiters.add(caller, call, outcome);
    } else if (wave.isPresent() || backlog.find(requestId).isPresent()) {
      List<SwitchId> pending =
          wave.map(this::unprepared)
              .orElseGet(() -> backlog.find(requestId).orElseThrow().waitingForSwitches);
      var answer =
          Answers.undecided(
              "the commit is under way"
                  + (pending.isEmpty() ? "" : ", and waits for " + Admission.named(pending)))
              .toBuilder();
      answer
          .getUndecidedBuilder()
          .addAllPendingSwitches(pending.stream().map(SwitchId::value).toList())
          .setSwitchCount(wave.isPresent() ? needed.size() : pending.size());
      around.post().answer(caller, answer.build());
    } else {
      around.post().answer(caller, Answers.NOT_FOUND);
    }
  }

  void onOutcomes(Map<String, Outcome> outcomes, Throttle throttle) {
    outcomes.forEach((requestId, outcome) -> backlog.onRecorded(requestId, outcome, throttle));
    waiters.onOutcomes(outcomes);
    tenant
        .rollback()
        .ifPresent(due -> outcomes.forEach((id, outcome) -> announce(due, id, outcome)));
  }

  private void announce(Rollback rollback, String requestId, Outcome outcome) {
    if (outcome.hasRefusal() && rollback.isGivenUpAt(requestId, outcome.getRefusal())) {
      String why = outcome.getRefusal().getMessage();
      around.out().emit(new Effect.Alarm(tenant.id() + " could not be rolled back: " + why));
    } else if (outcome.hasVersion() && rollback.isAttemptedBy(requestId)) {
      around.out().emit(new Effect.RolledBack(tenant.id(), requestId, outcome.getVersion()));
    }
  }

  void repair(SwitchId switchId, boolean missing) {
    follow();
    delivery.suspect(switchId, missing);
  }

  void advance() {
    timer.reset();
    follow();
    delivery.send();
    collector.observe(tenant);
    if (flipBeganMs.isPresent() && delivery.inForce().equals(tenant.version())) {
      around
          .out()
          .emit(new Effect.Timed(Effect.Phase.FLIP, around.nowMs() - flipBeganMs.getAsLong()));
      flipBeganMs = OptionalLong.empty();
    }
    waiters.answer(tenant);
    if (proposal == null && !around.switches().quarantines().isHeld()) {
      decide();
    }
    waiters.time(this::time);
  }

  private void time(String requestId, PhaseClock clock) {
    CommitPhase phase = phaseOf(requestId);
    clock.enter(phase, around.nowMs(), delivery.lastConfirmed());
    if (phase == CommitPhase.HELD_BACK) {
      heldFor(requestId).ifPresent(clock::heldFor);
    }
  }

  /** What a request that has no outcome yet is waiting for. */
  private CommitPhase phaseOf(String requestId) {
    if (tenant.open().filter(wave -> wave.includes(requestId)).isPresent()) {
      return proposed.hasCommit() ? CommitPhase.COMMITTING : CommitPhase.PREPARING;
    } else if (proposed.getBegin().getStepsList().stream()
        .anyMatch(step -> step.getRequestId().equals(requestId))) {
      return CommitPhase.BEGINNING;
    } else if (heldFor(requestId).isPresent()) {
      return CommitPhase.HELD_BACK;
    }
    return tenant.open().isPresent() || proposal != null
        ? CommitPhase.BEHIND_EARLIER
        : CommitPhase.QUEUED;
  }

  private Optional<String> heldFor(String requestId) {
    return backlog.find(requestId).flatMap(request -> request.waitingFor).map(Refusal::getMessage);
  }

  private void follow() {
    Tenant latest = around.ledger().tenantOrUnborn(tenant.id());
    if (latest.revision() != tenant.revision()) {
      if (!latest.version().equals(tenant.version())) {
        versionSeenMs = around.nowMs();
        // The pause between attempts to undo one version must not delay the undoing of the next.
        nextRollbackMs = 0;
      }
      tenant = latest;
      delivery.follow(latest);
      findNeeded();
    }
  }

  private void findNeeded() {
    needed =
        tenant
            .open()
            .map(wave -> tenant.neededFor(wave.result(), wave.touched(), around.ledger().fabric()))
            .orElse(Collections.emptySortedSet());
  }

  private void decide() {
    var record = TenantRecord.newBuilder();
    tenant.rollback().ifPresent(this::rollBackIfDue);
    backlog.addBindings(record);
    backlog.expire(tenant, record);
    Optional<Wave> open = tenant.open();
    if (open.isPresent()) {
      conclude(open.get(), record);
    }
    if (open.isEmpty() && backlog.size() > 0 && mayBegin()) {
      backlog.plan(tenant, record);
    } else {
      backlog.leaveWindow();
    }
    backlog.takeUnrecorded().forEach(waiters::answerUndecided);
    collector
        .report(tenant, record, open.isPresent() && !timer.reached(phaseBeganMs + STUCK_MS))
        .ifPresent(record::setProgress);
    claims.addTo(record, tenant);
    if (record.hasProgress()
        || record.getRefusalsCount() > 0
        || record.getBindingsCount() > 0
        || record.getStepCase() != TenantRecord.StepCase.STEP_NOT_SET) {
      propose(record);
    }
  }

  /** Live versions are bounded by holding commits back, which then share a wave. */
  private boolean mayBegin() {
    int live = tenant.live().size();
    return live < LiveSlice.MOST_ROWS
        && (live <= UNPACED_VERSIONS
            || timer.reached(lastBeginMs + around.tuning().graceMs() / 16));
  }

  /** Rule 1: commit only when every switch that is needed has confirmed this very attempt. */
  private void conclude(Wave wave, TenantRecord.Builder record) {
    if (wave.steps().stream()
        .anyMatch(step -> deadlineOf(wave, step).map(timer::reached).orElse(true))) {
      record.setAbort(Abort.getDefaultInstance());
      Refusal refusal = delivery.whyUnprepared(unprepared(wave));
      wave.steps().stream()
          .filter(step -> deadlineOf(wave, step).map(timer::reached).orElse(false))
          .forEach(step -> backlog.refuse(record, tenant, step.getRequestId(), refusal));
    } else if (around.ledger().hasRevokedToken(wave)) {
      record.setAbort(Abort.getDefaultInstance());
    } else if (needed.stream().allMatch(id -> delivery.hasPrepared(id, wave))) {
      record.setCommit(Commit.getDefaultInstance());
    } else if (timer.reached(phaseBeganMs + YIELD_MS)
        && (wave.steps().size() > 1 || backlog.hasMoreThan(wave))
        && !unprepared(wave).stream().allMatch(around.switches()::isUp)) {
      record.setAbort(Abort.getDefaultInstance());
    }
  }

  /**
   * Empty if the wave is inherited and the clocks don't agree. It can then neither be committed nor
   * refused on time, so it is only undone, and whoever still waits for it has it begun again.
   */
  private Optional<Long> deadlineOf(Wave wave, Step step) {
    return backlog
        .find(step.getRequestId())
        .filter(_ -> wave.attempt() == ownAttempt)
        .map(Request::deadlineMs)
        .or(() -> around.replica().clocks().toStopwatchMs(step.getDeadlineMs()));
  }

  private List<SwitchId> unprepared(Wave wave) {
    return needed.stream().filter(id -> !delivery.hasPrepared(id, wave)).toList();
  }

  /**
   * None of the three is ever early. The stopwatch is exact until a handover, and the agreed time
   * after it. The ledger's age needs no wall clock, and is coarse.
   */
  private boolean isOver(ConfirmWindow window) {
    return timer.reached(versionSeenMs + window.getLengthMs())
        || timer.reached(
            around
                .replica()
                .clocks()
                .toStopwatchMs(window.getAgreedEndMs())
                .orElse(around.nowMs() + AGREEMENT_POLL_MS))
        || around.ledger().ageMs() >= window.getEndAgeMs();
  }

  private void rollBackIfDue(Rollback rollback) {
    if (isOver(rollback.window()) && timer.reached(nextRollbackMs)) {
      nextRollbackMs = around.nowMs() + ROLLBACK_TIMEOUT_MS;
      around.out().count(Counters.Name.AUTOMATIC_ROLLBACKS);
      backlog.add(
          Call.newBuilder()
              .setRequestId(rollback.requestId(tenant.revision()))
              .setRollbackTo(rollback.to().value())
              .setBaseVersion(tenant.version().value())
              .setTimeoutMs(ROLLBACK_TIMEOUT_MS)
              .setProvenance(
                  Provenance.newBuilder()
                      .setAuthor("hitless")
                      .setComment(
                          "version "
                              + tenant.version()
                              + " was not confirmed in time; back to version "
                              + rollback.to()))
              .build());
    }
  }

  private void propose(TenantRecord.Builder record) {
    TenantRecord.StepCase step = record.getStepCase();
    if (step == TenantRecord.StepCase.BEGIN) {
      lastBeginMs = around.nowMs();
      phaseBeganMs = around.nowMs();
      around.out().count(Counters.Name.COMMITS_BEGUN, record.getBegin().getStepsCount());
      around.out().count(Counters.Name.WAVES_SHARED, record.getBegin().getStepsCount() > 1 ? 1 : 0);
    } else if (step == TenantRecord.StepCase.COMMIT) {
      endPhase(Effect.Phase.PREPARE);
    }
    record
        .setTenant(tenant.id().value())
        .setEpoch(around.ledger().ownership().epoch().value())
        .setReadRevision(tenant.revision());
    proposed = record;
    proposal =
        around
            .replica()
            .propose(
                LedgerRecord.newBuilder().setTenant(record),
                applied -> {
                  proposal = null;
                  proposed = TenantRecord.getDefaultInstance();
                  if (step == TenantRecord.StepCase.BEGIN && applied instanceof Applied.Advanced) {
                    ownAttempt = record.getReadRevision() + 1;
                  }
                  claims.onLanded();
                  onLanded(step);
                  onNews.run();
                });
  }

  private void onLanded(TenantRecord.StepCase step) {
    switch (step) {
      case BEGIN -> {
        endPhase(Effect.Phase.BEGIN);
        around
            .out()
            .count(
                Counters.Name.WAVES_OUTRUN,
                around.ledger().tenantOrUnborn(tenant.id()).open().isEmpty() ? 1 : 0);
      }
      case COMMIT -> {
        endPhase(Effect.Phase.COMMIT);
        flipBeganMs = OptionalLong.of(around.nowMs());
      }
      case ABORT -> around.out().count(Counters.Name.WAVES_ABORTED);
      case STEP_NOT_SET -> {}
    }
  }

  private void endPhase(Effect.Phase phase) {
    around.out().emit(new Effect.Timed(phase, around.nowMs() - phaseBeganMs));
    phaseBeganMs = around.nowMs();
  }

  boolean isDue() {
    return timer.isDue();
  }

  boolean isFinished() {
    return proposal == null
        && !tenant.isUnfinished()
        && backlog.size() == 0
        && waiters.size() == 0
        && delivery.isIdle();
  }

  void countIn(Throttle throttle, int sign) {
    backlog.countIn(throttle, sign);
  }

  /** The step that the tenant's newest commit is in; empty if it is only being collected. */
  Optional<Effect.Phase> phase() {
    if (tenant.open().isPresent()) {
      return Optional.of(proposal == null ? Effect.Phase.PREPARE : Effect.Phase.COMMIT);
    } else if (backlog.size() > 0) {
      return Optional.of(proposal == null ? Effect.Phase.QUEUE : Effect.Phase.BEGIN);
    }
    return delivery.inForce().isBefore(tenant.version())
        ? Optional.of(Effect.Phase.FLIP)
        : Optional.empty();
  }

  /** The shard has moved. The controllers that took its calls send them to the new owner. */
  void abandon() {
    backlog.leaveWindow();
    if (proposal != null) {
      proposal.abandon();
    }
  }
}
