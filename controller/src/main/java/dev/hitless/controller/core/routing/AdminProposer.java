package dev.hitless.controller.core.routing;

import static dev.hitless.controller.core.switches.SwitchState.Consequence.AWAITS_SURVEY;
import static dev.hitless.controller.core.switches.SwitchState.Consequence.CONFIRMS_NOTHING;

import com.google.common.collect.Maps;
import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.cluster.PeerMessenger;
import dev.hitless.controller.core.event.CallAnswers;
import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.isolation.Isolator;
import dev.hitless.controller.core.isolation.StatedEvictions;
import dev.hitless.controller.core.restore.RestorePlanner;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.controller.core.switches.SurveyScheduler;
import dev.hitless.controller.core.switches.SwitchState;
import dev.hitless.ledger.state.Applied;
import dev.hitless.ledger.state.Blocker;
import dev.hitless.ledger.state.ClosedLinks;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.Feature;
import dev.hitless.protocol.LinkFaults;
import dev.hitless.wire.api.LinkStatus;
import dev.hitless.wire.ledger.AcceptLedger;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.ClosedPorts;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.SwitchesReady;
import dev.hitless.wire.peer.Answer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records administrators' changes, one at a time. It also records that new, rewired and evicted
 * switches have been heard from.
 */
public final class AdminProposer {
  public static final long TIMEOUT_MS = 10_000;

  private static final int MAX_QUEUED = 100;
  private static final long RESURVEY_MS = 200;

  /** BFD also gives up on a switch that stalls for a moment, and is back by then. */
  private static final long BFD_FLAP_MS = 3_000;

  private static final long BETWEEN_WAY_LOOKS_MS = 100;

  private record Queued(CallId id, AdminRecord change, long takenMs, long deadlineMs) {
    /** When it is answered as undecided. */
    long endMs() {
      return deadlineMs + 1;
    }
  }

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final Isolator isolator;
  private final Outbox out;
  private final CoreSettings coreSettings;
  private final Deque<Queued> queue = new ArrayDeque<>();

  /** With the revision of the survey that each has answered. */
  private final SortedMap<SwitchId, Long> heard = new TreeMap<>();

  private final RecentDigests recent;
  private final BlankReturns blankReturns;
  private final FabricEditDelay editDelay;
  private LedgerReplica.@Nullable Proposal proposal;
  private long nextSurveyMs;
  private long nextWayLookMs;
  private boolean startedByForce;

  public AdminProposer(
      LedgerReplica replica,
      AgentSessions sessions,
      Isolator isolator,
      PeerMessenger peerMessenger,
      Outbox out,
      CoreSettings coreSettings) {
    this.replica = replica;
    this.sessions = sessions;
    this.isolator = isolator;
    this.out = out;
    this.coreSettings = coreSettings;
    recent = new RecentDigests(replica, out);
    blankReturns = new BlankReturns(replica, sessions, isolator);
    editDelay = new FabricEditDelay(replica, peerMessenger, out);
  }

  public void take(CallId id, AdminRecord change, long deadlineMs) {
    if (queue.size() >= MAX_QUEUED) {
      reply(id, CallAnswers.undecided("too many administrative changes are under way"));
    } else if (change.hasEvict()
        && replica.ledger().fabric().switches().stream()
            .anyMatch(
                each ->
                    each.id().value().equals(change.getEvict())
                        && isHeard(each.id())
                        && !isPinned(each.id())
                        && !canBeCutOff(each.id()))) {
      reply(
          id,
          CallAnswers.refused(
              Blocker.lasting(
                      Refusal.Reason.CONFLICT,
                      change.getEvict()
                          + " is reachable and pins no version. Only a switch that is silent or behind can be evicted")
                  .refusal()));
    } else {
      queue.add(
          new Queued(id, change, out.nowMs(), Math.min(deadlineMs, out.nowMs() + TIMEOUT_MS)));
    }
  }

  /** A distrusted switch may hold rules from an earlier life, and isn't ready while it does. */
  public void onFindings(SurveyScheduler.Findings findings) {
    Ledger ledger = replica.ledger();
    SwitchId id = findings.switchId();
    blankReturns.onFindings(findings);
    if (isRefilling(id) && recent.include(findings)) {
      blankReturns.onRefilled(id);
    }
    if (!ledger.surveyRevisions().isCurrent(id, findings.revision()) || !isAwaited(id)) {
      return;
    }
    // Its rows may be the ledger's, and would yet serve the packets of a lost version.
    if (ledger.distrusts(id) && ledger.quarantines().shutOut().contains(id)) {
      return;
    }
    boolean reconciled = recent.include(findings);
    // Records pass reports, so its last answer may be read after the record that says it has gone.
    if (isolator.holdsOut(id) || findings.beforeReboot()) {
      return;
    } else if (reconciled && ledger.mayHaveMissedCommits(id)) {
      isolator.onReconciled(id);
      return;
    }
    // A switch may answer surveys and yet take no write. Its eviction lasts until it has caught up.
    if ((!ledger.distrusts(id) || reconciled)
        && (ledger.isUnready(id) || reconciled || !isPinned(id))) {
      heard.put(id, findings.revision());
    }
  }

  /**
   * An eviction after an unproven start closes the switch's links, so a slip would cost packets.
   */
  private boolean isHeard(SwitchId id) {
    return replica.ledger().quarantines().isUnproven() ? sessions.isOpen(id) : sessions.reaches(id);
  }

  private boolean isAwaited(SwitchId id) {
    SwitchState state = sessions.stateOf(id);
    return state.has(AWAITS_SURVEY) && !state.has(CONFIRMS_NOTHING);
  }

  private boolean isRefilling(SwitchId id) {
    return replica.ledger().isolations().stageOf(id) == Isolation.Stage.REFILLING;
  }

  public void onAdvanced(TenantId tenant) {
    recent.onAdvanced(tenant);
  }

  private boolean isPinned(SwitchId id) {
    return replica.ledger().unfinishedTenants().stream()
        .anyMatch(tenant -> tenant.pins().containsKey(id));
  }

  private boolean canBeCutOff(SwitchId id) {
    return replica.ledger().isInTheWay(id);
  }

  public void onStartedByForce() {
    startedByForce = true;
  }

  /** Whether a forced start's hold is yet to be recorded. */
  public boolean owesHold() {
    return startedByForce;
  }

  public void flush() {
    Queued first = queue.peek();
    if (first != null && out.nowMs() >= first.endMs()) {
      abandon();
      reply(queue.remove().id(), CallAnswers.undecided("the ledger did not answer in time"));
    } else if (proposal == null && startedByForce) {
      propose(
          AdminRecord.newBuilder().setHold(Hold.Cause.FORCED_START),
          applied -> startedByForce = applied instanceof Applied.Stale);
    } else if (proposal == null && replica.hasJoined()) {
      proposeNext(first == null || replica.mustYield(first.change().getKindCase()) ? null : first);
    }
    if (out.nowMs() >= nextSurveyMs) {
      nextSurveyMs = out.nowMs() + RESURVEY_MS;
      recent.keepOnly(id -> (isAwaited(id) || isRefilling(id)) && sessions.reaches(id));
      Ledger ledger = replica.ledger();
      if (proposal == null && queue.isEmpty() && replica.hasJoined() && replica.owns(0)) {
        StatedEvictions.outdatedNote(ledger).ifPresent(removal -> propose(removal, _ -> {}));
      }
      Stream.of(ledger.unready(), ledger.evicted(), ledger.isolatedSwitches().closing())
          .flatMap(Set::stream)
          .filter(id -> sessions.isOpen(id) && isAwaited(id))
          .forEach(sessions::surveyAgain);
      ledger.isolations().inStage(Isolation.Stage.REFILLING).forEach(sessions::surveyAgain);
    }
  }

  private void proposeNext(@Nullable Queued first) {
    if (first != null && first.change().hasAcceptLedger()) {
      accept(first);
    } else if (first != null
        && first.change().hasHold()
        && replica.ledger().quarantines().isRestoring()) {
      refuseFirst(
          "a restore is under way, which a hold can't stop. Hold the cluster once it has finished: hitless cluster status");
    } else if (first != null && first.change().hasIsolate()) {
      isolate(first);
    } else if (first != null && first.change().hasRelease()) {
      acceptance()
          .objectionTo(first.change().getRelease())
          .ifPresentOrElse(this::refuseFirst, () -> propose(first));
    } else if (first != null && !first.change().getSetting().getMakerKey().isEmpty()) {
      makeToken(first);
    } else if (first != null && !awaitsCollection(first)) {
      propose(first);
    } else if ((!heard.isEmpty() || blankReturns.hasNews())
        && !replica.mustYield(AdminRecord.KindCase.SWITCHES_READY)) {
      proposeReady();
    }
  }

  /** The record is fenced, so no switch's revision can rise between this look and its effect. */
  private void proposeReady() {
    Ledger ledger = replica.ledger();
    var ready = SwitchesReady.newBuilder().setSurveyRevision(ledger.surveyRevision());
    heard.forEach(
        (id, revision) -> {
          if (ledger.surveyRevisions().isCurrent(id, revision)) {
            ready.addSwitches(id.value());
          }
        });
    Map<SwitchId, Long> proposed = Map.copyOf(heard);
    heard.clear();
    if (blankReturns.addTo(ready) || ready.getSwitchesCount() > 0) {
      propose(
          AdminRecord.newBuilder().setSwitchesReady(ready),
          applied -> {
            if (applied instanceof Applied.Stale) {
              // Another record came first. To ask again would keep an isolated switch's hosts
              // waiting.
              proposed.forEach(this::keepIfStillAwaited);
            }
          });
    }
  }

  private void keepIfStillAwaited(SwitchId id, long revision) {
    if (isAwaited(id) && sessions.reaches(id) && !isolator.holdsOut(id)) {
      heard.putIfAbsent(id, revision);
    }
  }

  /** A refusal is final, so it doesn't rest on a link that BFD may have lost only for a moment. */
  private void isolate(Queued queued) {
    long nowMs = out.nowMs();
    if (nowMs < nextWayLookMs) {
      return;
    }
    Optional<String> objection = isolator.objectionTo(queued.change().getIsolate());
    long patienceMs = Math.min(BFD_FLAP_MS, (queued.deadlineMs() - queued.takenMs()) / 2);
    if (objection.isEmpty()) {
      propose(queued);
    } else if (nowMs < queued.takenMs() + patienceMs
        && sessions.linkStates().down().containsValue(LinkStatus.State.BFD_DOWN)) {
      nextWayLookMs = nowMs + BETWEEN_WAY_LOOKS_MS;
    } else {
      refuseFirst(objection.get());
    }
  }

  /** The operator names only the switches to go on without. How far to skip is decided here. */
  private void accept(Queued queued) {
    if (!sessions.hasFreshLinks(queued.deadlineMs() - TIMEOUT_MS)) {
      return;
    }
    AcceptLedger request = queued.change().getAcceptLedger();

    List<String> without = request.getWithoutList();
    switch (acceptance().decide(without, replica.incarnation())) {
      case RestorePlanner.Skip(AcceptLedger record) ->
          proposeFor(
              queued, queued.change().toBuilder().setAcceptLedger(revoking(record, request)));
      case RestorePlanner.UnderWay _ -> reply(queue.remove().id(), CallAnswers.DONE);
      case RestorePlanner.Refuse(String why) -> refuseFirst(why);
    }
  }

  /** A second acceptance leaves alone what the first one kept. */
  private AcceptLedger revoking(AcceptLedger record, AcceptLedger request) {
    return !request.hasRevokeUnder() || replica.ledger().quarantines().isRestoring()
        ? record
        : record.toBuilder()
            .setRevokeUnder(request.getRevokeUnder())
            .addAllKeptTokens(request.getKeptTokensList())
            .build();
  }

  /** The call may have been let in before a restore that has since revoked its maker. */
  private void makeToken(Queued queued) {
    if (replica.ledger().lacksToken(queued.change().getSetting().getMakerKey())) {
      refuseFirst("the token that asked for this one has been revoked");
    } else {
      AdminRecord.Builder change = queued.change().toBuilder();
      change.getSettingBuilder().clearMakerKey();
      proposeFor(queued, change);
    }
  }

  private RestorePlanner acceptance() {
    return new RestorePlanner(
        replica.ledger(), sessions.hellos(), sessions::isUnsurveyed, coreSettings.restoreMargin());
  }

  private boolean awaitsCollection(Queued queued) {
    return queued.change().hasPutFabric()
        && editDelay.holdsBack(queued.id(), queued.change().getPutFabric());
  }

  private void refuseFirst(String why) {
    reply(
        queue.remove().id(),
        CallAnswers.refused(Blocker.lasting(Refusal.Reason.CONFLICT, why).refusal()));
  }

  /** A snapshot may hide that the record on its way has applied, so its outcome is unknown. */
  public void onRestored() {
    if (proposal != null && !queue.isEmpty()) {
      reply(
          queue.remove().id(),
          CallAnswers.undecided("this controller had fallen behind the ledger"));
    }
    abandon();
    recent.clear();
  }

  private void abandon() {
    if (proposal != null) {
      proposal.abandon();
      proposal = null;
    }
  }

  private void propose(Queued queued) {
    AdminRecord.Builder change = queued.change().toBuilder();
    if (change.hasPutFabric()) {
      change.getPutFabricBuilder().setKeepsLastPaths(true);
    }
    // The ledger checks this too, for a commit that begins meanwhile, if it is told of these links.
    Supplier<List<ClosedLinks>> unusable =
        () -> {
          List<ClosedLinks> links = unusableLinks();
          if (replica.ledger().has(Feature.RECORDED_DEAD_LINKS)) {
            links.stream().distinct().forEach(each -> addTo(change.getPutFabricBuilder(), each));
          }
          return links;
        };
    replica
        .ledger()
        .lastPathTakenBy(change.getPutFabric(), unusable)
        .or(() -> replica.ledger().usedLinkTakenBy(change.getPutFabric()))
        .ifPresentOrElse(
            obstacle -> refuseFirst(obstacle.refusal().getMessage()),
            () -> proposeFor(queued, change));
  }

  private static void addTo(PutFabric.Builder edit, ClosedLinks unusable) {
    ClosedPorts.Builder ports = edit.addUnusableBuilder();
    for (Port end : unusable.ends()) {
      ports.addPortsBuilder().setSwitch(end.switchId().value()).setPort(end.number());
    }
  }

  /**
   * Once without those that may only stall, and once without those that are about to be closed,
   * since the last path may be one of them.
   */
  private List<ClosedLinks> unusableLinks() {
    SortedMap<Port, LinkStatus.State> down = sessions.linkStates().down();
    ClosedLinks closed =
        replica
            .ledger()
            .unreadyLinks()
            .and(sessions.cablingReports().unprovenPorts())
            .and(Maps.filterValues(down, state -> !LinkFaults.mayBeAStall(state)).keySet());
    List<Port> leaving =
        replica.ledger().isolations().inStage(Isolation.Stage.LEAVING).stream()
            .flatMap(id -> sessions.linkStates().linksOf(id).stream())
            .toList();
    ClosedLinks notWorking = closed.and(down.keySet());
    return List.of(closed, notWorking, notWorking.and(leaving));
  }

  private void proposeFor(Queued queued, AdminRecord.Builder change) {
    propose(change, queued.endMs(), applied -> onApplied(queued, applied));
  }

  private void propose(AdminRecord.Builder change, Consumer<Applied> then) {
    propose(change, Long.MAX_VALUE, then);
  }

  private void propose(AdminRecord.Builder change, long deadlineMs, Consumer<Applied> then) {
    proposal =
        replica.propose(
            LedgerRecord.newBuilder()
                .setAdmin(change.setReadRevision(replica.ledger().adminRevision())),
            deadlineMs,
            applied -> {
              proposal = null;
              then.accept(applied);
            });
  }

  private void onApplied(Queued queued, Applied applied) {
    if (applied instanceof Applied.Administered(Optional<Refusal> refusal)) {
      queue.remove(queued);
      reply(queued.id(), refusal.map(CallAnswers::refused).orElse(CallAnswers.DONE));
    } else if (applied instanceof Applied.Noted) {
      queue.remove(queued);
      reply(queued.id(), CallAnswers.DONE);
    }
  }

  private void reply(CallId id, Answer answer) {
    out.emit(new Effect.Reply(id, answer));
  }
}
