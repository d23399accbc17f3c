package dev.hitless.ledger.raft.transport;

import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** A connection to one other member, which is made again as soon as that can work. */
final class MemberChannel {
  /** After a partition, a new connection works at once; the old one waits for TCP's back-off. */
  private static final Duration REDIAL_AFTER_SILENCE = Duration.ofSeconds(3);

  /** gRPC alone would wait a second and more before it dials a restarted member again. */
  private static final Duration REDIAL_AFTER_REFUSAL = Duration.ofMillis(50);

  /** With a member of a release that has none, and may have been upgraded since. */
  private static final Duration TRY_STREAMS_AGAIN = Duration.ofSeconds(10);

  private final String address;
  private final ManagedChannel channel;
  private final Predicate<Peer> isBelieved;
  private volatile long dialledNanos = System.nanoTime();
  private volatile long repliedNanos = dialledNanos;
  private volatile boolean everReplied;
  private volatile long streamsFromNanos = dialledNanos;
  private final Map<RpcMethod<?, ?>, OutgoingStream<?, ?>> streams = new ConcurrentHashMap<>();

  MemberChannel(String address, ManagedChannel channel, Predicate<Peer> isBelieved) {
    this.isBelieved = isBelieved;
    this.address = address;
    this.channel = channel;
  }

  String address() {
    return address;
  }

  Optional<Duration> sinceReply() {
    return everReplied ? Optional.of(since(repliedNanos)) : Optional.empty();
  }

  <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> rpcMethod, Q request, Duration deadline) {
    var reply = new CompletableFuture<R>();
    var options = CallOptions.DEFAULT.withDeadlineAfter(deadline.toNanos(), TimeUnit.NANOSECONDS);
    var sent = channel.newCall(rpcMethod.method, options);
    ClientCalls.asyncUnaryCall(
        sent,
        request,
        new StreamObserver<>() {
          @Override
          public void onNext(R value) {
            if (!acceptsReply(Peer.of(sent.getAttributes()))) {
              reply.completeExceptionally(
                  new IOException("the certificate at " + address + " is revoked, or another's"));
              return;
            }
            reply.complete(value);
          }

          @Override
          public void onError(Throwable failure) {
            redialIfDue(Status.fromThrowable(failure).getCode());
            reply.completeExceptionally(failure);
          }

          @Override
          public void onCompleted() {}
        });
    return reply;
  }

  <Q, R> CompletableFuture<R> callInOrder(RpcMethod<Q, R> rpcMethod, Q request, Duration deadline) {
    if (System.nanoTime() - streamsFromNanos < 0) {
      return call(rpcMethod, request, deadline);
    }
    return streamFor(rpcMethod)
        .send(request, deadline)
        .exceptionallyCompose(
            failure -> {
              Status.Code code = Status.fromThrowable(failure).getCode();
              if (code == Status.Code.UNIMPLEMENTED) {
                streamsFromNanos = System.nanoTime() + TRY_STREAMS_AGAIN.toNanos();
                return call(rpcMethod, request, deadline);
              }
              redialIfDue(code);
              return CompletableFuture.failedFuture(failure);
            });
  }

  @SuppressWarnings("unchecked") // Each is kept under its own method.
  private <Q, R> OutgoingStream<Q, R> streamFor(RpcMethod<Q, R> rpcMethod) {
    return (OutgoingStream<Q, R>)
        streams.compute(
            rpcMethod,
            (_, last) ->
                last != null && last.isOpen()
                    ? last
                    : new OutgoingStream<>(
                        channel.newCall(rpcMethod.streamed, CallOptions.DEFAULT),
                        this::acceptsReply));
  }

  boolean hasStreamFor(RpcMethod<?, ?> rpcMethod) {
    return streams.get(rpcMethod) instanceof OutgoingStream<?, ?> stream
        && stream.isOpen()
        && stream.hasBeenAnswered();
  }

  void endOverdueStreams() {
    streams.values().forEach(OutgoingStream::endIfOverdue);
  }

  private boolean acceptsReply(Optional<Peer> from) {
    if (!from.map(isBelieved::test).orElse(true)) {
      // A new connection may bring a renewed certificate.
      channel.enterIdle();
      return false;
    }
    repliedNanos = System.nanoTime();
    everReplied = true;
    return true;
  }

  private void redialIfDue(Status.Code failure) {
    Duration sinceDial = since(dialledNanos);
    if (failure == Status.Code.UNAVAILABLE && sinceDial.compareTo(REDIAL_AFTER_REFUSAL) > 0) {
      dialledNanos = System.nanoTime();
      channel.resetConnectBackoff();
    } else if (failure == Status.Code.DEADLINE_EXCEEDED
        && sinceDial.compareTo(REDIAL_AFTER_SILENCE) > 0
        && since(repliedNanos).compareTo(REDIAL_AFTER_SILENCE) > 0) {
      dialledNanos = System.nanoTime();
      channel.enterIdle();
    }
  }

  void close() {
    channel.shutdownNow();
  }

  private static Duration since(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos);
  }
}
