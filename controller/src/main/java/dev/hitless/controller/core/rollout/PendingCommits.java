package dev.hitless.controller.core.rollout;

import com.google.protobuf.ByteString;
import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.CallAnswers;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.queue.CallMemoryPool;
import dev.hitless.controller.core.queue.CallMemoryPools;
import dev.hitless.controller.core.queue.CommitCost;
import dev.hitless.controller.core.queue.FairQueue;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.controller.core.work.JobScheduler;
import dev.hitless.ledger.state.Archive;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.ledger.state.Wave;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.WorkBudget;
import dev.hitless.wire.ledger.Begin;
import dev.hitless.wire.ledger.Binding;
import dev.hitless.wire.ledger.Outcome;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.Step;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** One tenant's undecided requests in order of arrival, and their wait for a turn. */
final class PendingCommits {

  private static final long FIRST_MARGIN_MS = 50;
  private static final int MAX_FOLLOWERS = 32;

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final JobScheduler jobScheduler;
  private final Outbox out;
  private final CoreSettings coreSettings;
  private final WakeUpTimer timer;
  private final FairQueue.Place place;
  private final CallMemoryPools budgets;
  private final Runnable onNews;
  private final WavePlanner planner;
  private final LateCommits late;
  private final Map<String, PendingCommit> requests = new LinkedHashMap<>();
  private final Map<String, Binding> unbound = new LinkedHashMap<>();
  private final Endings endings;
  private final ExpectedRemovals removals;

  /** The time that a request needs to have left, after waves that ran out of it. */
  private long marginMs;

  PendingCommits(
      LedgerReplica replica,
      AgentSessions sessions,
      JobScheduler jobScheduler,
      Outbox out,
      CoreSettings coreSettings,
      WakeUpTimer timer,
      FairQueue.Place place,
      CallMemoryPools budgets,
      WavePlanner planner,
      Endings endings,
      ExpectedRemovals removals,
      Runnable onNews) {
    this.removals = removals;
    this.endings = endings;
    late = new LateCommits(replica, sessions);
    this.place = place;
    this.budgets = budgets;
    this.replica = replica;
    this.sessions = sessions;
    this.jobScheduler = jobScheduler;
    this.out = out;
    this.coreSettings = coreSettings;
    this.timer = timer;
    this.onNews = onNews;
    this.planner = planner;
  }

  int size() {
    return requests.size();
  }

  /** A wave that an earlier owner began has steps that no request here stands for. */
  boolean isUnderWay(Tenant tenant, String requestId) {
    return requests.containsKey(requestId)
        || tenant.open().filter(wave -> wave.includes(requestId)).isPresent();
  }

  Collection<PendingCommit> requests() {
    return requests.values();
  }

  Optional<PendingCommit> find(String requestId) {
    return Optional.ofNullable(requests.get(requestId));
  }

  void add(Call call) {
    if (!requests.containsKey(call.getRequestId())) {
      PendingCommit pendingCommit = newRequest(call);
      requests.put(pendingCommit.id(), pendingCommit);
      pendingCommit.memory.ifPresent(claim -> claim.moveTo(budgets.ready()));
    }
  }

  private void shed(String requestId) {
    out.count(CoreCounters.Name.CALLS_SHED);
    endings.dismiss(requestId, CallAnswers.SHARE_FULL);
    onNews.run();
  }

  /** Whether that request waits for a switch, or for room on one. */
  boolean isBlocked(String requestId) {
    return find(requestId).filter(PendingCommit::isBlocked).isPresent();
  }

  private PendingCommit newRequest(Call call) {
    BooleanSupplier isWanted =
        () ->
            find(call.getRequestId())
                .filter(
                    pendingCommit ->
                        pendingCommit.call() == call && out.nowMs() < pendingCommit.deadlineMs())
                .isPresent();
    Runnable onDrafted =
        () -> {
          find(call.getRequestId()).ifPresent(PendingCommit::onDrafted);
          onNews.run();
        };
    var changeResolver =
        new ChangeResolver(
            replica,
            sessions.linkStates(),
            jobScheduler,
            out,
            coreSettings,
            call,
            isWanted,
            () -> followersOf(call),
            onDrafted);
    if (Rollback.isReserved(call.getRequestId())) {
      return new PendingCommit(
          call,
          out::nowMs,
          replica::ledger,
          sessions.switchDowntimes(),
          changeResolver,
          Optional.empty(),
          false);
    }
    var memory =
        new CallMemoryPool.Claim(call, call.getSerializedSize(), () -> shed(call.getRequestId()));
    return new PendingCommit(
        call,
        out::nowMs,
        replica::ledger,
        sessions.switchDowntimes(),
        changeResolver,
        Optional.of(memory),
        sessions.awaitsAgents());
  }

  private List<ChangeResolver> followersOf(Call call) {
    return requests.values().stream()
        .dropWhile(pendingCommit -> !pendingCommit.id().equals(call.getRequestId()))
        .skip(1)
        .takeWhile(pendingCommit -> pendingCommit.waitsFor() instanceof Wait.Turn)
        .limit(MAX_FOLLOWERS)
        .map(PendingCommit::changeResolver)
        .toList();
  }

  /**
   * Has the next edits of machines compiled while the wave before them is on its way. If that is
   * aborted, their drafts don't hold and are made again.
   */
  void draftAhead(Tenant tenant) {
    Wave wave = tenant.open().orElse(null);
    if (requests.size() < 2
        || tenant.rollback().isPresent()
        || (wave != null && !wave.keepsWindow())) {
      return;
    }
    Policy base = wave == null ? tenant.committed() : wave.result();
    Provenance last = wave == null ? null : wave.steps().getLast().getProvenance();
    int drafted = 0;
    for (PendingCommit pendingCommit : requests.values()) {
      ChangeResolver changeResolver = pendingCommit.changeResolver();
      if (wave != null && wave.includes(pendingCommit.id())) {
        continue;
      } else if (!pendingCommit.mayBeDraftedAhead()
          || changeResolver.isWorking()
          || drafted++ == MAX_FOLLOWERS) {
        return;
      }
      ResolvedChange draft = changeResolver.heldFor(base).orElse(null);
      if (draft == null && last != null) {
        changeResolver.draftAfter(tenant, base, last);
      }
      if (!(draft instanceof ResolvedChange.Edits edits && edits.examined())) {
        return;
      }
      base = edits.result();
      last = edits.provenance();
    }
  }

  Optional<ByteString> fingerprintOf(String requestId) {
    return find(requestId).map(pendingCommit -> pendingCommit.call().getFingerprint());
  }

  void bind(String requestId, ByteString fingerprint, String account) {
    unbound.putIfAbsent(
        requestId,
        Binding.newBuilder()
            .setRequestId(requestId)
            .setFingerprint(fingerprint)
            .setAccount(account)
            .build());
  }

  /** If the record is ignored, the calls that wait for it end as unknown and are sent again. */
  List<Binding> takeBindings() {
    List<Binding> taken = List.copyOf(unbound.values());
    unbound.clear();
    return taken;
  }

  /** A request stays if its id has only been bound to it. */
  void onRecorded(String requestId, Outcome outcome) {
    if (Archive.isDecided(outcome)
        || !fingerprintOf(requestId).equals(Optional.of(outcome.getFingerprint()))) {
      remove(requestId);
    }
  }

  private void remove(String requestId) {
    PendingCommit gone = requests.remove(requestId);
    if (gone != null) {
      gone.memory.ifPresent(CallMemoryPool.Claim::release);
    }
  }

  void abandon() {
    List.copyOf(requests.keySet()).forEach(this::remove);
  }

  boolean awaitOnlyTheirTurn() {
    return requests.values().stream()
        .allMatch(each -> each.waitsFor() instanceof Wait.Turn && !endings.isEnding(each));
  }

  boolean hasMoreThan(Wave wave) {
    return requests.keySet().stream().anyMatch(id -> !wave.includes(id));
  }

  /** Whether one of the chosen requests could be expected to begin if that wave were aborted. */
  boolean couldBeginInPlaceOf(Wave wave, Tenant tenant, Predicate<PendingCommit> chosen) {
    var budget = new WorkBudget(coreSettings.inlineSteps());
    return requests.values().stream()
        .filter(
            pendingCommit -> !wave.includes(pendingCommit.id()) && !endings.isEnding(pendingCommit))
        .filter(chosen)
        .anyMatch(
            pendingCommit -> planner.couldBeginInPlaceOf(wave, pendingCommit, tenant, budget));
  }

  /** Ends the requests whose time is up, other than those that the open wave decides. */
  void expire(Tenant tenant) {
    Set<String> begun =
        tenant.open().stream()
            .flatMap(wave -> wave.steps().stream())
            .map(Step::getRequestId)
            .collect(Collectors.toSet());
    var budget = new WorkBudget(coreSettings.inlineSteps());
    for (PendingCommit pendingCommit : requests.values()) {
      if (begun.contains(pendingCommit.id())) {
        pendingCommit.await(Wait.PREPARE);
        continue;
      } else if (pendingCommit.waitsFor() instanceof Wait.Begin
          || pendingCommit.waitsFor() instanceof Wait.Prepare) {
        pendingCommit.await(Wait.TURN);
      }
      planner.followWindow(pendingCommit, tenant);
      planner.refuseIfOutdated(pendingCommit, tenant);
      if (endings.isBeingRefused(pendingCommit.id())) {
        continue;
      } else if (timer.reached(pendingCommit.deadlineMs())) {
        planner.lookAgain(pendingCommit, tenant, budget);
        end(tenant, pendingCommit, late.ofWaiting(pendingCommit, tenant));
      } else if (!pendingCommit.isAutomatic()
          // One that was in a wave is first in line, and is held to the margin instead.
          && !pendingCommit.wasUndone()
          && timer.reached(pendingCommit.lastChanceMs(place.lastWaveMs()))
          && timer.reached(out.nowMs() + pendingCommit.slackMs() + 1)) {
        turnAway(pendingCommit);
      }
    }
  }

  /**
   * The open wave is being aborted, after waiting that long for those switches. The commits behind
   * it have waited for those that are {@code stuck}, if they turn out to need them too.
   */
  void onWaveFailed(List<SwitchId> unprepared, List<SwitchId> stuck, long waveMs) {
    for (PendingCommit pendingCommit : requests.values()) {
      if (pendingCommit.waitsFor() instanceof Wait.Prepare) {
        pendingCommit.times.onWaveFailed(unprepared, waveMs);
        pendingCommit.onUndone();
      } else if (pendingCommit.waitsFor() instanceof Wait.Turn) {
        pendingCommit.times.onWaveFailed(stuck, waveMs);
      }
    }
  }

  /** Ends the requests of the wave that is being aborted whose time is up, and returns them. */
  List<PendingCommit> expireBegun(
      Tenant tenant, List<SwitchId> unprepared, Function<List<SwitchId>, Refusal> why) {
    List<PendingCommit> expired =
        requests.values().stream()
            .filter(pendingCommit -> pendingCommit.waitsFor() instanceof Wait.Prepare)
            .filter(pendingCommit -> timer.reached(pendingCommit.deadlineMs()))
            .toList();
    out.count(CoreCounters.Name.COMMITS_EXPIRED, expired.size());
    expired.forEach(each -> end(tenant, each, late.ofBegun(each, unprepared, why)));
    return expired;
  }

  private void end(Tenant tenant, PendingCommit pendingCommit, LateCommits.Ending ending) {
    switch (ending) {
      case LateCommits.Refuse(Refusal why) -> refuse(tenant, pendingCommit.id(), why);
      case LateCommits.TurnAway(Answer answer) -> turnAway(pendingCommit, answer);
    }
  }

  /**
   * After a stall the oldest request is always about to expire, and would have every wave aborted
   * until the newcomers are as old. So the margin doubles until a wave gets through, and those that
   * lack it are turned away, if that helps another.
   */
  void onWaveOutOfTime(Tenant tenant, List<PendingCommit> expired) {
    // A more patient request outlasts those that fail, so it needs no more than they could have.
    long mostMs = expired.stream().mapToLong(each -> 3 * each.quarterMs()).max().orElse(0);
    marginMs = Math.min(Math.max(2 * marginMs, FIRST_MARGIN_MS), mostMs);
    List<PendingCommit> ready =
        requests.values().stream()
            .filter(pendingCommit -> !endings.isEnding(pendingCommit) && !pendingCommit.isBlocked())
            .toList();
    List<PendingCommit> tooLate =
        ready.stream().filter(pendingCommit -> lacksMargin(pendingCommit, tenant)).toList();
    if (tooLate.size() < ready.size()) {
      tooLate.forEach(this::turnAway);
    } else if (ready.isEmpty()) {
      marginMs = 0;
    }
  }

  private boolean lacksMargin(PendingCommit pendingCommit, Tenant tenant) {
    return pendingCommit.deadlineMs() - out.nowMs()
            < Math.min(marginMs, 3 * pendingCommit.quarterMs())
        && !Rollback.isReserved(pendingCommit.id())
        && !Admission.isConfirmation(pendingCommit.call(), tenant);
  }

  /** The open wave is being committed or aborted, after preparing for that long. */
  void onWaveEnding(long waveMs) {
    requests.values().forEach(pendingCommit -> pendingCommit.times.onWaveAhead(waveMs));
  }

  void onWaveInTime() {
    marginMs = 0;
  }

  private void turnAway(PendingCommit pendingCommit) {
    turnAway(pendingCommit, LateCommits.turnAway(pendingCommit).answer());
  }

  /** Nothing is recorded, since nothing is wrong with the commit, and it may be sent again. */
  private void turnAway(PendingCommit pendingCommit, Answer answer) {
    if (!endings.isBeingRefused(pendingCommit.id())) {
      out.count(CoreCounters.Name.COMMITS_TOO_LATE);
      endings.dismiss(pendingCommit.id(), answer);
    }
  }

  void refuse(Tenant tenant, String requestId, Refusal found) {
    Optional<Step> begun = tenant.open().flatMap(wave -> wave.step(requestId));
    Supplier<Call> call = () -> find(requestId).orElseThrow().call();
    endings.refuse(
        tenant,
        requestId,
        begun.map(Step::getFingerprint).orElseGet(() -> call.get().getFingerprint()),
        begun.map(Step::getProvenance).orElseGet(() -> call.get().getProvenance()),
        found);
  }

  /** Drops the requests that end with no outcome, and gives what to answer them. */
  Map<String, Answer> dropDismissed() {
    Map<String, Answer> taken = endings.takeDismissed();
    for (String requestId : taken.keySet()) {
      find(requestId)
          .filter(PendingCommit::mayBeWaitedFor)
          .ifPresent(each -> removals.onTurnedAway(each.call()));
      remove(requestId);
    }
    return taken;
  }

  /**
   * A wave of all the requests that can go now. One that has to wait is overtaken, so that a commit
   * needs only the switches that it changes.
   */
  Optional<Begin> nextWave(Tenant tenant) {
    int edges = tenant.committed().edgeCount();
    var tokens = new LinkedHashSet<String>();
    long cost = 0;
    for (PendingCommit pendingCommit : requests.values()) {
      tokens.add(CallMemoryPool.tokenOf(pendingCommit.call()));
      cost = Math.max(cost, CommitCost.of(pendingCommit.call().getChange(), edges));
    }
    if (sessions.doubtsLedger()
        || requests.values().iterator().next().changeResolver().isWorking()) {
      place.leave();
      return Optional.empty();
    } else if (!place.ask(tokens, requests.size(), cost)) {
      keepWaiting(place.expectedTurnMs());
      return Optional.empty();
    }
    WavePlanner.Plan plan = planner.plan(requests.values(), tenant);
    for (PendingCommit pendingCommit : plan.waiting()) {
      CallMemoryPool callMemoryPool =
          pendingCommit.isBlocked() ? budgets.blocked() : budgets.ready();
      pendingCommit.memory.ifPresent(
          claim -> claim.moveTo(callMemoryPool, pendingCommit.changeResolver().bytesHeld()));
    }
    plan.wave()
        .ifPresentOrElse(
            wave -> place.begin(CommitCost.of(wave.getStepsList(), edges)), place::leave);
    return plan.wave();
  }

  /** Those for which the turn is expected to come too late hear of that at once. */
  private void keepWaiting(long turnMs) {
    for (PendingCommit pendingCommit : requests.values()) {
      if (!pendingCommit.isAutomatic()
          && !endings.isEnding(pendingCommit)
          && !pendingCommit.isBlocked()
          && turnMs > pendingCommit.lastChanceMs(0)) {
        turnAway(pendingCommit);
      }
    }
  }

  /** Whether the ledger has been read since the request arrived. If not, it will be. */
  boolean isFresh(PendingCommit pendingCommit) {
    return pendingCommit.isFresh(replica, onNews);
  }
}
