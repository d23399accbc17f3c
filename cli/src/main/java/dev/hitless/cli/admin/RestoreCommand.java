package dev.hitless.cli.admin;

import dev.hitless.cli.output.Table;
import dev.hitless.cli.session.AdminCommand;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.wire.api.FinishRestoreRequest;
import dev.hitless.wire.api.GetClusterRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.RestorePlan;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description = {
      "Show what a held ledger would change on the switches, then let it.",
      "This ends the hold after --restore-from, a forced start, or a start from old disks."
    },
    footer = {
      "  hitless restore",
      "  hitless restore --confirm",
      "  hitless restore --confirm --without-unreachable"
    })
public final class RestoreCommand extends AdminCommand implements Runnable {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_PERIOD = Duration.ofMillis(200);

  @Option(
      names = "--confirm",
      description = "Give up what the ledger lacks, and wait until the tenants are back.")
  private boolean confirm;

  @Option(
      names = "--without-unreachable",
      description =
          "Go on without the switches not heard from. Their links close until they return.")
  private boolean withoutUnreachable;

  @Option(
      names = "--without",
      paramLabel = "SWITCH",
      split = ",",
      description = "Go on without these too, even if they answer.")
  private List<String> without = List.of();

  @Option(
      names = "--keep-token",
      paramLabel = "NAME",
      split = ",",
      description =
          "Keep these tokens. The others are revoked, since the ledger may lack revocations.")
  private List<String> keepTokens = List.of();

  @Option(names = "--keep-all-tokens", description = "Keep every token that the ledger has.")
  private boolean keepAllTokens;

  @Override
  public void run() {
    var request =
        FinishRestoreRequest.newBuilder()
            .setConfirm(confirm)
            .setWithoutUnreachable(withoutUnreachable)
            .addAllWithoutSwitches(without)
            .addAllKeepTokens(keepTokens)
            .setKeepAllTokens(keepAllTokens);
    RestorePlan plan = change(OperatorGrpc.getFinishRestoreMethod(), request.build(), TIMEOUT);
    if (confirm) {
      try {
        awaitEndOfHold();
      } catch (CompletionException | CommandFailure e) {
        // The list of tenants can't be had again.
        print(plan, () -> describe(plan));
        throw new CommandFailure(
            Exit.UNKNOWN, "the restore is confirmed, but its end was not seen: " + e.getMessage());
      }
    }
    print(plan, () -> describe(plan) + conclusion(plan));
  }

  private void awaitEndOfHold() {
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    while (session()
        .call(OperatorGrpc.getGetClusterMethod(), GetClusterRequest.getDefaultInstance())
        .hasHold()) {
      if (System.nanoTime() > deadline) {
        throw new CommandFailure(
            Exit.UNKNOWN,
            "the restore goes on, and has not finished yet. See which switches it waits for: hitless restore");
      }
      LockSupport.parkNanos(POLL_PERIOD.toNanos());
    }
  }

  static String describe(RestorePlan plan) {
    Table summary =
        new Table()
            .row("The ledger's epoch", plan.getLedgerEpoch())
            .row("The switches' highest", plan.getHighestSwitchEpoch())
            .row("Not heard from", all(plan.getUnreachableSwitchesList()))
            .row("Agents outside the fabric", all(plan.getAgentsOutsideFabricList()))
            .row("Tokens to revoke", all(plan.getTokensToRevokeList()))
            .row("Switches to rewrite", plan.getRewritesCount());
    Table rewrites =
        Table.of(
            "SWITCH UNKNOWN-SLICES CHANGED-TENANTS",
            plan.getRewritesList(),
            each ->
                List.of(
                    each.getSwitch(), each.getUnknownSlices(), all(each.getChangedTenantsList())));
    return summary
        + (plan.getRewritesCount() == 0 ? "" : "\n" + rewrites)
        + plan.getWarningsList().stream()
            .map(warning -> "\nWARNING: " + warning + "\n")
            .collect(Collectors.joining());
  }

  private static String all(List<String> names) {
    return names.isEmpty() ? "-" : String.join(", ", names);
  }

  private String conclusion(RestorePlan plan) {
    if (confirm) {
      return "\nThe cluster has resumed.";
    } else if (plan.getConfirmed()) {
      return "\nThe restore is under way. It waits for the switches above, unless told to go on without them.";
    }
    return "\nNothing has changed. To go ahead: hitless restore --confirm"
        + (plan.getUnreachableSwitchesCount() == 0 ? "" : " --without-unreachable")
        + (plan.getTokensToRevokeCount() == 0
            ? ""
            : "\nThat revokes the tokens above, unless you add --keep-token or --keep-all-tokens.");
  }
}
