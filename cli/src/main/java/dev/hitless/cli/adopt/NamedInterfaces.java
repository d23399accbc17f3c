package dev.hitless.cli.adopt;

import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import java.util.Optional;

/**
 * Steering flows match the old bridge's port numbers. So an attachment that names its interface
 * gets packets only where all ports are steered.
 */
final class NamedInterfaces {
  private NamedInterfaces() {}

  /** The words follow the tenant's name. */
  static Optional<String> faultOf(Policy policy) {
    return policy.edges().stream().flatMap(edge -> faultOf(policy, edge).stream()).findFirst();
  }

  static Optional<String> faultOf(Policy policy, SwitchId edge) {
    return policy
        .sliceOn(edge)
        .attachmentsWithIds()
        .findFirst()
        .map(
            named ->
                named.isPeering()
                    ? "has the peering %s on %s, which the old flows can't carry. Remove that endpoint, and add it once the switch is complete"
                        .formatted(named.interfaceId(), edge)
                    : "names the interface %s on %s, which works only while that switch is complete. Give that endpoint its port number"
                        .formatted(named.interfaceId(), edge));
  }
}
