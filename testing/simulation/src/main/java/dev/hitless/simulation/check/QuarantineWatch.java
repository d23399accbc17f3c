package dev.hitless.simulation.check;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Quarantine;
import java.util.HashSet;
import java.util.Set;

/**
 * While the ledger has lost nothing, only a stray epoch or an unproven start is a cause for alarm.
 */
final class QuarantineWatch {
  private record Stray(SwitchId on, long epoch) {}

  private final Engine engine;
  private final Set<Stray> strays = new HashSet<>();
  private boolean wasHeld;

  QuarantineWatch(Engine engine) {
    this.engine = engine;
  }

  void strayEpoch(SwitchId on, long epoch) {
    strays.add(new Stray(on, epoch));
  }

  void recorded(LedgerRecord record, Ledger ledger) {
    for (Quarantine found : record.getAdmin().getQuarantine().getSwitchesList()) {
      Check.NO_FALSE_ALARM.require(
          found.getReason() == Quarantine.Reason.EPOCH_AHEAD
              && strays.contains(new Stray(new SwitchId(found.getSwitch()), found.getEpoch())),
          () -> found.getSwitch() + " was to be quarantined because " + found.getEvidence());
      engine.reach(RarePath.SWITCH_QUARANTINED);
    }
    // The hold of an unproven start must not hide another that begins during it.
    boolean held =
        ledger
            .quarantines()
            .hold()
            .filter(each -> each.getCause() != Hold.Cause.UNPROVEN_START)
            .isPresent();
    if (held && !wasHeld) {
      // One seal that the ledger lacks must keep the hold of an unproven start on.
      // A stray epoch has one unless its sign bit is set.
      boolean refutesStart =
          ledger.quarantines().isUnproven()
              && record.getAdmin().getQuarantine().getSwitchesList().stream()
                  .anyMatch(each -> each.getEpoch() >= 0);
      Check.ONE_AGENT_STOPS_NO_OTHER.require(
          refutesStart || ledger.quarantines().current().size() > 1,
          () -> "the cluster is held for " + ledger.quarantines().current().keySet());
      engine.reach(RarePath.HELD_BY_A_FALSE_ALARM);
    }
    wasHeld = held;
  }
}
