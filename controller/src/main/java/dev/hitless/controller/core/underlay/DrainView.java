package dev.hitless.controller.core.underlay;

import dev.hitless.controller.core.links.LinkStates;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import java.util.BitSet;
import java.util.Objects;
import java.util.Set;

/**
 * Which routes keep a switch or a link from being unplugged. Routes that have no other way stay
 * where they are while their link is down, and are needed again after a stall.
 *
 * @param dead the links that have been down for longer, by {@linkplain LinkStates#nameOf name}
 */
public record DrainView(Fabric fabric, Set<Port> dead) {
  /** The routes to a switch that has no link left carry nothing. */
  public BitSet reachableTargets() {
    var labels = new BitSet();
    for (Fabric.Switch each : fabric.switches()) {
      if (fabric.labels().isTarget(each.id())
          && each.links().keySet().stream().anyMatch(port -> mayCarry(new Port(each.id(), port)))) {
        labels.set(fabric.labels().of(each.id()));
      }
    }
    return labels;
  }

  public boolean mayCarry(Port end) {
    Fabric.LinkEnd link = fabric.require(end.switchId()).links().get(end.number());
    return !dead.contains(LinkStates.nameOf(end, Objects.requireNonNull(link)));
  }
}
