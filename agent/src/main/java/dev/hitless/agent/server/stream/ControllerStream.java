package dev.hitless.agent.server.stream;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.hitless.protocol.OrderPieces;
import dev.hitless.protocol.RelayHeader;
import dev.hitless.trust.Identity;
import dev.hitless.trust.SerialNumber;
import dev.hitless.trust.SeveralControllers;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Relay;
import dev.hitless.wire.agent.Reports;
import io.grpc.Status;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** One stream to a controller. Confined to its dialer's loop, where the listener is called too. */
final class ControllerStream {
  /** A controller that sends orders and reads no answers loses its stream past this. */
  private static final long MAX_UNREAD_BYTES = 64L << 20;

  /** Sent as an answer, a sign of life needs no wake-up, and carries TCP's acknowledgement. */
  private static final Duration QUIET_BEFORE_ANSWER = Duration.ofMillis(500);

  /** The controller speaks every second, and is answered. */
  private static final Duration QUIET_BEFORE_SIGN = Duration.ofMillis(1_100);

  interface Listener {
    void onReady(ControllerStream call);

    /**
     * Until the future is done, only one more message is read. That one spares the usual order a
     * wake-up of this thread.
     */
    CompletableFuture<Void> onOrders(Orders orders);

    void onEnded(ControllerStream call, Status status);
  }

  private final GrpcConnection channel;
  private final Executor loop;
  private final Optional<String> relayedTo;

  /** The stream whose connection it uses, which is itself unless it is relayed. */
  private final ControllerStream carrier;

  private final OrderPieces pieces = new OrderPieces();
  private final CompletableFuture<Void> decided = new CompletableFuture<>();
  private String controller = "";
  private final GrpcCall grpc;
  private long heardNanos = System.nanoTime();
  private long sentNanos = System.nanoTime();
  private Reports sign = Reports.getDefaultInstance();
  private long unreadBytes;
  private CompletableFuture<Void> latest = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> listening = latest;
  private boolean ready;
  private boolean reported;
  private boolean ended;

  ControllerStream(GrpcConnection channel, Listener listener) {
    this(channel, Optional.empty(), null, listener);
  }

  private ControllerStream(
      GrpcConnection channel,
      Optional<String> relayedTo,
      @Nullable ControllerStream carrier,
      Listener listener) {
    this.carrier = carrier == null ? this : carrier;
    this.relayedTo = relayedTo;
    this.channel = channel;
    loop = channel.loop();
    grpc =
        new GrpcCall(
            channel,
            relayedTo
                .map(name -> Relay.newBuilder().setController(name).build())
                .map(relay -> Map.of(RelayHeader.NAME, relay.toByteArray()))
                .orElse(Map.of()),
            new Callbacks(listener));
    grpc.readNext();
  }

  /** Opens a stream to another controller, on this one's connection. */
  ControllerStream relayTo(String other, Listener listener) {
    return new ControllerStream(channel, Optional.of(other), carrier, listener);
  }

  /** The name of the one at the far end, once the stream is ready. */
  String controller() {
    return controller;
  }

  /** Of the controller that was dialled, once the stream is ready. */
  SerialNumber certificate() {
    return SerialNumber.ofPeer(session());
  }

  /** Whether the certificate of the controller that was dialled says that there are others. */
  boolean isOneOfSeveral() {
    return SeveralControllers.areNotedByPeerOf(session());
  }

  private String certifiedName() {
    return Identity.ofPeer(session()).orElseThrow().name();
  }

  private SSLSession session() {
    return channel.session();
  }

  /** Completes when the stream is ready, or has ended. */
  CompletableFuture<Void> decided() {
    return decided;
  }

  GrpcConnection channel() {
    return channel;
  }

  /** Counts only the time spent listening. */
  Duration silence() {
    return listening.isDone() ? Duration.ofNanos(System.nanoTime() - heardNanos) : Duration.ZERO;
  }

  private void readNext() {
    heardNanos = System.nanoTime();
    grpc.readNext();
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
    if (unreadBytes > MAX_UNREAD_BYTES) {
      cancel("the controller reads no answers");
      ended = true;
    } else {
      sentNanos = System.nanoTime();
      grpc.send(reports);
    }
  }

  /** Called every second. A sign that says nothing new is not needed after other traffic. */
  void beat(Reports news) {
    if (!news.equals(sign)
        || isQuietFor(QUIET_BEFORE_SIGN)
        || !listening.isDone()
        || silence().compareTo(QUIET_BEFORE_SIGN) > 0) {
      sign = news;
      sendSignOfLife(sign);
    }
  }

  private boolean isQuietFor(Duration time) {
    return System.nanoTime() - sentNanos > time.toNanos();
  }

  void sendSignOfLife(Reports message) {
    if (!ended && grpc.isReady()) {
      send(message);
    }
  }

  /** Ends the stream, and the connection if it is its own. The listener still hears of the end. */
  void hangUp() {
    ended = true;
    if (relayedTo.isPresent()) {
      cancel("the agent has ended the stream");
    } else {
      cancel("the agent has closed the connection");
      channel.close();
    }
  }

  private void cancel(String why) {
    grpc.cancel(Status.CANCELLED.withDescription(why));
  }

  private final class Callbacks implements GrpcCall.Listener {
    private final Listener listener;

    Callbacks(Listener listener) {
      this.listener = listener;
    }

    @Override
    public void onReady() {
      if (!ready && !ended) {
        ready = true;
        decided.complete(null);
        controller = relayedTo.orElseGet(ControllerStream.this::certifiedName);
        heardNanos = System.nanoTime();
        listener.onReady(ControllerStream.this);
      }
    }

    @Override
    public void onMessage(Orders message) {
      onReady();
      if (ended) {
        return;
      }
      if (message.getOrdersCount() == 0 && isQuietFor(QUIET_BEFORE_ANSWER)) {
        sendSignOfLife(sign);
      }
      if (message.hasPiece()) {
        // Its own signs of life wait behind these, and to replace it would end this stream too.
        carrier.heardNanos = System.nanoTime();
      }
      try {
        pieces.join(message).ifPresentOrElse(this::handOn, ControllerStream.this::readNext);
      } catch (InvalidProtocolBufferException senseless) {
        ended = true;
        cancel(String.valueOf(senseless.getMessage()));
      }
    }

    private void handOn(Orders orders) {
      CompletableFuture<Void> earlier = latest;
      latest = listener.onOrders(orders);
      if (earlier.isDone()) {
        readNext();
      } else {
        listening = earlier.thenRunAsync(ControllerStream.this::readNext, loop);
      }
    }

    @Override
    public void onClose(Status status) {
      ended = true;
      decided.complete(null);
      listener.onEnded(ControllerStream.this, status);
    }
  }
}
