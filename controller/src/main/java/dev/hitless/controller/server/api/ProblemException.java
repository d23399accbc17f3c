package dev.hitless.controller.server.api;

import dev.hitless.controller.core.event.CallAnswers;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.Problem.Reason;

/** Ends a call with an answer other than success. */
public final class ProblemException extends RuntimeException {
  private static final int RETRY_AFTER_MS = 250;

  private final transient Problem problem;

  public ProblemException(Problem problem) {
    super(problem.getMessage(), null, false, false);
    this.problem = problem;
  }

  public ProblemException(Reason reason, String message) {
    this(Problem.newBuilder().setReason(reason).setMessage(message).build());
  }

  public static ProblemException invalid(String message) {
    return new ProblemException(Reason.INVALID, message);
  }

  public static ProblemException notFound(String message) {
    return new ProblemException(Reason.NOT_FOUND, message);
  }

  static ProblemException revoked() {
    return new ProblemException(Reason.UNAUTHENTICATED, "the token has been revoked");
  }

  /** This controller can't say. It carries no time to retry, so clients go to another at once. */
  public static ProblemException askElsewhere(String why) {
    return new ProblemException(Reason.UNKNOWN, why + ". Ask another controller, or again later");
  }

  public static ProblemException askLater(String why) {
    return new ProblemException(
        Problem.newBuilder()
            .setReason(Reason.UNKNOWN)
            .setMessage(why + ". Ask again shortly")
            .setRetryAfterMs(RETRY_AFTER_MS)
            .build());
  }

  /** No refusal, since a part may have been done, and no reason to ask again at once. */
  public static ProblemException unfinished(String why) {
    return new ProblemException(
        Problem.newBuilder().setReason(Reason.UNKNOWN).setMessage(why).setUnfinished(true).build());
  }

  public static ProblemException tooManyWaiting() {
    return new ProblemException(
        Problem.newBuilder()
            .setReason(Reason.UNKNOWN)
            .setMessage(
                "this controller is seconds behind with this token's requests. Send it again under"
                    + " the same requestId, and send fewer at a time")
            .setRetryAfterMs(CallAnswers.MAX_RETRY_AFTER_MS)
            .build());
  }

  public Problem problem() {
    return problem;
  }
}
