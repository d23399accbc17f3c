package dev.hitless.agent.server.stream;

import dev.hitless.agent.core.Event;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Reports;
import io.grpc.Status;
import io.netty.channel.ConnectTimeoutException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a stream to one controller, or to one hub. Confined to its dialer's loop.
 *
 * <p>A silent stream may lead into a black hole, or to a controller that is only paused. So it is
 * kept until a new connection works: a pause costs no handshakes, and a dead path is replaced.
 */
final class ControllerConnection implements ControllerStream.Listener {
  private static final Logger log = LoggerFactory.getLogger(ControllerConnection.class);
  private static final Duration STARTING = Duration.ofSeconds(30);
  static final Duration SILENCE = Duration.ofSeconds(3);
  private static final Duration HANDSHAKE_LIMIT = Duration.ofSeconds(15);

  /** Usually another controller is heard within this time, and nothing need be signed. */
  private static final long CHALLENGE_DELAY_MS = 100;

  private static final int BEATS_BEFORE_WARNING = 10;

  private final ControllerAddress address;
  private final ConnectionContext dialer;
  private final ControllerConnections controllerConnections;
  private @Nullable ControllerStream current;
  private @Nullable EndorsementGate endorsementGate;
  private boolean hasChallengedEarly;
  private int beatsNotObeyed;
  private @Nullable ControllerStream dialing;
  private @Nullable GrpcConnection spare;

  /** After each, the name's next address is tried: only IPv4 or only IPv6 may get through. */
  private int failedDials;

  private long stream;
  private boolean heard;
  private boolean refused;
  private boolean queued;
  private boolean closed;
  private final long madeNanos = System.nanoTime();
  private boolean hasWorked;
  private String complaint = "";
  private @Nullable SerialNumber certificate;
  private @Nullable SerialNumber lastRefused;
  private List<ControllerAddress> named = List.of();
  private ListedRevocations listedRevocations = new ListedRevocations("");

  ControllerConnection(
      ControllerAddress address,
      ConnectionContext dialer,
      ControllerConnections controllerConnections) {
    this.address = address;
    this.dialer = dialer;
    this.controllerConnections = controllerConnections;
  }

  /** Whether it has no stream, though nothing shows that the controller is away. */
  boolean isMissing() {
    return !isHeard() && !refused && !closed;
  }

  Optional<ControllerStream> carrying(long wanted) {
    return stream == wanted ? Optional.ofNullable(current) : Optional.empty();
  }

  Optional<ControllerStream> inUse() {
    return Optional.ofNullable(current);
  }

  /** Of the stream in use. */
  Optional<EndorsementGate> clearance() {
    return Optional.ofNullable(current == null ? null : endorsementGate);
  }

  boolean hasWaiting() {
    return clearance().filter(EndorsementGate::hasWaiting).isPresent();
  }

  /** The controllers that the stream in use has named last. Empty if it has named none. */
  List<ControllerAddress> named() {
    return current == null ? List.of() : named;
  }

  void setNamed(List<ControllerAddress> addresses) {
    named = addresses;
  }

  /** Of the stream in use. */
  Optional<ListedRevocations> listedRevocations() {
    return inUse().map(_ -> listedRevocations);
  }

  long stream() {
    return stream;
  }

  private String peer() {
    return (controllerConnections.controllers().areHubs() ? "hub " : "controller ") + address;
  }

  ControllerAddress address() {
    return address;
  }

  /** The core is told at once, so that it drops the orders that wait. */
  void endIfRevoked() {
    if (current != null && certificate != null && refuses(certificate)) {
      current.hangUp();
      current = null;
      controllerConnections.emit(new Event.StreamEnded(stream));
    }
  }

  private boolean refuses(SerialNumber serial) {
    if (!dialer.revoked().isCertain(serial)) {
      return false;
    }
    if (!serial.equals(lastRefused)) {
      lastRefused = serial;
      log.warn("{} refuses {}, whose certificate {} is revoked", dialer.id(), peer(), serial);
    }
    return true;
  }

  void dial() {
    queued = true;
    dialer.hostResolver().find(address.host()).whenCompleteAsync(this::knockOrDial, dialer.loop());
  }

  /** All agents ask for a dead controller just when the others need their prompt answers. */
  private void knockOrDial(List<InetAddress> hosts, @Nullable Throwable notFound) {
    if (closed || notFound != null || !dialer.reconnectPacer().isRefusing(address)) {
      dialInTurn(hosts, notFound);
      return;
    }
    dialer
        .knock(nextOf(hosts))
        .addListener(
            knock -> {
              if (knock.isSuccess()) {
                dialer.reconnectPacer().setRefusing(address, false);
                dialInTurn(hosts, null);
              } else {
                queued = false;
                failedDials++;
                missed(Status.UNAVAILABLE.withDescription("io exception").withCause(knock.cause()));
              }
            });
  }

  private InetSocketAddress nextOf(List<InetAddress> hosts) {
    return new InetSocketAddress(
        hosts.get(Math.floorMod(failedDials, hosts.size())), address.port());
  }

  private void dialInTurn(List<InetAddress> hosts, @Nullable Throwable notFound) {
    dialer
        .handshakes()
        .enter(
            address,
            () -> {
              dialAt(hosts, notFound);
              return dialing == null ? CompletableFuture.completedFuture(null) : dialing.decided();
            });
  }

  private void dialAt(List<InetAddress> hosts, @Nullable Throwable notFound) {
    queued = false;
    if (closed || dialing != null || isHealthy()) {
      dialer.reconnectPacer().missed(address);
      return;
    }
    if (notFound != null) {
      missed(Status.UNAVAILABLE.withDescription("its name doesn't resolve").withCause(notFound));
      return;
    }
    GrpcConnection channel = spare;
    if (channel == null || !channel.takesCalls()) {
      dropSpare();
      try {
        channel = dialer.open(nextOf(hosts));
      } catch (RuntimeException e) {
        missed(Status.INVALID_ARGUMENT.withDescription("it can't be dialled").withCause(e));
        return;
      }
    }
    spare = null;
    dialing = new ControllerStream(channel, this);
  }

  /** A controller that takes a stream says so at once. */
  boolean isHeard() {
    return heard && isHealthy();
  }

  private boolean isHealthy() {
    return current != null && current.silence().compareTo(SILENCE) < 0;
  }

  void beat() {
    if (dialing != null && dialing.silence().compareTo(HANDSHAKE_LIMIT) > 0) {
      dialing.hangUp();
    }
    redialIfNeeded();
    challengeIfNeeded();
    // A hub that has no controller can get nobody's word, which says nothing against it.
    boolean isIdleHub =
        controllerConnections.controllers().areHubs()
            && clearance().filter(EndorsementGate::offersControllers).isEmpty();
    beatsNotObeyed =
        hasWaiting() && isHealthy() && !isIdleHub && needsChallenge() ? beatsNotObeyed + 1 : 0;
    if (beatsNotObeyed == BEATS_BEFORE_WARNING && controllerConnections.controllers().areHubs()) {
      log.warn(
          "{} doesn't obey {}, since neither a controller nor another hub vouches for it",
          dialer.id(),
          peer());
    } else if (beatsNotObeyed == BEATS_BEFORE_WARNING) {
      log.warn(
          "{} doesn't obey controller {}, since no other vouches for it. If the cluster now has only"
              + " that one, start this process with --lone-controller",
          dialer.id(),
          address);
    }
  }

  private boolean needsChallenge() {
    return clearance()
        .filter(controllerConnections.endorsementPolicy()::needsChallenge)
        .isPresent();
  }

  /** Controllers say nothing until the agent has, and then usually vouch for each other. */
  private void challengeIfNeeded() {
    boolean isInUse =
        hasWaiting()
            || controllerConnections.controllers().areHubs()
            || inUse().filter(ControllerStream::hasReported).isPresent();
    if (isInUse && isHealthy() && needsChallenge()) {
      clearance().ifPresent(EndorsementGate::challenge);
    }
  }

  private void redialIfNeeded() {
    if (!closed && !queued && dialing == null && !isHealthy()) {
      queued = true;
      dialer.reconnectPacer().enqueue(address, () -> dialer.loop().execute(this::dial));
    }
  }

  @Override
  public void onReady(ControllerStream call) {
    if (refuses(call.certificate())) {
      call.hangUp();
      return;
    }
    dialing = null;
    if (isHealthy()) {
      call.hangUp();
      return;
    }
    if (current != null) {
      current.hangUp();
      controllerConnections.emit(new Event.StreamEnded(stream));
    }
    current = call;
    listedRevocations = new ListedRevocations(call.controller());
    endorsementGate = new EndorsementGate(call, listedRevocations, dialer);
    hasChallengedEarly = false;
    certificate = call.certificate();
    named = List.of();
    heard = false;
    call.sendSignOfLife(Reports.getDefaultInstance());
    if (!controllerConnections.controllers().areHubs()) {
      new ReceiptExchange(dialer, call::send).showLatest();
    }
    stream = controllerConnections.open(call.controller());
  }

  @Override
  public CompletableFuture<Void> onOrders(Orders orders) {
    if (!heard) {
      heard = true;
      complaint = "";
      hasWorked = true;
      dialer.reconnectPacer().reached(address);
    }
    EndorsementGate own = clearance().orElse(null);
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    if (own == null) {
      return done;
    }
    boolean isSign = isSignOfLife(orders);
    if (isSign || comesWithSign(orders)) {
      own.setCutOff(orders.getCutOff());
    }
    if (orders.hasCountersignature()) {
      own.onCountersigned(orders.getCountersignature());
    } else if (!isSign || controllerConnections.endorsementPolicy().obeys(own)) {
      if (!own.add(orders)) {
        own.call().hangUp();
      }
    }
    done = obeyWhatWaits();
    controllerConnections.obeyWhatWaits();
    return done;
  }

  private static boolean comesWithSign(Orders orders) {
    for (Order order : orders.getOrdersList()) {
      if (order.hasWrite() || order.hasCarried()) {
        return true;
      }
    }
    return false;
  }

  private static boolean isSignOfLife(Orders orders) {
    return orders.getOrdersCount() == 0
        && orders.toBuilder()
            .clearOffers()
            .clearCutOff()
            .build()
            .equals(Orders.getDefaultInstance());
  }

  /** Completes once the core has taken it all. */
  CompletableFuture<Void> obeyWhatWaits() {
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    while (hasWaiting()
        && controllerConnections.endorsementPolicy().obeys(clearance().orElseThrow())) {
      done = obey(clearance().orElseThrow().take());
    }
    if (hasWaiting() && !hasChallengedEarly && needsChallenge()) {
      hasChallengedEarly = true;
      dialer.loop().schedule(this::challengeIfNeeded, CHALLENGE_DELAY_MS, TimeUnit.MILLISECONDS);
    }
    return done;
  }

  private CompletableFuture<Void> obey(Orders orders) {
    if (orders.getVoters() > 0) {
      controllerConnections.endorsementPolicy().onVoters(orders.getVoters());
    }
    if (orders.hasRevoked() && certificate != null) {
      controllerConnections.onRevoked(orders.getRevoked(), this, certificate);
    }
    if (current != null) {
      new ReceiptExchange(dialer, current::send).obey(orders);
    }
    if (orders.getControllersCount() > 0) {
      controllerConnections.follow(this, orders.getControllersList());
    }
    if (orders.getOffersCount() > 0 && current != null) {
      controllerConnections.onOffer(current, orders.getOffersList());
    }
    return closed
        ? CompletableFuture.completedFuture(null)
        : controllerConnections.deliver(stream, orders);
  }

  @Override
  public void onEnded(ControllerStream call, Status status) {
    if (call == current) {
      current = null;
      controllerConnections.emit(new Event.StreamEnded(stream));
      dialer.disk().execute(dialer.revoked().receipts()::read);
    } else if (call == dialing) {
      dialing = null;
      failedDials++;
    } else {
      return;
    }
    dropSpare();
    spare = call.channel();
    missed(status);
  }

  private void missed(Status status) {
    complain(status);
    dialer.reconnectPacer().missed(address);
    refused =
        status.getCause() instanceof ConnectException
            && !(status.getCause() instanceof ConnectTimeoutException);
    dialer.reconnectPacer().setRefusing(address, refused);
    redialIfNeeded();
  }

  /**
   * A controller that is away is routine, and says so itself. One that objects is not, and one that
   * has never answered may have the wrong address.
   */
  private void complain(Status status) {
    Throwable cause = status.getCause();
    String why = status.getDescription() + (cause == null ? "" : ": " + cause.getMessage());
    boolean mayBeAway = hasWorked || System.nanoTime() - madeNanos < STARTING.toNanos();
    boolean routine =
        status.isOk()
            || status.getCode() == Status.Code.CANCELLED
            || (status.getCode() == Status.Code.UNAVAILABLE && mayBeAway && !why.contains("ssl"));
    if (!routine && !why.equals(complaint)) {
      complaint = why;
      log.warn("{} has no stream to {}: {}", dialer.id(), peer(), why);
    }
  }

  private void dropSpare() {
    if (spare != null) {
      spare.close();
      spare = null;
    }
  }

  void close() {
    closed = true;
    dropSpare();
    if (dialing != null) {
      dialing.hangUp();
      dialing = null;
    }
    if (current != null) {
      current.hangUp();
      controllerConnections.emit(new Event.StreamEnded(stream));
      current = null;
    }
  }
}
