package dev.hitless.network.compile;

import dev.hitless.network.source.Effort;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.Network.Clause;
import dev.hitless.policy.Action;
import dev.hitless.policy.Condition;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Lays a file's clauses out in parts, which a packet goes through until one decides. The plan is
 * the same for all switches, and doesn't depend on who is in a group.
 *
 * <p>The first parts pass a tracked reply if its request would be allowed now. The next have all
 * clauses but those that allow replies. The others judge what is left as a reply: never the opening
 * of a connection, and never to a port that is denied by number.
 */
final class StagePlan {
  /**
   * Each has a stage for the source's groups, one for the destination's, and one for its clauses.
   */
  static final int STAGES_PER_PART = 3;

  /** Where allowed packets are sent on their way. */
  static final int LAST_STAGE = Action.NextStage.HIGHEST;

  private static final int MAX_PARTS = LAST_STAGE / STAGES_PER_PART;

  /** Each takes up to two priorities. */
  private static final int MAX_RUNS = 350;

  /** What a part judges. A packet meets them in this order. */
  enum Kind {
    TRACKED_REPLIES,
    REQUESTS,
    STATELESS_REPLIES
  }

  enum Outcome {
    ALLOW,
    DROP,
    NEXT_KIND
  }

  record Step(Clause clause, Outcome outcome) {
    /** What is allowed goes on to different stages, by what it may do to the tracker. */
    boolean endsLike(Step other) {
      return outcome == other.outcome
          && (outcome != Outcome.ALLOW
              || (clause.tracked() == other.clause.tracked() && isOpen() == other.isOpen()));
    }

    /** Whether it allows tracked traffic by a rule that doesn't tell clients from servers. */
    boolean isOpen() {
      return allowsTracked() && clause.service().coversClients();
    }

    boolean namesServer() {
      return allowsTracked() && !isOpen();
    }

    private boolean allowsTracked() {
      return outcome == Outcome.ALLOW && clause.tracked();
    }
  }

  /** As many steps as the bits for groups, and the priorities, have room for. */
  record Part(int number, Kind kind, GroupBits sources, GroupBits targets, List<Step> steps) {
    /** Matches the packets between the clause's two sides, once they have this part's groups. */
    Match sidesOf(Clause clause, IpVersion version) {
      return Match.of(
          List.of(
              Condition.of(MatchField.IP_VERSION, version.number()),
              sources.conditionFor(clause.from(), MatchField.SRC_GROUP, MatchField.IP_SRC),
              targets.conditionFor(clause.to(), MatchField.DST_GROUP, MatchField.IP_DST)));
    }
  }

  private final Regions regions;
  private final Effort effort;
  private final List<Part> parts = new ArrayList<>();

  final Network network;

  private StagePlan(Network network, Regions regions, Effort effort) {
    this.network = network;
    this.regions = regions;
    this.effort = effort;
  }

  /** Empty if there are too few stages for a file that can do without. */
  static Optional<StagePlan> of(Network network, IpVersion version, Effort effort) {
    var plan = new StagePlan(network, new Regions(network, version, effort), effort);
    plan.add(trackedReplies(network.clauses()), Kind.TRACKED_REPLIES);
    plan.add(requests(network.clauses()), Kind.REQUESTS);
    plan.add(replies(network.clauses()), Kind.STATELESS_REPLIES);
    if (plan.parts.size() <= MAX_PARTS) {
      return Optional.of(plan);
    } else if (network.needOfStages().isEmpty()
        && network.clauses().stream().noneMatch(Clause::tracked)) {
      return Optional.empty();
    }
    throw plan.parts
        .get(MAX_PARTS)
        .steps()
        .getFirst()
        .clause()
        .line()
        .error(
            "the rules name too many different groups and lists: there is room for %d sets of %d, in the order of the rules, and replies count again. Put rules about the same groups next to each other, or split the tenant",
            MAX_PARTS, GroupBits.MAX_SETS);
  }

  /** Where the requests of tracked rules go: a stage of their own, if one is left. */
  int stageOfRequests() {
    return parts.size() < MAX_PARTS
            && parts.stream().anyMatch(part -> part.kind() == Kind.TRACKED_REPLIES)
        ? LAST_STAGE - 1
        : LAST_STAGE;
  }

  Regions regions() {
    return regions;
  }

  List<Part> parts() {
    return parts;
  }

  private static List<Step> trackedReplies(List<Clause> clauses) {
    return withoutLastDenials(
        clauses.stream()
            .filter(each -> !each.allowsReplies())
            .flatMap(each -> each.reversed(each.tracked()).stream())
            .map(back -> new Step(back, back.allow() ? Outcome.ALLOW : Outcome.NEXT_KIND))
            .toList());
  }

  private static List<Step> requests(List<Clause> clauses) {
    var steps = new ArrayList<Step>();
    boolean followsReplies = false;
    for (Clause each : clauses) {
      followsReplies |= each.allowsReplies();
      if (!each.allow() && followsReplies && !each.deniesPort()) {
        steps.add(new Step(each, Outcome.NEXT_KIND));
      } else if (!each.allowsReplies()) {
        steps.add(decisive(each));
      }
    }
    return withoutLastDenials(steps);
  }

  private static List<Step> replies(List<Clause> clauses) {
    Stream<Clause> inOrder =
        clauses.stream().filter(each -> each.allow() ? each.reply() : !each.deniesPort());
    return withoutLastDenials(
        Stream.concat(clauses.stream().filter(Clause::deniesPort), inOrder)
            .map(StagePlan::decisive)
            .toList());
  }

  private static Step decisive(Clause clause) {
    return new Step(clause, clause.allow() ? Outcome.ALLOW : Outcome.DROP);
  }

  /** What no step allows is denied anyway. */
  private static List<Step> withoutLastDenials(List<Step> steps) {
    return steps.reversed().stream()
        .dropWhile(step -> step.outcome() != Outcome.ALLOW)
        .toList()
        .reversed();
  }

  private void add(List<Step> steps, Kind kind) {
    if (!steps.isEmpty()
        && !parts.isEmpty()
        && parts.getFirst().sources() == parts.getLast().sources()) {
      // Every packet then comes with the same groups, which need no second lookup.
      Part first = parts.getFirst();
      parts.add(new Part(parts.size(), kind, first.sources(), first.targets(), new ArrayList<>()));
    }
    int runs = 0;
    Step last = null;
    for (Step step : steps) {
      Clause clause = step.clause();
      runs += last != null && step.endsLike(last) ? 0 : 1;
      last = step;
      if (parts.isEmpty()
          || runs > MAX_RUNS
          || parts.getLast().kind() != kind
          || !parts.getLast().sources().hasRoomFor(clause.from())
          || !parts.getLast().targets().hasRoomFor(clause.to())) {
        parts.add(
            new Part(
                parts.size(),
                kind,
                new GroupBits(regions, effort),
                new GroupBits(regions, effort),
                new ArrayList<>()));
        runs = 1;
      }
      parts.getLast().sources().add(clause.from());
      parts.getLast().targets().add(clause.to());
      parts.getLast().steps().add(step);
    }
  }
}
