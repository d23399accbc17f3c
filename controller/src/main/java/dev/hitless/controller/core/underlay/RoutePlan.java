package dev.hitless.controller.core.underlay;

import static dev.hitless.policy.RouteTable.KEYS_PER_LAYER;
import static dev.hitless.policy.RouteTable.LAYERS;

import com.google.common.collect.Lists;
import dev.hitless.ledger.state.ClosedLinks;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchLabels;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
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

  /** By layer, those of the longest search. */
  private final int[] steps = new int[LAYERS];

  private RoutePlan(Topology topology) {
    this.topology = topology;
    graph = new LinkGraph(topology);
    byLabel = new PlannedRoutes[graph.nodeCount()];
    Arrays.setAll(byLabel, PlannedRoutes::new);
  }

  public static RoutePlan of(Topology topology) {
    return of(topology, TargetGroup::in, PlannedRoutes::new);
  }

  static RoutePlan of(
      Topology topology,
      Function<LinkGraph, List<TargetGroup>> grouping,
      IntFunction<PlannedRoutes> earlier) {
    var plan = new RoutePlan(topology);
    Lists.partition(grouping.apply(plan.graph), Long.SIZE).forEach(plan::search);
    plan.finish(earlier);
    return plan;
  }

  /** The same as {@link #of} makes, but it shares the routes of the switches that keep theirs. */
  public RoutePlan changedTo(Topology next) {
    return hasLabelsOf(next) ? of(next, TargetGroup::in, this::routesOf) : of(next);
  }

  boolean hasLabelsOf(Topology other) {
    return other.fabric().labels().names().equals(topology.fabric().labels().names());
  }

  private void search(List<TargetGroup> groups) {
    long[] onlyChoices = new long[graph.head.length];
    for (int layer = 0; layer < LAYERS; layer++) {
      int taken = new RouteSearch(graph, groups, layer).run(onlyChoices, sinkOf(layer));
      steps[layer] = Math.max(steps[layer], taken);
    }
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

  /**
   * Whether it has no routes to a target that now has a link again. A switch that was refilled
   * meanwhile drops the packets which the others' old routes send through it.
   */
  boolean lacksTargetReachableDespite(ClosedLinks down) {
    Fabric fabric = topology.fabric();
    BitSet cutOff = fabric.labels().targets();
    cutOff.andNot(graph.targets);
    return cutOff.stream()
        .mapToObj(label -> fabric.labels().names().get(label - 1))
        .filter(id -> !down.switches().contains(id) && !topology.unlabelled().contains(id))
        .flatMap(id -> fabric.find(id).stream())
        .anyMatch(on -> hasLinkDespite(down, on));
  }

  private static boolean hasLinkDespite(ClosedLinks down, Fabric.Switch on) {
    return on.links().entrySet().stream()
        .anyMatch(
            link ->
                !down.includes(new Port(on.id(), link.getKey()))
                    && !down.includes(link.getValue().peer()));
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
    return Arrays.stream(steps, 1, LAYERS).max().orElseThrow();
  }

  /** Those of the first layer, in order. */
  List<Integer> shortestRounds() {
    return IntStream.range(0, steps[0]).mapToObj(step -> roundOf(0, step)).toList();
  }
}
