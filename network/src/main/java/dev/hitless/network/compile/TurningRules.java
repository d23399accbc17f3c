package dev.hitless.network.compile;

import static dev.hitless.policy.Action.NextStage.KEEP;

import dev.hitless.network.compile.StagePlan.Kind;
import dev.hitless.network.compile.StagePlan.Part;
import dev.hitless.network.compile.StagePlan.Step;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.network.source.Service;
import dev.hitless.policy.Action;
import dev.hitless.policy.Action.NextStage;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The stages of one switch in which an allowed packet may turn its connection round. The tracker
 * has one the wrong way if it first met it by a reply, as after its client has moved.
 *
 * <p>A server's packet looks the same once its client's rule is gone, and turning that would make
 * replies of the client's. So a rule that names its server's port is believed, and an {@link
 * Step#isOpen open} one only as far as the packet's own ports bear it out. See
 * journal/bugs/connection-outlived-its-rule.md.
 */
final class TurningRules {
  private static final Match MISTAKEN =
      Match.of(List.of(Condition.of(MatchField.REPLY, 1), Condition.of(MatchField.RELATED, 0)));
  private static final Match TCP = mistaken(Match.TCP);
  private static final Match TCP_REQUEST =
      TCP.and(List.of(ofClient(MatchField.SRC_PORT), ofServer(MatchField.DST_PORT)));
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
  private final boolean guessesByPorts;

  /** The part that judges the replies of open rules again, as requests. */
  private final Optional<Part> doubting;

  TurningRules(StagePlan plan, List<Part> parts, List<Endpoint> senders, Entries policy) {
    regions = plan.regions();
    guessesByPorts = plan.mayGuessByPorts;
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
            .filter(first -> first.steps().stream().anyMatch(this::mayTurnAnOpenReply))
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
      put(Priorities.UNDECIDED, stageOfRequests, MISTAKEN, TURN);
      put(Priorities.UNDECIDED - 1, stageOfRequests, Match.ALL, PASS);
    }
    if (!open.isEmpty()) {
      addOpenRequests(regions.holdersOf(open));
    }
  }

  /**
   * Where the ports tell nothing, they turn TCP whose other end is judged on another switch, which
   * never hears of a guess, and whatever is for a machine that moves here.
   */
  private void addOpenRequests(BitSet targets) {
    int stage = stageOfOpenRequests;
    put(Priorities.DESTINATION_GROUPS - 2, stage, Match.ALL, PASS);
    put(Priorities.DESTINATION_GROUPS - 1, stage, TCP, TURN);
    boolean awaitsTarget = moving.intersects(targets);
    boolean hasTarget =
        senders.stream().map(Endpoint::name).distinct().count() > 1
            && targets.stream().mapToObj(regions::holderOf).anyMatch(this::isHere);
    if (awaitsTarget || hasTarget) {
      Match opening = TCP.and(List.of(Condition.of(MatchField.OPENS_CONNECTION, 1)));
      put(Priorities.UNDECIDED + 1, stage, opening, TURN);
    }
    if (awaitsTarget) {
      for (int protocol : List.of(Match.TCP, Match.UDP, Match.SCTP)) {
        put(Priorities.UNDECIDED, stage, mistaken(protocol).and(PORTS_OF_A_REPLY), PASS);
      }
      movingHere()
          .filter(address -> targets.get(regions.of(address)))
          .forEach(
              address -> put(Priorities.UNDECIDED - 1, stage, boundFor(address, MISTAKEN), TURN));
    }
    if (!hasTarget) {
      return;
    }
    if (guessesByPorts) {
      put(Priorities.UNDECIDED, stage, TCP_REQUEST, TURN);
    }
    var table = new PrefixTable<Action>();
    targets.stream()
        .mapToObj(regions::holderOf)
        .forEach(target -> table.put(target.address(), isHere(target) ? PASS : TURN));
    table
        .joinHalves(whole -> !regions.isAnEndpoints(whole))
        .forEachNeeded(
            action -> action,
            TURN,
            (to, action) ->
                put(Priorities.DESTINATION_GROUPS + to.length(), stage, boundFor(to, TCP), action));
  }

  /**
   * Such a reply passes either way. It turns if the first rule that covers it names its port, or is
   * open and borne out by the ports. To turn one that no rule allows would cut its connection.
   */
  private void addOpenReplies(Part part) {
    put(Priorities.UNDECIDED, stageOfOpenReplies(), Match.ALL, PASS);
    int priority = Priorities.UNDECIDED;
    Action below = PASS;
    var guesses = new ArrayList<Match>();
    for (Step step : part.steps().reversed()) {
      Match sides = part.sidesOf(step.clause(), regions.version());
      if (!step.isOpen() && !guesses.isEmpty()) {
        addGuesses(guesses, ++priority);
        below = TURN;
      }
      requestsOf(step).ifPresent(ports -> guesses.add(sides.and(ports)));
      Action action = overrulesTracker(step) ? TURN : PASS;
      if (action.equals(PASS) && (step.namesServer() || priority == Priorities.UNDECIDED)) {
        continue;
      }
      priority += action.equals(below) ? 0 : 1;
      below = action;
      Match covered = sides.and(step.clause().service().conditions());
      if (action.equals(TURN) && mayHaveBeenPicked(step)) {
        covered = covered.and(List.of(ofClient(MatchField.SRC_PORT)));
      }
      put(priority, stageOfOpenReplies(), covered.and(MISTAKEN.wide()), action);
    }
    addGuesses(guesses, priority + 1);
  }

  /** Those of open steps in a row share a priority. */
  private void addGuesses(List<Match> guesses, int priority) {
    guesses.forEach(guess -> put(priority, stageOfOpenReplies(), guess, TURN));
    guesses.clear();
  }

  private boolean mayTurnAnOpenReply(Step step) {
    return overrulesTracker(step) || requestsOf(step).isPresent();
  }

  /** The part of {@link #TCP_REQUEST} that an open step allows. */
  private Optional<List<Condition>> requestsOf(Step step) {
    Service service = step.clause().service();
    if (!guessesByPorts
        || !step.isOpen()
        || (service.protocol() != Match.ANY && service.protocol() != Match.TCP)
        || service.dstPort() >= Match.FIRST_PORT_OF_CLIENTS) {
      return Optional.empty();
    }
    Condition ports = ofServer(MatchField.DST_PORT);
    if (service.dstPort() != Match.ANY) {
      long last = Math.min(ports.last(), service.dstPort() + service.morePorts());
      ports = new Condition(MatchField.DST_PORT, service.dstPort(), last);
    }
    return Optional.of(TCP.and(List.of(ofClient(MatchField.SRC_PORT), ports)).conditions());
  }

  /**
   * A switch that saw TCP open ignores this. Nothing protects UDP so, and only a move excuses it.
   */
  private boolean overrulesTracker(Step step) {
    int protocol = step.clause().service().protocol();
    return step.namesServer()
        && ((protocol == Match.TCP && (guessesByPorts || !mayHaveBeenPicked(step)))
            || (protocol == Match.UDP && hasMovingClient(step)));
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
