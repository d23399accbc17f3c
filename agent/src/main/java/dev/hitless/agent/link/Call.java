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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One stream to a controller. Confined to its dialer's loop, where the listener is called too. */
final class Call {
  /** A controller that sends orders and reads no answers loses its stream past this. */
  private static final long MOST_UNREAD_BYTES = 64L << 20;

  interface Listener {
    void onReady(Call call);

    /**
     * Until the future is done, only one more message is read. That one spares the usual order a
     * wake-up of this thread.
     */
    CompletableFuture<Void> onOrders(Orders orders);

    void onEnded(Call call, Status status);
  }

  private final ManagedChannel channel;
  private final Executor loop;
  private final ClientCall<Reports, Orders> grpc;
  private long heardNanos = System.nanoTime();
  private long unreadBytes;
  private CompletableFuture<Void> latest = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> listening = latest;
  private boolean ready;
  private boolean reported;
  private boolean ended;

  Call(ManagedChannel channel, Executor loop, Listener listener) {
    this.channel = channel;
    this.loop = loop;
    grpc =
        channel.newCall(AgentStreamGrpc.getConnectMethod(), CallOptions.DEFAULT.withExecutor(loop));
    grpc.start(new Callbacks(listener), new Metadata());
    grpc.request(1);
  }

  ManagedChannel channel() {
    return channel;
  }

  /** Counts only the time spent listening. */
  Duration silence() {
    return listening.isDone() ? Duration.ofNanos(System.nanoTime() - heardNanos) : Duration.ZERO;
  }

  private void readNext() {
    heardNanos = System.nanoTime();
    grpc.request(1);
  }

  /** Whether it is open, and has carried more than signs of life. */
  boolean hasReported() {
    return reported && !ended;
  }

  void send(Reports reports) {
    if (ended) {
      return;
    }
    reported |= reports.getReportsCount() > 0;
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
        CompletableFuture<Void> earlier = latest;
        latest = listener.onOrders(orders);
        if (earlier.isDone()) {
          readNext();
        } else {
          listening = earlier.thenRunAsync(Call.this::readNext, loop);
        }
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      ended = true;
      listener.onEnded(Call.this, status);
    }
  }
}
