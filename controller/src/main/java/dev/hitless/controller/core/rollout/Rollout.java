package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.cluster.PeerMessenger;
import dev.hitless.controller.core.cluster.ReplyAddress;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.queue.CallMemoryPools;
import dev.hitless.controller.core.queue.CommitCost;
import dev.hitless.controller.core.queue.FairQueue;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.controller.core.work.JobScheduler;
import dev.hitless.ledger.state.Applied;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.ledger.state.Wave;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.api.CommitPhase;
import dev.hitless.wire.api.QueuedCommit;
import dev.hitless.wire.ledger.Abort;
import dev.hitless.wire.ledger.Commit;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Outcome;
import dev.hitless.wire.ledger.Step;
import dev.hitless.wire.ledger.TenantRecord;
import dev.hitless.wire.ledger.Verdict;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Drives one tenant's commits from begin to collect. It works from the ledger's state alone, never
 * from how that came about, so a new owner carries on exactly as the old one would have. One record
 * is on its way at a time, and only its showing up in the log decides anything (rule 4).
 */
final class Rollout {
  /** A wave that has waited this long is stuck rather than busy. */
  private static final long STUCK_MS = 100;

  /** However slow the ledger was: after a stall, that says nothing of how busy the machines are. */
  private static final long MAX_STUCK_MS = 2_000;

  /** With more live versions than this, waves are spaced so that collection keeps up. */
  private static final int UNPACED_VERSIONS = 8;

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final PeerMessenger peerMessenger;
  private final Outbox out;
  private final CoreSettings coreSettings;
  private final WakeUpTimer timer;
  private final SliceWriter sliceWriter;
  private final VersionCollector collector;
  private final PendingCommits pendingCommits;
  private final InForceAnnouncer inForceAnnouncer;
  private final CommitWaiters waiters;
  private final Cancellations cancellations;
  private final ConfirmTimer confirmTimer;
  private final FairQueue.Place place;
  private final Runnable onNews;
  private final Endings endings;
  private final WaveProgress progress;
  private final RolloutAlarms alarms;
  private final RolloutTimes times;
  private Tenant tenant;

  /** The request ids of the wave that is open, or else of the last that was proposed. */
  private Set<String> inWave = Set.of();

  /** The last wave that this owner proposed was let go ahead of a rollback that was due. */
  private boolean beganAfterWindow;

  private LedgerReplica.@Nullable Proposal proposal;

  /** What that proposal does to the wave. */
  private Optional<WaveStep> proposed = Optional.empty();

  /** {@code onNews} asks for {@link #advance} to be called soon, and {@code wakeAt} at a time. */
  Rollout(
      LedgerReplica replica,
      AgentSessions sessions,
      PeerMessenger peerMessenger,
      JobScheduler jobScheduler,
      Outbox out,
      CoreSettings coreSettings,
      Tenant tenant,
      FairQueue queue,
      CallMemoryPools budgets,
      CapacityHolds holds,
      RemovalInquiries inquiries,
      ExpectedRemovals removals,
      Runnable onNews,
      LongConsumer wakeAt) {
    this.replica = replica;
    this.sessions = sessions;
    this.peerMessenger = peerMessenger;
    this.out = out;
    this.coreSettings = coreSettings;
    this.tenant = tenant;
    this.onNews = onNews;
    timer = new WakeUpTimer(out, wakeAt);
    sliceWriter = new SliceWriter(replica, sessions, out, coreSettings, timer, tenant, onNews);
    collector =
        new VersionCollector(
            replica,
            sessions,
            jobScheduler,
            out,
            coreSettings,
            timer,
            sliceWriter,
            tenant.id(),
            onNews);
    place = queue.newPlace(tenant.id());
    confirmTimer = new ConfirmTimer(replica, out, timer);
    endings = new Endings(replica, out, coreSettings);
    var planner =
        new WavePlanner(
            replica,
            sessions,
            peerMessenger,
            out,
            coreSettings,
            timer,
            sliceWriter,
            endings,
            holds,
            inquiries,
            confirmTimer,
            onNews);
    pendingCommits =
        new PendingCommits(
            replica,
            sessions,
            jobScheduler,
            out,
            coreSettings,
            timer,
            place,
            budgets,
            planner,
            endings,
            removals,
            onNews);
    inForceAnnouncer = new InForceAnnouncer(sliceWriter, tenant);
    waiters =
        new CommitWaiters(
            replica,
            sessions,
            peerMessenger,
            out,
            timer,
            sliceWriter,
            inForceAnnouncer,
            budgets,
            onNews);
    cancellations = new Cancellations(replica, pendingCommits, endings, waiters);
    progress = new WaveProgress(replica, sessions, out, timer, sliceWriter, pendingCommits, tenant);
    alarms = new RolloutAlarms(replica, sessions, out, timer, sliceWriter);
    times = new RolloutTimes(out);
    tenant.open().map(Wave::steps).ifPresent(this::noteWave);
    out.count(CoreCounters.Name.WAVES_INHERITED, tenant.open().isPresent() ? 1 : 0);
  }

  TenantCalls calls() {
    return new TenantCalls(
        replica,
        sessions,
        peerMessenger,
        out,
        coreSettings,
        pendingCommits,
        waiters,
        this::follow,
        progress::unprepared,
        progress::switchCount);
  }

  /** The requests that have no outcome yet. */
  List<QueuedCommit> queued() {
    return new QueueListing(replica, out, tenant, pendingCommits, this::phaseOf)
        .list(tenant.open().map(progress::unprepared).orElse(List.of()));
  }

  Stream<PendingCommit> undecided() {
    return pendingCommits.requests().stream();
  }

  void onOutcomes(Map<String, Outcome> outcomes) {
    outcomes.forEach(pendingCommits::onRecorded);
    waiters.onOutcomes(outcomes);
    outcomes.forEach((requestId, outcome) -> confirmTimer.onOutcome(tenant, requestId, outcome));
  }

  boolean awaitsWrite(SwitchId switchId) {
    follow();
    return sliceWriter
        .find(switchId)
        .filter(sliceProgress -> sliceProgress.isEdge() || tenant.untidy().contains(switchId))
        .filter(sliceProgress -> !sliceProgress.isSatisfied())
        .isPresent();
  }

  /** An edge that is down is not waited for, since it may never return. */
  boolean mayFlipAcross(SwitchId switchId) {
    follow();
    Predicate<Policy> crosses =
        policy -> sessions.announcedRestarts().inTheWayOf(policy).contains(switchId);
    if (proposed.orElse(null) instanceof WaveStep.Commit
        && tenant.open().map(Wave::result).filter(crosses).isPresent()) {
      return true;
    }
    return crosses.test(tenant.committed())
        && sliceWriter.targets().stream()
            .filter(target -> target.isEdge() && sessions.isUp(target.id))
            .filter(edge -> edge.isWriting() || !sliceWriter.awaitsRestart(edge))
            .anyMatch(edge -> sliceWriter.stampOf(edge.id).isBefore(tenant.version()));
  }

  void repair(SwitchId switchId, boolean missing) {
    follow();
    sliceWriter.suspect(switchId, missing);
  }

  void advance() {
    timer.reset();
    follow();
    collector.hasten(waiters.awaitedCollection());
    sliceWriter.send(collector.isAwaited(tenant));
    collector.observe(tenant);
    alarms.checkPins(tenant, isPinnedFull());
    alarms.checkLeftovers(tenant, pendingCommits.size() > 0);
    if (times.isFlipping() && sliceWriter.inForce().equals(tenant.version())) {
      times.onFlipped();
    }
    waiters.isolateSilent(tenant.id(), this::switchesAwaitedBy);
    waiters.answer(tenant);
    waiters.askForLostChanges(id -> pendingCommits.isUnderWay(tenant, id));
    pendingCommits.dropDismissed().forEach(waiters::answerUndecided);
    boolean mayPropose = proposal == null && !replica.ledger().isTooOldToCommit();
    if (mayPropose && !sessions.quarantines().isHeld()) {
      decide();
    } else if (mayPropose && sessions.quarantines().isOnlyPaused()) {
      onlyCancel();
    }
    pendingCommits.draftAhead(tenant);
    waiters.isolateSilent(tenant.id(), this::switchesAwaitedBy);
    waiters.setAside(pendingCommits::isBlocked);
    waiters.time(this::time);
  }

  private List<SwitchId> switchesAwaitedBy(String requestId) {
    return tenant
        .open()
        .filter(wave -> wave.includes(requestId))
        .map(progress::unprepared)
        .or(() -> pendingCommits.find(requestId).map(each -> each.waitsFor().switches()))
        .orElse(List.of());
  }

  private void decide() {
    confirmTimer.takeRollback(tenant).ifPresent(pendingCommits::add);
    cancellations.refuseCancelled(tenant);
    pendingCommits.expire(tenant);
    Optional<WaveStep> step =
        tenant.open().isPresent() ? conclusionOf(tenant.open().get()) : nextWave();
    tenant.open().ifPresent(wave -> onWaveJudged(wave, step));
    pendingCommits.dropDismissed().forEach(waiters::answerUndecided);

    List<Verdict> refusals = endings.takeRefusals();
    boolean preparing =
        tenant.open().isPresent() && !timer.reached(times.phaseBeganMs() + STUCK_MS);
    var record =
        TenantRecord.newBuilder()
            .addAllRefusals(refusals)
            .addAllBindings(pendingCommits.takeBindings());
    progress.newlyBlocking().forEach(id -> record.addBlocking(id.value()));
    inForceAnnouncer
        .withAnnouncement(collector.report(tenant, step, !refusals.isEmpty(), preparing), tenant)
        .ifPresent(record::setProgress);
    if (step.isPresent()
        || record.hasProgress()
        || record.getRefusalsCount() + record.getBindingsCount() + record.getBlockingCount() > 0) {
      propose(step, record);
    }
  }

  private Optional<WaveStep> nextWave() {
    if (pendingCommits.size() == 0 || !mayBegin()) {
      place.leave();
      return Optional.empty();
    }
    return pendingCommits.nextWave(tenant).map(WaveStep.Begin::new);
  }

  /** Rule 1: commit only when every switch that is needed has confirmed this very attempt. */
  private Optional<WaveStep> conclusionOf(Wave wave) {
    if (progress.isOutOfTime(wave)) {
      return Optional.of(new WaveStep.Abort(WaveStep.Cause.OUT_OF_TIME));
    } else if (isBeingRefused(wave)
        || replica.ledger().missesSkip(tenant, wave.begin())
        || (wouldEndDueRollback(wave) && !(beganAfterWindow && progress.isOwn(wave)))) {
      return Optional.of(new WaveStep.Abort(WaveStep.Cause.CALLED_OFF));
    } else if (progress.commitOf(wave).orElse(null) instanceof Commit commit) {
      return Optional.of(new WaveStep.Commit(commit));
    } else if (progress.isInTheWay(wave, times.phaseBeganMs())) {
      return Optional.of(new WaveStep.Abort(WaveStep.Cause.IN_THE_WAY));
    }
    return Optional.empty();
  }

  /** A commit that is still preparing at the end of a confirm window has not followed in time. */
  private boolean wouldEndDueRollback(Wave wave) {
    return !wave.touched().isEmpty()
        && confirmTimer.isOver(tenant)
        && !wave.keepsWindow()
        && !ConfirmTimer.isRollingBack(tenant);
  }

  private void onWaveJudged(Wave wave, Optional<WaveStep> step) {
    boolean committing = step.orElse(null) instanceof WaveStep.Commit;
    step.ifPresent(_ -> pendingCommits.onWaveEnding(out.nowMs() - times.phaseBeganMs()));
    if (committing) {
      pendingCommits.onWaveInTime();
      if (wouldEndDueRollback(wave)) {
        confirmTimer.onOvertaken(tenant);
      }
    } else if (step.orElse(null) instanceof WaveStep.Abort(WaveStep.Cause cause)) {
      progress.onAborting(wave, cause, times.phaseBeganMs());
    }
    if (progress.isOwn(wave)) {
      shareWindow(wave, committing);
    } else {
      place.leave();
    }
  }

  /** An operator who holds the cluster can call commits off before it goes on. */
  private void onlyCancel() {
    cancellations.refuseCancelled(tenant);
    Optional<WaveStep> step =
        tenant
            .open()
            .filter(this::isBeingRefused)
            .map(_ -> new WaveStep.Abort(WaveStep.Cause.CALLED_OFF));
    pendingCommits.dropDismissed().forEach(waiters::answerUndecided);
    List<Verdict> refusals = endings.takeRefusals();
    if (!refusals.isEmpty()) {
      propose(step, TenantRecord.newBuilder().addAllRefusals(refusals));
    }
  }

  private boolean isBeingRefused(Wave wave) {
    return wave.steps().stream().map(Step::getRequestId).anyMatch(endings::isBeingRefused);
  }

  /** Rule 10: the record applies only under this epoch, and to the tenant as it was read. */
  private void propose(Optional<WaveStep> step, TenantRecord.Builder record) {
    switch (step.orElse(null)) {
      case WaveStep.Begin(var wave) -> {
        record.setBegin(wave);
        noteWave(wave.getStepsList());
        progress.onBeginning();
        beganAfterWindow = confirmTimer.isOver(tenant);
      }
      case WaveStep.Commit(var commit) -> record.setCommit(commit);
      case WaveStep.Abort _ -> record.setAbort(Abort.getDefaultInstance());
      case null -> {}
    }
    record
        .setTenant(tenant.id().value())
        .setEpoch(replica.ledger().ownership().epoch().value())
        .setReadRevision(tenant.revision());
    step.ifPresent(times::onProposed);
    proposed = step;
    proposal =
        replica.propose(
            LedgerRecord.newBuilder().setTenant(record),
            record.hasCommit() ? progress.commitByMs() : Long.MAX_VALUE,
            applied -> {
              proposal = null;
              proposed = Optional.empty();
              if (record.hasBegin() && applied instanceof Applied.Advanced) {
                progress.onBegun(record.getReadRevision() + 1);
              }
              step.ifPresent(
                  each -> times.onLanded(each, replica.ledger().tenantOrUnborn(tenant.id())));
              onNews.run();
            });
    if (record.hasBegin()) {
      resultOf(record.getBegin().getStepsList().getLast())
          .map(tenant.committed()::followedBy)
          .ifPresent(proposal::willLeadTo);
    }
  }

  @SuppressWarnings("ReferenceEquality") // The step was made from that very draft.
  private Optional<Policy> resultOf(Step step) {
    return pendingCommits
        .find(step.getRequestId())
        .flatMap(PendingCommit::edits)
        .filter(edits -> edits.packed() == step.getDifference())
        .map(ResolvedChange.Edits::result);
  }

  private void noteWave(List<Step> steps) {
    inWave = steps.stream().map(Step::getRequestId).collect(Collectors.toSet());
  }

  private Tenant follow() {
    Tenant latest = replica.ledger().tenantOrUnborn(tenant.id());
    if (latest.revision() != tenant.revision()) {
      if (!latest.version().equals(tenant.version())
          && !ConfirmTimer.haveOneWindow(tenant, latest)) {
        confirmTimer.onNewVersion();
      }
      tenant = latest;
      sliceWriter.follow(latest);
      progress.follow(latest);
      latest.open().map(Wave::steps).ifPresent(this::noteWave);
    }
    return tenant;
  }

  /**
   * A wave that waits for a few switches leaves the queue's window to others. If the ledger was
   * slow to begin it, the machines are busy, and it is longer before it counts as stuck.
   */
  private void shareWindow(Wave wave, boolean committing) {
    long begunMs = times.phaseBeganMs();
    long stuckMs =
        begunMs + Math.clamp(4 * (begunMs - times.lastBeginMs()), STUCK_MS, MAX_STUCK_MS);
    if (committing) {
      place.limitTo(Long.MAX_VALUE);
    } else if (timer.reached(stuckMs)) {
      place.onStuck();
      place.limitTo(
          timer.reached(stuckMs + WaveProgress.YIELD_MS) ? 0 : progress.unprepared(wave).size());
    } else {
      place.limitTo(progress.unprepared(wave).size() + CommitCost.OF_A_WAVE);
    }
  }

  /** Live versions are bounded by holding commits back, which then share a wave. */
  private boolean mayBegin() {
    int live = tenant.live().size();
    if (live >= LiveSlice.MAX_ROWS) {
      // Admission then holds each of them back, and names the edges.
      return isPinnedFull();
    } else if (collector.isShortOfMemory() && !isPressed() && tenant.rollback().isEmpty()) {
      return false;
    }
    return live <= UNPACED_VERSIONS
        || (timer.reached(times.lastBeginMs() + coreSettings.graceMs() / 16)
            && (timer.reached(times.lastBeginMs() + collector.spacingMs()) || isPressed()));
  }

  private boolean isPinnedFull() {
    return Admission.obstacleOfPins(tenant).isPresent() && !collector.isCollecting();
  }

  private boolean isPressed() {
    return pendingCommits.requests().stream()
        .anyMatch(pendingCommit -> timer.reached(pendingCommit.halfTimeMs()));
  }

  private void time(String requestId, PhaseClock clock) {
    CommitPhase phase = phaseOf(requestId);
    clock.enter(phase, out.nowMs(), sliceWriter.lastConfirmed());
    if (phase == CommitPhase.HELD_BACK) {
      heldFor(requestId).ifPresent(clock::heldFor);
    }
  }

  /** What a request that has no outcome yet is waiting for. */
  private CommitPhase phaseOf(String requestId) {
    if (tenant.open().isPresent() && inWave.contains(requestId)) {
      return proposed.orElse(null) instanceof WaveStep.Commit
          ? CommitPhase.COMMITTING
          : CommitPhase.PREPARING;
    } else if (proposed.orElse(null) instanceof WaveStep.Begin && inWave.contains(requestId)) {
      return CommitPhase.BEGINNING;
    } else if (heldFor(requestId).isPresent()) {
      return CommitPhase.HELD_BACK;
    }
    return tenant.open().isPresent() || proposal != null
        ? CommitPhase.BEHIND_EARLIER
        : CommitPhase.QUEUED;
  }

  private Optional<String> heldFor(String requestId) {
    return pendingCommits
        .find(requestId)
        .flatMap(pendingCommit -> pendingCommit.waitsFor().heldFor());
  }

  /** After each advance. Returns when the next is due. */
  long settleTimer() {
    return timer.settle();
  }

  boolean isDue() {
    return timer.isDue();
  }

  /** Returns whether that is news, if its old versions are in somebody's way. */
  boolean hastenIf(Predicate<Tenant> isInTheWay) {
    return tenant.live().size() > 1
        && isInTheWay.test(tenant)
        && collector.hasten(tenant.version());
  }

  /** Whether it has nothing to do until the time of its old versions is up. */
  boolean isResting() {
    return hasNoCalls()
        && !sessions.quarantines().isHeld()
        && tenant.awaitsOnlyPackets()
        && collector.isResting(tenant)
        && sliceWriter.targets().stream().allMatch(SliceProgress::isSatisfied);
  }

  /** Whether all that is left is for switches to answer repairs, which wakes it. */
  boolean awaitsOnlyRepairs() {
    return hasNoCalls()
        && !tenant.isUnfinished()
        && sliceWriter.targets().stream()
            .allMatch(each -> each.isSatisfied() || (each.isWriting() && !each.isSuspect()));
  }

  private boolean hasNoCalls() {
    return proposal == null && pendingCommits.size() == 0 && waiters.size() == 0;
  }

  /** Then no news of the switches matters to it. Under overload, thousands are like that. */
  boolean awaitsOnlyItsTurn() {
    return place.isWaiting()
        && proposal == null
        && !sessions.quarantines().isHeld()
        && tenant.rollback().isEmpty()
        && pendingCommits.awaitOnlyTheirTurn()
        && collector.isUnhurried()
        && sliceWriter.targets().stream().allMatch(SliceProgress::isSatisfied);
  }

  boolean isAwaitedBy(ReplyAddress caller) {
    return waiters.includes(caller);
  }

  /** The silent switches whose return is all that it waits for, apart from time; or else none. */
  List<SwitchId> restsUntilBack() {
    boolean isIdle =
        hasNoCalls()
            && !sessions.quarantines().isHeld()
            && !sessions.doubtsLedger()
            && tenant.open().isEmpty()
            && tenant.rollback().isEmpty()
            && collector.isUnhurried();
    return isIdle ? sliceWriter.awaitedIfAllSilent() : List.of();
  }

  /** In place of a first {@link #advance}, for a tenant that awaits only its packets. */
  void beginResting() {
    collector.observe(tenant);
    timer.reset();
    timer.reached(Math.max(out.nowMs() + 1, collector.firstDueMs()));
  }

  boolean isFinished() {
    return hasNoCalls() && !tenant.isUnfinished() && sliceWriter.isIdle();
  }

  /** The step that the tenant's newest commit is in; empty if it is only being collected. */
  Optional<Effect.Phase> phase() {
    if (tenant.open().isPresent()) {
      return Optional.of(proposal == null ? Effect.Phase.PREPARE : Effect.Phase.COMMIT);
    } else if (pendingCommits.size() > 0) {
      return Optional.of(proposal == null ? Effect.Phase.QUEUE : Effect.Phase.BEGIN);
    }
    return sliceWriter.inForce().isBefore(tenant.version())
        ? Optional.of(Effect.Phase.FLIP)
        : Optional.empty();
  }

  /** The shard has moved. The controllers that took its calls send them to the new owner. */
  void abandon() {
    place.leave();
    pendingCommits.abandon();
    waiters.abandon();
    collector.abandon();
    sliceWriter.abandon();
    if (proposal != null) {
      proposal.abandon();
    }
  }
}
