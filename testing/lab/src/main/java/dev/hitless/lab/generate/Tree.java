package dev.hitless.lab.generate;

import dev.hitless.lab.generate.Clos.Node;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;

/** An exact number of switches, each with one next hop towards a leaf at the root. */
final class Tree {
  private final Clos clos;
  private final Node root;

  /** The root is its own next hop. */
  private final Map<Node, Node> nextHops = new LinkedHashMap<>();

  Tree(Clos clos, int switches, RandomGenerator random) {
    this.clos = clos;
    root = Draw.one(clos.leaves(), random);
    nextHops.put(root, root);
    // Leaves first, so that traffic has somewhere to enter; the rest only in a small fabric.
    var candidates =
        new ArrayList<>(Draw.some(clos.leavesInHallOf(root), Integer.MAX_VALUE, random));
    candidates.addAll(clos.switches());
    candidates.forEach(node -> grow(node, switches, random));
  }

  Node root() {
    return root;
  }

  Set<Node> nodes() {
    return Collections.unmodifiableSet(nextHops.keySet());
  }

  Node nextHop(Node node) {
    return Objects.requireNonNull(nextHops.get(node));
  }

  List<Node> pathToRoot(Node from) {
    var path = new ArrayList<>(List.of(from));
    while (!path.getLast().equals(root)) {
      path.add(nextHop(path.getLast()));
    }
    return path;
  }

  private void grow(Node node, int limit, RandomGenerator random) {
    if (nextHops.size() == limit || nextHops.containsKey(node)) {
      return;
    }
    Node next =
        switch (node.tier()) {
          case LEAF -> clos.spine(node.group(), clos.anyLane(node, random).plane());
          case SPINE ->
              node.group() == root.group() ? root : clos.laneIn(node, node.place(), random).core();
          case CORE -> clos.spine(root.group(), node.group());
        };
    grow(next, limit, random);
    if (nextHops.size() < limit) {
      nextHops.put(node, next);
    }
  }
}
