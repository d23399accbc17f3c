package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.ledger.state.Wave;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.api.CommitPhase;
import dev.hitless.wire.api.QueuedCommit;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Describes one tenant's undecided requests for operators. */
record QueueListing(
    LedgerReplica replica,
    Outbox out,
    Tenant tenant,
    PendingCommits pendingCommits,
    Function<String, CommitPhase> phases) {
  private static final int MAX_SWITCHES_NAMED = 10;

  /** {@code unprepared} are the switches that the open wave waits for. */
  List<QueuedCommit> list(List<SwitchId> unprepared) {
    var commits = new ArrayList<QueuedCommit>();
    for (PendingCommit pendingCommit : pendingCommits.requests()) {
      var commit =
          describe(
              pendingCommit.id(), pendingCommit.call().getProvenance(), pendingCommit.deadlineMs());
      long ageMs =
          out.nowMs() - pendingCommit.arrivedMs() + pendingCommit.call().getTimeoutUsedMs();
      commit.setAgeMs((int) ageMs);
      if (commit.getPhase() == CommitPhase.HELD_BACK) {
        pendingCommit.waitsFor().heldFor().ifPresent(commit::setHeldFor);
        addPending(commit, pendingCommit.waitsFor().switches());
      } else if (commit.getPhase() == CommitPhase.PREPARING) {
        addPending(commit, unprepared);
      }
      commits.add(commit.build());
    }
    for (Step step : tenant.open().map(Wave::steps).orElse(List.of())) {
      if (pendingCommits.find(step.getRequestId()).isEmpty()) {
        long deadlineMs = replica.clocks().toStopwatchMs(step.getDeadlineMs()).orElse(out.nowMs());
        var inherited = describe(step.getRequestId(), step.getProvenance(), deadlineMs);
        addPending(inherited, unprepared);
        commits.add(inherited.build());
      }
    }
    return commits;
  }

  private QueuedCommit.Builder describe(String requestId, Provenance provenance, long deadlineMs) {
    return QueuedCommit.newBuilder()
        .setTenant(tenant.id().value())
        .setRequestId(requestId)
        .setToken(provenance.getAuthor())
        .setOwner(replica.self().value())
        .setPhase(phases.apply(requestId))
        .setRemainingMs(Math.clamp(deadlineMs - out.nowMs(), 0, Integer.MAX_VALUE));
  }

  private static void addPending(QueuedCommit.Builder commit, List<SwitchId> switches) {
    commit.setPendingSwitchCount(switches.size());
    switches.stream()
        .limit(MAX_SWITCHES_NAMED)
        .forEach(id -> commit.addPendingSwitches(id.value()));
  }
}
