package dev.hitless.controller.server.stream;

import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.StreamId;
import dev.hitless.wire.agent.Orders;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Encodes the core's orders and wakes the streams' threads, so that the deciding thread needn't.
 * All the orders that wait for a stream share a message. A slice has one write on its way at most,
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

  /** It ends by itself when it is idle. */
  private final Executor thread;

  private List<Effect.TellAgent> added = new ArrayList<>();

  OrderSender(
      Map<StreamId, AgentConnection> streams,
      Consumer<Runnable> gathering,
      Consumer<Throwable> onFailure) {
    this.gathering = gathering;
    this.streams = streams;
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
      thread.execute(() -> gathering.accept(this::sendFlushed));
    }
  }

  private void sendFlushed() {
    var batches = new ArrayList<List<Effect.TellAgent>>();
    flushed.drainTo(batches);
    var messages = new LinkedHashMap<StreamId, Message>();
    for (List<Effect.TellAgent> batch : batches) {
      for (Effect.TellAgent each : batch) {
        Message message = messages.computeIfAbsent(each.stream(), _ -> new Message());
        message.orders.addOrders(each.order());
        message.bytes += each.order().getSerializedSize();
        if (message.bytes > MESSAGE_BYTES) {
          send(each.stream(), message);
          messages.remove(each.stream());
        }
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
