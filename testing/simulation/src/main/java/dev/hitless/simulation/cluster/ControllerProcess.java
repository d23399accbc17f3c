package dev.hitless.simulation.cluster;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;

import dev.hitless.controller.core.Controller;
import dev.hitless.controller.core.cluster.PeerRoutes;
import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.core.event.StreamId;
import dev.hitless.controller.core.health.CoreProgress;
import dev.hitless.controller.core.health.HealthReadings;
import dev.hitless.controller.core.rollout.HeardCommits;
import dev.hitless.policy.DigestKey;
import dev.hitless.simulation.cluster.Tripwire.Moment;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.Pipe;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.simulation.engine.Trouble;
import dev.hitless.simulation.engine.Violation;
import dev.hitless.wire.agent.TurnAway;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.peer.Answer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** One start of a controller. It may die or freeze between any two of its core's effects. */
public final class ControllerProcess {
  private static final long TICK_MICROS = 10 * MILLISECOND;
  private static final long WALL_CLOCK_MS = 1_800_000_000_000L;

  private final Map<Long, AgentLine> streams = new TreeMap<>();
  private final Map<CallId, Consumer<Answer>> callers = new HashMap<>();
  private final Queue<Effect> effects = new ArrayDeque<>();
  private final Cluster cluster;
  private final Engine engine;
  private final ControllerNode node;
  private final Controller core;
  private final StandInReplica replica;
  private final Pipe requests;
  private final SimulatedLane lane;
  private final Trouble stuck;
  private final Queue<Event> inbox = new ArrayDeque<>();
  private CoreProgress progress = CoreProgress.NONE;
  private long inboxSinceMs;
  private long busyFromMicros;
  private long busyMicros;
  private final long clockAtZeroMs;
  private final long stopwatchAtZeroMs;
  private long lastId;
  private boolean flushDue;
  private boolean alive = true;

  ControllerProcess(Cluster cluster, ControllerNode node, Disk disk) {
    this.cluster = cluster;
    this.engine = cluster.engine();
    this.node = node;
    core =
        new Controller(
            node.id(),
            engine.networkDice().anyLong(),
            new DigestKey(engine.networkDice().anyLong(), engine.networkDice().anyLong()),
            cluster.scenario().coreSettings());
    stuck = new Trouble(engine);
    lane = new SimulatedLane(cluster, this);
    replica = new StandInReplica(cluster, node, disk, stuck, this::deliver);
    requests = new Pipe(engine, cluster.network()::latencyMicros, this::isRunning);
    int skewMs = cluster.isStormy() ? engine.networkDice().oneOf(0, 20, 3_000) : 0;
    clockAtZeroMs = WALL_CLOCK_MS + engine.networkDice().between(-skewMs, skewMs);
    cluster.observer().clockSkewed(Math.abs(clockAtZeroMs - WALL_CLOCK_MS));
    stopwatchAtZeroMs = 1_000_000_000L + engine.networkDice().between(0, 1_000_000_000);
  }

  public Controller core() {
    return core;
  }

  public SimulatedLane lane() {
    return lane;
  }

  /** Its deciding thread does nothing, while its other threads run. */
  public Trouble stuck() {
    return stuck;
  }

  /** Like {@link #stuck}, but it uses CPU meanwhile. Once for each process. */
  public void workOnOneBatch(long micros) {
    stuck.lastFor(micros);
    busyFromMicros = engine.nowMicros();
    busyMicros = micros;
  }

  PeerRoutes routes() {
    return new PeerRoutes(node.id(), lane().verdict());
  }

  StandInReplica replica() {
    return replica;
  }

  ControllerNode node() {
    return node;
  }

  boolean isAlive() {
    return alive;
  }

  boolean isRunning() {
    return alive && !node.host().paused().isOn();
  }

  public int unansweredCalls() {
    return callers.size();
  }

  public boolean isUpToDate() {
    return replica.applied() == cluster.log().size();
  }

  void start() {
    replica.start();
    lane.start(this::readings);
    engine.repeat(() -> TICK_MICROS, () -> alive, this::tick);
  }

  void die() {
    alive = false;
    replica.stop();
    lane.stop();
    requests.close();
    core.counters().snapshot().forEach(engine.coverage()::add);
  }

  /** The answer is handed over at the moment that it leaves the controller. */
  public void ask(Function<CallId, Event> request, Consumer<Answer> caller) {
    requests.send(
        () -> {
          var id = new CallId(++lastId);
          callers.put(id, caller);
          Event event = request.apply(id);
          if (event instanceof Event.Called called && HeardCommits.mayRemove(called.call())) {
            deliver(new Event.CommitHeard(called.call()));
          }
          deliver(event);
        });
  }

  StreamId accept(AgentLine stream) {
    streams.put(++lastId, stream);
    return new StreamId(lastId);
  }

  void forget(StreamId id) {
    streams.remove(id.value());
  }

  void deliver(Event event) {
    if (!alive) {
      return;
    }
    if (stuck.isOn()) {
      inboxSinceMs = inbox.isEmpty() ? nowMs() : inboxSinceMs;
      inbox.add(event);
      return;
    }
    workOffInbox();
    core.on(event, nowMs());
    if (!flushDue) {
      flushDue = true;
      engine.after(engine.networkDice().between(0, 300), this::flush);
    }
  }

  private void workOffInbox() {
    if (!inbox.isEmpty()) {
      core.on(new Event.Lagged(nowMs() - inboxSinceMs), nowMs());
    }
    while (!inbox.isEmpty()) {
      core.on(inbox.remove(), nowMs());
    }
  }

  private HealthReadings readings() {
    SlowSyncs disk = node.slowSyncs();
    long oldestMs = inbox.isEmpty() ? 0 : nowMs() - inboxSinceMs;
    long cpuMs = Math.min(engine.nowMicros() - busyFromMicros, busyMicros) / MILLISECOND;
    return new HealthReadings(progress, oldestMs, cpuMs, disk.recentMs(), disk.waitingMs());
  }

  private long nowMs() {
    return stopwatchAtZeroMs + engine.nowMicros() / MILLISECOND;
  }

  private void tick() {
    if (isRunning()) {
      replica.refreshHints();
      flush();
    }
  }

  private void flush() {
    flushDue = false;
    if (stuck.isOn()) {
      return;
    }
    if (isRunning()) {
      workOffInbox();
      core.on(new Event.Judged(lane.verdict()), nowMs());
      long wallMs = clockAtZeroMs + node.clockErrorMs() + engine.nowMicros() / MILLISECOND;
      core.on(new Event.WallClockRead(wallMs), nowMs());
      effects.addAll(core.flush(nowMs()));
      progress = core.progress();
      if (core.clocks().isWrong()) {
        engine.reach(RarePath.CLOCK_FOUND_WRONG);
      }
    }
    while (isRunning() && !stuck.isOn() && !effects.isEmpty()) {
      perform(effects.remove());
    }
  }

  private void perform(Effect effect) {
    switch (effect) {
      case Effect.Append(var record, _) -> propose(record);
      case Effect.ReadLedger(long id) -> replica.read(id);
      case Effect.TellAgent(var id, var order) -> withStream(id, stream -> stream.order(order));
      case Effect.CloseStream(var id) -> withStream(id, AgentLine::closeAtController);
      case Effect.TellPeer tell -> tell(tell);
      case Effect.Compute job -> compute(job);
      case Effect.Reply(var id, var answer) -> reply(id, answer);
      case Effect.Alarm(String message, _) ->
          engine.note(node, () -> "raises an alarm: " + message);
      case Effect.AgentTurnedAway(_, TurnAway why) -> engine.coverage().add(why.getReason(), 1);
      case Effect.AgentAccepted _ -> {}
      case Effect.Timed _, Effect.Moving _, Effect.LinkDown _, Effect.RolledBack _ -> {}
    }
  }

  /** Jobs end in any order, and some take long enough for their tenant or the fabric to change. */
  private void compute(Effect.Compute job) {
    boolean isSlow =
        cluster.isStormy() && !cluster.scenario().isCalm() && engine.networkDice().percent(10);
    engine.after(
        engine.networkDice().between(0, isSlow ? 400_000 : 2_000),
        () -> {
          if (alive) {
            hear(job.run());
          }
        });
  }

  private void withStream(StreamId id, Consumer<AgentLine> action) {
    AgentLine stream = streams.get(id.value());
    if (stream != null) {
      action.accept(stream);
    }
  }

  private void propose(LedgerRecord record) {
    engine.note(node, () -> "proposes " + Transcript.of(record));
    replica.propose(record);
    Moment moment =
        switch (record.getTenant().getStepCase()) {
          case BEGIN -> Moment.BEGIN_PROPOSED;
          case COMMIT -> Moment.COMMIT_PROPOSED;
          case ABORT -> Moment.ABORT_PROPOSED;
          case STEP_NOT_SET ->
              record.hasOwnership() ? Moment.OWNERSHIP_PROPOSED : Moment.PROGRESS_PROPOSED;
        };
    cluster.tripwire().pass(moment, node, null);
  }

  private void tell(Effect.TellPeer tell) {
    cluster.costs().onSent(tell.message());
    ControllerNode peer = cluster.controller(tell.to());
    var said = new Event.PeerSaid(node.id(), tell.message());
    Network network = cluster.network();
    for (int copies = network.copies(); copies > 0; copies--) {
      engine.after(
          network.latencyMicros(node.host(), peer.host()),
          () -> {
            if (network.reachesPeerPort(node.host(), peer.host())) {
              peer.process().ifPresent(process -> process.hear(said));
            }
          });
    }
  }

  private void hear(Event event) {
    if (isRunning()) {
      deliver(event);
    } else {
      requests.send(() -> deliver(event));
    }
  }

  private void reply(CallId id, Answer answer) {
    Consumer<Answer> caller = callers.remove(id);
    if (caller == null) {
      throw new Violation(Check.CORE_KEEPS_RUNNING, node + " answered " + id + " twice");
    }
    caller.accept(answer);
  }

  @Override
  public String toString() {
    return node.toString();
  }
}
