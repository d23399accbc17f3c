package dev.hitless.simulation.cluster;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;

import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.simulation.scenario.Scenario;
import dev.hitless.softswitch.pipeline.Verdict;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Write;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A flow cache that lags behind the tables, as Open vSwitch's does. It holds what the tables did
 * with each real frame, and no answer of the agent may confirm what one of those contradicts.
 * Packets needn't go by it: to the next switch, a stale stamp is a packet that a link has held.
 */
public final class CachedFlows {
  private record Key(int port, ByteBuffer frame) {
    boolean isAtAnEdge() {
      return port <= Scenario.LINK_PORTS_ABOVE;
    }
  }

  private record Stale(Key key, Verdict cached, int tenant, long sinceMicros) {}

  private final Cluster cluster;
  private final Engine engine;
  private final SwitchNode switchNode;
  private final boolean exists;
  private final Map<Key, Verdict> current = new LinkedHashMap<>();
  private final List<Stale> stale = new ArrayList<>();
  private final Map<Order, Long> receivedMicros = new IdentityHashMap<>();
  private final Map<Integer, Write> lastWrites = new HashMap<>();

  CachedFlows(Cluster cluster, SwitchNode switchNode) {
    this.cluster = cluster;
    this.switchNode = switchNode;
    engine = cluster.engine();
    exists = engine.networkDice().percent(40);
  }

  boolean exists() {
    return exists;
  }

  public void put(int port, byte[] frame, Verdict verdict) {
    if (exists) {
      current.put(new Key(port, ByteBuffer.wrap(frame)), verdict);
    }
  }

  /** Nothing is promised of what somebody else has done to the tables. */
  void clear() {
    current.clear();
    stale.clear();
  }

  /** The switch chooses other links by itself, which the next bundle must not be blamed for. */
  void onCarrierChanged() {
    current.replaceAll((key, _) -> switchNode.forward(key.port(), key.frame().array()));
  }

  void onBundle() {
    int before = stale.size();
    current.entrySet().removeIf(this::turnsStale);
    if (stale.size() > before) {
      engine.reach(RarePath.CACHED_FLOW_WAS_STALE);
      revise(() -> {});
    }
  }

  private boolean turnsStale(Map.Entry<Key, Verdict> entry) {
    Key key = entry.getKey();
    Verdict cached = entry.getValue();
    Verdict fresh = switchNode.forward(key.port(), key.frame().array());
    if (outcome(fresh).equals(outcome(cached))) {
      // It may have passed to another tenant, whose later changes are the ones to contradict it.
      entry.setValue(fresh);
      return false;
    }
    int tenant =
        Stream.concat(cached.hits().stream(), fresh.hits().stream())
            .mapToInt(CachedFlows::tenantOf)
            .max()
            .orElse(0);
    return stale.add(new Stale(key, cached, tenant, engine.nowMicros()));
  }

  private static List<Key> outcome(Verdict verdict) {
    return verdict.departures().stream()
        .map(left -> new Key(left.port(), ByteBuffer.wrap(left.frame())))
        .toList();
  }

  private static int tenantOf(Flow flow) {
    return (int) flow.cookie();
  }

  /** Some time later, all that is stale now has gone. */
  void revise(Runnable then) {
    long beganMicros = engine.nowMicros();
    boolean slow = cluster.isStormy() && engine.networkDice().percent(5);
    engine.after(
        engine.networkDice().spread(MILLISECOND, (slow ? 300 : 20) * MILLISECOND),
        () -> {
          stale.removeIf(entry -> entry.sinceMicros() <= beganMicros);
          then.run();
        });
  }

  void onOrder(Order order) {
    if (exists && order.hasWrite()) {
      lastWrites.put(order.getWrite().getTenant(), order.getWrite());
    } else if (exists && (order.hasSurvey() || order.hasListSlices())) {
      receivedMicros.put(order, engine.nowMicros());
    }
  }

  void onAnswer(Order order, Report report, long decidedMicros) {
    Long askedMicros = receivedMicros.remove(order);
    for (Stale entry : stale) {
      boolean contradicted =
          report.hasWritten()
              ? entry.sinceMicros() <= decidedMicros && contradicts(entry, order.getWrite())
              : askedMicros != null
                  && entry.sinceMicros() < askedMicros
                  && entry.key().isAtAnEdge()
                  && (report.hasSurveyed() || report.hasSliceList());
      Check.CONFIRMED_IS_TRUE_OF_PACKETS.require(
          !contradicted,
          () ->
              "%s answered %s while it still cached %s"
                  .formatted(switchNode, report.getKindCase(), entry.cached().hits()));
    }
  }

  /** A packet of an older version may still be forwarded, but not to a place that is given up. */
  private boolean contradicts(Stale entry, Write write) {
    int version = (int) Headers.of(entry.key().frame().array()).get(Field.ETH_SRC);
    return entry.tenant() == write.getTenant()
        && write.equals(lastWrites.get(entry.tenant()))
        && (entry.key().isAtAnEdge()
            || version == write.getCommitted().getVersion()
            || outcome(entry.cached()).stream()
                .anyMatch(exit -> exit.isAtAnEdge() && !holds(entry.tenant(), exit)));
  }

  private boolean holds(int tenant, Key exit) {
    long vlan = Headers.of(exit.frame().array()).get(Field.VLAN_VID);
    return switchNode.flows().stream()
        .anyMatch(
            flow ->
                flow.table() == PipelineLayout.ATTACHMENTS
                    && tenantOf(flow) == tenant
                    && flow.match().value(Field.IN_PORT) == exit.port()
                    && flow.match().value(Field.VLAN_VID) == vlan);
  }
}
