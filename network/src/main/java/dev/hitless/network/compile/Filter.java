package dev.hitless.network.compile;

import static dev.hitless.policy.Match.ANY;

import dev.hitless.network.source.Effort;
import dev.hitless.network.source.Network.Clause;
import dev.hitless.network.source.Service;
import dev.hitless.policy.Match;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What passes from one endpoint to another, with the clauses' order worked out: the most specific
 * verdict wins. A priority then depends only on what a rule matches and not on its place in the
 * file, so that inserting a clause renumbers nothing.
 *
 * @param verdicts least specific first, each an exception to those before it or to denying all
 */
record Filter(List<Verdict> verdicts) {
  static final int SPECIFICITIES = 10;

  private static final int STEPS_PER_KIND = 100;

  /**
   * @param opening whether it is only about the segments that open a TCP connection
   */
  record Verdict(Service service, boolean opening, boolean allow) {
    int specificity() {
      return 2 * specificityOf(service) + (opening ? 1 : 0);
    }
  }

  static Filter of(List<Clause> clauses, Effort effort) {
    var verdicts = new ArrayList<Verdict>();
    for (Service kind : kindsOfTraffic(clauses, effort)) {
      effort.spend((long) STEPS_PER_KIND + clauses.size() + verdicts.size());
      List<Clause> covering = clauses.stream().filter(each -> each.service().covers(kind)).toList();
      boolean portDenied = covering.stream().anyMatch(Clause::deniesPort);
      addIfNeeded(verdicts, new Verdict(kind, false, decide(covering, portDenied)));
      if (kind.protocol() == Match.TCP) {
        addIfNeeded(verdicts, new Verdict(kind, true, decide(covering, true)));
      }
    }
    var filter = new Filter(verdicts);
    return filter.written().isEmpty() ? new Filter(List.of()) : filter;
  }

  /** Without the verdict on "fragmentation needed", which only serves the others. */
  private Set<Verdict> written() {
    return verdicts.stream()
        .filter(verdict -> !verdict.service().equals(Service.FRAGMENTATION_NEEDED))
        .collect(Collectors.toSet());
  }

  private static void addIfNeeded(List<Verdict> verdicts, Verdict wanted) {
    if (wanted.allow() != allows(verdicts, wanted.service(), wanted.opening())) {
      verdicts.add(wanted);
    }
  }

  /**
   * The first clause decides. But a sender chooses its source port, so no reply opens a port that
   * is denied by number, or a connection.
   */
  private static boolean decide(List<Clause> covering, boolean isNoReply) {
    return covering.stream()
        .filter(each -> !(isNoReply && each.allowsReplies()))
        .findFirst()
        .map(Clause::allow)
        .orElse(false);
  }

  boolean allowsAnything() {
    return !verdicts.isEmpty();
  }

  boolean isSameAs(Filter other) {
    return written().equals(other.written());
  }

  boolean decidesEverything() {
    return allowsAnything() && verdicts.getFirst().service().equals(Service.ALL);
  }

  /**
   * The protocols that are denied but for some ports. Their later fragments have no ports, and need
   * a rule of their own. The first fragment then decides, since no datagram is complete without it.
   */
  List<Integer> protocolsAllowedOnlyByPort() {
    return verdicts.stream()
        .filter(Verdict::allow)
        .map(verdict -> verdict.service().protocol())
        .filter(protocol -> protocol != Match.ICMP)
        .distinct()
        .filter(protocol -> !allows(verdicts, new Service(protocol, ANY, ANY), false))
        .toList();
  }

  private static boolean allows(List<Verdict> verdicts, Service kind, boolean opening) {
    return verdicts.reversed().stream()
        .filter(verdict -> verdict.service().covers(kind) && (opening || !verdict.opening()))
        .findFirst()
        .map(Verdict::allow)
        .orElse(false);
  }

  /** Every kind that the clauses can tell apart, least specific first. */
  private static List<Service> kindsOfTraffic(List<Clause> clauses, Effort effort) {
    Set<Service> named = new LinkedHashSet<>(clauses.stream().map(Clause::service).toList());
    var kinds = new LinkedHashSet<>(named);
    kinds.add(new Service(Match.TCP, ANY, ANY));
    for (Service from : named) {
      effort.spend(named.size());
      effort.foresee((long) kinds.size() * clauses.size());
      for (Service to : named) {
        if (from.protocol() == to.protocol() && from.srcPort() != ANY && to.dstPort() != ANY) {
          effort.spend(STEPS_PER_KIND);
          kinds.add(new Service(from.protocol(), from.srcPort(), to.dstPort()));
        }
      }
    }
    return kinds.stream().sorted(Comparator.comparingInt(Filter::specificityOf)).toList();
  }

  /** Two different services that are equally specific have no packet in common. */
  private static int specificityOf(Service service) {
    return (service.protocol() == ANY ? 0 : 1)
        + (service.srcPort() == ANY ? 0 : 1)
        + (service.dstPort() == ANY ? 0 : 2);
  }
}
