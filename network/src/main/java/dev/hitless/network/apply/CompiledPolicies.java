package dev.hitless.network.apply;

import dev.hitless.network.compile.Compiler;
import dev.hitless.network.compile.ForgedErrors;
import dev.hitless.network.compile.PathLimits;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Entry;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.InterfaceIds;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Tells the rules that a file compiles to from those that only claim it as their source. */
public final class CompiledPolicies {
  /** As this release compiles, and as earlier ones did. */
  private static final List<UnaryOperator<Network>> FORMS =
      List.of(
          UnaryOperator.identity(),
          Network::belowLevel14,
          Network::belowLevel11,
          Network::belowLevel10,
          Network::withoutTracking,
          Network::belowLevel6);

  private CompiledPolicies() {}

  /** The network as it compiles at the format level at which that tracking policy was compiled. */
  static Network inFormOf(Policy policy, Network network, Fabric fabric) {
    if (ForgedErrors.areIn(policy)) {
      return network;
    } else if (passesErrorsBySides(policy)) {
      return network.belowLevel10();
    }
    return hasErrorRulesOfLevel10(policy, network, fabric)
        ? network.belowLevel11()
        : network.belowLevel14();
  }

  /** Whether it was compiled below format level 14, and its file gets other rules at that level. */
  public static boolean lackGatewaysChecks(TenantState tenant, Fabric fabric) {
    Policy policy = tenant.compiled();
    if (tenant.file().isEmpty() || !hasTrackedGateway(policy) || ForgedErrors.areIn(policy)) {
      return false;
    }
    try {
      Network network = NetworkReader.readStored("the last file", tenant.file());
      return Compiler.compile(network, fabric, policy, PathLimits.lenient(Set.of(), policy))
          .edits()
          .values()
          .stream()
          .anyMatch(edit -> ForgedErrors.areIn(edit.put()));
    } catch (NetworkException _) {
      return policy.edges().stream().anyMatch(id -> !ForgedErrors.of(policy.sliceOn(id)).isEmpty());
    }
  }

  private static boolean hasTrackedGateway(Policy policy) {
    return policy.edges().stream()
        .map(policy::sliceOn)
        .filter(Slice::tracksConnections)
        .flatMap(slice -> slice.attachments().stream())
        .flatMap(each -> each.addressing().addresses().stream())
        .anyMatch(address -> !address.isSingle());
  }

  /** Only those of prefixes differ from level 11's, and they depend on no path. */
  private static boolean hasErrorRulesOfLevel10(Policy policy, Network network, Fabric fabric) {
    if (network.clauses().stream()
        .noneMatch(each -> each.from().namesPrefixes() || each.to().namesPrefixes())) {
      return false;
    }
    return Compiler.compile(
            network.belowLevel14(), fabric, policy, PathLimits.lenient(Set.of(), policy))
        .edits()
        .entrySet()
        .stream()
        .anyMatch(
            edit ->
                !errorsIn(edit.getValue().put()).equals(errorsIn(policy.sliceOn(edit.getKey()))));
  }

  private static Set<Match> errorsIn(Slice slice) {
    return slice
        .rulesAboutConnections()
        .filter(rule -> !Compiler.isBlock(rule) && !rule.looksErrorsUp())
        .map(Rule::match)
        .filter(match -> match.valueOf(MatchField.RELATED) == 1)
        .collect(Collectors.toSet());
  }

  /** Whether rules of format level 10 let errors pass about other addresses than they name. */
  public static boolean passErrorsOfOtherAddresses(TenantState tenant, Fabric fabric) {
    if (tenant.file().isEmpty()
        || !hasErrorsFromAnySource(tenant.compiled())
        || ForgedErrors.areIn(tenant.compiled())) {
      return false;
    }
    try {
      Network network = NetworkReader.readStored("the last file", tenant.file());
      return hasErrorRulesOfLevel10(tenant.compiled(), network, fabric);
    } catch (NetworkException _) {
      return true;
    }
  }

  private static boolean hasErrorsFromAnySource(Policy policy) {
    return policy.switches().stream()
        .flatMap(id -> errorsIn(policy.sliceOn(id)).stream())
        .anyMatch(
            match ->
                match.ipSrc().length() == 0
                    && !match.names(MatchField.SRC_GROUP)
                    && !match.names(MatchField.CONNECTION_END));
  }

  /** So do all tracked files that were compiled below format level 10. */
  private static boolean passesErrorsBySides(Policy policy) {
    return policy.switches().stream()
        .flatMap(id -> policy.sliceOn(id).rulesAboutConnections())
        .filter(rule -> !rule.looksErrorsUp())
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
      // The owner may have passed over ports that others had.
      limits = limits.without(portsPassedOverBy(policy));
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
    return policy.tracksConnections();
  }

  /** Whether the policy is what the tenant's last file was compiled to, with any blocks. */
  public static boolean differOnlyInBlocks(TenantState tenant) {
    return tenant.policy().switchesThatDifferFrom(tenant.compiled()).isEmpty()
        || Blocks.of(tenant.policy()).editsSince(tenant.compiled()).edits().isEmpty();
  }

  /** The ports that its interfaces would have been given, had no other tenant had them. */
  public static Set<Port> portsPassedOverBy(Policy policy) {
    var ports = new HashSet<Port>();
    for (SwitchId on : policy.switches()) {
      Slice slice = policy.sliceOn(on);
      slice
          .attachmentsWithIds()
          .forEach(
              each ->
                  InterfaceIds.portsOf(each.interfaceId()).stream()
                      .takeWhile(port -> port != each.port())
                      .filter(port -> !slice.hasAttachment(port, Attachment.UNTAGGED))
                      .forEach(port -> ports.add(new Port(on, port))));
    }
    return ports;
  }
}
