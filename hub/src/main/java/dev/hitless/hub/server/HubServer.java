package dev.hitless.hub.server;

import dev.hitless.agent.core.Event;
import dev.hitless.agent.server.disk.RevokedFolder;
import dev.hitless.agent.server.stream.ConnectionContext;
import dev.hitless.agent.server.stream.ControllerConnections;
import dev.hitless.agent.server.stream.HandshakeQueue;
import dev.hitless.agent.server.stream.HostResolver;
import dev.hitless.agent.server.stream.ReconnectPacer;
import dev.hitless.hub.core.ChallengeBatches;
import dev.hitless.hub.core.Hub;
import dev.hitless.protocol.ChannelSteps;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.Release;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.trust.RevocationList;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.Carried;
import dev.hitless.wire.agent.ChannelStart;
import dev.hitless.wire.agent.HubState;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Reports;
import io.grpc.stub.ServerCallStreamObserver;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One running hub. Its core and its streams to the controllers share one loop. It dials those as an
 * agent does, so it follows their lists, goes around a cut, and obeys none that no other vouches
 * for.
 */
public final class HubServer implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(HubServer.class);
  private static final Duration CHECK_PERIOD = Duration.ofMillis(100);
  private static final Duration STATE_PERIOD = Duration.ofSeconds(1);

  /** After this, the agents are told to try the other hub. Signs of life come every second. */
  private static final Duration MAX_SILENCE = Duration.ofSeconds(2);

  private static final int MESSAGE_BYTES = 256 << 10;

  /** What is to go out on one trunk, once the loop has nothing else to do. */
  private static final class Outgoing {
    final List<Report> reports = new ArrayList<>();
    int bytes;
  }

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("hub", true), NioIoHandler.newFactory());
  private final EventLoop loop = loops.next();
  private final Hub hub = new Hub(new Wiring());
  private final ChallengeBatches challenges = new ChallengeBatches();
  private final AgentLinks links = new AgentLinks();
  private final RevokedFolder revoked = RevokedFolder.absent();
  private final Map<Long, Outgoing> trunks = new HashMap<>();
  private final AtomicLong lastLink = new AtomicLong();
  private final int startId = new SecureRandom().nextInt();
  private final Consumer<Throwable> onFatal;
  private final Credentials credentials;
  private final AgentPort port;
  private final ControllerConnections controllers;
  private HubState state = HubState.getDefaultInstance();

  /**
   * @param onFatal told, on any thread, of a failure after which the hub must not carry on
   */
  public HubServer(HubSettings settings, Consumer<Throwable> onFatal) throws IOException {
    this.onFatal = onFatal;
    credentials = Credentials.load(settings.certificates(), settings.identity());
    port = new AgentPort(settings.address(), credentials, this::open);
    var dialer =
        new ConnectionContext(
            settings.identity().name(),
            credentials.forDialingControllers(),
            credentials.trusting(Identity.Kind.CONTROLLER),
            loop,
            // Hubs are few, so they dial as often as a process full of agents.
            new ReconnectPacer(loops, 8),
            new HandshakeQueue(loop),
            new HostResolver(InetAddress::getAllByName),
            revoked,
            _ -> {});
    // The loop waits, so that no event comes before the field is set.
    var dialled = new CompletableFuture<Void>();
    loop.execute(dialled::join);
    controllers =
        new ControllerConnections(dialer, settings.controllers(), this::onEvent, System::nanoTime);
    dialled.complete(null);
    every(AgentLinks.PART_PERIOD, links::checkDueParts);
    every(CHECK_PERIOD, this::check);
    every(STATE_PERIOD, this::renewState);
    log.info("{} is serving on port {}", settings.identity(), settings.address().getPort());
  }

  /** A fixed delay, not a fixed rate: after a pause, checks in a burst would find all silent. */
  private void every(Duration period, Runnable chore) {
    loop.scheduleWithFixedDelay(guarded(chore), 0, period.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void onLoop(Runnable chore) {
    if (!loop.isShuttingDown()) {
      loop.execute(guarded(chore));
    }
  }

  private Runnable guarded(Runnable chore) {
    return () -> {
      try {
        chore.run();
      } catch (RuntimeException | Error e) {
        onFatal.accept(e);
      }
    };
  }

  private AgentLink open(ServerCallStreamObserver<Orders> stream, ChannelStart agent) {
    var link = new AgentLink(lastLink.incrementAndGet(), stream, new Wiring());
    onLoop(
        () -> {
          links.add(link);
          hub.onLinkOpened(link.id(), agent);
        });
    return link;
  }

  private void take(AgentLink link, Reports reports) {
    if (reports.hasChallenge()
        && heldCertificates().contains(reports.getChallenge().getCertificate())) {
      challenges.add(link.id(), reports.getChallenge());
    }
    reports.getReportsList().forEach(report -> hub.fromAgent(link.id(), report.getCarried()));
  }

  private CompletableFuture<Void> onEvent(Event event) {
    guarded(() -> take(event)).run();
    return CompletableFuture.completedFuture(null);
  }

  private void take(Event event) {
    if (event instanceof Event.StreamOpened(long trunk, String controller)) {
      log.info("it has a stream to controller {}", controller);
      hub.onTrunkOpened(trunk, controller);
      renewState();
      trunks.put(trunk, new Outgoing());
      send(trunk, Report.newBuilder().setHubState(state).build());
    } else if (event instanceof Event.StreamEnded(long trunk)) {
      trunks.remove(trunk);
      hub.onTrunkEnded(trunk);
    } else if (event instanceof Event.Received(long trunk, List<Order> orders)) {
      for (Order order : orders) {
        if (order.hasHubCountersignature()) {
          challenges.onSigned(
              order.getHubCountersignature(),
              (link, given) ->
                  links.send(link, Orders.newBuilder().setCountersignature(given).build()));
        } else {
          hub.fromController(trunk, order);
        }
      }
    }
  }

  private void check() {
    hub.onHeard(
        controllers.obeyedPeers().stream()
            .filter(peer -> peer.silence().compareTo(MAX_SILENCE) < 0)
            .map(
                peer ->
                    new Hub.Heard(peer.stream(), peer.certificate().toString(), peer.isCurrent()))
            .toList());
    challenges.take().forEach(each -> sendToAll(Report.newBuilder().setHubChallenge(each).build()));
  }

  private List<String> heldCertificates() {
    return credentials.serialsHeld().stream().map(SerialNumber::toString).sorted().toList();
  }

  private void renewState() {
    credentials.revocations().follow(new RevocationList(0, Set.copyOf(revoked.besides(Set.of()))));
    HubState next =
        HubState.newBuilder()
            .setRelease(Release.NAME)
            .setLevel(FormatLevel.SUPPORTED)
            .setStartId(startId)
            .addAllCertificates(heldCertificates())
            .setLoneController(controllers.controllers().lone())
            .setAgents(links.count())
            .build();
    if (!next.equals(state)) {
      state = next;
      sendToAll(Report.newBuilder().setHubState(state).build());
    }
  }

  private void sendToAll(Report report) {
    trunks.keySet().forEach(trunk -> send(trunk, report));
  }

  private void send(long trunk, Report report) {
    Outgoing outgoing = trunks.get(trunk);
    if (outgoing == null) {
      return;
    }
    if (outgoing.bytes + report.getSerializedSize() > MESSAGE_BYTES) {
      flush(trunk, outgoing);
    }
    if (outgoing.reports.isEmpty()) {
      onLoop(() -> flush(trunk, outgoing));
    }
    outgoing.reports.add(report);
    outgoing.bytes += report.getSerializedSize();
  }

  private void flush(long trunk, Outgoing outgoing) {
    if (!outgoing.reports.isEmpty()) {
      controllers.send(trunk, List.copyOf(outgoing.reports));
      outgoing.reports.clear();
      outgoing.bytes = 0;
    }
  }

  private final class Wiring implements Hub.Outside, AgentLink.Listener {
    @Override
    public void toAgent(long link, Order order) {
      links.send(link, Orders.newBuilder().addOrders(order).build());
    }

    @Override
    public void toController(long trunk, Carried step) {
      send(trunk, ChannelSteps.asReport(step));
    }

    @Override
    public void endTrunk(long trunk) {
      controllers.end(trunk);
    }

    @Override
    public void onReports(AgentLink link, Reports reports) {
      onLoop(() -> take(link, reports));
    }

    @Override
    public void onEnded(AgentLink link) {
      onLoop(
          () -> {
            links.remove(link);
            hub.onLinkEnded(link.id());
          });
    }
  }

  /** To the others it is a crash, which costs them no more than an orderly leave would. */
  @Override
  public void close() {
    controllers.close();
    port.close();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
