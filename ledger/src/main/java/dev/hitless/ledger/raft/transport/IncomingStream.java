package dev.hitless.ledger.raft.transport;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Serves an {@link OutgoingStream}. A request may begin before the one before it has its reply. */
final class IncomingStream<Q, R> extends ServerCall.Listener<Q> {
  /** Asking gRPC for a message wakes a network thread. */
  static final int REQUESTED_AT_ONCE = 64;

  private final ServerCall<Q, R> call;
  private final Function<Q, CompletableFuture<R>> handler;
  private CompletableFuture<?> answered = CompletableFuture.completedFuture(null);
  private long received;
  private boolean closed;

  IncomingStream(ServerCall<Q, R> call, Function<Q, CompletableFuture<R>> handler) {
    this.call = call;
    this.handler = handler;
    call.sendHeaders(new Metadata());
    call.request(REQUESTED_AT_ONCE);
  }

  @Override
  public void onMessage(Q request) {
    if (++received % REQUESTED_AT_ONCE == 0) {
      call.request(REQUESTED_AT_ONCE);
    }
    CompletableFuture<R> reply = handler.apply(request);
    answered =
        answered
            .thenCompose(_ -> reply)
            .thenAccept(this::send)
            .exceptionally(
                failure -> {
                  close(Status.ABORTED.withDescription(failure.getMessage()));
                  return null;
                });
  }

  @Override
  public void onHalfClose() {
    answered = answered.thenRun(() -> close(Status.OK));
  }

  private synchronized void send(R reply) {
    if (!closed) {
      call.sendMessage(reply);
    }
  }

  private synchronized void close(Status status) {
    if (!closed) {
      closed = true;
      call.close(status, new Metadata());
    }
  }
}
