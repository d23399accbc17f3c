package dev.hitless.cli.fabric;

import dev.hitless.cli.session.AdminCommand;
import dev.hitless.wire.api.EvictSwitchRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.SwitchStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "evict",
    description = {
      "Stop waiting for a switch that is silent or behind, and collect the versions that it pins.",
      "Packets that still enter there may be dropped, but never handled under a mix of versions.",
      "If it holds up commits that don't change it, its links are closed too, until it is back."
    },
    footer = "  hitless switch evict leaf-7")
final class EvictSwitchCommand extends AdminCommand implements Runnable {
  @Parameters(paramLabel = "SWITCH")
  private String id;

  @Override
  public void run() {
    var request = EvictSwitchRequest.newBuilder().setId(id);
    SwitchStatus status = change(OperatorGrpc.getEvictSwitchMethod(), request.build());
    print(status, () -> describe(status));
  }

  static String describe(SwitchStatus status) {
    String when = status.hasQuarantine() ? "once it is released" : "if it returns";
    String links =
        status.getDistrusted() ? " Until then its links are closed to all tenants' packets." : "";
    return status.getId() + " is evicted. It catches up by itself " + when + "." + links;
  }
}
