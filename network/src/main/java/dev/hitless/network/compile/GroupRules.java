package dev.hitless.network.compile;

import static dev.hitless.policy.Action.NextStage.KEEP;
import static dev.hitless.policy.Match.ANY;

import dev.hitless.network.compile.StagePlan.Kind;
import dev.hitless.network.compile.StagePlan.Outcome;
import dev.hitless.network.compile.StagePlan.Part;
import dev.hitless.network.compile.StagePlan.Step;
import dev.hitless.network.source.Effort;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.Network.Clause;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.network.source.Service;
import dev.hitless.policy.Action;
import dev.hitless.policy.Action.NextStage;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Groups;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Judges packets where they enter, in stages, with rules for each member of a group and for each
 * clause, but none for each pair. A switch gets only what its own endpoints' packets can meet.
 */
final class GroupRules {
  static final int STEPS_TO_KEEP = 100;

  private final Regions regions;
  private final ConnectionEnds ends;
  private final boolean isLevel11;
  private final boolean isLevel14;
  private final TurningRules turning;
  private final Entries policy;

  /** Empty below format level 10. */
  private final Optional<ErrorRules> errorRules;

  private final Effort effort;
  private final List<Endpoint> senders;
  private final Map<Integer, List<Endpoint>> byPort;

  /** With only the steps that its senders can meet, and none empty. */
  private final List<Part> parts = new ArrayList<>();

  /** Those of its rules from which the {@link ForgedErrors} follow. */
  private final List<Rule> sourcesAndErrors = new ArrayList<>();

  /** The values of REPLY for which some side has too many prefixes for its errors' rules. */
  private final Set<Integer> groupedByEnds = new HashSet<>();

  private GroupRules(StagePlan plan, List<Endpoint> senders, Entries policy, Effort effort) {
    this.regions = plan.regions();
    this.policy = policy;
    this.effort = effort;
    this.senders = senders;
    byPort = senders.stream().collect(Collectors.groupingBy(each -> each.attachment().port()));
    BitSet own = heldBy(senders);
    for (Part part : plan.parts()) {
      effort.spend(part.steps().size() * (1L + own.length() / Long.SIZE / Byte.SIZE));
      List<Step> met =
          part.steps().stream()
              .filter(
                  step ->
                      regions.of(step.clause().from()).intersects(own)
                          && regions.anyEndpointHas(step.clause().to()))
              .toList();
      effort.spend((long) STEPS_TO_KEEP * met.size());
      if (!met.isEmpty()) {
        parts.add(new Part(part.number(), part.kind(), part.sources(), part.targets(), met));
      }
    }
    while (!parts.isEmpty() && allowedBy(List.of(parts.getLast())).isEmpty()) {
      parts.removeLast();
    }
    isLevel11 = plan.network.isLevel11();
    isLevel14 = plan.network.isLevel14();
    ends = new ConnectionEnds(regions, senders, own, effort);
    turning = new TurningRules(plan, parts, senders, policy);
    errorRules = plan.network.isLevel10() ? Optional.of(new ErrorRules(parts)) : Optional.empty();
  }

  static void add(
      Network network, StagePlan plan, Forwarding forwarding, Entries policy, Effort effort) {
    BitSet onBothSides = onBothSides(plan);
    var edges = new ArrayList<GroupRules>();
    for (List<Endpoint> senders :
        network.endpoints().stream()
            .collect(Collectors.groupingBy(Endpoint::switchId, TreeMap::new, Collectors.toList()))
            .values()) {
      edges.add(new GroupRules(plan, senders, policy, effort));
    }
    // A target that can share no entry takes one on each switch that reaches it.
    BitSet joinable = plan.regions().joinable();
    long targets = 0;
    long entries = 0;
    for (GroupRules edge : edges) {
      BitSet reached = edge.targets();
      targets += reached.cardinality();
      reached.andNot(joinable);
      entries += reached.cardinality();
    }
    effort.foresee(STEPS_TO_KEEP * targets, entries);
    edges.forEach(edge -> edge.addAll(forwarding, onBothSides));
  }

  /**
   * All that one edge holds.
   *
   * @param others stand, on this edge, for the senders of all other edges
   */
  static void addEdge(
      StagePlan plan,
      List<Endpoint> senders,
      List<Endpoint> others,
      Forwarding forwarding,
      Entries policy,
      Effort effort) {
    if (senders.isEmpty()) {
      return;
    }
    new GroupRules(plan, senders, policy, effort).addAll(forwarding, onBothSides(plan));
    new GroupRules(plan, others, policy, effort)
        .targets().stream()
            .mapToObj(plan.regions()::holderOf)
            .filter(target -> policy.wants(target.switchId()))
            .forEach(forwarding::deliver);
  }

  /** Only those entries of the senders' edge that depend on machines elsewhere. */
  static void addTargets(
      StagePlan plan,
      List<Endpoint> senders,
      Forwarding forwarding,
      Entries policy,
      Effort effort) {
    var edge = new GroupRules(plan, senders, policy, effort);
    for (int index = 0; index < edge.parts.size(); index++) {
      if (!edge.sharesGroups(index)) {
        edge.groupTargets(edge.parts.get(index));
      }
    }
    edge.sendOn(forwarding, new BitSet());
  }

  private static BitSet onBothSides(StagePlan plan) {
    Regions regions = plan.regions();
    var onBothSides = new BitSet();
    allowedBy(plan.parts()).stream()
        .map(clause -> List.of(clause.from(), clause.to()))
        .distinct()
        .forEach(
            sides -> {
              BitSet both = regions.holdersOf(regions.of(sides.getFirst()));
              both.and(regions.holdersOf(regions.of(sides.getLast())));
              onBothSides.or(both);
            });
    return onBothSides;
  }

  private void addAll(Forwarding forwarding, BitSet onBothSides) {
    byPort
        .keySet()
        .forEach(port -> put(Priorities.DENY_THE_REST, Forwarding.from(port), Action.DROP));
    for (int index = 0; index < parts.size(); index++) {
      addPart(index);
    }
    if (isLevel14 && ends.mayHaveRouters()) {
      ForgedErrors.against(List.copyOf(sourcesAndErrors), groupedByEnds).forEach(this::put);
    }
    turning.add();
    sendOn(forwarding, onBothSides);
  }

  private static List<Clause> allowedBy(List<Part> parts) {
    return parts.stream()
        .flatMap(part -> part.steps().stream())
        .map(Step::clause)
        .filter(Clause::allow)
        .toList();
  }

  /** Their prefixes, with the regions of other endpoints inside. */
  private BitSet within(List<Endpoint> endpoints) {
    var within = new BitSet();
    endpoints.forEach(
        each -> within.set(regions.of(each.address()), regions.endOf(each.address())));
    return within;
  }

  private BitSet heldBy(List<Endpoint> endpoints) {
    Set<Prefix> addresses = endpoints.stream().map(Endpoint::address).collect(Collectors.toSet());
    var held = new BitSet();
    within(endpoints).stream()
        .filter(region -> addresses.contains(regions.holderOf(region).address()))
        .forEach(held::set);
    return held;
  }

  private void addPart(int index) {
    Part part = parts.get(index);
    int clausesStage = clausesStageOf(part);
    if (!sharesGroups(index)) {
      boolean looksAtTargets = !targetGroupsOf(part).isEmpty();
      groupSources(part, firstStageOf(index), looksAtTargets ? clausesStage - 1 : clausesStage);
      groupTargets(part);
    }
    // Steps in a row with one outcome share a priority, and no two outcomes ever do.
    int priority = Priorities.CLAUSES;
    Step below = null;
    var priorities = new ArrayList<Integer>();
    for (Step step : part.steps().reversed()) {
      int rise = Math.floorMod(step.outcome().ordinal() - priority, Outcome.values().length);
      priority += below == null ? rise : step.endsLike(below) ? 0 : Math.max(1, rise);
      judge(part, step, priority);
      priorities.add(priority);
      below = step;
    }
    judgeErrors(part, priorities.reversed());
    if (part.kind() == Kind.STATELESS_REPLIES) {
      var opening =
          List.of(
              Condition.of(MatchField.IP_PROTO, Match.TCP),
              Condition.of(MatchField.OPENS_CONNECTION, 1));
      put(Priorities.NO_REPLY, at(clausesStage, Match.of(opening)), Action.DROP);
    }
    if (index + 1 < parts.size()) {
      put(Priorities.UNDECIDED, at(clausesStage, Match.ALL), onTo(index + 1));
    }
  }

  private boolean sharesGroups(int index) {
    return index > 0 && parts.get(index).sources() == parts.get(index - 1).sources();
  }

  private static int clausesStageOf(Part part) {
    return (part.number() + 1) * StagePlan.STAGES_PER_PART - 1;
  }

  private int firstStageOf(int index) {
    if (index == 0) {
      return 0;
    }
    Part part = parts.get(index);
    return sharesGroups(index) ? clausesStageOf(part) : part.number() * StagePlan.STAGES_PER_PART;
  }

  private Action onTo(int index) {
    return index < parts.size() ? new NextStage(firstStageOf(index), KEEP, KEEP) : Action.DROP;
  }

  private Action actionOf(Part part, Step step) {
    return switch (step.outcome()) {
      case ALLOW -> turning.after(part, step);
      case DROP -> Action.DROP;
      case NEXT_KIND ->
          onTo(
              (int) parts.stream().filter(each -> each.kind().compareTo(part.kind()) <= 0).count());
    };
  }

  /** A gateway's wide prefix doesn't include the endpoints inside it that are on other ports. */
  private void groupSources(Part part, int stage, int nextStage) {
    byPort.forEach(
        (port, endpoints) -> {
          var lookup = new Lookup(Lookup.Kind.SOURCE_GROUPS, regions.version(), stage, port);
          BitSet held = heldBy(endpoints);
          var table = new PrefixTable<Action>();
          within(endpoints).stream()
              .forEach(
                  region ->
                      table.put(
                          regions.prefix(region),
                          held.get(region)
                              ? new NextStage(nextStage, part.sources().of(region), KEEP)
                              : Action.DROP));
          table
              .joinHalves(_ -> true)
              .forEachNeeded(
                  action -> action,
                  Action.DROP,
                  (source, action) -> put(lookup.entry(source, action)));
        });
  }

  private Groups targetGroupsOf(Part part) {
    return parts.stream()
        .filter(each -> each.targets() == part.targets())
        .flatMap(each -> each.steps().stream())
        .map(step -> part.targets().maskOf(step.clause().to()))
        .reduce(Groups.NONE, Groups::or);
  }

  /** An entry sets all of an address's groups, so it stays as it is when this switch needs more. */
  private void groupTargets(Part part) {
    Groups needed = targetGroupsOf(part);
    if (needed.isEmpty()) {
      return;
    }
    int stage = clausesStageOf(part) - 1;
    var lookup = new Lookup(Lookup.Kind.TARGET_GROUPS, regions.version(), stage, ANY);
    effort.spend(regions.count());
    part.targets()
        .table()
        .forEachNeeded(
            needed::and,
            Action.DROP,
            (target, groups) -> put(lookup.entry(target, new NextStage(stage + 1, KEEP, groups))));
  }

  /**
   * Later fragments have no ports, and in IPv6 no protocol. The first decides, since no datagram is
   * complete without it.
   */
  private void judge(Part part, Step step, int priority) {
    Clause clause = step.clause();
    Action action = actionOf(part, step);
    Match sides = sidesOf(part, clause);
    if (clause.tracked() && errorRules.isEmpty()) {
      put(
          Priorities.RELATED,
          reporters(part, clause).and(List.of(Condition.of(MatchField.RELATED, 1))),
          clause.allow() ? turning.afterError(part, step) : action);
    }
    Service service = clause.service();
    if (part.kind() == Kind.TRACKED_REPLIES) {
      sides = sides.and(List.of(Condition.of(MatchField.REPLY, 1)));
      boolean hasOwnErrorRules = service.protocol() == ANY && endsOf(clause).isPresent();
      if (errorRules.isPresent() && (service.isIcmp() || (clause.allow() && hasOwnErrorRules))) {
        // An error is ICMP too, whatever its connection is.
        sides = sides.and(List.of(Condition.of(MatchField.RELATED, 0)));
      }
    }
    put(priority, sides.and(service.conditions()), action);
    boolean isIpv6 = regions.version() == IpVersion.V6;
    boolean missesLater = isIpv6 ? service.protocol() != ANY : service.namesHeader();
    if (clause.allow() && missesLater && !service.asksForSmallerPackets()) {
      var later =
          List.of(
              Condition.of(MatchField.IP_PROTO, isIpv6 ? Match.IPV6_FRAGMENT : service.protocol()),
              Condition.of(MatchField.LATER_FRAGMENT, Match.LATER));
      put(priority, sides.and(later), action);
    }
  }

  /**
   * They keep their steps' order. Where there is room they outrank all steps, so that no denial of
   * ICMP stops the errors of an allowed connection.
   */
  private void judgeErrors(Part part, List<Integer> priorities) {
    if (errorRules.isEmpty() || part.kind() == Kind.STATELESS_REPLIES) {
      return;
    }
    int half = (Priorities.RELATED - Priorities.CLAUSES) / 2;
    int rise = priorities.getFirst() < Priorities.CLAUSES + half ? half : 0;
    for (int index = 0; index < priorities.size(); index++) {
      Step step = part.steps().get(index);
      int priority = priorities.get(index) + rise;
      errorRules
          .get()
          .of(step)
          .ifPresent(
              errors ->
                  sidesOfErrors(part, step.clause())
                      .forEach(sides -> put(priority, sides.and(errors), actionOf(part, step))));
    }
  }

  private List<Match> sidesOfErrors(Part part, Clause clause) {
    Optional<List<Prefix>> prefixes = endsOf(clause);
    if (prefixes.isPresent()) {
      Match receivers = reporters(part, clause).in(regions.version());
      return prefixes.get().stream()
          .map(
              end ->
                  end.length() == 0
                      ? receivers
                      : receivers.and(List.of(Condition.of(MatchField.CONNECTION_END, end))))
          .toList();
    }
    if (isLevel14 && tellsErrorsByEnds(clause)) {
      groupedByEnds.add(part.kind() == Kind.TRACKED_REPLIES ? 1 : 0);
      return List.of(sidesOf(part, clause));
    }
    boolean hasAnySource = clause.allow() && (!isLevel11 || ends.mayHaveRouters());
    return List.of(hasAnySource ? reporters(part, clause) : sidesOf(part, clause));
  }

  /** Empty if the rules for the clause's errors name no addresses of connections. */
  private Optional<List<Prefix>> endsOf(Clause clause) {
    return tellsErrorsByEnds(clause) ? ends.of(clause.from()) : Optional.empty();
  }

  private boolean tellsErrorsByEnds(Clause clause) {
    return isLevel11 && ends.mayHaveRouters() && clause.from().namesPrefixes();
  }

  /** Behind a gateway, the router that reports an error need not be among the named addresses. */
  private Match reporters(Part part, Clause clause) {
    return !clause.from().namesPrefixes()
        ? sidesOf(part, clause)
        : at(
            clausesStageOf(part),
            Match.of(
                List.of(
                    part.targets()
                        .conditionFor(clause.to(), MatchField.DST_GROUP, MatchField.IP_DST))));
  }

  private Match sidesOf(Part part, Clause clause) {
    return at(clausesStageOf(part), part.sidesOf(clause, regions.version()));
  }

  /** The regions of the endpoints that its senders may reach. */
  private BitSet targets() {
    var reached = new BitSet();
    allowedBy(parts).stream()
        .map(Clause::to)
        .distinct()
        .forEach(side -> reached.or(regions.of(side)));
    return regions.holdersOf(reached);
  }

  private void sendOn(Forwarding forwarding, BitSet onBothSides) {

    BitSet targets = targets();
    var table = new PrefixTable<Action>();
    targets.stream()
        .mapToObj(regions::holderOf)
        .forEach(
            target -> {
              effort.spend(STEPS_TO_KEEP);
              table.put(target.address(), forwarding.connect(senders.getFirst(), target));
            });
    table
        .joinHalves(whole -> !regions.isAnEndpoints(whole))
        .forEach((target, action) -> put(Lookup.ofWaysOn(regions.version()).entry(target, action)));
    for (Endpoint each : senders) {
      int region = regions.of(each.address());
      if (onBothSides.get(region) && targets.get(region)) {
        dropItsOwn(each, forwarding.connect(each, each));
      }
    }
  }

  /**
   * No endpoint gets its own packets back, though it does get those of one inside it on its port.
   */
  private void dropItsOwn(Endpoint endpoint, Action delivery) {
    int port = endpoint.attachment().port();
    Prefix own = endpoint.address();
    put(allowedPriority(own) + 1, at(StagePlan.LAST_STAGE, between(port, own, own)), Action.DROP);
    for (Endpoint inner : byPort.getOrDefault(port, List.of())) {
      if (inner.address().length() > own.length() && inner.address().overlaps(own)) {
        put(
            allowedPriority(own) + 2,
            at(StagePlan.LAST_STAGE, between(port, inner.address(), own)),
            delivery);
      }
    }
  }

  static int allowedPriority(Prefix target) {
    return Priorities.ALLOWED + 3 * target.length();
  }

  static Match between(int port, Prefix source, Prefix target) {
    return new Match(port, source, target, ANY, ANY, ANY, ANY);
  }

  static Match at(int stage, Match match) {
    return match.and(List.of(Condition.of(MatchField.STAGE, stage)));
  }

  private void put(int priority, Match match, Action action) {
    put(new Rule(priority, match.in(regions.version()), action));
  }

  private void put(Rule rule) {
    if (rule.match().inPort() != ANY || rule.match().valueOf(MatchField.RELATED) == 1) {
      sourcesAndErrors.add(rule);
    }
    policy.put(senders.getFirst().switchId(), rule);
  }
}
