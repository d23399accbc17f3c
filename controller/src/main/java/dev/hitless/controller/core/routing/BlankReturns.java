package dev.hitless.controller.core.routing;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.isolation.Isolator;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.controller.core.switches.SurveyScheduler;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.ledger.SwitchesReady;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds the isolated switches that have come back blank. One record opens their links, however far
 * behind the commits are. See journal/decisions/blank-returns.md.
 */
final class BlankReturns {
  /** The survey that found no slice, and the instance that answered it. */
  private record Finding(long revision, long instance) {}

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final Isolator isolator;
  private final SortedMap<SwitchId, Finding> blank = new TreeMap<>();
  private final SortedSet<SwitchId> refilled = new TreeSet<>();

  BlankReturns(LedgerReplica replica, AgentSessions sessions, Isolator isolator) {
    this.replica = replica;
    this.sessions = sessions;
    this.isolator = isolator;
  }

  void onFindings(SurveyScheduler.Findings findings) {
    Ledger ledger = replica.ledger();
    SwitchId id = findings.switchId();
    if (ledger.isolations().isUnwritten(id)
        && findings.digests().stream().allMatch(digest -> digest == 0)) {
      blank.put(id, new Finding(findings.revision(), ledger.bindings().of(id).instance()));
    } else {
      blank.remove(id);
    }
  }

  void onRefilled(SwitchId id) {
    refilled.add(id);
  }

  boolean hasNews() {
    if (blank.isEmpty() && refilled.isEmpty()) {
      return false;
    }
    blank.entrySet().removeIf(each -> !stillHolds(each.getKey(), each.getValue()));
    refilled.retainAll(replica.ledger().isolations().inStage(Isolation.Stage.REFILLING));
    return !refilled.isEmpty() || !mayReturn().isEmpty();
  }

  /** Returns whether it has added anything. */
  boolean addTo(SwitchesReady.Builder ready) {
    if (!hasNews()) {
      return false;
    }
    mayReturn()
        .forEach(id -> ready.putBlank(id.value(), replica.ledger().bindings().of(id).instance()));
    refilled.forEach(id -> ready.addRefilled(id.value()));
    return true;
  }

  private boolean stillHolds(SwitchId id, Finding finding) {
    Ledger ledger = replica.ledger();
    return ledger.isolations().isUnwritten(id)
        && ledger.surveyRevisions().isCurrent(id, finding.revision())
        && ledger.bindings().of(id).instance() == finding.instance()
        && sessions.reaches(id);
  }

  /** A clone is blank too, while the switch at the far end of the links holds old rules. */
  private List<SwitchId> mayReturn() {
    return blank.keySet().stream()
        .filter(id -> sessions.cablingReports().isPlaced(id) && !isolator.holdsOut(id))
        .toList();
  }
}
