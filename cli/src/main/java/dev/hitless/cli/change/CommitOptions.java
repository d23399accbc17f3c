package dev.hitless.cli.change;

import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Milliseconds;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of every command that commits. They override what a file says. */
final class CommitOptions {
  private enum Wait {
    COMMITTED(CommitState.COMMITTED),
    IN_FORCE(CommitState.IN_FORCE),
    COLLECTED(CommitState.COLLECTED);

    private final CommitState state;

    Wait(CommitState state) {
      this.state = state;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  @Option(
      names = {"-m", "--message"},
      paramLabel = "TEXT",
      description = "Why, for the history.")
  private @Nullable String comment;

  @Option(
      names = "--confirm-within",
      paramLabel = "TIME",
      converter = Milliseconds.class,
      description = "Roll back after this long, such as 10m, unless confirmed.")
  private @Nullable Integer confirmWithinMs;

  @Option(
      names = "--wait",
      paramLabel = "STATE",
      description = "committed, in-force (the default) or collected.")
  private @Nullable Wait wait;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      converter = Milliseconds.class,
      description = "Abort unless committed by then (default: 10s).")
  private @Nullable Integer timeoutMs;

  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description = "The same change under this id again repeats its answer. Another is refused.")
  private @Nullable String requestId;

  @Option(
      names = "--isolate-silent",
      description = "Isolate the silent switches that it waits for. That cuts off all their hosts.")
  private boolean isolateSilent;

  @Option(names = "--timed", description = "Say where the time went.")
  private boolean timed;

  Optional<String> givenRequestId() {
    return Optional.ofNullable(requestId);
  }

  /** Whoever gives a request id or a confirm window, or wants isolation, needs a commit. */
  boolean insistOnCommit(CommitRequest.Builder request) {
    return requestId != null
        || isolateSilent
        || !request.getRequestId().isEmpty()
        || Objects.requireNonNullElse(confirmWithinMs, request.getConfirmWithinMs()) != 0;
  }

  CommitRequest complete(CommitRequest.Builder request) {
    if (request.getValidateOnly()) {
      throw CommandFailure.notSent("the file says validateOnly. Use hitless plan for that");
    }
    Optional.ofNullable(comment).ifPresent(request::setComment);
    Optional.ofNullable(confirmWithinMs).ifPresent(request::setConfirmWithinMs);
    Optional.ofNullable(wait).ifPresent(chosen -> request.setWait(chosen.state));
    Optional.ofNullable(timeoutMs).ifPresent(request::setTimeoutMs);
    givenRequestId().ifPresent(request::setRequestId);
    if (isolateSilent) {
      request.setIsolateSilent(true);
    }
    if (timed) {
      request.setTimed(true);
    }
    if (request.getRequestId().isEmpty()) {
      request.setRequestId(UUID.randomUUID().toString());
    }
    return request.build();
  }
}
