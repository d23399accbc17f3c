package dev.hitless.controller.core.compile;

import dev.hitless.network.compile.Compiler;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkException;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.api.PortSpec;
import java.util.List;

/**
 * Explicit paths go around the links that are down, as around those that drain, if they all can.
 */
final class DeadLinks {
  private DeadLinks() {}

  /** The fabric to compile that file over. */
  static Fabric avoidedIn(Fabric fabric, List<PortSpec> dead, Network network, Policy current) {
    if (dead.isEmpty() || network.usesUnderlay()) {
      return fabric;
    }
    Fabric.Builder draining = fabric.toBuilder();
    for (PortSpec spec : dead) {
      Port end = FabricSpecs.port(spec);
      fabric
          .find(end.switchId())
          .map(on -> on.links().get(end.number()))
          .ifPresent(link -> draining.unlink(end).link(end, link.peer(), true));
    }
    Fabric around = draining.build();
    try {
      Compiler.compile(network, around, current);
      return around;
    } catch (NetworkException noWayAround) {
      return fabric;
    }
  }
}
