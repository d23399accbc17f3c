package dev.hitless.controller.core.underlay;

import dev.hitless.policy.RouteTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The routes that one switch is to get, each with the round in which it may. For a key that has
 * none here, the switch keeps what it has. A route takes one word.
 */
public final class PlannedRoutes {
  // round:15 first:17 last:17 ports:15
  private static final int INDEX_BITS = 15;
  private static final int KEY_BITS = 17;
  private static final int ROUND_AT = INDEX_BITS + 2 * KEY_BITS;

  private final int label;
  private final List<List<Integer>> portLists = new ArrayList<>();
  private Map<List<Integer>, Integer> indexOfPorts = new HashMap<>();
  private final int[] latestOfLayer = new int[RouteTable.LAYERS];
  private long[] routes = new long[16];
  private int count;
  private long digest;

  PlannedRoutes(int label) {
    this.label = label;
  }

  void add(int round, int first, int last, List<Integer> ports) {
    int index = indexOfPorts.computeIfAbsent(ports, _ -> portLists.size());
    if (index == portLists.size()) {
      portLists.add(List.copyOf(ports));
    }
    int layer = first / RouteTable.KEYS_PER_LAYER;
    int at = latestOfLayer[layer];
    if (count > 0 && first > 0 && routes[at] == pack(round, key(routes[at], 1), first - 1, index)) {
      routes[at] = pack(round, key(routes[at], 1), last, index);
    } else {
      routes = count < routes.length ? routes : Arrays.copyOf(routes, count + count / 2);
      at = count++;
      routes[at] = pack(round, first, last, index);
    }
    // Only a route that ends where its search does can go on in the next.
    latestOfLayer[layer] = (last + 1) % Long.SIZE == 0 ? at : latestOfLayer[layer];
  }

  /** Nothing is added afterwards. */
  void finish() {
    routes = Arrays.copyOf(routes, count);
    indexOfPorts = Map.of();
    digest = table().digest();
    Arrays.sort(routes);
  }

  private static long pack(int round, int first, int last, int index) {
    return (((long) round << KEY_BITS | first) << KEY_BITS | last) << INDEX_BITS | index;
  }

  private static int key(long route, int place) {
    return (int) (route >>> (INDEX_BITS + place * KEY_BITS)) & ((1 << KEY_BITS) - 1);
  }

  private RouteTable.Run unpack(long route) {
    return new RouteTable.Run(
        key(route, 1), key(route, 0), portLists.get((int) route & ((1 << INDEX_BITS) - 1)));
  }

  public RouteTable table() {
    return RouteTable.of(
        label,
        Arrays.stream(routes)
            .mapToObj(this::unpack)
            .sorted(Comparator.comparingInt(RouteTable.Run::first))
            .toList());
  }

  /** That of {@link #table}. */
  long digest() {
    return digest;
  }

  /** The first round from that one on in which it has routes; {@link RoutePlan#END} if none. */
  public int nextRound(int from) {
    int at = indexOf(from);
    return at == count ? RoutePlan.END : (int) (routes[at] >>> ROUND_AT);
  }

  public List<RouteTable.Run> in(int round) {
    return Arrays.stream(routes, indexOf(round), indexOf(round + 1))
        .mapToObj(this::unpack)
        .toList();
  }

  private int indexOf(int round) {
    int found = Arrays.binarySearch(routes, (long) round << ROUND_AT);
    return found < 0 ? -1 - found : found;
  }
}
