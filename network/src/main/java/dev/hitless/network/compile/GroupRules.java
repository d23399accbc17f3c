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
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Judges packets where they enter, in stages, with rules for each member of a group and for each
 * clause, but none for each pair. A switch gets only what its own endpoints' packets can meet.
 */
final class GroupRules {
  private static final int STEPS_TO_KEEP = 100;
  private static final Match MISTAKEN =
      Match.of(List.of(Condition.of(MatchField.REPLY, 1), Condition.of(MatchField.RELATED, 0)));
  private static final Action TURN = new NextStage(StagePlan.LAST_STAGE, KEEP, KEEP, true);
  private static final Action PASS = new NextStage(StagePlan.LAST_STAGE, KEEP, KEEP);

  private final Regions regions;
  private final int stageOfRequests;

  /** That of {@link Step#isOpen open} steps. It is the same unless the switch has both kinds. */
  private final int stageOfOpenRequests;

  private final Entries policy;
  private final Effort effort;
  private final List<Endpoint> senders;
  private final Map<Integer, List<Endpoint>> byPort;

  /** With only the steps that its senders can meet, and none empty. */
  private final List<Part> parts = new ArrayList<>();

  private GroupRules(StagePlan plan, List<Endpoint> senders, Entries policy, Effort effort) {
    this.regions = plan.regions();
    stageOfRequests = plan.stageOfRequests();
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
    boolean isTaken =
        stageOfRequests != StagePlan.LAST_STAGE
            && requests().anyMatch(step -> step.clause().tracked() && !step.isOpen());
    stageOfOpenRequests = isTaken ? stageOfRequests - 1 : stageOfRequests;
  }

  static void add(
      Network network, StagePlan plan, Forwarding forwarding, Entries policy, Effort effort) {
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
    var edges = new ArrayList<GroupRules>();
    for (List<Endpoint> senders :
        network.endpoints().stream()
            .collect(Collectors.groupingBy(Endpoint::switchId, TreeMap::new, Collectors.toList()))
            .values()) {
      edges.add(new GroupRules(plan, senders, policy, effort));
    }
    // Nearly every target takes two entries on each switch that reaches it.
    effort.foresee(
        2
            * Effort.PER_ENTRY
            * edges.stream().mapToLong(edge -> edge.targets().cardinality()).sum());
    for (GroupRules edge : edges) {
      edge.byPort
          .keySet()
          .forEach(port -> edge.put(Priorities.DENY_THE_REST, Forwarding.from(port), Action.DROP));
      for (int index = 0; index < edge.parts.size(); index++) {
        edge.addPart(index);
      }
      edge.correctTracker();
      edge.sendOn(forwarding, onBothSides);
    }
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
      Groups targets =
          parts.stream()
              .filter(each -> each.targets() == part.targets())
              .flatMap(each -> each.steps().stream())
              .map(step -> part.targets().maskOf(step.clause().to()))
              .reduce(Groups.NONE, Groups::or);
      groupSources(part, firstStageOf(index), targets.isEmpty() ? clausesStage : clausesStage - 1);
      if (!targets.isEmpty()) {
        groupTargets(part, targets, clausesStage - 1);
      }
    }
    // Steps in a row with one outcome share a priority, and no two outcomes ever do.
    int priority = Priorities.CLAUSES;
    Step below = null;
    for (Step step : part.steps().reversed()) {
      int rise = Math.floorMod(step.outcome().ordinal() - priority, Outcome.values().length);
      priority += below == null ? rise : step.endsLike(below) ? 0 : Math.max(1, rise);
      judge(part, step.clause(), priority, actionOf(part, step));
      below = step;
    }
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

  /**
   * A switch that first met a connection by a reply, as after its client has moved, has it the
   * wrong way round.
   */
  private void correctTracker() {
    if (stageOfRequests == StagePlan.LAST_STAGE || requests().findAny().isEmpty()) {
      return;
    }
    List<Clause> open = requests().filter(Step::isOpen).map(Step::clause).toList();
    if (open.isEmpty() || stageOfOpenRequests != stageOfRequests) {
      put(Priorities.UNDECIDED, at(stageOfRequests, MISTAKEN), TURN);
      put(Priorities.UNDECIDED - 1, at(stageOfRequests, Match.ALL), PASS);
    }
    if (!open.isEmpty()) {
      correctTrackerTowards(targetsOf(open));
    }
  }

  /**
   * A server that may send anywhere must not turn its client's connection round once that has lost
   * its rule, or the client's packets would pass as replies. So an open rule turns only what TCP
   * opens anew, TCP whose other end is judged elsewhere, and what is for a machine that moves here.
   */
  private void correctTrackerTowards(BitSet targets) {
    Match mistaken = at(stageOfOpenRequests, MISTAKEN);
    Match tcp = mistaken.and(List.of(Condition.of(MatchField.IP_PROTO, Match.TCP)));
    put(Priorities.DESTINATION_GROUPS - 2, at(stageOfOpenRequests, Match.ALL), PASS);
    put(Priorities.DESTINATION_GROUPS - 1, tcp, TURN);
    for (Endpoint place : senders) {
      int region = regions.of(place.address());
      if (targets.get(region) && !isHere(regions.holderOf(region))) {
        put(Priorities.UNDECIDED - 1, boundFor(place.address(), mistaken), TURN);
      }
    }
    if (senders.stream().map(Endpoint::name).distinct().count() == 1
        || targets.stream().mapToObj(regions::holderOf).noneMatch(this::isHere)) {
      return;
    }
    put(Priorities.UNDECIDED, tcp.and(List.of(Condition.of(MatchField.OPENS_CONNECTION, 1))), TURN);
    var table = new PrefixTable<Action>();
    targets.stream()
        .mapToObj(regions::holderOf)
        .forEach(target -> table.put(target.address(), isHere(target) ? PASS : TURN));
    table
        .joinHalves(whole -> !regions.isAnEndpoints(whole))
        .forEachNeeded(
            action -> action,
            TURN,
            (target, action) ->
                put(
                    Priorities.DESTINATION_GROUPS + target.length(),
                    boundFor(target, tcp),
                    action));
  }

  private Stream<Step> requests() {
    return parts.stream()
        .filter(part -> part.kind() == Kind.REQUESTS)
        .flatMap(part -> part.steps().stream());
  }

  private boolean isHere(Endpoint endpoint) {
    return endpoint.switchId().equals(senders.getFirst().switchId());
  }

  private static Match boundFor(Prefix target, Match match) {
    return match.and(List.of(Condition.of(MatchField.IP_DST, target)));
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
      case ALLOW ->
          step.isOpen()
              ? new NextStage(stageOfOpenRequests, KEEP, KEEP)
              : allowing(part, step.clause());
      case DROP -> Action.DROP;
      case NEXT_KIND ->
          onTo(
              (int) parts.stream().filter(each -> each.kind().compareTo(part.kind()) <= 0).count());
    };
  }

  private Action allowing(Part part, Clause clause) {
    boolean isRequest = part.kind() == Kind.REQUESTS && clause.tracked();
    return new NextStage(isRequest ? stageOfRequests : StagePlan.LAST_STAGE, KEEP, KEEP);
  }

  /** A gateway's wide prefix doesn't include the endpoints inside it that are on other ports. */
  private void groupSources(Part part, int stage, int nextStage) {
    byPort.forEach(
        (port, endpoints) -> {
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
                  (source, action) ->
                      put(
                          Priorities.SOURCE_GROUPS + source.length(),
                          at(stage, between(port, source, Prefix.ANY)),
                          action));
        });
  }

  /** An entry sets all of an address's groups, so it stays as it is when this switch needs more. */
  private void groupTargets(Part part, Groups needed, int stage) {
    effort.spend(regions.count());
    part.targets()
        .table()
        .forEachNeeded(
            needed::and,
            Action.DROP,
            (target, groups) ->
                put(
                    Priorities.DESTINATION_GROUPS + target.length(),
                    at(stage, between(ANY, Prefix.ANY, target)),
                    new NextStage(stage + 1, KEEP, groups)));
  }

  /**
   * Later fragments have no ports, and in IPv6 no protocol. The first decides, since no datagram is
   * complete without it.
   */
  private void judge(Part part, Clause clause, int priority, Action action) {
    Match sides =
        Match.of(
            List.of(
                Condition.of(MatchField.STAGE, clausesStageOf(part)),
                Condition.of(MatchField.IP_VERSION, regions.version().number()),
                part.sources().conditionFor(clause.from(), MatchField.SRC_GROUP, MatchField.IP_SRC),
                part.targets().conditionFor(clause.to(), MatchField.DST_GROUP, MatchField.IP_DST)));
    if (clause.tracked()) {
      passErrors(part, clause, sides, clause.allow() ? allowing(part, clause) : action);
    }
    if (part.kind() == Kind.TRACKED_REPLIES) {
      sides = sides.and(List.of(Condition.of(MatchField.REPLY, 1)));
    }
    Service service = clause.service();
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

  /** Behind a gateway, the router that reports an error need not be among the named addresses. */
  private void passErrors(Part part, Clause clause, Match sides, Action action) {
    Match errors =
        clause.from().included().prefixes().isEmpty()
                && clause.from().excepted().prefixes().isEmpty()
            ? sides
            : at(
                clausesStageOf(part),
                Match.of(
                    List.of(
                        part.targets()
                            .conditionFor(clause.to(), MatchField.DST_GROUP, MatchField.IP_DST))));
    put(Priorities.RELATED, errors.and(List.of(Condition.of(MatchField.RELATED, 1))), action);
  }

  /** The regions of the endpoints that its senders may reach. */
  private BitSet targets() {
    return targetsOf(allowedBy(parts));
  }

  private BitSet targetsOf(List<Clause> clauses) {
    var reached = new BitSet();
    clauses.stream().map(Clause::to).distinct().forEach(side -> reached.or(regions.of(side)));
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
        .forEach(
            (target, action) ->
                put(
                    allowedPriority(target),
                    at(StagePlan.LAST_STAGE, between(ANY, Prefix.ANY, target)),
                    action));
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

  private static int allowedPriority(Prefix target) {
    return Priorities.ALLOWED + 3 * target.length();
  }

  private static Match between(int port, Prefix source, Prefix target) {
    return new Match(port, source, target, ANY, ANY, ANY, ANY);
  }

  private static Match at(int stage, Match match) {
    return match.and(List.of(Condition.of(MatchField.STAGE, stage)));
  }

  private void put(int priority, Match match, Action action) {
    policy.put(
        senders.getFirst().switchId(), new Rule(priority, match.in(regions.version()), action));
  }
}
