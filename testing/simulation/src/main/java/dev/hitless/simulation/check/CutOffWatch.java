package dev.hitless.simulation.check;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Action;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.reference.Intent;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;

/**
 * An eviction may close a switch's links, so that commits can go on without it. What it holds is
 * then excused only for the versions that the neighbours' real tables keep away from it.
 */
final class CutOffWatch {
  private final Fabric cabling;
  private final LinkWatch links;
  private final Set<SwitchId> cutOff = new HashSet<>();
  private final Set<Port> mayBeClosed = new HashSet<>();

  CutOffWatch(Fabric cabling, LinkWatch links) {
    this.cabling = cabling;
    this.links = links;
  }

  void recorded(Ledger ledger) {
    if (ledger.quarantines().isUnproven()) {
      // An eviction then closes the links whether or not the switch is in anybody's way.
      cabling.switches().stream()
          .filter(on -> ledger.evicted().contains(on.id()) && ledger.distrusts(on.id()))
          .forEach(on -> on.links().values().forEach(link -> mayBeClosed.add(link.peer())));
    }

    // A restored ledger may not know of the eviction.
    if (ledger.quarantines().isHeld()) {
      return;
    }
    for (Fabric.Switch on : cabling.switches()) {
      if (ledger.isolatedSwitches().contains(on.id())) {
        cutOff.add(on.id());
        on.links().values().forEach(link -> mayBeClosed.add(link.peer()));
      } else if (!ledger.distrusts(on.id())) {
        cutOff.remove(on.id());
        on.links().values().stream()
            .map(Fabric.LinkEnd::peer)
            .filter(peer -> !ledger.isUnready(peer.switchId()))
            .forEach(mayBeClosed::remove);
      }
    }
  }

  boolean mayBeClosed(SwitchId on, int port) {
    return mayBeClosed.contains(new Port(on, port));
  }

  /** Whether that version's packets get there only from switches that are cut off too. */
  boolean isShutOut(SwitchId target, Intent intent) {
    if (!cutOff.contains(target)) {
      return false;
    }
    // The underlay needs no rule on the switches that it passes.
    boolean isCarried =
        cabling.switches().stream()
            .flatMap(on -> intent.on(on.id()).stream().filter(_ -> !cutOff.contains(on.id())))
            .anyMatch(
                entry ->
                    entry instanceof Rule(_, _, Action.Towards to) && to.target().equals(target));
    var reached = new HashSet<>(Set.of(target));
    for (var next = new ArrayDeque<>(reached); !next.isEmpty(); ) {
      for (Fabric.LinkEnd link : cabling.require(next.remove()).links().values()) {
        Port peer = link.peer();
        if (links.isOpen(peer)
            && (isCarried || sendsTo(intent, peer))
            && reached.add(peer.switchId())) {
          next.add(peer.switchId());
        }
      }
    }
    return cutOff.containsAll(reached);
  }

  private static boolean sendsTo(Intent intent, Port port) {
    return intent.on(port.switchId()).stream()
        .anyMatch(
            entry ->
                entry instanceof Rule rule
                    && rule.action() instanceof Action.Output to
                    && to.port() == port.number());
  }
}
