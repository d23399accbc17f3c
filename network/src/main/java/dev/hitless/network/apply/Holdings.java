package dev.hitless.network.apply;

import dev.hitless.network.source.Effort;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.SwitchId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Where the addresses of one version of IP are, by the endpoints of one file. */
final class Holdings {
  private static final int STEPS_PER_BIT = 10;

  private final IpVersion version;
  private final Effort effort;
  private final List<Endpoint> endpoints;
  private final NavigableSet<Prefix> prefixes = new TreeSet<>();
  private final SortedMap<SwitchId, List<Endpoint>> byEdge;
  private final Map<Prefix, AddressSet> regions = new HashMap<>();
  private final Map<SwitchId, AddressSet> heldByEdge = new HashMap<>();
  private final AddressSet held;
  private AddressSet heldTwice = AddressSet.NONE;

  Holdings(List<Endpoint> all, IpVersion version, Effort effort) {
    this.version = version;
    this.effort = effort;
    endpoints = all.stream().filter(each -> each.address().version() == version).toList();
    AddressSet found = AddressSet.NONE;
    for (Endpoint each : endpoints) {
      found = found.or(setOf(each.address()));
      if (!prefixes.add(each.address())) {
        heldTwice = heldTwice.or(setOf(each.address()));
      }
    }
    held = found;
    byEdge =
        endpoints.stream()
            .collect(Collectors.groupingBy(Endpoint::switchId, TreeMap::new, Collectors.toList()));
  }

  private AddressSet setOf(Prefix prefix) {
    effort.spend(STEPS_PER_BIT * (1L + prefix.length()));
    return AddressSet.of(prefix);
  }

  List<Endpoint> endpoints() {
    return endpoints;
  }

  Iterable<SwitchId> edges() {
    return byEdge.keySet();
  }

  /** Those on that switch, and on that port unless it is {@link Match#ANY}. */
  List<Endpoint> at(SwitchId on, int port) {
    return byEdge.getOrDefault(on, List.of()).stream()
        .filter(each -> port == Match.ANY || each.attachment().port() == port)
        .toList();
  }

  boolean hasEndpointWith(Prefix address) {
    return prefixes.contains(address);
  }

  AddressSet held() {
    return held;
  }

  /** Those of the machines that have a second place. */
  AddressSet heldTwice() {
    return heldTwice;
  }

  AddressSet heldOn(SwitchId edge) {
    return heldByEdge.computeIfAbsent(edge, _ -> heldBy(at(edge, Match.ANY)));
  }

  AddressSet heldBy(List<Endpoint> some) {
    return some.stream()
        .map(each -> regionOf(each.address()))
        .reduce(AddressSet.NONE, AddressSet::or);
  }

  /** What the default route has, if there is one. */
  AddressSet outside() {
    return hasEndpointWith(version.any()) ? regionOf(version.any()) : AddressSet.NONE;
  }

  /** The prefix, less the endpoints inside it. */
  AddressSet regionOf(Prefix outer) {
    effort.spend(STEPS_PER_BIT * (1L + outer.length()));
    return regions.computeIfAbsent(
        outer,
        _ ->
            prefixes.tailSet(outer, false).stream()
                .takeWhile(outer::overlaps)
                .map(this::setOf)
                .reduce(setOf(outer), AddressSet::minus));
  }
}
