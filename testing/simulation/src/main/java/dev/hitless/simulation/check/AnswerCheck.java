package dev.hitless.simulation.check;

import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import dev.hitless.wire.peer.Standing;
import dev.hitless.wire.peer.Undecided;
import java.util.List;

/** Made as a call is sent, and judges its answer at the moment that a controller gives it. */
public final class AnswerCheck {
  /** Longer than any commit of a calm run waits for its turn and for room. */
  public static final int AMPLE_TIMEOUT_MS = 10_000;

  private final Engine engine;
  private final Referee referee;
  private final TenantWatch tenant;
  private final TenantHistory history;
  private final Call call;
  private final boolean calm;
  private final int latestWhenAsked;
  private final int inForceWhenAsked;
  private final int collectedWhenAsked;
  private final boolean decidedWhenAsked;

  AnswerCheck(Engine engine, Referee referee, TenantWatch tenant, Call call, boolean calm) {
    this.engine = engine;
    this.referee = referee;
    this.tenant = tenant;
    this.history = tenant.history();
    this.call = call;
    this.calm = calm;
    latestWhenAsked = history.latest();
    inForceWhenAsked = history.saidInForce();
    collectedWhenAsked = history.saidCollected();
    decidedWhenAsked =
        history.versionOf(call.getRequestId()) > 0 || history.wasRefused(call.getRequestId());
  }

  public void judge(Answer answer) {
    switch (answer.getKindCase()) {
      case COMMITTED -> judge(answer.getCommitted());
      case REFUSED -> judge(answer.getRefused());
      case PREVIEW -> requireFresh(answer.getPreview().getBaseVersion());
      case NOT_FOUND ->
          Check.READS_ARE_LINEARIZABLE.require(
              call.getKind() == Call.Kind.STATUS ? latestWhenAsked == 0 : !decidedWhenAsked,
              () -> "%s %s was not found".formatted(history, call.getRequestId()));
      case UNDECIDED -> judge(answer.getUndecided());
      case DONE, KIND_NOT_SET -> {}
    }
  }

  private void judge(Undecided why) {
    Check.READS_ARE_LINEARIZABLE.require(
        call.getKind() != Call.Kind.STATUS || why.getPendingSwitchesCount() == 0,
        () -> "%s can't be read for a silent switch".formatted(history));
    referee.time().turnedAway(call, why);
  }

  private void judge(Standing standing) {
    int version = standing.getVersion();
    if (call.getKind() == Call.Kind.STATUS) {
      requireFresh(version);
    } else {
      Check.ACKNOWLEDGED_COMMIT_SURVIVES.require(
          version > 0 && history.versionOf(call.getRequestId()) == version,
          () ->
              "%s was acknowledged as version %d, and is not"
                  .formatted(call.getRequestId(), version));
    }
    if (call.getKind() == Call.Kind.CANCEL) {
      engine.reach(RarePath.CANCELLATION_TOO_LATE);
    }
    requireOwnOutcome();
    int inForce =
        Math.max(
            standing.getInForceVersion(), standing.getStage() == Stage.COMMITTED ? 0 : version);
    tenant.slices().forEach(slice -> slice.requireInForce(inForce));
    Check.READS_ARE_LINEARIZABLE.require(
        call.getKind() == Call.Kind.STATUS
            ? inForce >= inForceWhenAsked
            : standing.getStage() != Stage.COMMITTED || version > inForceWhenAsked,
        () ->
            "a read of %s gave %d as in force after %d"
                .formatted(history, inForce, inForceWhenAsked));
    if (inForce > history.saidInForce()) {
      referee.requireRemovedEdgesCutOff(tenant, inForce, List.of());
    }
    history.sayInForce(inForce);
    if (standing.getStage() == Stage.COLLECTED) {
      engine.reach(RarePath.ANSWERED_COLLECTED);
      tenant.slices().forEach(slice -> slice.requireCollectedBefore(version));
      history.sayCollected(version);
    } else if (call.getKind() != Call.Kind.STATUS) {
      Check.READS_ARE_LINEARIZABLE.require(
          version > collectedWhenAsked,
          () -> "a read of %s took back that %d was collected".formatted(history, version));
    }
    if (standing.getInForceElsewhere()) {
      engine.reach(RarePath.ANSWERED_IN_FORCE_ELSEWHERE);
      tenant.requireInForceExceptAt(standing.getPendingSwitchesList(), version);
      if (version > history.saidInForce()) {
        referee.requireRemovedEdgesCutOff(tenant, version, standing.getPendingSwitchesList());
      }
    }
    if (standing.getPendingSwitchesCount() > 0) {
      Check.IN_FORCE_IS_TRUE.require(
          standing.getStage() == Stage.COMMITTED,
          () -> "%d of %s is in force, with switches pending".formatted(version, history));
      engine.reach(RarePath.ANSWERED_WITH_PENDING_EDGES);
    }
  }

  private void judge(Refusal refusal) {
    engine.coverage().add(refusal.getReason(), 1);
    if (call.getKind() == Call.Kind.VALIDATE) {
      return;
    }
    if (refusal.getReason() == Refusal.Reason.REQUEST_ID_REUSED) {
      history.turnAway(call);
      return;
    }
    Check.RIGHT_VERDICT.require(
        call.getKind() != Call.Kind.CANCEL || history.wasRefused(call.getRequestId()),
        () -> call.getRequestId() + " was said to be cancelled before the ledger had recorded it");
    requireOwnOutcome();
    history.refuse(call.getRequestId(), refusal);
    boolean late =
        TenantHistory.isForLateness(refusal) && !history.wasBehindAWindow(call.getRequestId());
    Check.RIGHT_VERDICT.require(
        !(calm && late && history.timeoutMsOf(call.getRequestId()) >= AMPLE_TIMEOUT_MS),
        () ->
            "nothing had failed, yet %s: %s".formatted(call.getRequestId(), refusal.getMessage()));
  }

  private void requireOwnOutcome() {
    Check.ONE_CHANGE_PER_REQUEST_ID.require(
        call.getKind() != Call.Kind.COMMIT || history.isFirstChange(call),
        () -> call.getRequestId() + " was answered with the outcome of another change");
  }

  private void requireFresh(int version) {
    Check.READS_ARE_LINEARIZABLE.require(
        version >= latestWhenAsked && version <= history.latest(),
        () -> "a read of %s gave version %d after %d".formatted(history, version, latestWhenAsked));
  }
}
