package dev.hitless.controller.server.stream;

import com.google.protobuf.ByteString;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.core.event.StreamId;
import dev.hitless.controller.core.identity.HallCheck;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.protocol.RawReports;
import dev.hitless.trust.PackedSerials;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Receipt;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Reports;
import dev.hitless.wire.agent.TurnAway;
import dev.hitless.wire.api.PortStatus;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** One stream or channel from an agent, whose certificate names its switch. Any thread may call. */
public final class AgentConnection extends Conversation {
  /** Orders from here up are the API's own questions, and their answers bypass the core. */
  private static final long FIRST_QUESTION = 1L << 62;

  /** Of reports that wait for the deciding thread. */
  private static final long MAX_WAITING_BYTES = 16 << 20;

  private final StreamId id;
  private final SwitchId switchId;
  private final Optional<HubConnection> hub;
  private final AtomicLong waitingBytes = new AtomicLong();
  private final AtomicLong unanswered = new AtomicLong();
  private final AtomicLong lastQuestion = new AtomicLong(FIRST_QUESTION);
  private final Map<Long, CompletableFuture<Optional<Report>>> questions =
      new ConcurrentHashMap<>();
  private final Map<Long, CompletableFuture<Boolean>> handedOut = new ConcurrentHashMap<>();
  private volatile int level;

  private volatile boolean isSurveyed;
  private volatile String release = "";
  private volatile int startId;
  private volatile Optional<Boolean> isLone = Optional.empty();
  private volatile List<PortStatus> edgePorts = List.of();
  private volatile List<TenantNumber> fullTrackers = List.of();
  private volatile ByteString remembered = ByteString.EMPTY;
  private Mark witnessed = Mark.getDefaultInstance();
  private volatile long toldGuard;
  private volatile boolean claimed;
  private boolean greeted;

  /**
   * @param hub the one that carries it, if any
   */
  AgentConnection(
      ConnectedAgents connectedAgents,
      StreamId id,
      MutualTlsServer.Caller caller,
      List<String> via,
      Optional<HubConnection> hub,
      Carrier carrier) {
    super(connectedAgents, caller, via, carrier);
    this.id = id;
    this.hub = hub;
    switchId = new SwitchId(caller.name());
  }

  public SwitchId switchId() {
    return switchId;
  }

  /** The highest format level that the agent understands. */
  public int level() {
    return level;
  }

  public int startId() {
    return startId;
  }

  /**
   * Whether it, or else its hub, was started with {@code --lone-controller}. An agent of 0.6.0
   * doesn't say.
   */
  public Optional<Boolean> isLone() {
    return hub.map(each -> each.state().getLoneController()).or(() -> isLone);
  }

  public String release() {
    return release;
  }

  /** The name of the hub that carries it, or else empty. */
  public String hub() {
    return hub.map(HubConnection::name).orElse("");
  }

  /** As the agent has last described them. They are shown, and decide nothing. */
  public List<PortStatus> edgePorts() {
    return edgePorts;
  }

  /** Likewise, the tenants of which its switch tracks no further connections. */
  public List<TenantNumber> fullTrackers() {
    return fullTrackers;
  }

  /** The revoked certificates that the agent knows and a held ledger lacked, packed. */
  public ByteString remembered() {
    return remembered;
  }

  /** For the log and the alarm. */
  public String describe(TurnAway why) {
    return "an agent for %s, at %s with certificate %s, is turned away: %s"
        .formatted(switchId, address(), certificate(), why.getMessage());
  }

  StreamId id() {
    return id;
  }

  /** Sends an order past the core. Completes empty if no answer comes in time. */
  public CompletableFuture<Optional<Report>> ask(Order.Builder order, Duration patience) {
    long number = lastQuestion.incrementAndGet();
    var answer = new CompletableFuture<Optional<Report>>();
    questions.put(number, answer);
    answer
        .completeOnTimeout(Optional.empty(), patience.toNanos(), TimeUnit.NANOSECONDS)
        .whenComplete((_, _) -> questions.remove(number));
    send(Orders.newBuilder().addOrders(order.setId(number)).build());
    return answer;
  }

  /** Completes with whether the agent has stored it in that time. */
  public CompletableFuture<Boolean> handOut(Receipt receipt, Duration timeout) {
    return ask(Orders.newBuilder().setKeep(receipt), receipt.getSeal(), timeout);
  }

  /** Completes with whether the agent has shown them in that time. */
  public CompletableFuture<Boolean> askForReceiptsBefore(Receipt oldest, Duration timeout) {
    return ask(Orders.newBuilder().setReceiptsBefore(oldest.getSeal()), oldest.getSeal(), timeout);
  }

  private CompletableFuture<Boolean> ask(Orders.Builder orders, long seal, Duration timeout) {
    var kept = handedOut.computeIfAbsent(seal, _ -> new CompletableFuture<>());
    kept.completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
        .whenComplete((_, _) -> handedOut.remove(seal, kept));
    tellOfRevocations();
    send(orders.build());
    return kept;
  }

  /** Writes carry the sign of life. An agent that awaits admission takes nothing beside that. */
  void sendWithSign(Orders.Builder orders) {
    if (orders.getOrders(0).hasWrite()) {
      carrier.addSignOfLife(orders);
    }
    send(orders.build());
  }

  @Override
  void send(Orders orders) {
    unanswered.addAndGet(orders.getOrdersList().stream().filter(each -> each.getId() != 0).count());
    if (!isSurveyed && orders.getOrdersList().stream().anyMatch(Order::hasSurvey)) {
      isSurveyed = true;
    }

    super.send(orders);
  }

  @Override
  void onReports(ByteString raw) {
    try {
      long bytes = RawReports.weigh(raw);
      if (waitingBytes.get() + bytes > MAX_WAITING_BYTES) {
        end(
            Status.RESOURCE_EXHAUSTED.withDescription(
                "the agent reports more than can be taken in"));
      } else {
        take(RawReports.parse(raw), bytes);
      }
    } catch (IOException e) {
      end(Status.INVALID_ARGUMENT.withDescription(e.getMessage()));
    }
  }

  private synchronized void take(Reports reports, long bytes) {
    if (reports.hasRemembered()) {
      boolean isDue =
          isAskedForRevocations() && reports.getRemembered().size() <= PackedSerials.MAX_BYTES;
      remembered = isDue ? reports.getRemembered() : ByteString.EMPTY;
    } else if (reports.hasChallenge()) {
      onChallenge(reports.getChallenge());
    } else if (reports.hasKept()) {
      Optional.ofNullable(handedOut.get(reports.getKept())).ifPresent(kept -> kept.complete(true));
    } else if (reports.getReceiptsCount() > 0) {
      connectedAgents.receipts().add(reports.getReceiptsList(), this);
    } else if (reports.getReportsCount() == 0) {
      onSignOfLife(reports);
      tellOfNewGuard();
    }
    List<Event.AgentSaid> events = new ArrayList<>(reports.getReportsCount());
    var sinceAnswer = EnumSet.noneOf(Report.KindCase.class);
    for (Report report : reports.getReportsList()) {
      if (isEnded() || !isInTurn(report)) {
        return;
      }
      if (report.hasEdgePorts()) {
        edgePorts = RawReports.edgePorts(report);
        continue;
      }
      if (report.hasFullTrackers()) {
        fullTrackers = RawReports.fullTrackers(report);
        continue;
      }
      if (!isNews(report, sinceAnswer)) {
        continue;
      }
      if (report.hasCabling() && !events.isEmpty() && events.getLast().report().hasCabling()) {
        // Each replaces the one before.
        events.removeLast();
      }
      if (report.getId() < FIRST_QUESTION) {
        events.add(new Event.AgentSaid(id, withHubHall(RawReports.shortened(report))));
      } else {
        Optional.ofNullable(questions.get(report.getId()))
            .ifPresent(answer -> answer.complete(Optional.of(report)));
      }
    }
    if (events.isEmpty()) {
      carrier.skip();
    } else {
      waitingBytes.addAndGet(bytes);
      carrier.handOn(
          () -> {
            events.forEach(connectedAgents::deliver);
            waitingBytes.addAndGet(-bytes);
          });
    }
  }

  private Report withHubHall(Report report) {
    return hub.isEmpty() ? report : HallCheck.stamp(report, hub.get().hall());
  }

  /** An order has one answer, and saying anything else twice in a row adds nothing. */
  private boolean isNews(Report report, Set<Report.KindCase> sinceAnswer) {
    if (report.getId() == 0) {
      return report.hasClaim() || report.hasCabling() || sinceAnswer.add(report.getKindCase());
    }
    boolean isDue = unanswered.getAndUpdate(count -> Math.max(0, count - 1)) > 0;
    if (isDue) {
      sinceAnswer.clear();
    }
    return isDue;
  }

  /**
   * There is one hello. Only claims and the answers to echoes come before it, and each of the two
   * names the certificate's switch.
   */
  private boolean isInTurn(Report report) {
    boolean opens = report.hasHello() || report.hasClaim();
    String named =
        report.hasHello() ? report.getHello().getSwitch() : report.getClaim().getSwitch();
    if (opens ? greeted || report.getId() != 0 : !greeted && !(claimed && report.hasEchoed())) {
      end(Status.INVALID_ARGUMENT.withDescription("a stream has claims, and then one hello"));
    } else if (opens && !named.equals(switchId.value())) {
      end(
          Status.PERMISSION_DENIED.withDescription(
              "the certificate is for %s, not %.80s".formatted(switchId, named)));
    } else if (opens && (report.hasClaim() || !claimed) && !connectedAgents.allowsClaim(switchId)) {
      end(Status.RESOURCE_EXHAUSTED.withDescription("this switch's agents claim it too often"));
    } else if (opens) {
      open(report);
    }
    return !isEnded();
  }

  private void open(Report report) {
    greeted = report.hasHello();
    level = report.getHello().getLevel();
    isLone =
        Optional.of(report.getHello())
            .filter(Hello::hasLoneController)
            .map(Hello::getLoneController);
    startId = Long.hashCode(report.getHello().getClaim().getConnectionId());
    release = "%.40s".formatted(report.getHello().getRelease());
    if (!claimed) {
      claimed = true;
      tellOfRevocations();
      connectedAgents.announceTo(this);
    }
  }

  @Override
  public synchronized void tellOfRevocations() {
    super.tellOfRevocations();
    remembered = isAskedForRevocations() ? remembered : ByteString.EMPTY;
  }

  @Override
  synchronized void check() {
    tellOfRevocations();
    tellOfNewGuard();
  }

  /** Two threads may both send it, which does no harm. */
  void tellOfNewGuard() {
    long revision = claimed ? 0 : connectedAgents.newGuard();
    if (revision != 0 && revision != toldGuard) {
      toldGuard = revision;
      send(Orders.newBuilder().setNewGuard(revision).build());
    }
  }

  /**
   * Only after a survey, or it could replace a mark that the ledger has yet to be compared with.
   * Returns whether it was sent. For one thread.
   */
  boolean tellOf(Mark mark) {
    boolean isNews = isSurveyed && !mark.equals(witnessed);
    if (isNews) {
      witnessed = mark;
      send(Orders.newBuilder().setWitness(mark).build());
    }
    return isNews;
  }

  @Override
  void onEnded(Status why) {
    questions.values().forEach(answer -> answer.complete(Optional.empty()));
    connectedAgents.ended(this, why);
  }
}
