package dev.hitless.cli.change;

import dev.hitless.network.source.Section;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "rule",
    description = "Add, change or remove one named rule of a tenant's network file.",
    footer = {
      "  hitless rule set shop ssh allow --from office --to web --protocol tcp --ports 22",
      "  hitless rule set shop no-mail deny --from any --to any --protocol tcp --ports 25 --first",
      "  hitless rule remove shop ssh"
    })
public final class RuleCommand extends ItemCommand {
  public RuleCommand() {
    super(Section.RULES);
  }

  @Command(
      description = "Add a rule below all others, or replace the one with that name in its place.")
  void set(
      @Mixin Item item,
      @Parameters(index = "2", paramLabel = "allow|deny") String verb,
      @Option(
              names = "--from",
              required = true,
              split = ",",
              paramLabel = "WHO",
              description = "Endpoints, groups, patterns, prefixes or any.")
          List<String> from,
      @Option(
              names = "--to",
              required = true,
              split = ",",
              paramLabel = "WHO",
              description = "Likewise.")
          List<String> to,
      @Option(
              names = "--protocol",
              paramLabel = "PROTOCOL",
              description = "tcp, udp, sctp, icmp or a number. Default: any.")
          @Nullable String protocol,
      @Option(
              names = "--ports",
              split = ",",
              paramLabel = "PORTS",
              description = "Such as 22,30000-32767. Default: any.")
          @Nullable List<String> ports,
      @Option(
              names = "--icmp-types",
              split = ",",
              paramLabel = "TYPES",
              description = "Such as echo-request,3/4. Default: any.")
          @Nullable List<String> icmpTypes,
      @Option(
              names = "--replies",
              paramLabel = "HOW",
              description = "true, false or stateless. Default: as the file's other rules.")
          @Nullable String replies,
      @Option(names = "--first", description = "Put it above all other rules.") boolean first,
      @Option(
              names = "--before",
              paramLabel = "RULE",
              description = "Put it above the rule with that name.")
          @Nullable String before,
      @Mixin CommitOptions options) {
    Keys rule =
        new Keys()
            .with("from", from)
            .with("to", to)
            .with("protocol", protocol)
            .with("ports", ports)
            .with("icmpTypes", icmpTypes)
            .with("replies", replies);
    commitSetting(
        item,
        new Keys()
            .with(verb, rule.given)
            .with("first", first ? true : null)
            .with("before", before)
            .given,
        options);
  }
}
