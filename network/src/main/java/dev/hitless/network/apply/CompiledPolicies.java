package dev.hitless.network.apply;

import dev.hitless.network.compile.Compiler;
import dev.hitless.network.compile.PathLimits;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Entry;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Tells the rules that a file compiles to from those that only claim it as their source. */
public final class CompiledPolicies {
  /** As each format level compiles, and as a rollback does that goes around a drain. */
  private static final List<UnaryOperator<Network>> FORMS =
      List.of(
          UnaryOperator.identity(),
          Network::belowLevel7,
          Network::withoutTracking,
          Network::belowLevel6);

  private record Placed(SwitchId on, Entry entry) {}

  private CompiledPolicies() {}

  /** Apart from its blocks, and from its paths, which depend on what was down or drained then. */
  public static boolean comeFrom(String file, Policy policy, Fabric fabric) {
    Policy rules = Blocks.of(policy).rest();
    PathLimits limits = PathLimits.lenient(Set.of(), rules).keepingPaths();
    Set<Placed> decisions = decisionsOf(rules, fabric);
    try {
      Network read = NetworkReader.read("the last file", file);
      for (UnaryOperator<Network> form : FORMS) {
        Change compiled = Compiler.compile(form.apply(read), fabric, rules, limits);
        if (decisionsOf(Policy.NONE.after(compiled, policy.version()), fabric).equals(decisions)) {
          return true;
        }
      }
      return false;
    } catch (NetworkException _) {
      return false;
    }
  }

  private static Set<Placed> decisionsOf(Policy policy, Fabric fabric) {
    var decisions = new HashSet<Placed>();
    for (SwitchId id : policy.switches()) {
      for (Entry entry : policy.sliceOn(id)) {
        if (!(entry instanceof Rule rule)) {
          decisions.add(new Placed(id, entry));
        } else if (!Compiler.isPartOfAPath(rule, fabric.require(id))) {
          decisions.add(
              new Placed(id, new Rule(rule.priority(), rule.match(), anyWay(rule.action()))));
        }
      }
    }
    return decisions;
  }

  /** A waypoint may be at an edge, so a packet that is delivered there may as well be sent on. */
  private static Action anyWay(Action action) {
    return switch (action) {
      case Action.Output to -> new Action.Output(1, Action.Output.NO_VLAN, to.setDscp());
      case Action.Towards to -> new Action.Output(1, Action.Output.NO_VLAN, to.setDscp());
      default -> action;
    };
  }
}
