package dev.hitless.cli.fabric;

import dev.hitless.cli.session.AdminCommand;
import dev.hitless.wire.api.Notice;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.ReleaseSwitchesRequest;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "release",
    description = {
      "End a switch's quarantine. It is then made to hold what the ledger says.",
      "See first why it is quarantined: hitless switch show"
    },
    footer = {"  hitless switch release leaf-7", "  hitless switch release --all"})
final class ReleaseSwitchCommand extends AdminCommand implements Runnable {
  @Parameters(paramLabel = "SWITCH")
  private List<String> ids = List.of();

  @Option(names = "--all", description = "Every switch that is quarantined.")
  private boolean all;

  @Option(
      names = "--overwrite",
      description = "Even if that erases rules which the ledger knows nothing of.")
  private boolean overwrite;

  @Override
  public void run() {
    var request =
        ReleaseSwitchesRequest.newBuilder().addAllSwitches(ids).setAll(all).setOverwrite(overwrite);
    Notice notice = change(OperatorGrpc.getReleaseSwitchesMethod(), request.build());
    print(notice, notice::getMessage);
  }
}
