package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.cluster.PeerMessenger;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.ledger.state.Blocker;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.ledger.state.Wave;
import dev.hitless.network.source.Growth;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.WorkBudget;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.ledger.Begin;
import dev.hitless.wire.ledger.Step;
import dev.hitless.wire.peer.Call;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Makes a wave from those of a tenant's requests that can go now, and holds or refuses the rest.
 */
final class WavePlanner {
  private static final int MAX_STEPS = 256;

  /** A tenant with many commits has few waves a second, so each must take more than one budget. */
  private static final int STEPS_PER_BUDGET = 16;

  private static final int MAX_SHARED_BYTES = 4 << 20;
  private static final long MIN_ROOM_POLL_MS = 10;
  private static final long MAX_ROOM_POLL_MS = 100;

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final Outbox out;
  private final CoreSettings coreSettings;
  private final WakeUpTimer timer;
  private final SliceWriter sliceWriter;
  private final Endings endings;
  private final Admission admission;
  private final LivenessCheck liveness;
  private final CapacityRequester capacityRequester;
  private final CapacityHolds holds;
  private final RemovalInquiries inquiries;
  private final ConfirmTimer confirmTimer;
  private final Runnable onNews;

  WavePlanner(
      LedgerReplica replica,
      AgentSessions sessions,
      PeerMessenger peerMessenger,
      Outbox out,
      CoreSettings coreSettings,
      WakeUpTimer timer,
      SliceWriter sliceWriter,
      Endings endings,
      CapacityHolds holds,
      RemovalInquiries inquiries,
      ConfirmTimer confirmTimer,
      Runnable onNews) {
    this.replica = replica;
    this.sessions = sessions;
    this.out = out;
    this.coreSettings = coreSettings;
    this.timer = timer;
    this.sliceWriter = sliceWriter;
    this.endings = endings;
    this.onNews = onNews;
    this.holds = holds;
    this.inquiries = inquiries;
    this.confirmTimer = confirmTimer;
    admission = new Admission(replica, sessions, coreSettings);
    liveness = new LivenessCheck(replica, sessions, out, timer, onNews);
    capacityRequester = new CapacityRequester(replica, sessions, peerMessenger, out, coreSettings);
  }

  /** The wave, if any request can go, and the requests that have to wait. */
  record Plan(Optional<Begin> wave, List<PendingCommit> waiting) {}

  /**
   * Any wave but one of machines ends a confirm window. So the requests that came before the
   * unconfirmed commit go only in a wave that also has a later one.
   */
  Plan plan(Collection<PendingCommit> requests, Tenant tenant) {
    Map<Boolean, List<PendingCommit>> byAge =
        requests.stream().collect(Collectors.partitioningBy(each -> each.isOvertakenIn(tenant)));
    List<PendingCommit> overtaken = byAge.getOrDefault(true, List.of());
    List<PendingCommit> later =
        byAge.getOrDefault(false, List.of()).stream().filter(each -> !each.keepsWindow()).toList();
    if (overtaken.isEmpty() || confirmTimer.isOver(tenant)) {
      return planInOrder(requests, tenant);
    }
    if (!later.stream().allMatch(PendingCommit::isBlocked)) {
      overtaken.stream()
          .filter(each -> each.waitsFor() instanceof Wait.Rollback)
          .forEach(each -> each.await(Wait.TURN));
    }
    Plan plan = planInOrder(requests, tenant);
    while (plan.wave()
            .filter(wave -> !wave.getStepsList().stream().allMatch(Step::getKeepsWindow))
            .isPresent()
        && later.stream().noneMatch(WavePlanner::isBeginning)) {
      var wait = new Wait.Rollback(ConfirmTimer.whyOvertakenWait(tenant));
      overtaken.stream().filter(each -> !each.isBlocked()).forEach(each -> each.await(wait));
      plan = planInOrder(requests, tenant);
    }
    return plan;
  }

  private static boolean isBeginning(PendingCommit pendingCommit) {
    return pendingCommit.waitsFor() instanceof Wait.Begin;
  }

  /** A new owner gets the requests in any order, so what the present window says still counts. */
  private static SortedSet<Long> overtakenBy(
      String requestId, Collection<PendingCommit> requests, Tenant tenant) {
    var ids = new TreeSet<Long>();
    boolean earlier = true;
    for (PendingCommit other : requests) {
      earlier &= !other.id().equals(requestId);
      if (!isBeginning(other) && !other.isAutomatic() && (earlier || other.isOvertakenIn(tenant))) {
        ids.add(Rollback.hashOf(other.id()));
      }
    }
    return ids;
  }

  /** Only a wave's last step opens a window. */
  private void noteOvertaken(Step.Builder last, Collection<PendingCommit> requests, Tenant tenant) {
    if (last.getConfirmWithinMs() != 0) {
      last.addAllOvertaken(overtakenBy(last.getRequestId(), requests, tenant));
    }
  }

  private Plan planInOrder(Collection<PendingCommit> requests, Tenant tenant) {
    var begin = Begin.newBuilder().setReadFabricRevision(replica.ledger().fabricRevision());
    var waiting = new ArrayList<PendingCommit>();
    Policy policy = tenant.committed();
    long bytes = 0;
    boolean shared = true;
    boolean repeated = false;
    var budget = new WorkBudget(coreSettings.inlineSteps());
    var standing = new StandingWaits(replica, sessions, tenant);
    for (PendingCommit pendingCommit : requests) {
      if (!shared || begin.getStepsCount() == MAX_STEPS || bytes > MAX_SHARED_BYTES) {
        break;
      } else if (endings.isEnding(pendingCommit)) {
        continue;
      } else if (pendingCommit.waitsFor() instanceof Wait.Rollback
          || standing.stands(pendingCommit)
          || isStillHeld(pendingCommit, tenant)
          || isStillBehind(pendingCommit, tenant, waiting)) {
        waiting.add(pendingCommit);
        continue;
      } else if (begin.getStepsCount() > 0
          && (pendingCommit.wasUndone() != repeated
              || !mayJoin(pendingCommit, begin, policy, tenant))) {
        break;
      }

      out.count(CoreCounters.Name.COMMITS_JUDGED);
      Admission.Judgement judgement = admission.judge(pendingCommit, tenant, policy, budget);
      if (judgement instanceof Admission.Pending) {
        // Whatever passed it would change the policy that it is being checked against.
        break;
      } else if (begin.getStepsCount() > 0 && lacksWayBack(judgement, pendingCommit, tenant)) {
        break;
      } else if (overfillsRecord(judgement, bytes)) {
        break;
      }
      Optional<Wait> declined = whyDeclined(judgement, pendingCommit, tenant);
      if (declined.isPresent()) {
        pendingCommit.await(declined.get());
        waiting.add(pendingCommit);
        continue;
      }
      switch (liveness.review(judgement, pendingCommit, tenant)) {
        case Admission.Pending _ -> {}
        case Admission.Unheard(List<SwitchId> switches) -> {
          pendingCommit.await(new Wait.Echoes(switches));
          waiting.add(pendingCommit);
        }
        case Admission.Go _ when pendingCommit.setback().isPresent() && begin.getStepsCount() > 0 ->
            waiting.add(pendingCommit);
        case Admission.Go go when mayOvertake(pendingCommit, tenant, waiting) -> {
          pendingCommit.await(Wait.BEGIN);
          int skipped = go.edits().result().version().value() - policy.version().value() - 1;
          Step step = stepOf(pendingCommit, tenant, go.edits()).setSkipped(skipped).build();
          begin.addSteps(step);
          if (begin.getStepsCount() % STEPS_PER_BUDGET == 0) {
            budget = new WorkBudget(coreSettings.inlineSteps());
          }
          bytes += step.getSerializedSize();
          policy = go.edits().result();
          shared = pendingCommit.setback().isEmpty() && !Rollback.isReserved(pendingCommit.id());
          repeated = pendingCommit.wasUndone();
          out.count(CoreCounters.Name.COMMITS_OVERTAKING, waiting.isEmpty() ? 0 : 1);
        }
        case Admission.Go _ -> {
          pendingCommit.await(Wait.ORDER);
          waiting.add(pendingCommit);
        }
        case Admission.Stop stop when stop.obstacle().passing() -> {
          out.count(CoreCounters.Name.COMMITS_HELD_BACK, pendingCommit.isBlocked() ? 0 : 1);
          pendingCommit.await(waitFor(stop, pendingCommit, standing));
          standing.add(pendingCommit);
          waiting.add(pendingCommit);
        }
        // Against a wave that may yet be aborted, no judgement is final.
        case Admission.Stop _ when begin.getStepsCount() > 0 -> waiting.add(pendingCommit);
        case Admission.Stop stop -> refuse(pendingCommit, stop.obstacle(), waiting, tenant);
      }
    }
    if (begin.getStepsCount() > 0) {
      noteOvertaken(begin.getStepsBuilderList().getLast(), requests, tenant);
      passRoomOn(requests);
    }
    askForRoom(standing.shortOfRoom(), tenant);
    return new Plan(
        begin.getStepsCount() > 0 ? Optional.of(begin.build()) : Optional.empty(), waiting);
  }

  /** Any commit would end the rollback that is due, so only a confirmation goes before it. */
  void followWindow(PendingCommit pendingCommit, Tenant tenant) {
    boolean overtaken = pendingCommit.isOvertakenIn(tenant);
    if (overtaken && !confirmTimer.isOver(tenant)) {
      return;
    }
    boolean waits =
        !pendingCommit.isAutomatic()
            && confirmTimer.isOver(tenant)
            && pendingCommit.call().getMalformed().isEmpty()
            && (overtaken || !Admission.isConfirmation(pendingCommit.call(), tenant))
            && !cannotBeConfirmed(tenant);
    if (waits != (pendingCommit.waitsFor() instanceof Wait.Rollback)) {
      pendingCommit.await(
          waits ? new Wait.Rollback(ConfirmTimer.whyOthersWait(tenant)) : Wait.TURN);
    }
  }

  /**
   * Whether a silent switch stops even an empty commit (rule 2). Only one that takes the tenant off
   * that switch can begin then, and it has no other way to.
   */
  private boolean cannotBeConfirmed(Tenant tenant) {
    if (tenant.open().isPresent() || tenant.leftovers().isEmpty()) {
      return false;
    }
    Ledger ledger = replica.ledger();
    Policy confirmed = tenant.committed().renewedAs(ledger.versionAfter(tenant.version()));
    return !ledger.neededFor(tenant, confirmed, List.of()).awaited(sessions::isAbsent).stream()
        .allMatch(sessions::isUp);
  }

  /** No wait can help it, and the wave that it is behind may outlast it. */
  void refuseIfOutdated(PendingCommit pendingCommit, Tenant tenant) {
    Call call = pendingCommit.call();
    if (call.hasBaseVersion()
        && call.getBaseVersion() < tenant.version().value()
        && (pendingCommit.waitsFor() instanceof Wait.Rollback
            || (tenant.open().isPresent() && timer.reached(pendingCommit.halfTimeMs())))) {
      admission
          .obstacleToCall(call, tenant, tenant.committed())
          .ifPresent(obstacle -> refuse(pendingCommit, obstacle, new ArrayList<>(), tenant));
    }
  }

  /** It fits the next, since any change fits a record by itself. */
  private boolean overfillsRecord(Admission.Judgement judgement, long waveBytes) {
    long others = waveBytes + endings.refusalBytes();
    return others > 0
        && judgement instanceof Admission.Go(ResolvedChange.Edits edits)
        && others + edits.recordedBytes() > PackedChanges.MAX_BYTES;
  }

  private static Wait waitFor(
      Admission.Stop stop, PendingCommit pendingCommit, StandingWaits standing) {
    return stop.unreachable().isEmpty()
        ? standing.forRoom(pendingCommit, stop.obstacle().refusal())
        : new Wait.Switches(stop.unreachable(), stop.obstacle().refusal());
  }

  /** A commit behind one that has just got room stands in a line that moves. */
  private static void passRoomOn(Collection<PendingCommit> requests) {
    var begun = new ArrayList<PendingCommit>();
    for (PendingCommit pendingCommit : requests) {
      if (pendingCommit.waitsFor() instanceof Wait.Begin) {
        begun.add(pendingCommit);
      } else if (pendingCommit.waitsFor() instanceof Wait.Room room
          && room.on().stream()
              .anyMatch(id -> begun.stream().anyMatch(each -> !each.putsOn(id).isEmpty()))) {
        pendingCommit.times.onRoomWentAhead();
      }
    }
  }

  private void askForRoom(List<PendingCommit> requests, Tenant tenant) {
    if (requests.isEmpty()) {
      return;
    }
    capacityRequester.askFor(requests, tenant);
    // Judging costs as much as the change is large, so a long wait is looked at less often.
    long waitedMs = requests.stream().mapToLong(each -> each.times.forRoomMs()).min().orElseThrow();
    timer.reached(out.nowMs() + Math.clamp(waitedMs / 16, MIN_ROOM_POLL_MS, MAX_ROOM_POLL_MS));
  }

  /** Brings the wait of a commit up to date whose deadline has come, though it has no turn. */
  void lookAgain(PendingCommit pendingCommit, Tenant tenant, WorkBudget budget) {
    Wait wait = pendingCommit.waitsFor();
    var standing = new StandingWaits(replica, sessions, tenant);
    if (!(wait instanceof Wait.Room
            || wait instanceof Wait.Switches
            || wait instanceof Wait.Echoes
            || wait instanceof Wait.Earlier)
        || standing.stands(pendingCommit)) {
      return;
    }
    pendingCommit.await(
        switch (admission.judge(pendingCommit, tenant, tenant.committed(), budget)) {
          case Admission.Stop stop when stop.obstacle().passing() ->
              waitFor(stop, pendingCommit, standing);
          case Admission.Stop stop
              when wait instanceof Wait.Earlier && pendingCommit.isFresh(replica, onNews) ->
              new Wait.Earlier(stop.obstacle().refusal());
          case Admission.Pending _ when wait instanceof Wait.Earlier -> Wait.TURN;
          case Admission.Pending _ when wait.switches().stream().noneMatch(sessions::isUp) -> wait;
          default -> liveness.remainderOf(wait, tenant);
        });
  }

  /**
   * A window keeps the room and the attachments of what its commit deletes. An entry that an
   * earlier step of the same wave puts would never have had any.
   */
  private static boolean lacksWayBack(
      Admission.Judgement judgement, PendingCommit pendingCommit, Tenant tenant) {
    return pendingCommit.call().getConfirmWithinMs() != 0
        && judgement instanceof Admission.Go(ResolvedChange.Edits edits)
        && edits.difference().edits().entrySet().stream()
            .anyMatch(
                each ->
                    !each.getValue()
                        .delete()
                        .minus(tenant.committed().sliceOn(each.getKey()))
                        .isEmpty());
  }

  /**
   * The ledger judges a whole wave by one token's bounds, which a window's one confirmation may
   * pass. A step confirms the one before it.
   */
  private boolean mayJoin(PendingCommit request, Begin.Builder begin, Policy soFar, Tenant tenant) {
    Call call = request.call();
    return !Admission.isConfirmation(call, tenant)
        && (begin.getStepsList().getLast().getConfirmWithinMs() == 0
            || (request.mayConfirm(soFar.version()) && !request.keepsWindow()))
        && admission.chargedTo(call, tenant).equals(begin.getSteps(0).getChargedTo());
  }

  /**
   * A change that could begin waits out its setback, and a hold on the room that it takes. It also
   * adds nothing to a harmless leftover that takes no write, as a second abort would put that
   * switch in every commit's way (rule 2).
   */
  private Optional<Wait> whyDeclined(
      Admission.Judgement judgement, PendingCommit pendingCommit, Tenant tenant) {
    if (!(judgement instanceof Admission.Go(ResolvedChange.Edits edits))) {
      return Optional.empty();
    }
    List<SwitchId> declining =
        tenant.harmless().stream()
            .filter(sliceWriter::isDeclining)
            .filter(
                id ->
                    edits.difference().edits().get(id) instanceof Edit edit
                        && !edit.put().isEmpty())
            .toList();
    if (!declining.isEmpty()) {
      return Optional.of(new Wait.Declined(declining, sliceWriter.whyUnprepared(declining)));
    }
    return pendingCommit
        .setback()
        .filter(setback -> !timer.reached(setback.untilMs()))
        .<Wait>map(PendingCommit.Setback::declined)
        .or(() -> holdOn(pendingCommit, tenant));
  }

  /** No commit that is starved itself is held, so no two wait for each other. */
  private Optional<Wait.Held> holdOn(PendingCommit pendingCommit, Tenant tenant) {
    return holds
        .holdOn(pendingCommit, timer)
        .filter(_ -> !capacityRequester.isStarved(pendingCommit))
        .filter(_ -> leavesTimeToConfirm(pendingCommit, tenant));
  }

  /** A commit that has come in time must not miss its tenant's window for another's sake. */
  private boolean leavesTimeToConfirm(PendingCommit pendingCommit, Tenant tenant) {
    if (pendingCommit.isOvertakenIn(tenant) || pendingCommit.keepsWindow()) {
      // It confirms nothing, so a longer window would only put off the rollback.
      return true;
    } else if (confirmTimer.endsWithin(tenant, CapacityHolds.WINDOW_MARGIN_MS)) {
      confirmTimer.extendOnce(tenant, holds.lengthMs() + CapacityHolds.WINDOW_MARGIN_MS);
    }
    return !confirmTimer.endsWithin(tenant, CapacityHolds.WINDOW_MARGIN_MS)
        && !(confirmTimer.isExtended() && timer.reached(pendingCommit.halfTimeMs()));
  }

  private boolean isStillHeld(PendingCommit pendingCommit, Tenant tenant) {
    return pendingCommit.waitsFor() instanceof Wait.Held
        && holdOn(pendingCommit, tenant).isPresent();
  }

  /** The wave's own room and leftovers may be all that it has to wait for. */
  boolean couldBeginInPlaceOf(
      Wave wave, PendingCommit pendingCommit, Tenant tenant, WorkBudget budget) {
    return switch (admission.judge(pendingCommit, tenant, tenant.committed(), budget)) {
      case Admission.Go _ -> true;
      case Admission.Stop(Blocker obstacle, List<SwitchId> unreachable) ->
          obstacle.passing() && wave.touched().containsAll(unreachable);
      case Admission.Pending _, Admission.Unheard _ -> false;
    };
  }

  private void refuse(
      PendingCommit pendingCommit, Blocker obstacle, List<PendingCommit> waiting, Tenant tenant) {
    Call call = pendingCommit.call();
    boolean isMalformed = !call.getMalformed().isEmpty();
    boolean isCertain = isMalformed || pendingCommit.isFresh(replica, onNews);
    boolean mayFollowOthers =
        !call.hasBaseVersion() || call.getBaseVersion() > tenant.version().value();
    if (!isMalformed && mayFollowOthers && followsAny(pendingCommit, waiting, tenant)) {
      // What is missing may be just what an earlier request is waiting to bring.
      pendingCommit.await(new Wait.Earlier(obstacle.refusal()));
      waiting.add(pendingCommit);
      return;
    }
    RemovalInquiries.Word word =
        inquiries.inquire(pendingCommit, tenant, obstacle.refusal(), timer, onNews);
    if (word == RemovalInquiries.Word.REMOVAL_EXPECTED) {
      pendingCommit.await(pendingCommit.inquiry.orElseThrow().asWait());
      waiting.add(pendingCommit);
    } else if (isCertain && word == RemovalInquiries.Word.KEPT) {
      endings.refuse(
          tenant,
          pendingCommit.id(),
          call.getFingerprint(),
          call.getProvenance(),
          obstacle.refusal());
    }
  }

  /**
   * A change that interferes with a waiting one keeps its place for half of its time, as its author
   * probably meant that order; but not one that takes the tenant off the switch being waited for,
   * nor a confirmation, nor an automatic rollback, whose time has come whatever has been asked for
   * since.
   */
  private boolean mayOvertake(
      PendingCommit pendingCommit, Tenant tenant, List<PendingCommit> waiting) {
    return pendingCommit.isAutomatic()
        || Admission.isConfirmation(pendingCommit.call(), tenant)
        || !followsAny(pendingCommit, waiting, tenant)
        || waiting.stream()
            .flatMap(other -> other.waitsFor().switches().stream())
            .anyMatch(pendingCommit::changes)
        || timer.reached(pendingCommit.halfTimeMs());
  }

  /** One that an open window holds back is itself waiting for a later commit. */
  private static boolean followsAny(
      PendingCommit pendingCommit, List<PendingCommit> waiting, Tenant tenant) {
    return waiting.stream()
        .filter(pendingCommit::interferesWith)
        .anyMatch(
            other ->
                !other.isOvertakenIn(tenant)
                    || pendingCommit.isOvertakenIn(tenant)
                    || !(other.waitsFor() instanceof Wait.Rollback));
  }

  private boolean isStillBehind(
      PendingCommit pendingCommit, Tenant tenant, List<PendingCommit> waiting) {
    return (pendingCommit.waitsFor() instanceof Wait.Order
            || pendingCommit.waitsFor() instanceof Wait.Earlier)
        && pendingCommit
            .edits()
            .filter(edits -> edits.basis().policy() == tenant.committed())
            .isPresent()
        && !mayOvertake(pendingCommit, tenant, waiting);
  }

  private Step.Builder stepOf(
      PendingCommit pendingCommit, Tenant tenant, ResolvedChange.Edits edits) {
    Call call = pendingCommit.call();
    out.emit(new Effect.Timed(Effect.Phase.QUEUE, out.nowMs() - pendingCommit.arrivedMs()));
    // The ledger knows only the usual bounds. It counts what the step takes all the same.
    boolean isRelieved = pendingCommit.changeResolver().growthOf(edits) != Growth.ANY;
    Step.Builder step = Step.newBuilder();
    edits.wayBack().flatMap(WayBack::change).ifPresent(step::setReserves);
    return step.setRequestId(pendingCommit.id())
        .setFingerprint(call.getFingerprint())
        .setTokenKey(call.getTokenKey())
        .setChargedTo(isRelieved ? "" : admission.chargedTo(call, tenant))
        .setDeadlineMs(replica.clocks().toAgreedMs(pendingCommit.deadlineMs()))
        .setDifference(edits.packed())
        .setProvenance(edits.provenance())
        .setRevives(call.getRollbackTo() != 0 && !edits.provenance().getDeletes())
        .setKeepsWindow(pendingCommit.keepsWindow())
        .setConfirmWithinMs(call.getConfirmWithinMs());
  }
}
