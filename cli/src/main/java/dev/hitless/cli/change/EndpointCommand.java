package dev.hitless.cli.change;

import dev.hitless.network.source.Section;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "endpoint",
    description = "Add, change or remove one machine of a tenant that has a network file.",
    footer = {
      "  hitless endpoint set shop vm-7 --switch leaf-1 --port 7 --mac 52:54:00:00:01:07 --address 10.0.1.7 --group web",
      "  hitless endpoint set shop bank --switch leaf-1 --peer bank --address 10.2.0.0/16",
      "  hitless endpoint remove shop vm-7"
    })
public final class EndpointCommand extends ItemCommand {
  public EndpointCommand() {
    super(Section.ENDPOINTS);
  }

  @Command(description = "Add an endpoint, or replace the one with that name.")
  void set(
      @Mixin Item item,
      @Option(
              names = "--switch",
              required = true,
              paramLabel = "SWITCH",
              description = "Where it is plugged in.")
          String switchId,
      @Option(names = "--port", paramLabel = "PORT", description = "An edge port of that switch.")
          @Nullable Integer port,
      @Option(
              names = "--interface",
              paramLabel = "ID",
              description = "In place of a port: the iface-id of its interface there.")
          @Nullable String interfaceId,
      @Option(
              names = "--peer",
              paramLabel = "TENANT",
              description = "In place of a port: the tenant that has those addresses.")
          @Nullable String peer,
      @Option(names = "--vlan", paramLabel = "VLAN", description = "Default: untagged.")
          @Nullable Integer vlan,
      @Option(names = "--mac", paramLabel = "MAC", description = "Its Ethernet address.")
          @Nullable String mac,
      @Option(
              names = "--address",
              required = true,
              split = ",",
              paramLabel = "ADDRESS",
              description = "An address or prefix. It can be repeated.")
          List<String> addresses,
      @Option(
              names = "--group",
              split = ",",
              paramLabel = "GROUP",
              description = "A group that it is in. It can be repeated.")
          @Nullable List<String> groups,
      @Mixin CommitOptions options) {
    Keys keys =
        new Keys()
            .with("switch", switchId)
            .with("port", port)
            .with("interface", interfaceId)
            .with("peer", peer)
            .with("vlan", vlan)
            .with("mac", mac)
            .with("address", addresses.size() == 1 ? addresses.getFirst() : addresses)
            .with("groups", groups);
    commitSetting(item, keys.given, options);
  }
}
