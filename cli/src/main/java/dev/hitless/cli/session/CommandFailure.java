package dev.hitless.cli.session;

import dev.hitless.wire.api.Problem;

/** Ends a command with a message for the operator and an exit code. */
public final class CommandFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Exit exit;

  public CommandFailure(Exit exit, String message) {
    super(message, null, false, false);
    this.exit = exit;
  }

  public static CommandFailure notSent(String message) {
    return new CommandFailure(Exit.NOT_SENT, "error: " + message);
  }

  public static CommandFailure of(Problem problem) {
    String message = problem.getMessage();
    return switch (problem.getReason()) {
      case UNKNOWN, UNRECOGNIZED -> new CommandFailure(Exit.UNKNOWN, "unknown: " + message);
      case NOT_FOUND -> new CommandFailure(Exit.REFUSED, "not found: " + message);
      case UNAUTHENTICATED, FORBIDDEN -> new CommandFailure(Exit.REFUSED, "denied: " + message);
      case INVALID,
          CONFLICT,
          TABLE_FULL,
          SWITCH_UNREACHABLE,
          TIMED_OUT,
          QUOTA,
          CANCELLED,
          REQUEST_ID_REUSED ->
          new CommandFailure(Exit.REFUSED, "refused (" + problem.getReason() + "): " + message);
    };
  }

  public Exit exit() {
    return exit;
  }
}
