package dev.hitless.controller.core.guard;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.controller.core.switches.SurveyScheduler;
import dev.hitless.controller.core.switches.SwitchState;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Guard;
import dev.hitless.wire.agent.GuardSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Which guards each switch has confirmed to this controller. That outlasts its agent, as they do.
 */
public final class GuardProgress {
  /** The ledger's guards, and those that each switch is known to have. */
  public record Snapshot(GuardSet wanted, Fabric fabric, Map<SwitchId, GuardSet> confirmed) {
    public List<SwitchId> awaitedFor(Guard guard) {
      return awaited(held -> held.getGuardsList().contains(guard));
    }

    /** Those that may lack a guard, or have one that has ended. */
    public List<SwitchId> awaited() {
      return wanted.getRevision() == 0 ? List.of() : awaited(wanted::equals);
    }

    private List<SwitchId> awaited(Predicate<GuardSet> suffices) {
      return fabric.switches().stream()
          .map(Fabric.Switch::id)
          .filter(id -> !(confirmed.get(id) instanceof GuardSet held && suffices.test(held)))
          .sorted()
          .toList();
    }
  }

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final Map<SwitchId, GuardSet> confirmed = new HashMap<>();

  /** They answered while no link showed them to be the right machine, and are to be asked again. */
  private final SortedSet<SwitchId> unbelieved = new TreeSet<>();

  private long seenRevision;
  private Fabric seenFabric = Fabric.EMPTY;

  public GuardProgress(LedgerReplica replica, AgentSessions sessions) {
    this.replica = replica;
    this.sessions = sessions;
  }

  public void onFindings(SurveyScheduler.Findings findings) {
    SwitchId id = findings.switchId();
    if (replica.ledger().guards().getRevision() == 0) {
      return;
    } else if (!isBelieved(id)) {
      unbelieved.add(id);
    } else {
      findings
          .guards()
          .ifPresentOrElse(held -> confirmed.put(id, held), () -> confirmed.remove(id));
    }
  }

  public void flush() {
    Ledger ledger = replica.ledger();
    // A guard expires by a tick, after which nothing else has the switches surveyed.
    if (seenRevision != ledger.guards().getRevision()) {
      seenRevision = ledger.guards().getRevision();
      sessions.surveyAll();
    }
    if (!seenFabric.equals(ledger.fabric())) {
      seenFabric = ledger.fabric();
      confirmed.keySet().removeIf(id -> seenFabric.find(id).isEmpty());
      unbelieved.removeIf(id -> seenFabric.find(id).isEmpty());
    }
    for (var each = unbelieved.iterator(); each.hasNext(); ) {
      SwitchId id = each.next();
      if (isBelieved(id)) {
        each.remove();
        sessions.surveyAgain(id);
      }
    }
  }

  public Snapshot snapshot() {
    return new Snapshot(
        replica.ledger().guards(), replica.ledger().fabric(), Map.copyOf(confirmed));
  }

  private boolean isBelieved(SwitchId id) {
    return !sessions.stateOf(id).has(SwitchState.Consequence.CONFIRMS_NOTHING);
  }
}
