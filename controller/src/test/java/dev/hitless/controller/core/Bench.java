package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.core.event.StreamId;
import dev.hitless.controller.core.health.HealthMonitor;
import dev.hitless.controller.core.health.HealthReadings;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.ledger.store.Store;
import dev.hitless.policy.Change;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.agent.Drain;
import dev.hitless.wire.agent.Drained;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.ledger.Setting;
import dev.hitless.wire.ledger.UnprovenStart;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.PeerMessage;
import dev.hitless.wire.peer.RoomWanted;
import dev.hitless.wire.peer.Stage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Controllers with a perfect log and network, and agents that are only maps, on a stepped clock.
 */
final class Bench {

  static final SwitchId LEAF = new SwitchId("leaf");

  private record Waiting(Event event, long sinceMs) {}

  private record Inbox(long lagMs, Deque<Waiting> events) {}

  final SortedMap<ControllerId, Controller> controllers = new TreeMap<>();
  final Map<SwitchId, FakeAgent> agents = new LinkedHashMap<>();
  final List<String> alarms = new ArrayList<>();
  final List<String> alarmsForEveryToken = new ArrayList<>();
  final List<Effect.RolledBack> rollbacks = new ArrayList<>();
  final Map<ControllerId, Long> clockErrorsMs = new HashMap<>();
  final Deque<Runnable> heldJobs = new ArrayDeque<>();
  boolean holdsJobs;
  int mostHeldAtEach = Integer.MAX_VALUE;
  private final Map<ControllerId, Integer> jobsHeldAt = new TreeMap<>();

  /** Runs each piece of a controller's work, which is an event, a job or else a flush. */
  interface Meter {
    void run(ControllerId at, Object piece, Runnable work);
  }

  Meter meter = (_, _, work) -> work.run();

  private boolean demandsCollection;
  long recordsHeldUntilMs;
  long recordsLostUntilMs;
  long readsHeldUntilMs;
  final List<LedgerRecord> records = new ArrayList<>();
  private final Map<ControllerId, Store> stores = new HashMap<>();
  private final Function<ControllerId, Store> newStore;
  private final Map<StreamId, SwitchId> streams = new LinkedHashMap<>();
  private final Map<StreamId, FakeAgent> others = new HashMap<>();
  private final Map<CallId, Answer> answers = new HashMap<>();
  private final Deque<Runnable> inFlight = new ArrayDeque<>();
  private final Map<ControllerId, Inbox> lagging = new HashMap<>();
  private final Map<ControllerId, HealthMonitor> monitors = new HashMap<>();
  private final Map<FakeAgent, Long> pausedUntilMs = new HashMap<>();
  private final Map<FakeAgent, Long> writeDelaysMs = new HashMap<>();
  private final Map<FakeAgent, Long> delaysMs = new HashMap<>();
  private final Map<ControllerId, Long> orderDelaysMs = new HashMap<>();
  private final CoreSettings coreSettings;
  private long nowMs = 1_800_000_000_000L;
  private long lastId;
  int level;
  int changesForwarded;
  long messagesToAgents;

  Bench(Fabric fabric) {
    this(fabric, CoreSettings.DEFAULT);
  }

  Bench(Fabric fabric, CoreSettings coreSettings) {
    this(fabric, coreSettings, 0, 0, 0);
  }

  /** One controller for each clock, from c1 on. The first leads. */
  Bench(Fabric fabric, CoreSettings coreSettings, long... errorsMs) {
    this(FormatLevel.SUPPORTED, fabric, coreSettings, errorsMs);
  }

  /** A cluster that was founded at that format level. */
  Bench(int level, Fabric fabric, CoreSettings coreSettings, long... errorsMs) {
    this(_ -> new MemoryStore(), level, fabric, coreSettings, errorsMs);
  }

  Bench(Function<ControllerId, Store> newStore, Fabric fabric, int controllers) {
    this(newStore, FormatLevel.SUPPORTED, fabric, CoreSettings.DEFAULT, new long[controllers]);
  }

  private Bench(
      Function<ControllerId, Store> newStore,
      int level,
      Fabric fabric,
      CoreSettings coreSettings,
      long... errorsMs) {
    this.newStore = newStore;
    this.level = level;
    this.coreSettings = coreSettings;
    for (int i = 0; i < errorsMs.length; i++) {
      clockErrorsMs.put(new ControllerId("c" + (i + 1)), errorsMs[i]);
    }
    clockErrorsMs.keySet().stream()
        .sorted()
        .forEach(
            id ->
                controllers.put(
                    id, new Controller(id, ++lastId, new DigestKey(1, lastId), coreSettings)));
    controllers.keySet().forEach(this::restore);
    tellAll(new Event.MembersChanged(Set.copyOf(controllers.keySet())));
    tellAll(new Event.LeaderChanged(Optional.of(controllers.firstKey())));
    await(
        administer(
            AdminRecord.newBuilder()
                .setPutFabric(PutFabric.newBuilder().setFabric(FabricSpecs.write(fabric)))));
    fabric.switches().forEach(each -> connect(each.id()));
    run(3_000);
  }

  /** A fabric of {@link #LEAF} alone. */
  static Fabric oneSwitch() {
    return new Fabric.Builder().add(LEAF, 100, false).build();
  }

  static Call.Builder commitOf(TenantId tenant, String requestId, Change change, Stage wait) {
    return Call.newBuilder()
        .setTenant(tenant.value())
        .setRequestId(requestId)
        .setChange(PackedChanges.pack(change))
        .setTimeoutMs(5_000)
        .setWait(wait);
  }

  long nowMs() {
    return nowMs;
  }

  Ledger ledger() {
    return controllers.lastEntry().getValue().ledger();
  }

  FakeAgent agent(SwitchId id) {
    return agents.computeIfAbsent(id, FakeAgent::new);
  }

  /** At the start, and again as if a snapshot had been installed. */
  void restore(ControllerId id) {
    tell(id, new Event.Restored(stores.computeIfAbsent(id, newStore)));
  }

  void connect(SwitchId id) {
    connect(id, agent(id).hello());
  }

  StreamId connect(SwitchId id, Report first) {
    var stream = new StreamId(++lastId);
    streams.put(stream, id);
    agent(id).connected = true;
    tellAll(new Event.AgentSaid(stream, first));
    return stream;
  }

  List<StreamId> streamsOf(SwitchId id) {
    return streams.keySet().stream().filter(stream -> id.equals(streams.get(stream))).toList();
  }

  /** A stream to only those controllers, from an agent that need not be its switch's usual one. */
  void connect(FakeAgent agent, Report first, Collection<ControllerId> to) {
    var stream = new StreamId(++lastId);
    others.put(stream, agent);
    agent.connected = true;
    to.forEach(controller -> tell(controller, new Event.AgentSaid(stream, first)));
  }

  void disconnect(SwitchId id) {
    agent(id).connected = false;
    streams.forEach(
        (stream, owner) -> {
          if (owner.equals(id)) {
            tellAll(new Event.AgentLost(stream));
          }
        });
  }

  /** The switch stands still, and then answers what it was sent meanwhile. */
  void pause(SwitchId id, long forMs) {
    pausedUntilMs.put(agent(id), nowMs + forMs);
  }

  /** Each write to the switch takes that long, and other orders pass it. */
  void slowDownWrites(SwitchId id, long byMs) {
    writeDelaysMs.put(agent(id), byMs);
  }

  /** From now on each order gets to that switch so much later. */
  void slowDown(SwitchId id, long delayMs) {
    delaysMs.put(agent(id), delayMs);
  }

  void kill(ControllerId id) {
    controllers.remove(id);
    monitors.remove(id);
    tellAll(new Event.LeaderChanged(Optional.of(controllers.firstKey())));
  }

  /** From now on its deciding thread gets to each event that much later. */
  void lag(ControllerId id, long lagMs) {
    lagging.merge(
        id, new Inbox(lagMs, new ArrayDeque<>()), (before, _) -> new Inbox(lagMs, before.events()));
  }

  /** From now on its orders leave that much later, though its deciding thread is idle. */
  void delayOrders(ControllerId id, long delayMs) {
    orderDelaysMs.put(id, delayMs);
  }

  /** Starts a killed controller again, with no agent connected to it. */
  Controller restart(ControllerId id) {
    var controller = new Controller(id, ++lastId, new DigestKey(1, lastId), coreSettings);
    controllers.put(id, controller);
    monitors.remove(id);
    restore(id);
    tell(id, new Event.MembersChanged(Set.copyOf(controllers.keySet())));
    tell(id, new Event.LeaderChanged(Optional.of(controllers.firstKey())));
    return controller;
  }

  MemoryStore copyLedger() {
    return ((MemoryStore) Objects.requireNonNull(stores.get(controllers.lastKey()))).copy();
  }

  /** The sealed mark of a record that another history has made after this ledger's newest. */
  Mark markOfALostRecord() {
    var lost = new Ledger(copyLedger());
    var change =
        AdminRecord.newBuilder()
            .setReadRevision(lost.adminRevision())
            .setSetting(Setting.newBuilder().setKey("lost"));
    lost.apply(LedgerRecord.newBuilder().setAdmin(change).build());
    return lost.markForSwitches();
  }

  /** Starts all controllers again from that ledger, with no agent connected. */
  void startFrom(MemoryStore ledger) {
    inFlight.clear();
    streams.clear();
    for (ControllerId id : List.copyOf(controllers.keySet())) {
      stores.put(id, ledger.copy());
      restart(id);
    }
  }

  /** As the log tells every replica after a start in which most voters had no proof. */
  void recordUnprovenStart() {
    var record = LedgerRecord.newBuilder().setUnprovenStart(UnprovenStart.getDefaultInstance());
    tellAll(new Event.Recorded(record.setTimeMs(nowMs).build().toByteString()));
  }

  /** Switches every controller off for that long. Whatever was on its way is lost. */
  void restartAll(long offMs) {
    inFlight.clear();
    nowMs += offMs;
    List.copyOf(controllers.keySet()).forEach(this::restart);
    agents.forEach(
        (id, agent) -> {
          if (agent.connected) {
            connect(id);
          }
        });
  }

  /**
   * From now on something waits for every old version, so each goes as soon as the evidence allows.
   */
  void demandCollection() {
    demandsCollection = true;
  }

  private void askForAllRoom() {
    var wanted = RoomWanted.newBuilder();
    ledger().fabric().switches().forEach(each -> wanted.addSwitches(each.id().value()));
    var message = PeerMessage.newBuilder().setRoomWanted(wanted).build();
    controllers.keySet().forEach(id -> tell(id, new Event.PeerSaid(id, message)));
  }

  void handOver(ControllerId id) {
    tell(id, new Event.HandOver(new CallId(++lastId), Long.MAX_VALUE));
  }

  CallId call(ControllerId at, Call.Builder call) {
    var id = new CallId(++lastId);
    tell(at, new Event.Called(id, call.build(), nowMs));
    return id;
  }

  /** The commit has reached that controller's API, and gets no further for now. */
  void holdUp(ControllerId at, Call.Builder call) {
    tell(at, new Event.CommitHeard(call.build()));
  }

  CallId administer(AdminRecord.Builder change) {
    return administer(change, Long.MAX_VALUE);
  }

  CallId administer(AdminRecord.Builder change, long deadlineMs) {
    return administerAt(controllers.lastKey(), change, deadlineMs);
  }

  CallId administerAt(ControllerId at, AdminRecord.Builder change, long deadlineMs) {
    var id = new CallId(++lastId);
    tell(at, new Event.Administered(id, change.build(), deadlineMs));
    return id;
  }

  boolean isAnswered(CallId id) {
    return answers.containsKey(id);
  }

  Answer await(CallId id) {
    runUntil(() -> isAnswered(id));
    return Objects.requireNonNull(answers.get(id));
  }

  void runUntil(Supplier<Boolean> condition) {
    for (int step = 0; !condition.get(); step++) {
      assertThat(step).as("milliseconds waited").isLessThan(30_000);
      run(1);
    }
  }

  /** Time passes in which nothing happens, as if the ledger had no majority. */
  void standStill(long forMs) {
    nowMs += forMs;
  }

  /** Every message takes a millisecond. */
  void run(long forMs) {
    for (long step = 0; step < forMs; step++) {
      nowMs++;
      for (int due = inFlight.size(); due > 0; due--) {
        inFlight.remove().run();
      }
      if (demandsCollection && nowMs % 10 == 0) {
        askForAllRoom();
      }
      lagging.forEach(this::workOff);
      controllers.forEach(this::beat);
      controllers.forEach(
          (id, controller) ->
              controller.on(
                  new Event.WallClockRead(nowMs + clockErrorsMs.getOrDefault(id, 0L)), nowMs));
      controllers.forEach(this::flush);
    }
  }

  private void flush(ControllerId id, Controller controller) {
    var effects = new ArrayList<Effect>();
    meter.run(id, controller, () -> effects.addAll(controller.flush(nowMs)));
    var told = new HashSet<StreamId>();
    for (Effect effect : effects) {
      inFlight.add(delivery(id, effect));
      if (effect instanceof Effect.TellAgent order) {
        told.add(order.stream());
      }
    }
    messagesToAgents += told.size();
  }

  private Runnable delivery(ControllerId from, Effect effect) {
    long sentMs = nowMs;
    return () -> carryOut(from, effect, sentMs);
  }

  private void beat(ControllerId id, Controller controller) {
    HealthMonitor monitor =
        monitors.computeIfAbsent(id, _ -> new HealthMonitor(id, coreSettings.silenceMs(), nowMs));
    if (nowMs % monitor.periodMs() != 0) {
      return;
    }
    Inbox inbox = lagging.get(id);
    long oldestMs =
        inbox == null || inbox.events().isEmpty() ? 0 : nowMs - inbox.events().getFirst().sinceMs();
    // One that lags is busy all the time.
    var readings =
        new HealthReadings(controller.progress(), oldestMs, inbox == null ? 0 : nowMs, 0, 0);
    HealthMonitor.Beat beat = monitor.beat(readings, nowMs);
    controller.on(new Event.Judged(beat.verdict()), nowMs);
    monitors.forEach(
        (to, other) -> {
          if (other != monitor) {
            other.onHeartbeat(id, beat.heartbeat(), nowMs);
          }
        });
  }

  private void workOff(ControllerId id, Inbox inbox) {
    Controller controller = Objects.requireNonNull(controllers.get(id));
    Deque<Waiting> events = inbox.events();
    if (!events.isEmpty()) {
      controller.on(new Event.Lagged(nowMs - events.getFirst().sinceMs()), nowMs);
    }
    while (!events.isEmpty() && nowMs - events.getFirst().sinceMs() >= inbox.lagMs()) {
      controller.on(events.removeFirst().event(), nowMs);
    }
  }

  long total(CoreCounters.Name name) {
    return controllers.values().stream()
        .mapToLong(controller -> controller.counters().get(name))
        .sum();
  }

  private void carryOut(ControllerId from, Effect effect, long sentMs) {
    switch (effect) {
      case Effect.Append _ when nowMs < recordsHeldUntilMs ->
          inFlight.add(() -> carryOut(from, effect, sentMs));
      case Effect.ReadLedger _ when nowMs < readsHeldUntilMs ->
          inFlight.add(() -> carryOut(from, effect, sentMs));
      case Effect.Append _ when nowMs < recordsLostUntilMs -> {}
      case Effect.Append(LedgerRecord proposed, _) -> {
        LedgerRecord record = atLevel(proposed);
        records.add(record);
        tellAll(new Event.Recorded(record.toByteString()));
      }
      case Effect.ReadLedger(long id) -> tell(from, new Event.LedgerRead(id));
      case Effect.TellAgent(StreamId stream, Order order) -> {
        FakeAgent agent =
            others.containsKey(stream)
                ? others.get(stream)
                : agent(Objects.requireNonNull(streams.get(stream)));
        if (order.hasAdmit() || order.hasTurnAway() || order.hasCommitsHeld()) {
          agent.verdicts.add(order);
        } else if (order.hasNeighbour()) {
          agent.neighbours.addAll(order.getNeighbour().getCablesList());
        } else if (nowMs < pausedUntilMs.getOrDefault(agent, 0L)
            || nowMs
                < sentMs
                    + delaysMs.getOrDefault(agent, 0L)
                    + orderDelaysMs.getOrDefault(from, 0L)) {
          inFlight.add(() -> carryOut(from, effect, sentMs));
        } else if (agent.connected && order.hasDrain()) {
          drain(from, stream, agent, order.getDrain());
        } else if (agent.connected) {
          long delayMs = order.hasWrite() ? writeDelaysMs.getOrDefault(agent, 0L) : 0;
          at(nowMs + delayMs, () -> tell(from, new Event.AgentSaid(stream, agent.answer(order))));
        }
      }
      case Effect.TellPeer(ControllerId to, PeerMessage message) -> {
        changesForwarded += message.getCall().hasChange() ? 1 : 0;
        tell(to, new Event.PeerSaid(from, message));
      }
      case Effect.Reply(CallId id, Answer answer) -> assertThat(answers.put(id, answer)).isNull();
      case Effect.Compute job -> compute(from, job);
      case Effect.Alarm alarm -> {
        alarms.add(alarm.message());
        if (alarm.tenant().isEmpty()) {
          alarmsForEveryToken.add(alarm.message());
        }
      }
      case Effect.RolledBack rollback -> rollbacks.add(rollback);
      default -> {}
    }
  }

  /** The far switch answers whether or not its agent runs, but not while it is paused. */
  private void drain(ControllerId to, StreamId stream, FakeAgent agent, Drain drain) {
    Fabric.Switch near = ledger().fabric().require(new SwitchId(agent.claim.getSwitch()));
    var reports = new LinkedHashMap<Drained, Long>();
    for (int port : drain.getPortsList()) {
      SwitchId far = Objects.requireNonNull(near.links().get(port)).peer().switchId();
      long backMs =
          agent.linkDelaysMs.get(port) instanceof Long delayMs
              ? Math.max(nowMs + delayMs, pausedUntilMs.getOrDefault(agent(far), 0L))
              : Long.MAX_VALUE;
      var drained = Drained.newBuilder().setAskedMs(drain.getAskedMs());
      if (drain.getTogether()) {
        drained.addAllPorts(drain.getPortsList());
      } else {
        drained.setPort(port);
      }
      reports.merge(drained.build(), backMs, Math::max);
    }
    reports.values().removeIf(backMs -> backMs == Long.MAX_VALUE);
    reports.forEach(
        (drained, backMs) -> {
          Report report = Report.newBuilder().setDrained(drained).build();
          at(backMs, () -> tell(to, new Event.AgentSaid(stream, report)));
        });
  }

  private void at(long timeMs, Runnable action) {
    if (nowMs < timeMs) {
      inFlight.add(() -> at(timeMs, action));
    } else {
      action.run();
    }
  }

  private LedgerRecord atLevel(LedgerRecord record) {
    if (!record.hasOwnership()) {
      return record;
    }
    var copy = record.toBuilder();
    copy.getOwnershipBuilder().getMembersBuilderList().forEach(member -> member.setLevel(level));
    return copy.build();
  }

  /** It takes effect with the next change of the ownership map. */
  void raiseLevel() {
    level = FormatLevel.SUPPORTED;
  }

  private void compute(ControllerId at, Effect.Compute job) {
    Controller asker = controllers.get(at);
    Runnable finish =
        () -> {
          if (controllers.get(at) == asker) {
            meter.run(at, job, () -> tell(at, job.run()));
          }
        };
    if (holdsJobs && jobsHeldAt.merge(at, 1, Integer::sum) <= mostHeldAtEach) {
      heldJobs.add(finish);
    } else {
      finish.run();
    }
  }

  void tellAll(Event event) {
    controllers.keySet().forEach(id -> tell(id, event));
  }

  private void tell(ControllerId id, Event event) {
    if (lagging.containsKey(id)) {
      lagging.get(id).events().add(new Waiting(event, nowMs));
    } else if (controllers.containsKey(id)) {
      Controller controller = controllers.get(id);
      meter.run(id, event, () -> controller.on(event, nowMs));
    }
  }
}
