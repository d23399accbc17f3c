package dev.hitless.controller.core.switches;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.ClusterId;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.ledger.Quarantine;
import java.util.Optional;

/** Compares what an agent says that its switch has seen with the ledger. */
final class LedgerDivergenceCheck {
  private LedgerDivergenceCheck() {}

  /**
   * The gravest reason to quarantine the switch, if there is one. The ledger must have been read
   * since the agent spoke (rule 8), or a replica that lags would find the switch ahead.
   */
  static Optional<Quarantine> examine(Hello hello, Ledger ledger) {
    Mark mark = markToJudge(hello, ledger);
    var epoch = new Epoch(hello.getEpoch());
    var found =
        Quarantine.newBuilder().setSwitch(hello.getSwitch()).setEpoch(epoch.value()).setMark(mark);
    var cluster = new ClusterId(hello.getClaim().getClusterId());
    if (!cluster.equals(ClusterId.NONE) && !cluster.equals(ledger.clusterId())) {
      return Optional.of(
          found
              .setReason(Quarantine.Reason.OTHER_CLUSTER)
              .setUnsealed(true)
              .setEvidence(
                  "its tables belong to cluster %s, and this is cluster %s"
                      .formatted(cluster, ledger.clusterId()))
              .build());
    }
    if (!ledger.marks().includes(mark)) {
      found
          .setReason(Quarantine.Reason.UNKNOWN_MARK)
          .setOnlyTold(!mark.equals(hello.getMark()))
          .setEvidence(
              "%s record %s of epoch %s, which this ledger never had"
                  .formatted(
                      found.getOnlyTold() ? "its agent was told of" : "it was last written under",
                      Long.toUnsignedString(mark.getPosition()),
                      new Epoch(mark.getEpoch())));
      if (!ledger.quarantines().isGivenUp(mark)) {
        found.setHighestVersion(hello.getHighest().getVersion());
        if (ledger.disowns(mark, new SwitchId(hello.getSwitch()))) {
          found
              .setUnsealed(true)
              .setEvidence(
                  found.getEvidence()
                      + ". The mark lacks this cluster's seal, so its agent may have made it up");
        }
        return Optional.of(found.build());
      }
    }
    if (ledger.ownership().epoch().isBefore(epoch)) {
      return Optional.of(
          found
              .setReason(Quarantine.Reason.EPOCH_AHEAD)
              .setUnsealed(ledger.disowns(epoch, hello.getEpochSeal()))
              .setEvidence(
                  "its agent had accepted epoch %s when the ledger was at %s"
                      .formatted(epoch, ledger.ownership().epoch()))
              .build());
    }
    return Optional.empty();
  }

  /** That of the tables, unless only the agent's disk shows a loss. */
  private static Mark markToJudge(Hello hello, Ledger ledger) {
    Mark told = hello.getWitnessed().getLatest();
    return isLost(told, ledger)
            && !isLost(hello.getMark(), ledger)
            && !ledger.disowns(told, new SwitchId(hello.getSwitch()))
        ? told
        : hello.getMark();
  }

  private static boolean isLost(Mark shown, Ledger ledger) {
    return !ledger.marks().includes(shown) && !ledger.quarantines().isGivenUp(shown);
  }

  /** Whether the operator who ended that quarantine knew of all that has been found now. */
  static boolean covers(Quarantine released, Quarantine found, Epoch ledgerEpoch) {
    return found.getReasonValue() <= released.getReasonValue()
        && (found.getEpoch() == released.getEpoch()
            || !ledgerEpoch.isBefore(new Epoch(found.getEpoch())))
        && (found.getReason() == Quarantine.Reason.EPOCH_AHEAD
            || found.getMark().equals(released.getMark()));
  }
}
