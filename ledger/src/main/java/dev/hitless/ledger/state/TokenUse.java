package dev.hitless.ledger.state;

import dev.hitless.policy.Fabric;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.Retention;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/** What the tenants that are charged to one operator's token take together, and its bounds. */
final class TokenUse {
  private static final int TENANTS = 0;
  private static final int BYTES = 1;
  private static final String USE_BY = "use by ";
  private static final String BYTES_BY = "bytes by ";

  private final String token;
  private final StoredSums sums;
  private final StoredSums.Sums overall;

  TokenUse(String token, StoredSums sums) {
    this.token = token;
    this.sums = sums;
    overall = sums.named(USE_BY + token);
  }

  /** Every token that has tenants, and some others, in the order of their names. */
  static List<TokenUse> all(StoredSums sums) {
    return sums.namesFrom(USE_BY).stream()
        .map(name -> new TokenUse(name.substring(USE_BY.length()), sums))
        .toList();
  }

  boolean hasUsedHalfOfItsBytes(Retention limits) {
    return overall.get(BYTES) >= limits.getTokenBytes() / 2;
  }

  /** The numbers of the tenants whose bytes it is charged, in order. */
  int[] tenants() {
    return sums.named(BYTES_BY + token).all().keySet().intStream().sorted().toArray();
  }

  private StoredSums.Sums storedRoomOn(SwitchId on) {
    return sums.named("entries on " + on + " by " + token);
  }

  private TableCounts roomOn(SwitchId on) {
    var room = new TableCounts();
    TableCounts.read(storedRoomOn(on), room.held, room.least);
    return room;
  }

  /** Takes away a tenant's part of the tables as it was, and adds it as it is. */
  void recount(Tenant before, Tenant after) {
    var switches = new HashSet<SwitchId>();
    if (before.chargedTo().isEmpty()) {
      switches.addAll(after.committed().switches());
    }
    if (counts(before) != counts(after)) {
      overall.add(TENANTS, counts(after) ? 1 : -1);
    }
    for (Tenant each : List.of(before, after)) {
      switches.addAll(each.untidy());
      switches.addAll(each.reserved().keySet());
    }
    for (SwitchId on : switches) {
      TableCounts sum = roomOn(on).add(partOf(before, on), -1).add(partOf(after, on), 1);
      TableCounts.write(storedRoomOn(on), sum.held, sum.least);
    }
  }

  private static boolean counts(Tenant tenant) {
    return !tenant.chargedTo().isEmpty() && !tenant.isDeleted();
  }

  void setBytes(TenantNumber tenant, long now) {
    overall.add(BYTES, now - sums.named(BYTES_BY + token).set(tenant.value(), now));
  }

  private static TableCounts partOf(Tenant tenant, SwitchId on) {
    if (tenant.chargedTo().isEmpty()) {
      return new TableCounts();
    }
    Slice current = tenant.committed().sliceOn(on);
    Slice next = tenant.open().map(wave -> wave.result().sliceOn(on)).orElse(current);
    int[] least =
        TableUsage.TABLES.stream()
            .mapToInt(each -> Math.min(each.in(current), each.in(next)))
            .toArray();
    return new TableCounts(TableUsage.Table.in(tenant.sliceOn(on)), least)
        .add(RollbackReservations.roomFor(on, tenant), 1);
  }

  Optional<Blocker> obstacleToCreating(Tenant tenant, LongSupplier returning, Retention limits) {
    boolean isNew = tenant.chargedTo().isEmpty() && tenant.version().equals(Version.NONE);
    if (!isNew && !tenant.isDeleted()) {
      return Optional.empty();
    }
    long count = overall.get(TENANTS) + returning.getAsLong();
    return count >= limits.getTokenTenants()
        ? exceeded(
            "token %s has %d tenants, and may create no more. Use one of those, or have --max-token-tenants raised"
                .formatted(token, count))
        : Optional.empty();
  }

  Optional<Blocker> obstacleToStoring(Retention limits) {
    return overall.get(BYTES) >= limits.getTokenBytes()
        ? exceeded(
            "the tenants of token %s take all the room on the controllers' disks that they may. Wait for history to expire, or have --max-token-bytes raised"
                .formatted(token))
        : Optional.empty();
  }

  /**
   * A change that adds nothing to the switch always passes.
   *
   * @param counted the tenant as these sums have it, which a record may have moved on from
   */
  Optional<Blocker> obstacleOn(
      Fabric.Switch on, Tenant counted, Tenant tenant, Policy result, Retention limits) {
    SwitchId id = on.id();
    long share = shareOf(on, limits);
    int[] now = TableUsage.Table.in(tenant.sliceOn(id));
    int[] then = TableUsage.Table.in(tenant.sliceOn(id, result));
    List<TableUsage.Table> growing =
        TableUsage.TABLES.stream()
            .filter(each -> then[each.ordinal()] > now[each.ordinal()])
            .toList();
    if (share >= on.capacity() || growing.equals(List.of(TableUsage.Table.VERSIONS))) {
      return Optional.empty();
    }
    TableCounts others = roomBeside(counted, id);
    Optional<Blocker> found = Optional.empty();
    for (TableUsage.Table table : growing) {
      int index = table.ordinal();
      int needed = others.held[index] + then[index];
      if (needed > share) {
        var both = LiveSlice.of(id, List.of(tenant.committed(), result), tenant.committed());
        int atBest = others.least[index] + TableUsage.Table.in(both)[index];
        String why =
            "the tenants of token %s may have %d %s on %s, and would have %d while this change is made. Split the change, delete some, or have --max-token-table-percent raised"
                .formatted(token, share, table.contents, id, atBest > share ? atBest : needed);
        if (atBest > share) {
          return exceeded(why);
        }
        found = Optional.of(Blocker.passing(Refusal.Reason.QUOTA, why));
      }
    }
    return found;
  }

  /** The same for the table of attachments, with their twins. No sum has those. */
  Optional<Blocker> obstacleOfTwins(
      TwinUsage twins,
      Fabric.Switch on,
      Tenant counted,
      Tenant tenant,
      Policy result,
      Retention limits) {
    long share = shareOf(on, limits);
    if (share >= on.capacity()) {
      return Optional.empty();
    }
    int table = TableUsage.Table.ATTACHMENTS.ordinal();
    TableCounts plain = roomBeside(counted, on.id());
    plain.held[table] += tenant.sliceOn(on.id()).size().attachments();
    plain.least[table] += tenant.committed().sliceOn(on.id()).attachmentFlowCount();
    return twins
        .shortageOf(token, (int) share, tenant, result, plain)
        .map(
            it -> {
              String why =
                  "the tenants of token %s may have %d attachments on %s, which leaves %d, and this change needs %d. One without addresses counts twice beside a rule for IPv6. Give them addresses, delete some, or have --max-token-table-percent raised"
                      .formatted(token, share, on.id(), it.free(), it.needed());
              return it.isLasting()
                  ? Blocker.lasting(Refusal.Reason.QUOTA, why)
                  : Blocker.passing(Refusal.Reason.QUOTA, why);
            });
  }

  private static long shareOf(Fabric.Switch on, Retention limits) {
    return Math.ceilDiv((long) on.capacity() * limits.getTokenTablePercent(), 100);
  }

  /** A deleted tenant may still be counted for the token that had it before. */
  private TableCounts roomBeside(Tenant counted, SwitchId on) {
    return counted.chargedTo().equals(token) ? roomOn(on).add(partOf(counted, on), -1) : roomOn(on);
  }

  private static Optional<Blocker> exceeded(String why) {
    return Optional.of(Blocker.lasting(Refusal.Reason.QUOTA, why));
  }
}
