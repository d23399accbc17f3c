package dev.hitless.controller.server.stream;

import dev.hitless.protocol.ChannelSteps;
import dev.hitless.wire.agent.Carried;
import dev.hitless.wire.agent.Orders;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * What waits to go out on the channels of one hub's stream. The channels take turns, a piece at a
 * time, so that one switch's large write doesn't hold up the hall. Thread-safe.
 */
final class ChannelQueues {
  private static final int MESSAGE_BYTES = 128 << 10;

  /** One channel's. */
  static final class Backlog {
    private final Deque<Carried> steps = new ArrayDeque<>(2);
    private long bytes;
    private boolean ended;
  }

  private final BooleanSupplier hasRoom;
  private final Consumer<Orders.Builder> stream;

  /** Those that are not empty. */
  private final Deque<Backlog> turns = new ArrayDeque<>();

  private int gatherings;

  ChannelQueues(BooleanSupplier hasRoom, Consumer<Orders.Builder> stream) {
    this.hasRoom = hasRoom;
    this.stream = stream;
  }

  /** False if that channel has ended, or more than {@code maxBytes} wait there already. */
  synchronized boolean add(Backlog backlog, List<Carried> steps, long maxBytes) {
    if (backlog.ended || backlog.bytes > maxBytes) {
      return false;
    }
    if (backlog.steps.isEmpty()) {
      turns.add(backlog);
    }
    backlog.steps.addAll(steps);
    steps.forEach(step -> backlog.bytes += step.getContent().size());
    flushUnlessGathering();
    return true;
  }

  /** What waits on that channel is dropped. */
  synchronized void end(Backlog backlog, Carried last) {
    if (backlog.steps.isEmpty()) {
      turns.add(backlog);
    }
    backlog.ended = true;
    backlog.steps.clear();
    backlog.steps.add(last);
    flushUnlessGathering();
  }

  /** Until {@link #endGathering}, whatever is added waits, so that it can share a message. */
  synchronized void beginGathering() {
    gatherings++;
  }

  synchronized void endGathering() {
    gatherings--;
    flush();
  }

  synchronized int waitingChannels() {
    return turns.size();
  }

  private void flushUnlessGathering() {
    if (gatherings == 0) {
      flush();
    }
  }

  synchronized void flush() {
    while (!turns.isEmpty() && hasRoom.getAsBoolean()) {
      var message = Orders.newBuilder();
      for (int bytes = 0; bytes < MESSAGE_BYTES && !turns.isEmpty(); ) {
        Backlog backlog = turns.remove();
        Carried step = backlog.steps.remove();
        backlog.bytes -= step.getContent().size();
        if (!backlog.steps.isEmpty()) {
          turns.add(backlog);
        }
        message.addOrders(ChannelSteps.asOrder(step));
        bytes += step.getSerializedSize();
      }
      stream.accept(message);
    }
  }
}
