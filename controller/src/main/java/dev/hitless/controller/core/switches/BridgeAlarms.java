package dev.hitless.controller.core.switches;

import static java.util.stream.Collectors.joining;

import dev.hitless.controller.core.event.Effect;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.BridgeFlaw;
import dev.hitless.wire.agent.Drifted;
import java.util.Optional;

/** What an operator is told when an agent finds that its bridge's settings have turned unsafe. */
final class BridgeAlarms {
  private BridgeAlarms() {}

  static Optional<Effect.Alarm> of(SwitchId id, Drifted drifted) {
    if (drifted.getFlawsCount() == 0) {
      return Optional.empty();
    }
    String flaws =
        drifted.getFlawsList().stream()
            .distinct()
            .map(BridgeAlarms::name)
            .collect(joining(" and "));
    return Optional.of(
        new Effect.Alarm(
            ("something gave the bridge of %s %s. Its agent undoes that, and confirms no commit"
                    + " until it has. Stop whatever changes the bridge's settings")
                .formatted(id, flaws)));
  }

  private static String name(BridgeFlaw flaw) {
    return switch (flaw) {
      case FAIL_MODE -> "another fail mode than secure";
      case EVICTING_TABLE -> "a table that evicts entries";
      case FLOODING_MIRROR -> "a mirror into a VLAN or to a port in use";
      case VLAN_LIMIT -> "a vlan-limit other than 1";
      case UNRECOGNIZED -> "an unsafe setting";
    };
  }
}
