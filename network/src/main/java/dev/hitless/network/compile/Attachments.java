package dev.hitless.network.compile;

import dev.hitless.network.source.Network;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Subnet;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** What a network's endpoints become. Those that share a port and a VLAN share an attachment. */
final class Attachments {
  private record Place(SwitchId on, int place) {}

  private Attachments() {}

  static void addTo(Entries policy, Network network) {
    var byPlace = new LinkedHashMap<Place, List<Endpoint>>();
    for (Endpoint each : network.endpoints()) {
      if (policy.wants(each.switchId())) {
        byPlace
            .computeIfAbsent(
                new Place(each.switchId(), each.attachment().place()), _ -> new ArrayList<>())
            .add(each);
      }
    }
    var all = new TreeSet<Prefix>();
    network.endpoints().forEach(each -> all.add(each.address()));
    byPlace.forEach(
        (place, sharing) -> {
          Attachment first = sharing.getFirst().attachment();
          Addressing addressing =
              network.isLevel6() ? addressing(sharing, all) : belowLevel6(sharing);
          policy.put(
              place.on(), new Attachment(first.port(), first.vlan(), first.mac(), addressing));
        });
  }

  /** A host has one lease of each version, so the first subnet with DHCP is its own. */
  private static Addressing addressing(List<Endpoint> sharing, NavigableSet<Prefix> all) {
    List<Prefix> own = sharing.stream().map(Endpoint::address).toList();
    if (Addressing.weightOf(own) > Addressing.MAX_ADDRESSES) {
      Endpoint extra = sharing.get(Math.min(Addressing.MAX_ADDRESSES, sharing.size() - 1));
      throw extra
          .line()
          .error(
              "%s makes more than %,d addresses on one port and VLAN, where one of IPv6 counts as four. Join some into a prefix",
              extra.name(), Addressing.MAX_ADDRESSES);
    }
    List<Subnet> subnets =
        Stream.of(IpVersion.values())
            .flatMap(version -> subnetOf(sharing, version).stream())
            .toList();
    List<Prefix> otherGateways =
        sharing.stream()
            .flatMap(each -> each.attachment().addressing().proxyArp().stream())
            .filter(gateway -> subnets.stream().noneMatch(each -> each.prefix().contains(gateway)))
            .toList();
    return new Addressing(
        own,
        subnets,
        othersWithin(own, all, otherGateways),
        sharing.getFirst().attachment().mac() == Attachment.NO_MAC,
        sharing.getFirst().attachment().interfaceId());
  }

  private static Optional<Subnet> subnetOf(List<Endpoint> sharing, IpVersion version) {
    return sharing.stream()
        .flatMap(each -> each.attachment().addressing().subnet(version).stream())
        .min(Comparator.comparing(subnet -> subnet.dhcp().isEmpty()));
  }

  /** A prefix around more than a switch answers for is no segment: its router needs the gateway. */
  private static List<Prefix> othersWithin(
      List<Prefix> own, NavigableSet<Prefix> all, List<Prefix> gateways) {
    var mine = new TreeSet<>(own);
    List<Prefix> others =
        own.stream()
            .filter(outer -> outer.length() > 0)
            .flatMap(outer -> all.tailSet(outer, false).stream().takeWhile(outer::overlaps))
            .distinct()
            .filter(inner -> !mine.contains(inner))
            .toList();
    List<Prefix> whole = others.stream().filter(inner -> !holdsAny(inner, mine)).toList();
    var answered = new LinkedHashSet<Prefix>();
    // Each kind is answered for if all of it still fits.
    for (List<Prefix> kind : List.of(whole, gateways, others)) {
      var more = new LinkedHashSet<>(answered);
      kind.stream()
          .takeWhile(_ -> more.size() <= Addressing.MAX_PROXY_ARP)
          .forEach(prefix -> addWithout(mine, prefix, more));
      if (Addressing.weightOf(List.copyOf(more)) <= Addressing.MAX_PROXY_ARP) {
        answered.addAll(more);
      }
    }
    return List.copyOf(answered);
  }

  private static void addWithout(NavigableSet<Prefix> mine, Prefix prefix, Set<Prefix> pieces) {
    if (!holdsAny(prefix, mine)) {
      pieces.add(prefix);
    } else if (!mine.contains(prefix)) {
      addWithout(mine, prefix.withLength(prefix.length() + 1), pieces);
      addWithout(mine, prefix.last().withLength(prefix.length() + 1), pieces);
    }
  }

  private static boolean holdsAny(Prefix prefix, NavigableSet<Prefix> mine) {
    return mine.ceiling(prefix) instanceof Prefix next && prefix.contains(next);
  }

  private static Addressing belowLevel6(List<Endpoint> sharing) {
    for (Endpoint each : sharing) {
      boolean isUntagged = each.attachment().vlan() == Attachment.UNTAGGED;
      if (isUntagged || !each.attachment().addressing().subnets().isEmpty()) {
        throw each.line()
            .error(
                "%s %s, which needs format level 6. Raise the level first",
                each.name(), isUntagged ? "has no vlan" : "is in a subnet");
      }
    }
    return Addressing.NONE;
  }
}
