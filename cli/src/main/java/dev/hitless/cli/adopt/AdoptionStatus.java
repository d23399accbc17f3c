package dev.hitless.cli.adopt;

import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.session.ClusterSession;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.PolicyReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Where each tenant's packets go, from what the switches say. */
final class AdoptionStatus {
  private final OperatorCommand command;
  private final Map<SwitchId, Steering> steering = new ConcurrentHashMap<>();
  private final List<String> faults;
  private final Map<String, List<Map.Entry<SwitchId, Steering.Place>>> steeredByTenant =
      new HashMap<>();

  AdoptionStatus(OperatorCommand command, SwitchShell shell, List<SwitchId> switches) {
    this.command = command;
    faults =
        new Batches(command.err(), "switches read", switches.size())
            .map(switches, id -> read(shell, id)).stream().flatMap(Optional::stream).toList();
    steering.forEach(
        (id, said) ->
            said.places()
                .forEach(
                    (place, steered) ->
                        steeredByTenant
                            .computeIfAbsent(steered.tenant(), _ -> new ArrayList<>())
                            .add(Map.entry(id, place))));
  }

  /** A sentence for each switch that is not as it should be. */
  List<String> faults() {
    return faults;
  }

  /** The cluster's, and deleted ones that are still steered. */
  List<String> allTenants() {
    return Stream.concat(
            TenantNames.startingWith(command.session(), "").stream(),
            steeredByTenant.keySet().stream())
        .distinct()
        .sorted()
        .toList();
  }

  List<TenantReport> of(List<String> tenants) {
    return new Batches(command.err(), "tenants read", tenants.size()).map(tenants, this::reportOn);
  }

  private Optional<String> read(SwitchShell shell, SwitchId id) {
    try {
      Steering said = shell.steering(id);
      steering.put(id, said);
      String fault =
          said.isPrepared()
              ? Phrases.count(said.wrongFlows(), "steering flow") + " wrong"
              : "not prepared";
      return said.isPrepared() && said.wrongFlows() == 0
          ? Optional.empty()
          : Optional.of("%s: %s. Run: hitless adopt prepare".formatted(id, fault));
    } catch (SwitchShell.SwitchFailure e) {
      return Optional.ofNullable(e.getMessage());
    }
  }

  private Optional<String> leftoversOf(String tenant, Policy policy) {
    Set<String> switches = new TreeSet<>();
    steeredByTenant.getOrDefault(tenant, List.of()).stream()
        .filter(
            each ->
                !policy
                    .sliceOn(each.getKey())
                    .hasAttachment(each.getValue().port(), each.getValue().vlan()))
        .forEach(each -> switches.add(each.getKey().value()));
    return Optional.of(switches)
        .filter(some -> !some.isEmpty())
        .map(
            some ->
                ", and steered at places that its policy lacks, on "
                    + Phrases.some(List.copyOf(some)));
  }

  static Policy policyOf(OperatorCommand command, String tenant) {
    return ClusterSession.ifFound(() -> command.session().policy(tenant, null, true))
        .map(ClusterSession::itemsOf)
        .map(PolicyReader::whole)
        .orElse(Policy.NONE);
  }

  private TenantReport reportOn(String tenant) {
    Policy policy = policyOf(command, tenant);
    var stages = new ArrayList<Stage>();
    for (SwitchId edge : policy.edges()) {
      Steering there = steering.get(edge);
      if (there == null) {
        return TenantReport.failed(tenant, "unknown at " + edge);
      }
      for (Attachment each : policy.sliceOn(edge).attachments()) {
        stages.add(there.isComplete() ? Stage.FINISHED : there.stageOf(Steering.Place.of(each)));
      }
    }
    return new TenantReport(
        tenant, true, Stage.summary(stages) + leftoversOf(tenant, policy).orElse(""), List.of());
  }
}
