package dev.hitless.cli.change;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.output.ProgressLine;
import dev.hitless.cli.session.ClusterSession;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.client.CallFailure;
import dev.hitless.client.HitlessClient;
import dev.hitless.client.Outcome;
import dev.hitless.protocol.Phases;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.GetCommitRequest;
import dev.hitless.wire.api.GetTenantRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.PhaseTime;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.TenantPolicy;
import dev.hitless.wire.api.TimeSpent;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Sends one commit, shows how far it has got while it takes, and reports the outcome. */
final class Submission {
  private static final int PROGRESS_PERIOD_MS = 250;
  private static final Duration READ_PATIENCE = Duration.ofSeconds(3);

  private final OperatorCommand command;
  private final CommitRequest request;
  private final ProgressLine progressLine;

  private Submission(OperatorCommand command, CommitRequest request) {
    this.command = command;
    this.request = request;
    progressLine = new ProgressLine(command.err());
  }

  /** What the same command would have sent when it made that version, if it can have made it. */
  interface Earlier {
    Optional<CommitRequest.Builder> requestThatMade(int version);
  }

  /**
   * Returns only if it was committed. A command builds its request from what it reads, so one that
   * is run again may ask for something else under the same request id. It then asks as it would
   * have the first time, and the controller's fingerprint says whether it is the same command.
   */
  static void commit(
      OperatorCommand command,
      CommitOptions options,
      CommitRequest.Builder wanted,
      Earlier earlier) {
    if (options.givenRequestId().isEmpty()
        && wanted.getRequestId().isEmpty()
        && !wanted.hasBaseVersion()
        && !wanted.hasEdit()) {
      unconfirmedVersion(command.session(), wanted.getTenant()).ifPresent(wanted::setBaseVersion);
    }
    CommitRequest request = options.complete(wanted);
    var submission = new Submission(command, request);
    HitlessClient client = command.session().client();
    submission.report(
        command.advisingIfInterrupted(
            submission.howToFindOut(),
            () -> {
              Outcome outcome = submission.await(client);
              return isIdReused(outcome)
                  ? submission.joinFirst(client, options, earlier).orElse(outcome)
                  : outcome;
            }));
  }

  /**
   * A command that is run after an unconfirmed commit confirms it, by naming it as its base. One
   * with a request id may be the repeat of an earlier run, and so doesn't.
   */
  private static Optional<Integer> unconfirmedVersion(ClusterSession session, String tenant) {
    try {
      return Optional.of(glanceAt(session, tenant))
          .filter(TenantPolicy::hasConfirmBy)
          .map(TenantPolicy::getVersion);
    } catch (CompletionException _) {
      // The tenant is new, or else the commit will tell what is wrong.
      return Optional.empty();
    }
  }

  static TenantPolicy glanceAt(ClusterSession session, String tenant) {
    var read = GetTenantRequest.newBuilder().setTenant(tenant).setPolicyOnly(true).setPageSize(1);
    return session.call(OperatorGrpc.getGetTenantMethod(), read.build(), READ_PATIENCE);
  }

  /** Waits for a commit that is under way. Empty if the id is unused, or was refused. */
  static Optional<Integer> versionMadeBy(ClusterSession session, String tenant, String requestId) {
    var lookup = GetCommitRequest.newBuilder().setTenant(tenant).setRequestId(requestId).build();
    try {
      return Optional.of(session.call(OperatorGrpc.getGetCommitMethod(), lookup).getVersion());
    } catch (CompletionException e) {
      if (e.getCause() instanceof CallFailure failure
          && failure.problem().getReason() != Problem.Reason.UNKNOWN) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Empty if the first request under this id was refused, or came from another command. */
  private Optional<Outcome> joinFirst(
      HitlessClient client, CommitOptions options, Earlier earlier) {
    try {
      Optional<Integer> made =
          versionMadeBy(command.session(), request.getTenant(), request.getRequestId());
      if (made.isEmpty()) {
        return Optional.empty();
      }
      Optional<CommitRequest> first =
          earlier
              .requestThatMade(made.get())
              .map(each -> options.complete(each.setRequestId(request.getRequestId())));
      Optional<Outcome> outcome = first.map(each -> new Submission(command, each).await(client));
      if (request.hasBaseVersion() || outcome.filter(each -> !isIdReused(each)).isPresent()) {
        return outcome;
      }
      // The first run named its base if that version awaited confirmation.
      int base =
          new VersionHistory(command.session(), request.getTenant()).versionBefore(made.get());
      CommitRequest confirming = first.orElse(request).toBuilder().setBaseVersion(base).build();
      return Optional.of(new Submission(command, confirming).await(client));
    } catch (CompletionException e) {
      if (e.getCause() instanceof CallFailure failure) {
        return Optional.of(new Outcome.Unknown(failure.problem()));
      }
      throw e;
    }
  }

  private static boolean isIdReused(Outcome outcome) {
    return outcome instanceof Outcome.Refused(Problem problem)
        && problem.getReason() == Problem.Reason.REQUEST_ID_REUSED;
  }

  private Outcome await(HitlessClient client) {
    CompletableFuture<Outcome> outcome = client.commit(request);
    while (outcome.copy().completeOnTimeout(null, PROGRESS_PERIOD_MS, MILLISECONDS).join()
        == null) {
      CompletableFuture<String> progress =
          client.progress(request.getTenant(), request.getRequestId()).handle(Submission::describe);
      if (CompletableFuture.anyOf(outcome, progress).join() instanceof String line) {
        progressLine.show(line);
      }
    }
    progressLine.show("");
    return outcome.join();
  }

  private static String describe(CommitStatus status, @Nullable Throwable failure) {
    if (failure instanceof CallFailure open && open.problem().getSwitchCount() > 0) {
      Problem problem = open.problem();
      return "prepared on "
          + Phrases.tally(problem.getSwitchCount(), "switch", problem.getPendingSwitchesList());
    }
    if (failure != null) {
      return "waiting to begin";
    }
    return status.getState() == CommitState.COMMITTED
        ? "committed, in force at "
            + Phrases.tally(status.getEdgeCount(), "edge", status.getPendingSwitchesList())
        : "in force, collecting the older rules";
  }

  private void report(Outcome outcome) {
    switch (outcome) {
      case Outcome.Committed(CommitStatus status) -> {
        ChangeFile.warn(command, status.getWarningsList());
        command.print(
            status,
            () ->
                Phrases.standing(status)
                    + (request.getDeleteTenant() ? " It deletes the tenant." : ""));
        showTime(status.getTimeSpent());
        if (request.getConfirmWithinMs() > 0) {
          command.err().println(whatFollows(status.getVersion()));
        }
      }
      case Outcome.Refused(Problem problem) -> {
        showTime(problem.getTimeSpent());
        throw CommandFailure.of(problem);
      }
      case Outcome.Unknown(Problem problem) -> {
        throw CommandFailure.of(problem).followedBy(howToFindOut());
      }
    }
  }

  /** The window began at the commit, which may be long before this answer, and may be over. */
  private String whatFollows(int version) {
    String tenant = request.getTenant();
    try {
      TenantPolicy latest = glanceAt(command.session(), tenant);
      if (latest.getVersion() != version
          && !(latest.hasConfirmBy()
              && new VersionHistory(command.session(), tenant)
                  .endsWithMachines(latest.getVersion()))) {
        return "Version %d has followed it since, and may have undone it. See: hitless history %s"
            .formatted(latest.getVersion(), tenant);
      }
      return latest.hasConfirmBy()
          ? "It rolls back at about %s unless you run: hitless confirm %s"
              .formatted(Phrases.time(latest.getConfirmBy()), tenant)
          : "No rollback is due. See: hitless history " + tenant;
    } catch (CompletionException _) {
      return "It rolls back unless you run: hitless confirm %s. To see when: hitless status %<s"
          .formatted(tenant);
    }
  }

  private void showTime(TimeSpent spent) {
    if (!spent.getOwner().isEmpty()) {
      command
          .err()
          .printf("Taken by %s, and carried out by %s:%n", spent.getController(), spent.getOwner());
      for (PhaseTime each : spent.getPhasesList()) {
        command
            .err()
            .printf("%,8d ms  %s%n", each.getMs(), Phases.describe(each.getPhase(), spent));
      }
    }
  }

  private String howToFindOut() {
    return "The change takes effect everywhere or nowhere. To settle it, run the same command with"
        + " --request-id %s, or look: hitless status %s %1$s. To call it off: hitless cancel %2$s %1$s"
            .formatted(request.getRequestId(), request.getTenant());
  }
}
