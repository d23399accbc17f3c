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

  /** When a write's own stamp reached the tables, if no later write of its tenant had come. */
  private final Map<Order, Long> flippedMicros = new IdentityHashMap<>();

  /** Those of them that a write of a newer epoch followed, with no change in between. */
  private final Map<Order, Long> ownChangeMicros = new IdentityHashMap<>();

  /** When a bundle last left the tables as this write asks, and as no other unanswered one does. */
  private final Map<Order, Long> fulfilledMicros = new IdentityHashMap<>();

  /** By tenant, the write that the tables held when a stranger changed them. */
  private final Map<Integer, Order> toBePutBack = new HashMap<>();

  void onOrder(Order order, long nowMicros) {
    if (order.hasWrite()) {
      int tenant = order.getWrite().getTenant();
      Order before = lastWriteByTenant.remove(tenant);
      if (receivedMicros.keySet().stream().noneMatch(other -> stampAlike(other, order))) {
        lastWriteByTenant.put(tenant, order);
      }
      if (before != null
          && flippedMicros.remove(before) instanceof Long flipped
          && before.getEpoch() < order.getEpoch()
          && flipped.equals(changedMicrosByTenant.get(tenant))) {
        ownChangeMicros.put(before, flipped);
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
        flippedMicros.put(last, nowMicros);
      }
    }
  }

  void onBundleEnded(Supplier<List<Flow>> tables, long nowMicros) {
    List<Order> fulfilled =
        receivedMicros.keySet().stream()
            .filter(Order::hasWrite)
            .filter(each -> changedMicrosByTenant.getOrDefault(tenantOf(each), -1L) == nowMicros)
            .filter(each -> Flows.areAsIn(each.getWrite(), tables.get()))
            .toList();
    for (Order order : fulfilled) {
      if (fulfilled.stream().filter(other -> tenantOf(other) == tenantOf(order)).count() > 1) {
        fulfilledMicros.remove(order);
      } else if (!order.equals(toBePutBack.get(tenantOf(order)))) {
        toBePutBack.remove(tenantOf(order));
        fulfilledMicros.put(order, nowMicros);
      }
    }
  }

  /** To mend the tables is not to take their last write again. */
  void onForeignWrite() {
    fulfilledMicros.forEach(
        (order, micros) -> {
          if (micros.equals(changedMicrosByTenant.get(tenantOf(order)))) {
            toBePutBack.put(tenantOf(order), order);
          }
        });
  }

  private static int tenantOf(Order order) {
    return order.getWrite().getTenant();
  }

  void onChanged(List<Flow> flows, long nowMicros) {
    flows.forEach(flow -> changedMicrosByTenant.put((int) flow.cookie(), nowMicros));
  }

  /** The switch had its say in the first thing that the wait held at {@code earliestMicros}. */
  void onWaitEnded(long beganMicros, long earliestMicros) {
    earliestByBeginning.merge(beganMicros, earliestMicros, Math::min);
  }

  /** A write is dated by its own last bundle, if that is known. */
  long decidedMicros(Order order, long latestMicros) {
    long estimate = estimateMicros(order, latestMicros);
    return fulfilledMicros.remove(order) instanceof Long own ? Math.min(own, estimate) : estimate;
  }

  /** Never before the order came, nor before a write's tenant last changed on the switch. */
  private long estimateMicros(Order order, long latestMicros) {
    Long received = receivedMicros.remove(order);
    Long own = ownChangeMicros.remove(order);
    Long flipped = flippedMicros.remove(order);
    if (flipped != null
        && flipped.equals(changedMicrosByTenant.get(order.getWrite().getTenant()))) {
      // Its flip is the last that the tables saw of its tenant, however late the wait began.
      return Math.min(flipped, latestMicros);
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
