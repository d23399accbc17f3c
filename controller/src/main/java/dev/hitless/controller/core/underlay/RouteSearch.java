package dev.hitless.controller.core.underlay;

import dev.hitless.policy.RouteTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the routes of one layer to 64 {@linkplain TargetGroup groups} of targets at once, with a
 * bit for each. It grows the set of switches that have a route outwards from the targets, a step at
 * a time, and takes a worse {@link Grade} of link only when no better one leads further.
 *
 * <p>Layer 0 has all shortest paths. Layer 1 stays away from one half of the target's neighbours.
 * Layer 2 stays away from the other half, and from each link that is layer 1's only choice.
 *
 * <p>An unwritable switch has its route only once all that it may send to have theirs, so no route
 * leads through one that could send the frame back.
 */
final class RouteSearch {
  enum Grade {
    GOOD,
    UNWRITABLE,
    DRAINING,
    AVOIDED,
    AVOIDED_LAST_HOP,
    FLAPPING,
    LEAVING
  }

  private static final Grade[] GRADES = Grade.values();

  /** Takes the targets to which a switch has found its routes in one step. */
  interface Sink {
    void accept(int node, int step, int firstLabel, int lastLabel, List<Integer> ports);
  }

  private final LinkGraph graph;
  private final List<TargetGroup> groups;
  private final int layer;
  private final Map<Integer, long[]> fixedChoices = new HashMap<>();
  private final boolean notesOnlyChoices;

  /** A detour over a link that flaps is better than none. */
  private final Grade ofFlappingLinks;

  /** Detours that went around such a switch could both need the same link. */
  private final Grade ofUnwritableNodes;

  private final long[] reached;
  private final long[] avoidedNodes;
  private final long[] forks;

  /** By node, the bit of the group whose first it is. The search is for that one. */
  private final long[] sought;

  /** By node, the groups of several that it is in or next to. It tells their targets apart. */
  private final long[] nearby;

  /** The groups whose labels don't go on in the next. */
  private long beforeGaps = Long.MIN_VALUE;

  private long[] onlyChoices = {};
  private long targets;
  private long[] taken = {};

  /** While a node reports: for the first bit of each of its routes, the arcs. */
  private final IntList[] chosen =
      Stream.generate(IntArrayList::new).limit(Long.SIZE).toArray(IntList[]::new);

  RouteSearch(LinkGraph graph, List<TargetGroup> groups, int layer) {
    this.graph = graph;
    this.groups = groups;
    this.layer = layer;
    notesOnlyChoices = layer == 1;
    ofFlappingLinks = layer == 0 ? Grade.FLAPPING : Grade.DRAINING;
    ofUnwritableNodes = layer == 0 ? Grade.UNWRITABLE : Grade.GOOD;
    reached = new long[graph.nodeCount()];
    avoidedNodes = new long[reached.length];
    forks = new long[reached.length];
    sought = new long[reached.length];
    nearby = new long[reached.length];
    IntStream.range(0, groups.size()).forEach(this::startAt);
  }

  /**
   * Returns the number of steps.
   *
   * @param choices by arc. It must be clear before layer 0, and is filled in by layer 1
   */
  int run(long[] choices, Sink sink) {
    onlyChoices = choices;
    int steps = 0;
    for (int grade = 0; grade < GRADES.length && steps < RoutePlan.MAX_STEPS; grade++) {
      if (step(GRADES[grade], steps, sink)) {
        steps++;
        grade = -1;
      }
    }
    return steps;
  }

  private void startAt(int index) {
    TargetGroup group = groups.get(index);
    long bit = 1L << index;
    targets |= bit;
    reached[group.first()] = bit;
    sought[group.first()] = bit;
    if (index + 1 == groups.size() || groups.get(index + 1).first() != group.last() + 1) {
      beforeGaps |= bit;
    }
    if (group.last() > group.first()) {
      IntStream.concat(
              IntStream.rangeClosed(group.first(), group.last()),
              Arrays.stream(graph.neighboursOf(group.first())))
          .forEach(node -> nearby[node] |= bit);
    }
    if (layer > 0) {
      avoidHalf(group.first(), bit, layer % 2);
    }
  }

  /** A target at the end of a single line has its ways in where that line forks. */
  private void avoidHalf(int target, long bit, int parity) {
    int fork = target;
    int[] ways = waysInto(fork, 0);
    while (ways.length == 1) {
      int behind = fork;
      fork = ways[0];
      ways = waysInto(fork, behind);
    }
    forks[fork] |= bit;
    for (int i = parity; i < ways.length; i += 2) {
      avoidedNodes[ways[i]] |= bit;
    }
  }

  private int[] waysInto(int node, int behind) {
    return Arrays.stream(graph.neighboursOf(node))
        .filter(way -> way != behind && graph.firstArc[way + 1] - graph.firstArc[way] > 1)
        .toArray();
  }

  /** Returns whether any node has found routes. */
  private boolean step(Grade worst, int step, Sink sink) {
    long[] fresh = new long[reached.length];
    boolean hasFound = false;
    for (int node = 0; node < reached.length; node++) {
      long missing = targets & ~reached[node];
      fresh[node] = missing == 0 ? 0 : extend(node, missing, worst);
      if (fresh[node] != 0) {
        hasFound = true;
        report(node, step, fresh[node], sink);
      }
    }
    for (int node = 0; node < reached.length; node++) {
      reached[node] |= fresh[node];
    }
    return hasFound;
  }

  /** Leaves in {@link #taken} the targets of each of the node's arcs, and returns them all. */
  private long extend(int node, long missing, Grade worst) {
    int first = graph.firstArc[node];
    int count = graph.firstArc[node + 1] - first;
    taken = taken.length < count ? new long[count] : taken;
    for (int i = 0; i < count; i++) {
      long offered = reached[graph.head[first + i]] & missing;
      taken[i] = offered == 0 ? 0 : offered & allowed(node, first + i, worst);
    }
    if (graph.unwritableNodes.get(node)) {
      keepTo(fixedChoices.computeIfAbsent(node, this::fixedChoicesOf));
    }
    long once = 0;
    long twice = 0;
    for (int i = 0; i < count; i++) {
      twice |= once & taken[i];
      once |= taken[i];
    }
    for (int i = 0; notesOnlyChoices && once != twice && i < count; i++) {
      onlyChoices[first + i] |= taken[i] & ~twice;
    }
    return once;
  }

  /** For each arc of an unwritable node, the targets that it may send there. */
  private long[] fixedChoicesOf(int node) {
    int first = graph.firstArc[node];
    long[] choices = new long[graph.firstArc[node + 1] - first];
    for (int index = 0; index < groups.size(); index++) {
      int key = layer * RouteTable.KEYS_PER_LAYER + groups.get(index).first();
      for (int port : graph.fixedRoutesOf(node).portsOf(key)) {
        int arc = graph.arcAt(node, port);
        if (arc >= 0) {
          choices[arc - first] |= 1L << index;
        }
      }
    }
    return choices;
  }

  /** A switch whose choices can't be changed has all of them for a target, or no route to it. */
  private void keepTo(long[] choices) {
    long astray = 0;
    for (int i = 0; i < choices.length; i++) {
      astray |= choices[i] & ~taken[i];
    }
    for (int i = 0; i < choices.length; i++) {
      taken[i] = choices[i] & ~astray;
    }
  }

  private long allowed(int node, int arc, Grade worst) {
    int next = graph.head[arc];
    long toItself = sought[next];
    long allowed =
        worst.compareTo(ofUnwritableNodes) < 0 && graph.unwritableNodes.get(next) ? toItself : -1L;
    if (worst.compareTo(ofFlappingLinks) < 0 && graph.flappingArcs.get(arc)) {
      return 0;
    }
    if (layer == 0 && worst != Grade.LEAVING && graph.leavingNodes.get(next)) {
      allowed &= toItself;
    }
    if (worst.compareTo(Grade.AVOIDED_LAST_HOP) < 0) {
      allowed &= ~(avoidedNodes[node] & forks[next]);
    }
    if (worst.compareTo(Grade.AVOIDED) < 0) {
      allowed &= ~(avoidedNodes[next] | onlyChoices[arc]);
    }
    if (worst.compareTo(Grade.DRAINING) < 0) {
      allowed &= graph.drainingArcs.get(arc) ? 0 : graph.drainingNodes.get(next) ? toItself : -1L;
    }
    return allowed;
  }

  private void report(int node, int step, long found, Sink sink) {
    int count = graph.firstArc[node + 1] - graph.firstArc[node];
    long ends = beforeGaps | nearby[node] | nearby[node] >>> 1;
    for (int i = 0; i < count; i++) {
      ends |= taken[i] ^ taken[i] >>> 1;
    }
    long starts = found & (ends << 1 | 1);
    choose(node, starts);
    for (long rest = starts; rest != 0; rest &= rest - 1) {
      int from = Long.numberOfTrailingZeros(rest);
      int to = from + Long.numberOfTrailingZeros(ends >>> from);
      TargetGroup group = groups.get(from);
      int[] arcs = chosen[from].toIntArray();
      chosen[from].clear();
      if ((nearby[node] >>> from & 1) == 0) {
        sink.accept(node, step, group.first(), groups.get(to).last(), portsOf(node, arcs));
      } else if (group.includes(node)) {
        reportForMember(node, step, group, arcs, sink);
      } else {
        reportForNeighbour(node, step, group, arcs, sink);
      }
    }
  }

  /** A route has few ports. But a swap may bring a later arc among them, so then all count. */
  private void choose(int node, long starts) {
    int most = mostPortsAt(node);
    long open = starts;
    for (int i = 0; open != 0 && i < graph.firstArc[node + 1] - graph.firstArc[node]; i++) {
      for (long rest = taken[i] & open; rest != 0; rest &= rest - 1) {
        IntList arcs = chosen[Long.numberOfTrailingZeros(rest)];
        arcs.add(i);
        open &= arcs.size() < most ? -1L : ~Long.lowestOneBit(rest) | nearby[node];
      }
    }
  }

  private int mostPortsAt(int node) {
    return graph.unwritableNodes.get(node) ? Integer.MAX_VALUE : RouteTable.MAX_PORTS;
  }

  /** It gets to the others as to the first, which goes the same ways as the second. */
  private void reportForMember(int node, int step, TargetGroup group, int[] arcs, Sink sink) {
    List<Integer> ports = portsOf(node, arcs);
    sink.accept(node, step, group.first(), node - 1, ports);
    if (node < group.last()) {
      sink.accept(node, step, node + 1, group.last(), ports);
    }
    if (node == group.first() + 1) {
      sink.accept(group.first(), step, node, group.last(), portsOf(group.first(), arcs));
    }
  }

  /** For each target, its link to that one and its link to the first swap their parts. */
  private void reportForNeighbour(int node, int step, TargetGroup group, int[] arcs, Sink sink) {
    int[] toTargets = new int[group.last() - group.first() + 1];
    for (int arc = graph.firstArc[node]; arc < graph.firstArc[node + 1]; arc++) {
      if (group.includes(graph.head[arc])) {
        toTargets[graph.head[arc] - group.first()] = arc - graph.firstArc[node];
      }
    }
    for (int target = group.first(); target <= group.last(); target++) {
      int own = toTargets[target - group.first()];
      int[] swapped = new int[arcs.length];
      Arrays.setAll(
          swapped,
          at -> arcs[at] == own ? toTargets[0] : arcs[at] == toTargets[0] ? own : arcs[at]);
      Arrays.sort(swapped);
      sink.accept(node, step, target, target, portsOf(node, swapped));
    }
  }

  /** The arcs are in order, and numbered from the node's first. */
  private List<Integer> portsOf(int node, int[] arcs) {
    int[] ports = new int[Math.min(arcs.length, mostPortsAt(node))];
    Arrays.setAll(ports, at -> graph.port[graph.firstArc[node] + arcs[at]]);
    return IntArrayList.wrap(ports);
  }
}
