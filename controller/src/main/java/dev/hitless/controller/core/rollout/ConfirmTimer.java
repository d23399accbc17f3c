package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.ledger.state.Blocker;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.ledger.state.Wave;
import dev.hitless.policy.Version;
import dev.hitless.wire.ledger.ConfirmWindow;
import dev.hitless.wire.ledger.Outcome;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Call;
import java.util.Optional;
import java.util.OptionalLong;

/** Times a commit that must be confirmed, and makes the request that undoes it if it isn't. */
final class ConfirmTimer {
  private static final int ROLLBACK_TIMEOUT_MS = 10_000;
  private static final long OVERDUE_MS = 60_000;
  private static final long AGREEMENT_POLL_MS = 500;

  /** The controllers don't all see a step of the clocks at once. */
  private static final long STEP_SLACK_MS = 2_000;

  private final LedgerReplica replica;
  private final Outbox out;
  private final WakeUpTimer timer;
  private long nextRollbackMs;
  private long versionSeenMs;
  private boolean sawCommit;
  private OptionalLong dueMs = OptionalLong.empty();
  private OptionalLong extendedToMs = OptionalLong.empty();
  private boolean alarmed;

  ConfirmTimer(LedgerReplica replica, Outbox out, WakeUpTimer timer) {
    this.replica = replica;
    this.out = out;
    this.timer = timer;
    versionSeenMs = out.nowMs();
  }

  /** Edits of machines make versions, and leave the window as it is. */
  static boolean haveOneWindow(Tenant earlier, Tenant later) {
    return later.rollback().isPresent()
        && later
            .rollback()
            .map(Rollback::unconfirmed)
            .equals(earlier.rollback().map(Rollback::unconfirmed));
  }

  void onNewVersion() {
    versionSeenMs = out.nowMs();
    // The pause between attempts to undo one version must not delay the undoing of the next.
    nextRollbackMs = 0;
    sawCommit = true;
    dueMs = OptionalLong.empty();
    extendedToMs = OptionalLong.empty();
    alarmed = false;
  }

  /** The next attempt at a rollback, if one is due. */
  Optional<Call> takeRollback(Tenant tenant) {
    Rollback rollback = tenant.rollback().filter(each -> endsWithin(each.window(), 0)).orElse(null);
    if (rollback == null) {
      return Optional.empty();
    }
    alarmIfOverdue(tenant);
    if (!timer.reached(nextRollbackMs) || isRollingBack(tenant)) {
      return Optional.empty();
    }
    nextRollbackMs = out.nowMs() + ROLLBACK_TIMEOUT_MS;
    out.count(CoreCounters.Name.AUTOMATIC_ROLLBACKS);
    Call.Builder call = callFor(rollback, tenant);
    call.getProvenanceBuilder().getCallerBuilder().setController(replica.self().value());
    return Optional.of(call.build());
  }

  /** Whether it has a window that is over, or will be in that time. */
  boolean endsWithin(Tenant tenant, long ms) {
    return tenant.rollback().filter(each -> endsWithin(each.window(), ms)).isPresent();
  }

  /** A window that is not over lasts for that much longer, unless it has been extended before. */
  void extendOnce(Tenant tenant, long ms) {
    if (!isExtended() && !isOver(tenant)) {
      extendedToMs = OptionalLong.of(out.nowMs() + ms);
    }
  }

  boolean isExtended() {
    return extendedToMs.isPresent();
  }

  /** Whether nothing but a confirmation may commit before its rollback, which any commit ends. */
  boolean isOver(Tenant tenant) {
    return endsWithin(tenant, 0);
  }

  static Refusal whyOthersWait(Tenant tenant) {
    return Blocker.passing(
            Refusal.Reason.TIMED_OUT,
            ("version %s was not confirmed in time, so its rollback comes first. See what that waits"
                    + " for: hitless queue. To do without it: hitless confirm %s")
                .formatted(unconfirmedOf(tenant), tenant.id()))
        .refusal();
  }

  static Refusal whyOvertakenWait(Tenant tenant) {
    return Blocker.passing(
            Refusal.Reason.TIMED_OUT,
            ("version %s awaits confirmation, and this change may have been sent before it. Wait for"
                    + " the rollback, name the latest version as baseVersion, or run: hitless confirm %s")
                .formatted(unconfirmedOf(tenant), tenant.id()))
        .refusal();
  }

  /** Whether its open wave is an attempt at its rollback, and nothing else. */
  static boolean isRollingBack(Tenant tenant) {
    return tenant.open().stream()
        .map(Wave::steps)
        .anyMatch(
            steps -> steps.size() == 1 && Rollback.isReserved(steps.getFirst().getRequestId()));
  }

  void onOvertaken(Tenant tenant) {
    String why =
        "%s is not rolled back from version %s, since a commit takes it off a silent switch first. Roll it back by hand if you need to"
            .formatted(tenant.id(), tenant.version());
    out.emit(new Effect.Alarm(why, Optional.of(tenant.id())));
  }

  private void alarmIfOverdue(Tenant tenant) {
    dueMs = OptionalLong.of(dueMs.orElse(out.nowMs()));
    if (!alarmed && timer.reached(dueMs.getAsLong() + OVERDUE_MS)) {
      alarmed = true;
      String why =
          "%s is not yet rolled back, a minute after its window. The attempts go on. See what they wait for: hitless queue"
              .formatted(tenant.id());
      out.emit(new Effect.Alarm(why, Optional.of(tenant.id())));
    }
  }

  /**
   * The stopwatch is exact until a handover, and the agreed time nearly so after it. The ledger's
   * age needs no wall clock, and is coarse. Only the agreed time of level 4 can be early, by as
   * long as the commit record was on its way.
   */
  private boolean endsWithin(ConfirmWindow window, long ms) {
    if (isExtended()) {
      return timer.reached(extendedToMs.getAsLong() - ms);
    }
    return timer.reached(versionSeenMs + window.getLengthMs() - ms)
        || (!sawCommit && timer.reached(agreedEndOf(window) - ms))
        || replica.ledger().ageMs() + ms >= window.getEndAgeMs();
  }

  /** A window that was open when the clocks stepped has ended at the latest its length after. */
  private long agreedEndOf(ConfirmWindow window) {
    long endMs =
        replica
            .clocks()
            .toStopwatchMs(window.getAgreedEndMs())
            .orElse(out.nowMs() + AGREEMENT_POLL_MS);
    OptionalLong stepMs = replica.clocks().lastStepMs();
    return stepMs.isEmpty()
        ? endMs
        : Math.max(endMs, stepMs.getAsLong() + STEP_SLACK_MS + window.getLengthMs());
  }

  static Call.Builder callFor(Rollback rollback, Tenant tenant) {
    String comment =
        "version %s was not confirmed in time; back to version %s"
            .formatted(rollback.unconfirmed(), rollback.to());
    return Call.newBuilder()
        .setTenant(tenant.id().value())
        .setRequestId(rollback.requestId(tenant.revision()))
        .setRollbackTo(rollback.to().value())
        .setBaseVersion(tenant.version().value())
        .setTimeoutMs(ROLLBACK_TIMEOUT_MS)
        .setProvenance(
            Provenance.newBuilder()
                .setAuthor("hitless")
                .setComment(comment)
                .setRollbackTo(rollback.to().value()));
  }

  void onOutcome(Tenant tenant, String requestId, Outcome outcome) {
    Rollback rollback = tenant.rollback().orElse(null);
    if (rollback == null) {
      return;
    } else if (outcome.hasRefusal() && rollback.isGivenUpAt(requestId, outcome.getRefusal())) {
      String why = outcome.getRefusal().getMessage();
      out.emit(
          new Effect.Alarm(
              tenant.id() + " could not be rolled back: " + why, Optional.of(tenant.id())));
    } else if (outcome.hasVersion() && rollback.isAttemptedBy(requestId)) {
      out.emit(new Effect.RolledBack(tenant.id(), requestId, outcome.getVersion()));
    }
  }

  private static Version unconfirmedOf(Tenant tenant) {
    return tenant.rollback().map(Rollback::unconfirmed).orElse(tenant.version());
  }
}
