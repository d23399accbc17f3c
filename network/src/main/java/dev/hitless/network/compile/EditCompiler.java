package dev.hitless.network.compile;

import dev.hitless.network.source.Effort;
import dev.hitless.network.source.Machines;
import dev.hitless.network.source.Machines.Machine;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.network.source.NetworkException;
import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.InterfaceIds;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Compiles what a few machines change in a network. It gives the compiler a {@link Sample} of the
 * network with and without them, and takes the difference. See journal/decisions/edits.md.
 */
public final class EditCompiler {
  /** What some machines of a network compile to, if the others are taken for granted. */
  private static final class Excerpt {
    private final Network network;
    private final PlacedNetwork placement;
    private final Effort effort;
    private final Map<IpVersion, StagePlan> plans = new EnumMap<>(IpVersion.class);
    private final Map<Integer, Endpoint> byKind = new HashMap<>();

    Excerpt(
        Machines all, List<Machine> some, UnaryOperator<Network> ports, PlacedNetwork placement) {
      this.placement = placement;
      network = ports.apply(all.among(some));
      effort = new Effort(network.start());
      some.forEach(each -> byKind.putIfAbsent(each.kind(), each.endpoint()));
      for (IpVersion version : network.versions()) {
        plans.put(
            version,
            StagePlan.of(network.in(version), version, effort)
                .orElseThrow(() -> network.start().error("it has too few stages")));
      }
    }

    /** All that an edge holds, given the kinds of machines that the other edges have. */
    Slice sliceOf(SwitchId edge, BitSet elsewhere) {
      var policy = new Entries(effort, edge::equals);
      Attachments.addTo(policy, network);
      plans.forEach(
          (version, plan) ->
              GroupRules.addEdge(
                  plan,
                  network.endpoints().stream()
                      .filter(each -> each.switchId().equals(edge))
                      .filter(each -> each.address().version() == version)
                      .toList(),
                  standIns(elsewhere, version, edge),
                  new Forwarding(placement, policy),
                  policy,
                  effort));
      return putOn(edge, Moves.addTo(policy.asWholePolicy(), network, placement));
    }

    /** What an edge with those kinds of machines holds in order to reach the others. */
    Slice targetsOf(SwitchId edge, BitSet kinds) {
      var policy = new Entries(effort, edge::equals);
      plans.forEach(
          (version, plan) ->
              GroupRules.addTargets(
                  plan,
                  standIns(kinds, version, edge),
                  new Forwarding(placement, policy),
                  policy,
                  effort));
      return putOn(edge, policy.asWholePolicy());
    }

    private List<Endpoint> standIns(BitSet kinds, IpVersion version, SwitchId on) {
      return kinds.stream()
          .mapToObj(byKind::get)
          .filter(each -> each.address().version() == version)
          .map(
              each -> new Endpoint(each.name(), on, each.attachment(), each.address(), each.line()))
          .toList();
    }

    private static Slice putOn(SwitchId edge, Change change) {
      return change.edits().get(edge) instanceof Edit edit ? edit.put() : Slice.EMPTY;
    }
  }

  private EditCompiler() {}

  /**
   * The change that makes of one network's policy exactly what {@link Compiler} makes of the other.
   *
   * @param form makes a network compile as it does at the cluster's format level
   * @param inUse what the first compiles to
   * @return empty if only compiling the whole network can tell, or if that would refuse it
   */
  public static Optional<Change> compile(
      Machines before,
      Machines after,
      UnaryOperator<Network> form,
      Fabric fabric,
      Policy inUse,
      PathLimits limits) {
    try {
      return Sample.of(before, after)
          .flatMap(sample -> compile(sample, before, after, form, fabric, inUse, limits))
          .filter(change -> WholeEffort.isAllowed(after, inUse, change));
    } catch (NetworkException _) {
      return Optional.empty();
    }
  }

  private static Optional<Change> compile(
      Sample sample,
      Machines before,
      Machines after,
      UnaryOperator<Network> form,
      Fabric fabric,
      Policy inUse,
      PathLimits limits) {
    UnaryOperator<Network> ports =
        network -> limits.givingPortsTo(form.apply(network), fabric, inUse);
    Network added = ports.apply(after.among(sample.added()));
    if (!added.usesUnderlay()
        || !added.throughOneOf().isEmpty()
        || added.endpoints().stream().anyMatch(EditCompiler::mayTakeAnInterfacesPort)) {
      return Optional.empty();
    }
    PlacedNetwork placement = PlacedNetwork.of(added, fabric, inUse, limits);
    var old = new Excerpt(before, sample.before(), ports, placement);
    var fresh = new Excerpt(after, sample.after(), ports, placement);
    Excerpt whole = null;
    var edits = new TreeMap<SwitchId, Edit>();
    for (SwitchId home : sample.homes()) {
      BitSet elsewhere = sample.kindsBeside(home);
      if (sample.changesThroughout(home)) {
        whole = whole == null ? new Excerpt(after, after.all(), ports, placement) : whole;
        edits.put(home, Edit.between(inUse.sliceOn(home), whole.sliceOf(home, elsewhere)));
      } else {
        edits.put(home, Edit.between(old.sliceOf(home, elsewhere), fresh.sliceOf(home, elsewhere)));
      }
    }
    sample
        .otherEdges()
        .forEach(
            (kinds, edges) -> {
              SwitchId first = edges.getFirst();
              Edit edit = Edit.between(old.targetsOf(first, kinds), fresh.targetsOf(first, kinds));
              edges.forEach(edge -> edits.put(edge, edit));
            });
    edits.values().removeIf(Edit::isEmpty);
    return Optional.of(new Change(edits, false));
  }

  private static boolean mayTakeAnInterfacesPort(Endpoint endpoint) {
    return endpoint.attachment().interfaceId().isEmpty()
        && endpoint.attachment().port() >= InterfaceIds.FIRST_PORT;
  }
}
