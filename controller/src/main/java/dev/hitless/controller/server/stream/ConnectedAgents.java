package dev.hitless.controller.server.stream;

import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.core.event.StreamId;
import dev.hitless.controller.server.loop.CoreLoop;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.trust.Revocations;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.Challenge;
import dev.hitless.wire.agent.Countersignature;
import dev.hitless.wire.agent.Guard;
import dev.hitless.wire.agent.GuardSet;
import dev.hitless.wire.agent.HubOffer;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.TurnAway;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** The streams of all agents and hubs. */
public final class ConnectedAgents implements AutoCloseable {
  static final Duration CHECK_PERIOD = Duration.ofSeconds(1);

  /** The streams are checked a part at a time, so that their signs of life come in no burst. */
  public static final Duration PART_PERIOD = Duration.ofMillis(25);

  private static final Duration FIRST_REPORTS = Duration.ofSeconds(15);

  private static final Logger LOG = LoggerFactory.getLogger(ConnectedAgents.class);
  private static final long PARTS = CHECK_PERIOD.dividedBy(PART_PERIOD);

  /** A wide commit sends and receives hundreds of messages at once, at about 50 µs each. */
  private static final int THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 12);

  private static final long SPARE_QUEUED_BYTES = 32 << 20;

  /** A place in each table: for a rule and an attachment, each of which may go and come. */
  private static final long QUEUED_BYTES_PER_CAPACITY = 4L * Slice.ENTRY_BYTES;

  /** As much as an agent lets wait. */
  private static final long MAX_QUEUED_BYTES = 256 << 20;

  /** A switch that has been off for as long waits for a survey in any case. */
  private static final Duration GUARD_IS_NEW = Duration.ofSeconds(10);

  private final CoreLoop coreLoop;
  private final Revocations revocations;
  private final MeterRegistry meters;
  private final ClaimRateLimit claims = new ClaimRateLimit();
  private final AtomicLong lastStream = new AtomicLong();
  private final Map<StreamId, AgentConnection> streams = new ConcurrentHashMap<>();

  /** The oldest first. */
  private final List<HubConnection> hubs = new CopyOnWriteArrayList<>();

  /** Only these have signs of life. A hub watches over the agents whose channels it carries. */
  private final Map<Conversation, DialledStream> dialled = new ConcurrentHashMap<>();

  private final Map<SwitchId, AgentConnection> bySwitch = new ConcurrentHashMap<>();
  private final Map<AgentConnection, TurnAway> turnedAway = new ConcurrentHashMap<>();
  private final Set<SerialNumber> everShared = ConcurrentHashMap.newKeySet();
  private final ReportedReceipts receipts = new ReportedReceipts();
  private volatile List<String> controllers = List.of();
  private volatile @Nullable MutualTlsServer mutualTlsServer;
  private volatile @Nullable AgentStreamService service;
  private volatile int voters;
  private volatile Orders signOfLife = Orders.getDefaultInstance();
  private volatile RevocationUpdate revoked = RevocationUpdate.NONE;
  private volatile long sharedRevision;
  private volatile long lastChangeRevision;
  private volatile Fabric fabric = Fabric.EMPTY;
  private final MarkSpreader markSpreader = new MarkSpreader(streams.values());

  /** It is -1 until the ledger has caught up. */
  private volatile long newestGuard = -1;

  private volatile long guardIsNewUntilNanos = System.nanoTime();
  private long checkedParts;

  // Confined to the deciding thread.
  private final Set<StreamId> knownToCore = new HashSet<>();
  private final OrderSender sender;

  public ConnectedAgents(CoreLoop coreLoop, Revocations revocations, MeterRegistry meters) {
    this.revocations = revocations;
    this.coreLoop = coreLoop;
    this.meters = meters;
    sender = new OrderSender(streams, this::gathering, coreLoop::fail);
  }

  public void listen(InetSocketAddress address, Credentials credentials, AgentStreamService service)
      throws IOException {
    this.service = service;
    mutualTlsServer =
        new MutualTlsServer(
            address, credentials, Identity.Kind.AGENT, THREADS, service.fromAgents());
  }

  /**
   * @param via the controllers that relay the stream, if any
   */
  DialledStream open(
      ServerCallStreamObserver<Orders> orders, MutualTlsServer.Caller caller, List<String> via) {
    var id = new StreamId(lastStream.incrementAndGet());
    var stream =
        new DialledStream(
            this,
            id.value(),
            orders,
            maxQueuedBytes(caller.name(), caller.hall()),
            carrier ->
                caller.isHub()
                    ? new HubConnection(this, caller, via, carrier)
                    : new AgentConnection(this, id, caller, via, Optional.empty(), carrier));
    Conversation conversation = stream.conversation();
    switch (conversation) {
      case AgentConnection agentConnection -> streams.put(id, agentConnection);
      case HubConnection hub -> hubs.add(hub);
    }
    dialled.put(conversation, stream);
    if (conversation.isRelayed()) {
      // If only this controller's timer was late, the caller hears this first and needs no relay.
      Stream<? extends Conversation> direct =
          caller.isHub()
              ? hubs.stream().filter(hub -> hub.name().equals(caller.name()) && !hub.isRelayed())
              : find(new SwitchId(caller.name())).stream();
      direct.map(dialled::get).filter(Objects::nonNull).forEach(DialledStream::sendSignOfLife);
      endWhenRevoked(conversation);
    }
    return stream;
  }

  /**
   * @param register is given the conversation before that can end
   */
  void openChannel(
      MutualTlsServer.Caller agent,
      HubConnection hub,
      Carrier channel,
      Consumer<AgentConnection> register) {
    var id = new StreamId(lastStream.incrementAndGet());
    var agentConnection =
        new AgentConnection(this, id, agent, List.of(), Optional.of(hub), channel);
    register.accept(agentConnection);
    streams.put(id, agentConnection);
    endWhenRevoked(agentConnection);
    // This tells the agent that it has got through.
    channel.send(Orders.getDefaultInstance());
  }

  /** The connection is a hub's or a relaying controller's, so no revocation would close it. */
  private void endWhenRevoked(Conversation conversation) {
    if (!revocations.watch(conversation.certificate(), conversation.onRevoked)) {
      conversation.onRevoked.run();
    }
  }

  /** The latest stream of each hub that has said what it is, by hall and name. */
  public List<HubConnection> newestHubs() {
    var newest = new TreeMap<String, HubConnection>();
    hubs.stream()
        .filter(hub -> hub.state().getLevel() != 0)
        .forEach(hub -> newest.put(hub.hall() + " " + hub.name(), hub));
    return List.copyOf(newest.values());
  }

  List<HubConnection> hubsOf(String hall) {
    return hubs.stream().filter(hub -> hub.hall().equals(hall)).toList();
  }

  HubOffer unrevokedHubsOf(String hall) {
    Set<SerialNumber> refused = revocations.list().serials();
    return HubOffer.newBuilder()
        .addAllUnrevoked(
            hubsOf(hall).stream()
                .flatMap(hub -> hub.certificates().stream())
                .filter(serial -> !refused.contains(serial))
                .map(SerialNumber::toString)
                .distinct()
                .sorted()
                .toList())
        .build();
  }

  /**
   * From now on, signs of life offer a relay to these controllers, and say if this one is cut off.
   */
  public void offer(List<ControllerId> reachable, boolean isCutOff) {
    signOfLife =
        Orders.newBuilder()
            .setCutOff(isCutOff)
            .addAllOffers(reachable.stream().map(ControllerId::value).toList())
            .build();
  }

  /**
   * Has each agent told which certificates are revoked, at its next check. On the deciding thread.
   *
   * @param whole false if the ledger may have lost revocations. Agents then keep those, and name
   *     them
   * @param reinstated with the revision of each, so that agents don't name these
   */
  public void shareRevocations(boolean whole, Map<SerialNumber, Long> reinstated) {
    everShared.addAll(revocations.list().serials());
    RevocationUpdate before = revoked;
    revoked = before.next(revocations.list(), whole, whole ? Map.of() : reinstated);
    sharedRevision = revocations.list().revision();
    lastChangeRevision = revoked == before ? lastChangeRevision : sharedRevision;
  }

  /** The revision up to which agents are told of all revocations. */
  public long sharedRevision() {
    return sharedRevision;
  }

  /** A controller that has yet to reach this revision may lack a revocation. */
  public long lastChangeRevision() {
    return lastChangeRevision;
  }

  /** A running ledger loses nothing. So if it lacks one of these, that has been reinstated. */
  public boolean hasSharedRevocationOf(SerialNumber serial) {
    return everShared.contains(serial);
  }

  public boolean asksForLostRevocations() {
    return revoked.asks();
  }

  public ReportedReceipts receipts() {
    return receipts;
  }

  RevocationUpdate revoked() {
    return revoked;
  }

  /** Has each agent told of that mark in its turn. */
  public void spread(Mark mark) {
    markSpreader.spread(mark);
  }

  /** An agent whose switch is off gets no survey, and must still hear that there is a new guard. */
  public void followGuards(GuardSet guards) {
    long newest = guards.getGuardsList().stream().mapToLong(Guard::getRevision).max().orElse(0);
    boolean isNew = newest > newestGuard && newestGuard >= 0;
    newestGuard = newest;
    if (isNew) {
      guardIsNewUntilNanos = System.nanoTime() + GUARD_IS_NEW.toNanos();
      streams.values().forEach(AgentConnection::tellOfNewGuard);
    }
  }

  /** The revision of a guard that has just been added, or else 0. */
  long newGuard() {
    return System.nanoTime() - guardIsNewUntilNanos < 0 ? newestGuard : 0;
  }

  public void follow(Fabric newer) {
    fabric = newer;
  }

  /** A slice has one write on its way at most, so the switch's size bounds an honest backlog. */
  LongSupplier maxQueuedBytes(String caller, String hall) {
    if (!hall.isEmpty()) {
      return () -> MAX_QUEUED_BYTES;
    }
    var switchId = new SwitchId(caller);
    return () -> {
      long capacity = fabric.find(switchId).map(Fabric.Switch::capacity).orElse(0);
      return Math.min(MAX_QUEUED_BYTES, SPARE_QUEUED_BYTES + capacity * QUEUED_BYTES_PER_CAPACITY);
    };
  }

  public Fabric fabric() {
    return fabric;
  }

  boolean allowsClaim(SwitchId switchId) {
    return claims.allows(switchId, System.nanoTime());
  }

  Orders signOfLife() {
    return signOfLife;
  }

  /** The stream that the core has accepted as that switch's. */
  public Optional<AgentConnection> find(SwitchId switchId) {
    return Optional.ofNullable(bySwitch.get(switchId));
  }

  public List<AgentConnection> all() {
    return List.copyOf(bySwitch.values());
  }

  /** Tells agents, now and whenever one connects, which controllers to keep streams to. */
  public void announce(List<String> addresses) {
    if (!addresses.equals(controllers)) {
      controllers = addresses;
      announceToAll();
    }
  }

  /** Likewise, once agents are told of revocations. Of several they obey none alone. */
  public void announceVoters(int count) {
    if (count != voters && count > 0 && !revoked.equals(RevocationUpdate.NONE)) {
      voters = count;
      announceToAll();
    }
  }

  private void announceToAll() {
    hubs.forEach(this::announceTo);
    gathering(() -> streams.values().forEach(this::announceTo));
  }

  void announceTo(Conversation conversation) {
    if (!controllers.isEmpty() || voters > 0) {
      conversation.send(
          Orders.newBuilder().addAllControllers(controllers).setVoters(voters).build());
    }
  }

  void countersign(Challenge challenge, Conversation conversation) {
    Objects.requireNonNull(service)
        .collectCountersignatures(
            challenge,
            each -> conversation.send(Orders.newBuilder().setCountersignature(each).build()),
            this::onUnvouched);
  }

  void vouchForHub(Challenge challenge, Consumer<Countersignature> then) {
    Objects.requireNonNull(service).vouchForHub(challenge, then);
  }

  /** Nobody can vouch for the only voter. */
  private void onUnvouched() {
    if (voters > 1) {
      coreLoop.post(new Event.Unvouched());
    }
  }

  /** Called every {@link #PART_PERIOD}, by one thread. */
  public void checkPart() {
    markSpreader.tellNext();
    long part = checkedParts++ % PARTS;
    long nowNanos = System.nanoTime();
    for (DialledStream stream : dialled.values()) {
      if (stream.number() % PARTS == part) {
        stream.check();
      }
      if (stream.isSignDue(nowNanos)) {
        // The sign may vouch for another controller, by the list that the agent has.
        stream.conversation().tellOfRevocations();
        stream.sendSignOfLife();
      }
    }
  }

  /** What that sends through one hub shares a message. */
  private void gathering(Runnable sending) {
    List<HubConnection> all = List.copyOf(hubs);
    all.forEach(hub -> hub.queues().beginGathering());
    try {
      sending.run();
    } finally {
      all.forEach(hub -> hub.queues().endGathering());
    }
  }

  /** On the deciding thread. The order goes out just after the next {@link #flush}. */
  public void tell(Effect.TellAgent effect) {
    sender.add(effect);
  }

  /** On the deciding thread. */
  public void flush() {
    sender.flush();
  }

  public void supersede(StreamId stream) {
    Optional.ofNullable(streams.get(stream))
        .ifPresent(
            agentConnection ->
                agentConnection.end(Status.ABORTED.withDescription("a newer stream has come")));
  }

  /** Empty unless the caller is one of the port's own threads. */
  Optional<Executor> currentThread() {
    return Optional.ofNullable(mutualTlsServer).flatMap(MutualTlsServer::currentThread);
  }

  /** A switch that has rebooted or was isolated forwards only after its stream's first reports. */
  Executor deciderForNewStream() {
    return coreLoop.aheadFor(FIRST_REPORTS);
  }

  /** On the deciding thread. */
  public void accept(StreamId stream) {
    AgentConnection agentConnection = streams.get(stream);
    if (agentConnection != null) {
      turnedAway.remove(agentConnection);
      bySwitch.put(agentConnection.switchId(), agentConnection);
    }
  }

  /** On the deciding thread. */
  public void turnAway(StreamId stream, TurnAway why) {
    AgentConnection agentConnection = streams.get(stream);
    if (agentConnection != null) {
      bySwitch.remove(agentConnection.switchId(), agentConnection);
      turnedAway.put(agentConnection, why);
      LOG.atLevel(why.getReason() == TurnAway.Reason.NOT_IN_FABRIC ? Level.DEBUG : Level.WARN)
          .log("{}", agentConnection.describe(why));
    }
  }

  /** Those whose streams are still open. */
  public Map<AgentConnection, TurnAway> turnedAway() {
    return Map.copyOf(turnedAway);
  }

  /** On the deciding thread. The core hears a stream from its hello to its end, or not at all. */
  void deliver(Event.AgentSaid said) {
    if (said.report().hasHello() || said.report().hasClaim()) {
      knownToCore.add(said.stream());
    }
    if (knownToCore.contains(said.stream())) {
      coreLoop.deliver(said);
    }
  }

  void ended(HubConnection hub, Status why) {
    dialled.remove(hub);
    hubs.remove(hub);
    revocations.forget(hub.onRevoked);
    LOG.info(
        "the stream of hub {} has ended: {} {}",
        hub.name(),
        why.getCode(),
        Objects.toString(why.getDescription(), ""));
  }

  void ended(AgentConnection agentConnection, Status why) {
    dialled.remove(agentConnection);
    streams.remove(agentConnection.id());
    revocations.forget(agentConnection.onRevoked);
    receipts.onEnded(agentConnection);
    bySwitch.remove(agentConnection.switchId(), agentConnection);
    Counter.builder("hitless.agent.streams.ended")
        .description("Streams from agents that have ended, by why")
        .tag("status", why.getCode().name())
        .register(meters)
        .increment();
    if (why.getCode() == Status.Code.PERMISSION_DENIED) {
      LOG.warn("refused an agent: {}", why.getDescription());
    }
    coreLoop.execute(
        () -> {
          // Once more, since the core may have decided on it just as it ended.
          bySwitch.remove(agentConnection.switchId(), agentConnection);
          turnedAway.remove(agentConnection);
          if (knownToCore.remove(agentConnection.id())) {
            coreLoop.deliver(new Event.AgentLost(agentConnection.id()));
          }
        });
  }

  @Override
  public void close() {
    Optional.ofNullable(mutualTlsServer).ifPresent(MutualTlsServer::close);
  }
}
