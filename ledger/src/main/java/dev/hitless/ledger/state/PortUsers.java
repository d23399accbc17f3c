package dev.hitless.ledger.state;

import dev.hitless.policy.Attachment;
import dev.hitless.policy.InterfaceIds;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.TenantNumber;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/** Which tenants use a switch's ports. */
public final class PortUsers {
  /** One tenant's VLAN at the port of another's interface, which earlier releases allowed. */
  public record Intrusion(SwitchId on, Attachment vlan, TenantId intruder, TenantId owner) {}

  private final Tenants tenants;

  PortUsers(Tenants tenants) {
    this.tenants = tenants;
  }

  /**
   * By place: who has, or will have by an open wave or a rollback, an attachment at those ports.
   */
  public Map<Integer, TenantId> byPlace(SwitchId on, IntPredicate ports) {
    SwitchTotals totals = tenants.on(on);
    IntPredicate isAsked = place -> ports.test(Attachment.portOf(place));
    var users = new TreeMap<Integer, TenantId>();
    var changing = new TreeSet<>(totals.reservations.tenants());
    var names = new HashMap<TenantNumber, TenantId>();
    for (var each : Int2LongMaps.fastIterable(totals.tenantsByPlace())) {
      if (isAsked.test(each.getIntKey())) {
        var number = new TenantNumber((int) each.getLongValue());
        if (tenants.findUnfinished(number).isPresent()) {
          changing.add(number);
        } else {
          users.put(
              each.getIntKey(),
              names.computeIfAbsent(number, _ -> tenants.stored.nameOf(number).orElseThrow()));
        }
      }
    }
    for (TenantNumber number : changing) {
      Tenant tenant = tenants.findUnfinished(number).orElseThrow();
      tenant
          .comingSlicesOn(on)
          .flatMap(slice -> slice.attachmentsAt(isAsked).stream())
          .forEach(each -> users.put(each.place(), tenant.id()));
    }
    return users;
  }

  /**
   * Those that may have an interface or a peering there, in the order of their numbers. No other
   * tenant is read.
   */
  public List<TenantId> withInterfacesOn(SwitchId on) {
    SwitchTotals totals = tenants.on(on);
    return totals.tenantsByPlace().int2LongEntrySet().stream()
        .filter(each -> Attachment.portOf(each.getIntKey()) >= InterfaceIds.FIRST_PORT)
        .map(each -> new TenantNumber((int) each.getLongValue()))
        .distinct()
        .sorted()
        .flatMap(number -> tenants.stored.nameOf(number).stream())
        .toList();
  }

  /** In the order of their places. */
  public List<Intrusion> intrusionsOn(SwitchId on) {
    SwitchTotals totals = tenants.on(on);
    if (!totals.mayHaveHighVlans) {
      return List.of();
    }
    int[] places =
        totals
            .tenantsByPlace()
            .keySet()
            .intStream()
            .filter(NamedInterfaces::isHighVlan)
            .sorted()
            .toArray();
    totals.mayHaveHighVlans = places.length > 0;
    var found = new ArrayList<Intrusion>();
    for (int place : places) {
      var vlan =
          new Attachment(Attachment.portOf(place), Attachment.vlanOf(place), Attachment.NO_MAC);
      Tenant intruder = totals.claimant(vlan).flatMap(tenants::find).orElseThrow();
      new NamedInterfaces(on, intruder, tenants)
          .ownerOfPort(vlan)
          .ifPresent(
              owner -> found.add(new Intrusion(on, vlan, intruder.id(), owner.getKey().id())));
    }
    return found;
  }
}
