package dev.hitless.controller.server.stream;

import dev.hitless.protocol.OutboundQueue;
import dev.hitless.wire.peer.PeerMessages;
import dev.hitless.wire.peer.PeerStreamGrpc;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection to another controller, dialled again whenever it breaks or falls silent. The other
 * end sends nothing on it but signs of life. What is sent while it is down is dropped.
 */
final class PeerConnection implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerConnection.class);
  private static final long MAX_QUEUED_BYTES = 128 << 20;

  /** In units of {@link PeerStreams#CHECK_PERIOD}. */
  private static final int MAX_SILENT_CHECKS = 30;

  private final Supplier<ManagedChannel> dial;
  private volatile @Nullable Attempt attempt;
  private boolean complained;

  PeerConnection(Supplier<ManagedChannel> dial) {
    this.dial = dial;
  }

  void send(PeerMessages messages) {
    established().ifPresent(open -> open.send(messages));
  }

  Optional<Channel> channel() {
    return established().map(open -> open.channel);
  }

  /** Also while the other end is yet to show a sign of life. */
  Optional<Channel> dialledChannel() {
    return Optional.ofNullable(attempt).filter(each -> !each.failed).map(each -> each.channel);
  }

  private Optional<Attempt> established() {
    return Optional.ofNullable(attempt).filter(each -> each.heard && !each.failed);
  }

  /** Called every {@link PeerStreams#CHECK_PERIOD}. */
  synchronized void check() {
    Attempt last = attempt;
    if (last == null || last.failed || last.silentChecks.incrementAndGet() > MAX_SILENT_CHECKS) {
      Optional.ofNullable(last).ifPresent(Attempt::giveUp);
      redial();
    }
  }

  /** However a dial fails, it costs only this connection, and the next check tries again. */
  private void redial() {
    attempt = null;
    try {
      var next = new Attempt(dial.get());
      attempt = next;
      next.streamScope.run(() -> PeerStreamGrpc.newStub(next.channel).send(next));
    } catch (RuntimeException e) {
      if (!complained) {
        complained = true;
        LOG.error(
            "can't dial another controller ({}). Correct its address in --member", e.toString());
      }
    }
  }

  @Override
  public synchronized void close() {
    Optional.ofNullable(attempt).ifPresent(last -> last.channel.shutdownNow());
  }

  private static final class Attempt implements ClientResponseObserver<PeerMessages, PeerMessages> {
    final ManagedChannel channel;
    final Context.CancellableContext streamScope = Context.ROOT.withCancellation();
    final AtomicInteger silentChecks = new AtomicInteger();
    volatile @Nullable OutboundQueue<PeerMessages> outboundQueue;
    volatile boolean heard;
    volatile boolean failed;

    Attempt(ManagedChannel channel) {
      this.channel = channel;
    }

    /** A controller that starts is silent, and may be signing. Those calls have deadlines. */
    void giveUp() {
      if (heard) {
        channel.shutdownNow();
      } else {
        channel.shutdown();
      }
      streamScope.cancel(null);
    }

    void send(PeerMessages messages) {
      Optional.ofNullable(outboundQueue).ifPresent(out -> out.send(messages));
    }

    @Override
    public void beforeStart(ClientCallStreamObserver<PeerMessages> stream) {
      outboundQueue = new OutboundQueue<>(stream, MAX_QUEUED_BYTES);
    }

    @Override
    public void onNext(PeerMessages signOfLife) {
      silentChecks.set(0);
      heard = true;
    }

    @Override
    public void onError(Throwable failure) {
      failed = true;
    }

    @Override
    public void onCompleted() {
      failed = true;
    }
  }
}
