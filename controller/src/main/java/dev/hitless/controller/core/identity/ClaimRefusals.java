package dev.hitless.controller.core.identity;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.SwitchBinding;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchIdentity;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.TurnAway;
import dev.hitless.wire.agent.TurnAway.Reason;
import java.util.Optional;

/** What the ledger has against a claimant, and what the operator can do about it. */
final class ClaimRefusals {
  private static final String CORRECT = "Correct the agent's --switch address, or stop it.";

  private ClaimRefusals() {}

  static Optional<TurnAway> against(AgentClaim claimant, Ledger ledger) {
    // The other message has it told again, as when a hold has ended.
    return reasonAgainst(claimant, ledger)
        .map(
            why ->
                wasSaidToBeOff(claimant, ledger)
                    ? why.toBuilder()
                        .setMessage(
                            why.getMessage()
                                + ". It was removed as powered off, so its rules are deleted")
                        .build()
                    : why);
  }

  private static Optional<TurnAway> reasonAgainst(AgentClaim claimant, Ledger ledger) {
    SwitchId id = claimant.switchId;
    DatapathId datapath = claimant.datapath();
    SwitchBinding binding = ledger.bindings().of(id);
    Optional<SwitchId> holder = ledger.bindings().otherHolder(datapath, id);
    if (ledger.fabric().find(id).isEmpty()) {
      return refuse(
          Reason.NOT_IN_FABRIC,
          "%s is not in the fabric. Add it with hitless fabric add, or stop its agent"
              .formatted(id));
    }
    String hubHall = claimant.claim.getHubHall();
    Optional<String> otherHall =
        hubHall.isEmpty() ? Optional.empty() : HallCheck.against(hubHall, id, ledger.fabric());
    if (otherHall.isPresent()) {
      return refuse(Reason.HUB_OF_ANOTHER_HALL, otherHall.get());
    }
    if (claimant.hasAnothersTables) {
      return refuse(
          Reason.TABLES_OF_ANOTHER_SWITCH,
          "the tables of datapath %s belong to %s. %s If that hardware is to be %s from now on, stop its former agent and delete its flows"
              .formatted(datapath, ownerOfTables(claimant, ledger), CORRECT, id));
    }
    if (datapath.equals(DatapathId.NONE) || claimant.claim.getInstance() == 0) {
      return refuse(Reason.WRONG_DATAPATH, "it reports no datapath id. Give its switch one");
    }
    if (holder.isPresent()) {
      return refuse(
          Reason.DATAPATH_TAKEN,
          "datapath %s is bound to %s. %s If they are two switches, give them different datapath ids"
              .formatted(datapath, holder.get(), CORRECT));
    }
    if (!binding.allows(datapath)) {
      return refuse(
          Reason.WRONG_DATAPATH,
          "it has datapath %s, and %s is bound to %s. %s If the hardware was replaced and the cables have been moved, run: %s"
              .formatted(datapath, id, binding.datapath(), CORRECT, replace(claimant)));
    }
    if (!claimant.isMaster()
        && !claimant.isBlank()
        && !claimant.cluster().equals(ledger.clusterId())) {
      return refuse(
          Reason.TABLES_OF_ANOTHER_CLUSTER,
          "the tables of datapath %s belong to cluster %s, and this is cluster %s. %s If the switch is to join this cluster, stop its former agent and delete its flows"
              .formatted(datapath, claimant.cluster(), ledger.clusterId(), CORRECT));
    }
    return asClone(claimant, binding).or(() -> asTooOld(claimant, ledger.ownership().level()));
  }

  /** Whether its tables may still forward by rules that the ledger has taken for gone. */
  static boolean wasSaidToBeOff(AgentClaim claimant, Ledger ledger) {
    SwitchId id = claimant.switchId;
    // In a history that the ledger has lost, it may have been added again. A claim has no mark.
    Mark mark = claimant.report.getHello().getMark();
    if (ledger.quarantines().isHeld()
        || !(ledger.marks().includes(mark)
            || ledger.quarantines().isGivenUp(mark)
            || ledger.poweredOff().knewOf(id, mark))
        || claimant.hasAnothersTables
        || !claimant.cluster().equals(ledger.clusterId())) {
      return false;
    }
    return ledger.fabric().find(id).isEmpty()
        ? ledger.poweredOff().includes(id)
        : ledger.poweredOff().includes(id, claimant.datapath())
            && !ledger.bindings().of(id).allows(claimant.datapath());
  }

  private static Optional<TurnAway> asTooOld(AgentClaim claimant, int level) {
    if (claimant.level() == 0 || Integer.compareUnsigned(claimant.level(), level) >= 0) {
      return Optional.empty();
    }
    return refuse(
        Reason.OLDER_RELEASE,
        "it knows format level %d, and the cluster is at %d. Start an agent of the controllers' release"
            .formatted(claimant.level(), level));
  }

  private static Optional<TurnAway> asClone(AgentClaim claimant, SwitchBinding binding) {
    if (binding.disputed()) {
      return refuse(
          Reason.DISPUTED,
          "two switches with datapath id %s have both served as %s, so neither is written to, and commits may have reached the wrong one. Stop the agent of the one that is not cabled, and then run: %s"
              .formatted(claimant.datapath(), claimant.switchId, replace(claimant)));
    }
    if (binding.clones().contains(claimant.claim.getInstance())) {
      return refuse(
          Reason.CLONE,
          "another switch with the same datapath id %s was serving as %s when this one came. Stop this agent. If this is the switch that is cabled, stop the other's agent, and then run: %s"
              .formatted(claimant.datapath(), claimant.switchId, replace(claimant)));
    }
    return Optional.empty();
  }

  private static String ownerOfTables(AgentClaim claimant, Ledger ledger) {
    if (!claimant.cluster().equals(ledger.clusterId())) {
      return "a switch of cluster " + claimant.cluster();
    }
    return ledger
        .bindings()
        .otherHolder(claimant.datapath(), claimant.switchId)
        .filter(holder -> SwitchIdentity.hashOf(holder) == claimant.claim.getNameHash())
        .map(SwitchId::value)
        .orElse("another switch");
  }

  private static String replace(AgentClaim claimant) {
    return "hitless switch replace %s --datapath-id %s"
        .formatted(claimant.switchId, claimant.datapath());
  }

  private static Optional<TurnAway> refuse(Reason reason, String message) {
    return Optional.of(TurnAway.newBuilder().setReason(reason).setMessage(message).build());
  }
}
