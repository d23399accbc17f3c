package dev.hitless.controller.core.underlay;

import dev.hitless.policy.RouteTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Finds the routes of one layer to 64 consecutive labels at once, with a bit for each. It grows the
 * set of switches that have a route outwards from the targets, a step at a time, and takes a worse
 * {@link Grade} of link only when no better one leads further.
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
    FLAPPING
  }

  private static final Grade[] GRADES = Grade.values();

  /** Takes the targets to which a switch has found its routes in one step. */
  interface Sink {
    void accept(int node, int step, int firstLabel, int lastLabel, List<Integer> ports);
  }

  /** One step of a search: the worst links that it took, and how many switches found routes. */
  record Step(Grade worst, int finders) {}

  /** The targets to which a switch found its routes in one step of an earlier search. */
  interface Findings {
    long at(int node, int step);
  }

  /** The switches whose links have changed, and the others that those lead to. */
  static final class Region {
    private final LinkGraph graph;
    private final int[] changed;
    private final int[] border;

    /** The changed ones on which some other's routes may depend. */
    private final BitSet exposed = new BitSet();

    private final long[] onlyChoices;

    Region(LinkGraph graph, BitSet nodes) {
      this.graph = graph;
      changed = nodes.stream().toArray();
      var others = new BitSet();
      for (int node : changed) {
        for (int neighbour : graph.neighboursOf(node)) {
          if (!nodes.get(neighbour)) {
            others.set(neighbour);
            exposed.set(node);
          }
        }
      }
      border = others.stream().toArray();
      onlyChoices = new long[graph.head.length];
    }

    void forgetOnlyChoices() {
      for (int node : changed) {
        Arrays.fill(onlyChoices, graph.firstArc[node], graph.firstArc[node + 1], 0);
      }
    }
  }

  private final LinkGraph graph;
  private final int base;
  private final int firstKey;
  private final Map<Integer, long[]> fixedChoices = new HashMap<>();
  private final boolean notesOnlyChoices;

  /** A detour over a link that flaps is better than none. */
  private final Grade ofFlappingLinks;

  /** Detours that went around such a switch could both need the same link. */
  private final Grade ofUnwritableNodes;

  private final long[] reached;
  private final long[] avoidedNodes;
  private final long[] forks;
  private long[] onlyChoices = {};
  private long targets;
  private long[] taken = {};

  RouteSearch(LinkGraph graph, int base, int layer) {
    this.graph = graph;
    this.base = base;
    firstKey = layer * RouteTable.KEYS_PER_LAYER + base;
    notesOnlyChoices = layer == 1;
    ofFlappingLinks = layer == 0 ? Grade.FLAPPING : Grade.DRAINING;
    ofUnwritableNodes = layer == 0 ? Grade.UNWRITABLE : Grade.GOOD;
    reached = new long[graph.targetsFrom(base) == 0 ? 0 : graph.nodeCount()];
    avoidedNodes = new long[reached.length];
    forks = new long[reached.length];
    graph.targets.get(base, base + Long.SIZE).stream().forEach(bit -> startAt(bit, layer));
  }

  /**
   * @param choices by arc. It must be clear before layer 0, and is filled in by layer 1
   */
  List<Step> run(long[] choices, Sink sink) {
    onlyChoices = choices;
    int[] nodes = IntStream.range(0, reached.length).toArray();
    var course = new ArrayList<Step>();
    for (int grade = 0; grade < GRADES.length && course.size() < RoutePlan.MAX_STEPS; grade++) {
      long[] fresh = step(nodes, GRADES[grade], course.size(), sink);
      int finders = (int) Arrays.stream(fresh).filter(found -> found != 0).count();
      if (finders > 0) {
        course.add(new Step(GRADES[grade], finders));
        grade = -1;
      }
    }
    return course;
  }

  boolean startsAs(RouteSearch other) {
    return targets == other.targets
        && Arrays.equals(avoidedNodes, other.avoidedNodes)
        && Arrays.equals(forks, other.forks);
  }

  /**
   * Searches only in the region, and takes the other switches to find what they did before.
   *
   * @return empty if they might not
   */
  Optional<List<Step>> replay(List<Step> earlier, Findings before, Region region, Sink sink) {
    onlyChoices = region.onlyChoices;
    var course = new ArrayList<Step>();
    for (int grade = 0; targets != 0 && grade < GRADES.length; grade++) {
      int step = course.size();
      boolean wasTaken = step < earlier.size() && earlier.get(step).worst() == GRADES[grade];
      int finders = wasTaken ? earlier.get(step).finders() : 0;
      long[] fresh = step(region.changed, GRADES[grade], step, sink);
      for (int i = 0; i < fresh.length; i++) {
        long found = wasTaken ? before.at(region.changed[i], step) : 0;
        if (fresh[i] != found && region.exposed.get(region.changed[i])) {
          return Optional.empty();
        }
        finders += (fresh[i] == 0 ? 0 : 1) - (found == 0 ? 0 : 1);
      }
      if (wasTaken != (finders > 0)) {
        return Optional.empty();
      } else if (wasTaken) {
        for (int node : region.border) {
          reached[node] |= before.at(node, step);
        }
        course.add(new Step(GRADES[grade], finders));
        grade = -1;
      }
    }
    return Optional.of(course);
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

  /** Returns the targets to which each of those nodes has found its routes. */
  private long[] step(int[] nodes, Grade worst, int step, Sink sink) {
    long[] fresh = new long[nodes.length];
    for (int i = 0; i < nodes.length; i++) {
      long missing = targets & ~reached[nodes[i]];
      fresh[i] = missing == 0 ? 0 : extend(nodes[i], missing, worst);
      if (fresh[i] != 0) {
        report(nodes[i], step, fresh[i], sink);
      }
    }
    for (int i = 0; i < nodes.length; i++) {
      reached[nodes[i]] |= fresh[i];
    }
    return fresh;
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
      keepTo(fixedChoices.computeIfAbsent(node, _ -> graph.fixedChoices(node, firstKey)));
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
    long toItself = next >= base && next < base + Long.SIZE ? 1L << (next - base) : 0;
    long allowed =
        worst.compareTo(ofUnwritableNodes) < 0 && graph.unwritableNodes.get(next) ? toItself : -1L;
    if (worst.compareTo(ofFlappingLinks) < 0 && graph.flappingArcs.get(arc)) {
      return 0;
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
    int first = graph.firstArc[node];
    int count = graph.firstArc[node + 1] - first;
    int most = graph.unwritableNodes.get(node) ? count : RouteTable.MAX_PORTS;
    long ends = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      ends |= taken[i] ^ taken[i] >>> 1;
    }
    for (long rest = found; rest != 0; ) {
      int from = Long.numberOfTrailingZeros(rest);
      int to = from + Long.numberOfTrailingZeros(ends >>> from);
      var ports = new ArrayList<Integer>();
      for (int i = 0; i < count && ports.size() < most; i++) {
        if ((taken[i] >>> from & 1) != 0) {
          ports.add(graph.port[first + i]);
        }
      }
      sink.accept(node, step, base + from, base + to, ports);
      rest &= -2L << to;
    }
  }
}
