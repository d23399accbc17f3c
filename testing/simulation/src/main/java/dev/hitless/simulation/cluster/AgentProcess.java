package dev.hitless.simulation.cluster;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;

import dev.hitless.agent.core.Agent;
import dev.hitless.agent.core.Effect;
import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.RelayChoice;
import dev.hitless.agent.core.tables.TableCopy;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.simulation.engine.Trouble;
import dev.hitless.simulation.engine.Violation;
import dev.hitless.wire.agent.Order;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One start of an agent. It may die or freeze between any two of its core's effects. */
public final class AgentProcess {
  private final Map<AgentStream, Long> streams = new LinkedHashMap<>();
  private final Queue<Runnable> effects = new ArrayDeque<>();
  private final Cluster cluster;
  private final Engine engine;
  private final SwitchNode switchNode;
  private final int number;
  private final SwitchId claimed;
  private final Trouble paused;

  /** If not, the run is too short for its slow cycle to begin, as with the period that ships. */
  private final boolean rereads;

  private final RelayChoice relays;

  /** Absent if it dials the controllers. */
  private final Optional<HubLinks> hubLinks;

  private Agent core;
  private SwitchConnection connection;
  private long lastStream;
  private boolean alive = true;
  private boolean switchWasHeard;
  private boolean hasClaimed;
  private @Nullable Consumer<Optional<TableCopy>> successor;

  AgentProcess(Cluster cluster, SwitchNode switchNode, SwitchId claimed, int number) {
    this.claimed = claimed;
    this.cluster = cluster;
    this.engine = cluster.engine();
    this.switchNode = switchNode;
    this.number = number;
    paused = new Trouble(engine);
    rereads = engine.networkDice().percent(50);
    relays = new RelayChoice(nowMs());
    // So switches move to the hubs and back, as their agents restart.
    hubLinks =
        cluster.hubs().isEmpty() || engine.networkDice().percent(15)
            ? Optional.empty()
            : Optional.of(new HubLinks(cluster, this, claimed));
    core = new Agent(claimed);
    connection = new SwitchConnection(cluster, this, switchNode.roles());
  }

  SwitchNode site() {
    return switchNode;
  }

  /** Whether its switch is not the one in the fabric that it names. */
  boolean isImpostor() {
    return cluster.site(claimed) != switchNode;
  }

  public Trouble paused() {
    return paused;
  }

  boolean isAlive() {
    return alive;
  }

  /** Whether it has ever stored a generation. */
  boolean hasClaimed() {
    return hasClaimed;
  }

  void noteClaim() {
    hasClaimed = true;
  }

  boolean isRunning() {
    return alive && !paused.isOn();
  }

  void start() {
    engine.note(this, () -> "starts");
    startCore();
    engine.after(MILLISECOND, this::tick);
    engine.repeat(
        () -> engine.networkDice().between(20, 180) * MILLISECOND, () -> alive, this::tick);
    engine.repeat(() -> Event.Checked.PERIOD_MS * MILLISECOND, () -> alive, this::check);
  }

  /** Each check asks the switch something, which it answers as soon as it is awake. */
  private void check() {
    if (isRunning()) {
      deliver(new Event.Checked(switchWasHeard || connection.isAnswering()), engine.nowMicros());
      switchWasHeard = connection.isAnswering();
    }
  }

  private void startCore() {
    if (switchNode.cache().exists()) {
      perform(core.on(new Event.CachesFlows()), engine.nowMicros());
    }
    perform(
        core.on(new Event.PassesFrames(switchNode.datapath().value() + engine.nowMicros())),
        engine.nowMicros());
    if (switchNode.handsOver()) {
      perform(core.on(new Event.HasPredecessor()), engine.nowMicros());
    }
    perform(core.start(switchNode.datapath(), engine.networkDice().anyLong()), engine.nowMicros());
  }

  /** Like its socket, it serves one at a time. The answer may never come. */
  void askForTables(Consumer<Optional<TableCopy>> answer) {
    if (isRunning() && successor == null) {
      successor = answer;
      deliver(new Event.SuccessorAsked(), engine.nowMicros());
    }
  }

  void tellOfCarrier(int port, boolean hasCarrier) {
    connection.tellOfPort(new Event.CarrierChanged(port, hasCarrier));
  }

  public void tellOfBfd(int port, boolean isDown) {
    connection.tellOfPort(new Event.BfdChanged(port, isDown));
  }

  void hand(PortFrame frame) {
    connection.hand(frame);
  }

  public void die() {
    if (alive) {
      engine.note(this, () -> "ends");
      alive = false;
      hangUp();
    }
  }

  private void hangUp() {
    effects.clear();
    successor = null;
    streams.keySet().forEach(AgentStream::closeAtAgent);
    streams.clear();
    hubLinks.ifPresent(HubLinks::closeAll);
    connection.close();
  }

  /** Gives up its connection to the switch, on which a request may arrive that much later. */
  public void reconnectLeavingBehind(long micros) {
    connection.stalled().lastFor(micros);
    reconnect();
  }

  void stallOnceMaster(long micros) {
    connection.stallOnceMaster(micros);
  }

  /** Opens a second stream to a controller, soon after the first has stalled for that long. */
  public void redial(ControllerNode controller, long micros) {
    if (hubLinks.isPresent()) {
      hubLinks.get().stallOne(micros);
      return;
    }
    streams.keySet().stream()
        .filter(stream -> stream.controllerNode() == controller)
        .forEach(stream -> stream.stalled().lastFor(micros));
    engine.after(engine.networkDice().spread(1, micros), () -> dial(controller));
  }

  public void reconnect() {
    if (isRunning()) {
      engine.note(this, () -> "reconnects to its switch");
      hangUp();
      core = core.afterReconnect();
      connection = new SwitchConnection(cluster, this, switchNode.roles());
      startCore();
    }
  }

  private void tick() {
    if (!isRunning()) {
      return;
    }
    if (!connection.isUp()) {
      reconnect();
    }
    switchWasHeard |= connection.isAnswering();
    hubLinks.ifPresent(HubLinks::tick);
    for (ControllerNode controller : cluster.controllers()) {
      if (hubLinks.isEmpty()
          && streams.keySet().stream()
              .noneMatch(
                  stream -> stream.controllerNode() == controller && !stream.path().isRelayed())) {
        dial(controller);
      }
    }
    if (rereads) {
      deliver(new Event.RereadDue(), engine.nowMicros());
    }
  }

  private void dial(ControllerNode controller) {
    Network network = cluster.network();
    Optional<ControllerProcess> process = controller.process();
    if (isRunning()
        && process.isPresent()
        && network.carries(switchNode.host(), controller.host())
        && network.carries(controller.host(), switchNode.host())) {
      open(new StreamPath(cluster, switchNode.host(), List.of(process.get())));
    }
  }

  private void open(StreamPath path) {
    var stream = new AgentStream(cluster, this, path);
    streams.put(stream, ++lastStream);
    noteHeard(stream);
    deliver(new Event.StreamOpened(lastStream, nameOf(stream)), engine.nowMicros());
  }

  void hearSignOfLife(AgentStream stream, List<ControllerId> offered) {
    noteHeard(stream);
    if (stream.path().isRelayed()) {
      return;
    }
    List<String> names = offered.stream().map(ControllerId::value).toList();
    for (String wanted : relays.onOffer(names, nowMs())) {
      StreamPath.through(
              cluster, switchNode.host(), stream.path().controller(), new ControllerId(wanted))
          .filter(path -> path.passesReports() && path.passesOrders())
          .filter(path -> path.controller().isRunning() && isRunning())
          .ifPresent(this::relay);
    }
  }

  private void relay(StreamPath path) {
    engine.reach(path.hops().size() > 2 ? RarePath.STREAM_RELAYED_TWICE : RarePath.STREAM_RELAYED);
    engine.note(this, () -> "opens a stream by way of " + path.hops());
    open(path);
  }

  private void noteHeard(AgentStream stream) {
    relays.onHeard(nameOf(stream), nowMs());
  }

  private static String nameOf(AgentStream stream) {
    return stream.controllerNode().id().value();
  }

  private long nowMs() {
    return engine.nowMicros() / MILLISECOND;
  }

  void receive(AgentStream stream, Order order) {
    Long id = streams.get(stream);
    if (id != null) {
      noteHeard(stream);
      receive(id, order);
    }
  }

  void receive(long stream, Order order) {
    switchNode.cache().onOrder(order);
    switchNode.heldAnswers().onOrder(order, engine.nowMicros());
    deliver(new Event.Received(stream, List.of(order)), engine.nowMicros());
  }

  void lose(AgentStream stream) {
    Long id = streams.remove(stream);
    if (id != null) {
      deliver(new Event.StreamEnded(id), engine.nowMicros());
    }
  }

  void deliver(Event event, long decidedMicros) {
    if (alive) {
      perform(core.on(event), decidedMicros);
    }
  }

  private void perform(List<Effect> more, long decidedMicros) {
    more.forEach(effect -> effects.add(() -> perform(effect, decidedMicros)));
    while (isRunning() && !effects.isEmpty()) {
      effects.remove().run();
    }
  }

  private void perform(Effect effect, long decidedMicros) {
    switch (effect) {
      case Effect.Request request -> connection.request(request);
      case Effect.Send(long id, var reports) -> {
        if (reports.getFirst().hasHello()) {
          connection.saidHello();
        }
        find(id).ifPresent(stream -> reports.forEach(each -> stream.report(each, decidedMicros)));
        hubLinks.ifPresent(links -> reports.forEach(each -> links.report(id, each, decidedMicros)));
      }
      case Effect.AwaitFlowCache(long number) -> connection.awaitFlowCache(number, decidedMicros);
      case Effect.RunBfd _, Effect.RunTicks _, Effect.RenewLeases _, Effect.PermitRestart _ -> {}
      case Effect.TellSuccessor(var copy) -> {
        Objects.requireNonNull(successor).accept(copy);
        successor = null;
      }
      case Effect.SendFrames(var frames) -> connection.sendFrames(frames);
      case Effect.EndStream(long id, _) -> {
        find(id).ifPresent(this::end);
        hubLinks.ifPresent(links -> links.end(id));
      }
      case Effect.Replaced() -> {
        engine.reach(RarePath.AGENT_DEMOTED);
        die();
      }
      case Effect.Unfit _ when isImpostor() -> die();
      case Effect.Unfit(String whatToFix) ->
          throw new Violation(Check.CORE_KEEPS_RUNNING, this + " gave up: " + whatToFix);
      case Effect.Stalled(String why) -> {
        engine.reach(RarePath.AGENT_REPORTED_A_STALL);
        engine.note(this, () -> "ends its streams, because " + why);
      }
      case Effect.TurnedAway _ -> engine.note(this, effect::toString);
      case Effect.Serving _ -> {
        engine.note(this, effect::toString);
        switchNode.listenForSuccessors(this);
        switchNode.portsWithoutCarrier().forEach(port -> tellOfCarrier(port, false));
      }
      case Effect.Fact _ -> {}
    }
  }

  private void end(AgentStream stream) {
    engine.reach(RarePath.STREAM_SUPERSEDED);
    noteHeard(stream);
    streams.remove(stream);
    stream.closeAtAgent();
  }

  private Optional<AgentStream> find(long id) {
    return streams.entrySet().stream()
        .filter(each -> each.getValue() == id)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  @Override
  public String toString() {
    return switchNode + (isImpostor() ? ".impostor-of-" + claimed : ".a" + number);
  }
}
