package dev.hitless.network.compile;

import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's shortest paths. Among equal next hops the one with the highest hash wins (rendezvous
 * hashing), so tenants spread evenly, and losing a hop moves only the paths that used it.
 */
final class Routes {
  /** A link, in the direction of travel. */
  record Hop(Port out, Port in) {}

  private static final int UNREACHED = Integer.MAX_VALUE;

  private final long tenantHash;
  private final LinkGraph graph;
  private final Policy routed;
  private final BitSet avoided = new BitSet();
  private final BitSet crossable = new BitSet();
  private final Map<SwitchId, Tree> trees = new HashMap<>();

  /** The paths to one switch. */
  private final class Tree {
    final int root;
    final long hash;
    final int[] distances = new int[graph.nodes().size()];
    final @Nullable Hop[] chosen = new Hop[distances.length];

    Tree(SwitchId target) {
      root = graph.numberOf(target);
      hash = absorb(tenantHash, target + " ");
      Arrays.fill(distances, UNREACHED);
      distances[root] = 0;
      var frontier = new ArrayDeque<>(List.of(root));
      while (!frontier.isEmpty()) {
        int at = frontier.remove();
        LinkGraph.Node node = graph.nodes().get(at);
        for (int link = 0; link < node.peers().length; link++) {
          int peer = node.peers()[link];
          if (distances[peer] == UNREACHED && isUsable(node, link)) {
            distances[peer] = distances[at] + 1;
            if (crossable.get(peer)) {
              frontier.add(peer);
            }
          }
        }
      }
    }

    Hop nextHop(int from) {
      if (chosen[from] instanceof Hop known) {
        return known;
      }
      LinkGraph.Node node = graph.nodes().get(from);
      long highest = Long.MIN_VALUE;
      for (int link = 0; link < node.peers().length; link++) {
        int peer = node.peers()[link];
        if (distances[peer] < distances[from]
            && (peer == root || crossable.get(peer))
            && isUsable(node, link)) {
          long rank = rank(hash, node.links().get(link).name());
          if (chosen[from] == null || rank > highest) {
            highest = rank;
            chosen[from] = node.links().get(link).hop();
          }
        }
      }
      return Objects.requireNonNull(chosen[from]);
    }
  }

  /**
   * A path may begin or end at a switch that drains.
   *
   * @param routed the switches and links that it sends over count as not draining
   */
  Routes(Fabric fabric, TenantId tenant, Set<SwitchId> toAvoid, Policy routed) {
    tenantHash = absorb(0, tenant + " ");
    graph = LinkGraph.of(fabric);
    this.routed = routed;
    toAvoid.forEach(id -> avoided.set(graph.numberOf(id)));
    for (int number = 0; number < graph.nodes().size(); number++) {
      Fabric.Switch each = graph.nodes().get(number).spec();
      crossable.set(
          number,
          !avoided.get(number)
              && (!each.draining()
                  || routed.sliceOn(each.id()).sendsTo(_ -> true)
                  || routed.sliceOn(each.id()).usesUnderlay()));
    }
  }

  private boolean isUsable(LinkGraph.Node node, int index) {
    LinkGraph.Link link = node.links().get(index);
    return !avoided.get(node.peers()[index])
        && (!node.hasDrainingLink()
            || !link.draining()
            || sendsFrom(routed, link.hop().out())
            || sendsFrom(routed, link.hop().in()));
  }

  private static boolean sendsFrom(Policy policy, Port port) {
    return policy.sliceOn(port.switchId()).sendsTo(number -> number == port.number());
  }

  boolean mayCross(SwitchId id) {
    return crossable.get(graph.numberOf(id));
  }

  boolean connects(SwitchId from, SwitchId to) {
    return treeOf(to).distances[graph.numberOf(from)] != UNREACHED;
  }

  /** The tenant's pick among switches that would do equally well. */
  SwitchId pick(Collection<SwitchId> candidates) {
    return candidates.stream()
        .max(Comparator.comparingLong(id -> rank(tenantHash, id.toString())))
        .orElseThrow();
  }

  /** The paths to one target form a tree. Requires that the two are connected. */
  List<Hop> path(SwitchId from, SwitchId to) {
    Tree tree = treeOf(to);
    var path = new ArrayList<Hop>();
    for (SwitchId at = from; !at.equals(to); at = path.getLast().in().switchId()) {
      path.add(tree.nextHop(graph.numberOf(at)));
    }
    return path;
  }

  private Tree treeOf(SwitchId target) {
    return trees.computeIfAbsent(target, Tree::new);
  }

  private static long rank(long start, String choice) {
    return absorb(start, choice) * 0xbf58476d1ce4e5b9L;
  }

  // Changing this reroutes every tenant at its next apply.
  private static long absorb(long start, String text) {
    long hash = start;
    for (int i = 0; i < text.length(); i++) {
      hash = (hash + text.charAt(i)) * 0x9e3779b97f4a7c15L;
      hash ^= hash >>> 29;
    }
    return hash;
  }
}
