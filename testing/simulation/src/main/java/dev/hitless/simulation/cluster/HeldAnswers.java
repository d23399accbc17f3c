package dev.hitless.simulation.cluster;

import dev.hitless.openflow.flow.Flow;
import dev.hitless.simulation.check.Flows;
import dev.hitless.wire.agent.Order;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Dates the confirmations that a wait for the flow cache sets free. They were decided before it
 * began, and long before if the agent was paused, or if it overtook an earlier wait.
 */
final class HeldAnswers {
  private final Map<Long, Long> earliestByBeginning = new HashMap<>();
  private final Map<Order, Long> receivedMicros = new IdentityHashMap<>();
  private final Map<Integer, Long> changedMicrosByTenant = new HashMap<>();

  /** Without one whose stamp an unanswered write has too: the tables can't tell those apart. */
  private final Map<Integer, Order> lastWriteByTenant = new HashMap<>();

  /** When a write reached the tables, if no later write of its tenant had come. */
  private final Map<Order, Long> madeMicros = new IdentityHashMap<>();

  /** Those of them that a write of a newer epoch followed, with no change in between. */
  private final Map<Order, Long> ownChangeMicros = new IdentityHashMap<>();

  void onOrder(Order order, long nowMicros) {
    if (order.hasWrite()) {
      int tenant = order.getWrite().getTenant();
      Order before = lastWriteByTenant.remove(tenant);
      if (receivedMicros.keySet().stream().noneMatch(other -> stampAlike(other, order))) {
        lastWriteByTenant.put(tenant, order);
      }
      if (before != null
          && madeMicros.remove(before) instanceof Long made
          && before.getEpoch() < order.getEpoch()
          && made.equals(changedMicrosByTenant.get(tenant))) {
        ownChangeMicros.put(before, made);
      }
    }
    if (order.hasWrite() || order.hasSurvey() || order.hasListSlices()) {
      receivedMicros.put(order, nowMicros);
    }
  }

  private static boolean stampAlike(Order one, Order other) {
    return one.hasWrite()
        && one.getWrite().getTenant() == other.getWrite().getTenant()
        && one.getWrite().getStamp().getVersion() == other.getWrite().getStamp().getVersion();
  }

  void onAdded(List<Flow> flows, long nowMicros) {
    onChanged(flows, nowMicros);
    for (Flow flow : flows) {
      if (flow.table() == Flows.STAMPS
          && lastWriteByTenant.get((int) flow.cookie()) instanceof Order last
          && Flows.stampOf(flow) == last.getWrite().getStamp().getVersion()) {
        madeMicros.put(last, nowMicros);
      }
    }
  }

  /** A write that flips nothing is known by its rows, if its tenant has no other unanswered. */
  void onBundleEnded(Supplier<List<Flow>> tables, long nowMicros) {
    lastWriteByTenant.forEach(
        (tenant, last) -> {
          if (changedMicrosByTenant.getOrDefault(tenant, -1L) == nowMicros
              && receivedMicros.getOrDefault(last, nowMicros) < nowMicros
              && receivedMicros.keySet().stream()
                      .filter(other -> other.getWrite().getTenant() == tenant)
                      .count()
                  == 1
              && Flows.areAsIn(last.getWrite(), tables.get())) {
            madeMicros.put(last, nowMicros);
          }
        });
  }

  void onChanged(List<Flow> flows, long nowMicros) {
    flows.forEach(flow -> changedMicrosByTenant.put((int) flow.cookie(), nowMicros));
  }

  /** The switch had its say in the first thing that the wait held at {@code earliestMicros}. */
  void onWaitEnded(long beganMicros, long earliestMicros) {
    earliestByBeginning.merge(beganMicros, earliestMicros, Math::min);
  }

  /** Never before the order came, nor before a write's tenant last changed on the switch. */
  long decidedMicros(Order order, long latestMicros) {
    Long received = receivedMicros.remove(order);
    Long own = ownChangeMicros.remove(order);
    Long made = madeMicros.remove(order);
    if (made != null && made.equals(changedMicrosByTenant.get(order.getWrite().getTenant()))) {
      // Its change is the last that the tables saw of its tenant, however late the wait began.
      return Math.min(made, latestMicros);
    }
    Long earliest = earliestByBeginning.get(latestMicros);
    if (received == null || earliest == null) {
      return latestMicros;
    }
    long changed =
        order.hasWrite() ? changedMicrosByTenant.getOrDefault(order.getWrite().getTenant(), 0L) : 0;
    return Math.clamp(Math.max(received, own == null ? changed : own), earliest, latestMicros);
  }
}
