package dev.hitless.agent.server.process;

import dev.hitless.agent.core.Agent;
import dev.hitless.agent.core.Effect;
import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.Successor;
import dev.hitless.agent.core.pipeline.LinkFrames;
import dev.hitless.agent.core.tables.TableCopy;
import dev.hitless.agent.core.tables.TablePartition;
import dev.hitless.agent.server.device.Device;
import dev.hitless.agent.server.disk.FenceFile;
import dev.hitless.agent.server.disk.HandoverSocket;
import dev.hitless.agent.server.metrics.Sample;
import dev.hitless.agent.server.metrics.SessionMeters;
import dev.hitless.agent.server.stream.ControllerStreams;
import dev.hitless.agent.server.stream.SharedTimer;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.Role;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.openflow.frame.WallClock;
import dev.hitless.policy.ClusterId;
import dev.hitless.policy.Epoch;
import dev.hitless.protocol.ServerOutput;
import dev.hitless.wire.agent.Report;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a core for as long as one connection to the switch lasts. Confined to the agent's loop. */
final class SwitchSession {
  private static final Logger log = LoggerFactory.getLogger(SwitchSession.class);
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int BROKEN_INVARIANT_EXIT_CODE = 70;
  private static final int MAX_WAITING_FRAMES = 1_024;

  private static final long MIN_PAUSE_NANOS =
      TimeUnit.MILLISECONDS.toNanos(3 * Event.Checked.PERIOD_MS);

  /** Counts the steps that workers have finished, for whichever agents. */
  private static final AtomicLong WORKERS_STEPS = new AtomicLong();

  /** How a session ends, unless it is closed from outside. */
  sealed interface End {
    record SwitchLost() implements End {}

    record Replaced() implements End {}

    record Failed(String whatToFix) implements End {}
  }

  private interface DiskCall {
    Event.Reply run() throws IOException;
  }

  private final AgentSettings assignment;
  private final SharedResources facilities;
  private final EventLoop loop;
  private final Agent agent;
  private final CoreRunner core;
  private final Device device;
  private final ControllerStreams controllerStreams;
  private final ScheduledFuture<?> rereads;
  private final SharedTimer checks;
  private final RepairLog repairs;
  private final HandoverSocket handover;
  private final SessionMeters meters = new SessionMeters();
  private final CompletableFuture<Void> serving = new CompletableFuture<>();
  private final CompletableFuture<Void> waiting = new CompletableFuture<>();
  private final CompletableFuture<End> ended = new CompletableFuture<>();
  private final Semaphore waitingFrames = new Semaphore(MAX_WAITING_FRAMES);
  private final Semaphore waitingHostFrames = new Semaphore(MAX_WAITING_FRAMES);
  private CompletableFuture<Void> lastCheck = CompletableFuture.completedFuture(null);
  private List<Thread> answeringSuccessors = List.of();
  private CompletableFuture<Optional<TableCopy>> wantedCopy = new CompletableFuture<>();
  private long lastRequestNanos;
  private long lastCheckNanos = System.nanoTime();
  private long replyCount;
  private boolean mayLookAtPorts = true;
  private boolean foundPortsShut;
  private boolean hasBegun;
  private volatile boolean closed;

  SwitchSession(
      AgentSettings assignment,
      SharedResources facilities,
      EventLoop loop,
      Agent agent,
      Device device) {
    this.assignment = assignment;
    this.facilities = facilities;
    this.loop = loop;
    this.agent = agent;
    this.device = device;
    Executor workers =
        step ->
            facilities
                .workers()
                .execute(
                    () -> {
                      step.run();
                      WORKERS_STEPS.incrementAndGet();
                    });
    core = new CoreRunner(loop, workers, agent::mayTakeLong, this::carryOutAll);
    controllerStreams =
        ControllerStreams.open(
            assignment.dialer(facilities, loop),
            assignment.controllers(),
            event -> CompletableFuture.completedFuture(event).thenComposeAsync(this::handle, loop),
            () -> core.isOnWorker() ? WORKERS_STEPS.get() : System.nanoTime());
    long step = facilities.rereadPeriod().toNanos() / TablePartition.COUNT;
    long phase = ThreadLocalRandom.current().nextLong(step);
    rereads =
        loop.scheduleAtFixedRate(
            () -> handle(new Event.RereadDue()), phase, step, TimeUnit.NANOSECONDS);
    checks = new SharedTimer(loop, Event.Checked.PERIOD_MS, this::check);
    handover = new HandoverSocket(assignment.fence().handoverSocket(), loop);
    repairs = new RepairLog(assignment.id(), loop);
    device.demoted().thenRunAsync(() -> handle(new Event.Demoted()), loop);
    device.closed().thenRunAsync(() -> end(new End.SwitchLost()), loop);
  }

  ControllerStreams controllerStreams() {
    return controllerStreams;
  }

  /** On the loop, if it comes to that. */
  void whenServing(Runnable then) {
    serving.thenRun(
        () -> {
          if (!closed) {
            then.run();
          }
        });
  }

  /** On the loop, if it comes to that. */
  void whenWaiting(Runnable then) {
    waiting.thenRun(then);
  }

  CompletableFuture<List<Sample>> sample() {
    return core.betweenSteps().thenCompose(_ -> meters.sample(agent, device));
  }

  long replyCount() {
    return replyCount;
  }

  CompletableFuture<End> ended() {
    return ended;
  }

  /** Before {@link #takeOver}, if another agent seems to serve the switch. */
  void expectPredecessor() {
    handle(new Event.HasPredecessor());
  }

  /** On any thread. */
  private CompletableFuture<Optional<TableCopy>> copyTables() {
    var copy = new CompletableFuture<Optional<TableCopy>>();
    loop.execute(
        () -> {
          wantedCopy = copy;
          handle(new Event.SuccessorAsked());
        });
    return copy;
  }

  boolean awaitsItsTurn() {
    return !hasBegun && !closed;
  }

  /** Completes when the agent serves, has to wait for a controller, or never will serve. */
  CompletableFuture<Void> takeOver() {
    hasBegun = true;
    lookAtPorts();
    device.watchSettings(event -> loop.execute(() -> handle(event)));
    handle(device.tracker());
    if (device.savesFlows()) {
      handle(new Event.NeedsGuards());
      handle(new Event.InterfacesChanged());
    }
    if (device.hasKeptForwarding()) {
      handle(new Event.KeptForwarding());
    }
    handle(new Event.CarriesIpv6(device.ipv6Fixtures()));
    if (device.learnsEntries()) {
      handle(new Event.LearnsEntries());
    }
    if (device.cachesFlows()) {
      handle(new Event.CachesFlows());
    }
    if (device.passesFrames()) {
      handle(new Event.PassesFrames(RANDOM.nextLong()));
      device.onFrame(this::onFrame);
      device.countCarriers(event -> loop.execute(() -> handle(event)));
    }
    decide(false, () -> agent.start(device.datapath(), RANDOM.nextLong()));
    return CompletableFuture.anyOf(serving, waiting).thenAccept(_ -> {});
  }

  /** Whoever is at the far end of a link can send any number. Hosts must not crowd it out. */
  private void onFrame(PortFrame frame) {
    boolean isOfALink = Headers.of(frame.bytes()).get(Field.ETH_TYPE) == LinkFrames.ETH_TYPE;
    Semaphore room = isOfALink ? waitingFrames : waitingHostFrames;
    if (room.tryAcquire()) {
      loop.execute(() -> handle(new Event.FrameArrived(frame)).thenRun(room::release));
    }
  }

  /** The question about the fragment mode also keeps an idle switch talking. */
  private void check() {
    if (!lastCheck.isDone()) {
      return;
    }
    boolean woke = System.nanoTime() - lastCheckNanos > MIN_PAUSE_NANOS;
    lastCheckNanos = System.nanoTime();
    if (woke) {
      handle(new Event.Woke());
    }
    lastCheck = handle(new Event.Checked(device.takeHeard()));
    device.checkFragmentMode();
    lookAtPorts();
  }

  /** Again and again, because an agent that was paused may shut them late. */
  private void lookAtPorts() {
    if (mayLookAtPorts && device.savesFlows()) {
      mayLookAtPorts = false;
      device
          .arePortsShut()
          .thenAcceptAsync(
              shut -> {
                mayLookAtPorts = true;
                foundPortsShut = shut;
                if (shut) {
                  handle(new Event.PortsShut());
                }
              },
              loop);
    }
  }

  private CompletableFuture<Void> handle(Event event) {
    return decide(Agent.isLarge(event), () -> agent.on(event));
  }

  private CompletableFuture<Void> decide(boolean isLong, Supplier<List<Effect>> decision) {
    if (closed) {
      return CompletableFuture.completedFuture(null);
    }
    return core.run(
        isLong,
        () -> {
          try {
            return closed ? List.of() : decision.get();
          } catch (RuntimeException | Error broken) {
            halt(broken);
            throw broken;
          }
        });
  }

  private void carryOutAll(List<Effect> effects) {
    try {
      if (!closed) {
        effects.forEach(this::carryOut);
      }
    } catch (RuntimeException | Error broken) {
      halt(broken);
    }
  }

  private void halt(Throwable broken) {
    log.error("The agent of {} met what can't happen, and stops", assignment.id(), broken);
    ServerOutput.halt(BROKEN_INVARIANT_EXIT_CODE);
  }

  private void carryOut(Effect effect) {
    switch (effect) {
      case Effect.Request request -> {
        lastRequestNanos = WallClock.nanos();
        start(request).whenCompleteAsync(this::finish, loop);
      }
      case Effect.AwaitFlowCache(long number) ->
          device.awaitFlowCache(number).whenCompleteAsync(this::finish, loop);
      case Effect.Send(long stream, List<Report> reports) ->
          controllerStreams.send(stream, reports);
      case Effect.TellSuccessor(var copy) -> wantedCopy.complete(copy);
      case Effect.RunBfd plan -> device.runBfd(plan);
      case Effect.RunTicks _ -> device.runTicks();
      case Effect.PermitRestart(long id) -> device.permitRestart(id);
      case Effect.RenewLeases(List<Integer> ports) -> device.renewLeases(ports);
      case Effect.SendFrames(List<PortFrame> frames) -> device.send(frames);
      case Effect.EndStream(long stream, String why) -> {
        log.debug("{} ends a stream: {}", assignment.id(), why);
        controllerStreams.end(stream);
      }
      case Effect.Stalled(String why) ->
          log.warn(
              "{} is unreachable for now, because {}. It returns by itself when that passes",
              assignment.id(),
              why);
      case Effect.Unfit(String whatToFix) -> end(new End.Failed(whatToFix));
      case Effect.Fact fact -> note(fact);
    }
  }

  private CompletableFuture<Event.Reply> start(Effect.Request request) {
    FenceFile fence = assignment.fence();
    return switch (request) {
      case Effect.Monitor _ -> device.monitor(event -> loop.execute(() -> handle(event)));
      case Effect.AskPredecessor _ -> handover.ask().thenApply(Event.TablesCopied::new);
      case Effect.ReadFlows(FlowFilter filter) -> device.read(filter);
      case Effect.RequestRole(Role role, long generation) -> device.requestRole(role, generation);
      case Effect.Apply apply -> device.apply(apply);
      case Effect.OpenPorts _ -> device.openPorts();
      case Effect.SetLimits(int capacity, var zones) -> device.setLimits(capacity, zones);
      case Effect.SyncInterfaces sync -> device.sync(sync);
      case Effect.ReadDisk _ ->
          onDisk(fence::read)
              .thenCombine(
                  device.mayHaveHadOtherMasterThan(fence.agentName()),
                  SwitchSession::withSwitchsWord);
      case Effect.TakeOverDisk _ ->
          onDisk(fence::takeOver)
              .thenCombine(
                  device.noteMaster(fence.agentName(), event -> loop.execute(() -> handle(event))),
                  (disk, _) -> disk);
      case Effect.StoreGeneration(long generation) ->
          onDisk(() -> fence.storeGeneration(generation));
      case Effect.ReplaceEpoch(Epoch stray, Epoch next) ->
          onDisk(() -> fence.replaceEpoch(stray, next));
      case Effect.StoreCluster(ClusterId cluster) -> onDisk(() -> fence.storeCluster(cluster));
      case Effect.HideCluster(ClusterId cluster, int level) ->
          onDisk(() -> fence.hideCluster(cluster, level));
      case Effect.StoreEpoch(Epoch epoch, long seal) -> onDisk(() -> fence.storeEpoch(epoch, seal));
    };
  }

  /** A successor whose data folder was another, or has been emptied, shows only on the switch. */
  private static Event.Reply withSwitchsWord(Event.Reply read, boolean hadOtherMaster) {
    return hadOtherMaster && read instanceof Event.DiskRead disk
        ? disk.with(disk.successor() == Successor.NONE ? Successor.UNKNOWN : disk.successor(), true)
        : read;
  }

  /** An agent that can't keep its fence must not go on, so a failure here is never answered. */
  private CompletableFuture<Event.Reply> onDisk(DiskCall call) {
    var reply = new CompletableFuture<Event.Reply>();
    facilities
        .disk()
        .execute(
            () -> {
              try {
                reply.complete(call.run());
              } catch (IOException e) {
                loop.execute(() -> end(new End.Failed("its agent's disk failed: " + e)));
              }
            });
    return reply;
  }

  private void finish(Event reply, @Nullable Throwable failure) {
    if (failure == null) {
      replyCount++;
      handle(reply);
    } else if (!closed) {
      log.warn("{} left a request undecided: {}", assignment.id(), failure.getMessage());
      end(new End.SwitchLost());
    }
  }

  private void note(Effect.Fact fact) {
    long nanos = fact instanceof Effect.Accepted ? lastRequestNanos : WallClock.nanos();
    facilities.writeLog().record(nanos, assignment.id(), fact);
    meters.count(fact);
    switch (fact) {
      case Effect.Serving _ -> {
        serving.complete(null);
        answeringSuccessors =
            List.of(
                handover.serve(this::copyTables),
                assignment.fence().hearingSocket().serve(controllerStreams::hearsAny));
        device.pinDatapathId();
        device.watchCarriers(event -> loop.execute(() -> handle(event)));
      }
      case Effect.AwaitingAdmission _ -> waiting.complete(null);
      case Effect.TurnedAway(String why) ->
          log.warn("The agent of {} is turned away: {}", assignment.id(), why);
      case Effect.LinkJudged(int port, boolean wrong) ->
          log.warn(
              "Port {} of {} {}",
              port,
              assignment.id(),
              wrong
                  ? "is closed, since it leads elsewhere than the fabric says. See: hitless cluster status"
                  : "leads where the fabric says again, and is open");
      case Effect.Replaced _ -> end(new End.Replaced());
      case Effect.Repaired(int entries) -> repairs.add(entries);
      case Effect.EpochAccepted _,
          Effect.Accepted _,
          Effect.Rejected _,
          Effect.ReadBack _,
          Effect.Listed _ -> {}
    }
  }

  private void end(End end) {
    if (!closed) {
      close(end instanceof End.Replaced ? AgentServer.LINGER : Duration.ZERO);
      core.betweenSteps().thenRun(() -> ended.complete(end));
    }
  }

  void close() {
    close(Duration.ZERO);
  }

  private void close(Duration linger) {
    closed = true;
    rereads.cancel(false);
    checks.cancel();
    answeringSuccessors.forEach(Thread::interrupt);
    if (linger.isZero()) {
      controllerStreams.close();
    } else {
      loop.schedule(controllerStreams::close, linger.toMillis(), TimeUnit.MILLISECONDS);
    }
    if (foundPortsShut && !linger.isZero()) {
      device.closeAndOpenPorts(loop, assignment.address());
    } else {
      device.close();
    }
    serving.complete(null);
  }
}
