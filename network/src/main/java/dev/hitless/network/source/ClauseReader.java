package dev.hitless.network.source;

import static dev.hitless.policy.Match.ANY;

import dev.hitless.network.source.Network.Clause;
import dev.hitless.policy.Match;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Reads one allow or deny of a network file into a clause for each port and direction. */
final class ClauseReader {
  static final String EVERY_ENDPOINT = "any";

  private final List<String> endpoints;
  private final List<String> warnings = new ArrayList<>();

  ClauseReader(List<String> endpoints) {
    this.endpoints = endpoints;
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
    rule.withKeys("from", "to", "protocol", "ports", "replies");
    boolean allow = rule.name().equals("allow");
    Set<String> from = select(rule.require("from", EVERY_ENDPOINT));
    Set<String> to = select(rule.require("to", EVERY_ENDPOINT));
    List<Service> services = services(rule);
    boolean replies =
        rule.find("replies")
            .filter(value -> hasReplies(value, allow, services.getFirst().protocol()))
            .isPresent();
    item.effort().spend((long) Effort.PER_ITEM * (services.size() + from.size() + to.size()));
    var clauses = new ArrayList<Clause>();
    for (Service service : services) {
      clauses.add(new Clause(allow, from, to, service, false));
      if (replies) {
        clauses.add(new Clause(allow, to, from, service.replies(), true));
      }
    }
    if (allow && replies) {
      // A large packet may be a request or a reply, so a router on either side may have to say so.
      clauses.add(new Clause(true, to, from, Service.FRAGMENTATION_NEEDED, true));
      clauses.add(new Clause(true, from, to, Service.FRAGMENTATION_NEEDED, true));
    }
    return clauses;
  }

  /** Rules keep no state, and only TCP's flags tell a reply from a request. */
  private boolean hasReplies(YamlValue value, boolean allow, int protocol) {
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
        } else if (allow && protocol != Match.TCP) {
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

  List<String> warnings() {
    return List.copyOf(warnings);
  }

  private Set<String> select(YamlValue list) {
    var selected = new HashSet<String>();
    for (YamlValue item : atLeastOne(list)) {
      String pattern = item.text().equals(EVERY_ENDPOINT) ? "*" : item.text();
      item.effort().spend(endpoints.size());
      List<String> matching = endpoints.stream().filter(name -> matches(pattern, name)).toList();
      if (matching.isEmpty()) {
        throw item.line()
            .error(
                "there is no endpoint %s. %s",
                item.text(),
                Spelling.didYouMean(pattern, endpoints).orElse("Add it under endpoints"));
      }
      selected.addAll(matching);
    }
    return selected;
  }

  private static boolean matches(String pattern, String name) {
    return pattern.endsWith("*")
        ? name.startsWith(pattern.substring(0, pattern.length() - 1))
        : name.equals(pattern);
  }

  private static List<Service> services(YamlValue rule) {
    int protocol = rule.find("protocol").map(ClauseReader::protocol).orElse(ANY);
    Optional<YamlValue> ports = rule.find("ports");
    if (ports.isEmpty()) {
      return List.of(new Service(protocol, ANY, ANY));
    }
    if (protocol != Match.TCP && protocol != Match.UDP) {
      throw ports.get().line().error("ports need a protocol. Add \"protocol: tcp\" or udp");
    }
    return atLeastOne(ports.get()).stream()
        .map(port -> new Service(protocol, ANY, port.number(0, 65_535)))
        .toList();
  }

  private static int protocol(YamlValue value) {
    return Service.protocolNamed(value.text())
        .orElseThrow(
            () ->
                value.line().error("protocol is %s. Use tcp, udp, icmp or 0 to 255", value.text()));
  }

  // An empty list could as well mean "all" as "none", and a wrong guess would open the network.
  private static List<YamlValue> atLeastOne(YamlValue list) {
    if (list.items().isEmpty()) {
      throw list.line().error("%s is empty. Give it a value, or remove the rule", list.name());
    }
    return list.items();
  }
}
