package dev.hitless.network.apply;

import dev.hitless.network.compile.Compiler;
import dev.hitless.network.compile.PathLimits;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Change;
import dev.hitless.policy.Entry;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Tells the rules that a file compiles to from those that only claim it as their source. */
public final class CompiledPolicies {
  /** As this release compiles, and as earlier ones did. */
  private static final List<UnaryOperator<Network>> FORMS =
      List.of(
          UnaryOperator.identity(),
          Network::belowLevel10,
          Network::withoutTracking,
          Network::belowLevel6);

  private CompiledPolicies() {}

  /** The network as it compiles at the format level at which that tracking policy was compiled. */
  static Network inFormOf(Policy policy, Network network) {
    return passesErrorsBySides(policy) ? network.belowLevel10() : network;
  }

  /** So do all tracked files that were compiled below format level 10. */
  private static boolean passesErrorsBySides(Policy policy) {
    return policy.switches().stream()
        .flatMap(id -> policy.sliceOn(id).rulesAboutConnections())
        .map(Rule::match)
        .anyMatch(
            match ->
                match.valueOf(MatchField.RELATED) == 1
                    && match.valueOf(MatchField.REPLY) == Match.ANY);
  }

  /**
   * Whether the policy, apart from its blocks, is exactly what the tenant's last file was compiled
   * to, or what applying that file would give now.
   */
  public static boolean comeFrom(
      String file, Policy policy, TenantState tenant, Fabric fabric, Set<Port> deadLinks) {
    if (CopyMark.areAlike(file, tenant.file())
        && Blocks.of(policy).editsSince(tenant.compiled()).edits().isEmpty()) {
      return true;
    }
    Policy rules = Blocks.of(policy).rest();
    PathLimits limits = PathLimits.lenient(deadLinks, tenant.policy());
    try {
      Network read = NetworkReader.readStored("the source", file);
      for (UnaryOperator<Network> form : FORMS) {
        Change compiled =
            EndedLeases.allOf(policy)
                .addTo(Compiler.compile(form.apply(read), fabric, tenant.policy(), limits));
        if (rules.differenceMadeBy(fabric.labels().applyTo(compiled)).edits().values().stream()
            .allMatch(edit -> verdictsOf(edit.put()).equals(verdictsOf(edit.delete())))) {
          return true;
        }
      }
      return false;
    } catch (NetworkException _) {
      return false;
    }
  }

  /**
   * Whether an earlier release has left the tenant with rules that let more through than its file
   * and its blocks say: replies that are not tracked, the ICMP errors of any connection, or IPv6
   * past a block.
   */
  public static boolean areOutdated(TenantState tenant, Fabric fabric) {
    Policy policy = tenant.policy();
    if (tenant.file().isEmpty()) {
      return false;
    } else if (Blocks.of(policy).leaveIpv6Open()) {
      return true;
    } else if (tracks(tenant.compiled())) {
      return passesErrorsBySides(tenant.compiled());
    }
    try {
      Network network = NetworkReader.readStored("the last file", tenant.file());
      return network.clauses().stream().anyMatch(Network.Clause::tracked)
          && Compiler.compile(network, fabric, policy, PathLimits.lenient(Set.of(), policy))
              .edits()
              .values()
              .stream()
              .anyMatch(edit -> edit.put().tracksConnections());
    } catch (NetworkException _) {
      // A file that can't be compiled any more must be looked at too.
      return true;
    }
  }

  /** Programs bring rules that another release has compiled, and each tells openers differently. */
  private static Slice verdictsOf(Slice slice) {
    var entries = new ArrayList<Entry>(slice.attachments());
    slice.rules().forEach(rule -> Compiler.withoutTurning(rule).ifPresent(entries::add));
    return Slice.of(entries);
  }

  static boolean tracks(Policy policy) {
    return policy.switches().stream().anyMatch(id -> policy.sliceOn(id).tracksConnections());
  }
}
