package dev.hitless.controller.server.service;

import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.PortUsers.Intrusion;
import dev.hitless.ledger.state.TenantNameRedactor;
import dev.hitless.protocol.Feature;
import java.util.List;

/** Tells of the tenants that an earlier release has let in at other tenants' interfaces. */
final class SharedPortAlarms {
  private static final int MAX_ALARMS = 10;

  private SharedPortAlarms() {}

  /** There are none below level 13, since a new alarm would stop the upgrade. */
  static List<String> of(CoreQueries coreQueries, Principal reader) {
    return coreQueries.peek(core -> of(core.ledger(), reader));
  }

  private static List<String> of(Ledger ledger, Principal reader) {
    return !ledger.has(Feature.WHOLE_PORTS)
        ? List.of()
        : ledger.fabric().switches().stream()
            .flatMap(on -> ledger.portUsers().intrusionsOn(on.id()).stream())
            .filter(found -> reader.sees(found.owner().value()))
            .limit(MAX_ALARMS)
            .map(found -> reader.view(worded(found)))
            .toList();
  }

  private static String worded(Intrusion found) {
    return "%s on %s%s%s, and reaches an interface of tenant %s. Delete that attachment"
        .formatted(
            found.vlan(), found.on(), TenantNameRedactor.OWNED, found.intruder(), found.owner());
  }
}
