package dev.hitless.controller.core.identity;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.event.StreamId;
import dev.hitless.wire.agent.Echo;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Finds out whether a stream's switch is alive. An open stream doesn't show that, since a machine
 * that loses power closes nothing. A round trip to the switch does.
 */
final class StreamPings {
  /** Above the ids of the core's orders, and below those of the API's own. */
  private static final long FIRST_ID = 1L << 61;

  private record Awaited(StreamId stream, long deadlineMs, Consumer<Boolean> then) {}

  private final LedgerReplica replica;
  private final Outbox out;
  private final Map<Long, Awaited> awaited = new LinkedHashMap<>();
  private long lastId = FIRST_ID;

  StreamPings(LedgerReplica replica, Outbox out) {
    this.replica = replica;
    this.out = out;
  }

  /** Tells, once, whether the answer came in time. */
  void send(StreamId stream, long timeoutMs, Consumer<Boolean> then) {
    awaited.put(++lastId, new Awaited(stream, out.nowMs() + timeoutMs, then));
    var order = Order.newBuilder().setId(lastId).setEcho(Echo.getDefaultInstance());
    out.emit(new Effect.TellAgent(stream, order.build()));
  }

  static boolean isAnswer(Report report) {
    return report.getId() > FIRST_ID;
  }

  void onAnswer(StreamId stream, Report report) {
    Awaited echo = awaited.get(report.getId());
    if (echo != null && echo.stream().equals(stream)) {
      awaited.remove(report.getId());
      echo.then().accept(report.hasEchoed());
    }
  }

  void onLost(StreamId stream) {
    giveUp(echo -> echo.stream().equals(stream));
  }

  void expire() {
    long asOfMs = out.nowMs() - replica.lagMs();
    giveUp(echo -> echo.deadlineMs() < asOfMs);
  }

  private void giveUp(Predicate<Awaited> test) {
    var over = awaited.values().stream().filter(test).toList();
    awaited.values().removeIf(test);
    over.forEach(echo -> echo.then().accept(false));
  }
}
