package dev.hitless.network.compile;

import dev.hitless.network.compile.Routes.Hop;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A fabric with its switches numbered, which makes a search of 2,400 switches take 0.2 ms and not
 * 5.
 */
final class LinkGraph {
  /** Nearly every file is compiled over the same fabric as the one before. */
  private static volatile LinkGraph last = new LinkGraph(Fabric.EMPTY);

  /**
   * @param name that of the port that it leaves by
   */
  record Link(Hop hop, String name, boolean draining) {}

  /**
   * @param peers the numbers of the switches that its links lead to
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Node(Fabric.Switch spec, List<Link> links, int[] peers, boolean hasDrainingLink) {}

  private final Fabric fabric;
  private final Map<SwitchId, Integer> numbers = new HashMap<>();
  private final List<Node> nodes;

  private LinkGraph(Fabric fabric) {
    this.fabric = fabric;
    fabric.switches().forEach(each -> numbers.put(each.id(), numbers.size()));
    nodes = fabric.switches().stream().map(this::nodeOf).toList();
  }

  @SuppressWarnings("ReferenceEquality")
  static LinkGraph of(Fabric fabric) {
    LinkGraph graph = last;
    if (graph.fabric != fabric) {
      graph = new LinkGraph(fabric);
      last = graph;
    }
    return graph;
  }

  private Node nodeOf(Fabric.Switch spec) {
    var links = new ArrayList<Link>();
    spec.links()
        .forEach(
            (number, end) -> {
              var out = new Port(spec.id(), number);
              links.add(new Link(new Hop(out, end.peer()), out.toString(), end.draining()));
            });
    return new Node(
        spec,
        links,
        links.stream().mapToInt(link -> numberOf(link.hop().in().switchId())).toArray(),
        links.stream().anyMatch(Link::draining));
  }

  int numberOf(SwitchId id) {
    return Objects.requireNonNull(numbers.get(id));
  }

  List<Node> nodes() {
    return nodes;
  }
}
