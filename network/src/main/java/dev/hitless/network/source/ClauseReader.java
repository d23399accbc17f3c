package dev.hitless.network.source;

import static dev.hitless.policy.Match.ANY;

import dev.hitless.network.source.Network.Clause;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.policy.Match;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads one allow or deny of a network file into a clause for each port and direction. */
final class ClauseReader {
  private final SelectionReader selections;
  private final List<String> warnings = new ArrayList<>();
  private Optional<SourceLocation> firstOfLevel6 = Optional.empty();

  ClauseReader(YamlValue file) {
    selections = new SelectionReader(file, this::onNeedOfLevel6);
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
            .withKeys("allow", "deny")
            .entries();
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
    boolean replies =
        rule.find("replies").filter(value -> hasReplies(value, allow, first)).isPresent();
    item.effort().spend((long) Effort.PER_ITEM * services.size());
    SourceLocation line = item.line();
    var clauses = new ArrayList<Clause>();
    for (Service service : services) {
      clauses.add(new Clause(allow, from, to, service, false, line));
      if (replies) {
        service
            .replies()
            .ifPresent(back -> clauses.add(new Clause(allow, to, from, back, true, line)));
      }
    }
    if (allow && replies) {
      // A large packet may be a request or a reply, so a router on either side may have to say so.
      clauses.add(new Clause(true, to, from, Service.FRAGMENTATION_NEEDED, true, line));
      clauses.add(new Clause(true, from, to, Service.FRAGMENTATION_NEEDED, true, line));
    }
    return clauses;
  }

  /** Rules keep no state, and only TCP's flags tell a reply from a request. */
  private boolean hasReplies(YamlValue value, boolean allow, Service service) {
    int protocol = service.protocol();
    switch (value.keyword()) {
      case "false", "no" -> {
        return false;
      }
      case "true", "yes" -> {
        if (allow && (protocol == ANY || protocol == Match.UDP)) {
          throw value
              .line()
              .error(
                  "replies over UDP can't be told from requests, so this would let the other side send to every UDP port, asked or not. %s \"replies: stateless\"",
                  protocol == ANY
                      ? "Add \"protocol: tcp\", or accept that with"
                      : "To accept that, write");
        } else if (allow && protocol == Match.SCTP && service.namesHeader()) {
          throw value
              .line()
              .error(
                  "replies over SCTP can't be told from requests, so this would let the other side send to every port. To accept that, write \"replies: stateless\"");
        } else if (allow && protocol != Match.TCP && !service.namesHeader()) {
          warnings.add(
              value.line()
                  + ": replies lets all of this protocol back in, asked for or not. To say that you mean it, write \"replies: stateless\"");
        }
        return true;
      }
      case "stateless" -> {
        return true;
      }
      default ->
          throw value
              .line()
              .error("replies is %s, and must be true, false or stateless", value.text());
    }
  }

  List<String> warnings(List<Endpoint> endpoints) {
    return Stream.concat(warnings.stream(), selections.warnings(endpoints).stream()).toList();
  }
}
