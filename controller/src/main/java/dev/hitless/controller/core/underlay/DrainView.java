package dev.hitless.controller.core.underlay;

import dev.hitless.controller.core.links.LinkStates;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Which routes keep a switch or a link from being unplugged. Routes that have no other way stay
 * where they are while their link is down, and are needed again after a stall.
 *
 * @param dead the links that have been down for longer, by {@linkplain LinkStates#nameOf name}
 */
public record DrainView(Fabric fabric, Set<Port> dead, Set<Port> down) {
  /** The links that are down, but for those with one of these ends that may only have stalled. */
  public List<Port> downBeside(List<Port> ends) {
    var beside = new TreeSet<>(down);
    ends.stream().filter(this::mayCarry).map(this::nameOf).forEach(beside::remove);
    return List.copyOf(beside);
  }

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
    return !dead.contains(nameOf(end));
  }

  private Port nameOf(Port end) {
    Fabric.LinkEnd link = fabric.require(end.switchId()).links().get(end.number());
    return LinkStates.nameOf(end, Objects.requireNonNull(link));
  }
}
