package dev.hitless.controller.server.stream;

import dev.hitless.protocol.OutboundQueue;
import dev.hitless.wire.peer.PeerMessages;
import dev.hitless.wire.peer.PeerStreamGrpc;
import io.grpc.Channel;
import io.grpc.ConnectivityState;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One connection to another controller, dialled again whenever it breaks or falls silent. The other
 * end sends nothing on it but signs of life. What is sent while it is down is dropped.
 */
final class PeerConnection implements AutoCloseable {
  private static final long MAX_QUEUED_BYTES = 128 << 20;

  /** In units of {@link PeerStreams#CHECK_PERIOD}. */
  private static final int MAX_SILENT_CHECKS = 30;

  /** Enough to pass over a few silent addresses of one name. */
  private static final int MAX_CONNECTING_CHECKS = 80;

  /** After a failure that the other's start won't mend. */
  private static final int CHECKS_AFTER_WRONG_ADDRESS = 10;

  private final Supplier<ManagedChannel> dial;
  private final Consumer<String> complain;
  private volatile @Nullable Attempt attempt;
  private boolean complained;

  /**
   * @param complain is told once that the address is wrong, and again only after it has been right
   */
  PeerConnection(Supplier<ManagedChannel> dial, Consumer<String> complain) {
    this.dial = dial;
    this.complain = complain;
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
    if (last == null) {
      redial();
      return;
    }
    complained &= !last.heard;
    last.whyWrongAddress.ifPresent(this::complainOnce);
    if (last.silentChecks.incrementAndGet() > last.patience()) {
      last.giveUp();
      redial();
    }
  }

  private void complainOnce(String why) {
    if (!complained) {
      complained = true;
      complain.accept(why);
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
      complainOnce(e + ". Correct its address in --member");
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
    volatile Optional<String> whyWrongAddress = Optional.empty();

    Attempt(ManagedChannel channel) {
      this.channel = channel;
    }

    /** How many silent checks it may have. */
    int patience() {
      if (failed) {
        return whyWrongAddress.isPresent() ? CHECKS_AFTER_WRONG_ADDRESS : 0;
      }
      return !heard && channel.getState(false) == ConnectivityState.CONNECTING
          ? MAX_CONNECTING_CHECKS
          : MAX_SILENT_CHECKS;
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
      whyWrongAddress =
          Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
              .filter(
                  each ->
                      each instanceof UnknownHostException || each instanceof CertificateException)
              .findFirst()
              .map(Throwable::toString);
      failed = true;
    }

    @Override
    public void onCompleted() {
      failed = true;
    }
  }
}
