package dev.hitless.controller.core.rollout;

import com.google.protobuf.ByteString;
import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.cluster.PeerMessenger;
import dev.hitless.controller.core.cluster.ReplyAddress;
import dev.hitless.controller.core.event.CallAnswers;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.queue.CallMemoryPool;
import dev.hitless.controller.core.queue.CallMemoryPools;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.ledger.state.Archive;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.ledger.state.Wave;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.Version;
import dev.hitless.wire.api.CommitPhase;
import dev.hitless.wire.ledger.Outcome;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import dev.hitless.wire.peer.Standing;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** The calls that wait for one tenant's commits to be decided, or to get further. */
final class CommitWaiters {
  /** For this long a new owner hears from the edges before it gives any call less than it might. */
  private static final long SETTLING_MS = 250;

  /** A call that waits this long for a committed version to get further waits for a switch. */
  private static final long BLOCKED_MS = 3_000;

  /** No call waits for a switch that has been silent for this long. */
  private static final long GIVEN_UP_MS = 10_000;

  /** A switch that was given up and has come back gets this long to catch up with a commit. */
  private static final long CATCHING_UP_MS = 500;

  private static final long OUT_OF_TOUCH_POLL_MS = 50;

  private static final class Waiter {
    final String requestId;
    final ByteString fingerprint;
    final Stage wanted;
    final Call.Kind kind;
    final String author;
    final boolean byId;
    final boolean isolatesSilent;
    final long deadlineMs;
    final CallMemoryPool.Claim room;

    /** It brought the request, whose room it shares until there is an outcome. */
    boolean first;

    /** This replica has all that was said of its request before it came. */
    boolean current;

    boolean reading;
    long decidedMs;
    Optional<Outcome> outcome;
    Optional<PhaseClock> clock = Optional.empty();

    Waiter(Call call, Optional<Outcome> outcome, long nowMs, Runnable onEvicted) {
      this.room = new CallMemoryPool.Claim(call, 0, onEvicted);
      this.decidedMs = nowMs;
      this.requestId = call.getRequestId();
      this.fingerprint = call.getFingerprint();
      this.wanted = call.getWait();
      this.kind = call.getKind();
      this.byId = call.getById();
      this.isolatesSilent = call.getIsolateSilent();
      this.author = call.getProvenance().getAuthor();
      this.deadlineMs = nowMs + Integer.toUnsignedLong(call.getTimeoutMs());
      this.outcome = outcome;
    }

    boolean isAnotherChangeThan(Outcome first) {
      return kind == Call.Kind.COMMIT
          && !fingerprint.equals(first.getFingerprint())
          && !Cancellations.isInAdvance(first);
    }
  }

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final PeerMessenger peerMessenger;
  private final Outbox out;
  private final WakeUpTimer timer;
  private final SliceWriter sliceWriter;
  private final InForceAnnouncer inForceAnnouncer;
  private final CallMemoryPools budgets;
  private final Runnable onNews;
  private final Map<ReplyAddress, Waiter> waiters = new LinkedHashMap<>();
  private final long takenOverMs;

  CommitWaiters(
      LedgerReplica replica,
      AgentSessions sessions,
      PeerMessenger peerMessenger,
      Outbox out,
      WakeUpTimer timer,
      SliceWriter sliceWriter,
      InForceAnnouncer inForceAnnouncer,
      CallMemoryPools budgets,
      Runnable onNews) {
    this.budgets = budgets;
    this.onNews = onNews;
    this.replica = replica;
    this.sessions = sessions;
    this.peerMessenger = peerMessenger;
    this.out = out;
    this.timer = timer;
    this.sliceWriter = sliceWriter;
    this.inForceAnnouncer = inForceAnnouncer;
    this.takenOverMs = out.nowMs();
  }

  int size() {
    return waiters.size();
  }

  /** The newest version that a call waits to hear is collected. */
  Version awaitedCollection() {
    int newest = 0;
    for (Waiter waiter : waiters.values()) {
      if (waiter.wanted == Stage.COLLECTED && waiter.outcome.isPresent()) {
        newest = Math.max(newest, waiter.outcome.get().getVersion());
      }
    }
    return new Version(newest);
  }

  boolean includes(ReplyAddress caller) {
    return waiters.containsKey(caller);
  }

  private Optional<PhaseClock> clockOf(String requestId) {
    return waiters.values().stream()
        .filter(waiter -> waiter.requestId.equals(requestId))
        .flatMap(waiter -> waiter.clock.stream())
        .findFirst();
  }

  /** Has the clocks of the undecided requests told which phase each is now in. */
  void time(BiConsumer<String, PhaseClock> observer) {
    for (Waiter waiter : waiters.values()) {
      if (waiter.outcome.isEmpty()) {
        waiter.clock.ifPresent(clock -> observer.accept(waiter.requestId, clock));
      }
    }
  }

  /**
   * {@code first} if this call has just put the request in the backlog. A cancellation takes no
   * room, since it is most needed when there is none.
   */
  void add(ReplyAddress caller, Call call, Optional<Outcome> outcome, boolean first) {
    var waiter = new Waiter(call, outcome, out.nowMs(), onNews);
    waiter.first = first;
    Optional<Wave> open =
        replica.ledger().tenant(new TenantId(call.getTenant())).flatMap(Tenant::open);
    waiter.current =
        waiter.kind == Call.Kind.STATUS
            || waiter.kind == Call.Kind.LOOKUP
            || (first && open.filter(wave -> wave.includes(waiter.requestId)).isEmpty());
    if (call.getTimed()) {
      waiter.clock = clockOf(waiter.requestId).or(() -> Optional.of(new PhaseClock(out.nowMs())));
    }
    if (waiters.putIfAbsent(caller, waiter) == null && !first && waiter.kind != Call.Kind.CANCEL) {
      waiter.room.moveTo(budgets.ready());
    }
  }

  /** Who asks for which undecided request ids to be cancelled. */
  Map<String, String> cancellations() {
    Map<String, String> authors = new LinkedHashMap<>();
    for (Waiter waiter : waiters.values()) {
      if (waiter.kind == Call.Kind.CANCEL && waiter.outcome.isEmpty()) {
        authors.putIfAbsent(waiter.requestId, waiter.author);
      }
    }
    return authors;
  }

  /** Moves the calls that may wait long to the budget for those. */
  void setAside(Predicate<String> isBlocked) {
    for (Waiter waiter : waiters.values()) {
      if (waiter.outcome.isPresent()
          ? timer.reached(waiter.decidedMs + BLOCKED_MS)
          : !waiter.first && waiter.kind != Call.Kind.CANCEL && isBlocked.test(waiter.requestId)) {
        waiter.room.moveTo(budgets.blocked());
      }
    }
  }

  void abandon() {
    removeIf(_ -> true);
  }

  private void removeIf(Predicate<Map.Entry<ReplyAddress, Waiter>> isDone) {
    waiters
        .entrySet()
        .removeIf(
            each -> {
              boolean done = isDone.test(each);
              if (done) {
                each.getValue().room.release();
              }
              return done;
            });
  }

  void onOutcomes(Map<String, Outcome> outcomes) {
    for (Waiter waiter : waiters.values()) {
      if (waiter.outcome.isEmpty()) {
        waiter.decidedMs = out.nowMs();
        waiter.outcome =
            Optional.ofNullable(outcomes.get(waiter.requestId))
                .filter(first -> Archive.isDecided(first) || waiter.isAnotherChangeThan(first));
      }
    }
  }

  void answerUndecided(String requestId, Answer answer) {
    removeIf(
        each -> {
          boolean waits =
              each.getValue().requestId.equals(requestId) && each.getValue().outcome.isEmpty();
          if (waits) {
            peerMessenger.answer(each.getKey(), answer);
          }
          return waits;
        });
  }

  /** A call that joined an inherited wave by its id must bring its change if that is aborted. */
  void askForLostChanges(Predicate<String> isUnderWay) {
    removeIf(
        each -> {
          Waiter waiter = each.getValue();
          boolean lost =
              waiter.byId && waiter.outcome.isEmpty() && !isUnderWay.test(waiter.requestId);
          if (lost) {
            peerMessenger.answer(each.getKey(), CallAnswers.SEND_CHANGE);
          }
          return lost;
        });
  }

  /**
   * Has the silent switches isolated that those callers wait for who have asked for that.
   *
   * @param awaitedBy gives the switches that an undecided request waits for
   */
  void isolateSilent(TenantId tenant, Function<String, List<SwitchId>> awaitedBy) {
    for (Waiter waiter : waiters.values()) {
      if (waiter.isolatesSilent) {
        waiter
            .outcome
            .map(outcome -> sliceWriter.pendingFor(new Version(outcome.getVersion())))
            .orElseGet(() -> awaitedBy.apply(waiter.requestId))
            .stream()
            .filter(id -> !sessions.isUp(id))
            .forEach(id -> sessions.wantedIsolations().add(id, tenant, waiter.deadlineMs));
      }
    }
  }

  void answer(Tenant tenant) {
    removeIf(
        each ->
            isDealtWith(tenant, each.getKey(), each.getValue())
                || isShed(each.getKey(), each.getValue()));
  }

  private boolean isShed(ReplyAddress caller, Waiter waiter) {
    if (waiter.room.isEvicted()) {
      out.count(CoreCounters.Name.CALLS_SHED);
      peerMessenger.answer(caller, CallAnswers.SHARE_FULL);
    }
    return waiter.room.isEvicted();
  }

  private boolean isDealtWith(Tenant tenant, ReplyAddress caller, Waiter waiter) {
    if (waiter.outcome.isEmpty()) {
      // The controller that took the call has told the client that the outcome is unknown.
      return timer.reached(waiter.deadlineMs + CallAnswers.PATIENCE_MS);
    }
    Outcome outcome = waiter.outcome.get();
    if (waiter.isAnotherChangeThan(outcome)) {
      peerMessenger.answer(caller, reused(outcome));
      return true;
    }
    waiter.clock.ifPresent(
        clock ->
            clock.enter(
                phaseAfter(outcome, tenant).orElse(clock.phase()),
                out.nowMs(),
                sliceWriter.lastConfirmed()));
    Optional<Answer> answer =
        outcome.hasRefusal()
            ? Optional.of(CallAnswers.refused(outcome.getRefusal()))
            : answerIfDue(tenant, waiter, new Version(outcome.getVersion()));
    answer
        .map(due -> due.toBuilder().setAuditedCallId(outcome.getCallId()).build())
        .ifPresent(due -> peerMessenger.answer(caller, timed(due, waiter)));
    return answer.isPresent() || timer.reached(waiter.deadlineMs + CallAnswers.PATIENCE_MS);
  }

  private Optional<CommitPhase> phaseAfter(Outcome outcome, Tenant tenant) {
    return outcome.hasRefusal()
        ? Optional.empty()
        : Optional.of(
            inForceAnnouncer.inForce(tenant).value() < outcome.getVersion()
                ? CommitPhase.FLIPPING
                : CommitPhase.COLLECTING);
  }

  private Answer timed(Answer answer, Waiter waiter) {
    return waiter
        .clock
        .map(clock -> clock.read().setOwner(replica.self().value()))
        .map(spent -> answer.toBuilder().setTimeSpent(spent).build())
        .orElse(answer);
  }

  private static Answer reused(Outcome first) {
    String fate =
        switch (first.getKindCase()) {
          case VERSION -> "made version " + first.getVersion();
          case REFUSAL -> "was refused (" + first.getRefusal().getReason() + ")";
          case KIND_NOT_SET -> "has no outcome yet";
        };
    return CallAnswers.refused(
        Refusal.newBuilder()
            .setReason(Refusal.Reason.REQUEST_ID_REUSED)
            .setMessage(
                "this requestId belongs to another change, which "
                    + fate
                    + ". This request has changed nothing. Send it under a new requestId")
            .build());
  }

  private Optional<Answer> answerIfDue(Tenant tenant, Waiter waiter, Version version) {
    Version inForce = inForceAnnouncer.inForce(tenant);
    boolean inDoubt = inForce.isBefore(inForceAnnouncer.inherited().min(version));
    boolean mayTakeBack =
        waiter.kind == Call.Kind.STATUS
            || (waiter.kind == Call.Kind.LOOKUP && !inForceAnnouncer.inherited().isBefore(version));
    if (inDoubt && mayTakeBack) {
      return timer.reached(waiter.deadlineMs + CallAnswers.PATIENCE_MS * 3 / 4)
          ? Optional.of(doubt(tenant))
          : Optional.empty();
    }
    // No commit's latency depends on COLLECTED, so it is recorded first, and a successor knows it.
    Stage stage =
        inForce.isBefore(version)
            ? Stage.COMMITTED
            : tenant.collected().isBefore(version) ? Stage.IN_FORCE : Stage.COLLECTED;
    boolean settling =
        inDoubt && waiter.kind != Call.Kind.CANCEL && !timer.reached(takenOverMs + SETTLING_MS);
    boolean enough = stage.getNumber() >= waiter.wanted.getNumber() && !settling;
    boolean due = enough || timer.reached(waiter.deadlineMs) || waitsInVain(waiter, version);
    return due && (stage == Stage.COLLECTED || isCurrent(waiter))
        ? Optional.of(withIsolations(standing(tenant, version, stage, inForce), waiter))
        : Optional.empty();
  }

  /** An owner that has been replaced unawares might say less than its successor has. */
  private boolean isCurrent(Waiter waiter) {
    if (!waiter.current && !waiter.reading) {
      if (replica.isInTouch()) {
        waiter.reading = true;
        replica.afterRead(
            () -> {
              waiter.current = true;
              onNews.run();
            });
      } else {
        timer.reached(out.nowMs() + OUT_OF_TOUCH_POLL_MS);
      }
    }
    return waiter.current;
  }

  private Answer doubt(Tenant tenant) {
    List<SwitchId> silent = sliceWriter.pendingFor(inForceAnnouncer.inherited());
    var answer =
        CallAnswers.undecided(
            ("whether version %s of %s is in force is unknown until %s answers or"
                    + " leaves the fabric. Commits go on, and policyOnly reads the policy")
                .formatted(inForceAnnouncer.inherited(), tenant.id(), Admission.named(silent)))
            .toBuilder();
    silent.forEach(edge -> answer.getUndecidedBuilder().addPendingSwitches(edge.value()));
    return answer.build();
  }

  /** Whether the version lacks only switches that nobody should wait for. */
  private boolean waitsInVain(Waiter waiter, Version version) {
    if (!sliceWriter.edgesBefore(version).allMatch(id -> isGivenUp(id, waiter))) {
      return false;
    }
    List<SwitchId> pending = sliceWriter.pendingFor(version);
    return !pending.isEmpty()
        && pending.stream().allMatch(id -> isGivenUp(id, waiter))
        && (sliceWriter.isSureOfPaths() || replica.ledger().evicted().containsAll(pending));
  }

  private boolean isSealedOff(SwitchId id) {
    return replica.ledger().isolatedSwitches().isSealedOff(id, replica.ledger().fabric());
  }

  private Answer withIsolations(Answer answer, Waiter waiter) {
    if (!waiter.isolatesSilent) {
      return answer;
    }
    Answer.Builder told = answer.toBuilder();
    Ledger ledger = replica.ledger();
    Predicate<SwitchId> hasHosts = id -> ledger.use(id).attachments() > 0;
    answer.getCommitted().getPendingSwitchesList().stream()
        .filter(
            id ->
                ledger.isolatedSwitches().reachesNone(new SwitchId(id), hasHosts, ledger.fabric()))
        .forEach(id -> told.getCommittedBuilder().addIsolatedSwitches(id));
    return told.build();
  }

  private boolean isGivenUp(SwitchId id, Waiter waiter) {
    Ledger ledger = replica.ledger();
    if (waiter.isolatesSilent && !isSealedOff(id)) {
      return false;
    } else if (ledger.evicted().contains(id) || ledger.isolatedSwitches().contains(id)) {
      return !sessions.reaches(id) || timer.reached(waiter.decidedMs + CATCHING_UP_MS);
    }
    return !sessions.reaches(id)
        && timer.reached(
            out.nowMs() + sessions.switchDowntimes().msUntilSilentFor(id, GIVEN_UP_MS));
  }

  private Answer standing(Tenant tenant, Version version, Stage stage, Version inForce) {
    List<SwitchId> pending = stage == Stage.COMMITTED ? sliceWriter.pendingFor(version) : List.of();
    Standing.Builder standing =
        standing(replica.ledger(), tenant, version, stage, inForce, pending);
    standing.setInForceElsewhere(!pending.isEmpty() && sliceWriter.isSureOfPaths());
    return Answer.newBuilder().setCommitted(standing).build();
  }

  /** For a call that awaits that outcome, if the ledger shows that it can get no further. */
  static Optional<Answer> answerIfCollected(Ledger ledger, Tenant tenant, Outcome outcome) {
    var version = new Version(outcome.getVersion());
    if (!outcome.hasVersion() || tenant.collected().min(tenant.announced()).isBefore(version)) {
      return Optional.empty();
    }
    Standing.Builder standing =
        standing(ledger, tenant, version, Stage.COLLECTED, tenant.announced(), List.of());
    return Optional.of(
        Answer.newBuilder().setCommitted(standing).setAuditedCallId(outcome.getCallId()).build());
  }

  private static Standing.Builder standing(
      Ledger ledger,
      Tenant tenant,
      Version version,
      Stage stage,
      Version inForce,
      List<SwitchId> pending) {
    var standing =
        Standing.newBuilder()
            .setVersion(version.value())
            .setStage(stage)
            .setTenantNumber(tenant.number().value())
            .setInForceVersion(inForce.value());
    if (version.equals(tenant.version())) {
      standing.setVersionTag(ledger.tagOf(tenant.id(), tenant.committed()));
    }
    pending.forEach(edge -> standing.addPendingSwitches(edge.value()));
    standing.setEdgeCount(
        Math.max(tenant.committed().edgeCount(), standing.getPendingSwitchesCount()));
    return standing;
  }
}
