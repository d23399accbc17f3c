package dev.hitless.controller.core.underlay;

import static dev.hitless.policy.RouteTable.KEYS_PER_LAYER;
import static dev.hitless.policy.RouteTable.LAYERS;

import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchLabels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Every switch's routes, in rounds. A route leads only to switches that got theirs in an earlier
 * round. So a frame follows old routes until it meets a new one, and only new ones from there: it
 * never loops and meets no gap, whatever the switches held before. Immutable once it is made, which
 * is work for a worker.
 */
public final class RoutePlan {
  /** No frame lives for so many hops. */
  static final int MAX_STEPS = 4_096;

  /** The detours come first, so that no route lacks them. */
  private static final int FIRST_SHORTEST_ROUND = MAX_STEPS;

  static final int CLEARING_ROUND = 2 * MAX_STEPS;

  /** After the last round. */
  public static final int END = CLEARING_ROUND + 1;

  private final Topology topology;
  private final LinkGraph graph;
  private final PlannedRoutes[] byLabel;
  private final SortedMap<SwitchId, PlannedRoutes> bySwitch = new TreeMap<>();

  /** How each search went, by its first key. */
  private final Map<Integer, List<RouteSearch.Step>> courses = new HashMap<>();

  private RoutePlan(Topology topology) {
    this.topology = topology;
    graph = new LinkGraph(topology);
    byLabel = new PlannedRoutes[graph.nodeCount()];
    Arrays.setAll(byLabel, PlannedRoutes::new);
  }

  public static RoutePlan of(Topology topology) {
    var plan = new RoutePlan(topology);
    plan.bases().forEach(plan::search);
    plan.finish(PlannedRoutes::new);
    return plan;
  }

  /**
   * The same as {@link #of} makes. But a search is repeated only at the switches whose links have
   * changed, unless that shows that others would find something else.
   */
  public RoutePlan changedTo(Topology next) {
    if (!hasLabelsOf(next)) {
      return of(next);
    }
    var plan = new RoutePlan(next);
    BitSet changed = plan.graph.differingFrom(graph);
    var region = new RouteSearch.Region(plan.graph, changed);
    var searched = new BitSet();
    plan.bases()
        .forEach(
            base -> {
              if (!plan.replay(base, this, region)) {
                plan.search(base);
                searched.set(base, base + Long.SIZE);
              }
            });
    IntStream.range(0, byLabel.length)
        .filter(node -> !changed.get(node))
        .forEach(node -> plan.byLabel[node].addAllBut(searched, byLabel[node]));
    plan.finish(this::routesOf);
    return plan;
  }

  boolean hasLabelsOf(Topology other) {
    return other.fabric().labels().names().equals(topology.fabric().labels().names());
  }

  private IntStream bases() {
    return IntStream.iterate(0, base -> base < byLabel.length, base -> base + Long.SIZE);
  }

  private void search(int base) {
    long[] onlyChoices = new long[graph.targetsFrom(base) == 0 ? 0 : graph.head.length];
    for (int layer = 0; layer < LAYERS; layer++) {
      courses.put(
          layer * KEYS_PER_LAYER + base,
          new RouteSearch(graph, base, layer).run(onlyChoices, sinkOf(layer)));
    }
  }

  private boolean replay(int base, RoutePlan before, RouteSearch.Region region) {
    var found = new ArrayList<Runnable>();
    region.forgetOnlyChoices();
    boolean holds =
        IntStream.range(0, LAYERS)
            .allMatch(
                layer -> {
                  int key = layer * KEYS_PER_LAYER + base;
                  List<RouteSearch.Step> course = Objects.requireNonNull(before.courses.get(key));

                  var search = new RouteSearch(graph, base, layer);
                  if (search.startsAs(new RouteSearch(before.graph, base, layer))) {
                    search
                        .replay(
                            course,
                            (node, step) -> before.byLabel[node].keysIn(roundOf(layer, step), key),
                            region,
                            (node, step, first, last, ports) ->
                                found.add(
                                    () -> sinkOf(layer).accept(node, step, first, last, ports)))
                        .ifPresent(same -> courses.put(key, same));
                  }
                  return courses.containsKey(key);
                });
    if (holds) {
      found.forEach(Runnable::run);
    }
    return holds;
  }

  private RouteSearch.Sink sinkOf(int layer) {
    int keys = layer * KEYS_PER_LAYER;
    return (node, step, first, last, ports) ->
        byLabel[node].add(roundOf(layer, step), keys + first, keys + last, ports);
  }

  private static int roundOf(int layer, int step) {
    return (layer == 0 ? FIRST_SHORTEST_ROUND : 0) + step;
  }

  private void finish(IntFunction<PlannedRoutes> earlier) {
    var used = new BitSet();
    SwitchLabels labels = topology.fabric().labels();
    topology.fabric().switches().forEach(each -> used.set(labels.of(each.id())));
    used.and(labels.targets());
    for (int label = 0; label < byLabel.length; label++) {
      boolean isTarget = used.get(label);
      used.clear(label);
      clearAllBut(used, byLabel[label]);
      used.set(label, isTarget);
      byLabel[label] = byLabel[label].finish(earlier.apply(label));
    }
    topology
        .fabric()
        .switches()
        .forEach(each -> bySwitch.put(each.id(), byLabel[labels.of(each.id())]));
  }

  private static void clearAllBut(BitSet used, PlannedRoutes routes) {
    for (int first = 0; first < KEYS_PER_LAYER; ) {
      int until = used.nextSetBit(first) < 0 ? KEYS_PER_LAYER : used.nextSetBit(first);
      for (int keys = 0; keys < LAYERS * KEYS_PER_LAYER; keys += KEYS_PER_LAYER) {
        routes.add(CLEARING_ROUND, keys + first, keys + until - 1, List.of());
      }
      first = used.nextClearBit(until);
    }
  }

  public Topology topology() {
    return topology;
  }

  public SortedMap<SwitchId, PlannedRoutes> bySwitch() {
    return bySwitch;
  }

  /** If not, as while its links come back one by one, it would drop what they might send to it. */
  boolean reachesAsFarAsItsNeighbours(SwitchId id) {
    int reach = reachOf(id);
    return reach > 0
        && topology.fabric().require(id).links().values().stream()
            .allMatch(link -> reachOf(link.peer().switchId()) <= reach);
  }

  private int reachOf(SwitchId id) {
    int label = topology.fabric().labels().of(id);
    return byLabel[label].keyCountIn(FIRST_SHORTEST_ROUND, CLEARING_ROUND)
        + (graph.targets.get(label) ? 1 : 0);
  }

  LinkGraph graph() {
    return graph;
  }

  PlannedRoutes routesOf(int label) {
    return byLabel[label];
  }

  /** Those of the other layers are the first so many. */
  int detourRounds() {
    return courses.entrySet().stream()
        .filter(each -> each.getKey() >= KEYS_PER_LAYER)
        .mapToInt(each -> each.getValue().size())
        .max()
        .orElse(0);
  }

  /** Those of the first layer, in order. */
  List<Integer> shortestRounds() {
    int steps =
        bases().map(base -> Objects.requireNonNull(courses.get(base)).size()).max().orElse(0);
    return IntStream.range(0, steps).mapToObj(step -> roundOf(0, step)).toList();
  }
}
