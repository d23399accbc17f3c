package dev.hitless.agent.link;

import dev.hitless.wire.agent.AgentStreamGrpc;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Reports;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.Executor;

/** One stream to a controller. Confined to its agent's loop, where the listener is called too. */
final class Call {
  /** A controller that sends orders and reads no answers loses its stream past this. */
  private static final long MOST_UNREAD_BYTES = 64L << 20;

  interface Listener {
    void onReady(Call call);

    void onOrders(Call call, Orders orders);

    void onEnded(Call call, Status status);
  }

  private final ManagedChannel channel;
  private final ClientCall<Reports, Orders> grpc;
  private long heardNanos = System.nanoTime();
  private long unreadBytes;
  private boolean ready;
  private boolean ended;

  Call(ManagedChannel channel, Executor loop, Listener listener) {
    this.channel = channel;
    grpc =
        channel.newCall(AgentStreamGrpc.getConnectMethod(), CallOptions.DEFAULT.withExecutor(loop));
    grpc.start(new Callbacks(listener), new Metadata());
    grpc.request(1);
  }

  ManagedChannel channel() {
    return channel;
  }

  Duration silence() {
    return Duration.ofNanos(System.nanoTime() - heardNanos);
  }

  void send(Reports reports) {
    if (ended) {
      return;
    }
    unreadBytes = grpc.isReady() ? 0 : unreadBytes + reports.getSerializedSize();
    if (unreadBytes > MOST_UNREAD_BYTES) {
      grpc.cancel("the controller reads no answers", null);
      ended = true;
    } else {
      grpc.sendMessage(reports);
    }
  }

  void sendSignOfLife() {
    if (!ended && grpc.isReady()) {
      send(Reports.getDefaultInstance());
    }
  }

  /** Ends the stream and its connection. The listener still hears that it ended. */
  void hangUp() {
    ended = true;
    channel.shutdownNow();
  }

  private final class Callbacks extends ClientCall.Listener<Orders> {
    private final Listener listener;

    Callbacks(Listener listener) {
      this.listener = listener;
    }

    @Override
    public void onReady() {
      if (!ready && !ended) {
        ready = true;
        heardNanos = System.nanoTime();
        listener.onReady(Call.this);
      }
    }

    @Override
    public void onMessage(Orders orders) {
      onReady();
      if (!ended) {
        heardNanos = System.nanoTime();
        listener.onOrders(Call.this, orders);
        grpc.request(1);
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      ended = true;
      listener.onEnded(Call.this, status);
    }
  }
}
