package dev.hitless.cli.guard;

import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.policy.Match;
import dev.hitless.protocol.GuardSpecs;
import dev.hitless.wire.api.MatchSpec;
import dev.hitless.wire.api.PortRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The options that say which packets a guard denies: each combination of their values. */
final class DeniedPackets {
  private static final Map<String, Integer> PROTOCOLS =
      Map.of(
          "icmp", Match.ICMP, "tcp", Match.TCP, "udp", Match.UDP, "icmpv6", 58, "sctp", Match.SCTP);
  private static final Pattern PORTS = Pattern.compile("(\\d{1,5})(?:-(\\d{1,5}))?");

  @Option(
      names = "--protocol",
      paramLabel = "NAME",
      split = ",",
      description = "tcp, udp, sctp, icmp, icmpv6 or a number.")
  private List<String> protocols = new ArrayList<>();

  @Option(
      names = "--ports",
      paramLabel = "PORT",
      split = ",",
      description = "Destination ports, or ranges such as 137-139.")
  private List<String> ports = new ArrayList<>();

  @Option(names = "--from", paramLabel = "PREFIX", split = ",", description = "Source addresses.")
  private List<String> sources = new ArrayList<>();

  @Option(
      names = "--to",
      paramLabel = "PREFIX",
      split = ",",
      description = "Destination addresses.")
  private List<String> destinations = new ArrayList<>();

  @Option(names = "--everything", description = "In place of those: all packets of the --tenants.")
  private boolean everything;

  List<MatchSpec> matches() {
    if (everything != Stream.of(protocols, ports, sources, destinations).allMatch(List::isEmpty)) {
      throw mistake("give either --everything, or some of --protocol, --ports, --from and --to");
    } else if (!ports.isEmpty() && protocols.isEmpty()) {
      throw mistake("--ports needs a --protocol, such as tcp,udp");
    }
    List<MatchSpec> matches = List.of(MatchSpec.getDefaultInstance());
    matches = times(matches, protocols, (match, name) -> match.setIpProto(protocol(name)));
    matches = times(matches, ports, DeniedPackets::setPorts);
    matches = times(matches, sources, MatchSpec.Builder::setIpSrc);
    return times(matches, destinations, MatchSpec.Builder::setIpDst);
  }

  private static List<MatchSpec> times(
      List<MatchSpec> matches,
      List<String> values,
      BiFunction<MatchSpec.Builder, String, MatchSpec.Builder> setter) {
    if ((long) matches.size() * values.size() > GuardSpecs.MAX_ENTRIES) {
      throw mistake(
          "those values make more than %d combinations".formatted(GuardSpecs.MAX_ENTRIES));
    }
    return values.isEmpty()
        ? matches
        : matches.stream()
            .flatMap(
                match ->
                    values.stream()
                        .map(value -> setter.apply(match.toBuilder(), value.strip()).build()))
            .toList();
  }

  private static int protocol(String name) {
    Integer number =
        name.matches("\\d{1,3}")
            ? Integer.valueOf(name)
            : PROTOCOLS.get(name.toLowerCase(Locale.ROOT));
    if (number == null) {
      throw mistake(
          "--protocol %s is not tcp, udp, sctp, icmp, icmpv6 or a number".formatted(name));
    }
    return number;
  }

  private static MatchSpec.Builder setPorts(MatchSpec.Builder match, String text) {
    Matcher range = PORTS.matcher(text);
    if (!range.matches()) {
      throw mistake("--ports %s is not a port, or a range such as 137-139".formatted(text));
    }
    int first = Integer.parseInt(range.group(1));
    return range.group(2) == null
        ? match.setDstPort(first)
        : match.setDstPortRange(
            PortRange.newBuilder().setFirst(first).setLast(Integer.parseInt(range.group(2))));
  }

  private static CommandFailure mistake(String message) {
    return new CommandFailure(Exit.USAGE, "error: " + message);
  }
}
