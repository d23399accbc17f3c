package dev.hitless.controller.server.service;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.core.routing.AdminProposer;
import dev.hitless.controller.server.api.CallDeadline;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.CallNote;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Undecided;
import java.time.Duration;
import java.util.function.Function;

/** Turns the core's answers into the API's. Only a recorded refusal ever becomes a refusal. */
final class CoreAnswers {
  private static final Duration ADMIN_PATIENCE = Duration.ofSeconds(30);

  private CoreAnswers() {}

  /** Returns once the change is in the ledger. It is not begun for a call that is too late. */
  static void administer(CoreQueries coreQueries, AdminRecord.Builder change) {
    long nowNanos = System.nanoTime();
    CallDeadline.requireInTime();
    Duration left = CallDeadline.shorten(Duration.ofMillis(AdminProposer.TIMEOUT_MS), nowNanos);
    long deadlineMs = coreQueries.stopwatchMs(nowNanos + left.toNanos());
    record(coreQueries, id -> new Event.Administered(id, change.build(), deadlineMs));
  }

  /** What a call has done is noted however late it is. */
  static void note(CoreQueries coreQueries, CallNote note) {
    record(
        coreQueries,
        id -> new Event.Administered(id, AdminRecord.newBuilder().setCall(note).build()));
  }

  private static void record(CoreQueries coreQueries, Function<CallId, Event> event) {
    Answer answer = coreQueries.ask(event, ADMIN_PATIENCE);
    if (!answer.hasDone()) {
      throw new ProblemException(problem(answer).build());
    }
  }

  static Problem.Builder problem(Answer answer) {
    return switch (answer.getKindCase()) {
      case REFUSED ->
          Problem.newBuilder()
              .setReason(Problem.Reason.valueOf(answer.getRefused().getReason().name()))
              .setMessage(answer.getRefused().getMessage());
      case NOT_FOUND ->
          Problem.newBuilder()
              .setReason(Problem.Reason.NOT_FOUND)
              .setMessage("nothing is recorded or under way for it");
      case UNDECIDED -> unknown(answer.getUndecided());
      case COMMITTED, PREVIEW, DONE, KIND_NOT_SET ->
          throw new IllegalStateException("the core answered " + answer.getKindCase());
    };
  }

  private static Problem.Builder unknown(Undecided undecided) {
    var problem =
        Problem.newBuilder()
            .setReason(Problem.Reason.UNKNOWN)
            .setMessage(undecided.getMessage())
            .addAllPendingSwitches(undecided.getPendingSwitchesList());
    if (undecided.getRetryAfterMs() > 0) {
      problem.setRetryAfterMs(undecided.getRetryAfterMs());
    }
    if (undecided.getSendChange()) {
      problem.setSendChange(true);
    }
    if (undecided.getSwitchCount() > 0) {
      problem.setSwitchCount(undecided.getSwitchCount());
    }
    return problem;
  }
}
