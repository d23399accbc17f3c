package dev.hitless.network.apply;

import dev.hitless.network.source.Service;
import dev.hitless.policy.Condition;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A rule that drops, above all that a file compiles to, where its author put it. */
record Block(SwitchId on, Rule rule) {
  Match match() {
    return rule.match();
  }

  boolean namesAnAddress() {
    return match().ipSrc().length() + match().ipDst().length() > 0;
  }

  /** Itself, and what it stands for in IPv6. */
  Stream<Block> inBothVersions() {
    return Stream.concat(Stream.of(this), inIpv6());
  }

  /** As in a file's rules, ICMP means the same messages of ICMPv6. */
  Stream<Block> inIpv6() {
    Match match = match();
    if (namesAnAddress() || match.version() == IpVersion.V6) {
      return Stream.empty();
    } else if (match.ipProto() != Match.ICMP) {
      return Stream.of(matching(match.in(IpVersion.V6)));
    }
    var icmp =
        new Service(Match.ICMP, valueOf(MatchField.ICMP_TYPE), valueOf(MatchField.ICMP_CODE));
    return icmp.in(IpVersion.V6).stream().map(this::forIcmpv6);
  }

  private int valueOf(MatchField field) {
    return match().wide().stream()
        .filter(each -> each.field() == field)
        .mapToInt(each -> (int) each.first())
        .findFirst()
        .orElse(Match.ANY);
  }

  private Block forIcmpv6(Service service) {
    var conditions = new ArrayList<>(service.conditions());
    var replaced = List.of(MatchField.IP_PROTO, MatchField.ICMP_TYPE, MatchField.ICMP_CODE);
    match().conditions().stream()
        .filter(each -> !replaced.contains(each.field()))
        .forEach(conditions::add);
    conditions.add(Condition.of(MatchField.IP_VERSION, IpVersion.V6.number()));
    return matching(Match.of(conditions));
  }

  private Block matching(Match match) {
    return new Block(on, new Rule(rule.priority(), match, rule.action()));
  }

  Block movedTo(SwitchId edge, int port) {
    return new Block(edge, rule)
        .matching(onEveryPort(match()).and(List.of(Condition.of(MatchField.IN_PORT, port))));
  }

  static Match onEveryPort(Match match) {
    List<Condition> conditions = match.conditions();
    conditions.removeIf(each -> each.field() == MatchField.IN_PORT);
    return Match.of(conditions);
  }

  @Override
  public String toString() {
    return rule + " on " + on;
  }
}
