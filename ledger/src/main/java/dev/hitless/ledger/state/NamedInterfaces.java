package dev.hitless.ledger.state;

import dev.hitless.policy.Attachment;
import dev.hitless.policy.InterfaceIds;
import dev.hitless.policy.Peering;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps an interface that an attachment names to one tenant of its switch, and its port to that
 * interface.
 */
record NamedInterfaces(SwitchId on, Tenant tenant, Tenants tenants) {

  /** The attachments with ids that the tenant would gain. */
  List<Attachment> addedIn(Slice result) {
    return result.attachmentsWithIds().findAny().isEmpty()
        ? List.of()
        : result
            .attachmentsAlone()
            .minus(tenant.committed().sliceOn(on))
            .attachmentsWithIds()
            .toList();
  }

  /** A switch knows no tenant's name, so it believes that a peering is whose it says. */
  boolean isAnothersPeering(Attachment named) {
    return Peering.withId(named.interfaceId())
        .filter(half -> !half.tenant().equals(tenant.id()))
        .isPresent();
  }

  /** Whether that is a VLAN at a port that an interface can get. */
  static boolean isHighVlan(int place) {
    return Attachment.portOf(place) >= InterfaceIds.FIRST_PORT
        && Attachment.vlanOf(place) != Attachment.UNTAGGED;
  }

  /** Another tenant that has an interface at that VLAN's port or may get it back, and that one. */
  Optional<Map.Entry<Tenant, Attachment>> ownerOfPort(Attachment numbered) {
    return !isHighVlan(numbered.place())
        ? Optional.empty()
        : untaggedAt(numbered.port())
            .filter(held -> !held.getKey().number().equals(tenant.number()))
            .filter(held -> !held.getValue().interfaceId().isEmpty())
            .findFirst();
  }

  /** Whether the tenant has that interface at that port already, or may get it back. */
  boolean isOwn(Attachment named) {
    return tenant
        .possibleSlicesOn(on)
        .flatMap(slice -> slice.attachmentAt(named.port(), Attachment.UNTAGGED).stream())
        .anyMatch(held -> held.interfaceId().equals(named.interfaceId()));
  }

  /** Whether anybody has its place, or may get it back, for anything but that interface. */
  boolean isPlaceTaken(Attachment named) {
    return untaggedAt(named.port())
        .anyMatch(held -> !held.getValue().interfaceId().equals(named.interfaceId()));
  }

  /** Another tenant that has the same interface at any of its ports, and that attachment. */
  Optional<Map.Entry<Tenant, Attachment>> rivalFor(Attachment named) {
    return InterfaceIds.portsOf(named.interfaceId()).stream()
        .filter(port -> port != named.port())
        .flatMap(this::untaggedAt)
        .filter(held -> !held.getKey().number().equals(tenant.number()))
        .filter(held -> held.getValue().interfaceId().equals(named.interfaceId()))
        .findFirst();
  }

  private Stream<Map.Entry<Tenant, Attachment>> untaggedAt(int port) {
    SwitchTotals totals = tenants.on(on);
    var place = new Attachment(port, Attachment.UNTAGGED, Attachment.NO_MAC);
    Stream<TenantNumber> holders =
        Stream.concat(
            totals.claimant(place).stream(), totals.reservations.claimants(place).stream());
    return holders
        .flatMap(number -> tenants.find(number).stream())
        .flatMap(
            holder ->
                holder
                    .possibleSlicesOn(on)
                    .flatMap(slice -> slice.attachmentAt(port, Attachment.UNTAGGED).stream())
                    .map(held -> Map.entry(holder, held)));
  }
}
