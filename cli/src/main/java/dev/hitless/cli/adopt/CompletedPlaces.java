package dev.hitless.cli.adopt;

import com.google.common.collect.Maps;
import dev.hitless.cli.adopt.Steering.Place;
import dev.hitless.cli.adopt.Steering.Steered;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FormatLevel;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * All tenants' attachments. A switch that is complete steers whole ports, and knows none that has
 * been made since.
 */
final class CompletedPlaces {
  private final Map<SwitchId, Map<Place, Steered>> bySwitch = new ConcurrentHashMap<>();
  private final Stage storedAs;

  CompletedPlaces(OperatorCommand command) {
    // Below that level a cluster can go back to 0.3.0, which doesn't know the stage.
    storedAs =
        command.session().cluster().getLevel() < FormatLevel.FOURTH_RELEASE
            ? Stage.FINISHED
            : Stage.COMPLETED;
    List<String> tenants = TenantNames.startingWith(command.session(), "");
    new Batches(command.err(), "tenants read", tenants.size())
        .map(tenants, tenant -> add(tenant, AdoptionStatus.policyOf(command, tenant)));
  }

  private String add(String tenant, Policy policy) {
    var steered = new Steered(tenant, Stage.COMPLETED);
    for (SwitchId edge : policy.edges()) {
      Map<Place, Steered> places = bySwitch.computeIfAbsent(edge, _ -> new ConcurrentHashMap<>());
      policy.sliceOn(edge).attachments().forEach(each -> places.put(Place.of(each), steered));
    }
    return tenant;
  }

  /** Says what went wrong, if anything did. The switch then stays complete. */
  Optional<String> undoCompletion(SwitchShell shell, SwitchId id) {
    try {
      Steering now = shell.steering(id);
      // Where it was undone before, tenants may have been given back since.
      Map<Place, Steered> places =
          now.isComplete()
              ? bySwitch.getOrDefault(id, Map.of())
              : Maps.filterValues(now.places(), each -> each.stage() == Stage.COMPLETED);
      return shell
          .tell(id, Steering.request(places, storedAs))
          .or(() -> shell.tell(id, "complete false"));
    } catch (SwitchShell.SwitchFailure e) {
      return Optional.ofNullable(e.getMessage());
    }
  }
}
