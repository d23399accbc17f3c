package dev.hitless.cli.adopt;

import com.google.common.collect.Maps;
import dev.hitless.cli.adopt.Steering.Place;
import dev.hitless.cli.adopt.Steering.Steered;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.network.adopt.Finding;
import dev.hitless.network.adopt.LeakCheck;
import dev.hitless.network.adopt.OldFabric;
import dev.hitless.network.adopt.TooManyCasesException;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * All tenants' attachments. A switch that is complete steers whole ports, and knows none that has
 * been made since.
 */
final class CompletedPlaces {
  private static final String NOBODY = "";

  private final Map<SwitchId, Map<Place, Steered>> bySwitch = new ConcurrentHashMap<>();
  private final Map<Port, Map<Integer, String>> tenantsByPort = new ConcurrentHashMap<>();
  private final Set<String> attachedTenants = ConcurrentHashMap.newKeySet();
  private final Map<SwitchId, String> namingInterfaces = new ConcurrentHashMap<>();
  private final OldFabric old;
  private final Set<Finding.Kind> accepted;

  /** Whoever accepts {@code different} accepts every leak, so the old flows are not read then. */
  CompletedPlaces(OperatorCommand command, OldFabric old, Set<Finding.Kind> accepted) {
    this.old = old;
    this.accepted = accepted;
    List<String> tenants = TenantNames.startingWith(command.session(), "");
    new Batches(command.err(), "tenants read", tenants.size())
        .map(tenants, tenant -> add(tenant, AdoptionStatus.policyOf(command, tenant)));
  }

  private String add(String tenant, Policy policy) {
    var steered = new Steered(tenant, Stage.COMPLETED);
    for (SwitchId edge : policy.edges()) {
      Map<Place, Steered> places = bySwitch.computeIfAbsent(edge, _ -> new ConcurrentHashMap<>());
      NamedInterfaces.faultOf(policy, edge)
          .ifPresent(fault -> namingInterfaces.put(edge, tenant + " " + fault));
      for (Attachment each : policy.sliceOn(edge).attachments()) {
        places.put(Place.of(each), steered);
        tenantsByPort
            .computeIfAbsent(new Port(edge, each.port()), _ -> new ConcurrentHashMap<>())
            .put(each.vlan(), tenant);
        attachedTenants.add(tenant);
      }
    }
    return tenant;
  }

  private Optional<String> leakFrom(SwitchId id, Steering now) {
    if (accepted.contains(Finding.Kind.DIFFERENT)) {
      return Optional.empty();
    }
    return leaksFrom(id, now).stream()
        .filter(finding -> !accepted.contains(finding.kind()))
        .min(Comparator.comparing(Finding::kind))
        .map(
            finding ->
                "%s stays complete. Mend the old flows, or add --accept %s. %s"
                    .formatted(id, finding.kind().word(), finding));
  }

  /**
   * A place that its tenant has left is nobody's, and may by now be another tenant's machine. So is
   * every place that is not steered, unless a single tenant has its port.
   */
  private List<Finding> leaksFrom(SwitchId id, Steering now) {
    var ownersByPort = new TreeMap<Integer, Map<Integer, String>>();
    now.ports().orElse(List.of()).forEach(port -> ownersByPort.put(port, new TreeMap<>()));
    BiConsumer<Place, String> own =
        (place, tenant) ->
            ownersByPort
                .computeIfAbsent(place.port(), _ -> new TreeMap<>())
                .put(place.vlan(), tenant);
    now.places().keySet().forEach(place -> own.accept(place, NOBODY));
    placesOn(id).forEach((place, steered) -> own.accept(place, steered.tenant()));
    ownersByPort.keySet().removeAll(old.fabric().require(id).links().keySet());

    var findings = new ArrayList<Finding>();
    if (now.ports().isEmpty()) {
      findings.add(unchecked(id, "its hitless-steer is too old to list the ports"));
    }
    ownersByPort.forEach(
        (number, owners) -> {
          var port = new Port(id, number);
          owners.forEach(
              (vlan, owner) ->
                  findings.addAll(check(id, owner, each -> each.fromSteered(port, vlan))));
          List<String> tenants =
              owners.values().stream().filter(each -> !each.equals(NOBODY)).distinct().toList();
          String owner = tenants.size() == 1 ? tenants.getFirst() : NOBODY;
          findings.addAll(check(id, owner, each -> each.fromTheRest(port, owners.keySet())));
        });
    return findings;
  }

  private List<Finding> check(
      SwitchId id, String owner, Function<LeakCheck, List<Finding>> question) {
    if (attachedTenants.stream().allMatch(owner::equals)) {
      return List.of();
    }
    try {
      return question.apply(
          new LeakCheck(
              old,
              at -> placesOn(at).keySet().stream().map(Place::port).collect(Collectors.toSet()),
              port ->
                  Maps.filterValues(
                          tenantsByPort.getOrDefault(port, Map.of()),
                          tenant -> !tenant.equals(owner))
                      .keySet()));
    } catch (TooManyCasesException | InvalidPolicyException e) {
      return List.of(unchecked(id, String.valueOf(e.getMessage())));
    }
  }

  private static Finding unchecked(SwitchId id, String why) {
    return new Finding(
        Finding.Kind.UNKNOWN, id.value(), "the old flows can't be checked for leaks: " + why, "");
  }

  private Map<Place, Steered> placesOn(SwitchId id) {
    return bySwitch.getOrDefault(id, Map.of());
  }

  /** Says what went wrong, if anything did. The switch then stays complete. */
  Optional<String> undoCompletion(SwitchShell shell, SwitchId id) {
    try {
      Steering now = shell.steering(id);
      if (now.isComplete() && namingInterfaces.containsKey(id)) {
        return Optional.of("%s stays complete, since %s".formatted(id, namingInterfaces.get(id)));
      }
      // Where it was undone before, tenants may have been given back since.
      Map<Place, Steered> places =
          now.isComplete()
              ? placesOn(id)
              : Maps.filterValues(now.places(), each -> each.stage() == Stage.COMPLETED);
      return (now.isComplete() ? leakFrom(id, now) : Optional.<String>empty())
          .or(() -> shell.tell(id, Steering.request(places, Stage.COMPLETED)))
          .or(() -> shell.tell(id, "complete false"));
    } catch (SwitchShell.SwitchFailure e) {
      return Optional.ofNullable(e.getMessage());
    }
  }
}
