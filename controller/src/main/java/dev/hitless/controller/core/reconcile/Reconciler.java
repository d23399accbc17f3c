package dev.hitless.controller.core.reconcile;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.reconcile.RepairQueue.Repair;
import dev.hitless.controller.core.rollout.LoneRepairs;
import dev.hitless.controller.core.rollout.Rollouts;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.controller.core.switches.SurveyScheduler;
import dev.hitless.controller.core.work.JobScheduler;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.protocol.DigestKeys;
import dev.hitless.wire.agent.ListSlices;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.SliceList;
import dev.hitless.wire.agent.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Compares digests: per switch and shard, then per tenant where those differ. It reads back no
 * rule. A slice that differs goes to its tenant's rollout, under the repair rate; or, if its switch
 * lacks most of its slices or many, which is an outage, under the refill rate.
 */
public final class Reconciler {
  /** Listing waits while this many repairs are queued. The ledger's size bounds the refills. */
  private static final int MAX_QUEUED = 50_000;

  private static final int MAX_LISTINGS = 16;

  /** Of slices that a switch lists and should not have. The others are found by a later listing. */
  private static final int MAX_STRAYS_AT_ONCE = 5_000;

  /** So many missing slices are an outage too, as when a refill has been broken off. */
  private static final int MANY_SLICES = 32;

  /** With more visits than this, their ends are no longer looked for at every flush. */
  private static final int VISITS_CHECKED_PER_MS = 32;

  /**
   * A switch that is being listed or refilled. To list those shards again would double the work.
   */
  private static final class Visit {
    final Set<Integer> shards = new HashSet<>();
    int listings;

    /** A survey's findings have been passed over, so it is surveyed again afterwards. */
    boolean owesSurvey;

    /** Its writes are held back until its links open, and the survey that says so goes first. */
    boolean isUnwritten;
  }

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final Outbox out;
  private final Rollouts rollouts;
  private final LinkedHashMap<SwitchId, List<Integer>> toList = new LinkedHashMap<>();
  private final Map<SwitchId, Visit> visits = new LinkedHashMap<>();
  private final Set<SwitchId> withMoreStrays = new TreeSet<>();
  private final Map<SwitchId, Integer> unansweredRemovals = new HashMap<>();
  private final RepairQueue repairs;
  private final RepairQueue refills;
  private final RefillGate gate;
  private final LoneRepairs loneRepairs;
  private final RepairReader reader;
  private long lastFlushMs;
  private long nextCheckMs;

  public Reconciler(
      LedgerReplica replica,
      AgentSessions sessions,
      JobScheduler jobScheduler,
      Outbox out,
      CoreSettings coreSettings,
      Rollouts rollouts) {
    this.replica = replica;
    this.sessions = sessions;
    this.out = out;
    this.rollouts = rollouts;
    loneRepairs = new LoneRepairs(replica, sessions, out, coreSettings);
    reader = new RepairReader(replica, jobScheduler);
    gate = new RefillGate(replica, sessions, out);
    repairs =
        new RepairQueue(
            sessions, out, coreSettings.repairEntriesPerSecond(), _ -> true, this::start);
    refills =
        new RepairQueue(
            sessions, out, coreSettings.refillEntriesPerSecond(), gate::admits, this::start);
  }

  public int queuedRepairs() {
    return repairs.size() + refills.size() + loneRepairs.unanswered();
  }

  public int differingSwitches() {
    return toList.size() + visits.size() + repairs.switchCount();
  }

  /** Whether the switch takes its refill as it comes, so that nobody need do anything for it. */
  public boolean isBeingRefilled(SwitchId id) {
    return refills.isAdvancing(id) && gate.isClear(id);
  }

  public void onFindings(SurveyScheduler.Findings findings) {
    out.count(CoreCounters.Name.SWITCHES_SURVEYED);
    SwitchId id = findings.switchId();
    List<Integer> ofAnyOwner =
        IntStream.range(0, findings.digests().size())
            .filter(shard -> findings.digests().get(shard) != replica.ledger().digest(id, shard))
            .boxed()
            .toList();
    sessions.suspectSlices().onSurveyed(id, ofAnyOwner);
    var differing = new ArrayList<>(ofAnyOwner.stream().filter(replica::owns).toList());
    if (visits.get(id) instanceof Visit visit) {
      visit.owesSurvey |= differing.removeAll(visit.shards);
      visit.isUnwritten = replica.ledger().isolations().isUnwritten(id);
    }
    if (differing.isEmpty()) {
      toList.remove(id);
    } else if (sessions.suspectSlices().hasFirmSign(id)
        && differing.stream().allMatch(shard -> findings.digests().get(shard) == 0)
        && repairs.size() < MAX_QUEUED) {
      // A listing would be empty, and its answer would wait behind all of a busy controller's work.
      toList.remove(id);
      visit(id, differing);
      compare(id, differing, SliceList.getDefaultInstance());
    } else if (sessions.suspectSlices().hasFirmSign(id)) {
      // Most others differ only by a write that is on its way.
      toList.putFirst(id, differing);
    } else {
      toList.put(id, differing);
    }
  }

  public void flush() {
    long elapsedMs = out.nowMs() - lastFlushMs;
    lastFlushMs = out.nowMs();
    for (int started = 0;
        started < MAX_LISTINGS && repairs.size() < MAX_QUEUED && !toList.isEmpty() && elapsedMs > 0;
        started++) {
      var next = toList.pollFirstEntry();
      list(next.getKey(), next.getValue());
    }
    // No rollout writes while the ledger is in doubt, so repairs would only pile up there.
    if (queuedRepairs() > 0 && !sessions.doubtsLedger()) {
      double share =
          Math.max(1.0, replica.ownedShards().size()) / replica.ledger().ownership().shardCount();
      reader.readAhead(refills.switchCount(), refills.front());
      refills.release(elapsedMs, share);
      repairs.release(elapsedMs, share);
      if (repairs.size() + refills.size() == 0) {
        reader.clear();
      }
    }
    if (out.nowMs() >= nextCheckMs) {
      nextCheckMs = out.nowMs() + visits.size() / VISITS_CHECKED_PER_MS;
      visits.entrySet().removeIf(each -> endIfOver(each.getKey(), each.getValue()));
      gate.forgetPlaced();
    }
    for (SwitchId id : List.copyOf(withMoreStrays)) {
      if (repairsUnderWay(id) == 0) {
        withMoreStrays.remove(id);
        sessions.surveyAgain(id);
      }
    }
  }

  private Visit visit(SwitchId id, List<Integer> shards) {
    Visit visit = visits.computeIfAbsent(id, _ -> new Visit());
    visit.shards.addAll(shards);
    visit.isUnwritten = replica.ledger().isolations().isUnwritten(id);
    return visit;
  }

  private boolean endIfOver(SwitchId id, Visit visit) {
    boolean isOver =
        visit.listings == 0
            && refills.sizeOf(id) == 0
            && !(visit.isUnwritten && sessions.reaches(id));
    if (isOver && visit.owesSurvey) {
      sessions.surveyAgain(id);
    }
    return isOver;
  }

  private int repairsUnderWay(SwitchId id) {
    return repairs.sizeOf(id) + unansweredRemovals.getOrDefault(id, 0);
  }

  /** A switch that can't be reached is surveyed again when it returns, so it can be skipped. */
  private void list(SwitchId id, List<Integer> shards) {
    if (!sessions.reaches(id)) {
      return;
    }
    Visit visit = visit(id, shards);
    visit.listings++;
    out.count(CoreCounters.Name.SHARDS_LISTED, shards.size());
    var order =
        Order.newBuilder()
            .setListSlices(
                ListSlices.newBuilder()
                    .setShardCount(replica.ledger().ownership().shardCount())
                    .addAllShards(shards)
                    .setDigestKey(DigestKeys.write(replica.ledger().digestKey(id))));
    sessions.send(
        id,
        order,
        answer -> {
          visit.listings--;
          boolean isExplained = mayDiffer(id);
          answer
              .filter(Report::hasSliceList)
              .ifPresentOrElse(
                  report -> compare(id, shards, report.getSliceList()),
                  () -> sessions.surveyAgain(id));
          if (!isExplained && sessions.suspectSlices().hasFirmSign(id)) {
            out.count(CoreCounters.Name.DRIFTS_REPORTED);
          }
        });
  }

  /** If not, a wrong slice was written while no agent watched. */
  private boolean mayDiffer(SwitchId id) {
    Ledger ledger = replica.ledger();
    return sessions.suspectSlices().hasFirmSign(id)
        || ledger.distrusts(id)
        || ledger.evicted().contains(id);
  }

  private void compare(SwitchId id, List<Integer> shards, SliceList list) {
    Ledger ledger = replica.ledger();
    var listed = new HashMap<TenantNumber, Long>();
    int shardCount = ledger.ownership().shardCount();
    int straysAllowed = MAX_STRAYS_AT_ONCE - repairsUnderWay(id);
    for (int i = 0; i < Math.min(list.getTenantsCount(), list.getDigestsCount()); i++) {
      var number = new TenantNumber(list.getTenants(i));
      if (number.value() > 0 && listed.putIfAbsent(number, list.getDigests(i)) == null) {
        long expected = expectedDigest(id, number);
        if (expected == 0 && straysAllowed-- <= 0) {
          withMoreStrays.add(id);
          return;
        }
        if (expected != list.getDigests(i)) {
          enqueue(repairs, id, number, false);
        }
      }
    }
    List<TenantNumber> owned =
        ledger.tenantsOn(id).stream()
            .filter(number -> replica.owns(number.shard(shardCount)))
            .toList();
    List<TenantNumber> missing =
        owned.stream()
            .filter(
                number -> !listed.containsKey(number) && shards.contains(number.shard(shardCount)))
            .toList();
    // Commits may have put a few slices on a blank switch before it was listed.
    RepairQueue queue =
        2 * missing.size() > owned.size() || missing.size() >= MANY_SLICES ? refills : repairs;
    missing.forEach(reader::expect);
    missing.forEach(number -> enqueue(queue, id, number, true));
    sessions
        .suspectSlices()
        .onListed(
            id, shards, number -> listed.getOrDefault(number, 0L) == expectedDigest(id, number));
  }

  private long expectedDigest(SwitchId id, TenantNumber number) {
    return replica.ledger().digest(id, number);
  }

  /** A slice that has yet to get a write may differ for that reason alone. */
  private void enqueue(RepairQueue queue, SwitchId id, TenantNumber number, boolean missing) {
    Ledger ledger = replica.ledger();
    boolean lacksCommitted =
        missing
            && ledger
                .unfinishedTenant(number)
                .filter(tenant -> tenant.committed().sliceOn(id).isEmpty())
                .isEmpty();
    boolean firm =
        lacksCommitted
            || ledger
                .nameOf(number)
                .filter(
                    name ->
                        sessions.suspectSlices().mayHaveDrifted(id, number)
                            || !rollouts.awaitsWrite(name, id))
                .isPresent();
    if (firm) {
      sessions.suspectSlices().onWrong(id, number);
    }
    queue.add(id, new Repair(number, missing, firm, false));
  }

  /** Only a rollout knows what to try after a write was declined, and when. */
  private void rewrite(SwitchId id, Tenant tenant, Repair repair) {
    if (!repair.missing()
        || repair.wasDeclined()
        || tenant.isUnfinished()
        || rollouts.isActive(tenant.id())
        || !loneRepairs.send(tenant, id, declined -> refills.add(id, repair.again(declined)))) {
      rollouts.repair(tenant.id(), id, repair.missing());
    }
  }

  /** Returns the number of entries that it sends. */
  private int start(SwitchId id, Repair repair) {
    if ((repair.firm() && !sessions.suspectSlices().isWrong(id, repair.tenant()))
        || !replica.owns(repair.tenant().shard(replica.ledger().ownership().shardCount()))) {
      return 0;
    }
    out.count(CoreCounters.Name.SLICES_SUSPECTED);
    Optional<Tenant> tenant = reader.find(repair.tenant(), id);
    if (tenant.isPresent()) {
      LiveSlice.Size size = tenant.get().sliceOn(id).size();
      rewrite(id, tenant.get(), repair);
      return 1 + size.rules() + size.attachments();
    }
    unansweredRemovals.merge(id, 1, Integer::sum);
    sessions.send(
        id,
        Order.newBuilder().setWrite(Write.newBuilder().setTenant(repair.tenant().value())),
        answer -> {
          unansweredRemovals.computeIfPresent(id, (_, count) -> count == 1 ? null : count - 1);
          if (answer.filter(Report::hasWritten).isEmpty()) {
            sessions.surveyAgain(id);
          }
        });
    return 1;
  }
}
