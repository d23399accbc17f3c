package dev.hitless.cli.fabric;

import dev.hitless.cli.session.AdminCommand;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.ReturnSwitchRequest;
import dev.hitless.wire.api.SwitchStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "return",
    description = {
      "Take back a switch that was isolated for a reboot, without that reboot.",
      "Its links open as soon as its tables are right."
    },
    footer = "  hitless switch return leaf-7")
final class ReturnSwitchCommand extends AdminCommand implements Runnable {
  @Parameters(paramLabel = "SWITCH")
  private String id;

  @Override
  public void run() {
    var request = ReturnSwitchRequest.newBuilder().setId(id);
    SwitchStatus status = change(OperatorGrpc.getReturnSwitchMethod(), request.build());
    print(
        status,
        () ->
            id
                + (status.hasIsolation()
                    ? " returns once its tables are right."
                    : " is not isolated."));
  }
}
