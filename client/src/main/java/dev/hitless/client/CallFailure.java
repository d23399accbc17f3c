package dev.hitless.client;

import dev.hitless.protocol.Problems;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.Problem.Reason;
import io.grpc.Metadata;
import io.grpc.Status;
import java.net.ConnectException;
import java.util.List;

/** A call that did not succeed. Its reason is UNKNOWN unless it certainly had no effect. */
public final class CallFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The first release has no other way to say so. */
  private static final List<String> NOT_BEGUN =
      List.of(
          "this controller is starting",
          "this controller is not in touch with a majority",
          "the token can't be checked here now",
          "a controller can't remove itself");

  private final Problem problem;

  CallFailure(Problem problem) {
    super(problem.getMessage(), null, false, false);
    this.problem = problem;
  }

  public Problem problem() {
    return problem;
  }

  static Problem unknown(String message) {
    return Problem.newBuilder().setReason(Reason.UNKNOWN).setMessage(message).build();
  }

  /**
   * Only a controller's own word makes a refusal. A bare status may come from the transport or a
   * proxy, and a reason from a later release may mean anything.
   */
  static Problem problemOf(Status status, Metadata trailers) {
    Problem stated =
        Problems.in(status.asException(trailers)).orElseGet(() -> unknown(describe(status)));
    return stated.getReason() == Reason.UNRECOGNIZED ? unknown(stated.getMessage()) : stated;
  }

  /** Whether the attempt certainly did nothing, though its outcome is given as unknown. */
  static boolean wasNotBegun(Status status, Problem problem) {
    return status.getCause() instanceof ConnectException
        || TokenCredentials.WITHHELD.equals(status.getDescription())
        || NOT_BEGUN.stream().anyMatch(problem.getMessage()::startsWith);
  }

  static String describe(Status status) {
    Throwable cause = status.getCause();
    while (cause != null && cause.getCause() != null) {
      cause = cause.getCause();
    }
    if (cause != null && cause.getMessage() != null) {
      return cause.getMessage();
    }
    return status.getDescription() == null ? status.getCode().name() : status.getDescription();
  }
}
