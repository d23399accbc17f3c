package dev.hitless.network.compile;

import static dev.hitless.network.compile.Priorities.TO_DESTINATION;
import static dev.hitless.network.compile.Priorities.TO_WAYPOINT;
import static dev.hitless.policy.Match.ANY;

import dev.hitless.network.compile.Routes.Hop;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.policy.Action;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The rules that carry an allowed packet on from the switch where it entered. */
final class Forwarding {
  private final Routes routes;
  private final Optional<SwitchId> waypoint;
  private final Entries policy;
  private final boolean usesUnderlay;
  private final Set<Port> sendingToWaypoint = new HashSet<>();
  private final Map<Prefix, Set<SwitchId>> sendingTo = new HashMap<>();

  Forwarding(PlacedNetwork placement, Entries policy) {
    this.routes = placement.routes();
    this.waypoint = placement.waypoint();
    this.policy = policy;
    usesUnderlay = placement.usesUnderlay();
  }

  /**
   * Lays the path, and gives the action that starts a packet on it, which is the same for all
   * sources on one switch. The way to the waypoint only gets nearer to it and the way on only gets
   * further, so no link carries both in one direction, and the port that a packet came in by tells
   * which way it is on.
   */
  Action connect(Endpoint source, Endpoint target) {
    SwitchId turn = waypoint.orElse(source.switchId());
    PlacedNetwork.requireConnected(routes, source, turn);
    PlacedNetwork.requireConnected(routes, target, turn);
    if (usesUnderlay) {
      Action atTurn = carryOn(turn, target);
      if (turn.equals(source.switchId())) {
        return atTurn;
      }
      lay(turn, target, atTurn);
      return new Action.Towards(turn, Action.Output.KEEP_DSCP);
    }
    List<Hop> approach = routes.path(source.switchId(), turn);
    for (int i = 1; i < approach.size() && sendingToWaypoint.add(approach.get(i - 1).in()); i++) {
      Match arriving = from(approach.get(i - 1).in().number());
      Hop next = approach.get(i);
      policy.put(
          next.out().switchId(),
          new Rule(TO_WAYPOINT, arriving.in(target.address().version()), onto(next)));
    }
    List<Hop> departure = routes.path(turn, target.switchId());

    for (int i = approach.isEmpty() ? 1 : 0; i <= departure.size(); i++) {
      SwitchId at = i == 0 ? turn : departure.get(i - 1).in().switchId();
      if (!lay(at, target, step(departure, i, target))) {
        // The paths to one target form a tree, so the rest is there too.
        break;
      }
    }
    return approach.isEmpty() ? step(departure, 0, target) : onto(approach.getFirst());
  }

  /** Has the target's switch deliver what the underlay brings for it. */
  void deliver(Endpoint target) {
    lay(target.switchId(), target, step(List.of(), 0, target));
  }

  private Action carryOn(SwitchId from, Endpoint target) {
    if (from.equals(target.switchId())) {
      return step(List.of(), 0, target);
    }
    deliver(target);
    return new Action.Towards(target.switchId(), Action.Output.KEEP_DSCP);
  }

  /** Gives that switch its rule for the target. False if it has it already. */
  private boolean lay(SwitchId at, Endpoint target, Action action) {
    boolean isNew = sendingTo.computeIfAbsent(target.address(), _ -> new HashSet<>()).add(at);
    if (isNew) {
      var bound = new Match(ANY, Prefix.ANY, target.address(), ANY, ANY, ANY, ANY);
      policy.put(at, new Rule(TO_DESTINATION + target.address().length(), bound, action));
    }
    return isNew;
  }

  private static Action step(List<Hop> path, int index, Endpoint target) {
    return index < path.size()
        ? onto(path.get(index))
        : new Action.Output(
            target.attachment().port(), target.attachment().vlan(), Action.Output.KEEP_DSCP);
  }

  private static Action onto(Hop hop) {
    return new Action.Output(hop.out().number(), Action.Output.NO_VLAN, Action.Output.KEEP_DSCP);
  }

  static Match from(int port) {
    return new Match(port, Prefix.ANY, Prefix.ANY, ANY, ANY, ANY, ANY);
  }
}
