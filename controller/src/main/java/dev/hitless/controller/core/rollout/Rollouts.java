package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.cluster.PeerMessenger;
import dev.hitless.controller.core.cluster.ReplyAddress;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.queue.CallMemoryPools;
import dev.hitless.controller.core.queue.FairQueue;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.controller.core.work.JobScheduler;
import dev.hitless.ledger.state.Applied;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.api.QueuedCommit;
import dev.hitless.wire.ledger.Outcome;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.PeerMessage;
import dev.hitless.wire.peer.RemovalQuery;
import dev.hitless.wire.peer.RoomWanted;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rollouts of the tenants that this controller owns and that have something under way. */
public final class Rollouts {
  private static final long SCAN_EVERY_MS = 5;
  private static final long SCAN_RESTING_EVERY_MS = 100;

  private static final int REVIEWS_PER_FLUSH = 64;
  private static final int ROLLOUTS_STIRRED_PER_MS = 2;
  private static final long LONGEST_STIR_WAIT_MS = 500;

  /** A call may arrive just before the map that makes this controller its owner. */
  private static final long PARKED_MS = 400;

  private record Parked(ReplyAddress caller, Call call, long untilMs) {}

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final PeerMessenger peerMessenger;
  private final JobScheduler jobScheduler;
  private final Outbox out;
  private final CoreSettings coreSettings;
  private final FairQueue queue;
  private final CallMemoryPools budgets;
  private final DryRuns dryRuns;
  private final CapacityDemand capacityDemand;
  private final CapacityHolds holds;
  private final RemovalInquiries inquiries;
  private final ExpectedRemovals removals;
  private final Map<TenantId, Rollout> active = new LinkedHashMap<>();

  /** The active ones but those that rest, which may be thousands. */
  private final Map<TenantId, Rollout> awake = new LinkedHashMap<>();

  private final WakeUps wakeUps = new WakeUps(SCAN_EVERY_MS);
  private final WakeUps endsOfRest = new WakeUps(SCAN_RESTING_EVERY_MS);
  private final SilentSwitchWaits silentSwitchWaits;
  private final InheritedTenants inherited;
  private final LinkedHashSet<TenantId> stirred = new LinkedHashSet<>();

  /** Those to which some news of the fabric may matter. They go behind those with their own. */
  private final LinkedHashSet<TenantId> toReview = new LinkedHashSet<>();

  private final Deque<Parked> parked = new ArrayDeque<>();
  private Map<Integer, Epoch> ownedSince = Map.of();
  private long nextScanMs;
  private boolean reviewsAll;
  private long nextStirMs;
  private long seenSwitchChanges;

  public Rollouts(
      LedgerReplica replica,
      AgentSessions sessions,
      PeerMessenger peerMessenger,
      JobScheduler jobScheduler,
      Outbox out,
      CoreSettings coreSettings) {
    this.replica = replica;
    this.sessions = sessions;
    this.peerMessenger = peerMessenger;
    this.jobScheduler = jobScheduler;
    this.out = out;
    this.coreSettings = coreSettings;
    queue = new FairQueue(coreSettings.window(), out, replica::isBehind);
    budgets = CallMemoryPools.of(coreSettings.queuedCalls());
    dryRuns = new DryRuns(replica, sessions, peerMessenger, jobScheduler, out, coreSettings);
    capacityDemand = new CapacityDemand(out);
    holds = new CapacityHolds(out, coreSettings);
    inquiries = new RemovalInquiries(replica, peerMessenger, out);
    removals = new ExpectedRemovals(replica, peerMessenger, out);
    inherited = new InheritedTenants(coreSettings.window() / 2);
    silentSwitchWaits = new SilentSwitchWaits(replica, sessions);
  }

  /**
   * Whoever took a call sends it again until it is answered, and has room for only so many. So what
   * is kept here only briefly needs no limit, and a read that would have to wait long is dropped.
   */
  public void take(ReplyAddress caller, Call call) {
    var id = new TenantId(call.getTenant());
    if (!replica.owns(id)) {
      parked.add(new Parked(caller, call, out.nowMs() + PARKED_MS));
    } else if (call.getKind() == Call.Kind.COMMIT) {
      if (!(active.get(id) instanceof Rollout known && known.isAwaitedBy(caller))) {
        change(id, rollout -> rollout.calls().commit(caller, withTimeLeft(caller, call)));
      }
    } else if (call.getKind() == Call.Kind.CANCEL) {
      change(id, rollout -> rollout.calls().cancel(caller, call));
    } else if (call.getKind() == Call.Kind.AWAIT
        && replica.ledger().archive().outcome(id, call.getRequestId()).orElse(null)
            instanceof Outcome outcome) {
      // An outcome never changes, so only its absence needs a read.
      CommitWaiters.answerIfCollected(
              replica.ledger(), replica.ledger().tenantOrUnborn(id), outcome)
          .filter(_ -> !call.getTimed())
          .ifPresentOrElse(
              answer -> peerMessenger.answer(caller, answer), () -> read(id, caller, call));
    } else if (replica.isInTouch()) {
      replica.afterRead(() -> read(id, caller, call));
    }
  }

  private void read(TenantId id, ReplyAddress caller, Call call) {
    if (replica.ledger().quarantines().isUnproven()) {
      // The disks may be old, which the controller that let the call in may not have known yet.
      return;
    }
    if (call.getKind() == Call.Kind.VALIDATE) {
      dryRuns.take(caller, withTimeLeft(caller, call));
    } else if (replica.owns(id)) {
      change(id, rollout -> rollout.calls().describe(caller, withTimeLeft(caller, call)));
    }
  }

  private Call withTimeLeft(ReplyAddress caller, Call call) {
    return replica.clocks().withTimeLeft(caller, call);
  }

  public void onAdvanced(Applied.Advanced advanced) {
    if (replica.owns(advanced.tenant())) {
      change(advanced.tenant(), rollout -> rollout.onOutcomes(advanced.outcomes()));
    }
  }

  public void onRoomWanted(RoomWanted wanted) {
    capacityDemand.onWanted(wanted);
    holds.onWanted(wanted);
    for (String name : wanted.getHoldersList()) {
      var holder = new TenantId(name);
      if (rolloutOf(holder).filter(rollout -> rollout.hastenIf(_ -> true)).isPresent()) {
        stirred.add(holder);
      }
    }
  }

  public HeardCommits heardCommits() {
    return removals.heardCommits();
  }

  public void onRemovalQuery(ReplyAddress from, RemovalQuery query) {
    Rollout holder = active.get(new TenantId(query.getHolder()));
    removals.onQuery(from, query, Stream.ofNullable(holder).flatMap(Rollout::undecided).toList());
  }

  public void onRemovalState(PeerMessage answer) {
    inquiries.onAnswer(answer);
  }

  /** Whether the switch has yet to confirm a write that a commit of the tenant has called for. */
  public boolean awaitsWrite(TenantId id, SwitchId switchId) {
    return rolloutOf(id).filter(rollout -> rollout.awaitsWrite(switchId)).isPresent();
  }

  /** Whether a tenant that depends on that restarting switch is about to get a new stamp. */
  public boolean mayFlipAcross(SwitchId switchId) {
    return awake.values().stream().anyMatch(rollout -> rollout.mayFlipAcross(switchId));
  }

  public boolean isActive(TenantId id) {
    return active.containsKey(id);
  }

  /** Writes a slice of a tenant that this controller owns again, at once if nothing hinders it. */
  public void repair(TenantId id, SwitchId switchId, boolean missing) {
    active.computeIfAbsent(id, this::newRollout).repair(switchId, missing);
    advance(id);
  }

  /**
   * Drops the rollouts of shards that have been elsewhere, however briefly, since what they know of
   * the switches no longer holds; and takes up what the ledger shows unfinished in new shards.
   */
  public void onOwnershipChanged() {
    Ownership ownership = replica.ledger().ownership();
    Map<Integer, Epoch> before = ownedSince;
    ownedSince =
        replica.ownedShards().stream().collect(Collectors.toMap(shard -> shard, ownership::since));
    Predicate<Integer> kept =
        shard -> before.containsKey(shard) && before.get(shard).equals(ownedSince.get(shard));
    out.count(
        CoreCounters.Name.SHARDS_LOST, before.keySet().stream().filter(kept.negate()).count());
    out.count(
        CoreCounters.Name.SHARDS_GAINED,
        ownedSince.keySet().stream().filter(kept.negate()).count());
    ownedSince.keySet().stream().filter(kept.negate()).forEach(removals::onShardGained);
    drop(id -> !kept.test(ownership.shardOf(id)));
    var unhurried = new ArrayList<Tenant>();
    for (Tenant tenant : replica.ledger().unfinishedTenants()) {
      if (!ownedSince.containsKey(ownership.shardOf(tenant.id()))) {
        continue;
      } else if (awake.containsKey(tenant.id()) || !InheritedTenants.mayWait(tenant)) {
        change(tenant.id(), _ -> {});
      } else if (!active.containsKey(tenant.id())) {
        unhurried.add(tenant);
      } else if (!tenant.awaitsOnlyPackets()) {
        toReview.add(tenant.id());
      }
    }
    inherited.replaceWith(unhurried);
    List<Parked> calls = List.copyOf(parked);
    parked.clear();
    calls.forEach(each -> take(each.caller(), each.call()));
  }

  private void takeUp(TenantId id) {
    if (replica.ledger().tenantOrUnborn(id).awaitsOnlyPackets()) {
      Rollout rollout = active.computeIfAbsent(id, this::newRollout);
      rollout.beginResting();
      rest(id, rollout);
    } else {
      change(id, _ -> {});
    }
  }

  /** One that has been inherited is taken up for this, ahead of its turn. */
  private Optional<Rollout> rolloutOf(TenantId id) {
    if (inherited.includes(id)) {
      takeUp(id);
    }
    return Optional.ofNullable(active.get(id));
  }

  private void hastenWhere(Predicate<Tenant> isInTheWay) {
    inherited.all().stream()
        .filter(id -> isInTheWay.test(replica.ledger().tenantOrUnborn(id)))
        .forEach(this::takeUp);
    stirWhere(active, rollout -> rollout.hastenIf(isInTheWay));
  }

  /** A snapshot skips records, and with them the outcomes that calls are waiting for. */
  public void dropAll() {
    drop(_ -> true);
    inherited.replaceWith(List.of());
    dryRuns.dropAll();
  }

  private void drop(Predicate<TenantId> gone) {
    active
        .entrySet()
        .removeIf(
            each -> {
              boolean drop = gone.test(each.getKey());
              if (drop) {
                each.getValue().abandon();
              }
              return drop;
            });
    awake.keySet().retainAll(active.keySet());
  }

  /** Has all that are awake looked at again, over as many flushes as that takes. */
  public void stirAll() {
    reviewsAll = true;
    silentSwitchWaits.takeEnded(toReview::add);
  }

  /**
   * A pass ends before the next begins, so a stream of news costs no more than one after another.
   */
  private void review() {
    if (reviewsAll && toReview.size() <= REVIEWS_PER_FLUSH) {
      reviewsAll = false;
      toReview.addAll(awake.keySet());
    }
    for (int left = REVIEWS_PER_FLUSH; left > 0 && !toReview.isEmpty(); left--) {
      TenantId id = toReview.removeFirst();
      if (active.get(id) instanceof Rollout rollout
          && !(awake.containsKey(id) && rollout.awaitsOnlyItsTurn())) {
        stirred.add(id);
      }
    }
  }

  private void stirIfDue(TenantId id) {
    if (active.get(id) instanceof Rollout rollout && rollout.isDue()) {
      stirred.add(id);
    }
  }

  public void flush() {
    long nowMs = out.nowMs();
    if (seenSwitchChanges != sessions.changes() && nowMs >= nextStirMs) {
      // After a cold start thousands of switches arrive one by one, and hundreds of commits wait.
      nextStirMs = nowMs + Math.min(awake.size() / ROLLOUTS_STIRRED_PER_MS, LONGEST_STIR_WAIT_MS);
      seenSwitchChanges = sessions.changes();
      stirAll();
    }
    if (nowMs >= nextScanMs) {
      nextScanMs = nowMs + SCAN_EVERY_MS;
      dryRuns.expire();
      removals.forgetOld();
    }
    wakeUps.takeDue(nowMs, this::stirIfDue);
    endsOfRest.takeDue(nowMs, this::stirIfDue);
    review();
    inherited.takeDue(nowMs, this::takeUp);
    capacityDemand.take().ifPresent(this::hastenWhere);
    while (!parked.isEmpty() && parked.getFirst().untilMs() < nowMs) {
      parked.removeFirst();
    }
    dryRuns.beginNext();
    do {
      while (!stirred.isEmpty()) {
        advance(stirred.removeFirst());
      }
      // One at a time, since only the planning of a wave shows what it costs.
      queue.nextTurn().ifPresent(stirred::add);
    } while (!stirred.isEmpty());
    sessions.waitingWrites().followQueue(queue.hasBacklog(), nowMs);
    if (active.isEmpty() && !(queue.isUnused() && budgets.areUnused())) {
      throw new IllegalStateException(
          "nothing is under way, yet some of the queue's room is taken");
    }
  }

  private void advance(TenantId id) {
    Rollout rollout = active.get(id);
    if (rollout != null) {
      toReview.remove(id);
      out.count(CoreCounters.Name.ROLLOUTS_ADVANCED);
      rollout.advance();
      if (rollout.isFinished()) {
        active.remove(id);
        awake.remove(id);
        rollout.abandon();
      } else if (rollout.isResting() || rollout.awaitsOnlyRepairs()) {
        rest(id, rollout);
      } else if (silentSwitchWaits.add(id, rollout.restsUntilBack())) {
        rest(id, rollout);
      } else {
        awake.put(id, rollout);
        wakeUps.add(id, rollout.settleTimer());
      }
    }
  }

  private void rest(TenantId id, Rollout rollout) {
    awake.remove(id);
    endsOfRest.add(id, rollout.settleTimer());
  }

  private void stirWhere(Map<TenantId, Rollout> rollouts, Predicate<Rollout> test) {
    rollouts.forEach(
        (id, rollout) -> {
          if (test.test(rollout)) {
            stirred.add(id);
          }
        });
  }

  private void change(TenantId id, Consumer<Rollout> change) {
    Rollout rollout = active.computeIfAbsent(id, this::newRollout);
    awake.put(id, rollout);
    change.accept(rollout);
    stirred.add(id);
  }

  private Rollout newRollout(TenantId id) {
    inherited.remove(id);
    Tenant tenant = replica.ledger().tenantOrUnborn(id);
    return new Rollout(
        replica,
        sessions,
        peerMessenger,
        jobScheduler,
        out,
        coreSettings,
        tenant,
        queue,
        budgets,
        holds,
        inquiries,
        removals,
        () -> stirred.add(id),
        dueMs -> wakeUps.add(id, dueMs));
  }

  public int roomForCommits() {
    return queue.roomForCommits();
  }

  public List<TenantId> tenants() {
    return Stream.concat(active.keySet().stream(), inherited.all().stream()).toList();
  }

  public List<QueuedCommit> queued(TenantId id) {
    Rollout rollout = active.get(id);
    return rollout == null ? List.of() : rollout.queued();
  }

  /** How many tenants' newest commits are in each step; under no step, those being collected. */
  public Map<Optional<Effect.Phase>, Long> phases() {
    return Stream.concat(
            active.values().stream().map(Rollout::phase),
            inherited.all().stream().map(_ -> Optional.<Effect.Phase>empty()))
        .collect(Collectors.groupingBy(phase -> phase, Collectors.counting()));
  }
}
