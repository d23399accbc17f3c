package dev.hitless.network.compile;

import dev.hitless.network.source.Network;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.network.source.Network.NamedSwitch;
import dev.hitless.network.source.SourceLocation;
import dev.hitless.network.source.Spelling;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/** A network checked against a fabric: the routes open to it, and the switch that it must cross. */
record PlacedNetwork(Routes routes, Optional<SwitchId> waypoint, boolean usesUnderlay) {
  /**
   * @param attached has the attachments that may stay on a switch that drains
   */
  static PlacedNetwork of(Network network, Fabric fabric, Policy attached, PathLimits limits) {
    Set<SwitchId> avoided =
        network.avoid().stream()
            .map(named -> require(fabric, named.id(), named.line()).id())
            .collect(Collectors.toSet());
    network.endpoints().forEach(endpoint -> check(endpoint, fabric, avoided, attached));
    network.throughOneOf().forEach(named -> require(fabric, named.id(), named.line()));
    // Without a waypoint, a tenant on the underlay has no choice that a dead link could alter.
    boolean hasNoChoice = network.usesUnderlay() && network.throughOneOf().isEmpty();
    // What drains takes no new tenant by way of the underlay either, except around a dead link.
    BiPredicate<SwitchId, SwitchId> mayJoin = (_, _) -> true;
    if (network.usesUnderlay() && attached.switches().isEmpty()) {
      mayJoin =
          new Routes(fabric, network.tenant(), avoided, PathLimits.strict(Set.of()), true, mayJoin)
              ::hasUndrainedPath;
    }
    var routes =
        new Routes(
            fabric,
            network.tenant(),
            avoided,
            hasNoChoice ? PathLimits.strict(Set.of()) : limits,
            network.usesUnderlay(),
            mayJoin);
    Optional<SwitchId> waypoint = waypoint(network, fabric, routes, limits);
    routes.keepPresentPaths(waypoint);
    return new PlacedNetwork(routes, waypoint, network.usesUnderlay());
  }

  static void requireConnected(Routes routes, Endpoint endpoint, SwitchId other) {
    if (!routes.connects(other, endpoint.switchId())) {
      throw endpoint
          .line()
          .error(
              "no path joins %s on %s to %s without a switch or link that is avoided, draining or down."
                  + " Avoid less, or see: hitless fabric get, and hitless link list --down",
              endpoint.name(), endpoint.switchId(), other);
    }
  }

  private static Optional<SwitchId> waypoint(
      Network network, Fabric fabric, Routes routes, PathLimits limits) {
    List<NamedSwitch> named = network.throughOneOf();
    if (named.isEmpty()) {
      return Optional.empty();
    }
    List<SwitchId> usable =
        named.stream().map(NamedSwitch::id).distinct().filter(routes::mayCross).toList();
    if (usable.isEmpty() && network.clauses().stream().noneMatch(Network.Clause::allow)) {
      return Optional.empty();
    } else if (usable.isEmpty()) {
      throw named
          .getFirst()
          .line()
          .error("every switch to go through is avoided or draining. Name another");
    }
    List<SwitchId> edges = network.endpoints().stream().map(Endpoint::switchId).distinct().toList();
    Comparator<SwitchId> bestFirst =
        Comparator.<SwitchId, Boolean>comparing(
                id -> !edges.stream().allMatch(edge -> routes.connects(edge, id)))
            .thenComparingLong(
                id -> edges.stream().filter(edge -> !routes.hasLivePath(edge, id)).count())
            .thenComparing(id -> fabric.require(id).draining())
            .thenComparing(
                id -> !edges.stream().allMatch(edge -> routes.hasUndrainedPath(edge, id)))
            .thenComparing(id -> Compiler.transitRules(limits.routed().sliceOn(id)).isEmpty());
    SwitchId best = Collections.min(usable, bestFirst);
    return Optional.of(
        routes.pick(usable.stream().filter(id -> bestFirst.compare(id, best) == 0).toList()));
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
