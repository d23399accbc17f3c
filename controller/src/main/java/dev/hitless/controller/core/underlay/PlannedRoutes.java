package dev.hitless.controller.core.underlay;

import dev.hitless.policy.RouteTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The routes that one switch is to get, each with the round in which it may. For a key that has
 * none here, the switch keeps what it has. A route takes one word.
 */
public final class PlannedRoutes {
  // first:17 last:17 round:14 ports:15
  private static final int INDEX_BITS = 15;
  private static final int LAST_AT = INDEX_BITS + 14;
  private static final int KEY_BITS = 17;
  private static final long WAY_MASK = (1L << LAST_AT) - 1;

  private final int label;
  private final List<List<Integer>> portLists = new ArrayList<>();
  private Map<List<Integer>, Integer> indexOfPorts = new HashMap<>();

  /** Once it is finished, in the order of their keys, and each as long as it can be. */
  private long[] routes = new long[16];

  private int count;
  private int[] rounds = {};
  private long digest;

  PlannedRoutes(int label) {
    this.label = label;
  }

  void add(int round, int first, int last, List<Integer> ports) {
    int index = indexOfPorts.computeIfAbsent(ports, _ -> portLists.size());
    if (index == portLists.size()) {
      portLists.add(List.copyOf(ports));
    }
    if (count == routes.length) {
      join();
      routes = Arrays.copyOf(routes, 2 * count + 16);
    }
    routes[count++] = pack(first, last, (long) round << INDEX_BITS | index);
  }

  private void join() {
    Arrays.sort(routes, 0, count);
    int kept = 0;
    for (int at = 0; at < count; at++) {
      long route = routes[at];
      if (kept > 0
          && last(routes[kept - 1]) + 1 == first(route)
          && ((routes[kept - 1] ^ route) & WAY_MASK) == 0) {
        route = pack(first(routes[--kept]), last(route), route & WAY_MASK);
      }
      routes[kept++] = route;
    }
    count = kept;
  }

  /** Takes over those of its routes that lead to none of these labels. */
  void addAllBut(BitSet labels, PlannedRoutes other) {
    for (long route : other.routes) {
      for (int from = first(route);
          from <= last(route) && round(route) < RoutePlan.CLEARING_ROUND; ) {
        int label = from % RouteTable.KEYS_PER_LAYER;
        int change = labels.get(label) ? labels.nextClearBit(label) : labels.nextSetBit(label);
        int until =
            Math.min(
                last(route) + 1, from - label + (change < 0 ? RouteTable.KEYS_PER_LAYER : change));
        if (!labels.get(label)) {
          add(round(route), from, until - 1, other.ports(route));
        }
        from = until;
      }
    }
  }

  /** Nothing is added afterwards. Returns the earlier ones if they are the same. */
  PlannedRoutes finish(PlannedRoutes earlier) {
    join();
    routes = Arrays.copyOf(routes, count);
    if (count == earlier.count
        && IntStream.range(0, count)
            .allMatch(
                at ->
                    (routes[at] ^ earlier.routes[at]) >>> INDEX_BITS == 0
                        && ports(routes[at]).equals(earlier.ports(earlier.routes[at])))) {
      return earlier;
    }
    indexOfPorts = Map.of();
    rounds = Arrays.stream(routes).mapToInt(PlannedRoutes::round).distinct().sorted().toArray();
    digest = table().digest();
    return this;
  }

  private static long pack(int first, int last, long way) {
    return ((long) first << KEY_BITS | last) << LAST_AT | way;
  }

  private static int first(long route) {
    return (int) (route >>> (LAST_AT + KEY_BITS));
  }

  private static int last(long route) {
    return (int) (route >>> LAST_AT) & ((1 << KEY_BITS) - 1);
  }

  private static int round(long route) {
    return (int) ((route & WAY_MASK) >>> INDEX_BITS);
  }

  private List<Integer> ports(long route) {
    return portLists.get((int) route & ((1 << INDEX_BITS) - 1));
  }

  private RouteTable.Run unpack(long route) {
    return new RouteTable.Run(first(route), last(route), ports(route));
  }

  public RouteTable table() {
    return RouteTable.of(label, Arrays.stream(routes).mapToObj(this::unpack).toList());
  }

  /** That of {@link #table}. */
  long digest() {
    return digest;
  }

  /** The first round from that one on in which it has routes; {@link RoutePlan#END} if none. */
  public int nextRound(int from) {
    int found = Arrays.binarySearch(rounds, from);
    int at = found < 0 ? -1 - found : found;
    return at == rounds.length ? RoutePlan.END : rounds[at];
  }

  public List<RouteTable.Run> in(int round) {
    return in(round, round + 1);
  }

  /** From the first of those rounds until before the second. */
  List<RouteTable.Run> in(int from, int until) {
    return Arrays.stream(routes)
        .filter(route -> round(route) >= from && round(route) < until)
        .mapToObj(this::unpack)
        .toList();
  }

  /** Of all rounds, those that lead to these labels. */
  List<RouteTable.Run> towards(BitSet labels) {
    var others = new BitSet();
    others.set(0, RouteTable.KEYS_PER_LAYER);
    others.andNot(labels);
    var some = new PlannedRoutes(label);
    some.addAllBut(others, this);
    return some.finish(this).in(0, RoutePlan.CLEARING_ROUND);
  }

  BitSet targets() {
    var targets = new BitSet();
    in(0, RoutePlan.CLEARING_ROUND).stream()
        .filter(run -> !run.ports().isEmpty())
        .forEach(run -> targets.set(run.first(), run.last() + 1));
    return targets.get(0, RouteTable.KEYS_PER_LAYER);
  }

  /** In so many layers. */
  BitSet targetsDifferingFrom(PlannedRoutes other, int layers) {
    var byPorts = new HashMap<List<Integer>, BitSet>();
    for (PlannedRoutes each : List.of(this, other)) {
      for (long route : each.routes) {
        if (first(route) < layers * RouteTable.KEYS_PER_LAYER
            && round(route) < RoutePlan.CLEARING_ROUND) {
          byPorts
              .computeIfAbsent(each.ports(route), _ -> new BitSet())
              .flip(first(route), last(route) + 1);
        }
      }
    }
    var differing = new BitSet();
    byPorts
        .values()
        .forEach(
            keys -> keys.stream().forEach(key -> differing.set(key % RouteTable.KEYS_PER_LAYER)));
    return differing;
  }

  /** How many keys get their routes from the first of those rounds until before the second. */
  int keyCountIn(int from, int until) {
    return Arrays.stream(routes)
        .filter(route -> round(route) >= from && round(route) < until)
        .mapToInt(route -> last(route) - first(route) + 1)
        .sum();
  }
}
