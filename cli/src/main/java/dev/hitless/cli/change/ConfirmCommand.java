package dev.hitless.cli.change;

import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.client.CallFailure;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.TenantPolicy;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "confirm",
    description = {
      "Keep a change that was applied with --confirm-within.",
      "This commits a version that alters nothing. A later apply of one file confirms too."
    },
    footer = "  hitless confirm shop")
public final class ConfirmCommand extends OperatorCommand implements Runnable {
  @Parameters(paramLabel = "TENANT")
  private String tenant;

  @Mixin private CommitOptions options;

  @Override
  public void run() {
    TenantPolicy latest = session().summary(tenant, null);
    if (!latest.hasConfirmBy() && options.givenRequestId().filter(this::hasCommitted).isEmpty()) {
      throw new CommandFailure(
          Exit.REFUSED,
          ("refused: version %d of %s awaits no confirmation. Yours may have been confirmed or"
                  + " rolled back already: hitless history %<s")
              .formatted(latest.getVersion(), tenant));
    }
    // The base version settles a race with the rollback: exactly one of the two commits.
    CommitRequest.Builder request =
        CommitRequest.newBuilder()
            .setTenant(tenant)
            .setBaseVersion(latest.getVersion())
            .setComment("confirm version " + latest.getVersion());
    var past = new VersionHistory(session(), tenant);
    Submission.commit(
        this,
        options,
        request,
        made -> Optional.of(request.clone().setBaseVersion(past.versionBefore(made))));
  }

  /**
   * A confirmation that worked leaves nothing to confirm, but a retry must still get its answer.
   */
  private boolean hasCommitted(String requestId) {
    try {
      session().client().progress(tenant, requestId).join();
      return true;
    } catch (CompletionException e) {
      if (e.getCause() instanceof CallFailure failure
          && failure.problem().getReason() == Problem.Reason.NOT_FOUND) {
        return false;
      }
      throw e;
    }
  }
}
