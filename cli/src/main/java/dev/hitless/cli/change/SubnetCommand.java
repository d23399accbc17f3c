package dev.hitless.cli.change;

import dev.hitless.network.source.Section;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "subnet",
    description = "Add, change or remove one subnet of a tenant's network file.",
    footer = {
      "  hitless subnet set shop main --prefix 10.0.0.0/16 --gateway 10.0.0.1 --dhcp",
      "  hitless subnet remove shop main"
    })
public final class SubnetCommand extends ItemCommand {
  public SubnetCommand() {
    super(Section.SUBNETS);
  }

  @Command(description = "Add a subnet, or replace the one with that name.")
  void set(
      @Mixin Item item,
      @Option(
              names = "--prefix",
              required = true,
              paramLabel = "PREFIX",
              description = "Its addresses.")
          String prefix,
      @Option(
              names = "--gateway",
              paramLabel = "ADDRESS",
              description = "Its hosts' default route.")
          @Nullable String gateway,
      @Option(names = "--dhcp", description = "Give its hosts leases.") boolean dhcp,
      @Option(
              names = "--dns",
              split = ",",
              paramLabel = "ADDRESS",
              description = "A DNS server for the leases. It implies --dhcp.")
          @Nullable List<String> dns,
      @Option(
              names = "--mtu",
              paramLabel = "BYTES",
              description = "The MTU for the leases. It implies --dhcp.")
          @Nullable Integer mtu,
      @Mixin CommitOptions options) {
    Map<String, Object> lease = new Keys().with("dns", dns).with("mtu", mtu).given;
    Keys keys =
        new Keys()
            .with("prefix", prefix)
            .with("gateway", gateway)
            .with("dhcp", lease.isEmpty() ? dhcp : lease);
    commitSetting(item, keys.given, options);
  }
}
