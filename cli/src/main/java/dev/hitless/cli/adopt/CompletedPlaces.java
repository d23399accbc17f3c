package dev.hitless.cli.adopt;

import com.google.common.collect.Maps;
import dev.hitless.cli.adopt.Steering.Place;
import dev.hitless.cli.adopt.Steering.Steered;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.network.adopt.Finding;
import dev.hitless.network.adopt.LeakCheck;
import dev.hitless.network.adopt.OldFabric;
import dev.hitless.network.adopt.TooManyCasesException;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * All tenants' attachments. A switch that is complete steers whole ports, and knows none that has
 * been made since.
 */
final class CompletedPlaces {
  private final Map<SwitchId, Map<Place, Steered>> bySwitch = new ConcurrentHashMap<>();

  private final @Nullable OldFabric old;

  /** The old flows are checked for leaks, unless they are null. */
  CompletedPlaces(OperatorCommand command, @Nullable OldFabric old) {
    this.old = old;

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

  /**
   * A place that its tenant has left is nobody's, and may by now be another tenant's machine. So is
   * one that only the old flows know, unless a single tenant has its port.
   */
  private Optional<String> leakFrom(OldFabric old, SwitchId id, Steering now) {
    var tenants = new LinkedHashMap<Place, String>();
    var ofPorts = new HashMap<Integer, String>();
    now.places().keySet().forEach(place -> tenants.put(place, ""));
    bySwitch
        .getOrDefault(id, Map.of())
        .forEach(
            (place, own) -> {
              tenants.put(place, own.tenant());
              ofPorts.merge(
                  place.port(), own.tenant(), (one, other) -> one.equals(other) ? one : "");
            });
    Set<Place> steered = Set.copyOf(tenants.keySet());
    Optional<String> leak;
    try {
      LeakCheck.forEachNamedPlace(
          old,
          id,
          (port, vlan) ->
              tenants.putIfAbsent(new Place(port, vlan), ofPorts.getOrDefault(port, "")));
      leak =
          tenants.entrySet().stream()
              .filter(
                  each ->
                      steered.contains(each.getKey())
                          || now.mayHavePort().test(each.getKey().port()))
              .flatMap(
                  each ->
                      leaksFrom(
                          old, id, each.getKey(), steered.contains(each.getKey()), each.getValue())
                          .stream())
              .findFirst()
              .map(Finding::toString);
    } catch (SwitchShell.SwitchFailure | TooManyCasesException | InvalidPolicyException e) {
      leak = Optional.of("the old flows can't be checked for leaks: " + e.getMessage());
    }
    return leak.map(
        why ->
            "%s stays complete. Mend the old flows, or add --accept different. %s"
                .formatted(id, why));
  }

  private List<Finding> leaksFrom(
      OldFabric old, SwitchId id, Place place, boolean isSteered, String tenant) {
    return LeakCheck.of(
        old,
        new Port(id, place.port()),
        place.vlan(),
        isSteered,
        at ->
            bySwitch.getOrDefault(at, Map.of()).keySet().stream()
                .map(Place::port)
                .collect(Collectors.toSet()),
        (to, vlan) ->
            bySwitch.getOrDefault(to.switchId(), Map.of()).get(new Place(to.number(), vlan))
                    instanceof Steered other
                && !other.tenant().equals(tenant));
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
      return (now.isComplete() && old != null ? leakFrom(old, id, now) : Optional.<String>empty())
          .or(() -> shell.tell(id, Steering.request(places, Stage.COMPLETED)))
          .or(() -> shell.tell(id, "complete false"));
    } catch (SwitchShell.SwitchFailure e) {
      return Optional.ofNullable(e.getMessage());
    }
  }
}
