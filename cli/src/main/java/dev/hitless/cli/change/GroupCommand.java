package dev.hitless.cli.change;

import dev.hitless.network.source.Section;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "group",
    description = "Add, change or remove one group of a tenant's network file.",
    footer = {
      "  hitless group set shop office --member 198.51.100.0/24 --member 'vpn-*'",
      "  hitless group remove shop office"
    })
public final class GroupCommand extends ItemCommand {
  public GroupCommand() {
    super(Section.GROUPS);
  }

  @Command(description = "List a group with these members. Endpoints that name it are in it too.")
  void set(
      @Mixin Item item,
      @Option(
              names = "--member",
              split = ",",
              paramLabel = "MEMBER",
              description = "An endpoint, a pattern or a prefix. It can be repeated.")
          @Nullable List<String> members,
      @Mixin CommitOptions options) {
    commitSetting(item, members == null ? List.of() : members, options);
  }
}
