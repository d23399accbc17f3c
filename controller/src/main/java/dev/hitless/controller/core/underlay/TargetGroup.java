package dev.hitless.controller.core.underlay;

import dev.hitless.policy.RouteTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Targets with consecutive labels that are cabled alike, as the leaves of a pod are. To swap two of
 * them changes nothing in the graph. So one search, for the first, gives the routes to all.
 */
record TargetGroup(int first, int last) {
  boolean includes(int node) {
    return node >= first && node <= last;
  }

  /** Each target is in one, in order. */
  static List<TargetGroup> in(LinkGraph graph) {
    BitSet bounds = boundsOfFixedRoutes(graph);
    var groups = new ArrayList<TargetGroup>();
    for (int first = graph.targets.nextSetBit(0); first >= 0; ) {
      int last = first;
      while (graph.targets.get(last + 1)
          && !bounds.get(last + 1)
          && Arrays.equals(headsOf(last + 1, graph), headsOf(first, graph))
          && isPlain(last, graph)
          && isPlain(last + 1, graph)) {
        last++;
      }
      groups.add(new TargetGroup(first, last));
      first = graph.targets.nextSetBit(last + 1);
    }
    return groups;
  }

  /** The labels that some unwritable switch treats otherwise than the one before. */
  private static BitSet boundsOfFixedRoutes(LinkGraph graph) {
    var bounds = new BitSet();
    graph.unwritableNodes.stream()
        .mapToObj(graph::fixedRoutesOf)
        .flatMap(table -> table.runs().stream())
        .forEach(
            run -> {
              bounds.set(run.first() % RouteTable.KEYS_PER_LAYER);
              bounds.set((run.last() + 1) % RouteTable.KEYS_PER_LAYER);
            });
    return bounds;
  }

  private static int[] headsOf(int node, LinkGraph graph) {
    return Arrays.copyOfRange(graph.head, graph.firstArc[node], graph.firstArc[node + 1]);
  }

  /** It has one sound link to each neighbour, and all of them can be written to. */
  private static boolean isPlain(int node, LinkGraph graph) {
    int from = graph.firstArc[node];
    int until = graph.firstArc[node + 1];
    int[] neighbours = graph.neighboursOf(node);
    return !graph.drainingNodes.get(node)
        && !graph.unwritableNodes.get(node)
        && graph.drainingArcs.get(from, until).isEmpty()
        && graph.flappingArcs.get(from, until).isEmpty()
        && neighbours.length == until - from
        && Arrays.stream(neighbours).noneMatch(graph.unwritableNodes::get);
  }
}
