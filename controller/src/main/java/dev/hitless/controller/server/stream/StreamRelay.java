package dev.hitless.controller.server.stream;

import com.google.protobuf.BytesValue;
import com.google.protobuf.Message;
import dev.hitless.protocol.OutboundQueue;
import dev.hitless.protocol.RawReports;
import dev.hitless.protocol.RelayHeader;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Relay;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Status;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.function.LongSupplier;

/**
 * Passes an agent's stream on to another controller, in order and unread. Whatever can't be passed
 * on ends it both ways, so it keeps all that a direct stream promises. The deciding thread here
 * never hears of it.
 */
final class StreamRelay {
  /** As much as may wait on a direct stream. */
  private static final long MAX_QUEUED_REPORT_BYTES = 16 << 20;

  private StreamRelay() {}

  /** Returns where the agent's reports are to go. */
  static StreamObserver<BytesValue> open(
      ServerCallStreamObserver<Orders> toAgent,
      Relay header,
      Channel onwards,
      LongSupplier maxQueuedBytes) {
    var orders = OutboundQueue.paced(toAgent, maxQueuedBytes);
    // The onward call is cancelled with this one, whose context it is made in.
    toAgent.setOnCancelHandler(() -> {});
    StreamObserver<BytesValue> toController =
        ClientCalls.asyncBidiStreamingCall(
            ClientInterceptors.intercept(
                    onwards, MetadataUtils.newAttachHeadersInterceptor(RelayHeader.write(header)))
                .newCall(RawReports.CONNECT, CallOptions.DEFAULT),
            into(orders));
    return into(
        new OutboundQueue<>(
            (ClientCallStreamObserver<BytesValue>) toController, MAX_QUEUED_REPORT_BYTES));
  }

  static StreamObserver<BytesValue> refuse(ServerCallStreamObserver<Orders> toAgent, Status why) {
    var ended = new OutboundQueue<>(toAgent, 0);
    ended.end(why.asRuntimeException());
    return new StreamObserver<>() {
      @Override
      public void onNext(BytesValue reports) {}

      @Override
      public void onError(Throwable failure) {}

      @Override
      public void onCompleted() {}
    };
  }

  private static <T extends Message> StreamObserver<T> into(OutboundQueue<T> out) {
    return new StreamObserver<>() {
      @Override
      public void onNext(T message) {
        if (!out.send(message)) {
          onError(Status.RESOURCE_EXHAUSTED.asRuntimeException());
        }
      }

      @Override
      public void onError(Throwable failure) {
        out.end(Status.fromThrowable(failure).asRuntimeException());
      }

      @Override
      public void onCompleted() {
        onError(Status.CANCELLED.asRuntimeException());
      }
    };
  }
}
