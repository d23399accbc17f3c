package dev.hitless.network.apply;

import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Slice;
import dev.hitless.policy.TenantId;
import java.util.Optional;

/** Finds what a policy has on switches and links that drain. */
public final class Drains {
  private Drains() {}

  /** Whether the switch drains, or one of its links. */
  public static boolean touch(Fabric.Switch on) {
    return on.draining() || on.links().values().stream().anyMatch(Fabric.LinkEnd::draining);
  }

  static boolean areUsedBy(Slice slice, Fabric.Switch on) {
    return on.draining()
        || slice.sendsTo(port -> on.links().containsKey(port) && on.links().get(port).draining());
  }

  /**
   * The same network and blocks, on paths that don't drain. Empty if the policy needs no other
   * paths, or can't be given any.
   *
   * @param source what it was committed with, which need not be a network
   */
  public static Optional<Change> reroute(
      TenantId tenant, Policy policy, String source, Fabric fabric, boolean seesIcmpTypes) {
    if (policy.switches().stream()
        .flatMap(id -> fabric.find(id).stream())
        .noneMatch(on -> areUsedBy(policy.sliceOn(on.id()), on))) {
      return Optional.empty();
    }
    try {
      Network network = NetworkReader.read(tenant.value(), source);
      var then = new TenantState(policy, source, policy, false);
      return Optional.of(
          FileCommit.of(source, seesIcmpTypes ? network : network.belowLevel6(), fabric, then)
              .policy());
    } catch (NetworkException | OverwriteException _) {
      return Optional.empty();
    }
  }
}
