package dev.hitless.network.compile;

import com.google.common.base.Suppliers;
import dev.hitless.network.compile.Routes.Hop;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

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
   * @param lazyLinks most switches of a large fabric are on no file's paths
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Node(
      int number,
      Fabric.Switch spec,
      Supplier<List<Link>> lazyLinks,
      int[] peers,
      boolean hasDrainingLink) {
    List<Link> links() {
      return lazyLinks.get();
    }
  }

  private record Beside(Set<Port> links, BitSet switches) {}

  private final Fabric fabric;
  private final List<Node> nodes;

  /** And around the same dead links. */
  private volatile Beside lastBeside = new Beside(Set.of(), new BitSet());

  private LinkGraph(Fabric fabric) {
    this.fabric = fabric;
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
    int number = numberOf(spec.id());
    return new Node(
        number,
        spec,
        Suppliers.memoize(() -> linksOf(spec)),
        fabric.adjacency().peersAt(number),
        fabric.adjacency().hasDrainingLinkAt(number));
  }

  private static List<Link> linksOf(Fabric.Switch spec) {
    var links = new ArrayList<Link>();
    spec.links()
        .forEach(
            (number, end) -> {
              var out = new Port(spec.id(), number);
              links.add(new Link(new Hop(out, end.peer()), out.toString(), end.draining()));
            });
    return links;
  }

  /** The numbers of the switches at both ends of those links. Neither set may be changed. */
  @SuppressWarnings("ReferenceEquality")
  BitSet switchesBeside(Set<Port> links) {
    Beside known = lastBeside;
    if (known.links() == links) {
      return known.switches();
    }
    var switches = new BitSet();
    for (Port end : links) {
      if (fabric.find(end.switchId()).map(on -> on.links().get(end.number())).orElse(null)
          instanceof Fabric.LinkEnd link) {
        switches.set(numberOf(end.switchId()));
        switches.set(numberOf(link.peer().switchId()));
      }
    }
    if (!links.isEmpty()) {
      lastBeside = new Beside(links, switches);
    }
    return switches;
  }

  int numberOf(SwitchId id) {
    return fabric.adjacency().placeOf(id);
  }

  List<Node> nodes() {
    return nodes;
  }
}
