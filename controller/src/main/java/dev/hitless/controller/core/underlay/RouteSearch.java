package dev.hitless.controller.core.underlay;

import dev.hitless.policy.RouteTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the routes of one layer to 64 consecutive labels at once, with a bit for each. It grows the
 * set of switches that have a route outwards from the targets, a step at a time, and takes a worse
 * {@link Grade} of link only when no better one leads further.
 *
 * <p>Layer 0 has all shortest paths. Layer 1 stays away from one half of the target's neighbours.
 * Layer 2 stays away from the other half, and from each link that is layer 1's only choice.
 */
final class RouteSearch {
  private enum Grade {
    GOOD,
    DRAINING,
    AVOIDED,
    AVOIDED_LAST_HOP,
    FLAPPING
  }

  private static final Grade[] GRADES = Grade.values();

  /** Takes the targets to which a switch has found its routes in one step. */
  interface Sink {
    void accept(int node, int step, int firstLabel, int lastLabel, List<Integer> ports);
  }

  private final LinkGraph graph;
  private final int base;
  private final Sink sink;
  private final long[] reached;
  private final long[] avoidedNodes;
  private final long[] forks;
  private final long[] onlyChoices;
  private long targets;
  private long[] taken = new long[0];

  private RouteSearch(LinkGraph graph, int base, Sink sink, long[] onlyChoices) {
    this.graph = graph;
    this.base = base;
    this.sink = sink;
    this.onlyChoices = onlyChoices;
    reached = new long[graph.nodeCount()];
    avoidedNodes = new long[reached.length];
    forks = new long[reached.length];
  }

  /**
   * @param onlyChoices by arc. It must be clear before layer 0, and is filled in by layer 1
   */
  static void run(LinkGraph graph, int base, int layer, long[] onlyChoices, Sink sink) {
    var search = new RouteSearch(graph, base, sink, onlyChoices);
    graph.targets.get(base, base + Long.SIZE).stream().forEach(bit -> search.startAt(bit, layer));
    int step = 0;
    for (int grade = 0; grade < GRADES.length; grade++) {
      if (search.step(GRADES[grade], step, layer == 1)) {
        step++;
        grade = -1;
      }
    }
  }

  private void startAt(int bit, int layer) {
    targets |= 1L << bit;
    reached[base + bit] = 1L << bit;
    if (layer > 0) {
      avoidHalf(base + bit, 1L << bit, layer % 2);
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

  private boolean step(Grade worst, int step, boolean notesOnlyChoices) {
    long[] fresh = new long[reached.length];
    boolean any = false;
    for (int node = 1; node < reached.length; node++) {
      long missing = targets & ~reached[node];
      if (missing != 0) {
        fresh[node] = extend(node, missing, worst, notesOnlyChoices);
        if (fresh[node] != 0) {
          any = true;
          report(node, step, fresh[node]);
        }
      }
    }
    Arrays.setAll(reached, node -> reached[node] | fresh[node]);
    return any;
  }

  /** Leaves in {@link #taken} the targets of each of the node's arcs, and returns them all. */
  private long extend(int node, long missing, Grade worst, boolean notesOnlyChoices) {
    int first = graph.firstArc[node];
    int count = graph.firstArc[node + 1] - first;
    taken = taken.length < count ? new long[count] : taken;
    long once = 0;
    long twice = 0;
    for (int i = 0; i < count; i++) {
      long offered = reached[graph.head[first + i]] & missing;
      taken[i] = offered == 0 ? 0 : offered & allowed(node, first + i, worst);
      twice |= once & taken[i];
      once |= taken[i];
    }
    for (int i = 0; notesOnlyChoices && once != twice && i < count; i++) {
      onlyChoices[first + i] |= taken[i] & ~twice;
    }
    return once;
  }

  private long allowed(int node, int arc, Grade worst) {
    int next = graph.head[arc];
    long toItself = next >= base && next < base + Long.SIZE ? 1L << (next - base) : 0;
    long allowed = graph.unwritableNodes.get(next) ? toItself : -1L;
    if (worst.compareTo(Grade.FLAPPING) < 0 && graph.flappingArcs.get(arc)) {
      return 0;
    }
    if (worst.compareTo(Grade.AVOIDED_LAST_HOP) < 0) {
      allowed &= ~(avoidedNodes[node] & forks[next]);
    }
    if (worst.compareTo(Grade.AVOIDED) < 0) {
      allowed &= ~(avoidedNodes[next] | onlyChoices[arc]);
    }
    if (worst == Grade.GOOD) {
      allowed &= graph.drainingArcs.get(arc) ? 0 : graph.drainingNodes.get(next) ? toItself : -1L;
    }
    return allowed;
  }

  private void report(int node, int step, long found) {
    int first = graph.firstArc[node];
    int count = graph.firstArc[node + 1] - first;
    long ends = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      ends |= taken[i] ^ taken[i] >>> 1;
    }
    for (long rest = found; rest != 0; ) {
      int from = Long.numberOfTrailingZeros(rest);
      int to = from + Long.numberOfTrailingZeros(ends >>> from);
      var ports = new ArrayList<Integer>();
      for (int i = 0; i < count && ports.size() < RouteTable.MAX_PORTS; i++) {
        if ((taken[i] >>> from & 1) != 0) {
          ports.add(graph.port[first + i]);
        }
      }
      sink.accept(node, step, base + from, base + to, ports);
      rest &= -2L << to;
    }
  }
}
