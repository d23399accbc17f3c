package dev.hitless.simulation.check;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;
import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Entry;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.simulation.reference.Item;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A version goes only once each switch that may hold its packets has been seen to run since it was
 * last stamped, or else 12 s after that. No commit is an excuse, whatever it needs.
 */
final class CollectionWatch {
  /** Controllers count whole milliseconds. */
  private static final long WITHOUT_EVIDENCE_MICROS = 12 * SECOND - MILLISECOND;

  private final Engine engine;
  private final Map<SwitchId, Long> ranMicros = new HashMap<>();

  private final RouteHistory routes;

  CollectionWatch(Engine engine, RouteHistory routes) {
    this.routes = routes;
    this.engine = engine;
  }

  /** Its agent has answered an order, or a frame has crossed one of its links and come back. */
  void ran(SwitchId on) {
    ranMicros.put(on, engine.nowMicros());
  }

  void collected(TenantWatch tenant, int version, Ledger ledger) {
    long endedMicros =
        tenant.slices().stream().mapToLong(each -> each.stampedUntil(version)).max().orElseThrow();
    if (endedMicros <= engine.nowMicros() - WITHOUT_EVIDENCE_MICROS) {
      return;
    }
    engine.reach(RarePath.COLLECTED_ON_EVIDENCE);
    Set<SwitchId> carrying = carrying(tenant, version, endedMicros);
    for (Fabric.Switch on : ledger.fabric().switches()) {
      Check.NO_COMMITTED_FLOW_REMOVED.require(
          ranMicros.getOrDefault(on.id(), Long.MIN_VALUE) >= endedMicros
              || tenant.on(on.id()).wasEvictedWith(version)
              || !(carrying.contains(on.id())
                  || mayPassOn(on, tenant.history().carriedBy(version).on(on.id()))),
          () ->
              "%s's version %d went, and %s may still hold its packets"
                  .formatted(tenant.history(), version, on.id()));
    }
  }

  private static boolean mayPassOn(Fabric.Switch on, Set<Entry> slice) {
    return (!slice.isEmpty() && slice.stream().noneMatch(Attachment.class::isInstance))
        || slice.stream()
            .anyMatch(
                entry ->
                    entry instanceof Rule rule
                        && rule.action() instanceof Action.Output to
                        && on.links().containsKey(to.port()));
  }

  /** Packets from or to an evicted switch are given up. */
  private Set<SwitchId> carrying(TenantWatch tenant, int version, long micros) {
    var switches = new HashSet<SwitchId>();
    for (Item item : tenant.history().carriedBy(version).rules()) {
      if (item.entry() instanceof Rule(_, _, Action.Towards to)
          && Stream.of(item.on(), to.target())
              .noneMatch(end -> tenant.on(end).wasEvictedWith(version))) {
        switches.addAll(routes.onTheWay(item.on(), to.label(), micros));
      }
    }
    switches.removeIf(on -> !routes.hadRoutes(on, micros));
    return switches;
  }
}
