package dev.hitless.network.apply;

import dev.hitless.network.compile.Compiler;
import dev.hitless.network.compile.PathLimits;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Slice;
import java.util.Optional;
import java.util.Set;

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

  private static boolean sendsOver(Set<Port> links, Slice slice, Fabric.Switch on) {
    return slice.sendsTo(
        port ->
            on.links().get(port) instanceof Fabric.LinkEnd link
                && (links.contains(link.peer()) || links.contains(new Port(on.id(), port))));
  }

  /** The underlay goes around what it can, but another waypoint may be better. */
  private static boolean isImpairedWaypoint(Slice slice, Fabric.Switch on, Set<Port> dead) {
    return slice.usesUnderlay()
        && !Compiler.transitRules(slice).isEmpty()
        && on.links().entrySet().stream()
            .anyMatch(
                link ->
                    link.getValue().draining()
                        || dead.contains(link.getValue().peer())
                        || dead.contains(new Port(on.id(), link.getKey())));
  }

  /**
   * The same network and blocks, on the best paths that there are. Empty if the policy uses nothing
   * that drains or is down, or can't be given other paths.
   */
  public static Optional<Change> reroute(TenantState then, Fabric fabric, PathLimits limits) {
    Policy policy = then.policy();
    if (policy.switches().stream()
        .flatMap(id -> fabric.find(id).stream())
        .noneMatch(
            on ->
                areUsedBy(policy.sliceOn(on.id()), on)
                    || isImpairedWaypoint(policy.sliceOn(on.id()), on, limits.deadLinks())
                    || sendsOver(limits.deadLinks(), policy.sliceOn(on.id()), on))) {
      return Optional.empty();
    }
    try {
      // A file that an earlier release compiled may now get tracked replies, or address checks.
      Network read = NetworkReader.readStored("the last file", then.file());
      Network network =
          CompiledPolicies.tracks(policy)
              ? CompiledPolicies.inFormOf(policy, read, fabric)
              : read.withoutTracking();
      var unhurried = new TenantState(policy, then.file(), then.compiled(), false);
      return Optional.of(FileCommit.of(then.file(), network, fabric, limits, unhurried).policy())
          .map(EndedLeases.allOf(policy)::addTo)
          .filter(whole -> changesOnlyRules(policy.differenceMadeBy(whole)));
    } catch (NetworkException | OverwriteException _) {
      return Optional.empty();
    }
  }

  private static boolean changesOnlyRules(Change difference) {
    return !difference.edits().isEmpty()
        && difference.edits().values().stream().allMatch(edit -> edit.put().attachmentCount() == 0);
  }

  /** Whether {@link #reroute} can have made the later of the earlier. */
  public static boolean differOnlyInPaths(TenantState earlier, TenantState later) {
    Blocks blocks = Blocks.of(earlier.policy());
    return !later.file().isEmpty()
        && later.file().equals(earlier.file())
        && Blocks.of(later.policy()).all().equals(blocks.all())
        && blocks.editsSince(earlier.compiled()).edits().isEmpty();
  }
}
