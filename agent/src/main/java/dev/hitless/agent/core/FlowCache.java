package dev.hitless.agent.core;

import dev.hitless.agent.core.tables.InstalledSlice;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Stamp;
import dev.hitless.policy.TenantNumber;
import dev.hitless.protocol.SliceWrites;
import dev.hitless.wire.agent.Write;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * How far a switch's flow cache may lag behind its tables. Packets go by the cache, which the
 * switch revises in the background, so a change that a cached flow may contradict is confirmed only
 * after a wait. Waits are numbered, and each covers all that was changed before it began. Bundles
 * go on meanwhile. See journal/decisions/no-purge.md.
 */
final class FlowCache {
  /** Each takes a connection to the switch. Changes that come meanwhile share the next one. */
  private static final int MAX_WAITS_UNDER_WAY = 8;

  private final Map<TenantNumber, Long> waitByTenant = new HashMap<>();
  private boolean exists;
  private boolean keysHoldStamps;
  private long waitForAll;
  private long lastWanted;
  private long lastBegun;
  private long lastEnded;
  private long lastEndedAtCheck;
  private int underWay;

  void enable() {
    exists = true;
  }

  /** Whether a cached flow may contradict this write, after which the tenant holds {@code next}. */
  boolean mayContradict(Write write, InstalledSlice held, InstalledSlice next) {
    return exists
        && !(keysHoldStamps
            && write.hasCommitted()
            && held instanceof InstalledSlice.Intact before
            && next instanceof InstalledSlice.Intact after
            && before.placement().form() == after.placement().form()
            && held.zone() == next.zone()
            && held.live().stamp().equals(next.live().stamp())
            && Set.copyOf(next.claims()).containsAll(held.claims())
            && showsTheSame(held.live(), next.live(), SliceWrites.stampOf(write.getCommitted())));
  }

  /**
   * No packet has carried a later stamp, so none of those is cached. An earlier one whose row has
   * gone may be forwarded a little longer, by its own version's rules.
   */
  private static boolean showsTheSame(LiveSlice held, LiveSlice next, Stamp committed) {
    return held.seenBy(committed).equals(next.seenBy(committed))
        && next.rows().stream()
            .filter(row -> row.version().isBefore(committed.version()))
            .allMatch(row -> held.at(row.version()).equals(row.slice()));
  }

  /** The tables have taken a write that the cache {@link #mayContradict}. */
  void onSliceChanged(TenantNumber tenant) {
    if (exists) {
      waitByTenant.put(tenant, wantWait());
    }
  }

  /** Anything may have changed, and so may the bits that the cache's keys hold. */
  void onTablesChanged() {
    if (exists) {
      keysHoldStamps = false;
      waitForAll = wantWait();
    }
  }

  private long wantWait() {
    lastWanted = lastBegun + 1;
    return lastWanted;
  }

  void beginWait(Outbox outbox) {
    if (lastBegun < lastWanted && underWay < MAX_WAITS_UNDER_WAY) {
      underWay++;
      outbox.emit(new Effect.AwaitFlowCache(++lastBegun));
    }
  }

  void onRevised(Event.FlowCacheRevised revised) {
    underWay--;
    if (revised.waitNumber() > lastEnded) {
      lastEnded = revised.waitNumber();
      keysHoldStamps = revised.keysHoldStamps() && lastEnded >= waitForAll;
      waitByTenant.values().removeIf(wait -> wait <= lastEnded);
    }
  }

  /** The wait that covers all changes so far. */
  long waitForEveryChange() {
    return lastWanted;
  }

  /** The wait that covers the changes of that tenant's slice so far. */
  long waitFor(TenantNumber tenant) {
    return waitByTenant.getOrDefault(tenant, 0L);
  }

  /** Whether that wait is over, and the one for every change that concerns all tenants. */
  boolean isPast(long wait) {
    return lastEnded >= Math.max(wait, waitForAll);
  }

  /** Whether it is up to date, or a wait has ended since the last call. */
  boolean takeProgress() {
    boolean progressed = lastEnded == lastWanted || lastEnded > lastEndedAtCheck;
    lastEndedAtCheck = lastEnded;
    return progressed;
  }
}
