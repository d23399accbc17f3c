package dev.hitless.controller.server.metrics;

import static java.util.stream.Collectors.toSet;

import dev.hitless.policy.Fabric;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** The halls that this controller has heard a hub of, and that the fabric has. For one thread. */
final class KnownHalls {
  private final Set<String> halls = new HashSet<>();
  private Fabric seenFabric = Fabric.EMPTY;
  private Set<String> ofFabric = Set.of();

  Set<String> among(Fabric fabric, Collection<String> hallsOfHubs) {
    halls.addAll(hallsOfHubs);
    if (fabric != seenFabric && !halls.isEmpty()) {
      seenFabric = fabric;
      ofFabric = fabric.switches().stream().map(Fabric.Switch::hall).collect(toSet());
    }
    halls.retainAll(ofFabric);
    return Set.copyOf(halls);
  }
}
