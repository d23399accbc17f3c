package dev.hitless.cli.change;

import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitStatus;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "apply",
    description = {
      "Commit networks, changes or saved plans. A network that is in force already makes no version.",
      "Each takes effect on all switches or on none. Exits with 0 if committed, 3 if refused, 4 if"
          + " an outcome is unknown and 6 if only some of several were committed."
    },
    footer = {
      "  hitless apply -f shop.yaml -m 'open port 443'",
      "  hitless apply -f shop.yaml --confirm-within 10m",
      "  hitless apply -f tenants/",
      "  hitless apply -f change.json --request-id deploy-17 -o json"
    })
public final class ApplyCommand extends OperatorCommand implements Runnable {
  @Mixin private ChangeFile file;
  @Mixin private CommitOptions options;

  @Override
  public void run() {

    List<ChangeFile.Item> items = file.read(this);
    if (file.isSingle(items)) {
      applyOne(items.getFirst().request().get());
    } else {
      new BatchApply(this, items, options).run();
    }
  }

  private void applyOne(CommitRequest.Builder request) {
    Optional<CommitStatus> unchanged =
        options.insistOnCommit(request)
            ? Optional.empty()
            : Drift.unchangedFile(this, options.complete(request.clone()).toBuilder());
    unchanged.ifPresentOrElse(
        status -> {
          ChangeFile.warn(this, status.getWarningsList());
          print(status, () -> Phrases.standing(status) + " It is unchanged.");
        },
        () -> Submission.commit(this, options, request, _ -> Optional.empty()));
  }
}
