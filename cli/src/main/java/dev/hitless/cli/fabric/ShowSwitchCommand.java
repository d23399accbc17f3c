package dev.hitless.cli.fabric;

import dev.hitless.cli.output.Table;
import dev.hitless.cli.output.Words;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.api.GetSwitchRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.SwitchStatus;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "show",
    description = "Show a switch, the tenants that fill its table, and its links.",
    footer = "  hitless switch show leaf-1")
final class ShowSwitchCommand extends OperatorCommand implements Runnable {
  @Parameters(paramLabel = "SWITCH")
  private String id;

  @Override
  public void run() {
    SwitchStatus status =
        session()
            .call(
                OperatorGrpc.getGetSwitchMethod(), GetSwitchRequest.newBuilder().setId(id).build());
    print(
        status,
        () ->
            ListSwitchesCommand.table(List.of(status))
                + ListSwitchesCommand.reasons(List.of(status))
                + "\n"
                + Table.of(
                    "TENANT RULES",
                    status.getTopTenantsList(),
                    use -> List.of(use.getTenant(), use.getRuleCount()))
                + "\n"
                + links(session().fabric().require(new SwitchId(id))));
  }

  private static Table links(Fabric.Switch of) {
    return Table.of(
        "PORT PEER STATE",
        List.copyOf(of.links().entrySet()),
        link ->
            List.of(
                link.getKey(), link.getValue().peer(), Words.draining(link.getValue().draining())));
  }
}
