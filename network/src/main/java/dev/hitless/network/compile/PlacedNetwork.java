package dev.hitless.network.compile;

import dev.hitless.network.source.Network;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.network.source.Network.NamedSwitch;
import dev.hitless.network.source.SourceLocation;
import dev.hitless.network.source.Spelling;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** A network checked against a fabric: the routes open to it, and the switch that it must cross. */
record PlacedNetwork(Routes routes, Optional<SwitchId> waypoint, boolean usesUnderlay) {
  /**
   * @param attached has the attachments that may stay on a switch that drains
   * @param routed has the paths that may
   */
  static PlacedNetwork of(Network network, Fabric fabric, Policy attached, Policy routed) {
    Set<SwitchId> avoided =
        network.avoid().stream()
            .map(named -> require(fabric, named.id(), named.line()).id())
            .collect(Collectors.toSet());
    network.endpoints().forEach(endpoint -> check(endpoint, fabric, avoided, attached));
    network.throughOneOf().forEach(named -> require(fabric, named.id(), named.line()));
    var routes = new Routes(fabric, network.tenant(), avoided, routed);
    // The underlay crosses what drains if it must. The copies of a move take explicit paths.
    boolean moves =
        network.endpoints().stream().map(Endpoint::address).distinct().count()
            < network.endpoints().size();
    Routes usable =
        network.usesUnderlay() && !moves
            ? new Routes(fabric.undrained(), network.tenant(), avoided, routed)
            : routes;
    return new PlacedNetwork(usable, waypoint(network, routes), network.usesUnderlay());
  }

  static void requireConnected(Routes routes, Endpoint endpoint, SwitchId other) {
    if (!routes.connects(other, endpoint.switchId())) {
      throw endpoint
          .line()
          .error(
              "no path joins %s on %s to %s without a switch or link that is avoided or draining."
                  + " Avoid less, or see what drains: hitless fabric get",
              endpoint.name(), endpoint.switchId(), other);
    }
  }

  private static Optional<SwitchId> waypoint(Network network, Routes routes) {
    List<NamedSwitch> named = network.throughOneOf();
    if (named.isEmpty()) {
      return Optional.empty();
    }
    List<SwitchId> usable = named.stream().map(NamedSwitch::id).filter(routes::mayCross).toList();
    if (usable.isEmpty()) {
      throw named
          .getFirst()
          .line()
          .error("every switch to go through is avoided or draining. Name another");
    }
    List<SwitchId> reachingAll =
        usable.stream()
            .filter(
                id ->
                    network.endpoints().stream()
                        .allMatch(endpoint -> routes.connects(endpoint.switchId(), id)))
            .toList();
    return Optional.of(routes.pick(reachingAll.isEmpty() ? usable : reachingAll));
  }

  private static void check(
      Endpoint endpoint, Fabric fabric, Set<SwitchId> avoided, Policy attached) {
    SourceLocation line = endpoint.line();
    Fabric.Switch home = require(fabric, endpoint.switchId(), line);
    Fabric.LinkEnd link = home.links().get(endpoint.attachment().port());
    if (link != null) {
      throw line.error(
          "port %d of %s is the link to %s. Put %s on an edge port",
          endpoint.attachment().port(), home.id(), link.peer(), endpoint.name());
    }
    boolean isThere =
        attached
            .sliceOn(home.id())
            .hasAttachment(endpoint.attachment().port(), endpoint.attachment().vlan());
    if ((home.draining() && !isThere) || avoided.contains(home.id())) {
      throw line.error(
          "%s is on %s, which is %s. Move it to another switch",
          endpoint.name(), home.id(), avoided.contains(home.id()) ? "to be avoided" : "draining");
    }
  }

  private static Fabric.Switch require(Fabric fabric, SwitchId id, SourceLocation line) {
    Optional<Fabric.Switch> found = fabric.find(id);
    if (found.isEmpty()) {
      List<String> known = fabric.switches().stream().map(each -> each.id().value()).toList();
      throw line.error(
          "the fabric has no switch %s. %s",
          id, Spelling.didYouMean(id.value(), known).orElse("See them with: hitless switch list"));
    }
    return found.get();
  }
}
