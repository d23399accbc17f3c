package dev.hitless.cli.fabric;

import static java.util.stream.Collectors.joining;

import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.output.Table;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.api.GetSwitchRequest;
import dev.hitless.wire.api.ListTurnedAwayRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.PortStatus;
import dev.hitless.wire.api.SwitchStatus;
import dev.hitless.wire.api.TurnedAwayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "show",
    description = "Show a switch, all the tenants on it, and its links.",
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
                + ListSwitchesCommand.isolations(List.of(status))
                + ListSwitchesCommand.cuts(List.of(status))
                + "\n"
                + hardware(status)
                + "\n"
                + Table.of(
                    "TENANT RULES",
                    status.getTopTenantsList(),
                    use -> List.of(use.getTenant(), use.getRuleCount()))
                + "\n"
                + links(session().fabric().require(new SwitchId(id)), status)
                + ports(status)
                + turnedAway());
  }

  private static Table hardware(SwitchStatus status) {
    return Table.of(
        "DATAPATH AGENT CERTIFICATE",
        List.of(status),
        each ->
            Stream.of(
                    each.getDatapathId(),
                    each.getAgentAddress()
                        + (each.getHub().isEmpty() ? "" : " through " + each.getHub()),
                    each.getCertificate())
                .map(text -> text.isEmpty() ? "-" : text)
                .toList());
  }

  private static String ports(SwitchStatus status) {
    if (status.getPortsCount() == 0) {
      return "";
    }
    var text = new StringBuilder("\n");
    text.append(
        Table.of(
            "PORT INTERFACE OPENFLOW STATE",
            status.getPortsList(),
            port ->
                List.of(
                    port.getPort(),
                    port.getInterface(),
                    port.getNumbersList().stream().map(String::valueOf).collect(joining(",")),
                    port.getState().name().toLowerCase(Locale.ROOT))));
    status.getPortsList().stream()
        .filter(
            port ->
                port.getState() != PortStatus.State.UP
                    || port.getBarredVlansCount() + port.getUnservedTwinsCount() > 0)
        .forEach(port -> text.append(Phrases.printable(port.getMessage())).append('\n'));
    return text.toString();
  }

  private String turnedAway() {
    var request = ListTurnedAwayRequest.newBuilder().setSwitch(id).build();
    TurnedAwayList list = session().call(OperatorGrpc.getListTurnedAwayMethod(), request);
    return list.getAgentsCount() == 0 ? "" : "\n" + TurnedAwayCommand.text(list);
  }

  private static Table links(Fabric.Switch of, SwitchStatus status) {
    return Table.of(
        "PORT PEER STATE CABLE",
        List.copyOf(of.links().entrySet()),
        link ->
            List.of(
                link.getKey(),
                link.getValue().peer(),
                Phrases.draining(link.getValue().draining()),
                status.getLinksOrDefault(link.getKey(), "unknown")));
  }
}
