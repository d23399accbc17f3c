package dev.hitless.controller.core.underlay;

import dev.hitless.ledger.state.ClosedLinks;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchLabels;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/** Fabrics of many shapes. */
final class Topologies {
  private final Fabric.Builder fabric = new Fabric.Builder();
  private final Map<String, Integer> lastPort = new HashMap<>();

  private Topologies() {}

  /** With no cores it has two tiers. */
  static Fabric clos(int pods, int leavesPerPod, int planes, int coresPerPlane) {
    var clos = new Topologies();
    for (int spine = 0; spine < pods * planes; spine++) {
      for (int leaf = 0; leaf < leavesPerPod; leaf++) {
        clos.link("spine-" + spine, "leaf-" + (leaf * pods + spine % pods));
      }
      for (int core = 0; core < coresPerPlane; core++) {
        clos.link("spine-" + spine, "core-" + (core * planes + spine / pods));
      }
    }
    return clos.build();
  }

  /** Each switch of the ring has a leaf on a single link. */
  static Fabric ring(int size) {
    var ring = new Topologies();
    for (int at = 0; at < size; at++) {
      ring.link("s" + at, "s" + (at + 1) % size);
      ring.link("s" + at, "leaf-" + at);
    }
    return ring.build();
  }

  static Fabric torus(int side) {
    var torus = new Topologies();
    for (int at = 0; at < side * side; at++) {
      torus.link("s" + at, "s" + (at / side * side + (at + 1) % side));
      torus.link("s" + at, "s" + (at + side) % (side * side));
    }
    return torus.build();
  }

  /** A tree, and so many links more. */
  static Fabric random(int size, int spareLinks, long seed) {
    var random = new Random(seed);
    var graph = new Topologies();
    for (int at = 1; at < size + spareLinks; at++) {
      int from = at < size ? at : 1 + random.nextInt(size - 1);
      graph.link("s" + from, "s" + random.nextInt(from));
    }
    return graph.build();
  }

  static Topology whole(Fabric fabric) {
    return without(Set.of(), fabric);
  }

  static Topology without(Set<Port> down, Fabric fabric) {
    return new Topology(fabric, closed(down), Set.of(), Set.of(), Map.of(), Set.of());
  }

  static ClosedLinks closed(Set<Port> ends) {
    return new ClosedLinks(Set.of(), ends);
  }

  private void link(String one, String other) {
    fabric.link(nextPort(one), nextPort(other), false);
  }

  private Port nextPort(String name) {
    if (!lastPort.containsKey(name)) {
      fabric.add(new SwitchId(name), 1, false);
    }
    return new Port(new SwitchId(name), lastPort.merge(name, 1, Integer::sum));
  }

  private Fabric build() {
    return fabric.build().labelled(SwitchLabels.NONE);
  }
}
