package dev.hitless.controller.server.service;

import dev.hitless.controller.core.isolation.StatedEvictions;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.stream.AgentConnection;
import dev.hitless.ledger.raft.Member;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.api.Problem;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Whether the agents' {@code --lone-controller} flags fit the number of voters. */
record LoneControllerFlags(ServiceContext parts) {
  /** The last voter would reach the other agents, and be obeyed by none. */
  void requireForRemovalOf(String name) {
    List<String> voters = parts.log().status().voters().stream().map(Member::name).toList();
    if (voters.size() != 2 || !voters.contains(name)) {
      return;
    }
    List<SwitchId> lacking = switchesWhoseFlagIs(false);
    if (!lacking.isEmpty()) {
      throw new ProblemException(
          Problem.Reason.CONFLICT,
          "that would leave one voter, and %d of the agents, such as that of %s, obey no controller alone. Restart them, or their hubs, with --lone-controller first"
              .formatted(lacking.size(), lacking.getFirst()));
    }
    List<SwitchId> absent = parts.coreQueries().read(this::switchesWithAbsentAgents);
    if (!absent.isEmpty()) {
      throw new ProblemException(
          Problem.Reason.CONFLICT,
          "that would leave one voter, and %d of the agents, such as that of %s, are away and may obey no controller alone. Start them with --lone-controller first. For a switch that is gone, run: hitless switch evict %<s"
              .formatted(absent.size(), absent.getFirst()));
    }
  }

  private List<SwitchId> switchesWithAbsentAgents(Ledger ledger) {
    Set<SwitchId> evicted = StatedEvictions.in(ledger);
    return ledger.fabric().switches().stream()
        .map(Fabric.Switch::id)
        .filter(id -> ledger.bindings().hasServed(id) && !evicted.contains(id))
        .filter(id -> parts.agents().find(id).isEmpty())
        .toList();
  }

  /** With two voters, the flags may have been given for the removal of one. */
  Optional<String> alarm() {
    List<SwitchId> flagged = switchesWhoseFlagIs(true);
    return flagged.isEmpty() || parts.log().status().voters().size() <= 2
        ? Optional.empty()
        : Optional.of(
            "%d of the agents, such as that of %s, would obey a stolen controller. Restart them, or their hubs, without --lone-controller"
                .formatted(flagged.size(), flagged.getFirst()));
  }

  private List<SwitchId> switchesWhoseFlagIs(boolean given) {
    return parts.agents().all().stream()
        .filter(each -> each.isLone().equals(Optional.of(given)))
        .map(AgentConnection::switchId)
        .sorted()
        .toList();
  }
}
