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
import dev.hitless.wire.peer.RemovalState;
import dev.hitless.wire.peer.RoomWanted;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rollouts of the tenants that this controller owns and that have something under way. */
public final class Rollouts {
  private static final long SCAN_EVERY_MS = 5;
  private static final long SCAN_RESTING_EVERY_MS = 100;

  /** Between the collections of the tenants that come with a shard, so that they make no burst. */
  private static final long INHERITED_GAP_MS = 2;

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

  /** Each that rests is here under the time when it is due. It may be under earlier ones too. */
  private final NavigableMap<Long, Set<TenantId>> restingUntilMs = new TreeMap<>();

  private final SilentSwitchWaits silentSwitchWaits;
  private final LinkedHashSet<TenantId> stirred = new LinkedHashSet<>();
  private final Deque<Parked> parked = new ArrayDeque<>();
  private Map<Integer, Epoch> ownedSince = Map.of();
  private long nextScanMs;
  private long nextRestingScanMs;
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
    removals = new ExpectedRemovals(out);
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
      if (active.get(holder) instanceof Rollout rollout && rollout.hastenIf(_ -> true)) {
        stirred.add(holder);
      }
    }
  }

  /** One that comes to the wrong controller is asked again. */
  public void onRemovalQuery(ReplyAddress asker, RemovalQuery query) {
    var held = HeldAttachment.of(query);
    if (replica.owns(held.holder())) {
      Stream<PendingCommit> waiting =
          Stream.ofNullable(active.get(held.holder())).flatMap(Rollout::undecided);
      RemovalState state =
          held.isKeptBy(replica.ledger().tenantOrUnborn(held.holder()))
              ? removals.stateOf(held, replica.ledger().ownership().shardOf(held.holder()), waiting)
              : RemovalState.REMOVAL_EXPECTED;
      peerMessenger.send(
          asker.controller(),
          PeerMessage.newBuilder()
              .setIncarnation(asker.incarnation())
              .setCallId(asker.id().value())
              .setRemovalState(state));
    }
  }

  public void onRemovalState(PeerMessage answer) {
    inquiries.onAnswer(answer);
  }

  /** Whether the switch has yet to confirm a write that a commit of the tenant has called for. */
  public boolean awaitsWrite(TenantId id, SwitchId switchId) {
    Rollout rollout = active.get(id);
    return rollout != null && rollout.awaitsWrite(switchId);
  }

  /** Whether a tenant that depends on that restarting switch is about to get a new stamp. */
  public boolean mayFlipAcross(SwitchId switchId) {
    return awake.values().stream().anyMatch(rollout -> rollout.mayFlipAcross(switchId));
  }

  /** Has a slice of a tenant that this controller owns written again. */
  public void repair(TenantId id, SwitchId switchId, boolean missing) {
    change(id, rollout -> rollout.repair(switchId, missing));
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
    long delayMs = 0;
    for (Tenant tenant : replica.ledger().unfinishedTenants()) {
      if (!ownedSince.containsKey(ownership.shardOf(tenant.id()))) {
        continue;
      } else if (awake.containsKey(tenant.id()) || !tenant.awaitsOnlyPackets()) {
        change(tenant.id(), _ -> {});
      } else if (!active.containsKey(tenant.id())) {
        Rollout rollout = active.computeIfAbsent(tenant.id(), this::newRollout);
        rollout.beginResting(delayMs);
        rest(tenant.id(), rollout);
        delayMs += INHERITED_GAP_MS;
      }
    }
    List<Parked> calls = List.copyOf(parked);
    parked.clear();
    calls.forEach(each -> take(each.caller(), each.call()));
  }

  /** A snapshot skips records, and with them the outcomes that calls are waiting for. */
  public void dropAll() {
    drop(_ -> true);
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

  public void stirAll() {
    stirWhere(awake, rollout -> !rollout.awaitsOnlyItsTurn());
    silentSwitchWaits.takeEnded(stirred::add);
  }

  public void flush() {
    long nowMs = out.nowMs();
    if (seenSwitchChanges != sessions.changes() && nowMs >= nextStirMs) {
      // After a cold start thousands of switches arrive one by one, and hundreds of commits wait.
      nextStirMs = nowMs + Math.min(awake.size() / ROLLOUTS_STIRRED_PER_MS, LONGEST_STIR_WAIT_MS);
      seenSwitchChanges = sessions.changes();
      stirAll();
    } else if (nowMs >= nextScanMs) {
      nextScanMs = nowMs + SCAN_EVERY_MS;
      dryRuns.expire();
      removals.forgetOld();
      stirWhere(awake, Rollout::isDue);
    }
    if (!queue.yields() && nowMs >= nextRestingScanMs) {
      nextRestingScanMs = nowMs + SCAN_RESTING_EVERY_MS;
      for (Set<TenantId> due : restingUntilMs.headMap(nowMs, true).values()) {
        due.stream()
            .filter(id -> active.get(id) instanceof Rollout one && one.isDue())
            .forEach(stirred::add);
      }
      restingUntilMs.headMap(nowMs, true).clear();
    }
    capacityDemand
        .take()
        .ifPresent(inTheWay -> stirWhere(active, rollout -> rollout.hastenIf(inTheWay)));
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
    if (active.isEmpty() && !(queue.isUnused() && budgets.areUnused())) {
      throw new IllegalStateException(
          "nothing is under way, yet some of the queue's room is taken");
    }
  }

  private void advance(TenantId id) {
    Rollout rollout = active.get(id);
    if (rollout != null) {
      rollout.advance();
      if (rollout.isFinished()) {
        active.remove(id);
        awake.remove(id);
        rollout.abandon();
      } else if (rollout.isResting()) {
        rest(id, rollout);
      } else if (silentSwitchWaits.add(id, rollout.restsUntilBack())) {
        rest(id, rollout);
      } else {
        awake.put(id, rollout);
      }
    }
  }

  private void rest(TenantId id, Rollout rollout) {
    awake.remove(id);
    if (rollout.dueMs() != Long.MAX_VALUE) {
      restingUntilMs.computeIfAbsent(rollout.dueMs(), _ -> new LinkedHashSet<>()).add(id);
    }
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
        () -> stirred.add(id));
  }

  public List<TenantId> tenants() {
    return List.copyOf(active.keySet());
  }

  public List<QueuedCommit> queued(TenantId id) {
    Rollout rollout = active.get(id);
    return rollout == null ? List.of() : rollout.queued();
  }

  /** How many tenants' newest commits are in each step; under no step, those being collected. */
  public Map<Optional<Effect.Phase>, Long> phases() {
    return active.values().stream()
        .collect(Collectors.groupingBy(Rollout::phase, Collectors.counting()));
  }
}
