package dev.hitless.controller.core.isolation;

import dev.hitless.ledger.state.ClosedLinks;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Peering;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Whether a switch is the last way between hosts on others, by its links or by a peering. A rolling
 * reboot must not take a leaf's second spine out before its first is back.
 *
 * @param along those that the same record isolates
 */
record LastWay(SwitchId leaving, Set<SwitchId> along, Ledger ledger) {
  /**
   * A switch with hosts from each of the parts that only this one still joins. Empty if there are
   * no two.
   *
   * @param unusable the links that carry nothing now
   */
  List<SwitchId> edgesJoined(ClosedLinks unusable) {
    List<Set<SwitchId>> parts = partsWithout(end -> !unusable.includes(end) && isIn(end));
    List<SwitchId> edges =
        parts.stream()
            .flatMap(part -> part.stream().filter(id -> ledger.use(id).attachments() > 0).limit(1))
            .toList();
    return edges.size() > 1 ? edges : List.of();
  }

  /** Two of these that would have another way, if all of the fabric worked. */
  Optional<List<SwitchId>> withAnotherWay(List<SwitchId> edges) {
    for (SwitchId edge : edges) {
      Set<SwitchId> inWholeFabric = reach(edge, Set.of(), _ -> true);
      for (SwitchId other : edges) {
        if (!other.equals(edge) && inWholeFabric.contains(other)) {
          return Optional.of(List.of(edge, other));
        }
      }
    }
    return Optional.empty();
  }

  /** A peering on this switch, to which both tenants have agreed and bring hosts from elsewhere. */
  Optional<Peering> peeringApartFrom(Set<TenantId> spared) {
    if (ledger.use(leaving).attachments() == 0) {
      return Optional.empty();
    }
    var halves = new LinkedHashSet<Peering>();
    ledger.portUsers().withInterfacesOn(leaving).stream()
        .filter(tenant -> !spared.contains(tenant))
        .flatMap(tenant -> ledger.committedSlice(tenant, leaving).attachmentsWithIds())
        .forEach(named -> Peering.withId(named.interfaceId()).ifPresent(halves::add));
    return halves.stream()
        .filter(half -> halves.contains(half.otherHalf()))
        .filter(half -> isElsewhereToo(half.tenant()) && isElsewhereToo(half.peer()))
        .findFirst();
  }

  private boolean isElsewhereToo(TenantId tenant) {
    return ledger.tenantOrUnborn(tenant).committed().edges().size() > 1;
  }

  private boolean isIn(Port end) {
    SwitchId id = end.switchId();
    return id.equals(leaving)
        || (!ledger.isolations().all().containsKey(id) && !along.contains(id));
  }

  /**
   * The parts that its neighbours fall into. If there is only one, that is not searched whole. Its
   * own links count even while they are down, since that may last a moment and isolation longer.
   */
  private List<Set<SwitchId>> partsWithout(Predicate<Port> works) {
    var rest = new LinkedHashSet<>(neighboursOf(leaving, this::isIn).toList());
    Set<SwitchId> neighbours = Set.copyOf(rest);
    var parts = new ArrayList<Set<SwitchId>>();
    while (!rest.isEmpty()) {
      parts.add(reach(rest.getFirst(), neighbours, works));
      rest.removeAll(parts.getLast());
    }
    return parts;
  }

  /**
   * The switches that can be reached from there. It stops once it has found all that are wanted.
   */
  private Set<SwitchId> reach(SwitchId from, Set<SwitchId> wanted, Predicate<Port> works) {
    var found = new LinkedHashSet<>(List.of(from));
    int missing = wanted.isEmpty() ? Integer.MAX_VALUE : wanted.size() - 1;
    for (var next = new ArrayDeque<>(found); missing > 0 && !next.isEmpty(); ) {
      for (SwitchId id : neighboursOf(next.remove(), works).toList()) {
        if (found.add(id)) {
          next.add(id);
          missing -= wanted.contains(id) ? 1 : 0;
        }
      }
    }
    return found;
  }

  private Stream<SwitchId> neighboursOf(SwitchId id, Predicate<Port> works) {
    Fabric.Switch on = ledger.fabric().require(id);
    return on.links().entrySet().stream()
        .filter(
            link -> works.test(new Port(id, link.getKey())) && works.test(link.getValue().peer()))
        .map(link -> link.getValue().peer().switchId())
        .filter(peer -> !peer.equals(leaving));
  }
}
