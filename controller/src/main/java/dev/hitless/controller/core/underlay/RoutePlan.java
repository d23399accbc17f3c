package dev.hitless.controller.core.underlay;

import static dev.hitless.policy.RouteTable.KEYS_PER_LAYER;
import static dev.hitless.policy.RouteTable.LAYERS;

import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchLabels;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Every switch's routes, in rounds. A route leads only to switches that got theirs in an earlier
 * round. So a frame follows old routes until it meets a new one, and only new ones from there: it
 * never loops and meets no gap, whatever the switches held before.
 */
public record RoutePlan(Topology topology, SortedMap<SwitchId, PlannedRoutes> bySwitch) {
  /** No frame lives for so many hops. */
  private static final int MAX_STEPS = 4_096;

  /** The detours come first, so that no route lacks them. */
  private static final int FIRST_SHORTEST_ROUND = MAX_STEPS;

  private static final int CLEARING_ROUND = 2 * MAX_STEPS;

  /** After the last round. */
  public static final int END = CLEARING_ROUND + 1;

  /** Work for a worker. */
  public static RoutePlan of(Topology topology) {
    var graph = new LinkGraph(topology);
    var byLabel = new PlannedRoutes[graph.nodeCount()];
    Arrays.setAll(byLabel, PlannedRoutes::new);
    long[] onlyChoices = new long[graph.head.length];
    for (int base = 0; base < byLabel.length; base += Long.SIZE) {
      if (graph.targets.get(base, base + Long.SIZE).isEmpty()) {
        continue;
      }
      Arrays.fill(onlyChoices, 0);
      for (int layer = 0; layer < LAYERS; layer++) {
        int keys = layer * KEYS_PER_LAYER;
        int firstRound = layer == 0 ? FIRST_SHORTEST_ROUND : 0;
        RouteSearch.run(
            graph,
            base,
            layer,
            onlyChoices,
            (node, step, first, last, ports) -> {
              if (step < MAX_STEPS) {
                byLabel[node].add(firstRound + step, keys + first, keys + last, ports);
              }
            });
      }
    }
    var used = new BitSet();
    SwitchLabels labels = topology.fabric().labels();
    topology.fabric().switches().forEach(each -> used.set(labels.of(each.id())));
    used.and(labels.targets());
    var bySwitch = new TreeMap<SwitchId, PlannedRoutes>();
    for (Fabric.Switch each : topology.fabric().switches()) {
      int label = labels.of(each.id());
      used.clear(label);
      clearAllBut(used, byLabel[label]);
      used.set(label, labels.isTarget(each.id()));
      byLabel[label].finish();
      bySwitch.put(each.id(), byLabel[label]);
    }
    return new RoutePlan(topology, bySwitch);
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
}
