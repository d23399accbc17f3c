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
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.WorkBudget;
import dev.hitless.wire.ledger.Begin;
import dev.hitless.wire.ledger.Binding;
import dev.hitless.wire.ledger.Outcome;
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
  private final JobScheduler workers;
  private final Outbox out;
  private final CoreSettings tuning;
  private final WakeUpTimer timer;
  private final FairQueue.Place place;
  private final CallMemoryPools budgets;
  private final Runnable onNews;
  private final WavePlanner planner;
  private final LateCommits late;
  private final Map<String, PendingCommit> requests = new LinkedHashMap<>();
  private final Map<String, Binding> unbound = new LinkedHashMap<>();
  private final Endings endings;

  /** The time that a request needs to have left, after waves that ran out of it. */
  private long marginMs;

  PendingCommits(
      LedgerReplica replica,
      AgentSessions sessions,
      JobScheduler workers,
      Outbox out,
      CoreSettings tuning,
      WakeUpTimer timer,
      FairQueue.Place place,
      CallMemoryPools budgets,
      WavePlanner planner,
      Endings endings,
      Runnable onNews) {
    this.endings = endings;
    late = new LateCommits(replica, sessions);
    this.place = place;
    this.budgets = budgets;
    this.replica = replica;
    this.sessions = sessions;
    this.workers = workers;
    this.out = out;
    this.tuning = tuning;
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
      PendingCommit request = newRequest(call);
      requests.put(request.id(), request);
      request.memory.ifPresent(claim -> claim.moveTo(budgets.ready()));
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
                .filter(request -> request.call() == call && out.nowMs() < request.deadlineMs())
                .isPresent();
    Runnable onDrafted =
        () -> {
          find(call.getRequestId()).ifPresent(PendingCommit::onDrafted);
          onNews.run();
        };
    var drafter =
        new ChangeResolver(
            replica, workers, out, tuning, call, isWanted, () -> followersOf(call), onDrafted);
    if (Rollback.isReserved(call.getRequestId())) {
      return new PendingCommit(
          call, out::nowMs, sessions.silences(), drafter, Optional.empty(), false);
    }
    var memory =
        new CallMemoryPool.Claim(call, call.getSerializedSize(), () -> shed(call.getRequestId()));
    return new PendingCommit(
        call,
        out::nowMs,
        sessions.silences(),
        drafter,
        Optional.of(memory),
        sessions.awaitsAgents());
  }

  private List<ChangeResolver> followersOf(Call call) {
    return requests.values().stream()
        .dropWhile(request -> !request.id().equals(call.getRequestId()))
        .skip(1)
        .takeWhile(request -> request.waitsFor() instanceof Wait.Turn)
        .limit(MAX_FOLLOWERS)
        .map(PendingCommit::drafter)
        .toList();
  }

  Optional<ByteString> fingerprintOf(String requestId) {
    return find(requestId).map(request -> request.call().getFingerprint());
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

  boolean hasMoreThan(Wave wave) {
    return requests.keySet().stream().anyMatch(id -> !wave.includes(id));
  }

  /** Whether one of the chosen requests could be expected to begin if that wave were aborted. */
  boolean couldBeginInPlaceOf(Wave wave, Tenant tenant, Predicate<PendingCommit> chosen) {
    var budget = new WorkBudget(tuning.inlineSteps());
    return requests.values().stream()
        .filter(request -> !wave.includes(request.id()) && !endings.isEnding(request))
        .filter(chosen)
        .anyMatch(request -> planner.couldBeginInPlaceOf(wave, request, tenant, budget));
  }

  /** Ends the requests whose time is up, other than those that the open wave decides. */
  void expire(Tenant tenant) {
    Set<String> begun =
        tenant.open().stream()
            .flatMap(wave -> wave.steps().stream())
            .map(Step::getRequestId)
            .collect(Collectors.toSet());
    var budget = new WorkBudget(tuning.inlineSteps());
    for (PendingCommit request : requests.values()) {
      if (begun.contains(request.id())) {
        request.await(Wait.PREPARE);
        continue;
      } else if (request.waitsFor() instanceof Wait.Begin
          || request.waitsFor() instanceof Wait.Prepare) {
        request.await(Wait.TURN);
      }
      planner.followWindow(request, tenant);
      planner.refuseIfOutdated(request, tenant);
      if (endings.isBeingRefused(request.id())) {
        continue;
      } else if (timer.reached(request.deadlineMs())) {
        planner.lookAgain(request, tenant, budget);
        end(tenant, request, late.ofWaiting(request, tenant));
      } else if (!request.isAutomatic()
          // One that was in a wave is first in line, and is held to the margin instead.
          && !request.wasUndone()
          && timer.reached(request.lastChanceMs(place.lastWaveMs()))
          && timer.reached(out.nowMs() + request.slackMs() + 1)) {
        turnAway(request);
      }
    }
  }

  /**
   * The open wave is being aborted, after waiting that long for those switches. The commits behind
   * it have waited for those that are {@code stuck}, if they turn out to need them too.
   */
  void onWaveFailed(List<SwitchId> unprepared, List<SwitchId> stuck, long waveMs) {
    for (PendingCommit request : requests.values()) {
      if (request.waitsFor() instanceof Wait.Prepare) {
        request.times.onWaveFailed(unprepared, waveMs);
        request.onUndone();
      } else if (request.waitsFor() instanceof Wait.Turn) {
        request.times.onWaveFailed(stuck, waveMs);
      }
    }
  }

  /** Ends the requests of the wave that is being aborted whose time is up, and returns them. */
  List<PendingCommit> expireBegun(
      Tenant tenant, List<SwitchId> unprepared, Function<List<SwitchId>, Refusal> why) {
    List<PendingCommit> expired =
        requests.values().stream()
            .filter(request -> request.waitsFor() instanceof Wait.Prepare)
            .filter(request -> timer.reached(request.deadlineMs()))
            .toList();
    out.count(CoreCounters.Name.COMMITS_EXPIRED, expired.size());
    expired.forEach(each -> end(tenant, each, late.ofBegun(each, unprepared, why)));
    return expired;
  }

  private void end(Tenant tenant, PendingCommit request, LateCommits.Ending ending) {
    switch (ending) {
      case LateCommits.Refuse(Refusal why) -> refuse(tenant, request.id(), why);
      case LateCommits.TurnAway(Answer answer) -> turnAway(request, answer);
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
            .filter(request -> !endings.isEnding(request) && !request.isBlocked())
            .toList();
    List<PendingCommit> tooLate =
        ready.stream().filter(request -> lacksMargin(request, tenant)).toList();
    if (tooLate.size() < ready.size()) {
      tooLate.forEach(this::turnAway);
    } else if (ready.isEmpty()) {
      marginMs = 0;
    }
  }

  private boolean lacksMargin(PendingCommit request, Tenant tenant) {
    return request.deadlineMs() - out.nowMs() < Math.min(marginMs, 3 * request.quarterMs())
        && !Rollback.isReserved(request.id())
        && !Admission.isConfirmation(request.call(), tenant);
  }

  void onWaveInTime() {
    marginMs = 0;
  }

  private void turnAway(PendingCommit request) {
    turnAway(request, LateCommits.turnAway(request).answer());
  }

  /** Nothing is recorded, since nothing is wrong with the commit, and it may be sent again. */
  private void turnAway(PendingCommit request, Answer answer) {
    if (!endings.isBeingRefused(request.id())) {
      out.count(CoreCounters.Name.COMMITS_TOO_LATE);
      endings.dismiss(request.id(), answer);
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
    taken.keySet().forEach(this::remove);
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
    for (PendingCommit request : requests.values()) {
      tokens.add(CallMemoryPool.tokenOf(request.call()));
      cost = Math.max(cost, CommitCost.of(request.call().getChange(), edges));
    }
    if (sessions.doubtsLedger() || requests.values().iterator().next().drafter().isWorking()) {
      place.leave();
      return Optional.empty();
    } else if (!place.ask(tokens, requests.size(), cost)) {
      keepWaiting(place.expectedTurnMs());
      return Optional.empty();
    }
    WavePlanner.Plan plan = planner.plan(requests.values(), tenant);
    for (PendingCommit request : plan.waiting()) {
      CallMemoryPool budget = request.isBlocked() ? budgets.blocked() : budgets.ready();
      request.memory.ifPresent(claim -> claim.moveTo(budget, request.drafter().bytesHeld()));
    }
    plan.wave()
        .ifPresentOrElse(
            wave -> place.begin(CommitCost.of(wave.getStepsList(), edges)), place::leave);
    return plan.wave();
  }

  /** Those for which the turn is expected to come too late hear of that at once. */
  private void keepWaiting(long turnMs) {
    for (PendingCommit request : requests.values()) {
      if (!request.isAutomatic()
          && !endings.isEnding(request)
          && !request.isBlocked()
          && turnMs > request.lastChanceMs(0)) {
        turnAway(request);
      }
    }
  }

  /** Whether the ledger has been read since the request arrived. If not, it will be. */
  boolean isFresh(PendingCommit request) {
    return request.isFresh(replica, onNews);
  }
}
