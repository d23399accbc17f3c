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
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's shortest paths. Among equal next hops the present one wins, or else the one with the
 * highest hash (rendezvous hashing), so tenants spread evenly, and losing a hop moves only the
 * paths that used it. What drains counts as very long, and a link that is down as longer still.
 */
final class Routes {
  /** A link, in the direction of travel. */
  record Hop(Port out, Port in) {}

  private static final long UNREACHED = Long.MAX_VALUE;
  private static final long DRAINING = 1L << 20;
  private static final long DEAD = 1L << 40;

  private final long tenantHash;
  private final LinkGraph graph;
  private final PathLimits limits;
  private final boolean usesUnderlay;
  private final BiPredicate<SwitchId, SwitchId> mayJoin;
  private final BitSet besideDeadLink;
  private final BitSet avoided = new BitSet();
  private final BitSet crossable = new BitSet();
  private final Map<SwitchId, Tree> trees = new HashMap<>();
  private PresentPaths present = PresentPaths.NONE;

  /** The paths to one switch. */
  private final class Tree {
    final SwitchId target;
    final int root;
    final long hash;
    final long[] distances = new long[graph.nodes().size()];
    final @Nullable Hop[] chosen = new Hop[distances.length];

    Tree(SwitchId target) {
      this.target = target;
      root = graph.numberOf(target);
      hash = absorb(tenantHash, target + " ");
      Arrays.fill(distances, UNREACHED);
      distances[root] = 0;
      var frontier = new ArrayDeque<>(List.of(root));
      var queued = new BitSet();
      while (!frontier.isEmpty()) {
        int at = frontier.remove();
        queued.clear(at);
        LinkGraph.Node node = graph.nodes().get(at);
        for (int link = 0; link < node.peers().length; link++) {
          int peer = node.peers()[link];
          long distance =
              distances[peer] > distances[at] + 1 ? distanceBy(at, node, link) : UNREACHED;
          if (distance < distances[peer]) {
            distances[peer] = distance;
            if (!queued.get(peer)) {
              queued.set(peer);
              frontier.add(peer);
            }
          }
        }
      }
    }

    /** The length of a path that takes that link, and goes on from the end with that number. */
    private long distanceBy(int next, LinkGraph.Node node, int link) {
      long length = lengthOf(node, link);
      if (length == UNREACHED || next == root) {
        return length;
      }
      boolean isToBeLeft = graph.nodes().get(next).spec().draining();
      return crossable.get(next) || usesUnderlay
          ? length + distances[next] + (isToBeLeft ? DRAINING : 0)
          : UNREACHED;
    }

    Hop nextHop(int from, PresentPaths present) {
      if (chosen[from] instanceof Hop known) {
        return known;
      }
      LinkGraph.Node node = graph.nodes().get(from);
      long highest = Long.MIN_VALUE;
      boolean keepsPath = false;
      for (int link = 0; link < node.peers().length; link++) {
        int peer = node.peers()[link];
        if (distances[peer] < distances[from] && distanceBy(peer, node, link) == distances[from]) {
          long rank = rank(hash, node.links().get(link).name());
          boolean isPresent = present.lead(node.links().get(link).hop().out(), target);
          if (chosen[from] == null || (isPresent == keepsPath ? rank > highest : isPresent)) {
            keepsPath = isPresent;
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
   * @param usesUnderlay the underlay crosses whatever drains, if it must
   * @param mayJoin whether two switches may have a path that needs what drains
   */
  Routes(
      Fabric fabric,
      TenantId tenant,
      Set<SwitchId> toAvoid,
      PathLimits limits,
      boolean usesUnderlay,
      BiPredicate<SwitchId, SwitchId> mayJoin) {
    this.mayJoin = mayJoin;
    tenantHash = absorb(0, tenant + " ");
    graph = LinkGraph.of(fabric);
    this.limits = limits;
    this.usesUnderlay = usesUnderlay;
    besideDeadLink = graph.switchesBeside(limits.deadLinks());
    toAvoid.forEach(id -> avoided.set(graph.numberOf(id)));
    for (int number = 0; number < graph.nodes().size(); number++) {
      Fabric.Switch each = graph.nodes().get(number).spec();
      crossable.set(
          number, !avoided.get(number) && (!each.draining() || limits.isInUse(each.id())));
    }
  }

  /** The same in both directions. Of two dead links, the one in use is the shorter. */
  private long lengthOf(LinkGraph.Node node, int index) {
    int peer = node.peers()[index];
    if (avoided.get(peer)) {
      return UNREACHED;
    } else if (!node.hasDrainingLink()
        && !(besideDeadLink.get(peer) && besideDeadLink.get(node.number()))) {
      return 1;
    }
    LinkGraph.Link link = node.links().get(index);
    List<Port> ends = List.of(link.hop().out(), link.hop().in());
    boolean isDead = ends.stream().anyMatch(limits.deadLinks()::contains);
    boolean isInUse =
        usesUnderlay || ends.stream().anyMatch(end -> sendsFrom(limits.routed(), end));
    if ((link.draining() && !isInUse) || (isDead && limits.choice() == PathLimits.Choice.SOUND)) {
      return UNREACHED;
    }
    return 1 + (link.draining() ? DRAINING : 0) + (!isDead ? 0 : isInUse ? DEAD : 2 * DEAD);
  }

  private static boolean sendsFrom(Policy policy, Port port) {
    return policy.sliceOn(port.switchId()).sendsTo(number -> number == port.number());
  }

  boolean mayCross(SwitchId id) {
    return crossable.get(graph.numberOf(id));
  }

  boolean connects(SwitchId from, SwitchId to) {
    return distance(from, to) != UNREACHED
        && (hasUndrainedPath(from, to) || mayJoin.test(from, to));
  }

  boolean hasLivePath(SwitchId from, SwitchId to) {
    return distance(from, to) < DEAD;
  }

  boolean hasUndrainedPath(SwitchId from, SwitchId to) {
    return distance(from, to) < DRAINING;
  }

  private long distance(SwitchId from, SwitchId to) {
    return treeOf(to).distances[graph.numberOf(from)];
  }

  /** The tenant's pick among switches that would do equally well. */
  SwitchId pick(Collection<SwitchId> candidates) {
    return candidates.stream()
        .max(Comparator.comparingLong(id -> rank(tenantHash, id.toString())))
        .orElseThrow();
  }

  /** Paths stay as they are while no other is better. Call it before {@link #path}. */
  void keepPresentPaths(Optional<SwitchId> waypoint) {
    if (!usesUnderlay) {
      present = new PresentPaths(limits.routed(), waypoint);
    }
  }

  /** The paths to one target form a tree. Requires that the two are connected. */
  List<Hop> path(SwitchId from, SwitchId to) {
    Tree tree = treeOf(to);
    var path = new ArrayList<Hop>();
    for (SwitchId at = from; !at.equals(to); at = path.getLast().in().switchId()) {
      path.add(tree.nextHop(graph.numberOf(at), present));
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
