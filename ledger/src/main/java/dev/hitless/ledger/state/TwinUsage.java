package dev.hitless.ledger.state;

import dev.hitless.policy.Generations;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.wire.ledger.Refusal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * One switch's table of attachments, with the {@linkplain Generations#ipv6Twins twins}. They depend
 * on the rules beside them, so no sum has them, and counting them reads every slice there. They at
 * most double the use, so that is done only for a table that is over half full.
 */
record TwinUsage(SwitchId on, Tenants tenants) {
  private static final int TABLE = TableUsage.Table.ATTACHMENTS.ordinal();

  /** The entries that a change needs, and those that are free for it now or after collection. */
  record Shortage(int needed, int free, boolean isLasting) {}

  /** As {@link TableUsage#admit}. */
  Optional<Blocker> admit(int capacity, Tenant tenant, Policy result, TableCounts kept) {
    TableUsage tableUsage = tenants.on(on).tableUsage;
    if (!mayOverfill(capacity, tableUsage.use().attachments() + kept.held[TABLE], result)) {
      return Optional.empty();
    }
    return shortage(capacity, tenant, result, tableUsage.with(kept), _ -> true)
        .map(
            it ->
                it.isLasting()
                    ? Blocker.lasting(Refusal.Reason.TABLE_FULL, describe(it))
                    : Blocker.passing(Refusal.Reason.TABLE_FULL, describe(it)));
  }

  /**
   * The same for one token's share.
   *
   * @param plain what that token's tenants hold without their twins, this one's among them
   */
  Optional<Shortage> shortageOf(
      String token, int share, Tenant tenant, Policy result, TableCounts plain) {
    return mayOverfill(share, plain.held[TABLE], result)
        ? shortage(share, tenant, result, plain, other -> tenants.tokenOf(other).equals(token))
        : Optional.empty();
  }

  private boolean mayOverfill(int room, int taken, Policy result) {
    return 2L * (taken + result.sliceOn(on).attachmentFlowCount()) > room;
  }

  private Optional<Shortage> shortage(
      int capacity,
      Tenant tenant,
      Policy result,
      TableCounts plain,
      Predicate<TenantNumber> counted) {
    Policy committed = tenant.committed();
    LiveSlice now = LiveSlice.of(on, tenant.live(), committed);
    int needed = entriesOf(tenant.sliceOn(on, result)) - entriesOf(now);
    if (needed <= 0) {
      return Optional.empty();
    }
    LiveSlice settled = LiveSlice.of(on, List.of(committed), committed);
    int neededAtBest =
        entriesOf(LiveSlice.of(on, List.of(committed, result), committed)) - entriesOf(settled);
    TableCounts taken = twinsBeside(tenant.number(), counted).add(plain, 1);
    int free = Math.max(0, capacity - taken.held[TABLE] - twinsOf(now));
    int freeAtBest = Math.max(0, capacity - taken.least[TABLE] - twinsOf(settled));
    if (needed <= free) {
      return Optional.empty();
    }
    return Optional.of(
        neededAtBest > freeAtBest
            ? new Shortage(neededAtBest, freeAtBest, true)
            : new Shortage(needed, free, false));
  }

  /** Whether all that it holds, and keeps for rollbacks, would fit that capacity. */
  boolean fits(int capacity) {
    SwitchTotals totals = tenants.on(on);
    int plain = totals.tableUsage.with(totals.reservations.room()).held[TABLE];
    return 2L * plain <= capacity
        || plain + twinsBeside(new TenantNumber(0), _ -> true).held[TABLE] <= capacity;
  }

  private String describe(Shortage it) {
    return TableUsage.shortage(on, TableUsage.Table.ATTACHMENTS, it.free(), it.needed())
        + ". One without addresses counts twice beside a rule for IPv6, also beside one that a rollback"
        + " may bring back. See what fills the table: hitless switch show "
        + on;
  }

  /** Those of the other tenants that count, and of their rollbacks. */
  private TableCounts twinsBeside(TenantNumber own, Predicate<TenantNumber> counted) {
    var others = new HashSet<>(tenants.on(on).tenants());
    others.addAll(tenants.on(on).reservations.tenants());
    others.remove(own);
    others.removeIf(counted.negate());
    var twins = new TableCounts();
    for (TenantNumber number : others) {
      Optional<Tenant> unfinished = tenants.findUnfinished(number);
      var slices = new ArrayList<>(tenants.slicesOn(on, number));
      unfinished.ifPresent(tenant -> slices.add(tenant.reservedOn(on)));
      int held = Generations.ipv6Twins(slices);
      twins.held[TABLE] += held;
      twins.least[TABLE] += unfinished.map(this::leastOf).orElse(held);
    }
    return twins;
  }

  private int leastOf(Tenant tenant) {
    int staying =
        Generations.ipv6Twins(List.of(tenant.committed().sliceOn(on), tenant.reservedOn(on)));
    return tenant
        .open()
        .map(wave -> Math.min(staying, Generations.ipv6Twins(List.of(wave.result().sliceOn(on)))))
        .orElse(staying);
  }

  private static int entriesOf(LiveSlice slice) {
    return slice.size().attachments() + twinsOf(slice);
  }

  private static int twinsOf(LiveSlice slice) {
    return Generations.ipv6Twins(slice.generations());
  }
}
