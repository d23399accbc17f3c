package dev.hitless.simulation.cluster;

import dev.hitless.agent.core.Effect;
import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.core.tables.TableCopy;
import dev.hitless.agent.core.tables.TableCopyCodec;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowUpdate;
import dev.hitless.openflow.flow.OpenFlowException;
import dev.hitless.openflow.flow.Role;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.openflow.wire.FlowDump;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.Port;
import dev.hitless.simulation.cluster.Tripwire.Moment;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.Pipe;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.simulation.engine.Trouble;
import dev.hitless.softswitch.control.Roles;
import dev.hitless.softswitch.pipeline.Verdict.Departure;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * One agent's way to its switch and its disk. A request that has left takes effect even if the
 * agent has died since, for as long as the switch takes this connection for its master.
 */
final class SwitchConnection {
  private static final long MAX_MONITOR_PAUSE_MICROS = 200 * Engine.MILLISECOND;
  private static final long HANDOVER_TIMEOUT_MICROS = 500 * Engine.MILLISECOND;
  private static final long ROUND_TRIP_MICROS = 200;

  private final Cluster cluster;
  private final Engine engine;
  private final SwitchNode switchNode;
  private final NavigableMap<Long, Long> openWaits = new TreeMap<>();
  private final AgentProcess agent;
  private final Roles<SwitchConnection> roles;
  private final Trouble stalled;
  private final Pipe toSwitch;
  private final Pipe toAgent;
  private boolean monitorPaused;
  private boolean closed;
  private long stallOnceMasterMicros;

  SwitchConnection(Cluster cluster, AgentProcess agent, Roles<SwitchConnection> roles) {
    this.cluster = cluster;
    this.engine = cluster.engine();
    this.switchNode = agent.site();
    this.agent = agent;
    this.roles = roles;
    stalled = new Trouble(engine);
    toSwitch =
        new Pipe(engine, this::latencyMicros, () -> !switchNode.frozen().isOn() && !stalled.isOn());
    toAgent = new Pipe(engine, this::latencyMicros, agent::isRunning);
    roles.connect(this);
  }

  private long latencyMicros() {
    return cluster.network().latencyMicros() / 10;
  }

  /** Its requests are held up, while those of other connections are served. */
  Trouble stalled() {
    return stalled;
  }

  void stallOnceMaster(long micros) {
    stallOnceMasterMicros = micros;
  }

  /** False once the switch has rebooted. */
  boolean isUp() {
    return switchNode.roles() == roles;
  }

  void close() {
    closed = true;
    toAgent.close();
    switchNode.disown(this);
    toSwitch.send(
        () -> {
          roles.disconnect(this);
          switchNode.monitors().remove(this);
        });
  }

  /** Whether nothing keeps its agent from the switch. */
  boolean isUnhindered() {
    return agent.isRunning() && isAnswering() && !switchNode.hungDisk().isOn();
  }

  boolean isAnswering() {
    return !switchNode.frozen().isOn() && !stalled.isOn();
  }

  /** Its agent has said hello, and so knows the tables, unless it has been replaced since. */
  void saidHello() {
    if (isUp() && roles.state(this).role() == Role.MASTER) {
      switchNode.entrust(this);
    }
  }

  /** The flow monitor. Now and then it pauses for a while, and tells nothing of what it misses. */
  void tell(List<FlowUpdate> updates) {
    if (monitorPaused || updates.isEmpty()) {
      return;
    }
    if (cluster.isStormy() && engine.networkDice().percent(10)) {
      engine.reach(RarePath.FLOW_MONITOR_PAUSED);
      monitorPaused = true;
      send(List.of(new FlowUpdate.Paused()));
      engine.after(engine.networkDice().spread(10, MAX_MONITOR_PAUSE_MICROS), this::resumeMonitor);
    } else {
      send(updates);
    }
  }

  void tellOfPort(Event news) {
    if (isUp()) {
      toAgent.send(() -> agent.deliver(news, engine.nowMicros()));
    }
  }

  private void resumeMonitor() {
    monitorPaused = false;
    if (isUp()) {
      send(List.of(new FlowUpdate.Resumed()));
    }
  }

  private void send(List<FlowUpdate> updates) {
    toAgent.send(() -> agent.deliver(new Event.TablesChanged(updates), engine.nowMicros()));
  }

  /** A question is lost if anything on its way is held up, or if its switch has no cables. */
  void sendFrames(List<PortFrame> frames) {
    if (cluster.site(switchNode.id()) == switchNode && isUp() && isAnswering()) {
      engine.after(ROUND_TRIP_MICROS, () -> frames.forEach(this::carry));
    }
  }

  private void carry(PortFrame question) {
    var link = cluster.scenario().cabling().require(switchNode.id()).links().get(question.port());
    if (link == null
        || !switchNode.hasCarrier(question.port())
        || cluster.site(link.peer().switchId()).frozen().isOn()) {
      return;
    }
    SwitchNode far = cluster.site(link.peer().switchId());
    for (Departure answer : far.forward(link.peer().number(), question.bytes()).departures()) {
      if (answer.port() == FlowAction.Output.CONTROLLER) {
        var prompt = new PortFrame(link.peer().number(), answer.frame());
        far.agents().forEach(other -> other.hand(prompt));
        continue;
      }
      for (Departure handed : switchNode.forward(question.port(), answer.frame()).departures()) {
        if (isListening() && handed.port() == FlowAction.Output.CONTROLLER) {
          cluster.observer().linkAnswered(new Port(switchNode.id(), question.port()));
          cluster.observer().crossed(switchNode.id(), far.id());
          hand(new PortFrame(question.port(), handed.frame()));
        }
      }
    }
  }

  private boolean isListening() {
    return !closed && isUp() && isUnhindered();
  }

  /** It keeps its order with the news of the carrier. */
  void hand(PortFrame frame) {
    if (isListening()) {
      toAgent.send(() -> agent.deliver(new Event.FrameArrived(frame), engine.nowMicros()));
    }
  }

  /**
   * The answers that it sets free were decided before it began.
   *
   * @param decidedMicros when the switch had its say in what the agent is acting on
   */
  void awaitFlowCache(long number, long decidedMicros) {
    long beganMicros = engine.nowMicros();
    openWaits.put(number, decidedMicros);
    Runnable tell =
        () -> {
          openWaits.headMap(number, true).values().stream()
              .findFirst()
              .ifPresent(earliest -> switchNode.heldAnswers().onWaitEnded(beganMicros, earliest));
          openWaits.headMap(number, true).clear();
          agent.deliver(new Event.FlowCacheRevised(number, true), beganMicros);
        };
    toSwitch.send(
        () -> {
          if (isUp()) {
            switchNode.cache().revise(() -> toAgent.send(tell));
          }
        });
  }

  private void askPredecessor() {
    long transferMicros = engine.networkDice().spread(1_000, HANDOVER_TIMEOUT_MICROS);
    var first = new CompletableFuture<Optional<TableCopy>>();
    first.thenAccept(
        copy ->
            toAgent.send(() -> agent.deliver(new Event.TablesCopied(copy), engine.nowMicros())));
    switchNode
        .listening()
        .ifPresent(
            old ->
                old.askForTables(
                    copy ->
                        engine.after(transferMicros, () -> first.complete(copy.map(this::carry)))));
    engine.after(HANDOVER_TIMEOUT_MICROS, () -> first.complete(Optional.empty()));
  }

  private TableCopy carry(TableCopy copy) {
    engine.reach(RarePath.TABLES_HANDED_OVER);
    try {
      var bytes = new ByteArrayOutputStream();
      TableCopyCodec.write(copy, bytes);
      return TableCopyCodec.read(new ByteArrayInputStream(bytes.toByteArray()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void request(Effect.Request request) {
    if (request instanceof Effect.AskPredecessor) {
      askPredecessor();
      return;
    }
    if (request instanceof Effect.StoreEpoch && switchNode.hungDisk().isOn()) {
      engine.after(
          10 * Engine.MILLISECOND,
          () -> {
            if (!closed) {
              request(request);
            }
          });
      return;
    }
    toSwitch.send(
        () -> {
          if (isUp()) {
            Event.Reply reply = serve(request);
            long decidedMicros = engine.nowMicros();
            toAgent.send(() -> agent.deliver(reply, decidedMicros));
            if (request instanceof Effect.Apply || request instanceof Effect.StoreEpoch) {
              pass(request instanceof Effect.Apply ? Moment.BUNDLE_APPLIED : Moment.EPOCH_STORED);
            }
          }
        });
    if (request instanceof Effect.Apply) {
      pass(Moment.BUNDLE_SENT);
    }
  }

  private void pass(Moment moment) {
    cluster.tripwire().pass(moment, null, switchNode);
  }

  private static boolean onlyLooks(Effect.Request request) {
    return switch (request) {
      case Effect.Monitor _, Effect.ReadFlows _, Effect.ReadDisk _ -> true;
      case Effect.RequestRole(Role role, _) -> role == Role.NO_CHANGE;
      default -> false;
    };
  }

  private Event.Reply serve(Effect.Request request) {
    Check.RIGHT_SWITCH.require(
        !agent.isImpostor() || onlyLooks(request), () -> agent + " went on to " + request);
    try {
      return switch (request) {
        case Effect.Monitor() -> {
          switchNode.monitors().add(this);
          yield new Event.Monitoring();
        }
        case Effect.ReadFlows(var filter) ->
            new Event.FlowsRead(FlowDump.of(switchNode.tables().flows(filter)));
        case Effect.RequestRole(var role, long generation) -> {
          roles
              .request(this, role, generation)
              .ifPresent(old -> old.tellDemoted(stallOnceMasterMicros > 0));
          if (role == Role.MASTER) {
            switchNode.tables().setFragmentMode(PipelineLayout.FRAGMENT_MODE);
            switchNode.cache().onBundle();
            stalled.lastFor(stallOnceMasterMicros);
          }
          yield new Event.RoleKnown(roles.state(this));
        }
        case Effect.Apply apply -> {
          roles.checkMayWrite(this);
          switchNode.apply(this, apply.bundle());
          yield new Event.Applied();
        }
        case Effect.OpenPorts() -> new Event.Applied();
        case Effect.SetLimits(int capacity, _) -> setLimits(capacity);
        case Effect.SyncInterfaces _ -> throw new IllegalStateException("it names no interfaces");
        case Effect.AskPredecessor() -> throw new IllegalStateException("it is not for the switch");
        case Effect.ReadDisk() -> switchNode.readDisk(agent);
        case Effect.TakeOverDisk() -> switchNode.takeOverDisk(agent);
        case Effect.ReplaceEpoch(Epoch stray, Epoch next) -> switchNode.replaceEpoch(stray, next);
        case Effect.StoreGeneration(long generation) ->
            switchNode.storeGeneration(agent, generation);
        case Effect.StoreCluster(var served) -> switchNode.store(served);
        case Effect.HideCluster(var served, int _) -> switchNode.store(served);
        case Effect.StoreEpoch(Epoch epoch, long seal) -> switchNode.storeEpoch(epoch, seal);
      };
    } catch (OpenFlowException refusal) {
      engine.note(switchNode, () -> "refuses " + agent + ": " + refusal.error());
      return new Event.Refused(refusal.error());
    }
  }

  /** As on the built-in switch, a slave's request is refused, and the agent carries on. */
  private Event.Reply setLimits(int capacity) {
    boolean mayWrite = roles.state(this).role() != Role.SLAVE;
    for (int table = 0; table < PipelineLayout.TABLE_COUNT; table++) {
      if (mayWrite && PipelineLayout.limit(table, capacity) >= switchNode.tables().size(table)) {
        switchNode.tables().setLimit(table, PipelineLayout.limit(table, capacity));
      }
    }
    return new Event.LimitsSet(switchNode.tables().limit(PipelineLayout.RULES));
  }

  /** Not every switch says so, and no agent may depend on it. */
  private void tellDemoted(boolean surely) {
    switchNode.disown(this);
    if (surely || engine.networkDice().percent(50)) {
      toAgent.send(() -> agent.deliver(new Event.Demoted(), engine.nowMicros()));
    }
  }
}
