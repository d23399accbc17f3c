package dev.hitless.controller.core.underlay;

import dev.hitless.controller.core.links.LinkStates;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Which routes keep a switch or a link from being unplugged. Routes that have no other way stay
 * where they are while their link is down, and are needed again after a stall.
 *
 * @param dead the links that have been down for longer, by {@linkplain LinkStates#nameOf name}
 * @param unused the switches on which no tenant or rollback has a rule or an attachment
 */
public record DrainView(Fabric fabric, Set<Port> dead, Set<Port> down, Set<SwitchId> unused) {
  public static DrainView of(Ledger ledger, Set<Port> dead, Set<Port> down) {
    Set<SwitchId> unused =
        ledger.fabric().switches().stream()
            .map(Fabric.Switch::id)
            .filter(ledger::isUnused)
            .collect(Collectors.toSet());
    return new DrainView(ledger.fabric(), dead, down, unused);
  }

  /** The links that are down, but for those with one of these ends that may only have stalled. */
  public List<Port> downBeside(List<Port> ends) {
    var beside = new TreeSet<>(down);
    ends.stream().filter(this::mayCarry).map(this::nameOf).forEach(beside::remove);
    return List.copyOf(beside);
  }

  /** The routes to a switch that is unused, or has no link left, carry nothing. */
  public BitSet reachableTargets() {
    var labels = new BitSet();
    for (Fabric.Switch each : fabric.switches()) {
      if (fabric.labels().isTarget(each.id())
          && !unused.contains(each.id())
          && each.links().keySet().stream().anyMatch(port -> mayCarry(new Port(each.id(), port)))) {
        labels.set(fabric.labels().of(each.id()));
      }
    }
    return labels;
  }

  /**
   * The switches whose packets leave by those ports. One that drains and is unused has none of its
   * own, so those that route over it come in its place.
   *
   * @param routingOver gives the switches that have routes over some of their ports
   */
  public SortedSet<SwitchId> sendersOver(
      List<Port> ports, Function<List<Port>, List<SwitchId>> routingOver) {
    var senders = new TreeSet<SwitchId>();
    var passed = new HashSet<SwitchId>();
    for (List<Port> asked = ports; !asked.isEmpty(); ) {
      var next = new ArrayList<Port>();
      for (SwitchId id : routingOver.apply(asked)) {
        if (!fabric.require(id).draining() || !unused.contains(id)) {
          senders.add(id);
        } else if (passed.add(id)) {
          fabric.require(id).links().values().forEach(link -> next.add(link.peer()));
        }
      }
      asked = next;
    }
    return senders;
  }

  public boolean mayCarry(Port end) {
    return !dead.contains(nameOf(end));
  }

  private Port nameOf(Port end) {
    Fabric.LinkEnd link = fabric.require(end.switchId()).links().get(end.number());
    return LinkStates.nameOf(end, Objects.requireNonNull(link));
  }
}
