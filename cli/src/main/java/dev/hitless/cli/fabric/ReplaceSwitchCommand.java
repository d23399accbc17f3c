package dev.hitless.cli.fabric;

import dev.hitless.cli.session.AdminCommand;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.ReplaceSwitchRequest;
import dev.hitless.wire.api.SwitchStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "replace",
    description = {
      "Give a switch's id to other hardware, once the cables have been moved to it.",
      "The old hardware gets no more orders, and keeps the rules that it has."
    },
    footer = "  hitless switch replace leaf-7 --datapath-id 00003a5c9e0b7d41")
final class ReplaceSwitchCommand extends AdminCommand implements Runnable {
  @Parameters(paramLabel = "SWITCH")
  private String id;

  @Option(
      names = "--datapath-id",
      required = true,
      paramLabel = "HEX",
      description = "Of the new hardware, as switch turned-away or ovs-ofctl show prints it.")
  private String datapathId;

  @Override
  public void run() {
    var request = ReplaceSwitchRequest.newBuilder().setId(id).setDatapathId(datapathId);
    SwitchStatus status = change(OperatorGrpc.getReplaceSwitchMethod(), request.build());
    print(
        status,
        () ->
            "%s is now datapath %s. It gets its rules as soon as its agent is connected."
                .formatted(id, status.getDatapathId()));
  }
}
