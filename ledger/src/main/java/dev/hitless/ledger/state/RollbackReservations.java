package dev.hitless.ledger.state;

import dev.hitless.policy.Attachment;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * The room and the attachments that one switch keeps for the rollbacks of unconfirmed commits. They
 * may be in use all the same, or kept for two tenants, since the first release ignores them.
 */
final class RollbackReservations {
  private final Map<TenantNumber, TableCounts> byTenant = new HashMap<>();
  private final TableCounts total = new TableCounts();
  // An attachment's place in the upper half, and a tenant's number in the lower.
  private final NavigableSet<Long> places = new TreeSet<>();

  void add(SwitchId on, Tenant tenant) {
    TableCounts room = roomFor(on, tenant);
    byTenant.put(tenant.number(), room);
    total.add(room, 1);
    tenant.reservedOn(on).attachments().forEach(each -> places.add(keyOf(each, tenant)));
  }

  void remove(SwitchId on, Tenant tenant) {
    total.add(byTenant.getOrDefault(tenant.number(), new TableCounts()), -1);
    byTenant.remove(tenant.number());
    tenant.reservedOn(on).attachments().forEach(each -> places.remove(keyOf(each, tenant)));
  }

  /**
   * What its rollback needs beyond what it holds. While the tenant stays on the switch, that takes
   * the spare row like any change: to keep that row for it would stop the others' deletes.
   */
  static TableCounts roomFor(SwitchId on, Tenant tenant) {
    var room = new TableCounts();
    Slice reserved = tenant.reservedOn(on).asFlows();
    if (reserved.isEmpty()) {
      return room;
    }
    LiveSlice live = tenant.sliceOn(on);
    Slice unheld = notIn(live, reserved);
    for (TableUsage.Table table : TableUsage.TABLES) {
      boolean rows = table == TableUsage.Table.VERSIONS;
      boolean stays = !tenant.committed().sliceOn(on).isEmpty();
      room.held[table.ordinal()] = rows && !live.isAbsent() ? 0 : table.in(unheld);
      room.least[table.ordinal()] =
          (rows && stays) || tenant.open().isPresent() ? 0 : table.in(reserved);
    }
    return room;
  }

  /** The flow entries that no row has. */
  static Slice notIn(LiveSlice live, Slice reserved) {
    Slice unheld = reserved.asFlows();
    for (Slice generation : live.generations()) {
      unheld = unheld.minus(generation);
    }
    return unheld;
  }

  /** A tenant may use its own, since a commit of its own ends the window or reserves anew. */
  TableCounts roomKeptFrom(Tenant tenant) {
    return new TableCounts()
        .add(total, 1)
        .add(byTenant.getOrDefault(tenant.number(), new TableCounts()), -1);
  }

  TableCounts room() {
    return total;
  }

  Set<TenantNumber> tenants() {
    return byTenant.keySet();
  }

  /** Those of the attachments that are kept for other tenants. */
  List<Integer> portsKeptFrom(Tenant tenant) {
    return places.stream()
        .filter(key -> key.intValue() != tenant.number().value())
        .map(key -> Attachment.portOf((int) (key >>> Integer.SIZE)))
        .toList();
  }

  /** Whether any VLAN of that port is kept for another tenant. */
  boolean keepsPortFrom(Tenant tenant, int port) {
    long first = (long) new Attachment(port, 1, Attachment.NO_MAC).place() << Integer.SIZE;
    long past = first + ((long) Attachment.UNTAGGED << Integer.SIZE);
    return places.subSet(first, past).stream()
        .anyMatch(key -> key.intValue() != tenant.number().value());
  }

  /** The tenants for which that port and VLAN are kept. */
  List<TenantNumber> claimants(Attachment attachment) {
    long first = (long) attachment.place() << Integer.SIZE;
    return places.isEmpty()
        ? List.of()
        : places.subSet(first, true, first + Integer.MAX_VALUE, true).stream()
            .map(key -> new TenantNumber(key.intValue()))
            .toList();
  }

  private static long keyOf(Attachment attachment, Tenant tenant) {
    return (long) attachment.place() << Integer.SIZE | tenant.number().value();
  }
}
