package dev.hitless.network.compile;

import static dev.hitless.policy.Action.NextStage.KEEP;

import dev.hitless.network.compile.StagePlan.Kind;
import dev.hitless.network.compile.StagePlan.Part;
import dev.hitless.network.compile.StagePlan.Step;
import dev.hitless.network.source.Network.Endpoint;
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
 * The stages of one switch in which an allowed packet may turn its connection round. The tracker
 * has one the wrong way if it first met it by a reply, as after its client has moved.
 *
 * <p>A server's packet looks the same once its client's rule is gone, and turning that would make
 * replies of the client's. So a rule that names its server's port is believed, and an {@link
 * Step#isOpen open} one hardly ever. See journal/connection-outlived-its-rule.md.
 */
final class TurningRules {
  private static final Match MISTAKEN =
      Match.of(List.of(Condition.of(MatchField.REPLY, 1), Condition.of(MatchField.RELATED, 0)));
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

  /** The part that judges the replies of open rules again, as requests. */
  private final Optional<Part> doubting;

  TurningRules(StagePlan plan, List<Part> parts, List<Endpoint> senders, Entries policy) {
    regions = plan.regions();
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
    doubting =
        asking.stream()
            .findFirst()
            .filter(first -> first.steps().stream().anyMatch(this::overrulesTracker))
            .filter(first -> parts.stream().anyMatch(part -> hasOpenRepliesFor(part, first)));
  }

  /** Only within one set of groups can a packet be judged again without another lookup. */
  private static boolean hasOpenRepliesFor(Part part, Part requests) {
    return part.kind() == Kind.TRACKED_REPLIES
        && part.sources() == requests.sources()
        && part.steps().stream().anyMatch(Step::isOpen);
  }

  /** Where the packets go that the step allows. */
  Action after(Part part, Step step) {
    if (!step.isOpen()) {
      return afterError(part, step);
    } else if (part.kind() == Kind.REQUESTS) {
      return onTo(stageOfOpenRequests);
    }
    boolean isDoubted = doubting.filter(first -> first.sources() == part.sources()).isPresent();
    return isDoubted ? onTo(stageOfOpenReplies()) : PASS;
  }

  /** Likewise for ICMP errors, which turn nothing. */
  Action afterError(Part part, Step step) {
    return part.kind() == Kind.REQUESTS && step.clause().tracked() ? onTo(stageOfRequests) : PASS;
  }

  void add() {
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
    doubting.ifPresent(this::addOpenReplies);
  }

  /**
   * They turn TCP whose other end is judged on another switch, which never hears of a guess, and
   * whatever is for a machine that moves here.
   */
  private void addOpenRequests(BitSet targets) {
    int stage = stageOfOpenRequests;
    Match tcp = MISTAKEN.and(List.of(Condition.of(MatchField.IP_PROTO, Match.TCP)));
    put(Priorities.DESTINATION_GROUPS - 2, stage, Match.ALL, PASS);
    put(Priorities.DESTINATION_GROUPS - 1, stage, tcp, TURN);
    movingHere()
        .filter(address -> targets.get(regions.of(address)))
        .forEach(
            address -> put(Priorities.UNDECIDED - 1, stage, boundFor(address, MISTAKEN), TURN));
    if (senders.stream().map(Endpoint::name).distinct().count() == 1
        || targets.stream().mapToObj(regions::holderOf).noneMatch(this::isHere)) {
      return;
    }
    Match opening = tcp.and(List.of(Condition.of(MatchField.OPENS_CONNECTION, 1)));
    put(Priorities.UNDECIDED, stage, opening, TURN);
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
                put(Priorities.DESTINATION_GROUPS + to.length(), stage, boundFor(to, tcp), action));
  }

  /** Such a reply passes either way. It turns if the first rule that covers it names its port. */
  private void addOpenReplies(Part part) {
    put(Priorities.UNDECIDED, stageOfOpenReplies(), Match.ALL, PASS);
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
      put(priority, stageOfOpenReplies(), covered.and(MISTAKEN.wide()), action);
    }
  }

  /**
   * A switch that saw TCP open ignores this. Nothing protects UDP so, or a right guess about a
   * client that picked the named port, and only a move excuses those.
   */
  private boolean overrulesTracker(Step step) {
    int protocol = step.clause().service().protocol();
    BitSet clients = regions.of(step.clause().from());
    boolean isSafe = protocol == Match.TCP && !step.clause().service().sharesPortsWithClients();
    boolean isExcused =
        (protocol == Match.TCP || protocol == Match.UDP) && clients.intersects(moving);
    return step.namesServer() && (isSafe || isExcused);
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
