package dev.hitless.cli.change;

import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.wire.api.CommitRequest;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "delete",
    description = {
      "Remove all of a tenant's attachments and rules, and take it off the list.",
      "Its history stays, so hitless rollback brings it back."
    },
    footer = {
      "  hitless delete shop -m 'contract ended'",
      "  hitless delete shop --confirm-within 10m"
    })
public final class DeleteCommand extends OperatorCommand implements Runnable {
  @Parameters(paramLabel = "TENANT")
  private String tenant;

  @Mixin private CommitOptions options;

  @Override
  public void run() {

    // Deleting a mistyped tenant would succeed.
    session().summary(tenant, null);
    Submission.commit(
        this,
        options,
        CommitRequest.newBuilder()
            .setTenant(tenant)
            .setDeleteTenant(true)
            .setComment("delete the tenant"),
        _ -> Optional.empty());
  }
}
