package dev.hitless.controller.server.stream;

import com.google.protobuf.ByteString;
import dev.hitless.controller.core.identity.HallCheck;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.ChannelSteps;
import dev.hitless.protocol.OrderPieces;
import dev.hitless.protocol.RawReports;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.Carried;
import dev.hitless.wire.agent.Challenge;
import dev.hitless.wire.agent.ChannelStart;
import dev.hitless.wire.agent.HubOffer;
import dev.hitless.wire.agent.HubState;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Reports;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One hub's stream. Each channel in it is an {@link AgentConnection}, which the core can't tell
 * from an agent's own stream. They all end with the hub's.
 */
public final class HubConnection extends Conversation {
  /** Two for each file that the hub may open, since an agent's successor overlaps with it. */
  private static final int MAX_CHANNELS = 40_000;

  private static final long MAX_MESSAGE_WEIGHT = 16 << 20;
  private static final int MAX_CERTIFICATES = 16;
  private static final int MAX_CHALLENGE_BYTES = 128;
  private static final int MAX_CHALLENGES_PER_CHECK = 40;
  private static final Duration REFUSAL_MEMORY = Duration.ofSeconds(10);

  private final DialledStream stream;
  private final ChannelQueues queues;
  private final Map<Long, AgentConnection> channels = new ConcurrentHashMap<>();
  private final AtomicInteger challenges = new AtomicInteger();
  private volatile HubState state = HubState.getDefaultInstance();
  private volatile Set<SerialNumber> certificates = Set.of();
  private volatile String refusal = "";
  private volatile long refusedNanos;
  private @Nullable HubOffer offered;

  HubConnection(
      ConnectedAgents connectedAgents,
      MutualTlsServer.Caller caller,
      List<String> via,
      DialledStream stream) {
    super(connectedAgents, caller, via, stream);
    this.stream = stream;
    queues =
        new ChannelQueues(
            stream::isIdle,
            orders -> {
              stream.addSignOfLife(orders);
              stream.send(orders.build());
            });
  }

  public String name() {
    return caller.name();
  }

  public String hall() {
    return caller.hall();
  }

  /** What it has last said of itself. */
  public HubState state() {
    return state;
  }

  public int channelCount() {
    return channels.size();
  }

  /** Why a channel was lately refused, or else empty. */
  public String refusal() {
    return System.nanoTime() - refusedNanos < REFUSAL_MEMORY.toNanos() ? refusal : "";
  }

  /** Those that it says it has shown to agents. */
  Set<SerialNumber> certificates() {
    return certificates;
  }

  ChannelQueues queues() {
    return queues;
  }

  void onRoom() {
    queues.flush();
  }

  @Override
  void onReports(ByteString raw) {
    queues.beginGathering();
    try {
      if (RawReports.weigh(raw) > MAX_MESSAGE_WEIGHT) {
        throw new IOException("a message has too many reports");
      }
      take(RawReports.parse(raw));
      if (queues.waitingChannels() > 2 * MAX_CHANNELS) {
        end(Status.RESOURCE_EXHAUSTED.withDescription("the hub doesn't keep up"));
      }
    } catch (IOException | IllegalArgumentException | InvalidPolicyException e) {
      end(Status.INVALID_ARGUMENT.withDescription(e.getMessage()));
    } finally {
      queues.endGathering();
    }
  }

  private void take(Reports reports) {
    if (reports.hasChallenge()) {
      onChallenge(reports.getChallenge());
    } else if (reports.getReportsCount() == 0 && !reports.hasRemembered()) {
      onSignOfLife(reports);
    }
    for (Report report : reports.getReportsList()) {
      switch (report.getKindCase()) {
        case CARRIED -> onStep(report.getCarried());
        case HUB_STATE -> onState(report.getHubState());
        case HUB_CHALLENGE -> vouch(report.getHubChallenge());
        default -> throw new IllegalArgumentException("a hub has no switch of its own");
      }
    }
    if (reports.getReportsCount() == 0) {
      stream.skip();
    } else {
      // It follows the channels' deliveries, so the hub is held back while those wait.
      stream.handOn(() -> {});
    }
  }

  private void onStep(Carried step) {
    AgentConnection channel = channels.get(step.getChannel());
    if (channel == null) {
      if (step.hasStart()) {
        open(step.getChannel(), step.getStart());
      }
    } else if (step.hasContent()) {
      try {
        channel.onReports(step.getContent());
      } catch (RuntimeException senseless) {
        // One agent must not be able to end the streams of its whole hall.
        channel.end(Status.INVALID_ARGUMENT.withDescription(senseless.getMessage()));
      }
    } else {
      channel.end(Status.CANCELLED);
    }
  }

  private synchronized void open(long number, ChannelStart start) {
    var switchId = new SwitchId(start.getSwitch());
    var agent =
        new MutualTlsServer.Caller(
            switchId.value(),
            SerialNumber.parse(start.getCertificate()),
            "%.60s".formatted(start.getAddress()),
            Optional.of(Instant.ofEpochMilli(start.getExpiryMs())),
            "");
    var channel = new Channel(number, connectedAgents.maxQueuedBytes(agent.name(), ""));
    Optional<String> obstacle =
        channels.size() < MAX_CHANNELS
            ? HallCheck.against(hall(), switchId, connectedAgents.fabric())
            : Optional.of("a hub may carry " + MAX_CHANNELS + " agents at most");
    if (obstacle.isPresent()) {
      refusal = obstacle.get();
      refusedNanos = System.nanoTime();
      channel.end(Status.PERMISSION_DENIED.withDescription(refusal));
    } else if (!isEnded()) {
      connectedAgents.openChannel(agent, this, channel, opened -> channels.put(number, opened));
    }
  }

  private void onState(HubState next) {
    boolean isFirst = state.getLevel() == 0;
    Set<SerialNumber> before = certificates;
    certificates =
        next.getCertificatesList().stream()
            .limit(MAX_CERTIFICATES)
            .map(SerialNumber::parse)
            .collect(Collectors.toUnmodifiableSet());
    state =
        next.toBuilder()
            .clearCertificates()
            .setRelease("%.40s".formatted(next.getRelease()))
            .build();
    if (isFirst) {
      tellOfRevocations();
      connectedAgents.announceTo(this);
    }
    if (!certificates.equals(before)) {
      connectedAgents.hubsOf(hall()).forEach(HubConnection::tellOfFellowHubs);
    }
  }

  /**
   * Each costs a read of the ledger and a signature, for all the agents that have asked the hub.
   */
  private void vouch(Challenge challenge) {
    if (challenges.incrementAndGet() <= MAX_CHALLENGES_PER_CHECK
        && challenge.getSerializedSize() <= MAX_CHALLENGE_BYTES) {
      connectedAgents.vouchForHub(
          challenge,
          given ->
              send(
                  Orders.newBuilder()
                      .addOrders(Order.newBuilder().setHubCountersignature(given))
                      .build()));
    }
  }

  /** The hub passes this on, and so vouches for the others of its hall. */
  private synchronized void tellOfFellowHubs() {
    HubOffer offer = connectedAgents.unrevokedHubsOf(hall());
    if (state.getLevel() != 0 && !offer.equals(offered)) {
      offered = offer;
      send(Orders.newBuilder().addOrders(Order.newBuilder().setHubOffer(offer)).build());
    }
  }

  @Override
  void check() {
    challenges.set(0);
    tellOfRevocations();
    tellOfFellowHubs();
    queues.beginGathering();
    channels.values().forEach(AgentConnection::check);
    queues.endGathering();
  }

  @Override
  void onEnded(Status why) {
    Status ofChannels = Status.UNAVAILABLE.withDescription("its hub's stream has ended");
    channels.values().forEach(channel -> channel.end(ofChannels));
    connectedAgents.ended(this, why);
  }

  private final class Channel implements Carrier {
    private final long number;
    private final LongSupplier maxQueuedBytes;
    private final ChannelQueues.Backlog backlog = new ChannelQueues.Backlog();
    private final Executor decider = connectedAgents.deciderForNewStream();

    Channel(long number, LongSupplier maxQueuedBytes) {
      this.number = number;
      this.maxQueuedBytes = maxQueuedBytes;
    }

    @Override
    public boolean send(Orders orders) {
      List<Carried> steps =
          OrderPieces.split(orders).stream()
              .map(piece -> ChannelSteps.content(number, piece.toByteString()))
              .toList();
      return queues.add(backlog, steps, maxQueuedBytes.getAsLong());
    }

    @Override
    public void addSignOfLife(Orders.Builder orders) {}

    @Override
    public void skip() {}

    @Override
    public void handOn(Runnable delivery) {
      decider.execute(delivery);
    }

    @Override
    public void end(Status why) {
      channels.remove(number);
      boolean isRefusal = why.getCode() == Status.Code.PERMISSION_DENIED;
      queues.end(
          backlog,
          ChannelSteps.refusal(number, isRefusal ? String.valueOf(why.getDescription()) : ""));
    }
  }
}
