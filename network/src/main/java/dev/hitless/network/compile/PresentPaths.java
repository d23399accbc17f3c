package dev.hitless.network.compile;

import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The explicit paths of a compiled policy, read back from its rules. */
final class PresentPaths {
  private record Way(Port out, SwitchId target) {}

  static final PresentPaths NONE = new PresentPaths(Policy.NONE, Optional.empty());

  private final NavigableMap<Prefix, SwitchId> edges = new TreeMap<>();
  private final Map<Prefix, SwitchId> secondPlaces = new HashMap<>();
  private final Set<Way> ways = new HashSet<>();

  PresentPaths(Policy policy, Optional<SwitchId> waypoint) {
    for (SwitchId edge : policy.edges()) {
      for (Attachment each : policy.sliceOn(edge).attachments()) {
        for (Prefix address : each.addressing().addresses()) {
          if (edges.putIfAbsent(address, edge) instanceof SwitchId other) {
            boolean isFirst = passesCopiesOn(policy.sliceOn(edge), address);
            edges.put(address, isFirst ? edge : other);
            secondPlaces.put(address, isFirst ? other : edge);
          }
        }
      }
    }
    for (SwitchId on : policy.switches()) {
      for (Rule rule : policy.sliceOn(on).rules()) {
        if (rule.action() instanceof Action.Output to && !to.delivers()) {
          targetsOf(rule, waypoint.filter(turn -> !turn.equals(on)))
              .forEach(target -> ways.add(new Way(new Port(on, to.port()), target)));
        }
      }
    }
  }

  private static boolean passesCopiesOn(Slice slice, Prefix address) {
    return slice.rules().stream()
        .anyMatch(
            rule -> rule.priority() == Priorities.COPIES && rule.match().ipDst().equals(address));
  }

  private Stream<SwitchId> targetsOf(Rule rule, Optional<SwitchId> waypointAhead) {
    Prefix bound = rule.match().ipDst();
    boolean isFirstHop = rule.priority() >= Priorities.FILTER;
    if (Compiler.leadsToWaypoint(rule) || (isFirstHop && waypointAhead.isPresent())) {
      return waypointAhead.stream();
    } else if (!isFirstHop
        && (rule.priority() == Priorities.COPIES || rule.match().inPort() != Match.ANY)) {
      return Stream.ofNullable(secondPlaces.get(bound));
    }
    // Neighbouring endpoints may share a rule, which is not for the endpoints inside them.
    var targets = new ArrayList<SwitchId>();
    for (var next = edges.ceilingEntry(bound);
        next != null && bound.contains(next.getKey());
        next = edges.higherEntry(next.getKey().last())) {
      targets.add(next.getValue());
    }
    return targets.stream();
  }

  boolean lead(Port out, SwitchId target) {
    return ways.contains(new Way(out, target));
  }
}
