package dev.hitless.network.compile;

import static dev.hitless.network.compile.Priorities.DENY_THE_REST;
import static dev.hitless.network.compile.Priorities.FILTER;
import static dev.hitless.network.compile.Priorities.FORGED_SOURCE;
import static dev.hitless.policy.Match.ANY;
import static java.util.Objects.requireNonNull;

import dev.hitless.network.compile.Filter.Verdict;
import dev.hitless.network.source.Effort;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.Network.Clause;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.network.source.Service;
import dev.hitless.policy.Action;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Judges packets where they enter, with rules for each pair of endpoints. It takes only what format
 * level 5 knows, and gives the rules that earlier releases did.
 */
record PairRules(Network network, Forwarding forwarding, Entries policy, Effort effort) {
  static final int FEW_ENDPOINTS = 200;
  private static final int FEW_PAIRS = 500;

  /** Whether it is so small that stages would save little, and aren't worth rewriting its rules. */
  static boolean suit(Network network) {
    return network.needOfStages().isEmpty()
        && network.clauses().stream().noneMatch(Clause::tracked)
        && network.endpoints().size() <= FEW_ENDPOINTS
        && network.clauses().stream()
                .mapToLong(
                    each ->
                        (long) each.from().included().endpoints().size()
                            * each.to().included().endpoints().size())
                .sum()
            <= FEW_PAIRS;
  }

  void add() {
    network.endpoints().forEach(this::admit);
  }

  private void admit(Endpoint source) {

    policy.put(
        source.switchId(),
        new Rule(DENY_THE_REST, Forwarding.from(source.attachment().port()), Action.DROP));
    Map<Endpoint, Filter> filters = filtersFrom(source);
    if (!network.isLevel6()) {
      requireSameRightsOnItsPort(source, filters);
    }
    List<Prefix> open =
        filters.entrySet().stream()
            .filter(each -> each.getValue().allowsAnything())
            .map(each -> each.getKey().address())
            .toList();
    filters.forEach(
        (target, filter) -> {
          if (filter.allowsAnything()) {
            Action onward = forwarding.connect(source, target);
            filter.verdicts().forEach(verdict -> judge(source, target, verdict, onward));
            filter
                .protocolsAllowedOnlyByPort()
                .forEach(protocol -> passLaterFragments(source, target, protocol, onward));
          }
          // What is allowed to a gateway's wide prefix must not reach the endpoints inside it.
          if (!filter.decidesEverything() && liesInside(target.address(), open)) {
            judge(source, target, new Verdict(Service.ALL, false, false), Action.DROP);
          }
        });
    if (!open.isEmpty()) {
      dropForgedSources(source);
    }
  }

  private Map<Endpoint, Filter> filtersFrom(Endpoint source) {
    List<Clause> clauses =
        network.clauses().stream()
            .filter(each -> each.from().included().endpoints().contains(source.name()))
            .toList();
    effort.spend(network.clauses().size() + (long) clauses.size() * network.endpoints().size());
    var filters = new LinkedHashMap<Endpoint, Filter>();
    for (Endpoint target : network.endpoints()) {
      filters.put(
          target,
          Filter.of(
              clauses.stream()
                  .filter(
                      each ->
                          !target.equals(source)
                              && each.to().included().endpoints().contains(target.name()))
                  .toList(),
              effort));
    }
    return filters;
  }

  /**
   * Where attachments have no addresses, a host can send under any address of its tenant on its
   * port.
   */
  private void requireSameRightsOnItsPort(Endpoint source, Map<Endpoint, Filter> filters) {
    for (Endpoint other : network.endpoints().subList(0, network.endpoints().indexOf(source))) {
      if (other.switchId().equals(source.switchId())
          && other.attachment().port() == source.attachment().port()
          && other.attachment().vlan() != source.attachment().vlan()) {
        filtersFrom(other)
            .forEach(
                (target, theirs) -> {
                  if (!target.equals(source)
                      && !target.equals(other)
                      && !theirs.isSameAs(requireNonNull(filters.get(target)))) {
                    throw source
                        .line()
                        .error(
                            "%s shares its port with %s (line %d), so each could send under the other's address, and they may not send the same to %s. Move one to another port",
                            source.name(), other.name(), other.line().number(), target.name());
                  }
                });
      }
    }
  }

  /** A gateway's wide prefix doesn't include the endpoints inside it, which are on other ports. */
  private void dropForgedSources(Endpoint source) {
    for (Endpoint inner : network.endpoints()) {
      boolean isBeside =
          inner.switchId().equals(source.switchId())
              && inner.attachment().port() == source.attachment().port();
      if (!isBeside && liesInside(inner.address(), List.of(source.address()))) {
        var match =
            new Match(source.attachment().port(), inner.address(), Prefix.ANY, ANY, ANY, ANY, ANY);
        policy.put(source.switchId(), new Rule(FORGED_SOURCE, match, Action.DROP));
      }
    }
  }

  private static boolean liesInside(Prefix inner, List<Prefix> outer) {
    return outer.stream()
        .anyMatch(each -> each.length() < inner.length() && each.contains(inner.address()));
  }

  private void judge(Endpoint source, Endpoint target, Verdict verdict, Action onward) {
    Service service = verdict.service();
    boolean isIcmp = service.protocol() == Match.ICMP;
    var match =
        new Match(
            source.attachment().port(),
            source.address(),
            target.address(),
            service.protocol(),
            isIcmp ? ANY : service.srcPort(),
            isIcmp ? ANY : service.dstPort(),
            ANY,
            ANY,
            verdict.opening());
    if (isIcmp && service.srcPort() != ANY) {
      match =
          match.and(
              List.of(
                  Condition.of(MatchField.ICMP_TYPE, service.srcPort()),
                  Condition.of(MatchField.ICMP_CODE, service.dstPort())));
    }
    policy.put(
        source.switchId(),
        new Rule(
            filterPriority(target, verdict.specificity()),
            match,
            verdict.allow() ? onward : Action.DROP));
  }

  /** It ranks with the rules that name both ports, none of which a later fragment can match. */
  private void passLaterFragments(Endpoint source, Endpoint target, int protocol, Action onward) {
    var match =
        new Match(
            source.attachment().port(),
            source.address(),
            target.address(),
            protocol,
            ANY,
            ANY,
            ANY,
            Match.LATER);
    policy.put(
        source.switchId(),
        new Rule(filterPriority(target, Filter.SPECIFICITIES - 1), match, onward));
  }

  private static int filterPriority(Endpoint target, int specificity) {
    return FILTER + target.address().length() * Filter.SPECIFICITIES + specificity;
  }
}
