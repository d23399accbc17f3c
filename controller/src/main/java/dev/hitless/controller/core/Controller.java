package dev.hitless.controller.core;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.hitless.controller.core.cluster.ClusterClock;
import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.cluster.PeerMessenger;
import dev.hitless.controller.core.cluster.ReplyAddress;
import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.event.StreamId;
import dev.hitless.controller.core.guard.GuardProgress;
import dev.hitless.controller.core.health.ClusterHealth;
import dev.hitless.controller.core.health.CoreProgress;
import dev.hitless.controller.core.identity.AgentIdentityCheck;
import dev.hitless.controller.core.isolation.Isolator;
import dev.hitless.controller.core.links.LinkStates;
import dev.hitless.controller.core.links.UnusableLinks;
import dev.hitless.controller.core.ownership.ClockExchange;
import dev.hitless.controller.core.ownership.LedgerClockTicker;
import dev.hitless.controller.core.ownership.ShardBalancer;
import dev.hitless.controller.core.ownership.WarmUpPeriod;
import dev.hitless.controller.core.reconcile.Reconciler;
import dev.hitless.controller.core.restore.RestoreDriver;
import dev.hitless.controller.core.restore.RestorePlanner;
import dev.hitless.controller.core.rollout.Rollouts;
import dev.hitless.controller.core.routing.AdminProposer;
import dev.hitless.controller.core.routing.RequestRouter;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.controller.core.switches.RecentMark;
import dev.hitless.controller.core.switches.SurveyScheduler;
import dev.hitless.controller.core.switches.SuspectSliceRecorder;
import dev.hitless.controller.core.switches.UnderlayQuestions;
import dev.hitless.controller.core.underlay.DrainView;
import dev.hitless.controller.core.underlay.Underlay;
import dev.hitless.controller.core.work.JobScheduler;
import dev.hitless.ledger.state.Applied;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.ledger.state.Wave;
import dev.hitless.ledger.store.Store;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.api.QueuedCommit;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Step;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One controller, without threads, clock, sockets or randomness: events go in and effects come out.
 * Confined to one thread. Times are milliseconds on a stopwatch: they never go back, and mean
 * nothing to another controller.
 */
public final class Controller {
  private final Outbox out = new Outbox();
  private final JobScheduler jobScheduler = new JobScheduler(out);
  private final LedgerReplica replica;
  private final PeerMessenger peerMessenger;
  private final AgentSessions agentSessions;
  private final RecentMark recentMark = new RecentMark();
  private final AgentIdentityCheck agentIdentityCheck;
  private final ShardBalancer shardBalancer;
  private final LedgerClockTicker ticker;
  private final ClockExchange clockExchange;
  private final RequestRouter requestRouter;
  private final AdminProposer administrator;
  private final Rollouts rollouts;
  private final Reconciler reconciler;
  private final SuspectSliceRecorder suspectSliceRecorder;
  private final RestoreDriver restorer;
  private final Underlay underlay;
  private final Isolator isolator;
  private final GuardProgress guards;
  private final UnderlayQuestions underlayQuestions;
  private final int restoreMargin;
  private final List<SurveyScheduler.Findings> findings = new ArrayList<>();
  private Epoch seenEpoch = Epoch.NONE;
  private boolean seenRestoring;
  private long batches;

  /**
   * @param incarnation tells this start of the controller from all others, so should be random
   * @param foundingKey becomes the cluster's, if this controller writes the ledger's first record
   */
  public Controller(
      ControllerId self, long incarnation, DigestKey foundingKey, CoreSettings coreSettings) {
    replica = new LedgerReplica(self, incarnation, coreSettings.retention(), out);
    peerMessenger = new PeerMessenger(replica, out);
    underlayQuestions = new UnderlayQuestions(replica, peerMessenger, out);
    agentSessions = new AgentSessions(replica, out, underlayQuestions, findings::add);
    agentIdentityCheck = new AgentIdentityCheck(replica, agentSessions, peerMessenger, out);
    shardBalancer = new ShardBalancer(replica, out, coreSettings, foundingKey);
    clockExchange = new ClockExchange(replica, agentSessions, peerMessenger, out);
    ticker = new LedgerClockTicker(replica, out);
    requestRouter = new RequestRouter(replica, agentSessions, peerMessenger, out, coreSettings);
    rollouts = new Rollouts(replica, agentSessions, peerMessenger, jobScheduler, out, coreSettings);
    reconciler = new Reconciler(replica, agentSessions, jobScheduler, out, coreSettings, rollouts);
    suspectSliceRecorder =
        new SuspectSliceRecorder(replica, agentSessions, out, reconciler::isBeingRefilled);
    underlay = new Underlay(replica, agentSessions, peerMessenger, jobScheduler, out, coreSettings);
    isolator = new Isolator(replica, agentSessions, out, underlay);
    administrator =
        new AdminProposer(replica, agentSessions, isolator, peerMessenger, out, coreSettings);
    guards = new GuardProgress(replica, agentSessions);
    restorer = new RestoreDriver(replica, agentSessions, underlay, out, coreSettings);
    restoreMargin = coreSettings.restoreMargin();
  }

  public void on(Event event, long nowMs) {
    on(event, nowMs, () -> {});
  }

  /**
   * @param beforeSums runs in the middle of a record. It may {@linkplain #flush flush}, so that a
   *     wide commit's writes needn't wait until the sums of all its switches are counted and stored
   */
  public void on(Event event, long nowMs, Runnable beforeSums) {
    out.advanceTo(nowMs);
    if (event instanceof Event.Recorded
        || event instanceof Event.LedgerRead
        || event instanceof Event.Restored) {
      agentSessions.onLedgerNews();
    }
    switch (event) {
      case Event.Restored(Store store) -> restore(store);
      case Event.Recorded(ByteString record) -> {
        onApplied(replica.beginApplying(record));
        beforeSums.run();
        ledger().finishApplying();
      }
      case Event.LedgerRead(long id) -> replica.onRead(id);
      case Event.WallClockRead(long wallMs) -> replica.clocks().onWallClock(wallMs);
      case Event.Lagged(long waitedMs) -> replica.onLagged(waitedMs);
      case Event.Judged(ClusterHealth verdict) -> {
        replica.onJudged(verdict);
        peerMessenger.followRoutes().forEach(requestRouter::onRerouted);
      }
      case Event.LeaderChanged(Optional<ControllerId> leader) -> shardBalancer.onLeader(leader);
      case Event.MembersChanged(Set<ControllerId> members, Set<ControllerId> voters) -> {
        shardBalancer.onMembers(members);
        ticker.setOnlyVoter(voters.equals(Set.of(replica.self())));
      }
      case Event.AgentSaid(StreamId stream, Report report) -> onReport(stream, report);
      case Event.AgentLost(StreamId stream) -> agentIdentityCheck.onLost(stream);
      case Event.PeerSaid(ControllerId from, PeerMessage message) -> onMessage(from, message);
      case Event.Called(CallId id, Call call, long arrivedMs) ->
          requestRouter.take(id, call, arrivedMs);
      case Event.CommitHeard(Call call) -> rollouts.heardCommits().onHeard(call);
      case Event.CommitUnread unread -> rollouts.heardCommits().onUnread(unread);
      case Event.Computed(long id, Object result) -> jobScheduler.onComputed(id, result);
      case Event.Administered(CallId id, AdminRecord change, long deadlineMs) ->
          administrator.take(id, change, deadlineMs);
      case Event.StartedByForce _ -> administrator.onStartedByForce();
      case Event.Unaudited unaudited -> replica.enterBegunCommit(unaudited.begun());
      case Event.StartedCold _ -> shardBalancer.warmUpPeriod().begin();
      case Event.WarmedUp _ -> shardBalancer.warmUpPeriod().end();
      case Event.Unvouched _ -> replica.onUnvouched();
      case Event.HandOver(CallId id, long forMs) -> shardBalancer.handOver(id, forMs);
    }
  }

  /**
   * As {@link #flush(long)}, but hands over the effects so far whenever there are some dozens. So
   * the first switches of a wide commit work while the writes for the last are being made.
   */
  public List<Effect> flush(long nowMs, Consumer<List<Effect>> early) {
    out.spillTo(early);
    List<Effect> rest = flush(nowMs);
    out.spillTo(null);
    return rest;
  }

  /** Acts on the events so far and on the time. Call it after each batch, and every 10 ms. */
  public List<Effect> flush(long nowMs) {
    out.advanceTo(nowMs);
    if (!replica.isRestored()) {
      return List.of();
    }
    batches++;
    agentSessions.roundTimes().advanceTo(out.nowMs());
    agentSessions.judgeLinks();
    agentSessions.followRestarts();
    clockExchange.flush(shardBalancer.members());
    shardBalancer.flush();
    ticker.flush();
    requestRouter.flush();
    administrator.flush();
    agentIdentityCheck.flush();
    do {
      for (var message = peerMessenger.takeLocal();
          message.isPresent();
          message = peerMessenger.takeLocal()) {
        onMessage(replica.self(), message.get());
      }
      rollouts.flush();
    } while (peerMessenger.hasLocal());
    out.spill();
    // Background work goes last, so that it is behind the commits on every stream.
    guards.flush();
    underlay.flush();
    isolator.flush();
    if (!ledger().isTooOldToCommit()) {
      restorer.flush();
    }
    reconciler.flush();
    rollouts.flush();
    agentSessions.confirmRestarts(rollouts::mayFlipAcross);
    suspectSliceRecorder.flush();
    jobScheduler.flush();
    agentSessions.flush();
    replica.flush();
    return out.drain();
  }

  private void restore(Store store) {
    rollouts.dropAll();
    replica.restore(store);
    administrator.onRestored();
    agentSessions.onRestored();
    underlay.onRestored();
    isolator.onRestored();
    restorer.stop();
    agentIdentityCheck.onRestored();
    onApplied(new Applied.Reassigned());
    // Repairs went with the rollouts, and the ledger has no trace of them.
    ledger().fabric().switches().forEach(each -> agentSessions.surveyAgain(each.id()));
  }

  private void onApplied(Applied applied) {
    recentMark.onApplied(applied);
    if (agentSessions.unprovenStartCheck().noticeStart()) {
      agentIdentityCheck.closeAllStreams();
    }
    switch (applied) {
      case Applied.Advanced advanced -> {
        rollouts.onAdvanced(advanced);
        administrator.onAdvanced(advanced.tenant());
      }
      case Applied.Reassigned _ -> {
        seenEpoch = ledger().ownership().epoch();
        seenRestoring = ledger().quarantines().isRestoring();
        agentSessions.surveyAll();
        rollouts.onOwnershipChanged();
        requestRouter.onOwnershipChanged();
      }
      case Applied.Rebound(List<SwitchId> changed) -> {
        agentSessions.onRebound(changed);
        changed.forEach(agentIdentityCheck::judgeAgain);
      }
      case Applied.Administered _ -> {
        agentIdentityCheck.onAdministered();
        agentSessions.onAdministered();
        rollouts.stirAll();
        followRestore();
      }
      case Applied.Ticked _ -> rollouts.stirAll();
      case Applied.Stale _, Applied.Noted _ -> {}
    }
  }

  /** A restore begins with a new epoch, and ends with tenants that their owners must take up. */
  private void followRestore() {
    if (seenRestoring) {
      // What they know to be in force no longer holds for a tenant that has been renewed.
      rollouts.dropAll();
    }
    if (!seenEpoch.equals(ledger().ownership().epoch())
        || seenRestoring != ledger().quarantines().isRestoring()) {
      onApplied(new Applied.Reassigned());
    }
  }

  private void onReport(StreamId stream, Report report) {
    agentIdentityCheck.onReport(stream, report);
    findings.forEach(reconciler::onFindings);
    findings.forEach(administrator::onFindings);
    findings.forEach(guards::onFindings);
    findings.forEach(found -> underlay.onSurveyed(found.switchId(), found.routesDigest()));
    findings.clear();
  }

  private void onMessage(ControllerId from, PeerMessage message) {
    var id = new CallId(message.getCallId());
    requestRouter.onHeard(from);
    switch (message.getKindCase()) {
      case OBSERVATIONS -> clockExchange.onMessage(from, message.getObservations());
      case CALL -> {
        var caller = new ReplyAddress(from, message.getIncarnation(), id);
        if (replica.clocks().canDate(caller, message.getCall())) {
          rollouts.take(caller, message.getCall());
        }
      }
      case ANSWER -> {
        if (message.getIncarnation() == replica.incarnation()) {
          requestRouter.onAnswer(id, message.getAnswer());
        }
      }
      case RELAYED -> peerMessenger.onRelayed(message.getRelayed(), this::onMessage);
      case HOLDER_QUERY, HOLDER_STATE -> agentIdentityCheck.onMessage(from, message);
      case ROOM_WANTED -> rollouts.onRoomWanted(message.getRoomWanted());
      case REMOVAL_QUERY ->
          rollouts.onRemovalQuery(
              new ReplyAddress(from, message.getIncarnation(), id), message.getRemovalQuery());
      case REMOVAL_STATE -> rollouts.onRemovalState(message);
      case DRAIN_UNDERLAY ->
          underlay.drain(
              new ReplyAddress(from, message.getIncarnation(), id), message.getDrainUnderlay());
      case UNDERLAY_DRAINED -> underlayQuestions.onAnswer(from, message);
      case HEARTBEAT, KIND_NOT_SET -> {}
    }
  }

  /** For the health lane, after each flush. */
  public CoreProgress progress() {
    return new CoreProgress(
        batches,
        shardBalancer.members(),
        replica.hasJoined(),
        shardBalancer.isLeaving(),
        warmUpStage() != WarmUpPeriod.Stage.OVER,
        replica.clocks().isWrong(),
        replica.isRestored() ? ledger().marks().newest().getPosition() : 0,
        replica.pendingRead(),
        agentSessions.upCount(),
        agentSessions.roundTimes().medianMs());
  }

  public long clockSkewMs() {
    return replica.clocks().skewMs();
  }

  public OptionalLong agreedTimeLeadMs() {
    return replica.clocks().majorityLeadMs();
  }

  /** Whether it has joined the ownership map and is in touch with the ledger. */
  public boolean isReady() {
    return replica.hasJoined() && replica.isInTouch();
  }

  /** Whether it has been fit to take shards since it started. */
  public boolean hasArrived() {
    return shardBalancer.hasArrived();
  }

  public WarmUpPeriod.Stage warmUpStage() {
    return shardBalancer.warmUpPeriod().stage();
  }

  /** As far as this replica has got; linearizable only after a read. */
  public Ledger ledger() {
    return replica.ledger();
  }

  public boolean reaches(SwitchId switchId) {
    return agentSessions.reaches(switchId);
  }

  /** Whether the cluster is held, or about to be, because the ledger may have lost records. */
  public boolean mayHaveLostRecords() {
    return ledger().quarantines().mayHaveLostRecords()
        || administrator.owesHold()
        || (agentSessions.quarantines().isHeld() && !ledger().quarantines().isHeld());
  }

  /** Whether an agent that is yet to be heard may show that it has. */
  public boolean doubtsLedger() {
    return agentSessions.doubtsLedger();
  }

  /** The switches that must be heard or evicted before the hold of an unproven start can end. */
  public List<SwitchId> switchesAwaitedByHold() {
    return agentSessions.unprovenStartCheck().awaited();
  }

  /** Whether that hold is on, and agents are still arriving. */
  public boolean holdMayEndSoon() {
    return agentSessions.unprovenStartCheck().mayEndSoon();
  }

  public boolean awaitsWitnessesOfRevocations() {
    return agentSessions.witnesses().awaitsMostAgents();
  }

  public Mark markForAgents() {
    return recentMark.in(ledger());
  }

  public boolean ownsFirstShard() {
    return replica.hasJoined() && replica.owns(0);
  }

  public ClusterClock clocks() {
    return replica.clocks();
  }

  /** The switches of the fabric that a restore would have to go on without. */
  public List<SwitchId> unheardSwitches() {
    return acceptance().unheard();
  }

  /** The format level that a switch shows the cluster had, if this ledger's is lower. */
  public OptionalInt lostLevel() {
    return acceptance().lostLevel();
  }

  /** See {@link RestorePlanner#warnings}. */
  public List<String> restoreWarnings() {
    return acceptance().warnings();
  }

  private RestorePlanner acceptance() {
    return new RestorePlanner(
        ledger(), agentSessions.hellos(), agentSessions::isUnsurveyed, restoreMargin);
  }

  /** The switches that may have seen commits which this controller's ledger started without. */
  public List<SwitchId> neverHeardSwitches() {
    return agentSessions.neverHeard();
  }

  /** The dark switches that are not isolated, because too many of their hall are already. */
  public List<SwitchId> darkBeyondLimit() {
    return isolator.beyondLimit();
  }

  /** For operators: the links that are not as the fabric says. */
  public List<String> linkAlarms() {
    return agentSessions.linkAlarms();
  }

  public GuardProgress.Snapshot guards() {
    return guards.snapshot();
  }

  public DrainView drainView() {
    UnusableLinks unusable = links().unusable();
    return DrainView.of(
        ledger(),
        underlay.deadLinks(),
        Sets.union(unusable.down().keySet(), unusable.awaitingAgents().keySet()));
  }

  public LinkStates links() {
    return agentSessions.linkStates();
  }

  /** About how many more small commits it would begin at once, as of the last flush. */
  public int roomForCommits() {
    return rollouts.roomForCommits();
  }

  /** The tenants that it owns and that have something under way. */
  public List<TenantId> activeTenants() {
    return rollouts.tenants();
  }

  /** The commits that have no outcome yet, if it owns the tenant. */
  public List<QueuedCommit> queued(TenantId tenant) {
    return rollouts.queued(tenant);
  }

  /**
   * The commits that would outlive their owner, as far as this controller knows: those that it has
   * taken from clients, and those that are begun. Some may have their outcome already.
   */
  public List<QueuedCommit> outlivingOwners() {
    var commits = new ArrayList<QueuedCommit>();
    requestRouter
        .commits()
        .forEach(
            call ->
                commits.add(named(call.getTenant(), call.getRequestId(), call.getProvenance())));
    for (Tenant tenant : ledger().unfinishedTenants()) {
      for (Step step : tenant.open().map(Wave::steps).orElse(List.of())) {
        commits.add(named(tenant.id().value(), step.getRequestId(), step.getProvenance()));
      }
    }
    return commits;
  }

  private static QueuedCommit named(String tenant, String requestId, Provenance provenance) {
    return QueuedCommit.newBuilder()
        .setTenant(tenant)
        .setRequestId(requestId)
        .setToken(provenance.getAuthor())
        .build();
  }

  public CoreCounters counters() {
    return out.counters();
  }

  public CoreLoad activity() {
    Map<Optional<Effect.Phase>, Long> phases = rollouts.phases();
    Function<Effect.Phase, Integer> in =
        phase -> phases.getOrDefault(Optional.of(phase), 0L).intValue();
    return new CoreLoad(
        requestRouter.size(),
        in.apply(Effect.Phase.QUEUE),
        in.apply(Effect.Phase.BEGIN),
        in.apply(Effect.Phase.PREPARE),
        in.apply(Effect.Phase.COMMIT),
        in.apply(Effect.Phase.FLIP),
        phases.getOrDefault(Optional.empty(), 0L).intValue(),
        reconciler.queuedRepairs(),
        agentSessions.reachableCount(),
        agentSessions.unsurveyedCount()
            + reconciler.differingSwitches()
            + (underlay.isBusy() ? 1 : 0)
            + (suspectSliceRecorder.isProposing() ? 1 : 0),
        agentSessions.quarantines().isHeld());
  }
}
