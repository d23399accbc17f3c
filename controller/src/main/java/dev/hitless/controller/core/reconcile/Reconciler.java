package dev.hitless.controller.core.reconcile;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.reconcile.RepairQueue.Repair;
import dev.hitless.controller.core.rollout.Rollouts;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.controller.core.switches.SurveyScheduler;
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
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares digests: per switch and shard, then per tenant where those differ. It reads back no
 * rule. A slice that differs goes to its tenant's rollout, under the repair rate; or, if its switch
 * has lost most of its slices, which is an outage, under the refill rate.
 *
 * <p>A tenant is refilled on all its blank switches at once, so its policy is read only once, and
 * its paths are whole sooner. See journal/refilling-tables.md.
 */
public final class Reconciler {
  /** Listing waits while this many repairs are queued. */
  private static final int MAX_QUEUED = 50_000;

  private static final int MAX_LISTINGS = 16;

  /** Of slices that a switch lists and should not have. The others are found by a later listing. */
  private static final int MAX_STRAYS_AT_ONCE = 5_000;

  private static final long REPAIR_BURST_MS = 50;

  /** Refills go out in bursts, so that writes to one switch share a message and a bundle. */
  private static final int SWITCHES_PER_MS_OF_A_BURST = 8;

  private static final long MIN_REFILL_BURST_MS = 20;
  private static final long MAX_REFILL_BURST_MS = 250;

  /** Refills wait while the agents are this far behind. */
  private static final int MAX_UNANSWERED_ORDERS = 40_000;

  /**
   * A switch that waits to be listed.
   *
   * @param empty the shards of which it has nothing, if it came back blank
   * @param refilled the tenants that it has been sent meanwhile
   */
  private record Unlisted(List<Integer> shards, BitSet empty, IntSet refilled) {
    boolean isBlank() {
      return !empty.isEmpty();
    }
  }

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final Outbox out;
  private final Rollouts rollouts;
  private final LinkedHashMap<SwitchId, Unlisted> toList = new LinkedHashMap<>();
  private final Set<SwitchId> listing = new HashSet<>();
  private final Set<SwitchId> withMoreStrays = new TreeSet<>();
  private final Map<SwitchId, Integer> unansweredRemovals = new HashMap<>();
  private final RepairQueue repairs;
  private final RepairQueue refills;
  private long lastFlushMs;
  private long lastRefillMs;

  public Reconciler(
      LedgerReplica replica,
      AgentSessions sessions,
      Outbox out,
      CoreSettings tuning,
      Rollouts rollouts) {
    this.replica = replica;
    this.sessions = sessions;
    this.out = out;
    this.rollouts = rollouts;
    repairs = new RepairQueue(tuning.repairEntriesPerSecond());
    refills = new RepairQueue(tuning.refillEntriesPerSecond());
  }

  public int queuedRepairs() {
    return repairs.size() + refills.size();
  }

  public int differingSwitches() {
    return toList.size() + listing.size() + repairs.switchCount() + refills.switchCount();
  }

  public void onFindings(SurveyScheduler.Findings findings) {
    out.count(CoreCounters.Name.SWITCHES_SURVEYED);
    SwitchId id = findings.switchId();
    List<Integer> ofAnyOwner =
        IntStream.range(0, findings.digests().size())
            .filter(shard -> findings.digests().get(shard) != replica.ledger().digest(id, shard))
            .boxed()
            .toList();
    sessions.doubts().onSurveyed(id, ofAnyOwner);
    List<Integer> differing = ofAnyOwner.stream().filter(replica::owns).toList();
    if (differing.isEmpty()) {
      toList.remove(id);
    } else {
      toList.compute(id, (_, earlier) -> unlisted(findings, differing, earlier));
    }
  }

  private Unlisted unlisted(
      SurveyScheduler.Findings findings, List<Integer> differing, @Nullable Unlisted earlier) {
    if (earlier != null && earlier.isBlank()) {
      return new Unlisted(differing, earlier.empty(), earlier.refilled());
    }
    var empty = new BitSet();
    differing.stream().filter(shard -> findings.digests().get(shard) == 0).forEach(empty::set);
    if (empty.cardinality() <= findings.digests().stream().filter(sum -> sum != 0).count()) {
      empty.clear();
    }
    return new Unlisted(differing, empty, new IntOpenHashSet());
  }

  public void flush() {
    long elapsedMs = out.nowMs() - lastFlushMs;
    lastFlushMs = out.nowMs();
    for (int started = 0;
        started < MAX_LISTINGS
            && queuedRepairs() < MAX_QUEUED
            && !toList.isEmpty()
            && elapsedMs > 0;
        started++) {
      var next = toList.pollFirstEntry();
      list(next.getKey(), next.getValue().shards(), next.getValue().isBlank());
    }
    if (queuedRepairs() > 0) {
      double share =
          Math.max(1.0, replica.ownedShards().size()) / replica.ledger().ownership().shardCount();
      releaseRefills(share);
      repairs.release(elapsedMs, REPAIR_BURST_MS, share, this::start);
    }
    for (SwitchId id : List.copyOf(withMoreStrays)) {
      if (repairsUnderWay(id) == 0) {
        withMoreStrays.remove(id);
        sessions.surveyAgain(id);
      }
    }
  }

  private void releaseRefills(double share) {
    long gatherMs =
        Math.min(
            (toList.size() + refills.switchCount()) / SWITCHES_PER_MS_OF_A_BURST,
            MAX_REFILL_BURST_MS);
    long elapsedMs = out.nowMs() - lastRefillMs;
    if (refills.size() > 0
        && elapsedMs >= gatherMs
        && sessions.unansweredOrders() < MAX_UNANSWERED_ORDERS) {
      lastRefillMs = out.nowMs();
      refills.release(elapsedMs, Math.max(gatherMs, MIN_REFILL_BURST_MS), share, this::refill);
    }
  }

  /** Returns the number of entries that it sends. */
  private int refill(SwitchId first, Repair repair) {
    int entries = start(first, repair);
    if (entries > 0
        && replica.ledger().tenant(repair.tenant()).orElse(null) instanceof Tenant tenant) {
      for (SwitchId id : tenant.committed().switches()) {
        if ((refills.remove(id, tenant.number()) || claimUnlisted(id, tenant.number()))
            && sessions.reaches(id)) {
          entries += start(id, tenant, true);
        }
      }
    }
    return entries;
  }

  /** True only once, and only if the switch's survey shows that it lacks that tenant. */
  private boolean claimUnlisted(SwitchId id, TenantNumber tenant) {
    return toList.get(id) instanceof Unlisted waiting
        && waiting.empty().get(tenant.shard(replica.ledger().ownership().shardCount()))
        && waiting.refilled().add(tenant.value());
  }

  private int repairsUnderWay(SwitchId id) {
    return repairs.sizeOf(id) + unansweredRemovals.getOrDefault(id, 0);
  }

  /** A switch that can't be reached is surveyed again when it returns, so it can be skipped. */
  private void list(SwitchId id, List<Integer> shards, boolean wasBlank) {
    if (!sessions.reaches(id)) {
      return;
    }
    listing.add(id);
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
          listing.remove(id);
          answer
              .filter(Report::hasSliceList)
              .ifPresentOrElse(
                  report -> compare(id, shards, report.getSliceList(), wasBlank),
                  () -> sessions.surveyAgain(id));
        });
  }

  private void compare(SwitchId id, List<Integer> shards, SliceList list, boolean wasBlank) {
    Ledger ledger = replica.ledger();
    var listed = new HashMap<TenantNumber, Long>();
    int shardCount = ledger.ownership().shardCount();
    // A switch that keeps listing differences would otherwise be first in line for ever.
    repairs.sendToBack(id);
    refills.sendToBack(id);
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
          enqueue(repairs, id, new Repair(number, false));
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
    RepairQueue queue = wasBlank || 2 * missing.size() > owned.size() ? refills : repairs;
    missing.forEach(number -> enqueue(queue, id, new Repair(number, true)));
    sessions
        .doubts()
        .onListed(
            id, shards, number -> listed.getOrDefault(number, 0L) == expectedDigest(id, number));
  }

  private long expectedDigest(SwitchId id, TenantNumber number) {
    return replica.ledger().digest(id, number);
  }

  /** A slice that has yet to get a write may differ for that reason alone. */
  private void enqueue(RepairQueue queue, SwitchId id, Repair repair) {
    queue.add(id, repair);
    Ledger ledger = replica.ledger();
    TenantNumber number = repair.tenant();
    boolean lacksCommitted =
        repair.missing()
            && ledger
                .unfinishedTenant(number)
                .filter(tenant -> tenant.committed().sliceOn(id).isEmpty())
                .isEmpty();
    if (lacksCommitted
        || ledger
            .nameOf(number)
            .filter(
                name ->
                    sessions.doubts().mayHaveDrifted(id, number) || !rollouts.awaitsWrite(name, id))
            .isPresent()) {
      sessions.doubts().onWrong(id, number);
    }
  }

  /** Returns the number of entries that it sends. */
  private int start(SwitchId id, Repair repair) {
    if (!sessions.reaches(id)
        || !replica.owns(repair.tenant().shard(replica.ledger().ownership().shardCount()))) {
      return 0;
    }
    Optional<Tenant> tenant = replica.ledger().tenant(repair.tenant());
    if (tenant.isPresent()) {
      return start(id, tenant.get(), repair.missing());
    }
    out.count(CoreCounters.Name.SLICES_SUSPECTED);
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

  private int start(SwitchId id, Tenant tenant, boolean missing) {
    out.count(CoreCounters.Name.SLICES_SUSPECTED);
    LiveSlice.Size size = tenant.sliceOn(id).size();
    rollouts.repair(tenant.id(), id, missing);
    return 1 + size.rules() + size.attachments();
  }
}
