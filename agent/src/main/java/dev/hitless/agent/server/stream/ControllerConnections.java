package dev.hitless.agent.server.stream;

import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.RelayChoice;
import dev.hitless.agent.core.StallDetector;
import dev.hitless.agent.server.disk.WitnessFiles;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Reports;
import dev.hitless.wire.agent.Revoked;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The streams that an agent or a hub dials: one to each controller, or one to each hub of an
 * agent's hall. Any thread may call the public methods.
 */
public final class ControllerConnections implements ControllerStreams {
  /**
   * The far end of a stream.
   *
   * @param certificate of whoever was dialled, which for a relayed stream is the one that relays
   * @param isCurrent whether it would have told of a revocation by now
   */
  public record Peer(long stream, SerialNumber certificate, Duration silence, boolean isCurrent) {}

  private record Listed(ControllerAddress via, List<ControllerAddress> named) {}

  private static final Logger log = LoggerFactory.getLogger(ControllerConnections.class);
  private static final long BEAT_MS = 1_000;
  private static final int MAX_CONTROLLERS = 64;

  /** Each try of an address that still leads astray replaces a working stream. */
  private static final long ASTRAY_S = 10;

  private static final AtomicLong STREAM_NUMBERS = new AtomicLong();

  /** One very large slice keeps the core busy for a second or two. */
  private static final int EXTRA_BEATS_FOR_THE_CORE = 1;

  private final ConnectionContext dialer;
  private final Function<Event, CompletableFuture<Void>> core;
  private final Map<ControllerAddress, ControllerConnection> links = new LinkedHashMap<>();

  /** By controller. They outlast the links, which a list may close. */
  private final Map<String, Listed> lastLists = new LinkedHashMap<>();

  /** Who answered at each address. Forgotten when a list changes, as the address may be reused. */
  private final Map<ControllerAddress, String> reached = new HashMap<>();

  private final List<RelayedConnection> relays = new ArrayList<>();
  private final RelayChoice relayChoice = new RelayChoice(nowMs());
  private final SharedTimer beat;
  private final LongSupplier coreProgress;
  private final StallDetector coreStall = new StallDetector();
  private final EndorsementPolicy endorsementPolicy;
  private long seenCoreProgress;
  private volatile ControllerList controllers;

  /**
   * @param core takes each event in turn, and completes the future once it has
   * @param coreProgress rises at least once a second for as long as the core's thread works
   */
  public ControllerConnections(
      ConnectionContext dialer,
      ControllerList controllers,
      Function<Event, CompletableFuture<Void>> core,
      LongSupplier coreProgress) {
    this.coreProgress = coreProgress;
    this.dialer = dialer;
    this.controllers = controllers.andThoseIn(dialer.revoked().controllers());
    this.core = core;
    endorsementPolicy = new EndorsementPolicy(dialer, controllers, this::clearances);
    beat = new SharedTimer(dialer.loop(), BEAT_MS, this::beat);
    dialer.loop().execute(this::dialMissing);
  }

  /** A core whose thread hangs can't end its own streams. Their successors wait for its hello. */
  private void beat() {
    long progress = coreProgress.getAsLong();
    boolean hangs = coreStall.check(progress != seenCoreProgress, EXTRA_BEATS_FOR_THE_CORE);
    seenCoreProgress = progress;
    if (hangs && calls().stream().anyMatch(ControllerStream::hasReported)) {
      log.warn("{} is unreachable for now, because its agent's thread is stuck", dialer.id());
      calls().forEach(this::hangUp);
    }
    relays.stream()
        .filter(relay -> relay.call().silence().compareTo(ControllerConnection.SILENCE) > 0)
        .toList()
        .forEach(RelayedConnection::close);
    relays.removeIf(RelayedConnection::isEnded);
    var sign = Reports.newBuilder();
    relays.stream()
        .filter(relay -> relay.inUse().isPresent())
        .forEach(relay -> sign.putRelays(relay.controller(), relay.via()));
    calls().forEach(call -> call.beat(sign.build()));

    links.values().forEach(ControllerConnection::beat);
  }

  private List<EndorsementGate> clearances() {
    return links.values().stream()
        .flatMap(controllerConnection -> controllerConnection.clearance().stream())
        .toList();
  }

  EndorsementPolicy endorsementPolicy() {
    return endorsementPolicy;
  }

  /** Whether the controller at the end of that direct stream is. */
  boolean isObeyed(ControllerStream direct) {
    return clearances().stream()
        .anyMatch(each -> each.call() == direct && endorsementPolicy.obeys(each));
  }

  /** What one controller has said may vouch for another. */
  void obeyWhatWaits() {
    for (ControllerConnection link : links.values()) {
      if (link.hasWaiting()) {
        List.copyOf(links.values()).forEach(ControllerConnection::obeyWhatWaits);
        return;
      }
    }
  }

  private List<ControllerStream> calls() {
    var calls = new ArrayList<ControllerStream>();
    for (ControllerConnection link : links.values()) {
      if (link.inUse().orElse(null) instanceof ControllerStream call) {
        calls.add(call);
      }
    }
    for (RelayedConnection relay : relays) {
      relay.inUse().ifPresent(calls::add);
    }
    return calls;
  }

  /** After the other messages that have come, in case this thread was the one that was late. */
  void onOffer(ControllerStream from, List<String> offered) {
    dialer.loop().execute(() -> relayThrough(from, offered));
  }

  private void relayThrough(ControllerStream via, List<String> offered) {
    noteWhoIsHeard();
    relays.removeIf(RelayedConnection::isEnded);
    for (String controller : relayChoice.onOffer(offered, nowMs())) {
      boolean asked =
          relays.stream()
              .anyMatch(
                  each ->
                      each.controller().equals(controller) && each.via().equals(via.controller()));
      if (!asked && !beat.isCancelled()) {
        relays.add(new RelayedConnection(controller, via, dialer, this));
      }
    }
  }

  boolean isOverdue(String controller) {
    noteWhoIsHeard();
    return relayChoice.isOverdue(controller, nowMs());
  }

  /** One that is heard through another relay was no false alarm. */
  void onNotNeeded(String controller) {
    if (relays.stream()
        .flatMap(relay -> relay.inUse().stream())
        .map(ControllerStream::controller)
        .noneMatch(controller::equals)) {
      relayChoice.onFalseAlarm(controller, nowMs());
    }
  }

  private void noteWhoIsHeard() {
    long nowMs = nowMs();
    for (ControllerStream call : calls()) {
      relayChoice.onHeard(call.controller(), nowMs - call.silence().toMillis());
    }
  }

  private static long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Tells the core of a new stream, and gives its number. */
  long open(String controller) {
    long stream = nextStreamNumber();
    emit(new Event.StreamOpened(stream, controller));
    return stream;
  }

  static long nextStreamNumber() {
    return STREAM_NUMBERS.incrementAndGet();
  }

  /** That controller is not to blame, so it gets the time to be dialled again. */
  private void hangUp(ControllerStream call) {
    relayChoice.onHeard(call.controller(), nowMs());
    call.hangUp();
  }

  @Override
  public CompletableFuture<Void> connected(ConnectWait wait) {
    return wait.await(dialer.loop(), this::missingCount, this::isAnyHeard);
  }

  int missingCount() {
    return (int) links.values().stream().filter(ControllerConnection::isMissing).count();
  }

  @Override
  public CompletableFuture<Boolean> hearsAny() {
    return CompletableFuture.supplyAsync(this::isAnyHeard, dialer.loop());
  }

  /** If not, its hubs say that the controllers are away. */
  boolean isAnyControllerOffered() {
    return clearances().stream().anyMatch(EndorsementGate::offersControllers);
  }

  private boolean isAnyHeard() {
    return links.values().stream().anyMatch(ControllerConnection::isHeard);
  }

  /** On the dialer's loop: the streams whose far ends are obeyed now. */
  public List<Peer> obeyedPeers() {
    var peers = new ArrayList<Peer>();
    for (ControllerConnection link : links.values()) {
      link.clearance()
          .filter(endorsementPolicy::obeys)
          .ifPresent(
              gate ->
                  peers.add(
                      new Peer(
                          link.stream(),
                          gate.certificate(),
                          gate.call().silence(),
                          !gate.isCutOff())));
    }
    relays.forEach(relay -> relay.asPeer().ifPresent(peers::add));
    return peers;
  }

  @Override
  public ControllerList controllers() {
    return controllers;
  }

  @Override
  public void send(long stream, List<Report> reports) {
    withCall(
        stream,
        call -> {
          call.send(batchOf(reports));
          obeyWhatWaits();
        });
  }

  /** A hello is given what only this side of the core knows. */
  Reports batchOf(List<Report> reports) {
    Reports.Builder batch = Reports.newBuilder().addAllReports(reports);
    if (!reports.isEmpty() && reports.getFirst().hasHello()) {
      batch
          .getReportsBuilder(0)
          .getHelloBuilder()
          .setLoneController(controllers.lone())
          .setWitnessed(witnessed().get());
    }
    return batch.build();
  }

  @Override
  public void end(long stream) {
    withCall(stream, this::hangUp);
  }

  private void withCall(long stream, Consumer<ControllerStream> action) {
    dialer.loop().execute(() -> carrying(stream).ifPresent(action));
  }

  private Optional<ControllerStream> carrying(long stream) {
    for (ControllerConnection controllerConnection : links.values()) {
      if (controllerConnection.carrying(stream).isPresent()) {
        return controllerConnection.inUse();
      }
    }
    return relays.stream().flatMap(relay -> relay.carrying(stream).stream()).findFirst();
  }

  CompletableFuture<Void> emit(Event event) {
    return core.apply(event);
  }

  /** What a controller that is obeyed has sent, on a direct stream or a relayed one. */
  CompletableFuture<Void> deliver(long stream, Orders orders) {
    witness(orders);
    if (orders.getNewGuard() != 0) {
      emit(new Event.GuardAdded(orders.getNewGuard()));
    }
    return orders.getOrdersCount() == 0
        ? CompletableFuture.completedFuture(null)
        : emit(new Event.Received(stream, orders.getOrdersList()));
  }

  void witness(Orders orders) {
    if (orders.hasWitness()) {
      witnessed().raise(orders.getWitness(), dialer.disk());
    }
    orders.getOrdersList().forEach(order -> witnessed().onOrder(order, dialer.disk()));
  }

  private WitnessFiles witnessed() {
    return dialer.revoked().witnessed();
  }

  void onRevoked(Revoked list, ControllerConnection from, SerialNumber own) {
    if (beat.isCancelled()) {
      return;
    }
    List<ListedRevocations> all =
        links.values().stream().flatMap(link -> link.listedRevocations().stream()).toList();
    boolean isAlone = from.clearance().filter(endorsementPolicy::obeysAlone).isPresent();
    Optional<Reports> answer =
        from.listedRevocations()
            .flatMap(listed -> listed.take(list, Set.of(own), all, isAlone, dialer));
    endRevoked();
    answer.ifPresent(reports -> from.inUse().ifPresent(call -> call.send(reports)));
  }

  void endRevoked() {
    links.values().forEach(ControllerConnection::endIfRevoked);
    relays.forEach(RelayedConnection::endIfRevoked);
  }

  void follow(ControllerConnection from, List<String> named) {
    if (controllers.pinned() || beat.isCancelled()) {
      return;
    }
    try {
      from.setNamed(named.stream().limit(MAX_CONTROLLERS).map(ControllerAddress::parse).toList());
    } catch (IllegalArgumentException e) {
      log.warn("{} ignores a list of controllers: {}", dialer.id(), e.getMessage());
      return;
    }
    String speaker = from.inUse().map(ControllerStream::controller).orElse("");
    Listed before = lastLists.put(speaker, new Listed(from.address(), from.named()));
    if (before != null && !before.named().equals(from.named())) {
      reached.clear();
    }
    reached.put(from.address(), speaker);
    boolean hasOtherLink =
        before != null && from.named().contains(before.via()) && links.containsKey(before.via());
    // It has moved, or spells its address otherwise. To follow it and the others would never end.
    boolean atOdds =
        !from.named().contains(from.address())
            && !hasOtherLink
            && isNamedByAnother(from.address(), from.named());
    List<ControllerAddress> left =
        links.keySet().stream().filter(each -> hasLeft(each, from)).toList();
    left.forEach(this::drop);
    dropSecondAddresses(from, speaker);
    List<ControllerAddress> listed =
        from.named().stream()
            .filter(each -> !atOdds || isNamedByAnother(each, from.named()))
            .filter(each -> !reached.containsKey(each) || addressesOf(reached.get(each)).isEmpty())
            .toList();
    dialAlso(listed);
  }

  private void dialAlso(List<ControllerAddress> listed) {
    controllers =
        new ControllerList(
            Stream.concat(links.keySet().stream(), listed.stream())
                .distinct()
                .limit(2 * MAX_CONTROLLERS)
                .toList(),
            false,
            controllers.lone(),
            controllers.given());
    controllers.writeTo(dialer.revoked().controllers(), dialer.disk());
    dialMissing();
  }

  /** Two streams to one controller would replace each other. The address that it names stays. */
  private void dropSecondAddresses(ControllerConnection from, String controller) {
    List<ControllerAddress> seconds =
        addressesOf(controller).stream()
            .sorted(
                Comparator.comparing((ControllerAddress each) -> !from.named().contains(each))
                    .thenComparing(each -> !each.equals(from.address())))
            .skip(1)
            .toList();
    for (ControllerAddress second : seconds) {
      drop(second);
      dialer.loop().schedule(() -> retryIfListed(second, controller), ASTRAY_S, TimeUnit.SECONDS);
    }
  }

  /** A list has one address for each member. If two led to one, a name had an old address. */
  private void retryIfListed(ControllerAddress dropped, String controller) {
    boolean isListed = Objects.requireNonNull(lastLists.get(controller)).named().contains(dropped);
    if (isListed && !links.containsKey(dropped) && !beat.isCancelled()) {
      reached.remove(dropped);
      dialAlso(List.of(dropped));
    }
  }

  private List<ControllerAddress> addressesOf(String controller) {
    return links.keySet().stream().filter(each -> controller.equals(reached.get(each))).toList();
  }

  private void drop(ControllerAddress address) {
    Optional.ofNullable(links.remove(address)).ifPresent(ControllerConnection::close);
  }

  /** Only the lists of these members count, since that of a removed one is never renewed. */
  private boolean isNamedByAnother(ControllerAddress address, List<ControllerAddress> members) {
    return lastLists.values().stream()
        .anyMatch(list -> members.contains(list.via()) && list.named().contains(address));
  }

  /**
   * It takes two controllers' word. A stolen one could otherwise keep the agent from those that
   * would tell it of the revocation.
   */
  private boolean hasLeft(ControllerAddress address, ControllerConnection from) {
    long witnesses =
        links.values().stream()
            .filter(
                controllerConnection ->
                    !controllerConnection.named().isEmpty()
                        && !controllerConnection.named().contains(address))
            .flatMap(controllerConnection -> controllerConnection.inUse().stream())
            .map(ControllerStream::controller)
            .distinct()
            .count();
    return !from.named().contains(address) && witnesses > 1;
  }

  private void dialMissing() {
    for (ControllerAddress address : controllers.addresses()) {
      if (!links.containsKey(address)) {
        var controllerConnection = new ControllerConnection(address, dialer, this);
        links.put(address, controllerConnection);
        controllerConnection.dial();
      }
    }
  }

  @Override
  public void close() {
    beat.cancel();
    dialer
        .loop()
        .execute(
            () -> {
              relays.forEach(RelayedConnection::close);
              links.values().forEach(ControllerConnection::close);
            });
  }
}
