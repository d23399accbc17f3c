package dev.hitless.controller.core.underlay;

import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.SwitchId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The links to drain so that all frames between some switches have arrived. A route leads only to
 * switches of an earlier round of its plan. So the rounds are taken backwards, and a link is
 * drained only in those in which such a frame can be in it. Switches are named by their labels.
 */
final class SweepPlan {
  /** So many switches with unknown routes in a row may each hold a frame up. */
  private static final int MAX_UNKNOWN_HOPS = 8;

  private final RoutePlan plan;
  private final LinkGraph graph;

  /**
   * By switch, the targets of the frames that may still be there. In the end they have no route.
   */
  private final SortedMap<Integer, BitSet> held = new TreeMap<>();

  private final BitSet transit = new BitSet();
  private final List<BitSet> hops = new ArrayList<>();

  /** Work for a worker. */
  SweepPlan(RoutePlan plan, BitSet sources, BitSet targets) {
    this.plan = plan;
    graph = plan.graph();
    sources.stream().forEach(source -> hold(source, targets));
    leaveUnwritable(targets);
    for (int round : plan.shortestRounds().reversed()) {
      var arcs = new BitSet();
      List.copyOf(held.subMap(1, graph.nodeCount()).keySet())
          .forEach(node -> leave(node, round, arcs));
      addHop(arcs);
    }
  }

  /** The links of each hop, as ports of the switches that are to ask. */
  List<Map<SwitchId, List<Integer>>> hops() {
    return hops.stream().map(arcs -> bySwitch(askingEnds(arcs))).toList();
  }

  /** For frames that earlier routes may have left in any link that is up, or in one of those. */
  static List<Map<SwitchId, List<Integer>>> hopsFromAnywhere(RoutePlan plan, Set<Port> stalled) {
    LinkGraph graph = plan.graph();
    var nodes = new BitSet();
    nodes.set(1, graph.nodeCount());
    var all = new SweepPlan(plan, nodes, graph.targets);
    var arcs = new BitSet();
    arcs.set(0, graph.firstArc[graph.nodeCount()]);
    all.addDetours();
    return Stream.concat(
            Stream.of(bySwitch(Stream.concat(all.askingEnds(arcs), stalled.stream()))),
            all.hops().stream())
        .toList();
  }

  /** A frame on a detour stays on it, so those rounds can run beside the others. */
  private void addDetours() {
    int hop = 0;
    for (int round = plan.detourRounds() - 1; round >= 0; round--, hop++) {
      var arcs = new BitSet();
      for (int node = 1; node < graph.nodeCount(); node++) {
        for (RouteTable.Run run : plan.routesOf(node).in(round)) {
          for (int port : run.ports()) {
            arcs.set(graph.arcAt(node, port));
          }
        }
      }
      if (hop < hops.size()) {
        arcs.or(hops.get(hop));
        hops.set(hop, arcs);
      } else {
        addHop(arcs);
      }
    }
  }

  /** If not, frames between them may be following routes that nobody knows. */
  boolean knowsRoutes(BitSet sources, BitSet targets) {
    return !meets(held, sources, targets);
  }

  /**
   * By switch, the targets to which any of those plans had another route. Where frames pass
   * through, detours don't count, since those lead by way of any leaf.
   */
  Map<Integer, BitSet> changesSince(List<RoutePlan> earlier) {
    var changes = new TreeMap<Integer, BitSet>();
    for (RoutePlan old : earlier) {
      for (int node = 1; node < graph.nodeCount(); node++) {
        PlannedRoutes before = old.routesOf(node);
        if (before != plan.routesOf(node)) {
          changes
              .computeIfAbsent(node, _ -> new BitSet())
              .or(
                  plan.routesOf(node)
                      .targetsDifferingFrom(before, transit.get(node) ? 1 : RouteTable.LAYERS));
        }
      }
    }
    return changes;
  }

  /** Whether frames between them may be at one of those switches, bound for one of its targets. */
  boolean meets(Map<Integer, BitSet> targetsBySwitch, BitSet sources, BitSet targets) {
    return targetsBySwitch.entrySet().stream()
        .anyMatch(
            each ->
                (sources.get(each.getKey()) || transit.get(each.getKey()))
                    && each.getValue().intersects(targets));
  }

  boolean passesThrough(int node) {
    return transit.get(node);
  }

  /** Returns whether any of those frames go on from there. */
  private boolean hold(int node, BitSet targets) {
    if (targets.isEmpty() || (targets.nextSetBit(0) == node && targets.length() == node + 1)) {
      return false;
    }
    BitSet there = held.computeIfAbsent(node, _ -> new BitSet());
    there.or(targets);
    there.clear(node);
    return true;
  }

  private void cross(int arc, BitSet targets, BitSet arcs) {
    arcs.set(arc);
    if (hold(graph.head[arc], targets)) {
      transit.set(graph.head[arc]);
    }
  }

  /** Their routes may be any, except for those that other switches' lead through. */
  private void leaveUnwritable(BitSet targets) {
    var arcs = new BitSet();
    var left = new BitSet();
    var next = new ArrayDeque<>(held.keySet());
    while (!next.isEmpty()) {
      int node = next.remove();
      if (graph.unwritableNodes.get(node) && !left.get(node)) {
        left.set(node);
        for (int arc = graph.firstArc[node]; arc < graph.firstArc[node + 1]; arc++) {
          cross(arc, targets, arcs);
          next.add(graph.head[arc]);
        }
      }
    }
    left.stream().forEach(held::remove);
    long inARow = Math.clamp(left.stream().filter(transit::get).count(), 1, MAX_UNKNOWN_HOPS);
    LongStream.range(0, inARow).forEach(_ -> addHop(arcs));
  }

  private void leave(int node, int round, BitSet arcs) {
    BitSet there = Objects.requireNonNull(held.get(node));
    for (RouteTable.Run run : plan.routesOf(node).in(round)) {
      int first = there.nextSetBit(run.first());
      if (first >= 0 && first <= run.last()) {
        BitSet leaving = there.get(0, run.last() + 1);
        leaving.clear(0, first);
        there.andNot(leaving);
        run.ports().forEach(port -> cross(graph.arcAt(node, port), leaving, arcs));
      }
    }
    if (there.isEmpty()) {
      held.remove(node);
    }
  }

  private void addHop(BitSet arcs) {
    if (!arcs.isEmpty()) {
      hops.add(arcs);
    }
  }

  /** A switch gets one order however many links it asks, so the end that has more of them does. */
  private Stream<Port> askingEnds(BitSet arcs) {
    Fabric fabric = plan.topology().fabric();
    int[] links = new int[graph.nodeCount()];
    arcs.stream()
        .forEach(
            arc -> {
              links[graph.tailOf(arc)]++;
              links[graph.head[arc]]++;
            });
    Comparator<Integer> byLinks =
        Comparator.<Integer>comparingInt(node -> links[node]).thenComparingInt(node -> node);
    return arcs.stream()
        .mapToObj(
            arc -> {
              int tail = graph.tailOf(arc);
              SwitchId id = fabric.labels().nameOf(tail);
              return byLinks.compare(tail, graph.head[arc]) > 0
                  ? new Port(id, graph.port[arc])
                  : Objects.requireNonNull(fabric.require(id).links().get(graph.port[arc])).peer();
            });
  }

  private static Map<SwitchId, List<Integer>> bySwitch(Stream<Port> ends) {
    return ends.distinct()
        .collect(
            Collectors.groupingBy(
                Port::switchId,
                LinkedHashMap::new,
                Collectors.mapping(Port::number, Collectors.toList())));
  }
}
