package dev.hitless.controller.core.underlay;

import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.SwitchId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A {@link Topology} in arrays. A node is a label, and an arc is one direction of a link that is
 * up.
 */
final class LinkGraph {
  /**
   * A node's arcs are those from its place here up to the next node's, in the order of their ports.
   */
  final int[] firstArc;

  final int[] head;
  final int[] port;
  final BitSet drainingArcs = new BitSet();
  final BitSet flappingArcs = new BitSet();
  final BitSet leavingNodes = new BitSet();
  final BitSet drainingNodes = new BitSet();
  final BitSet unwritableNodes = new BitSet();
  final BitSet targets = new BitSet();
  private final Map<Integer, RouteTable> fixedRoutes = new HashMap<>();

  LinkGraph(Topology topology) {
    Fabric fabric = topology.fabric();
    List<SwitchId> names = fabric.labels().names();
    firstArc = new int[names.size() + 2];
    head = new int[fabric.switches().stream().mapToInt(each -> each.links().size()).sum()];
    port = new int[head.length];
    int arc = 0;
    for (int node = 1; node <= names.size(); node++) {
      Fabric.Switch on = fabric.find(names.get(node - 1)).orElse(null);
      if (on != null) {
        drainingNodes.set(node, on.draining());
        leavingNodes.set(node, topology.leaving().contains(on.id()));
        if (topology.unwritable().get(on.id()) instanceof RouteTable fixed) {
          unwritableNodes.set(node);
          fixedRoutes.put(node, fixed);
        }
        for (Map.Entry<Integer, Fabric.LinkEnd> link : on.links().entrySet()) {
          var own = new Port(on.id(), link.getKey());
          Port peer = link.getValue().peer();
          if (!topology.down().includes(own)
              && !topology.down().includes(peer)
              && !peer.switchId().equals(on.id())) {
            drainingArcs.set(arc, link.getValue().draining());
            flappingArcs.set(
                arc, topology.flapping().contains(own) || topology.flapping().contains(peer));
            port[arc] = own.number();
            head[arc++] = fabric.labels().of(peer.switchId());
          }
        }
        targets.set(
            node,
            arc > firstArc[node]
                && fabric.labels().isTarget(on.id())
                && !topology.unlabelled().contains(on.id()));
      }
      firstArc[node + 1] = arc;
    }
  }

  int nodeCount() {
    return firstArc.length - 1;
  }

  int[] neighboursOf(int node) {
    return Arrays.stream(head, firstArc[node], firstArc[node + 1]).distinct().toArray();
  }

  /** For an unwritable node. */
  RouteTable fixedRoutesOf(int node) {
    return Objects.requireNonNull(fixedRoutes.get(node));
  }

  int arcAt(int node, int number) {
    return Arrays.binarySearch(port, firstArc[node], firstArc[node + 1], number);
  }

  int tailOf(int arc) {
    int found = Arrays.binarySearch(firstArc, arc);
    int node = found < 0 ? -2 - found : found;
    while (firstArc[node + 1] == arc) {
      node++;
    }
    return node;
  }
}
