package dev.hitless.cli.session;

import dev.hitless.cli.output.Json;
import dev.hitless.cli.output.Phrases;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.ParseResult;

/**
 * Turns expected failures into a message and an exit code. A bug keeps its stack trace.
 *
 * @param isExpected tells further failures whose message is meant for the user
 */
public record FailureHandler(Predicate<Throwable> isExpected)
    implements IExecutionExceptionHandler {
  @Override
  public int handleExecutionException(Exception thrown, CommandLine command, ParseResult parsed)
      throws Exception {
    Throwable cause =
        thrown instanceof CompletionException && thrown.getCause() != null
            ? thrown.getCause()
            : thrown;
    CommandFailure failure =
        isExpected.test(cause)
            ? CommandFailure.notSent(String.valueOf(cause.getMessage()))
            : CommandFailure.from(cause).orElseThrow(() -> thrown);
    for (CommandLine each : parsed.asCommandLineList()) {
      if (each.getCommand() instanceof OperatorCommand own
          && own.wantsJson()
          && !own.hasAnswered()) {
        own.out().println(Json.pretty(failure.problem()));
      }
    }
    command.getErr().println(Phrases.escaped(String.valueOf(failure.getMessage())));
    return failure.exit().code();
  }
}
