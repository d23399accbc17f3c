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
import java.util.stream.IntStream;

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
        if (topology.unwritable().get(on.id()) instanceof RouteTable fixed) {
          unwritableNodes.set(node);
          fixedRoutes.put(node, fixed);
        }
        for (Map.Entry<Integer, Fabric.LinkEnd> link : on.links().entrySet()) {
          var own = new Port(on.id(), link.getKey());
          Port peer = link.getValue().peer();
          if (!topology.down().contains(own)
              && !topology.down().contains(peer)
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

  /** A bit for each of the 64 labels from that one on. */
  long targetsFrom(int base) {
    return Arrays.stream(targets.get(base, base + Long.SIZE).toLongArray()).sum();
  }

  /** For each arc of an unwritable node, which of the 64 keys from that one on may take it. */
  long[] fixedChoices(int node, int firstKey) {
    long[] choices = new long[firstArc[node + 1] - firstArc[node]];
    int lastKey = firstKey + Long.SIZE - 1;
    for (RouteTable.Run run : Objects.requireNonNull(fixedRoutes.get(node)).runs()) {
      if (run.first() <= lastKey && run.last() >= firstKey) {
        long keys = PlannedRoutes.bitsOf(run.first(), run.last(), firstKey);
        run.ports().stream()
            .mapToInt(number -> arcAt(node, number))
            .filter(arc -> arc >= 0)
            .forEach(arc -> choices[arc - firstArc[node]] |= keys);
      }
    }
    return choices;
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

  /** The nodes whose arcs a search would find to be otherwise, in a graph with the same labels. */
  BitSet differingFrom(LinkGraph other) {
    var nodes = new BitSet();
    for (int node = 1; node < nodeCount(); node++) {
      nodes.set(
          node,
          !Arrays.equals(arcsOf(node), other.arcsOf(node))
              || !Objects.equals(fixedRoutes.get(node), other.fixedRoutes.get(node)));
    }
    return nodes;
  }

  private long[] arcsOf(int node) {
    return IntStream.range(firstArc[node], firstArc[node + 1])
        .mapToLong(
            arc ->
                (long) head[arc] << Integer.SIZE
                    | (long) port[arc] << 4
                    | (drainingArcs.get(arc) ? 1 : 0)
                    | (flappingArcs.get(arc) ? 2 : 0)
                    | (drainingNodes.get(head[arc]) ? 4 : 0)
                    | (unwritableNodes.get(head[arc]) ? 8 : 0))
        .toArray();
  }
}
