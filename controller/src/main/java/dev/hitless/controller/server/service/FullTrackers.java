package dev.hitless.controller.server.service;

import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.stream.AgentConnection;
import dev.hitless.controller.server.stream.ConnectedAgents;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.TenantNumber;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Where the connected agents have last said that a tenant can open no more connections. */
public record FullTrackers(ConnectedAgents agents) {
  private static final int MAX_ALARMS = 10;

  private record Full(SwitchId switchId, TenantNumber tenant) {}

  /** A tenant counts once for each switch. */
  public int count() {
    return agents.all().stream().mapToInt(agent -> agent.fullTrackers().size()).sum();
  }

  List<String> switchesOf(TenantNumber tenant) {
    return agents.all().stream()
        .filter(agent -> agent.fullTrackers().contains(tenant))
        .map(agent -> agent.switchId().value())
        .sorted()
        .toList();
  }

  List<String> alarms(Principal reader, Function<TenantNumber, Optional<TenantId>> nameOf) {
    return agents.all().stream()
        .filter(_ -> reader.seesAll())
        .sorted(Comparator.comparing(AgentConnection::switchId))
        .flatMap(
            agent -> agent.fullTrackers().stream().map(each -> new Full(agent.switchId(), each)))
        .limit(MAX_ALARMS)
        .flatMap(
            full ->
                nameOf.apply(full.tenant()).stream()
                    .map(
                        name ->
                            "the connection tracker of %s is full for %s, whose further connections there get no replies"
                                .formatted(full.switchId(), name)))
        .toList();
  }
}
