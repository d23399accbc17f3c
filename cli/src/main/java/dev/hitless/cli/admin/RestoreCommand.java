package dev.hitless.cli.admin;

import dev.hitless.cli.output.Table;
import dev.hitless.cli.output.Words;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.wire.api.FinishRestoreRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.RestorePlan;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description = {
      "Show what a restored ledger would change on the switches, then let it.",
      "Controllers whose disks were filled by --restore-from write nothing until you confirm."
    },
    footer = {"  hitless restore", "  hitless restore --confirm"})
public final class RestoreCommand extends OperatorCommand implements Runnable {
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  @Option(names = "--confirm", description = "Resume, under an epoch above every switch's.")
  private boolean confirm;

  @Override
  public void run() {
    var request = FinishRestoreRequest.newBuilder().setConfirm(confirm);
    RestorePlan plan =
        session().call(OperatorGrpc.getFinishRestoreMethod(), request.build(), PATIENCE);
    print(plan, () -> describe(plan));
  }

  private static String describe(RestorePlan plan) {
    Table summary =
        new Table()
            .row("The ledger's epoch", plan.getLedgerEpoch())
            .row("The switches' highest", plan.getHighestSwitchEpoch())
            .row("Not heard from", Words.some(plan.getUnreachableSwitchesList()))
            .row("Switches to rewrite", plan.getRewritesCount());
    Table rewrites =
        Table.of(
            "SWITCH UNKNOWN-SLICES CHANGED-TENANTS",
            plan.getRewritesList(),
            each ->
                List.of(
                    each.getSwitch(),
                    each.getUnknownSlices(),
                    Words.some(each.getChangedTenantsList())));
    return summary
        + (plan.getRewritesCount() == 0 ? "" : "\n" + rewrites)
        + (plan.getResumed()
            ? "\nThe cluster has resumed."
            : "\nNothing has changed. To go ahead: hitless restore --confirm");
  }
}
