package dev.hitless.controller.core.reconcile;

import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToIntBiFunction;

/**
 * Slices that wait to be written again, under a rate limit and a {@link RepairWindow}.
 *
 * <p>A switch gets its slices in batches, each of which shares a message and a bundle. All switches
 * go through their tenants in the same order, and the one that is furthest behind has the next
 * turn. So tenants become whole one after another, and the store's block that holds a tenant is
 * still in memory when its other switches come to it. See journal/decisions/refill-in-a-window.md.
 */
final class RepairQueue {
  private static final long BURST_MS = 50;

  /** A busy controller comes by only so often, and should still keep the rate. */
  private static final long LONGEST_BURST_MS = 200;

  /** Larger batches would spread the switches over more tenants than the store keeps in memory. */
  private static final int SLICES_PER_BATCH = 32;

  private static final int ENTRIES_PER_BATCH = 2_000;

  /** What a write takes of the window beside its entries. */
  private static final int ENTRIES_PER_WRITE = 8;

  /** A commit takes about ten flushes, so each must be short. */
  private static final int MIN_SLICES_PER_FLUSH = 256;

  /** Where other work makes flushes rare, each begins more, up to a limit. */
  private static final int SLICES_PER_MS = 4;

  private static final int MAX_SLICES_PER_FLUSH = 1_024;

  /** A few switches then get so many times as much, since their refill can't wait and soon ends. */
  private static final int HASTE_FOR_FEW = 4;

  private static final int BLOCKED_CHECKED_PER_FLUSH = 64;

  /**
   * @param firm whether the slice is known to be wrong, so that its being found right later shows
   *     that another write has mended it
   */
  record Repair(TenantNumber tenant, boolean missing, boolean firm, boolean wasDeclined) {
    Repair again(boolean declined) {
      return new Repair(tenant, missing, firm, declined);
    }
  }

  /**
   * One switch's repairs. A position counts the passes through all tenants in its upper half, and
   * is a tenant's number in its lower.
   */
  private static final class Lane {
    final SwitchId id;
    final NavigableMap<Integer, Repair> byTenant = new TreeMap<>();
    long position;

    Lane(SwitchId id, long position) {
      this.id = id;
      this.position = position;
    }

    /** It only ever moves forward, so a switch that keeps going wrong can't keep its turn. */
    void moveToNextRepair() {
      Integer next = byTenant.ceilingKey((int) position);
      long pass = (position >>> Integer.SIZE) + (next == null ? 1 : 0);
      position = pass << Integer.SIZE | (next == null ? byTenant.firstKey() : next);
    }
  }

  private final AgentSessions sessions;
  private final Outbox out;
  private final int entriesPerSecond;
  private final Predicate<SwitchId> mayBegin;
  private final ToIntBiFunction<SwitchId, Repair> start;
  private final RepairWindow window = new RepairWindow();
  private final Map<SwitchId, Lane> lanes = new HashMap<>();

  /** Each lane is in one of these two. */
  private final Queue<Lane> ready =
      new PriorityQueue<>(
          Comparator.<Lane>comparingLong(lane -> lane.position).thenComparing(lane -> lane.id));

  private final Queue<Lane> blocked = new ArrayDeque<>();

  /** Where the foremost batch began. A switch that joins begins after it. */
  private long front;

  private int size;
  private double allowance;

  /**
   * @param mayBegin whether a switch that is reachable can take writes yet
   * @param start sends the repair, and says how many entries that was
   */
  RepairQueue(
      AgentSessions sessions,
      Outbox out,
      int entriesPerSecond,
      Predicate<SwitchId> mayBegin,
      ToIntBiFunction<SwitchId, Repair> start) {
    this.sessions = sessions;
    this.out = out;
    this.entriesPerSecond = entriesPerSecond;
    this.mayBegin = mayBegin;
    this.start = start;
  }

  int size() {
    return size;
  }

  int switchCount() {
    return lanes.size();
  }

  /** How far the switches have come through their tenants. */
  TenantNumber front() {
    return new TenantNumber((int) front);
  }

  int sizeOf(SwitchId id) {
    Lane lane = lanes.get(id);
    return lane == null ? 0 : lane.byTenant.size();
  }

  /** Whether it has repairs waiting, and is answering those that it has been sent. */
  boolean isAdvancing(SwitchId id) {
    return lanes.containsKey(id) && sessions.reaches(id) && !window.isOverdue(id);
  }

  void add(SwitchId id, Repair repair) {
    Lane lane = lanes.get(id);
    if (lane == null) {
      front = lanes.isEmpty() ? 0 : front;
      lane = new Lane(id, front + 1);
      lanes.put(id, lane);
      ready.add(lane);
    }
    size += lane.byTenant.put(repair.tenant().value(), repair) == null ? 1 : 0;
  }

  /**
   * Starts as many repairs as the time that has passed pays for, and the window has room for.
   *
   * @param share of the rate, which is the whole cluster's
   */
  void release(long elapsedMs, double share) {
    double perMs = entriesPerSecond / 1000.0 * share;
    long burstMs = Math.clamp(elapsedMs, BURST_MS, LONGEST_BURST_MS);
    allowance = Math.min(allowance + perMs * elapsedMs, perMs * burstMs);
    window.advance(out.nowMs());
    for (int left = Math.min(blocked.size(), BLOCKED_CHECKED_PER_FLUSH); left > 0; left--) {
      Lane lane = blocked.remove();
      (isBlocked(lane) ? blocked : ready).add(lane);
    }
    int haste = lanes.size() <= RepairWindow.FEW_SWITCHES ? HASTE_FOR_FEW : 1;
    int slices =
        Math.clamp(
            haste * SLICES_PER_MS * elapsedMs, MIN_SLICES_PER_FLUSH, haste * MAX_SLICES_PER_FLUSH);
    while (slices > 0 && allowance > 0 && window.hasRoom(lanes.size()) && !ready.isEmpty()) {
      Lane lane = ready.remove();
      if (!sessions.reaches(lane.id)) {
        // It is surveyed again when it returns.
        size -= lane.byTenant.size();
        lanes.remove(lane.id);
      } else if (isBlocked(lane)) {
        blocked.add(lane);
      } else if (!lane.byTenant.containsKey((int) lane.position)) {
        lane.moveToNextRepair();
        ready.add(lane);
      } else {
        slices -= startBatch(lane);
      }
    }
  }

  private boolean isBlocked(Lane lane) {
    return sessions.reaches(lane.id)
        && !(window.hasRoomFor(lane.id, lanes.size()) && mayBegin.test(lane.id));
  }

  /** Returns how many repairs it has taken. */
  private int startBatch(Lane lane) {
    front = Math.max(front, lane.position);
    int slices = 0;
    int entries = 0;
    while (slices < SLICES_PER_BATCH
        && entries < ENTRIES_PER_BATCH
        && entries < allowance
        && lane.byTenant.remove((int) lane.position) instanceof Repair repair) {
      slices++;
      entries += start.applyAsInt(lane.id, repair);
      if (!lane.byTenant.isEmpty()) {
        lane.moveToNextRepair();
      }
    }
    size -= slices;
    allowance -= entries;
    if (entries > 0) {
      window.add(
          lane.id, entries + ENTRIES_PER_WRITE * slices, out.nowMs(), sessions.answersOf(lane.id));
    }
    if (lane.byTenant.isEmpty()) {
      lanes.remove(lane.id);
    } else {
      ready.add(lane);
    }
    return slices;
  }
}
