package dev.hitless.ledger.raft.transport;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Requests of one kind to one member. They share a stream, which spares each its headers, its
 * trailers and its timer. Any failure ends the stream, and fails all that await a reply.
 */
final class OutgoingStream<Q, R> extends ClientCall.Listener<R> {
  private record Awaited<R>(CompletableFuture<R> reply, long deadlineNanos) {}

  private final ClientCall<Q, R> call;
  private final Predicate<Optional<Peer>> acceptsReply;
  private final Queue<Awaited<R>> awaited = new ConcurrentLinkedQueue<>();
  private final Supplier<Optional<Peer>> peer;
  private volatile @Nullable Status ended;
  private volatile boolean answered;
  private long sent;

  OutgoingStream(ClientCall<Q, R> call, Predicate<Optional<Peer>> acceptsReply) {
    this.call = call;
    this.acceptsReply = acceptsReply;
    peer = Suppliers.memoize(() -> Peer.of(call.getAttributes()));
  }

  boolean isOpen() {
    return ended == null;
  }

  boolean hasBeenAnswered() {
    return answered;
  }

  CompletableFuture<R> send(Q request, Duration deadline) {
    var reply = new CompletableFuture<R>();
    synchronized (this) {
      awaited.add(new Awaited<>(reply, System.nanoTime() + deadline.toNanos()));
      if (sent == 0) {
        call.start(this, new Metadata());
      }
      if (sent++ % IncomingStream.REQUESTED_AT_ONCE == 0) {
        call.request(IncomingStream.REQUESTED_AT_ONCE);
      }
      if (isOpen()) {
        call.sendMessage(request);
      }
    }
    failIfEnded();
    return reply;
  }

  void endIfOverdue() {
    Awaited<R> oldest = awaited.peek();
    if (oldest != null && System.nanoTime() - oldest.deadlineNanos() > 0) {
      end(Status.DEADLINE_EXCEEDED);
    }
  }

  @Override
  public void onMessage(R reply) {
    if (!acceptsReply.test(peer.get())) {
      end(Status.PERMISSION_DENIED.withDescription("the certificate is revoked, or another's"));
    } else if (takeOldest() instanceof Awaited<R> oldest) {
      answered = true;
      oldest.reply().complete(reply);
    }
  }

  /**
   * Once another thread has begun to fail them, the oldest may not be the one that was answered.
   */
  private synchronized @Nullable Awaited<R> takeOldest() {
    return isOpen() ? awaited.poll() : null;
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    ended = requireNonNullElse(ended, status);
    failIfEnded();
  }

  private void end(Status why) {
    synchronized (this) {
      ended = why;
      call.cancel(why.getCode().name(), null);
    }
    failIfEnded();
  }

  private void failIfEnded() {
    while (ended instanceof Status why && awaited.poll() instanceof Awaited<R> each) {
      each.reply().completeExceptionally(why.asException());
    }
  }
}
