package dev.hitless.cli.session;

import dev.hitless.client.CallFailure;
import dev.hitless.network.source.NetworkException;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.wire.api.Problem;
import java.util.Optional;
import java.util.concurrent.CompletionException;

/** Ends a command with a message for the operator and an exit code. */
public final class CommandFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Exit exit;

  private final Problem problem;

  public CommandFailure(Exit exit, String message) {
    this(exit, message, problemOf(exit, message));
  }

  private CommandFailure(Exit exit, String message, Problem problem) {
    super(message, null, false, false);
    this.exit = exit;
    this.problem = problem;
  }

  private static Problem problemOf(Exit exit, String message) {
    Problem.Reason reason =
        switch (exit) {
          case NOT_SENT, USAGE -> Problem.Reason.INVALID;
          case REFUSED ->
              message.startsWith("not found") ? Problem.Reason.NOT_FOUND : Problem.Reason.CONFLICT;
          default -> Problem.Reason.UNKNOWN;
        };
    return Problem.newBuilder()
        .setReason(reason)
        .setMessage(message.replaceAll("(?m)^(error|refused|not found|unknown): ", ""))
        .build();
  }

  /** Empty if it is a bug, whose message is not meant for the user. */
  public static Optional<CommandFailure> from(Throwable thrown) {
    return switch (thrown) {
      case CompletionException wrapped ->
          Optional.ofNullable(wrapped.getCause()).flatMap(CommandFailure::from);
      case CommandFailure own -> Optional.of(own);
      case CallFailure call -> Optional.of(of(call.problem()));
      case NetworkException _, InvalidPolicyException _ ->
          Optional.of(notSent(String.valueOf(thrown.getMessage())));
      default -> Optional.empty();
    };
  }

  public static CommandFailure notSent(String message) {
    return new CommandFailure(Exit.NOT_SENT, "error: " + message);
  }

  public static CommandFailure of(Problem problem) {
    String message = problem.getMessage();
    return switch (problem.getReason()) {
      case UNKNOWN, UNRECOGNIZED ->
          new CommandFailure(Exit.UNKNOWN, "unknown: " + message, problem);
      case NOT_FOUND -> new CommandFailure(Exit.REFUSED, "not found: " + message, problem);
      case UNAUTHENTICATED, FORBIDDEN ->
          new CommandFailure(Exit.REFUSED, "denied: " + message, problem);
      case INVALID,
          CONFLICT,
          TABLE_FULL,
          SWITCH_UNREACHABLE,
          TIMED_OUT,
          QUOTA,
          CANCELLED,
          REQUEST_ID_REUSED ->
          new CommandFailure(
              Exit.REFUSED, "refused (" + problem.getReason() + "): " + message, problem);
    };
  }

  public CommandFailure followedBy(String advice) {
    return new CommandFailure(exit, getMessage() + "\n" + advice, problem);
  }

  CommandFailure because(Problem.Reason reason) {
    return new CommandFailure(
        exit, String.valueOf(getMessage()), problem.toBuilder().setReason(reason).build());
  }

  /** The cluster's answer, or the same form for a failure of the command's own. */
  public Problem problem() {
    return problem;
  }

  public Exit exit() {
    return exit;
  }
}
