package dev.hitless.agent.server.stream;

import dev.hitless.agent.core.Event;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.Orders;
import io.grpc.Status;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One stream to a controller, through another. To the core it is a stream like any other, so it
 * supersedes the direct one (rules 7 and 11), and is superseded when that can be dialled again.
 * Confined to its dialer's loop.
 */
final class RelayedConnection implements ControllerStream.Listener {
  private static final Logger log = LoggerFactory.getLogger(RelayedConnection.class);
  private static final Duration MIN_HEAD_START = Duration.ofMillis(150);

  private final String controller;
  private final String via;
  private final SerialNumber viaCertificate;
  private final ConnectionContext dialer;
  private final ControllerConnections controllerConnections;
  private final ControllerStream through;
  private final ControllerStream call;
  private final long begunNanos = System.nanoTime();
  private boolean answered;
  private boolean ended;
  private long stream;

  RelayedConnection(
      String controller,
      ControllerStream through,
      ConnectionContext dialer,
      ControllerConnections controllerConnections) {
    this.controller = controller;
    this.dialer = dialer;
    this.controllerConnections = controllerConnections;
    this.through = through;
    via = through.controller();
    viaCertificate = through.certificate();
    call = through.relayTo(controller, this);
  }

  String controller() {
    return controller;
  }

  String via() {
    return via;
  }

  ControllerStream call() {
    return call;
  }

  /** Once the core has been told of it. */
  Optional<ControllerStream> inUse() {
    return stream == 0 || ended ? Optional.empty() : Optional.of(call);
  }

  Optional<ControllerConnections.Peer> asPeer() {
    return inUse()
        .map(_ -> new ControllerConnections.Peer(stream, viaCertificate, call.silence(), false));
  }

  Optional<ControllerStream> carrying(long wanted) {
    return inUse().filter(_ -> stream == wanted);
  }

  @Override
  public void onReady(ControllerStream ready) {}

  /**
   * A controller that is asked for a relayed stream first sends a sign of life on the direct one.
   * That gets a head start, which grows on a busy machine, so only a path that is cut loses.
   */
  @Override
  public CompletableFuture<Void> onOrders(Orders orders) {
    if (!controllerConnections.isObeyed(through)) {
      // It could be making all of this up.
      close();
    } else if (!answered) {
      answered = true;
      long waitNanos = MIN_HEAD_START.toNanos() + 2 * (System.nanoTime() - begunNanos);
      dialer.loop().schedule(this::useIfNeeded, waitNanos, TimeUnit.NANOSECONDS);
    }
    return inUse().isEmpty()
        ? CompletableFuture.completedFuture(null)
        : controllerConnections.deliver(stream, orders);
  }

  private void useIfNeeded() {
    if (ended) {
      return;
    }
    if (controllerConnections.isOverdue(controller)) {
      log.warn(
          "{} doesn't hear controller {}, and reaches it through {}. Check the network between them",
          dialer.id(),
          controller,
          via);
      stream = controllerConnections.open(controller);
    } else {
      controllerConnections.onNotNeeded(controller);
      close();
    }
  }

  @Override
  public void onEnded(ControllerStream over, Status status) {
    close();
  }

  void endIfRevoked() {
    if (dialer.revoked().contains(viaCertificate)) {
      close();
    }
  }

  boolean isEnded() {
    return ended;
  }

  void close() {
    if (!ended) {
      ended = true;
      call.hangUp();
      if (stream != 0) {
        controllerConnections.emit(new Event.StreamEnded(stream));
      }
    }
  }
}
