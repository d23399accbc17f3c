package dev.hitless.controller.core.underlay;

import dev.hitless.policy.Fabric;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchLabels;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * What the routes of a switch's neighbours show of its own. Routes have no gap and no loop. So if a
 * neighbour sends it a key, it has a route for that key, which leads to no such neighbour.
 *
 * @param sentThere for each neighbour that has told, the keys that it sends to the switch
 */
record InferredRoutes(
    Fabric.Switch silent, SwitchLabels labels, Map<SwitchId, RouteTable> sentThere) {
  /** Has every port that the switch may send a key to. */
  RouteTable table() {
    var bounds = new TreeSet<Integer>();
    for (RouteTable told : sentThere.values()) {
      told.runs().forEach(run -> bounds.addAll(List.of(run.first(), run.last() + 1)));
    }
    for (int port : silent.links().keySet()) {
      for (int layer = 0; layer < RouteTable.LAYERS; layer++) {
        int key = layer * RouteTable.KEYS_PER_LAYER + labels.of(neighbourAt(port));
        bounds.addAll(List.of(key, key + 1));
      }
    }
    List<Integer> starts = List.copyOf(bounds);
    return RouteTable.of(
        labels.of(silent.id()),
        IntStream.range(1, starts.size())
            .mapToObj(
                at ->
                    new RouteTable.Run(
                        starts.get(at - 1), starts.get(at) - 1, portsOf(starts.get(at - 1))))
            .toList());
  }

  /** Shortest paths may have gone around it already. Where a detour is direct, so are they. */
  private List<Integer> portsOf(int key) {
    for (int layer = 1; key < RouteTable.KEYS_PER_LAYER && layer < RouteTable.LAYERS; layer++) {
      List<Integer> detour = shownFor(layer * RouteTable.KEYS_PER_LAYER + key);
      if (!detour.isEmpty() && detour.stream().allMatch(port -> leadsToTarget(port, key))) {
        return detour;
      }
    }
    return shownFor(key);
  }

  /**
   * A neighbour that has not told may be where the route leads. But it is passed over if the only
   * other choice is a link to the target itself, or one blank leaf would make its spine useless.
   */
  private List<Integer> shownFor(int key) {
    List<Integer> possible =
        silent.links().keySet().stream()
            .filter(port -> toldAt(port).portsOf(key).isEmpty())
            .toList();
    List<Integer> direct = possible.stream().filter(port -> leadsToTarget(port, key)).toList();
    boolean isDirect =
        !direct.isEmpty()
            && possible.stream().allMatch(port -> direct.contains(port) || toldAt(port).isNone());
    boolean hasRoute =
        possible.size() < silent.links().size()
            || (isDirect
                && key < RouteTable.KEYS_PER_LAYER
                && direct.stream().anyMatch(this::isInUse));
    return !hasRoute ? List.of() : isDirect ? direct : possible;
  }

  private boolean leadsToTarget(int port, int key) {
    return labels.of(neighbourAt(port)) == key % RouteTable.KEYS_PER_LAYER
        && !linkAt(port).draining();
  }

  /** Whether some shortest path comes in by it. */
  private boolean isInUse(int port) {
    return toldAt(port).runs().stream().anyMatch(run -> run.first() < RouteTable.KEYS_PER_LAYER);
  }

  private RouteTable toldAt(int port) {
    return sentThere.getOrDefault(neighbourAt(port), RouteTable.NONE);
  }

  private SwitchId neighbourAt(int port) {
    return linkAt(port).peer().switchId();
  }

  private Fabric.LinkEnd linkAt(int port) {
    return Objects.requireNonNull(silent.links().get(port));
  }
}
