package dev.hitless.controller.server.stream;

import com.google.protobuf.BytesValue;
import dev.hitless.protocol.OrderPieces;
import dev.hitless.protocol.OutboundQueue;
import dev.hitless.wire.agent.Orders;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** The gRPC stream of one agent or hub, with its signs of life. Any thread may call. */
final class DialledStream implements Carrier, StreamObserver<BytesValue> {
  /** A wide commit reaches hundreds of streams at once, and their next signs must drift apart. */
  private static final long MIN_SIGN_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(950);

  private static final long MAX_SIGN_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(1_025);
  private static final int MAX_SILENT_CHECKS = 3;

  private final ConnectedAgents connectedAgents;
  private final long number;
  private final InboundWindow inboundWindow;
  private final OutboundQueue<Orders> outboundQueue;
  private final Conversation conversation;
  private volatile Optional<Executor> thread = Optional.empty();
  private volatile long signDueNanos =
      System.nanoTime() + ThreadLocalRandom.current().nextLong(MIN_SIGN_GAP_NANOS);

  DialledStream(
      ConnectedAgents connectedAgents,
      long number,
      ServerCallStreamObserver<Orders> stream,
      LongSupplier maxQueuedBytes,
      Function<DialledStream, Conversation> begin) {
    this.connectedAgents = connectedAgents;
    this.number = number;
    stream.setOnCancelHandler(this::onCompleted);
    inboundWindow = new InboundWindow(stream, connectedAgents.deciderForNewStream());
    outboundQueue = OutboundQueue.paced(stream, maxQueuedBytes, this::onRoom);
    conversation = begin.apply(this);
    outboundQueue.send(Orders.getDefaultInstance());
  }

  long number() {
    return number;
  }

  Conversation conversation() {
    return conversation;
  }

  private void onRoom() {
    if (conversation instanceof HubConnection hub) {
      hub.onRoom();
    }
  }

  /** Whether a message would leave at once. */
  boolean isIdle() {
    return outboundQueue.isIdle();
  }

  @Override
  public boolean send(Orders orders) {
    return outboundQueue.sendAll(OrderPieces.split(orders));
  }

  @Override
  public void addSignOfLife(Orders.Builder orders) {
    orders.mergeFrom(connectedAgents.signOfLife());
    putOffNextSign();
  }

  @Override
  public void skip() {
    inboundWindow.skip();
  }

  @Override
  public void handOn(Runnable delivery) {
    inboundWindow.handOn(delivery);
  }

  @Override
  public Optional<Executor> thread() {
    return thread;
  }

  @Override
  public void end(Status why) {
    outboundQueue.end(why.asRuntimeException());
  }

  /** Called every {@link ConnectedAgents#CHECK_PERIOD}. */
  void check() {
    if (inboundWindow.checkSilence() > MAX_SILENT_CHECKS) {
      conversation.end(Status.DEADLINE_EXCEEDED.withDescription("the agent has fallen silent"));
    } else {
      conversation.check();
    }
  }

  boolean isSignDue(long nowNanos) {
    return signDueNanos - nowNanos <= 0;
  }

  private void putOffNextSign() {
    signDueNanos =
        System.nanoTime()
            + ThreadLocalRandom.current().nextLong(MIN_SIGN_GAP_NANOS, MAX_SIGN_GAP_NANOS);
  }

  void sendSignOfLife() {
    putOffNextSign();
    outboundQueue.sendUnlessBehind(connectedAgents.signOfLife());
  }

  @Override
  public void onNext(BytesValue raw) {
    if (thread.isEmpty()) {
      thread = connectedAgents.currentThread();
    }
    conversation.onReports(raw.getValue());
  }

  @Override
  public void onError(Throwable failure) {
    onCompleted();
  }

  @Override
  public void onCompleted() {
    conversation.end(Status.CANCELLED);
  }
}
