package dev.hitless.controller.rollout;

import com.google.protobuf.ByteString;
import dev.hitless.controller.event.Answers;
import dev.hitless.controller.event.Counters;
import dev.hitless.controller.event.Effect;
import dev.hitless.controller.queue.Budgets;
import dev.hitless.controller.queue.Cost;
import dev.hitless.controller.queue.FairQueue;
import dev.hitless.controller.queue.Shares;
import dev.hitless.controller.reach.Surroundings;
import dev.hitless.ledger.state.Archive;
import dev.hitless.ledger.state.Obstacle;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.ledger.state.Wave;
import dev.hitless.policy.Budget;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Version;
import dev.hitless.wire.ledger.Begin;
import dev.hitless.wire.ledger.Binding;
import dev.hitless.wire.ledger.Outcome;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.Step;
import dev.hitless.wire.ledger.TenantRecord;
import dev.hitless.wire.ledger.Verdict;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** One tenant's undecided requests in order of arrival, and the making of waves from them. */
final class Backlog {
  private static final int MOST_STEPS = 256;
  private static final int MOST_SHARED_BYTES = 4 << 20;
  private static final int MAX_MESSAGE_LENGTH = 1_000;
  private static final long LEAST_ROOM_POLL_MS = 10;
  private static final long MOST_ROOM_POLL_MS = 100;
  private static final Answer TOO_LATE =
      Answers.undecided(
          "so many commits are queued that this one would miss its deadline, so it was not begun."
              + " Send it again under the same requestId, or with a longer timeoutMs",
          Answers.MAX_RETRY_AFTER_MS);
  private static final Answer TOO_EARLY =
      Answers.undecided(
          "this commit came while the controllers were waiting to hear from the agents, and was not"
              + " begun in time. Send it again under the same requestId");
  private static final Refusal NO_MAJORITY =
      Refusal.newBuilder()
          .setReason(Refusal.Reason.TIMED_OUT)
          .setMessage(
              "the deadline passed while the tenant's controller could not reach a majority of"
                  + " the controllers. Send it again with a new request id, and see: hitless status")
          .build();

  private final Surroundings around;
  private final Timer timer;
  private final FairQueue.Place place;
  private final Budgets budgets;
  private final Runnable onNews;
  private final Admission admission;
  private final LivenessCheck liveness;
  private final Map<String, Request> requests = new LinkedHashMap<>();
  private final Map<String, Binding> unbound = new LinkedHashMap<>();
  private final Map<String, Answer> unrecorded = new LinkedHashMap<>();

  /** By the record that is being made. */
  private final Set<String> refused = new HashSet<>();

  Backlog(
      Surroundings around, Timer timer, FairQueue.Place place, Budgets budgets, Runnable onNews) {
    this.place = place;
    this.budgets = budgets;
    this.around = around;
    this.timer = timer;
    this.onNews = onNews;
    this.admission = new Admission(around);
    this.liveness = new LivenessCheck(around, onNews);
  }

  int size() {
    return requests.size();
  }

  /** A wave that an earlier owner began has steps that no request here stands for. */
  boolean isUnderWay(Tenant tenant, String requestId) {
    return requests.containsKey(requestId)
        || tenant.open().filter(wave -> wave.includes(requestId)).isPresent();
  }

  Collection<Request> requests() {
    return requests.values();
  }

  Optional<Request> find(String requestId) {
    return Optional.ofNullable(requests.get(requestId));
  }

  void add(Call call) {
    String requestId = call.getRequestId();
    var request = newRequest(call);
    if (requests.putIfAbsent(requestId, request) == null && !Rollback.isReserved(requestId)) {
      request.queued = call.getTimeoutUsedMs() > 0;
      request.early = around.switches().awaitsAgents();
      var room = new Shares.Claim(call, call.getSerializedSize(), () -> shed(requestId));
      request.room = Optional.of(room);
      room.moveTo(budgets.ready());
    }
  }

  private void shed(String requestId) {
    around.out().count(Counters.Name.CALLS_SHED);
    unrecorded.put(requestId, Answers.SHARE_FULL);
    onNews.run();
  }

  /** Whether that request waits for a switch, or for room on one. */
  boolean isBlocked(String requestId) {
    return find(requestId).filter(request -> request.waitingFor.isPresent()).isPresent();
  }

  private Request newRequest(Call call) {
    BooleanSupplier isWanted =
        () ->
            find(call.getRequestId())
                .filter(request -> request.call() == call && around.nowMs() < request.deadlineMs())
                .isPresent();
    return new Request(call, around.nowMs(), new Drafter(around, call, isWanted, onNews));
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
  void addBindings(TenantRecord.Builder record) {
    record.addAllBindings(unbound.values());
    unbound.clear();
  }

  /** A request stays if its id has only been bound to it. */
  void onRecorded(String requestId, Outcome outcome) {
    if (Archive.isDecided(outcome)
        || !fingerprintOf(requestId).equals(Optional.of(outcome.getFingerprint()))) {
      remove(requestId);
    }
  }

  private void remove(String requestId) {
    Request gone = requests.remove(requestId);
    if (gone != null) {
      gone.room.ifPresent(Shares.Claim::release);
    }
  }

  void abandon() {
    List.copyOf(requests.keySet()).forEach(this::remove);
  }

  boolean hasMoreThan(Wave wave) {
    return requests.keySet().stream().anyMatch(id -> !wave.includes(id));
  }

  /** Ends the requests whose time is up, other than those that the open wave decides. */
  void expire(Tenant tenant, TenantRecord.Builder record) {
    for (Request request : requests.values()) {
      if (refused.contains(request.id())
          || tenant.open().filter(wave -> wave.includes(request.id())).isPresent()) {
        continue;
      } else if (isDelayed(request) && timer.reached(request.lastChanceMs(place.lastWaveMs()))) {
        turnAway(request);
      } else if (timer.reached(request.deadlineMs())) {
        refuse(
            record,
            tenant,
            request.id(),
            request.waitingFor.orElseGet(
                () ->
                    Obstacle.lasting(
                            Refusal.Reason.TIMED_OUT,
                            "the change did not get its turn before its deadline. Try again with a longer timeoutMs")
                        .refusal()));
      }
    }
  }

  /**
   * Whether its time goes on the controllers. One that is blocked is refused for what blocks it.
   */
  private boolean isDelayed(Request request) {
    return request.early
        || (request.room.isPresent()
            && request.waitingFor.isEmpty()
            && (request.queued || place.isCrowded()));
  }

  /** Nothing is recorded, since nothing is wrong with the commit, and it may be sent again. */
  private void turnAway(Request request) {
    around.out().count(Counters.Name.COMMITS_TOO_LATE);
    unrecorded.put(request.id(), request.early ? TOO_EARLY : TOO_LATE);
  }

  void refuse(TenantRecord.Builder record, Tenant tenant, String requestId, Refusal found) {
    Optional<Step> begun = tenant.open().flatMap(wave -> wave.step(requestId));
    Supplier<Call> call = () -> find(requestId).orElseThrow().call();
    refuse(
        record,
        tenant,
        requestId,
        begun.map(Step::getFingerprint).orElseGet(() -> call.get().getFingerprint()),
        begun.map(Step::getProvenance).orElseGet(() -> call.get().getProvenance()),
        found);
  }

  void refuse(
      TenantRecord.Builder record,
      Tenant tenant,
      String requestId,
      ByteString fingerprint,
      Provenance provenance,
      Refusal found) {
    if (!refused.add(requestId)) {
      return;
    }
    Refusal refusal = isForWantOfMajority(found) ? NO_MAJORITY : found;
    String stays =
        tenant.version().equals(Version.NONE)
            ? ". Nothing has changed."
            : ". Version " + tenant.version() + " stays in force.";
    String account = Quota.accountOf(tenant, provenance);
    String why = refusal.getMessage();
    why = why.length() > MAX_MESSAGE_LENGTH ? why.substring(0, MAX_MESSAGE_LENGTH) + "..." : why;
    Optional<Answer> instead = Quota.of(around).inPlaceOfRefusal(account, requestId, why);
    if (instead.isPresent()) {
      unrecorded.put(requestId, instead.get());
      return;
    }
    record.addRefusals(
        Verdict.newBuilder()
            .setRequestId(requestId)
            .setFingerprint(fingerprint)
            .setAccount(account)
            .setRefusal(refusal.toBuilder().setMessage(why + stays)));
    around.out().count(Counters.Name.COMMITS_REFUSED);
  }

  /** Without the ledger no switch counts as reachable, and no change gets its turn. */
  private boolean isForWantOfMajority(Refusal refusal) {
    return (refusal.getReason() == Refusal.Reason.SWITCH_UNREACHABLE
            || refusal.getReason() == Refusal.Reason.TIMED_OUT)
        && around.replica().wasJustOutOfTouch();
  }

  /** Drops the requests that end with no outcome, and gives what to answer them. */
  Map<String, Answer> takeUnrecorded() {
    refused.clear();
    if (unrecorded.isEmpty()) {
      return Map.of();
    }
    var taken = new LinkedHashMap<>(unrecorded);
    unrecorded.clear();
    taken.keySet().forEach(this::remove);
    return taken;
  }

  /**
   * Begins a wave of all the requests that can go now. One that has to wait is overtaken, so that a
   * commit needs only the switches that it changes.
   */
  void plan(Tenant tenant, TenantRecord.Builder record) {
    int edges = tenant.committed().edges().size();
    var tokens = new LinkedHashSet<String>();
    long cost = 0;
    for (Request request : requests.values()) {
      tokens.add(Shares.tokenOf(request.call()));
      cost = Math.max(cost, Cost.of(request.call().getChange(), edges));
    }
    if (around.switches().doubtsLedger()) {
      place.leave();
      keepWaiting(around.nowMs());
    } else if (requests.values().iterator().next().drafter().isWorking()) {
      place.leave();
    } else if (!place.ask(tokens, requests.size(), cost)) {
      // The estimate is rough, so it must leave half as much again.
      keepWaiting(place.expectedTurnMs() + (place.expectedTurnMs() - around.nowMs()) / 2);
    } else {
      fill(tenant, record);
      if (record.hasBegin()) {
        place.begin(Cost.of(record.getBegin().getStepsList(), edges));
      } else {
        place.leave();
      }
    }
  }

  private void keepWaiting(long turnMs) {
    for (Request request : requests.values()) {
      if (request.room.isPresent() && request.waitingFor.isEmpty() && !isEnding(request)) {
        request.queued = true;
        if (timer.reached(request.lastChanceMs(place.lastWaveMs()))
            || turnMs > request.lastChanceMs(0)) {
          turnAway(request);
        }
      }
    }
  }

  boolean isBeingRefused(String requestId) {
    return refused.contains(requestId);
  }

  private boolean isEnding(Request request) {
    return around.nowMs() >= request.deadlineMs()
        || unrecorded.containsKey(request.id())
        || refused.contains(request.id())
        || around.ledger().lacksToken(request.call().getTokenKey());
  }

  private void fill(Tenant tenant, TenantRecord.Builder record) {
    var begin = Begin.newBuilder().setReadFabricRevision(around.ledger().fabricRevision());
    var waiting = new ArrayList<Request>();
    Policy policy = tenant.committed();
    long bytes = 0;
    var budget = new Budget(around.tuning().inlineSteps());
    for (Request request : requests.values()) {
      if (begin.getStepsCount() == MOST_STEPS || bytes > MOST_SHARED_BYTES) {
        break;
      } else if (isEnding(request)) {
        continue;
      }
      request.queued = false;
      Admission.Judgement judgement = admission.judge(request, tenant, policy, budget);
      if (judgement instanceof Admission.Pending) {
        // Whatever passed it would change the policy that it is being checked against.
        break;
      }
      switch (liveness.review(judgement, request, tenant)) {
        case Admission.Pending _ -> {}
        case Admission.Go go when mayOvertake(request, go, waiting) -> {
          int skipped = go.edits().result().version().value() - policy.version().value() - 1;
          Step step = stepOf(request, go.edits()).setSkipped(skipped).build();
          begin.addSteps(step);
          bytes += step.getSerializedSize();
          policy = go.edits().result();
          around.out().count(Counters.Name.COMMITS_OVERTAKING, waiting.isEmpty() ? 0 : 1);
        }
        case Admission.Go _ -> waiting.add(request);
        case Admission.Stop stop -> {
          // Against a wave that may yet be aborted, no judgement is final.
          if (begin.getStepsCount() == 0) {
            hold(request, stop, waiting, tenant, record);
          } else {
            waiting.add(request);
          }
        }
      }
    }
    for (Request request : waiting) {
      if (request.waitingFor.isPresent()) {
        request.room.ifPresent(room -> room.moveTo(budgets.blocked()));
      }
    }
    if (begin.getStepsCount() > 0) {
      record.setBegin(begin);
    }
  }

  private void hold(
      Request request,
      Admission.Stop stop,
      List<Request> waiting,
      Tenant tenant,
      TenantRecord.Builder record) {
    Obstacle obstacle = stop.obstacle();
    if (obstacle.passing()) {
      around.out().count(Counters.Name.COMMITS_HELD_BACK, request.waitingFor.isEmpty() ? 1 : 0);
      request.waitingFor = Optional.of(obstacle.refusal());
      request.waitingForSwitches = stop.unreachable();
      waiting.add(request);
      if (stop.unreachable().isEmpty()) {
        // Judging costs as much as the change is large, so a long wait is looked at less often.
        long waitedMs = around.nowMs() - request.arrivedMs();
        timer.reached(
            around.nowMs() + Math.clamp(waitedMs / 16, LEAST_ROOM_POLL_MS, MOST_ROOM_POLL_MS));
      }
    } else if (request.call().getMalformed().isEmpty()
        && waiting.stream().anyMatch(request::interferesWith)) {
      // What is missing may be just what an earlier request is waiting to bring.
      request.waitingFor = Optional.of(obstacle.refusal());
      waiting.add(request);
    } else if (!request.call().getMalformed().isEmpty() || isFresh(request)) {
      refuse(record, tenant, request.id(), obstacle.refusal());
    }
  }

  /** Whether the ledger has been read since the request arrived. If not, it will be. */
  boolean isFresh(Request request) {
    if (!request.readAsked) {
      request.readAsked = true;
      around
          .replica()
          .afterRead(
              () -> {
                request.fresh = true;
                onNews.run();
              });
    }
    return request.fresh;
  }

  /**
   * A change that interferes with a waiting one keeps its place for half of its time, as its author
   * probably meant that order; but not one that takes the tenant off the switch being waited for.
   */
  private boolean mayOvertake(Request request, Admission.Go go, List<Request> waiting) {
    return waiting.stream().noneMatch(request::interferesWith)
        || waiting.stream()
            .flatMap(other -> other.waitingForSwitches.stream())
            .anyMatch(go.edits().difference().edits()::containsKey)
        || timer.reached((request.arrivedMs() + request.deadlineMs()) / 2);
  }

  private Step.Builder stepOf(Request request, Draft.Edits edits) {
    Call call = request.call();
    around.out().emit(new Effect.Timed(Effect.Phase.QUEUE, around.nowMs() - request.arrivedMs()));
    return Step.newBuilder()
        .setRequestId(request.id())
        .setFingerprint(call.getFingerprint())
        .setTokenKey(call.getTokenKey())
        .setDeadlineMs(around.replica().clocks().toAgreedMs(request.deadlineMs()))
        .setDifference(edits.packed())
        .setProvenance(call.getProvenance().toBuilder().setSource(edits.source()))
        .setConfirmWithinMs(call.getConfirmWithinMs());
  }
}
