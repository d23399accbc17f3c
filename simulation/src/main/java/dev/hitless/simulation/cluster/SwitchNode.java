package dev.hitless.simulation.cluster;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;

import dev.hitless.agent.core.Event;
import dev.hitless.agent.pipeline.Layout;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.openflow.flow.OpenFlowException;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.Trouble;
import dev.hitless.simulation.engine.Violation;
import dev.hitless.softswitch.control.Roles;
import dev.hitless.softswitch.pipeline.Pipeline;
import dev.hitless.softswitch.pipeline.Verdict;
import dev.hitless.softswitch.table.FlowTables;
import dev.hitless.softswitch.table.TableChange;
import java.util.ArrayList;
import java.util.List;

/** A switch, the disk beside it, and its agents, one of which is started whenever there is none. */
public final class SwitchNode {
  private static final Event.DiskRead EMPTY_DISK = new Event.DiskRead(Epoch.NONE, 0);

  private final List<AgentProcess> agents = new ArrayList<>();
  private final Cluster cluster;
  private final Engine engine;
  private final Fabric.Switch plan;
  private final Host host;
  private final Trouble frozen;
  private final Trouble unattended;
  private FlowTables tables;
  private Roles<SwitchConnection> roles = new Roles<>();
  private Event.DiskRead disk = EMPTY_DISK;
  private int agentsStarted;

  SwitchNode(Cluster cluster, Fabric.Switch plan) {
    this.cluster = cluster;
    this.engine = cluster.engine();
    this.plan = plan;
    host = new Host(engine, plan.id().value());
    frozen = new Trouble(engine);
    unattended = new Trouble(engine);
    tables = new FlowTables(plan.capacity());
  }

  public SwitchId id() {
    return plan.id();
  }

  public Host host() {
    return host;
  }

  /** The switch serves no agent. */
  public Trouble frozen() {
    return frozen;
  }

  /** No agent is started. */
  public Trouble unattended() {
    return unattended;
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
    return Pipeline.process(tables, inPort, frame);
  }

  /** Oldest first. */
  public List<AgentProcess> agents() {
    agents.removeIf(agent -> !agent.isAlive());
    return List.copyOf(agents);
  }

  void start() {
    startAgent();
    engine.repeat(() -> 100 * MILLISECOND, () -> true, this::supervise);
  }

  private void supervise() {
    if (agents().isEmpty() && !unattended.isOn()) {
      startAgent();
    }
  }

  public void startAgent() {
    agents.add(new AgentProcess(cluster, this, ++agentsStarted));
    agents.getLast().start();
  }

  public void killAgents() {
    agents().forEach(AgentProcess::die);
  }

  /** Takes the agents with it. */
  public SwitchNode loseDisk() {
    killAgents();
    engine.note(this, () -> "loses its disk");
    disk = EMPTY_DISK;
    cluster.observer().diskLost(id());
    return this;
  }

  public void reboot() {
    engine.note(this, () -> "reboots with empty tables");
    tables = new FlowTables(plan.capacity());
    roles = new Roles<>();
    cluster.observer().tablesLost(id());
  }

  /** Removes one rule behind the agent's back, or makes it drop. */
  public void corrupt() {
    List<Flow> rules = tables.flows(FlowFilter.ALL.table(Layout.RULES));
    if (!rules.isEmpty()) {
      Flow victim = engine.dice().oneOf(rules);
      List<Flow> added =
          engine.dice().percent(50) ? List.of() : List.of(victim.withActions(List.of()));
      engine.note(this, () -> "has " + victim + " turned into " + added);
      tables.apply(
          List.of(added.isEmpty() ? FlowMod.deleteStrict(victim) : FlowMod.add(added.getFirst())));
      cluster.observer().corrupted(id(), victim, added);
    }
  }

  void apply(List<FlowMod> bundle) {
    try {
      TableChange change = tables.apply(bundle);
      cluster.observer().bundleApplied(id(), change.removed(), change.added());
    } catch (OpenFlowException refusal) {
      Check check =
          refusal.error().equals(OpenFlowError.TABLE_FULL)
              ? Check.TABLE_BOUNDS
              : Check.CORE_KEEPS_RUNNING;
      throw new Violation(check, this + " refused a bundle: " + refusal.error());
    }
  }

  Event.DiskRead readDisk() {
    return disk;
  }

  Event.Stored replaceEpoch(Epoch stray, Epoch next) {
    if (disk.epoch().equals(stray)) {
      disk = new Event.DiskRead(next, disk.generation());
    }
    return new Event.Stored();
  }

  Event.Stored store(Epoch epoch, long generation) {
    disk =
        new Event.DiskRead(
            disk.epoch().isBefore(epoch) ? epoch : disk.epoch(),
            Math.max(disk.generation(), generation));
    return new Event.Stored();
  }

  @Override
  public String toString() {
    return id().value();
  }
}
