package dev.hitless.ledger.state;

import dev.hitless.policy.Attachment;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.TenantNumber;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Which tenants use a switch's ports. */
public final class PortUsers {
  /** One tenant's VLAN at the port of another's interface, which earlier releases allowed. */
  public record Intrusion(SwitchId on, Attachment vlan, TenantId intruder, TenantId owner) {}

  private final Tenants tenants;

  PortUsers(Tenants tenants) {
    this.tenants = tenants;
  }

  /** Those of some ports that such tenants have, or will have by an open wave or a rollback. */
  public Set<Integer> portsOf(Predicate<TenantId> users, SwitchId on, IntPredicate among) {
    SwitchTotals totals = tenants.on(on);
    var ports = new TreeSet<Integer>();
    var changing = new TreeSet<>(totals.reservations.tenants());
    var isUser = new HashMap<TenantNumber, Boolean>();
    for (var each : Int2LongMaps.fastIterable(totals.tenantsByPlace())) {
      int port = Attachment.portOf(each.getIntKey());
      if (among.test(port)) {
        var number = new TenantNumber((int) each.getLongValue());
        if (tenants.findUnfinished(number).isPresent()) {
          changing.add(number);
        } else if (isUser.computeIfAbsent(
            number, _ -> tenants.stored.nameOf(number).filter(users).isPresent())) {
          ports.add(port);
        }
      }
    }
    changing.stream()
        .flatMap(number -> tenants.findUnfinished(number).stream())
        .filter(tenant -> users.test(tenant.id()))
        .flatMap(tenant -> tenant.comingSlicesOn(on))
        .flatMap(slice -> slice.attachmentsAt(at -> among.test(Attachment.portOf(at))).stream())
        .forEach(each -> ports.add(each.port()));
    return ports;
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
