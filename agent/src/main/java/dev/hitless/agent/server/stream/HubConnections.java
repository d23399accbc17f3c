package dev.hitless.agent.server.stream;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.HubChannels;
import dev.hitless.protocol.ChannelSteps;
import dev.hitless.protocol.OrderPieces;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.Carried;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Reports;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One agent's channels to all controllers, in its streams to the hubs of its hall. The core hears
 * of the channels, and never of those streams. Confined to its dialer's loop, but for the public
 * methods.
 */
final class HubConnections implements ControllerStreams {
  private static final Logger log = LoggerFactory.getLogger(HubConnections.class);

  private final class Channel {
    final long number;

    /** The hub's and the controller's. */
    final Set<SerialNumber> certificates;

    final OrderPieces pieces = new OrderPieces();
    final ListedRevocations listed;
    final ReceiptExchange receipts = new ReceiptExchange(dialer, this::send);
    boolean isHeard;

    Channel(long number, String controller, Set<SerialNumber> certificates) {
      listed = new ListedRevocations(controller);
      this.number = number;
      this.certificates = certificates;
    }

    void send(Reports reports) {
      hubChannels.send(number, reports.toByteString());
    }
  }

  private final ConnectionContext dialer;
  private final Function<Event, CompletableFuture<Void>> core;
  private final HubChannels hubChannels =
      new HubChannels(ControllerConnections::nextStreamNumber, new Wiring());
  private final Map<Long, Channel> channels = new HashMap<>();

  /** By stream: the controllers that its hub offers, each with its certificate. */
  private final Map<Long, Map<String, SerialNumber>> offers = new HashMap<>();

  private final List<Channel> justOpened = new ArrayList<>();
  private final ControllerConnections hubs;
  private final ScheduledFuture<?> checks;
  private List<ControllerConnections.Peer> obeyed = List.of();
  private String refusal = "";

  HubConnections(
      ConnectionContext dialer,
      ControllerList addresses,
      Function<Event, CompletableFuture<Void>> core,
      LongSupplier coreProgress) {
    this.dialer = dialer;
    this.core = core;
    hubs = new ControllerConnections(dialer, addresses, this::onEvent, coreProgress);
    long periodMs = HubChannels.CHECK_PERIOD_MS;
    long phaseMs = ThreadLocalRandom.current().nextLong(periodMs);
    checks =
        dialer.loop().scheduleWithFixedDelay(this::check, phaseMs, periodMs, TimeUnit.MILLISECONDS);
  }

  private CompletableFuture<Void> onEvent(Event event) {
    CompletableFuture<Void> taken = CompletableFuture.completedFuture(null);
    if (event instanceof Event.StreamEnded(long link)) {
      offers.remove(link);
      hubChannels.onLinkEnded(link);
      checkSoon();
    } else if (event instanceof Event.Received(long link, List<Order> orders)) {
      try {
        for (Order order : orders) {
          taken = take(link, order).orElse(taken);
        }
      } catch (InvalidProtocolBufferException | IllegalArgumentException senseless) {
        log.warn("{} ends its stream to a hub: {}", dialer.id(), senseless.getMessage());
        offers.remove(link);
        hubChannels.onLinkEnded(link);
        hubs.end(link);
      }
    }
    return taken;
  }

  /** If the core is given anything, this completes once it has taken that. */
  private Optional<CompletableFuture<Void>> take(long link, Order order)
      throws InvalidProtocolBufferException {
    Carried step = order.getCarried();
    if (order.hasHubOffer()) {
      var offered = new LinkedHashMap<String, SerialNumber>();
      order
          .getHubOffer()
          .getControllersList()
          .forEach(each -> offered.put(each.getName(), SerialNumber.parse(each.getCertificate())));
      offers.put(link, offered);
      passOnOffer(link, offered);
    } else if (hubChannels.take(link, step, nowMs())) {
      Channel channel = Objects.requireNonNull(channels.get(step.getChannel()));
      channel.isHeard = true;
      return channel
          .pieces
          .join(Orders.parseFrom(step.getContent()))
          .flatMap(orders -> obey(orders, channel));
    } else if (!step.getEnd().getRefusal().isEmpty()
        && !step.getEnd().getRefusal().equals(refusal)) {
      refusal = step.getEnd().getRefusal();
      log.warn("{} is refused by a controller: {}", dialer.id(), refusal);
    }
    checkSoon();
    return Optional.empty();
  }

  /** A hub keeps nothing, so this agent may know of a revocation that the hub has missed. */
  private void passOnOffer(long link, Map<String, SerialNumber> offered) {
    hubChannels.onOffer(
        link,
        offered.entrySet().stream()
            .filter(each -> !dialer.revoked().isCertain(each.getValue()))
            .map(Map.Entry::getKey)
            .toList(),
        nowMs());
  }

  private Optional<CompletableFuture<Void>> obey(Orders orders, Channel channel) {
    if (orders.hasRevoked()) {
      List<ListedRevocations> all = channels.values().stream().map(each -> each.listed).toList();
      boolean isAlone =
          offers.values().stream().flatMap(each -> each.keySet().stream()).distinct().count() == 1;
      channel
          .listed
          .take(orders.getRevoked(), channel.certificates, all, isAlone, dialer)
          .ifPresent(channel::send);
      endRevoked();
    }
    channel.receipts.obey(orders);
    hubs.witness(orders);
    if (orders.getNewGuard() != 0) {
      var _ = core.apply(new Event.GuardAdded(orders.getNewGuard()));
    }
    return orders.getOrdersCount() == 0
        ? Optional.empty()
        : Optional.of(core.apply(new Event.Received(channel.number, orders.getOrdersList())));
  }

  private void endRevoked() {
    offers.forEach(this::passOnOffer);
    for (Channel channel : List.copyOf(channels.values())) {
      if (channel.certificates.stream().anyMatch(dialer.revoked()::isCertain)) {
        hubChannels.end(channel.number);
      }
    }
    hubs.endRevoked();
  }

  /** After whatever else has come, which may be the end of the other hub's offer too. */
  private void checkSoon() {
    dialer.loop().execute(this::check);
  }

  private void check() {
    if (checks.isCancelled()) {
      return;
    }
    hubs.obeyWhatWaits();
    obeyed = hubs.obeyedPeers();
    long nowMs = nowMs();
    hubChannels.check(
        obeyed.stream()
            .map(hub -> new HubChannels.Heard(hub.stream(), nowMs - hub.silence().toMillis()))
            .toList(),
        nowMs);
    justOpened.forEach(channel -> channel.receipts.showLatest());
    justOpened.clear();
  }

  private static long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private final class Wiring implements HubChannels.Outside {
    @Override
    public void send(long link, Carried step) {
      hubs.send(link, List.of(ChannelSteps.asReport(step)));
    }

    @Override
    public void onOpened(long number, String controller, long link) {
      var certificates = new HashSet<SerialNumber>();
      obeyed.stream()
          .filter(hub -> hub.stream() == link)
          .forEach(hub -> certificates.add(hub.certificate()));
      certificates.add(Objects.requireNonNull(offers.getOrDefault(link, Map.of()).get(controller)));
      var channel = new Channel(number, controller, certificates);
      channels.put(number, channel);
      justOpened.add(channel);
      var _ = core.apply(new Event.StreamOpened(number, controller));
    }

    @Override
    public void onEnded(long number) {
      channels.remove(number);
      var _ = core.apply(new Event.StreamEnded(number));
      dialer.disk().execute(dialer.revoked().receipts()::read);
    }
  }

  /** A hub that answers shows nothing: the controllers may not believe it about this switch. */
  private boolean isAnyHeard() {
    return channels.values().stream().anyMatch(channel -> channel.isHeard)
        && obeyed.stream()
            .anyMatch(hub -> hub.silence().compareTo(ControllerConnection.SILENCE) < 0);
  }

  private int missingCount() {
    long unheard = channels.values().stream().filter(channel -> !channel.isHeard).count();
    boolean awaitsOffer = channels.isEmpty() && hubs.isAnyControllerOffered();
    return hubs.missingCount() + (int) unheard + (awaitsOffer ? 1 : 0);
  }

  @Override
  public CompletableFuture<Void> connected(ConnectWait wait) {
    return wait.await(dialer.loop(), this::missingCount, this::isAnyHeard);
  }

  @Override
  public CompletableFuture<Boolean> hearsAny() {
    return CompletableFuture.supplyAsync(this::isAnyHeard, dialer.loop());
  }

  @Override
  public ControllerList controllers() {
    return hubs.controllers();
  }

  @Override
  public void send(long stream, List<Report> reports) {
    dialer.loop().execute(() -> hubChannels.send(stream, hubs.batchOf(reports).toByteString()));
  }

  @Override
  public void end(long stream) {
    dialer.loop().execute(() -> hubChannels.end(stream));
  }

  @Override
  public void close() {
    checks.cancel(false);
    // Twice through the loop, as the last reports go.
    dialer.loop().execute(hubs::close);
  }
}
