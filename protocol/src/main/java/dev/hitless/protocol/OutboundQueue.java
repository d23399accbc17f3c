package dev.hitless.protocol;

import com.google.protobuf.Message;
import dev.hitless.wire.agent.Orders;
import io.grpc.stub.CallStreamObserver;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;

/** What goes out on one stream. gRPC would queue any amount for a slow reader; this won't. */
public final class OutboundQueue<T extends Message> {
  private static final long PACED_BYTES = 1 << 20;

  private final CallStreamObserver<T> stream;
  private final LongSupplier mostQueuedBytes;
  private final long mostHandedBytes;
  private final Deque<T> held = new ArrayDeque<>();
  private long heldBytes;

  /** Given to gRPC since it last had none waiting. It doesn't say how many have left. */
  private long handedBytes;

  private boolean ended;

  public OutboundQueue(CallStreamObserver<T> stream, long mostQueuedBytes) {
    this(stream, () -> mostQueuedBytes, Long.MAX_VALUE);
  }

  private OutboundQueue(
      CallStreamObserver<T> stream, LongSupplier mostQueuedBytes, long mostHandedBytes) {
    this.stream = stream;
    this.mostQueuedBytes = mostQueuedBytes;
    this.mostHandedBytes = mostHandedBytes;
  }

  /**
   * For a reader that may be behind for long. It keeps the backlog itself, so that what has left
   * stops counting. The call must not have begun.
   */
  public static <T extends Message> OutboundQueue<T> paced(
      CallStreamObserver<T> stream, LongSupplier mostQueuedBytes) {
    return paced(stream, mostQueuedBytes, () -> {});
  }

  /** Likewise, and runs {@code onRoom} whenever the reader has caught up somewhat. */
  public static <T extends Message> OutboundQueue<T> paced(
      CallStreamObserver<T> stream, LongSupplier mostQueuedBytes, Runnable onRoom) {
    var outboundQueue = new OutboundQueue<>(stream, mostQueuedBytes, PACED_BYTES);
    stream.setOnReadyHandler(
        () -> {
          outboundQueue.handOn();
          onRoom.run();
        });
    return outboundQueue;
  }

  /** Whether a message would leave at once. */
  public synchronized boolean isIdle() {
    return !ended && held.isEmpty() && stream.isReady();
  }

  /** At most this much has yet to leave. */
  public synchronized long backlogBytes() {
    return heldBytes + (stream.isReady() ? 0 : handedBytes);
  }

  /** Sends them with nothing in between, and is false as {@link #send} is. */
  public synchronized boolean sendAll(List<T> messages) {
    return messages.stream().allMatch(this::send);
  }

  /**
   * False if the reader is too far behind, or the stream has ended. Nothing is sent then. A batch
   * that has been begun is finished, or one that is larger than the limit could never arrive.
   */
  public synchronized boolean send(T message) {
    if (stream.isReady()) {
      handedBytes = 0;
    }
    boolean begun = message instanceof Orders orders && OrderPieces.continuesBatch(orders);
    if (ended || (handedBytes + heldBytes > mostQueuedBytes.getAsLong() && !begun)) {
      return false;
    }
    held.add(message);
    heldBytes += message.getSerializedSize();
    handOn();
    return true;
  }

  private synchronized void handOn() {
    while (!held.isEmpty()) {
      if (stream.isReady()) {
        handedBytes = 0;
      } else if (handedBytes >= mostHandedBytes) {
        return;
      }
      T message = held.remove();
      heldBytes -= message.getSerializedSize();
      handedBytes += message.getSerializedSize();
      stream.onNext(message);
    }
  }

  /** For a sign of life, which is of no use behind other messages. */
  public synchronized void sendUnlessBehind(T sign) {
    if (isIdle()) {
      stream.onNext(sign);
    }
  }

  public synchronized void end(Throwable why) {
    if (!ended) {
      ended = true;
      held.clear();
      stream.onError(why);
    }
  }
}
