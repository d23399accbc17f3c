package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.Refusal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Finds, in one pass over a tenant's commits, those that need not be judged again: nothing that
 * they wait for has changed, or an earlier one that needs no more has just been found waiting.
 */
final class StandingWaits {
  /** Each later commit is compared with so many at most. */
  private static final int MAX_COMPARED = 16;

  private final LedgerReplica replica;
  private final AgentSessions sessions;
  private final Tenant tenant;
  private final List<PendingCommit> confirmed = new ArrayList<>();

  StandingWaits(LedgerReplica replica, AgentSessions sessions, Tenant tenant) {
    this.replica = replica;
    this.sessions = sessions;
    this.tenant = tenant;
  }

  /** The wait of a commit that has just been judged, and found short of room. */
  Wait.Room forRoom(PendingCommit pendingCommit, Refusal why) {
    Ledger ledger = replica.ledger();
    List<SwitchId> on =
        pendingCommit.edits().stream()
            .flatMap(
                edits ->
                    edits.switchesWithNeeds().stream()
                        .filter(id -> edits.obstacleOn(List.of(id), tenant, ledger).isPresent()))
            .toList();
    return new Wait.Room(on, revisionOf(pendingCommit, on), why);
  }

  /** It rises with any change to the tenant, the fabric or the use of those switches. */
  private long revisionOf(PendingCommit pendingCommit, List<SwitchId> shortOn) {
    Ledger ledger = replica.ledger();
    Collection<SwitchId> switches =
        shortOn.isEmpty()
            ? pendingCommit.edits().orElseThrow().difference().edits().keySet()
            : shortOn;
    return tenant.revision()
        + ledger.adminRevision()
        + switches.stream().mapToLong(ledger::useRevision).sum();
  }

  /** Its wait has just been worked out. */
  void add(PendingCommit pendingCommit) {
    confirmed.add(pendingCommit);
  }

  /** The commits that wait for room, less those that an earlier one stands for. */
  List<PendingCommit> shortOfRoom() {
    return confirmed.stream().filter(each -> each.waitsFor() instanceof Wait.Room).toList();
  }

  /** An automatic rollback is always judged, as what it waits out depends on the time. */
  boolean stands(PendingCommit pendingCommit) {
    if (!pendingCommit.isBlocked()
        || pendingCommit.isAutomatic()
        || !(pendingCommit.edits().orElse(null) instanceof ResolvedChange.Edits edits)
        || edits.basis().fabric() != replica.ledger().fabric()
        || (pendingCommit.call().hasBaseVersion()
            && pendingCommit.call().getBaseVersion() != tenant.version().value())) {
      return false;
    } else if (confirmed.stream()
        .limit(MAX_COMPARED)
        .anyMatch(earlier -> standsFor(earlier, pendingCommit, edits))) {
      return true;
    }
    boolean unchanged =
        switch (pendingCommit.waitsFor()) {
          case Wait.Room room -> room.revision() == revisionOf(pendingCommit, room.on());
          case Wait.Switches wait ->
              wait.switches().stream().noneMatch(sessions::isUp)
                  && wait.switches().stream().noneMatch(replica.ledger()::goesOnWithout)
                  && changesAll(edits, wait.switches());
          default -> false;
        };
    if (unchanged) {
      add(pendingCommit);
    }
    return unchanged;
  }

  private boolean standsFor(
      PendingCommit earlier, PendingCommit pendingCommit, ResolvedChange.Edits edits) {
    return switch (pendingCommit.waitsFor()) {
      case Wait.Room room when earlier.waitsFor() instanceof Wait.Room first ->
          isForTableSpace(room)
              && isForTableSpace(first)
              && room.on().stream()
                  .anyMatch(
                      id ->
                          first.on().contains(id)
                              && isNoSmaller(pendingCommit.putsOn(id), earlier.putsOn(id)));
      case Wait.Switches wait when earlier.waitsFor() instanceof Wait.Switches first ->
          first.switches().equals(wait.switches())
              && edits.basis().policy() == tenant.committed()
              && wait.switches().stream().noneMatch(earlier::changes);
      default -> false;
    };
  }

  /** And would still, since no commit that has passed it has changed them. */
  private boolean changesAll(ResolvedChange.Edits edits, List<SwitchId> switches) {
    return switches.stream()
        .allMatch(
            id ->
                edits.difference().edits().containsKey(id)
                    && !edits.result().sliceOn(id).isEmpty()
                    && edits.basis().policy().sliceOn(id).equals(tenant.committed().sliceOn(id)));
  }

  private static boolean isForTableSpace(Wait.Room room) {
    return room.why().getReason() == Refusal.Reason.TABLE_FULL;
  }

  private static boolean isNoSmaller(Slice put, Slice other) {
    return put.ruleCount() >= other.ruleCount() && put.attachmentCount() >= other.attachmentCount();
  }
}
