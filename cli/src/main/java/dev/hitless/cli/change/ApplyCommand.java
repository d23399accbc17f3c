package dev.hitless.cli.change;

import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.Items;
import dev.hitless.wire.api.TenantPolicy;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "apply",
    description = {
      "Commit a network, a change or a saved plan.",
      "It takes effect on all switches or on none. Exits with 0 if committed, 3 if refused and 4 if"
          + " the outcome is unknown."
    },
    footer = {
      "  hitless apply -f shop.yaml -m 'open port 443'",
      "  hitless apply -f shop.yaml --confirm-within 10m",
      "  hitless apply -f change.json --request-id deploy-17 -o json"
    })
public final class ApplyCommand extends OperatorCommand implements Runnable {
  @Mixin private ChangeFile file;
  @Mixin private CommitOptions options;

  @Override
  public void run() {
    CommitRequest.Builder request = file.read(this::session, err());
    if (request.getValidateOnly()) {
      throw CommandFailure.notSent("the file says validateOnly. Use hitless plan for that");
    }
    Submission.commit(this, options, request, version -> asCompiledFor(version, request));
  }

  /** The same network compiles to other rules once the fabric has changed. */
  private Optional<CommitRequest.Builder> asCompiledFor(
      int version, CommitRequest.Builder request) {
    if (!file.isNetwork()) {
      return Optional.empty();
    }
    TenantPolicy made = session().policy(request.getTenant(), version, true);
    var put =
        Items.newBuilder()
            .addAllAttachments(made.getAttachmentsList())
            .addAllRules(made.getRulesList());
    return made.getSource().equals(request.getSource())
        ? Optional.of(request.clone().setPut(put))
        : Optional.empty();
  }
}
