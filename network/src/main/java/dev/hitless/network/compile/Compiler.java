package dev.hitless.network.compile;

import dev.hitless.network.source.Effort;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkException;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Compiles a network. A packet is judged once, at the port where it enters; after that it is only
 * forwarded, to the waypoint if there is one and then by its destination.
 */
public final class Compiler {
  public static final int LOWEST_PRIORITY_OF_BLOCKS = Rule.LOWEST_PRIORITY_OF_BLOCKS;

  private static final int FIRST_TURNING_STAGE = StagePlan.LAST_STAGE - StagePlan.STAGES_PER_PART;

  private Compiler() {}

  /**
   * The tenant's whole policy, as a change that replaces it. The same input gives the same rules.
   *
   * @param inUse the tenant's present policy. Its attachments may stay on switches that drain
   * @throws NetworkException if the network doesn't fit this fabric
   */
  public static Change compile(Network network, Fabric fabric, Policy inUse) {
    return compile(network, fabric, inUse, PathLimits.strict(Set.of()));
  }

  /** The same, where links may be down, or paths may stay on what drains. */
  public static Change compile(Network read, Fabric fabric, Policy inUse, PathLimits limits) {
    Network network = limits.givingPortsTo(read, fabric, inUse);
    PlacedNetwork placement = PlacedNetwork.of(network, fabric, inUse, limits);
    var effort = new Effort(network.start());
    var policy = new Entries(effort);
    Attachments.addTo(policy, network);
    for (IpVersion version : network.versions()) {
      addRules(network.in(version), version, new Forwarding(placement, policy), policy, effort);
    }
    return Moves.addTo(policy.asWholePolicy(), network, placement);
  }

  /** A rule that drops, and outranks all that a network compiles to. */
  public static boolean isBlock(Rule rule) {
    return rule.isBlock();
  }

  /** The compiled rules there that pass on packets which entered at another switch. */
  public static List<Rule> transitRules(Slice slice) {
    return slice.rules().stream()
        .filter(rule -> rule.priority() < Priorities.DENY_THE_REST && rule.action().sendsOn())
        .toList();
  }

  /** The rule as it would be if an allowed packet skipped the stages of {@link TurningRules}. */
  public static Optional<Rule> withoutTurning(Rule rule) {
    if (!(rule.action() instanceof Action.NextStage next) || next.stage() < FIRST_TURNING_STAGE) {
      return Optional.of(rule);
    }
    var last = new Action.NextStage(StagePlan.LAST_STAGE, next.setSrcGroups(), next.setDstGroups());
    return Optional.of(new Rule(rule.priority(), rule.match(), last))
        .filter(_ -> rule.match().stage() < FIRST_TURNING_STAGE);
  }

  /** Whether it was compiled from a network that {@link Network#learnsOpenConnections}. */
  public static boolean learnsOpenConnections(Policy policy) {
    return policy.switches().stream()
        .map(policy::sliceOn)
        .anyMatch(Compiler::learnsOpenConnections);
  }

  /** The same for what a change puts. */
  public static boolean learnsOpenConnections(Change change) {
    return change.edits().values().stream().anyMatch(edit -> learnsOpenConnections(edit.put()));
  }

  /** The same whole policy, whose edges then believe no segment about who opened its connection. */
  public static Change withoutLearning(Change policy) {
    var edits = new TreeMap<>(policy.edits());
    edits.replaceAll(
        (_, edit) -> {
          List<Rule> learning =
              edit.put()
                  .rulesAboutConnections()
                  .filter(TurningRules::learnsOpenConnections)
                  .toList();
          return new Edit(edit.delete(), edit.put().minus(Slice.of(learning)));
        });
    return new Change(edits, policy.replace());
  }

  private static boolean learnsOpenConnections(Slice slice) {
    return slice.rulesAboutConnections().anyMatch(TurningRules::learnsOpenConnections);
  }

  public static boolean leadsToWaypoint(Rule transitRule) {
    return transitRule.priority() == Priorities.TO_WAYPOINT;
  }

  private static void addRules(
      Network network, IpVersion version, Forwarding forwarding, Entries policy, Effort effort) {
    Optional<StagePlan> stages =
        network.isLevel6() && !PairRules.suit(network)
            ? StagePlan.of(network, version, effort)
            : Optional.empty();
    if (stages.isPresent()) {
      GroupRules.add(network, stages.get(), forwarding, policy, effort);
    } else {
      new PairRules(network.withoutTracking(), forwarding, policy, effort).add();
    }
  }
}
