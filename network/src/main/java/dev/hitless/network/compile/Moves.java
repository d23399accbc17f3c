package dev.hitless.network.compile;

import dev.hitless.network.source.Network;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Entry;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/**
 * While a machine has two places, the first gets its packets and passes copies on to the second. So
 * it may change over at any moment, and the second switch already knows its connections.
 */
final class Moves {
  private static final List<Condition> COPIES =
      List.of(Condition.of(MatchField.STAGE, Action.Output.COPY_STAGE));

  private Moves() {}

  /** The whole policy that was compiled for the first places, with the copies. */
  static Change addTo(Change compiled, Network network, PlacedNetwork placement) {
    var firstPlaces = new HashMap<Prefix, Endpoint>();
    var leaving = new TreeMap<SwitchId, Set<Action>>();
    var added = new Change.Builder();
    List<IpVersion> versions = network.versions();
    for (Endpoint each : network.endpoints()) {
      if (firstPlaces.putIfAbsent(each.address(), each) instanceof Endpoint first) {
        leaving.computeIfAbsent(first.switchId(), _ -> new HashSet<>()).add(deliveryTo(first));
        passOn(first, each, placement, added);
        for (IpVersion version : versions) {
          added.put(first.switchId(), droppingCopies(version));
        }
      }
    }
    if (leaving.isEmpty()) {
      return compiled;
    }
    compiled
        .edits()
        .forEach(
            (on, edit) -> {
              Set<Action> deliveries = leaving.getOrDefault(on, Set.of());
              for (Entry entry : edit.put()) {
                added.put(
                    on,
                    entry instanceof Rule rule && deliveries.contains(rule.action())
                        ? copying(rule)
                        : entry);
              }
            });
    return added.build(true);
  }

  /**
   * Those rules, where a place that has ceased to pass copies on still makes them, and drops them.
   */
  static List<Rule> keepingCopies(Slice present, List<Rule> rules) {
    var kept = new LinkedHashSet<Rule>();
    for (Rule rule : rules) {
      boolean delivers = rule.action() instanceof Action.Output to && to.delivers();
      if (delivers && !present.contains(rule) && present.contains(copying(rule))) {
        kept.add(copying(rule));
        kept.add(droppingCopies(rule.match().version()));
      } else {
        kept.add(rule);
      }
    }
    return List.copyOf(kept);
  }

  private static Rule droppingCopies(IpVersion version) {
    return new Rule(Priorities.COPIES - 1, Match.of(COPIES).in(version), Action.DROP);
  }

  private static Rule copying(Rule rule) {
    var to = (Action.Output) rule.action();
    Match match =
        rule.match().stage() == Match.ANY
            ? rule.match().and(List.of(Condition.of(MatchField.STAGE, 0)))
            : rule.match();
    return new Rule(
        rule.priority(), match, new Action.Output(to.port(), to.vlan(), to.setDscp(), true));
  }

  /**
   * The underlay brings the second place nothing but copies for that address. On explicit paths,
   * copies only get further from the first place and other packets nearer, so ports tell them
   * apart.
   */
  private static void passOn(
      Endpoint first, Endpoint second, PlacedNetwork placement, Change.Builder policy) {
    SwitchId on = first.switchId();
    if (placement.waypoint().isPresent() && !on.equals(second.switchId())) {
      throw second
          .line()
          .error(
              "%s can't have places on two switches while all traffic must go through a third. Give it one place",
              first.name());
    }
    PlacedNetwork.requireConnected(placement.routes(), second, on);

    var bound = List.of(Condition.of(MatchField.IP_DST, first.address()));
    Match arriving = Match.of(COPIES);
    int priority = Priorities.COPIES;
    int onTheWay =
        first.address().isIpv6() ? Priorities.TO_SECOND_PLACE_IN_IPV6 : Priorities.TO_SECOND_PLACE;
    if (placement.usesUnderlay() && !on.equals(second.switchId())) {
      var onward = new Action.Towards(second.switchId(), Action.Output.KEEP_DSCP);
      policy.put(on, new Rule(priority, arriving.and(bound), onward));
      policy.put(second.switchId(), new Rule(onTheWay, Match.of(bound), deliveryTo(second)));
      return;
    }
    for (Routes.Hop hop : placement.routes().path(on, second.switchId())) {
      var onward =
          new Action.Output(hop.out().number(), Action.Output.NO_VLAN, Action.Output.KEEP_DSCP);
      policy.put(on, new Rule(priority, arriving.and(bound), onward));
      on = hop.in().switchId();
      arriving = Forwarding.from(hop.in().number());
      priority = onTheWay;
    }
    policy.put(on, new Rule(priority, arriving.and(bound), deliveryTo(second)));
  }

  private static Action deliveryTo(Endpoint endpoint) {
    return new Action.Output(
        endpoint.attachment().port(), endpoint.attachment().vlan(), Action.Output.KEEP_DSCP);
  }
}
