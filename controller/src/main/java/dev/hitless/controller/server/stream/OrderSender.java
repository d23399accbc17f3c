package dev.hitless.controller.server.stream;

import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.StreamId;
import dev.hitless.wire.agent.Orders;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Deals the core's orders out to the streams' own threads, which encode them, so that the deciding
 * thread needn't. Each thread is woken once for all its streams, and they work side by side. All
 * the orders that wait for a stream share a message. A slice has one write on its way at most,
 * which bounds them.
 */
final class OrderSender {
  private static final int MESSAGE_BYTES = 1 << 20;

  private static final class Message {
    final Orders.Builder orders = Orders.newBuilder();
    int bytes;
  }

  private final Map<StreamId, AgentConnection> streams;

  /** Runs some sending, so that all which goes through one hub shares a message. */
  private final Consumer<Runnable> gathering;

  private final BlockingQueue<List<Effect.TellAgent>> flushed = new LinkedBlockingQueue<>();

  /** What waits for each of the network's threads. Only {@link #thread} uses the map. */
  private final Map<Executor, BlockingQueue<List<Effect.TellAgent>>> handedOver = new HashMap<>();

  private final Consumer<Throwable> onFailure;

  /** It ends by itself when it is idle. */
  private final Executor thread;

  private List<Effect.TellAgent> added = new ArrayList<>();

  OrderSender(
      Map<StreamId, AgentConnection> streams,
      Consumer<Runnable> gathering,
      Consumer<Throwable> onFailure) {
    this.gathering = gathering;
    this.streams = streams;
    this.onFailure = onFailure;
    thread =
        new ThreadPoolExecutor(
            0,
            1,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform()
                .name("order-sender")
                .daemon()
                .uncaughtExceptionHandler((_, failure) -> onFailure.accept(failure))
                .factory());
  }

  /** On the deciding thread. */
  void add(Effect.TellAgent order) {
    added.add(order);
  }

  /** On the deciding thread. */
  void flush() {
    if (!added.isEmpty()) {
      flushed.add(added);
      added = new ArrayList<>();
      thread.execute(this::dealOut);
    }
  }

  private void dealOut() {
    var byThread = new HashMap<Optional<Executor>, List<Effect.TellAgent>>();
    for (Effect.TellAgent each : takeAll(flushed)) {
      AgentConnection to = streams.get(each.stream());
      if (to != null) {
        byThread.computeIfAbsent(to.carrier.thread(), _ -> new ArrayList<>()).add(each);
      }
    }
    byThread.forEach(
        (other, orders) ->
            other.ifPresentOrElse(
                loop -> handOver(orders, loop), () -> gathering.accept(() -> send(orders))));
  }

  private void handOver(List<Effect.TellAgent> orders, Executor loop) {
    var waiting = handedOver.computeIfAbsent(loop, _ -> new LinkedBlockingQueue<>());
    waiting.add(orders);
    try {
      loop.execute(
          () -> {
            try {
              send(takeAll(waiting));
            } catch (RuntimeException failure) {
              onFailure.accept(failure);
            }
          });
    } catch (RejectedExecutionException _) {
      // The port has closed, and its streams with it.
      waiting.clear();
    }
  }

  private static List<Effect.TellAgent> takeAll(BlockingQueue<List<Effect.TellAgent>> batches) {
    var taken = new ArrayList<List<Effect.TellAgent>>();
    batches.drainTo(taken);
    var all = new ArrayList<Effect.TellAgent>();
    taken.forEach(all::addAll);
    return all;
  }

  private void send(List<Effect.TellAgent> orders) {
    var messages = new LinkedHashMap<StreamId, Message>();
    for (Effect.TellAgent each : orders) {
      Message message = messages.computeIfAbsent(each.stream(), _ -> new Message());
      message.orders.addOrders(each.order());
      message.bytes += each.order().getSerializedSize();
      if (message.bytes > MESSAGE_BYTES) {
        send(each.stream(), message);
        messages.remove(each.stream());
      }
    }
    messages.forEach(this::send);
  }

  private void send(StreamId stream, Message message) {
    AgentConnection agentConnection = streams.get(stream);
    if (agentConnection != null) {
      agentConnection.sendWithSign(message.orders);
    }
  }
}
