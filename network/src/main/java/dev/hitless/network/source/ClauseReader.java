package dev.hitless.network.source;

import static dev.hitless.policy.Match.ANY;

import dev.hitless.network.source.Network.Clause;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.policy.Match;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Reads one allow or deny of a network file into a clause for each port and direction. */
final class ClauseReader {
  private enum Replies {
    NONE,
    TRACKED,
    STATELESS
  }

  /** A file that has one of these is not in the form of the first releases. */
  static final Set<String> KEYS_THAT_TRACK = Set.of("subnets", "addresses", "groups");

  private final Map<String, SourceLocation> names = new HashMap<>();
  private final SelectionReader selections;
  private final Replies byDefault;
  private Optional<SourceLocation> firstOfLevel6 = Optional.empty();

  ClauseReader(YamlValue file, List<Network.Endpoint> endpoints) {
    selections = new SelectionReader(file, endpoints, this::onNeedOfLevel6);
    byDefault =
        file.find(NetworkText.REPLIES).map(ClauseReader::replies).orElseGet(() -> defaultOf(file));
  }

  private void onNeedOfLevel6(YamlValue value) {
    firstOfLevel6 = firstOfLevel6.or(() -> Optional.of(value.line()));
  }

  Optional<SourceLocation> firstOfLevel6() {
    return firstOfLevel6;
  }

  List<Clause> read(YamlValue item) {
    var verbs =
        new YamlValue("a rule", item.line(), item.node(), item.effort())
            .withKeys("allow", "deny", "name")
            .entries();
    if (verbs.remove("name") instanceof YamlValue name
        && names.putIfAbsent(name.text(), name.line()) instanceof SourceLocation first) {
      throw name.line()
          .error("the rule on line %d is called %s too. Rename one", first.number(), name.text());
    }
    if (verbs.size() != 1) {
      throw item.line().error("a rule is one allow or one deny. Start each with its own \"- \"");
    }
    YamlValue rule = verbs.values().iterator().next();
    rule.withKeys("from", "to", "protocol", "ports", "icmpTypes", "replies");
    boolean allow = rule.name().equals("allow");
    Selection from = selections.read(rule.require("from", SelectionReader.ANY));
    Selection to = selections.read(rule.require("to", SelectionReader.ANY));
    List<Service> services = ServiceReader.read(rule);
    Service first = services.getFirst();
    if (services.stream().anyMatch(each -> each.morePorts() > 0)
        || (first.namesHeader()
            && first.protocol() != Match.TCP
            && first.protocol() != Match.UDP)) {
      onNeedOfLevel6(rule);
    }
    Replies replies =
        rule.find("replies").map(ClauseReader::replies).orElse(allow ? byDefault : Replies.NONE);
    boolean tracked = allow && replies == Replies.TRACKED;
    // Without state, only TCP's flags keep a reply from reaching every port.
    if (tracked && (first.protocol() == ANY || first.protocol() == Match.UDP)) {
      onNeedOfLevel6(rule);
    }
    item.effort().spend(Effort.PER_ENTRY * services.size() * (replies == Replies.NONE ? 1 : 2));
    return services.stream()
        .map(service -> new Clause(allow, from, to, service, false, tracked, item.line()))
        .flatMap(
            each ->
                tracked || replies == Replies.NONE ? Stream.of(each) : each.withStatelessReplies())
        .distinct()
        .toList();
  }

  private static Replies replies(YamlValue value) {
    return switch (value.keyword()) {
      case "false", "no" -> Replies.NONE;
      case "true", "yes" -> Replies.TRACKED;
      case "stateless" -> Replies.STATELESS;
      default ->
          throw value
              .line()
              .error("replies is %s, and must be true, false or stateless", value.text());
    };
  }

  /** A file in the form of earlier releases keeps its rules that go one way. */
  private static Replies defaultOf(YamlValue file) {
    boolean hasLaterKeys =
        Stream.concat(Stream.of(file), file.require("endpoints", "{}").entries().values().stream())
            .flatMap(each -> each.entries().keySet().stream())
            .anyMatch(KEYS_THAT_TRACK::contains);
    return hasLaterKeys ? Replies.TRACKED : Replies.NONE;
  }

  List<String> warnings(List<Endpoint> endpoints) {
    return selections.warnings(endpoints);
  }
}
