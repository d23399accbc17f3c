package dev.hitless.simulation.cluster;

import dev.hitless.openflow.flow.Flow;
import dev.hitless.wire.agent.Order;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Dates the confirmations that a wait for the flow cache sets free. They were decided before it
 * began, and if it overtook an earlier wait, some of them before that one began.
 */
final class HeldAnswers {
  private final Map<Long, Long> overtakenByBeginning = new HashMap<>();
  private final Map<Order, Long> receivedMicros = new IdentityHashMap<>();
  private final Map<Integer, Long> changedMicrosByTenant = new HashMap<>();

  /**
   * For a write, its tenant's last change before a write of a newer epoch came, if there was one.
   */
  private final Map<Order, Long> ownChangeMicros = new IdentityHashMap<>();

  private final Map<Integer, Order> lastWriteByTenant = new HashMap<>();

  void onOrder(Order order, long nowMicros) {
    if (order.hasWrite()) {
      int tenant = order.getWrite().getTenant();
      Order before = lastWriteByTenant.put(tenant, order);
      long changed = changedMicrosByTenant.getOrDefault(tenant, 0L);
      if (before != null
          && before.getEpoch() < order.getEpoch()
          && changed > receivedMicros.getOrDefault(before, Long.MAX_VALUE)) {
        ownChangeMicros.put(before, changed);
      }
    }
    if (order.hasWrite() || order.hasSurvey()) {
      receivedMicros.put(order, nowMicros);
    }
  }

  void onChanged(List<Flow> flows, long nowMicros) {
    flows.forEach(flow -> changedMicrosByTenant.put((int) flow.cookie(), nowMicros));
  }

  void onOvertaking(long beganMicros, long overtakenBeganMicros) {
    overtakenByBeginning.put(beganMicros, overtakenBeganMicros);
  }

  /** Never before the order came, nor before a write's tenant last changed on the switch. */
  long decidedMicros(Order order, long latestMicros) {
    Long received = receivedMicros.remove(order);
    Long own = ownChangeMicros.remove(order);
    Long overtaken = overtakenByBeginning.get(latestMicros);
    if (received == null || overtaken == null) {
      return latestMicros;
    }
    long changed =
        order.hasWrite() ? changedMicrosByTenant.getOrDefault(order.getWrite().getTenant(), 0L) : 0;
    return Math.clamp(Math.max(received, own == null ? changed : own), overtaken, latestMicros);
  }
}
