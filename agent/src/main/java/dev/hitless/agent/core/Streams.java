package dev.hitless.agent.core;

import dev.hitless.agent.core.LastKnownTables.GuardNews;
import dev.hitless.policy.TenantNumber;
import dev.hitless.wire.agent.Demoted;
import dev.hitless.wire.agent.Drained;
import dev.hitless.wire.agent.Drifted;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The current stream to each controller. An ended stream's waiting orders end with it. */
final class Streams {
  /** It is true of packets once the {@link FlowCache} is past that wait. */
  private record Held(OrderQueue orderQueue, Report report, long cacheWait) {
    /** The others describe the whole switch, and keep their place in the stream. */
    boolean commutes() {
      return report.hasWritten() || report.hasDeclined() || report.hasEchoed();
    }
  }

  private final Outbox outbox;
  private final DirtyPartitions dirtyPartitions;
  private final FlowCache cache;
  private final Map<String, OrderQueue> byController = new LinkedHashMap<>();
  private List<Held> held = new ArrayList<>();

  /** The tables have been suspected while reports were held, and no release has followed. */
  private boolean doubted;

  /** The most streams that have brought a survey and been open together. */
  private int mostSurveying;

  /** Most controllers have gone, or have yet to send a survey. */
  private boolean isCutOff = true;

  Streams(Outbox outbox, DirtyPartitions dirtyPartitions, FlowCache cache) {
    this.outbox = outbox;
    this.dirtyPartitions = dirtyPartitions;
    this.cache = cache;
  }

  /** Rule 7: a new stream from a controller supersedes its old one. */
  void open(long stream, String controller) {
    OrderQueue old = byController.put(controller, new OrderQueue(stream));
    if (old != null) {
      old.end();
      outbox.emit(new Effect.EndStream(old.stream(), "a newer stream supersedes this one"));
    }
  }

  /** The agent ends its streams itself when its switch falls silent, as by a loss of power. */
  GuardNews guardNews() {
    if (isCutOff) {
      return GuardNews.CUT_OFF;
    }
    return where(OrderQueue::hasHadSurvey).isEmpty() ? GuardNews.MISSED : GuardNews.CURRENT;
  }

  void onLost(long stream) {
    boolean hadSurvey = find(stream).filter(OrderQueue::hasHadSurvey).isPresent();
    end(stream);
    if (hadSurvey) {
      countSurveying();
    }
  }

  private void countSurveying() {
    int surveying = where(OrderQueue::hasHadSurvey).size();
    mostSurveying = Math.max(mostSurveying, surveying);
    isCutOff = 2 * surveying < mostSurveying;
  }

  private void end(long stream) {
    find(stream).ifPresent(OrderQueue::end);
    byController.values().removeIf(OrderQueue::isEnded);
  }

  void endAll(String why) {
    for (OrderQueue orderQueue : where(_ -> true)) {
      end(orderQueue.stream());
      outbox.emit(new Effect.EndStream(orderQueue.stream(), why));
    }
  }

  void receive(long stream, List<Order> orders) {
    if (find(stream).filter(orderQueue -> !orderQueue.add(orders)).isPresent()) {
      end(stream);
      outbox.emit(new Effect.EndStream(stream, "too many orders wait for this switch"));
    } else if (orders.stream().anyMatch(Order::hasSurvey)) {
      countSurveying();
    }
  }

  private Optional<OrderQueue> find(long stream) {
    return byController.values().stream()
        .filter(orderQueue -> orderQueue.stream() == stream)
        .findFirst();
  }

  long waitingBytes() {
    long bytes = 0;
    for (OrderQueue orderQueue : byController.values()) {
      bytes += orderQueue.bytes();
    }
    return bytes;
  }

  List<OrderQueue> where(Predicate<OrderQueue> test) {
    var found = new ArrayList<OrderQueue>();
    for (OrderQueue orderQueue : byController.values()) {
      if (test.test(orderQueue)) {
        found.add(orderQueue);
      }
    }
    return found;
  }

  /** Holds the reports back until the agent can vouch for its switch and all that it caches. */
  void send(OrderQueue orderQueue, List<Report> reports) {
    reports.forEach(report -> held.add(new Held(orderQueue, report, cache.waitForEveryChange())));
    sendWhatIsTrue();
  }

  /** For the next {@link #sendWhatIsTrue}. An answer to a write waits for no other tenant's. */
  void answer(OrderQueue orderQueue, Order order, Report report) {
    long wait =
        report.hasWritten()
            ? cache.waitFor(new TenantNumber(order.getWrite().getTenant()))
            : report.hasEchoed() || report.hasDeclined() ? 0 : cache.waitForEveryChange();
    held.add(new Held(orderQueue, report, wait));
  }

  /** To be called after every event, before a suspected part is taken for mending. */
  void sendWhatIsTrue() {
    doubted = !held.isEmpty() && (doubted || dirtyPartitions.exists());
    if (doubted || held.isEmpty()) {
      return;
    }
    var ready = new LinkedHashMap<OrderQueue, List<Report>>();
    var mayBeOvertaken = new HashMap<OrderQueue, Boolean>();
    var left = new ArrayList<Held>();
    for (Held each : held) {
      Boolean ahead = mayBeOvertaken.get(each.orderQueue());
      if (cache.isPast(each.cacheWait()) && (ahead == null || (ahead && each.commutes()))) {
        ready.computeIfAbsent(each.orderQueue(), _ -> new ArrayList<>()).add(each.report());
      } else if (!each.orderQueue().isEnded()) {
        left.add(each);
        mayBeOvertaken.merge(each.orderQueue(), each.commutes(), Boolean::logicalAnd);
      }
    }
    held = left;
    ready.forEach(this::emit);
  }

  /** This confirms nothing, so it is never held back. */
  void tellOfDrift() {
    var drifted = Report.newBuilder().setDrifted(Drifted.getDefaultInstance()).build();
    for (OrderQueue orderQueue : where(each -> hasSentHello(each) && !each.isToldOfDrift())) {
      orderQueue.noteToldOfDrift();
      emit(orderQueue, List.of(drifted));
    }
  }

  /** As {@link #tell}, on the streams that are not among those told, which it brings up to date. */
  void tellOnce(Supplier<Report> news, Set<Long> told) {
    List<OrderQueue> hearers =
        where(orderQueue -> hasSentHello(orderQueue) && !told.contains(orderQueue.stream()));
    for (OrderQueue orderQueue : hearers) {
      told.removeIf(stream -> find(stream).isEmpty());
      told.add(orderQueue.stream());
      emit(orderQueue, List.of(news.get()));
    }
  }

  /** For news that confirms nothing. Returns whether any controller has been sent it. */
  boolean tell(Report news) {
    List<OrderQueue> hearers = where(this::hasSentHello);
    hearers.forEach(orderQueue -> emit(orderQueue, List.of(news)));
    return !hearers.isEmpty();
  }

  /** This says nothing of the tables, so it is never held back. */
  void tellOfDrain(long stream, Drained drained) {
    find(stream)
        .filter(this::hasSentHello)
        .ifPresent(
            orderQueue ->
                emit(orderQueue, List.of(Report.newBuilder().setDrained(drained).build())));
  }

  /** The controllers accept no successor while this agent may still be serving. */
  void tellOfDemotion() {
    var demoted = Report.newBuilder().setDemoted(Demoted.getDefaultInstance()).build();
    where(this::hasSentHello).forEach(orderQueue -> emit(orderQueue, List.of(demoted)));
  }

  boolean hasSentHello(OrderQueue orderQueue) {
    return orderQueue.isGreeted()
        && held.stream()
            .noneMatch(each -> each.orderQueue() == orderQueue && each.report().hasHello());
  }

  /** Whether any wait for a {@link #release}. No order is served meanwhile. */
  boolean holdsReports() {
    return doubted;
  }

  void release() {
    doubted = false;
    sendWhatIsTrue();
  }

  /** What was held back may never be true now. Its controllers learn that they don't know. */
  void endWaiting() {
    for (Held each : held) {
      if (!each.orderQueue().isEnded()) {
        end(each.orderQueue().stream());
        outbox.emit(new Effect.EndStream(each.orderQueue().stream(), "the switch can't be mended"));
      }
    }
  }

  private void emit(OrderQueue orderQueue, List<Report> reports) {
    if (!orderQueue.isEnded()) {
      outbox.emit(new Effect.Send(orderQueue.stream(), reports));
    }
  }
}
