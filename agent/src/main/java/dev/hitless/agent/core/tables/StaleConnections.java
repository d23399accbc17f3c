package dev.hitless.agent.core.tables;

import dev.hitless.agent.core.pipeline.TrackerFlows;
import dev.hitless.openflow.frame.AddressRange;
import dev.hitless.openflow.frame.Ipv6Address;
import dev.hitless.policy.Prefix;
import dev.hitless.wire.agent.TakenAddresses;
import dev.hitless.wire.agent.Write;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/**
 * The connections of a zone that have an end at an address with a new holder, and that the tracker
 * must therefore forget before the switch stamps that holder's version.
 *
 * @param prefixes no two of which overlap
 * @param mayRecur whether the last holder can make more until the new stamp is in effect
 */
public record StaleConnections(int zone, NavigableSet<Prefix> prefixes, boolean mayRecur) {
  /** The stamp is the switch's only note of what it has forgotten. A new zone is empty anyway. */
  public static Optional<StaleConnections> of(
      Write write, InstalledSlice held, InstalledSlice next) {
    if (write.getTakenCount() == 0
        || held.zone() == TrackerFlows.NO_ZONE
        || held.zone() != next.zone()) {
      return Optional.empty();
    }
    int from = held.serving().stamp().version().value();
    int to = next.live().stamp().version().value();
    List<TakenAddresses> passed =
        write.getTakenList().stream()
            .filter(each -> from < each.getVersion() && each.getVersion() <= to)
            .toList();
    var widest = new TreeSet<Prefix>();
    passed.stream()
        .flatMap(each -> each.getPrefixesList().stream())
        .map(Prefix::parse)
        .sorted()
        .filter(prefix -> widest.isEmpty() || !widest.last().contains(prefix))
        .forEachOrdered(widest::add);
    boolean mayRecur = passed.stream().anyMatch(TakenAddresses::getHandedOver);
    return widest.isEmpty()
        ? Optional.empty()
        : Optional.of(new StaleConnections(held.zone(), widest, mayRecur));
  }

  public boolean hasEndAt(Prefix address) {
    return prefixes.floor(address) instanceof Prefix below && below.contains(address);
  }

  public List<AddressRange> ranges() {
    return prefixes.stream()
        .map(each -> new AddressRange(each.isIpv6(), bitsOf(each.first()), bitsOf(each.last())))
        .toList();
  }

  /** As the tracker's keys have it. */
  public static Ipv6Address bitsOf(Prefix address) {
    return address.isIpv6()
        ? new Ipv6Address(address.high(), address.low())
        : new Ipv6Address(0, Integer.toUnsignedLong(address.address()));
  }
}
