package dev.hitless.cli.fabric;

import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.output.Table;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.protocol.LinkFaults;
import dev.hitless.wire.api.LinkList;
import dev.hitless.wire.api.ListLinksRequest;
import dev.hitless.wire.api.OperatorGrpc;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "link",
    description = "Show the state of the links.",
    footer = {"  hitless link list --down", "  hitless link list --switch spine-1"})
public final class LinkCommand extends OperatorCommand {
  @Command(description = "List the links, as the agents at their ends have last reported them.")
  void list(
      @Option(names = "--down", description = "Only those that carry nothing.") boolean down,
      @Option(
              names = "--switch",
              paramLabel = "ID",
              defaultValue = "",
              description = "Only those of this switch.")
          String at) {
    var request = ListLinksRequest.newBuilder().setDown(down).setSwitch(at);
    LinkList list = session().call(OperatorGrpc.getListLinksMethod(), request.build());
    print(
        list,
        () ->
            "%s%n%d of %s down."
                .formatted(
                    table(list), list.getDownCount(), Phrases.count(list.getLinkCount(), "link")));
  }

  private static Table table(LinkList list) {
    return Table.of(
        "LINK PEER STATE",
        list.getLinksList(),
        link ->
            List.of(
                FabricSpecs.port(link.getA()),
                FabricSpecs.port(link.getB()),
                LinkFaults.describe(link.getState()) + (link.getDraining() ? ", draining" : "")));
  }
}
