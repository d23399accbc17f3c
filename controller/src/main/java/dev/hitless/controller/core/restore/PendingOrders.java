package dev.hitless.controller.core.restore;

import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Sends a restore's orders, each until it is answered. A switch that falls silent is waited for,
 * since only an operator may decide to go on without it.
 */
final class PendingOrders {
  private static final int MAX_UNANSWERED_PER_SWITCH = 100;

  /** An order, which is computed whenever it is sent (rule 11), and what to do with its answer. */
  private record Pending(Supplier<Order.Builder> order, Consumer<Report> then) {}

  private static final class Queue {
    final Deque<Pending> waiting = new ArrayDeque<>();
    int unanswered;
  }

  private final AgentSessions agentSessions;
  private final Map<SwitchId, Queue> queues = new LinkedHashMap<>();
  private int unanswered;

  PendingOrders(AgentSessions agentSessions) {
    this.agentSessions = agentSessions;
  }

  void add(SwitchId id, Supplier<Order.Builder> order, Consumer<Report> then) {
    queues.computeIfAbsent(id, _ -> new Queue()).waiting.add(new Pending(order, then));
  }

  void dropUnsent(SwitchId id) {
    queues.computeIfPresent(id, (_, queue) -> queue.unanswered == 0 ? null : queue);
  }

  boolean areAllAnswered() {
    return queues.isEmpty();
  }

  /** Sends what it can, until so many orders are unanswered. */
  void flush(int maxUnanswered) {
    for (var each : queues.entrySet()) {
      Queue queue = each.getValue();
      while (unanswered < maxUnanswered
          && queue.unanswered < MAX_UNANSWERED_PER_SWITCH
          && !queue.waiting.isEmpty()
          && agentSessions.isOpen(each.getKey())) {
        send(each.getKey(), queue, queue.waiting.remove());
      }
    }
  }

  private void send(SwitchId id, Queue queue, Pending pending) {
    unanswered++;
    queue.unanswered++;
    agentSessions.send(
        id,
        pending.order().get(),
        answer -> {
          unanswered--;
          queue.unanswered--;
          answer.ifPresentOrElse(pending.then(), () -> queue.waiting.add(pending));
          if (queue.unanswered == 0 && queue.waiting.isEmpty()) {
            queues.remove(id);
          }
        });
  }
}
