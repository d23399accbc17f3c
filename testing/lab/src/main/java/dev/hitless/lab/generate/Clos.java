package dev.hitless.lab.generate;

import static java.util.Comparator.comparingInt;

import dev.hitless.checker.model.Fabric;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A three-tier Clos fabric. Every leaf links to each spine of its pod. A pod's spines belong to one
 * plane each, and link to every core of that plane.
 *
 * <p>A fabric above full size is made of halls of at most that size, so that no switch needs more
 * ports. Each core links to its counterpart in the next hall, and a tenant stays within one hall.
 */
final class Clos {
  static final int FEWEST_SWITCHES = 10;
  static final int EDGE_PORTS = 16;
  static final int FULL_SIZE = 2_400;
  private static final int FIRST_UPLINK = 49;
  private static final int PORT_TO_NEXT_HALL = 63;

  enum Tier {
    LEAF,
    SPINE,
    CORE
  }

  /**
   * A switch.
   *
   * @param group a leaf's or spine's pod, or a core's plane
   * @param place its position in that group, which for a spine is its plane
   * @param groupInHall for a leaf or a spine, its pod's position in its hall
   */
  record Node(String id, Tier tier, int group, int place, int groupInHall) {}

  /** A way across the fabric: through one core, or between a pod's leaves through its plane. */
  record Lane(Node core) {
    int plane() {
      return core.group();
    }
  }

  private final int halls;
  private final int pods;
  private final int planes;
  private final List<Node> leaves = new ArrayList<>();
  private final List<Node> spines = new ArrayList<>();
  private final List<Node> cores = new ArrayList<>();
  private final List<List<Node>> leavesByHall;

  /** Half leaves, a third spines and a sixth cores is how routes spread their rules. */
  Clos(int switches) {
    halls = Math.ceilDiv(switches, FULL_SIZE);
    pods = halls * Math.max(2, (int) (0.8 * Math.sqrt((double) switches / halls)));
    planes = Math.max(2, Math.round(switches / 3f / pods));
    int coreCount = halls * planes * Math.max(1, Math.round(switches / 6f / planes / halls));
    addTier(spines, "spine-", Tier.SPINE, pods * planes, pods);
    addTier(cores, "core-", Tier.CORE, coreCount, planes);
    addTier(leaves, "leaf-", Tier.LEAF, switches - spines.size() - coreCount, pods);
    leavesByHall =
        IntStream.range(0, halls)
            .mapToObj(hall -> leaves.stream().filter(leaf -> hallOf(leaf) == hall).toList())
            .toList();
  }

  private int hallOf(Node node) {
    return (node.tier() == Tier.CORE ? node.place() : node.group()) % halls;
  }

  List<Node> leavesInHallOf(Node node) {
    return leavesByHall.get(hallOf(node));
  }

  List<Node> leaves() {
    return leaves;
  }

  /** The halls take turns, so a lab that deals the switches out can keep each on one host. */
  List<Node> switches() {
    List<Node> inTurns =
        cores.stream()
            .sorted(comparingInt(core -> core.place() / halls * planes + core.group()))
            .toList();
    return Stream.of(leaves, spines, inTurns).flatMap(List::stream).toList();
  }

  Node spine(int pod, int plane) {
    return spines.get(plane * pods + pod);
  }

  Lane anyLane(Node from, RandomGenerator random) {
    int drawn = random.nextInt(cores.size() / halls);
    return lane(from, drawn % planes, drawn / planes);
  }

  Lane laneIn(Node from, int plane, RandomGenerator random) {
    return lane(from, plane % planes, random.nextInt(cores.size() / planes / halls));
  }

  private Lane lane(Node from, int plane, int placeInHall) {
    return new Lane(cores.get((placeInHall * halls + hallOf(from)) * planes + plane));
  }

  /** Three switches within a pod, five between pods. */
  List<Node> path(Node from, Node to, Lane lane) {
    Node up = spine(from.group(), lane.plane());
    return from.group() == to.group()
        ? List.of(from, up, to)
        : List.of(from, up, lane.core(), spine(to.group(), lane.plane()), to);
  }

  /** The port of {@code from} that leads to its neighbour. */
  static int port(Node from, Node to) {
    return switch (from.tier()) {
      case LEAF -> FIRST_UPLINK + to.place();
      // Leaves take a spine's odd ports and cores its even ones, however many there are of each.
      case SPINE -> 2 * to.place() + (to.tier() == Tier.LEAF ? 1 : 2);
      case CORE -> 1 + to.groupInHall();
    };
  }

  List<Fabric.Link> links() {
    var links = new ArrayList<Fabric.Link>();
    for (Node leaf : leaves) {
      for (int plane = 0; plane < planes; plane++) {
        links.add(link(leaf, spine(leaf.group(), plane)));
      }
    }
    for (Node core : cores) {
      for (int pod = hallOf(core); pod < pods; pod += halls) {
        links.add(link(spine(pod, core.group()), core));
      }
      if (hallOf(core) + 1 < halls) {
        Node next = cores.get((core.place() + 1) * planes + core.group());
        links.add(
            new Fabric.Link(
                new Fabric.Port(core.id(), PORT_TO_NEXT_HALL),
                new Fabric.Port(next.id(), PORT_TO_NEXT_HALL + 1)));
      }
    }
    return links;
  }

  private static Fabric.Link link(Node a, Node b) {
    return new Fabric.Link(
        new Fabric.Port(a.id(), port(a, b)), new Fabric.Port(b.id(), port(b, a)));
  }

  private void addTier(List<Node> nodes, String prefix, Tier tier, int count, int groups) {
    for (int index = 0; index < count; index++) {
      nodes.add(
          new Node(
              prefix + (index + 1), tier, index % groups, index / groups, index % groups / halls));
    }
  }
}
