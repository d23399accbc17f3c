package dev.hitless.controller.rollout;

import dev.hitless.controller.event.Counters;
import dev.hitless.controller.event.Effect;
import dev.hitless.controller.reach.Surroundings;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.wire.ledger.ConfirmWindow;
import dev.hitless.wire.ledger.Outcome;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.peer.Call;
import java.util.Optional;

/** Times a commit that must be confirmed, and makes the request that undoes it if it isn't. */
final class ConfirmTimer {
  private static final int ROLLBACK_TIMEOUT_MS = 10_000;
  private static final long AGREEMENT_POLL_MS = 500;

  private final Surroundings around;
  private final Timer timer;
  private long nextRollbackMs;
  private long versionSeenMs;

  ConfirmTimer(Surroundings around, Timer timer) {
    this.around = around;
    this.timer = timer;
    versionSeenMs = around.nowMs();
  }

  void onNewVersion() {
    versionSeenMs = around.nowMs();
    // The pause between attempts to undo one version must not delay the undoing of the next.
    nextRollbackMs = 0;
  }

  /** The next attempt at a rollback, if one is due. */
  Optional<Call> takeRollback(Tenant tenant) {
    Optional<Rollback> due =
        tenant
            .rollback()
            .filter(rollback -> isOver(rollback.window()) && timer.reached(nextRollbackMs));
    if (due.isPresent()) {
      nextRollbackMs = around.nowMs() + ROLLBACK_TIMEOUT_MS;
      around.out().count(Counters.Name.AUTOMATIC_ROLLBACKS);
    }
    return due.map(rollback -> callFor(rollback, tenant));
  }

  /**
   * None of the three is ever early. The stopwatch is exact until a handover, and the agreed time
   * after it. The ledger's age needs no wall clock, and is coarse.
   */
  private boolean isOver(ConfirmWindow window) {
    return timer.reached(versionSeenMs + window.getLengthMs())
        || timer.reached(
            around
                .replica()
                .clocks()
                .toStopwatchMs(window.getAgreedEndMs())
                .orElse(around.nowMs() + AGREEMENT_POLL_MS))
        || around.ledger().ageMs() >= window.getEndAgeMs();
  }

  private static Call callFor(Rollback rollback, Tenant tenant) {
    String comment =
        "version %s was not confirmed in time; back to version %s"
            .formatted(tenant.version(), rollback.to());
    return Call.newBuilder()
        .setTenant(tenant.id().value())
        .setRequestId(rollback.requestId(tenant.revision()))
        .setRollbackTo(rollback.to().value())
        .setBaseVersion(tenant.version().value())
        .setTimeoutMs(ROLLBACK_TIMEOUT_MS)
        .setProvenance(Provenance.newBuilder().setAuthor("hitless").setComment(comment))
        .build();
  }

  void onOutcome(Tenant tenant, String requestId, Outcome outcome) {
    Rollback rollback = tenant.rollback().orElse(null);
    if (rollback == null) {
      return;
    } else if (outcome.hasRefusal() && rollback.isGivenUpAt(requestId, outcome.getRefusal())) {
      String why = outcome.getRefusal().getMessage();
      around
          .out()
          .emit(
              new Effect.Alarm(
                  tenant.id() + " could not be rolled back: " + why, Optional.of(tenant.id())));
    } else if (outcome.hasVersion() && rollback.isAttemptedBy(requestId)) {
      around.out().emit(new Effect.RolledBack(tenant.id(), requestId, outcome.getVersion()));
    }
  }
}
