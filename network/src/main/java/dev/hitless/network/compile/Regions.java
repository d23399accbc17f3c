package dev.hitless.network.compile;

import dev.hitless.network.source.Effort;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.network.source.Selection;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Prefix;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Divides the addresses so that no rule tells two of one region apart. A region is a prefix that
 * the file names, less those that it names inside. Regions are numbered, and a set of them is a
 * BitSet.
 */
final class Regions {
  private final Prefix all;
  private final List<Prefix> prefixes;

  /** By region: that of the endpoint's prefix which has its addresses, or -1. */
  private final int[] holders;

  private final Map<String, List<Integer>> byEndpoint = new HashMap<>();
  private final Map<Integer, Endpoint> endpoints = new HashMap<>();
  private final Map<Selection, BitSet> selected = new HashMap<>();
  private final BitSet held = new BitSet();
  private final Effort effort;

  /** The endpoints must all be of that version. */
  Regions(Network network, IpVersion version, Effort effort) {
    all = version.any();
    this.effort = effort;
    var named = new TreeSet<Prefix>();
    network.endpoints().forEach(each -> named.add(each.address()));
    network.clauses().stream()
        .flatMap(each -> Stream.of(each.from(), each.to()))
        .distinct()
        .forEach(
            side -> {
              named.addAll(side.included().prefixes());
              named.addAll(side.excepted().prefixes());
            });
    prefixes = named.stream().filter(all::contains).toList();
    holders = new int[prefixes.size()];
    Arrays.fill(holders, -1);
    network.endpoints().forEach(each -> endpoints.putIfAbsent(of(each.address()), each));
    for (int region = 0; region < holders.length; region++) {
      if (endpoints.containsKey(region)) {
        Arrays.fill(holders, region, endOf(prefix(region)), region);
      }
      if (endpoints.get(holders[region]) instanceof Endpoint holder) {
        held.set(region);
        byEndpoint.computeIfAbsent(holder.name(), _ -> new ArrayList<>()).add(region);
      }
    }
  }

  IpVersion version() {
    return all.version();
  }

  int count() {
    return prefixes.size();
  }

  Prefix prefix(int region) {
    return prefixes.get(region);
  }

  /** Negative if the file doesn't name it. */
  int of(Prefix prefix) {
    return Collections.binarySearch(prefixes, prefix);
  }

  /** The first region after those that make up that prefix. */
  int endOf(Prefix prefix) {
    int last = of(prefix.last());
    return last < 0 ? -1 - last : last + 1;
  }

  /** Those that may be joined with their other halves: all but single addresses that have none. */
  BitSet joinable() {
    var joinable = new BitSet();
    for (int region = 0; region < count(); region++) {
      Prefix own = prefix(region);
      Prefix pair = own.withLength(Math.max(0, own.length() - 1));
      joinable.set(region, !own.isSingle() || (of(pair.first()) >= 0 && of(pair.last()) >= 0));
    }
    return joinable;
  }

  boolean isAnEndpoints(Prefix prefix) {
    return endpoints.containsKey(of(prefix));
  }

  boolean anyEndpointHas(Selection side) {
    return of(side).intersects(held);
  }

  /** The region must lie within some endpoint's addresses. */
  Endpoint holderOf(int region) {
    return Objects.requireNonNull(endpoints.get(holders[region]));
  }

  /** The regions of the endpoints' own prefixes that have any of those. */
  BitSet holdersOf(BitSet regions) {
    var found = new BitSet();
    effort.spend(regions.cardinality());
    regions.stream()
        .map(region -> holders[region])
        .filter(holder -> holder >= 0)
        .forEach(found::set);
    return found;
  }

  /** The caller must not change it. */
  BitSet of(Selection side) {
    return selected.computeIfAbsent(
        side,
        _ -> {
          effort.spend(count());
          BitSet regions = of(side.included());
          regions.andNot(of(side.excepted()));
          return regions;
        });
  }

  private BitSet of(Selection.Members members) {
    var regions = new BitSet();
    members
        .endpoints()
        .forEach(name -> byEndpoint.getOrDefault(name, List.of()).forEach(regions::set));
    members.prefixes().stream()
        .filter(all::contains)
        .forEach(prefix -> regions.set(of(prefix), endOf(prefix)));
    return regions;
  }

  /**
   * The prefix that a rule can match in place of a group, if the side is written as one and has no
   * holes.
   */
  Optional<Prefix> asOnePrefix(Selection side) {
    if (side.form() != Selection.Form.ONE_ENDPOINT_OR_PREFIX) {
      return side.form() == Selection.Form.ANY ? Optional.of(all) : Optional.empty();
    }
    BitSet regions = of(side);
    int first = regions.nextSetBit(0);
    return first >= 0
            && regions.nextClearBit(first) == regions.length()
            && regions.length() == endOf(prefix(first))
        ? Optional.of(prefix(first))
        : Optional.empty();
  }
}
