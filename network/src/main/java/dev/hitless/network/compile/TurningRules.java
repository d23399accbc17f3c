package dev.hitless.network.compile;

import static dev.hitless.policy.Action.NextStage.KEEP;

import dev.hitless.network.compile.StagePlan.Kind;
import dev.hitless.network.compile.StagePlan.Part;
import dev.hitless.network.compile.StagePlan.Step;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.Network.Clause;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.network.source.Service;
import dev.hitless.policy.Action;
import dev.hitless.policy.Action.NextStage;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The stages of one switch in which an allowed packet shows that its sender opened its connection.
 * The tracker may lack that connection, or have an exchange of UDP the wrong way round.
 *
 * <p>A server's packet looks like a client's once its client's rule is gone, and believing it would
 * make replies of the client's. So a rule that names its server's port is believed, and an {@link
 * Step#isOpen open} one, for TCP, only about a SYN. See
 * journal/bugs/connection-outlived-its-rule.md.
 */
final class TurningRules {
  // The priorities of the rules that end the two stages of requests.
  static final int NAMED_REQUESTS_PASS = Priorities.UNDECIDED - 1;
  static final int OPEN_REQUESTS_PASS = Priorities.DESTINATION_GROUPS - 2;

  private static final Match MISTAKEN =
      Match.of(List.of(Condition.of(MatchField.REPLY, 1), Condition.of(MatchField.RELATED, 0)));
  private static final Match TCP_REQUEST =
      Match.of(
          List.of(Condition.of(MatchField.IP_PROTO, Match.TCP), Condition.of(MatchField.REPLY, 0)));
  private static final Match FROM_A_CLIENTS_PORT =
      TCP_REQUEST.and(List.of(ofClient(MatchField.SRC_PORT)));
  private static final List<Condition> PORTS_OF_A_REPLY =
      List.of(ofServer(MatchField.SRC_PORT), ofClient(MatchField.DST_PORT));
  private static final Action TURN = new NextStage(StagePlan.LAST_STAGE, KEEP, KEEP, true);
  private static final Action PASS = new NextStage(StagePlan.LAST_STAGE, KEEP, KEEP);

  private final Regions regions;
  private final List<Endpoint> senders;

  /** The regions of the machines that have only their second place here. */
  private final BitSet moving = new BitSet();

  private final Entries policy;
  private final List<Step> requests;
  private final int stageOfRequests;

  /** It is the same unless the switch has both kinds. */
  private final int stageOfOpenRequests;

  private final boolean hasOpenReplies;
  private final Network network;
  private final List<Part> parts;

  /** The part that judges the replies of open rules again, as requests. */
  private final Optional<Part> doubting;

  TurningRules(StagePlan plan, List<Part> parts, List<Endpoint> senders, Entries policy) {
    regions = plan.regions();
    network = plan.network;
    this.parts = parts;
    this.senders = senders;
    this.policy = policy;
    senders.stream()
        .map(place -> regions.of(place.address()))
        .filter(region -> !isHere(regions.holderOf(region)))
        .forEach(moving::set);
    stageOfRequests = plan.stageOfRequests();
    List<Part> asking =
        parts.stream()
            .filter(part -> part.kind() == Kind.REQUESTS && stageOfRequests != StagePlan.LAST_STAGE)
            .toList();
    requests = asking.stream().flatMap(part -> part.steps().stream()).toList();
    stageOfOpenRequests = stageOfRequests - (requests.stream().anyMatch(Step::namesServer) ? 1 : 0);
    hasOpenReplies =
        stageOfRequests != StagePlan.LAST_STAGE
            && parts.stream().anyMatch(TurningRules::hasOpenReplies);
    doubting =
        asking.stream()
            .findFirst()
            .filter(first -> first.steps().stream().anyMatch(this::overrulesTracker))
            .filter(first -> parts.stream().anyMatch(part -> hasOpenRepliesFor(part, first)));
  }

  /** Only within one set of groups can a packet be judged again without another lookup. */
  private static boolean hasOpenRepliesFor(Part part, Part requests) {
    return part.sources() == requests.sources() && hasOpenReplies(part);
  }

  private static boolean hasOpenReplies(Part part) {
    return part.kind() == Kind.TRACKED_REPLIES && part.steps().stream().anyMatch(Step::isOpen);
  }

  /** Where the packets go that the step allows. */
  Action after(Part part, Step step) {
    if (!step.isOpen()) {
      return afterError(part, step);
    } else if (part.kind() == Kind.REQUESTS) {
      return onTo(stageOfOpenRequests);
    }
    boolean hasOtherGroups =
        doubting.filter(first -> first.sources() != part.sources()).isPresent();
    return hasOpenReplies && !hasOtherGroups ? onTo(stageOfOpenReplies()) : PASS;
  }

  /** Likewise for ICMP errors, which turn nothing. */
  Action afterError(Part part, Step step) {
    return part.kind() == Kind.REQUESTS && step.clause().tracked() ? onTo(stageOfRequests) : PASS;
  }

  void add() {
    if (hasOpenReplies) {
      put(Priorities.UNDECIDED, stageOfOpenReplies(), Match.ALL, PASS);
      doubting.ifPresent(this::addOpenReplies);
    }
    if (requests.isEmpty()) {
      return;
    }
    var open = new BitSet();
    requests.stream().filter(Step::isOpen).forEach(step -> open.or(regions.of(step.clause().to())));
    if (open.isEmpty() || stageOfOpenRequests != stageOfRequests) {
      addNamedRequests();
    }
    if (!open.isEmpty()) {
      addOpenRequests(regions.holdersOf(open));
    }
  }

  /**
   * They teach a switch the TCP connections that it didn't see open. A segment from a low port to a
   * high one teaches nothing, since a client may have picked the port that a rule names.
   */
  private void addNamedRequests() {
    put(Priorities.UNDECIDED, stageOfRequests, MISTAKEN, TURN);
    put(NAMED_REQUESTS_PASS, stageOfRequests, Match.ALL, PASS);
    requests.stream()
        .filter(Step::namesServer)
        .map(step -> step.clause().service())
        .filter(service -> network.isLevel10() && service.protocol() == Match.TCP)
        .flatMap(TurningRules::portsOfRequests)
        .distinct()
        .forEach(
            ports -> put(Priorities.UNDECIDED + 1, stageOfRequests, TCP_REQUEST.and(ports), TURN));
  }

  private static Stream<List<Condition>> portsOfRequests(Service service) {
    var low = List.of(ofServer(MatchField.DST_PORT));
    var high = List.of(ofClient(MatchField.SRC_PORT), ofClient(MatchField.DST_PORT));
    return service.sharesPortsWithClients() ? Stream.of(low, high) : Stream.of(low);
  }

  /**
   * A SYN turns its connection. So does a datagram for a machine that moves here, unless it goes
   * from a server's port to a client's.
   */
  private void addOpenRequests(BitSet targets) {
    int stage = stageOfOpenRequests;
    put(OPEN_REQUESTS_PASS, stage, Match.ALL, PASS);
    Match opening = mistaken(Match.TCP).and(List.of(Condition.of(MatchField.OPENS_CONNECTION, 1)));
    put(Priorities.UNDECIDED + 1, stage, opening, TURN);
    if (network.learnsOpenConnections()) {
      addLearning(stage);
    }
    if (!moving.intersects(targets)) {
      return;
    }
    put(Priorities.UNDECIDED, stage, mistaken(Match.TCP), PASS);
    for (int protocol : List.of(Match.UDP, Match.SCTP)) {
      put(Priorities.UNDECIDED, stage, mistaken(protocol).and(PORTS_OF_A_REPLY), PASS);
    }
    movingHere()
        .filter(address -> targets.get(regions.of(address)))
        .forEach(
            address -> put(Priorities.UNDECIDED - 1, stage, boundFor(address, MISTAKEN), TURN));
  }

  /**
   * A segment from a client's port is a client's, unless a rule allows connections to that port.
   */
  private void addLearning(int stage) {
    put(Priorities.UNDECIDED + 1, stage, FROM_A_CLIENTS_PORT, TURN);
    var own = new BitSet();
    senders.forEach(each -> own.set(regions.of(each.address()), regions.endOf(each.address())));
    network.clauses().stream()
        .filter(each -> each.allow() && !each.reply() && each.service().coversHighTcpPorts())
        .filter(each -> regions.of(each.to()).intersects(own))
        .filter(each -> regions.anyEndpointHas(each.from()))
        .flatMap(each -> each.reversed(each.tracked()).stream())
        .map(
            back ->
                sidesIfKnown(back)
                    .and(back.service().conditions())
                    .and(List.of(Condition.of(MatchField.REPLY, 0))))
        .distinct()
        .forEach(servers -> put(Priorities.UNDECIDED + 2, stage, servers, PASS));
  }

  /** A request still has the groups of a clause about replies only if all parts share theirs. */
  private Match sidesIfKnown(Clause back) {
    return parts.stream()
        .filter(_ -> parts.getFirst().sources() == parts.getLast().sources())
        .filter(part -> part.steps().stream().anyMatch(step -> step.clause().equals(back)))
        .findFirst()
        .map(part -> part.sidesOf(back, regions.version()))
        .orElse(Match.ALL);
  }

  /** Whether it is the rule by which a network {@link Network#learnsOpenConnections}. */
  static boolean learnsOpenConnections(Rule rule) {
    Match match = rule.match();
    return rule.action().equals(TURN)
        && match.equals(GroupRules.at(match.stage(), FROM_A_CLIENTS_PORT).in(match.version()));
  }

  /** Such a reply passes either way. It turns if the first rule that covers it names its port. */
  private void addOpenReplies(Part part) {
    int priority = Priorities.UNDECIDED;
    Action below = PASS;
    for (Step step : part.steps().reversed()) {
      Action action = overrulesTracker(step) ? TURN : PASS;
      if (action.equals(PASS) && (step.namesServer() || priority == Priorities.UNDECIDED)) {
        continue;
      }
      priority += action.equals(below) ? 0 : 1;
      below = action;
      Match covered =
          part.sidesOf(step.clause(), regions.version()).and(step.clause().service().conditions());
      if (action.equals(TURN) && mayHaveBeenPicked(step)) {
        covered = covered.and(List.of(ofClient(MatchField.SRC_PORT)));
      }
      put(priority, stageOfOpenReplies(), covered.and(MISTAKEN.wide()), action);
    }
  }

  /**
   * A switch that saw TCP open ignores this. Nothing protects UDP so, and only a move excuses it.
   */
  private boolean overrulesTracker(Step step) {
    int protocol = step.clause().service().protocol();
    return step.namesServer()
        && (protocol == Match.TCP || (protocol == Match.UDP && hasMovingClient(step)));
  }

  /** Whether a server's reply may fit the step, since its client has picked that port. */
  private boolean mayHaveBeenPicked(Step step) {
    return step.clause().service().sharesPortsWithClients() && !hasMovingClient(step);
  }

  private boolean hasMovingClient(Step step) {
    return regions.of(step.clause().from()).intersects(moving);
  }

  private Stream<Prefix> movingHere() {
    return moving.stream().mapToObj(regions::prefix);
  }

  private boolean isHere(Endpoint endpoint) {
    return endpoint.switchId().equals(senders.getFirst().switchId());
  }

  private int stageOfOpenReplies() {
    return stageOfRequests - 2;
  }

  private static Match mistaken(int protocol) {
    return MISTAKEN.and(List.of(Condition.of(MatchField.IP_PROTO, protocol)));
  }

  private static Condition ofClient(MatchField port) {
    return new Condition(port, Match.FIRST_PORT_OF_CLIENTS, port.highest());
  }

  private static Condition ofServer(MatchField port) {
    return new Condition(port, 0, Match.FIRST_PORT_OF_CLIENTS - 1);
  }

  private static Action onTo(int stage) {
    return new NextStage(stage, KEEP, KEEP);
  }

  private static Match boundFor(Prefix target, Match match) {
    return match.and(List.of(Condition.of(MatchField.IP_DST, target)));
  }

  private void put(int priority, int stage, Match match, Action action) {
    policy.put(
        senders.getFirst().switchId(),
        new Rule(priority, GroupRules.at(stage, match).in(regions.version()), action));
  }
}
