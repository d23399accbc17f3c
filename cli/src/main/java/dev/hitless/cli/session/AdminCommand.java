package dev.hitless.cli.session;

import static picocli.CommandLine.ScopeType.INHERIT;

import com.google.protobuf.MessageLite;
import dev.hitless.client.CallFailure;
import dev.hitless.protocol.RequestIdHeader;
import dev.hitless.wire.api.Problem;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Option;

/** A command, or a group of them, that makes a change which is not a commit. */
public abstract class AdminCommand extends OperatorCommand {
  private static final Duration USUAL_TIMEOUT = Duration.ofSeconds(30);

  @Option(
      names = "--request-id",
      scope = INHERIT,
      order = ClusterOptions.LAST_IN_HELP,
      paramLabel = "ID",
      description = "A change is made only once under one id. One is made up if it is left out.")
  private String requestId = "";

  /** Whether this run may be a repeat of an earlier one. */
  protected final boolean hasRequestId() {
    return !requestId.isEmpty();
  }

  protected final <Q extends MessageLite, R> R change(MethodDescriptor<Q, R> method, Q request) {
    return change(method, request, USUAL_TIMEOUT);
  }

  protected final <Q extends MessageLite, R> R change(
      MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    String id = requestId.isEmpty() ? UUID.randomUUID().toString() : requestId;
    if (!RequestIdHeader.allows(id)) {
      throw CommandFailure.notSent("--request-id " + RequestIdHeader.RULE);
    }
    try {
      return session().client().call(method, request, timeout, id).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof CallFailure failure
          && failure.problem().getReason() == Problem.Reason.UNKNOWN) {
        throw CommandFailure.of(failure.problem().toBuilder().setRequestId(id).build())
            .followedBy(
                "It may have been done, or may yet be. It is safe to run the command again with --request-id "
                    + id);
      }
      throw e;
    }
  }
}
