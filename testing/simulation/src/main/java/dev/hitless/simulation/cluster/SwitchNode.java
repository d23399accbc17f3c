package dev.hitless.simulation.cluster;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;

import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.Successor;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.FlowUpdate;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.openflow.flow.OpenFlowException;
import dev.hitless.policy.ClusterId;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchIdentity;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.Trouble;
import dev.hitless.simulation.engine.Violation;
import dev.hitless.softswitch.control.Roles;
import dev.hitless.softswitch.pipeline.Pipeline;
import dev.hitless.softswitch.pipeline.Verdict;
import dev.hitless.softswitch.table.FlowTables;
import dev.hitless.softswitch.table.TableChange;
import dev.hitless.softswitch.table.TableFullException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A switch, the disk beside it, and its agents, one of which is started whenever there is none. */
public final class SwitchNode {
  private static final long SUPERVISION_MICROS = 100 * MILLISECOND;
  private static final Event.DiskRead EMPTY_DISK =
      new Event.DiskRead(Epoch.NONE, 0, ClusterId.NONE);

  private final List<AgentProcess> agents = new ArrayList<>();
  private final Cluster cluster;
  private final Engine engine;
  private final Fabric.Switch plan;
  private final Host host;
  private final CachedFlows cache;
  private final HeldAnswers heldAnswers = new HeldAnswers();
  private final Trouble frozen;
  private final Trouble hungDisk;
  private final Trouble unattended;
  private final Set<SwitchConnection> monitors = new LinkedHashSet<>();
  private final Set<Long> generations = new HashSet<>();
  private final List<AgentProcess> claimants = new ArrayList<>();
  private final Set<AgentProcess> ousted = new HashSet<>();

  /** The master, once its agent knows the tables and so answers for mending them. */
  private @Nullable SwitchConnection keeper;

  /** Until they are gone, these may take room that the agent counts on. */
  private final Set<Flow> strangersFlows = new HashSet<>();

  private FlowTables tables;
  private Roles<SwitchConnection> roles = new Roles<>();
  private Event.DiskRead disk = EMPTY_DISK;
  private DatapathId datapath;
  private int agentsStarted;
  private boolean handsOver;
  private Optional<AgentProcess> listening = Optional.empty();

  SwitchNode(Cluster cluster, Fabric.Switch plan) {
    this.cluster = cluster;
    this.engine = cluster.engine();
    this.plan = plan;
    datapath = new DatapathId(SwitchIdentity.hashOf(plan.id()));
    host = new Host(engine, plan.id().value());
    cache = new CachedFlows(cluster, this);
    frozen = new Trouble(engine);
    hungDisk = new Trouble(engine);
    unattended = new Trouble(engine);
    tables = new FlowTables(plan.capacity());
  }

  public SwitchId id() {
    return plan.id();
  }

  public DatapathId datapath() {
    return datapath;
  }

  public Host host() {
    return host;
  }

  /** The switch serves no agent. */
  public Trouble frozen() {
    return frozen;
  }

  public Trouble hungDisk() {
    return hungDisk;
  }

  /** No agent is started. */
  public Trouble unattended() {
    return unattended;
  }

  HeldAnswers heldAnswers() {
    return heldAnswers;
  }

  public CachedFlows cache() {
    return cache;
  }

  FlowTables tables() {
    return tables;
  }

  Roles<SwitchConnection> roles() {
    return roles;
  }

  public List<Flow> flows() {
    return tables.flows(FlowFilter.ALL);
  }

  public Verdict forward(int inPort, byte[] frame) {
    return Pipeline.process(tables, this::hasCarrier, inPort, frame);
  }

  /** Oldest first. */
  public List<AgentProcess> agents() {
    agents.removeIf(agent -> !agent.isAlive());
    return List.copyOf(agents);
  }

  void start() {
    startAgent();
    engine.repeat(() -> SUPERVISION_MICROS, () -> true, this::supervise);
  }

  private void supervise() {
    if (keeper != null && keeper.isUnhindered()) {
      cluster.observer().hadTimeToMend(id(), SUPERVISION_MICROS);
    }
    if (agents().isEmpty() && !unattended.isOn()) {
      startAgent();
    }
  }

  /** Its switch answers it nothing for that long once it is master, as a weak one might. */
  public void startSlowAgent(long gapMicros) {
    startAgent();
    agents.getLast().stallOnceMaster(gapMicros);
  }

  /** From now on, new agents ask for the tables before they read them. */
  public void beginHandingOver() {
    handsOver = true;
  }

  boolean handsOver() {
    return handsOver;
  }

  void listenForSuccessors(AgentProcess agent) {
    listening = Optional.of(agent);
  }

  /** The last agent that began to serve. */
  Optional<AgentProcess> listening() {
    return listening;
  }

  public void startAgent() {
    agents.add(new AgentProcess(cluster, this, id(), ++agentsStarted));
    agents.getLast().start();
  }

  /** An agent that has another's certificate and this switch's address. It is never restarted. */
  public AgentProcess startAgentOf(SwitchId claimed) {
    var impostor = new AgentProcess(cluster, this, claimed, 0);
    impostor.start();
    return impostor;
  }

  /** A blank switch that is set up like this one, on a host of its own and with no cables. */
  public SwitchNode twin() {
    return new SwitchNode(cluster, plan);
  }

  public SwitchNode withNewDatapath() {
    datapath = new DatapathId(engine.networkDice().anyLong() | 1);
    return this;
  }

  public void killAgents() {
    agents().forEach(AgentProcess::die);
  }

  /** Takes the agents with it. */
  public SwitchNode loseDisk() {
    killAgents();
    engine.note(this, () -> "loses its disk");
    disk = EMPTY_DISK;
    generations.clear();
    claimants.clear();
    cluster.observer().diskLost(id());
    return this;
  }

  /** Takes the agents with it. The epoch may be so near that the ledger soon passes it. */
  public SwitchNode takeStrayEpoch() {
    long near = disk.epoch().value() + engine.networkDice().between(1, 5);
    return takeStrayEpoch(
        engine.networkDice().oneOf(List.of(near, near, 1_000_000L, Long.MIN_VALUE, -1L)));
  }

  public SwitchNode takeStrayEpoch(long epoch) {
    killAgents();
    engine.note(this, () -> "has the stray epoch " + new Epoch(epoch) + " on its disk");
    // A start from the wrong disks leaves sealed ones. None gets as far as the sign bit.
    var stray = new Epoch(epoch);
    storeEpoch(stray, epoch < 0 ? 0 : cluster.observer().sealOf(stray));
    cluster.observer().strayEpoch(id(), epoch);
    return this;
  }

  public Epoch storedEpoch() {
    return disk.epoch();
  }

  public void reboot() {
    engine.note(this, () -> "reboots with empty tables");
    tables = new FlowTables(plan.capacity());
    strangersFlows.clear();
    cache.clear();
    roles = new Roles<>();
    monitors.clear();
    disown(keeper);
    cluster.observer().tablesLost(id(), !agents().isEmpty());
  }

  public void unplugCable(long micros) {
    List<Integer> plugged = plan.links().keySet().stream().filter(this::hasCarrier).toList();
    if (!plugged.isEmpty()) {
      unplugCable(engine.networkDice().oneOf(plugged), micros);
    }
  }

  public void unplugCable(int port, long micros) {
    setCable(port, false);
    engine.after(micros, () -> setCable(port, true));
  }

  public void unplugAllCables(long micros) {
    plan.links().keySet().stream()
        .filter(this::hasCarrier)
        .toList()
        .forEach(port -> unplugCable(port, micros));
  }

  private void setCable(int port, boolean hasCarrier) {
    Port far = Objects.requireNonNull(plan.links().get(port)).peer();
    for (Port end : List.of(new Port(id(), port), far)) {
      cluster.setCarrier(end, hasCarrier);
      cluster.site(end.switchId()).cache.onCarrierChanged();
      cluster
          .site(end.switchId())
          .agents()
          .forEach(agent -> agent.tellOfCarrier(end.number(), hasCarrier));
    }
  }

  public void tellNeighboursOfBfd(boolean isDown) {
    for (Fabric.LinkEnd link : plan.links().values()) {
      cluster
          .site(link.peer().switchId())
          .agents()
          .forEach(agent -> agent.tellOfBfd(link.peer().number(), isDown));
    }
  }

  boolean hasCarrier(int port) {
    return cluster.hasCarrier(new Port(id(), port));
  }

  List<Integer> portsWithoutCarrier() {
    return plan.links().keySet().stream().filter(port -> !hasCarrier(port)).toList();
  }

  public Stranger stranger() {
    return new Stranger(engine, this);
  }

  Set<SwitchConnection> monitors() {
    return monitors;
  }

  void entrust(SwitchConnection connection) {
    keeper = connection;
  }

  void disown(@Nullable SwitchConnection connection) {
    if (keeper == connection) {
      keeper = null;
      cluster.observer().mendingExcused(id());
    }
  }

  /** Does nothing if the tables have no room for it. */
  void applyAsAStranger(List<FlowMod> mods) {
    try {
      TableChange change = tables.apply(mods);
      change.removed().forEach(strangersFlows::remove);
      strangersFlows.addAll(change.added());
      cache.clear();
      heldAnswers.onForeignWrite();
      cluster.observer().corrupted(id(), change.removed(), change.added());
      if (keeper == null) {
        cluster.observer().mendingExcused(id());
      }
      tellMonitors(null, change);
    } catch (TableFullException full) {
      engine.note(this, () -> "has no room for the stranger's write");
    }
  }

  void apply(SwitchConnection author, List<FlowMod> bundle) {
    try {
      TableChange change = tables.apply(bundle);
      change.removed().forEach(strangersFlows::remove);
      cluster.observer().bundleApplied(id(), bundle, change.removed(), change.added());
      cache.onBundle();
      heldAnswers.onChanged(change.removed(), engine.nowMicros());
      heldAnswers.onAdded(change.added(), engine.nowMicros());
      heldAnswers.onBundleEnded(() -> tables.flows(FlowFilter.ALL), engine.nowMicros());
      cluster.costs().onBundle(bundle.size());
      tellMonitors(author, change);
    } catch (OpenFlowException refusal) {
      boolean full = refusal.error().equals(OpenFlowError.TABLE_FULL);
      if (full && !strangersFlows.isEmpty()) {
        throw refusal;
      }
      throw new Violation(
          full ? Check.TABLE_BOUNDS : Check.CORE_KEEPS_RUNNING,
          this + " refused a bundle: " + refusal.error());
    }
  }

  private void tellMonitors(@Nullable SwitchConnection author, TableChange change) {
    List<FlowUpdate> updates =
        change.steps().stream()
            .<FlowUpdate>map(step -> FlowUpdate.Changed.of(step.entry()))
            .toList();
    monitors.stream().filter(each -> each != author).forEach(each -> each.tell(updates));
  }

  Event.Reply storeGeneration(AgentProcess author, long generation) {
    author.noteClaim();
    if (generation > disk.generation()) {
      claimants.add(author);
      disk =
          new Event.DiskRead(disk.epoch(), generation, disk.cluster()).sealedBy(disk.epochSeal());
    }
    return generations.add(generation) ? new Event.Stored() : new Event.Taken();
  }

  Event.DiskRead readDisk(AgentProcess reader) {
    return reader.hasClaimed()
        ? disk.with(Successor.of(reader, claimants, AgentProcess::isAlive), ousted.contains(reader))
        : disk;
  }

  Event.DiskRead takeOverDisk(AgentProcess master) {
    claimants.stream().filter(other -> other != master).forEach(ousted::add);
    return disk;
  }

  Event.Stored replaceEpoch(Epoch stray, Epoch next) {
    if (disk.epoch().equals(stray)) {
      disk = new Event.DiskRead(next, disk.generation(), disk.cluster());
    }
    return new Event.Stored();
  }

  Event.Stored storeEpoch(Epoch epoch, long seal) {
    if (disk.epoch().isBefore(epoch)) {
      disk = new Event.DiskRead(epoch, disk.generation(), disk.cluster()).sealedBy(seal);
    }
    return new Event.Stored();
  }

  Event.Stored store(ClusterId served) {
    disk = new Event.DiskRead(disk.epoch(), disk.generation(), served).sealedBy(disk.epochSeal());
    return new Event.Stored();
  }

  @Override
  public String toString() {
    return id().value();
  }
}
