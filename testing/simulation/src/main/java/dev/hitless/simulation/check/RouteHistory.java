package dev.hitless.simulation.check;

import dev.hitless.agent.core.pipeline.RouteEntries;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.engine.Engine;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The routes that each switch's tables have held at any time. */
final class RouteHistory {
  private final Engine engine;
  private final Fabric cabling;
  private final Map<SwitchId, Set<Flow>> entries = new HashMap<>();
  private final Map<SwitchId, TreeMap<Long, RouteTable>> since = new HashMap<>();

  RouteHistory(Engine engine, Fabric cabling) {
    this.engine = engine;
    this.cabling = cabling;
  }

  void bundleApplied(SwitchId on, List<Flow> removed, List<Flow> added) {
    Set<Flow> held = entries.computeIfAbsent(on, _ -> new LinkedHashSet<>());
    if (Stream.concat(removed.stream(), added.stream()).anyMatch(RouteEntries::isAt)) {
      removed.forEach(held::remove);
      added.stream().filter(RouteEntries::isAt).forEach(held::add);
      since
          .computeIfAbsent(on, _ -> new TreeMap<>())
          .put(engine.nowMicros(), RouteEntries.read(List.copyOf(held)));
    }
  }

  void tablesLost(SwitchId on) {
    bundleApplied(on, List.copyOf(entries.getOrDefault(on, Set.of())), List.of());
  }

  /** One that had none, as after a reboot, could only drop what it was sent. */
  boolean hadRoutes(SwitchId on, long micros) {
    var then = since.getOrDefault(on, new TreeMap<>()).floorEntry(micros);
    return then != null && !then.getValue().isNone();
  }

  /** All that a frame could then have reached from there, whatever its hash. */
  Set<SwitchId> onTheWay(SwitchId from, int label, long micros) {
    var reached = new HashSet<>(Set.of(from));
    for (var next = new ArrayDeque<>(reached); !next.isEmpty(); ) {
      SwitchId at = next.remove();
      var then = since.getOrDefault(at, new TreeMap<>()).floorEntry(micros);
      for (int port : then == null ? List.<Integer>of() : then.getValue().portsOf(label)) {
        if (cabling.require(at).links().get(port) instanceof Fabric.LinkEnd link
            && reached.add(link.peer().switchId())) {
          next.add(link.peer().switchId());
        }
      }
    }
    return reached;
  }
}
