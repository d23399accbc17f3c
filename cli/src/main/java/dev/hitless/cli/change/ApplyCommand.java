package dev.hitless.cli.change;

import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.session.ClusterSession;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.network.apply.CopyMark;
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
    ChangeFile.Repeat repeat = this::asSentBefore;
    List<ChangeFile.Item> items = file.read(this, repeat);
    if (file.isSingle(items)) {
      applyOne(items.getFirst().request().get(), repeat);
    } else {
      new BatchApply(this, items, options, repeat).run();
    }
  }

  private void applyOne(CommitRequest.Builder request, ChangeFile.Repeat repeat) {
    Optional<CommitStatus> unchanged =
        options.insistOnCommit(request)
            ? Optional.empty()
            : Drift.unchangedFile(this, options.complete(request.clone()).toBuilder());
    unchanged.ifPresentOrElse(
        status -> {
          ChangeFile.warn(this, status.getWarningsList());
          print(status, () -> Phrases.standing(status) + " It is unchanged.");
        },
        () -> Submission.commit(this, options, request, _ -> repeat.of(request.build())));
  }

  /** The same network compiles to other rules once the fabric has changed, or its tenant. */
  private Optional<CommitRequest.Builder> asSentBefore(String tenant, String text) {
    return options
        .givenRequestId()
        .flatMap(id -> Submission.versionMadeBy(session(), tenant, id))
        .map(version -> session().policy(tenant, version, true))
        .filter(made -> CopyMark.areAlike(made.getSource(), text))
        .map(
            made ->
                CommitRequest.newBuilder()
                    .setTenant(tenant)
                    .setPut(ClusterSession.itemsOf(made))
                    .setReplace(true)
                    .setBaseVersion(
                        new VersionHistory(session(), tenant).versionBefore(made.getVersion()))
                    .setSource(made.getSource()));
  }
}
