package dev.hitless.controller.server.node;

import dev.hitless.controller.core.Controller;
import dev.hitless.controller.core.cluster.RelayOffers;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.core.ownership.WarmUpPeriod;
import dev.hitless.controller.server.access.AuditLog;
import dev.hitless.controller.server.access.Tokens;
import dev.hitless.controller.server.api.ApiServer;
import dev.hitless.controller.server.api.CallExecutor;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreLoop;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.controller.server.loop.HealthLoop;
import dev.hitless.controller.server.metrics.CommitTimes;
import dev.hitless.controller.server.metrics.HealthMeters;
import dev.hitless.controller.server.metrics.HubMeters;
import dev.hitless.controller.server.metrics.MetricsPage;
import dev.hitless.controller.server.service.AuditRecovery;
import dev.hitless.controller.server.service.AuditReplication;
import dev.hitless.controller.server.service.BackupFolder;
import dev.hitless.controller.server.service.CertificateExpiries;
import dev.hitless.controller.server.service.CommitNotices;
import dev.hitless.controller.server.service.FirstAdminWatch;
import dev.hitless.controller.server.service.FullTrackers;
import dev.hitless.controller.server.service.LocalQueries;
import dev.hitless.controller.server.service.OperatorApi;
import dev.hitless.controller.server.service.OutdatedPolicyWatch;
import dev.hitless.controller.server.service.PortStatuses;
import dev.hitless.controller.server.service.Readiness;
import dev.hitless.controller.server.service.RejectedAgents;
import dev.hitless.controller.server.service.RestoreHandler;
import dev.hitless.controller.server.service.RevocationRecovery;
import dev.hitless.controller.server.service.ServiceContext;
import dev.hitless.controller.server.service.SpareKeeper;
import dev.hitless.controller.server.stream.AgentConnection;
import dev.hitless.controller.server.stream.AgentStreamService;
import dev.hitless.controller.server.stream.ConnectedAgents;
import dev.hitless.controller.server.stream.JoiningMemberPorts;
import dev.hitless.controller.server.stream.PeerStreams;
import dev.hitless.ledger.raft.FoundingState;
import dev.hitless.ledger.raft.LogFailure;
import dev.hitless.ledger.raft.ReplicatedLog;
import dev.hitless.policy.DigestKey;
import dev.hitless.trust.AdminToken;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.trust.Revocations;
import dev.hitless.wire.peer.Heartbeat;
import io.micrometer.core.instrument.FunctionCounter;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running controller: the core, with its log, its three ports and its threads around it. */
public final class ControllerServer implements AutoCloseable {
  private static final Duration MESH_PATIENCE = Duration.ofMillis(400);
  private static final Duration DRAIN_PATIENCE = Duration.ofSeconds(3);

  private final ControllerSettings settings;
  private final Consumer<Throwable> onFatal;
  private final Logger logger;
  private final Credentials credentials;
  private final Readiness readiness;
  private final HealthLoop healthLoop;
  private final CoreLoop coreLoop;
  private final WorkerThreads workers;
  private final MetricsPage metricsPage;
  final AuditLog audit;
  private final LedgerListener ledgerListener;
  private final JoiningMemberPorts newcomerPorts;
  final ServiceContext parts;
  private final CallExecutor callExecutor;
  private final ApiServer api;
  private final Thread firstAdminWatch;
  private final Thread outdatedPolicyWatch;
  private final Thread lostRevocations;
  private final Thread auditRecovery;
  private final Thread spares;
  private final ScheduledExecutorService timers =
      Executors.newScheduledThreadPool(2, Thread.ofPlatform().name("timer-", 1).daemon().factory());
  private final AgentStreamService streams;
  private final MemberWatch members;
  private @Nullable Future<?> admitting;
  private boolean joined;
  private boolean closed;

  /**
   * Starts following the log and answering health checks, and countersigns once it votes. It takes
   * no other part until {@link #joinWhenCaughtUp}.
   *
   * @param onFatal told, on any thread, of a failure after which the node must not carry on
   */
  public ControllerServer(ControllerSettings settings, Consumer<Throwable> onFatal)
      throws IOException, LogFailure {
    this(settings, onFatal, () -> {});
  }

  /** {@code beforeApi} runs while the log is already followed, and the API's port still closed. */
  ControllerServer(ControllerSettings settings, Consumer<Throwable> onFatal, Runnable beforeApi)
      throws IOException, LogFailure {
    this.settings = settings;
    this.onFatal = onFatal;
    String name = settings.name().value();
    logger = LoggerFactory.getLogger("controller." + name);
    credentials = Credentials.load(settings.certificates(), Identity.controller(name));
    var random = new SecureRandom();
    long incarnation = random.nextLong();
    coreLoop =
        new CoreLoop(
            new Controller(
                settings.name(),
                incarnation,
                new DigestKey(random.nextLong(), random.nextLong()),
                settings.coreSettings()),
            onFatal);
    workers = new WorkerThreads(coreLoop, onFatal);
    healthLoop = new HealthLoop(settings.name(), settings.coreSettings().silenceMs(), coreLoop);
    readiness = new Readiness(settings.name(), healthLoop::verdict);
    metricsPage = new MetricsPage(settings.name(), coreLoop);
    audit = new AuditLog(settings.dataDirectory().resolve("audit"), name);
    credentials.revocations().keepIn(settings.dataDirectory().resolve("revoked-certificates"));
    var firstAdmin = new AdminToken(settings.certificates());
    var tokens = new Tokens(firstAdmin);
    var agents = new ConnectedAgents(coreLoop, credentials.revocations(), metricsPage.meters());
    ledgerListener =
        new LedgerListener(
            coreLoop, tokens, credentials.revocations(), agents, readiness, audit, logger);
    newcomerPorts =
        new JoiningMemberPorts(
            credentials, settings.listening().peers(), settings.listening().agents());
    Path backups = settings.dataDirectory().resolve("backups");
    ReplicatedLog.dropUnfinishedBackups(backups);
    var log =
        ReplicatedLog.start(
            settings.forLog(credentials),
            ledgerListener,
            newcomerPorts,
            coreLoop::executeAhead,
            onFatal::accept);
    var coreQueries = new CoreQueries(coreLoop, log);
    var times = new CommitTimes(metricsPage.meters());
    var rejectedAgents = new RejectedAgents(settings.name(), agents);
    metricsPage.gauge(
        "agents.turned.away",
        "Agents whose switch is not the one they name",
        rejectedAgents::alarmingCount);
    new PortStatuses(agents).addMeters(metricsPage.meters());
    metricsPage.gauge(
        "full.trackers",
        "Tenants that can open no more connections, once for each switch in reach",
        new FullTrackers(agents)::count);
    metricsPage.gauge(
        "backup.fetched.timestamp.seconds",
        "When a backup last left this controller, and was verified",
        new BackupFolder(backups)::lastFetchedSeconds);
    metricsPage.watchDisk(settings.dataDirectory());
    parts =
        new ServiceContext(
            settings.name(),
            coreQueries,
            log,
            agents,
            new PeerStreams(coreLoop, healthLoop, credentials, log::isCertificateOf),
            new LocalQueries(
                coreQueries, log, audit, times, rejectedAgents, firstAdmin, credentials),
            credentials,
            readiness,
            times,
            backups);
    audit.copyTo(new AuditReplication(parts.peers())::send, () -> log.status().voters().size());
    audit.fallBackOn(begun -> coreLoop.post(new Event.Unaudited(begun)));
    firstAdminWatch =
        Thread.ofVirtual()
            .name("first-admin")
            .unstarted(guarded(new FirstAdminWatch(firstAdmin, parts)::run));
    outdatedPolicyWatch =
        Thread.ofVirtual()
            .name("outdated-policies")
            .unstarted(guarded(new OutdatedPolicyWatch(parts, settings.dataDirectory())::run));
    lostRevocations =
        Thread.ofVirtual()
            .name("lost-revocations")
            .unstarted(guarded(new RevocationRecovery(parts)::run));
    auditRecovery =
        Thread.ofVirtual()
            .name("audit-recovery")
            .unstarted(guarded(new AuditRecovery(audit, parts.peers())::run));
    var spareKeeper = new SpareKeeper(parts, audit);
    spares = Thread.ofVirtual().name("spares").unstarted(guarded(spareKeeper::run));
    metricsPage.flag(
        "spare.missing",
        "The cluster was given a spare controller, and has none that is ready",
        spareKeeper::lacksSpare);
    readiness.startingUp(this::waitingFor);
    callExecutor =
        new CallExecutor(
            readiness::whyNotServing,
            coreQueries::isCrowdedBy,
            tokens,
            () -> catchUp(tokens),
            audit,
            coreQueries.agreedTime(),
            metricsPage.meters());
    callExecutor.onUnreadCommit(new CommitNotices(coreQueries::tell)::onUnread);
    addGauges(metricsPage, parts, credentials, audit);
    var content =
        new ApiServer.Content(
            OperatorApi.endpoints(parts),
            callExecutor,
            readiness::whyNotReady,
            readiness::restrictions,
            metricsPage::text);
    streams =
        new AgentStreamService(
            agents, parts.peers(), readiness::routes, parts.localQueries()::countersign);
    members = new MemberWatch(coreLoop, parts, settings.members());
    when(log.whenVoting(), "peer-port", this::openPeerPort);
    beforeApi.run();
    api = new ApiServer(settings.listening().api(), credentials, content);
  }

  private static void addGauges(
      MetricsPage metricsPage, ServiceContext parts, Credentials own, AuditLog audit) {
    Readiness readiness = parts.readiness();
    Optional<String> self = Optional.of(parts.self().value());
    metricsPage.flag("ready", "It should be sent requests", readiness::isReady);
    HealthMeters.register(metricsPage, () -> readiness.of(parts.self()));
    metricsPage.flag("has.leader", "It knows a leader of the ledger", readiness::hasLeader);
    metricsPage.flag("is.leader", "It leads", () -> parts.log().status().leader().equals(self));
    metricsPage.gauge(
        "agents.connected", "Agents that have said hello", () -> parts.agents().all().size());
    metricsPage.gauge(
        "switches.relayed",
        "Switches that it reaches only through another controller",
        () -> parts.agents().all().stream().filter(AgentConnection::isRelayed).count());
    metricsPage.gauge(
        "peers.relayed",
        "Controllers that it reaches only through a third",
        () -> readiness.routes().relays().size());
    FunctionCounter.builder(
            "hitless.certificates.refused", own.revocations(), Revocations::refusedCount)
        .description("Connections that were refused because their certificate is revoked")
        .register(metricsPage.meters());
    metricsPage.gauge(
        "audit.lost",
        "Audit entries that the disk did not take, at once or at all",
        audit::lostCount);
    metricsPage.gauge(
        "certificate.expiry.timestamp.seconds",
        "When its certificate expires",
        () -> own.expiry().getEpochSecond());
    var expiries = new CertificateExpiries(parts);
    metricsPage.gauge(
        "agent.certificate.expiry.timestamp.seconds",
        "When the first certificate of a connected agent expires",
        () ->
            expiries.firstOfAgents().map(end -> (double) end.getEpochSecond()).orElse(Double.NaN));
  }

  private String waitingFor() {
    if (ledgerListener.whenCaughtUp().isDone()) {
      return "it is opening its ports";
    }
    String gate = parts.log().status().waitingFor();
    return gate.isEmpty() ? "it is loading the ledger" : "it is waiting for " + gate;
  }

  private void catchUp(Tokens tokens) {
    readiness
        .whyNotServing()
        .ifPresent(
            why -> {
              throw ProblemException.askElsewhere(why);
            });
    parts.coreQueries().catchUp();
    RestoreHandler.requireRevocationsKnown(parts.coreQueries());
    boolean isUnwitnessed = parts.coreQueries().peek(Controller::awaitsWitnessesOfRevocations);
    new RevocationRecovery(parts).honourReceipts();
    tokens.setUnwitnessed(isUnwitnessed);
  }

  /** Once it has caught up with the log, it takes its place in the cluster. Returns at once. */
  public void joinWhenCaughtUp() {
    when(ledgerListener.whenCaughtUp(), "join", this::join);
  }

  CompletableFuture<?> whenCaughtUp() {
    return ledgerListener.whenCaughtUp();
  }

  /** Before it joins. It then takes no shards until {@link #warmedUp}, unless it is needed. */
  void startedCold() {
    coreLoop.post(new Event.StartedCold());
  }

  WarmUpPeriod.Stage warmUpStage() {
    return readiness.warmUpStage();
  }

  void warmedUp() {
    coreLoop.post(new Event.WarmedUp());
  }

  private void when(CompletableFuture<?> moment, String thread, Chore chore) {
    moment.thenRun(() -> Thread.ofPlatform().name(thread).daemon().start(guarded(chore)));
  }

  /** A controller whose majority depends on this one's vote also depends on its signature. */
  private synchronized void openPeerPort() throws IOException {
    if (closed || admitting != null) {
      return;
    }
    newcomerPorts.release();
    members.admit();
    parts.peers().listen(settings.listening().peers(), parts.localQueries(), streams);
    admitting = every(PeerStreams.CHECK_PERIOD, members::admit);
  }

  private synchronized void join() throws IOException, InterruptedException {
    if (closed) {
      return;
    }
    metricsPage.includeCore();
    openPeerPort();
    Objects.requireNonNull(admitting).cancel(false);
    members.check();
    parts.peers().serve();
    var offers = new RelayOffers();
    every(
        PeerStreams.CHECK_PERIOD,
        () -> {
          members.check();
          parts.peers().check();
          parts.agents().announceVoters(parts.log().status().voters().size());
          parts
              .agents()
              .offer(
                  offers.choose(readiness.routes(), System.nanoTime() / 1_000_000),
                  readiness.tellsAgentsItIsCutOff(parts.agents().sharedRevision()));
        });
    // An answer that is sent before the others have dialled back is lost, and costs a retry.
    long deadline = System.nanoTime() + MESH_PATIENCE.toNanos();
    while (!parts.peers().isMeshed() && System.nanoTime() - deadline < 0) {
      Thread.sleep(10);
    }
    parts.agents().listen(settings.listening().agents(), credentials, streams);
    every(Duration.ofMillis(500), new HubMeters(parts.agents(), metricsPage)::renew);
    every(ConnectedAgents.PART_PERIOD, parts.agents()::checkPart);
    if (parts.log().wasStartedByForce()) {
      coreLoop.execute(ledgerListener::oweHoldIfNotAutomatic);
    }
    coreLoop.connect(new EffectExecutor(coreLoop, workers, parts, metricsPage.meters(), logger));
    healthLoop.start(parts.log(), this::broadcast, onFatal);
    firstAdminWatch.start();
    outdatedPolicyWatch.start();
    lostRevocations.start();
    auditRecovery.start();
    spares.start();
    readiness.started();
    joined = true;
    logger.info("serving on port {}", settings.listening().api().getPort());
  }

  private void broadcast(Heartbeat beat) {
    parts
        .peers()
        .broadcast(readiness.withRevokedRevision(beat, parts.agents().lastChangeRevision()));
  }

  /** A fixed delay, not a fixed rate: after a pause, checks in a burst would find all silent. */
  private Future<?> every(Duration period, Chore check) {
    return timers.scheduleWithFixedDelay(guarded(check), 0, period.toNanos(), TimeUnit.NANOSECONDS);
  }

  private interface Chore {
    void run() throws IOException, InterruptedException;
  }

  private Runnable guarded(Chore chore) {
    return () -> {
      try {
        chore.run();
      } catch (IOException | InterruptedException | RuntimeException | Error e) {
        onFatal.accept(e);
      }
    };
  }

  /** Founds a cluster if it can, as {@code cluster init} does. Says whether a ledger exists. */
  public boolean found() {
    return parts.log().found() == FoundingState.LEDGER_EXISTS;
  }

  public boolean isReady() {
    return readiness.isReady();
  }

  /**
   * Hands over shards and leadership while it still serves, so that no commit need notice. A
   * process that goes on must then close it.
   */
  public synchronized void leave() throws InterruptedException {
    readiness.leave();
    if (joined && !closed && !parts.peers().others().isEmpty()) {
      try {
        parts.localQueries().handOver();
      } catch (ProblemException e) {
        logger.warn("stopping without a full handover: {}", e.getMessage());
      }
    }
    readiness.close();
    callExecutor.drain(DRAIN_PATIENCE);
    parts.coreQueries().abandonAll();
    callExecutor.drain(Duration.ofMillis(500));
    withdraw();
    logger.info("stopped");
  }

  /** Stops at once. To the others it is a crash. */
  @Override
  public synchronized void close() {
    withdraw();
    parts.log().close();
    coreLoop.close();
    metricsPage.close();
  }

  private void withdraw() {
    if (closed) {
      return;
    }
    closed = true;
    readiness.leave();
    readiness.close();
    firstAdminWatch.interrupt();
    outdatedPolicyWatch.interrupt();
    lostRevocations.interrupt();
    auditRecovery.interrupt();
    spares.interrupt();
    healthLoop.close();
    coreLoop.disconnect();
    parts.coreQueries().abandonAll();
    workers.close();
    timers.close();
    newcomerPorts.release();
    // Each takes up to a second, most of it waiting.
    try (var sideBySide = Executors.newVirtualThreadPerTaskExecutor()) {
      sideBySide.execute(api::close);
      sideBySide.execute(parts.agents()::close);
      parts.peers().close();
      audit.stopFollowing();
      parts.log().withdraw();
    }
    audit.close();
  }
}
