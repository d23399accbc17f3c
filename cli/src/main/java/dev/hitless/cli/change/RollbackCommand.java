package dev.hitless.cli.change;

import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.wire.api.CommitRequest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "rollback",
    description = "Commit an earlier version's policy again, as a new version.",
    footer = {"  hitless rollback shop", "  hitless rollback shop --to 3 -m 'checkout broke'"})
public final class RollbackCommand extends OperatorCommand implements Runnable {
  @Parameters(paramLabel = "TENANT")
  private String tenant;

  @Option(
      names = "--to",
      paramLabel = "VERSION",
      description = "The one before the latest if left out; 0 is the empty policy.")
  private @Nullable Integer version;

  @Mixin private CommitOptions options;

  @Override
  public void run() {
    var request = CommitRequest.newBuilder().setTenant(tenant);
    if (version == null) {
      int latest = session().summary(tenant, null).getVersion();
      if (latest == 1) {
        throw CommandFailure.notSent(tenant + " has no earlier version. To empty it, give --to 0");
      }
      request.setBaseVersion(latest).setRollbackTo(latest - 1);
    } else {
      request.setRollbackTo(version);
    }
    request.setComment("roll back to version " + request.getRollbackTo());
    Submission.commit(this, options.complete(request));
  }
}
