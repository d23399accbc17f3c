package dev.hitless.network.compile;

import dev.hitless.network.source.Network;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import java.util.Set;

/**
 * What a tenant's paths may use, of the switches and links that drain or are down.
 *
 * @param deadLinks each by either end. The set must never change
 * @param routed paths may stay on what this policy sends over, though it drains
 * @param takenPorts those that no interface may be given, since others have them
 */
public record PathLimits(Set<Port> deadLinks, Choice choice, Policy routed, Set<Port> takenPorts) {
  /** Which paths are wanted. */
  public enum Choice {
    SOUND,
    BEST
  }

  /** Only what works and doesn't drain. A tenant that has no such path is better left as it is. */
  public static PathLimits strict(Set<Port> deadLinks) {
    return new PathLimits(deadLinks, Choice.SOUND, Policy.NONE, Set.of());
  }

  /** Whatever is best, since a change of rules must wait for no drain and no repair. */
  public static PathLimits lenient(Set<Port> deadLinks, Policy present) {
    return new PathLimits(deadLinks, Choice.BEST, present, Set.of());
  }

  public PathLimits without(Set<Port> taken) {
    return new PathLimits(deadLinks, choice, routed, taken);
  }

  /** The network with a port for each of its interfaces. */
  public Network givingPortsTo(Network network, Fabric fabric, Policy inUse) {
    return network.withPorts(
        inUse,
        port ->
            takenPorts.contains(port)
                || fabric
                    .find(port.switchId())
                    .filter(on -> on.links().containsKey(port.number()))
                    .isPresent());
  }

  boolean isInUse(SwitchId id) {
    return routed.sliceOn(id).sendsTo(_ -> true) || routed.sliceOn(id).usesUnderlay();
  }
}
