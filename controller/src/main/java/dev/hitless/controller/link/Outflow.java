package dev.hitless.controller.link;

import com.google.protobuf.Message;
import dev.hitless.protocol.OrderPieces;
import dev.hitless.wire.agent.Orders;
import io.grpc.stub.CallStreamObserver;
import java.util.List;

/** What goes out on one stream. gRPC would queue any amount for a slow reader; this won't. */
final class Outflow<T extends Message> {
  private final CallStreamObserver<T> stream;
  private final long mostQueuedBytes;
  private long queuedBytes;
  private boolean ended;

  Outflow(CallStreamObserver<T> stream, long mostQueuedBytes) {
    this.stream = stream;
    this.mostQueuedBytes = mostQueuedBytes;
  }

  /** Sends them with nothing in between, and is false as {@link #send} is. */
  synchronized boolean sendAll(List<T> messages) {
    return messages.stream().allMatch(this::send);
  }

  /**
   * False if the reader is too far behind, or the stream has ended. Nothing is sent then. A batch
   * that has been begun is finished, or one that is larger than the limit could never arrive.
   */
  synchronized boolean send(T message) {
    if (stream.isReady()) {
      queuedBytes = 0;
    }
    boolean begun = message instanceof Orders orders && OrderPieces.continuesBatch(orders);
    if (ended || (queuedBytes > mostQueuedBytes && !begun)) {
      return false;
    }
    queuedBytes += message.getSerializedSize();
    stream.onNext(message);
    return true;
  }

  /** For a sign of life, which is of no use behind other messages. */
  synchronized void sendUnlessBehind(T sign) {
    if (!ended && stream.isReady()) {
      stream.onNext(sign);
    }
  }

  synchronized void end(Throwable why) {
    if (!ended) {
      ended = true;
      stream.onError(why);
    }
  }
}
