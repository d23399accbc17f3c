package dev.hitless.agent.core;

import dev.hitless.agent.Examples;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.core.tables.TableCopy;
import dev.hitless.agent.core.tables.TablePartition;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.FlowUpdate;
import dev.hitless.openflow.flow.OpenFlowException;
import dev.hitless.openflow.flow.Role;
import dev.hitless.openflow.wire.FlowDump;
import dev.hitless.policy.ClusterId;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.SwitchId;
import dev.hitless.softswitch.control.Roles;
import dev.hitless.softswitch.table.FlowTables;
import dev.hitless.wire.agent.Admit;
import dev.hitless.wire.agent.Claim;
import dev.hitless.wire.agent.Echo;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One switch and one disk, and agents on them whose requests a test carries out one by one. */
final class Rig {
  static final int CAPACITY = 100;
  static final ClusterId CLUSTER = new ClusterId(7);

  final FlowTables tables = new FlowTables(CAPACITY);
  int askedCapacity;
  final List<Running> monitoring = new ArrayList<>();
  private final Set<Long> claimed = new HashSet<>();
  private final List<Life> claimants = new ArrayList<>();
  DatapathId datapath = new DatapathId(1);

  LongSupplier drawing = new AtomicLong()::incrementAndGet;

  /** Whether the controller admits every claim. */
  boolean admits = true;

  Roles<Running> roles = new Roles<>();
  long storedEpoch;
  private long storedEpochSeal;
  long storedGeneration;
  ClusterId storedCluster = ClusterId.NONE;
  int bundles;
  int flowMods;
  int flowsRead;
  boolean cachesFlows;
  private boolean needsGuards;

  /** What a new agent gets if it asks for the tables. Without it, none asks. */
  @Nullable Supplier<Optional<TableCopy>> predecessor;

  /** Its agents take it for an Open vSwitch. */
  static Rig needingGuards() {
    var rig = new Rig();
    rig.needsGuards = true;
    return rig;
  }

  /** An agent that has taken over, said hello on stream 1, and been surveyed under epoch 1. */
  Running serving() {
    Running agent = starting();
    agent.ask(Examples.survey(Math.max(1, storedEpoch), CAPACITY));
    return agent;
  }

  Running starting() {
    return new Running(new Agent(new SwitchId("leaf-1")));
  }

  /** Unlike a write straight to {@link #tables}, this one is told by the flow monitor. */
  void writeAsAStranger(List<FlowMod> mods) {
    write(null, mods);
  }

  private void write(@Nullable Running author, List<FlowMod> mods) {
    List<FlowUpdate> updates =
        tables.apply(mods).steps().stream()
            .<FlowUpdate>map(step -> FlowUpdate.Changed.of(step.entry()))
            .toList();
    monitoring.stream()
        .filter(agent -> agent != author)
        .forEach(agent -> agent.tell(new Event.TablesChanged(updates)));
  }

  /** The tables go, and the connections with them. */
  void reboot() {
    tables.apply(List.of(FlowMod.delete(FlowFilter.ALL)));
    roles = new Roles<>();
    monitoring.clear();
  }

  /** Returns what puts the disk back as it was. */
  Runnable emptyDisk() {
    var generations = Set.copyOf(claimed);
    var lives = List.copyOf(claimants);
    var was = new Event.DiskRead(new Epoch(storedEpoch), storedGeneration, storedCluster);
    setDisk(Set.of(), List.of(), new Event.DiskRead(Epoch.NONE, 0, ClusterId.NONE));
    return () -> setDisk(generations, lives, was);
  }

  private void setDisk(Set<Long> generations, List<Life> lives, Event.DiskRead disk) {
    claimed.clear();
    claimed.addAll(generations);
    claimants.clear();
    claimants.addAll(lives);
    storedEpoch = disk.epoch().value();
    storedGeneration = disk.generation();
    storedCluster = disk.cluster();
  }

  List<Flow> flowsIn(int table) {
    return tables.flows(FlowFilter.ALL.table(table));
  }

  Set<Flow> flows() {
    return Set.copyOf(tables.flows(FlowFilter.ALL));
  }

  /** One agent, across its connections. */
  private static final class Life {
    boolean hasClaimed;
    boolean ousted;
    boolean ended;
  }

  final class Running {
    private final Life life;
    final Agent agent;
    final List<Effect> seen = new ArrayList<>();
    final List<Report> reports = new ArrayList<>();
    Effect.@Nullable Request pending;
    private long ids;

    Running(Agent agent) {
      this(agent, new Life());
    }

    private Running(Agent agent, Life life) {
      this.life = life;
      this.agent = agent;
      roles.connect(this);
      if (needsGuards) {
        tell(new Event.NeedsGuards());
      }
      if (cachesFlows) {
        tell(new Event.CachesFlows());
      }
      if (predecessor != null) {
        tell(new Event.HasPredecessor());
      }
      take(agent.start(datapath, drawing.getAsLong()));
      tell(new Event.StreamOpened(1, "c1"));
    }

    Running reconnected() {
      return new Running(agent.afterReconnect(), life);
    }

    void die() {
      life.ended = true;
    }

    void tell(Event event) {
      take(agent.on(event));
    }

    /** Delivers the order, and carries out no request. */
    long send(long stream, Order.Builder order) {
      tell(new Event.Received(stream, List.of(order.setId(++ids).build())));
      return ids;
    }

    Report ask(Order.Builder order) {
      long id = send(1, order);
      settle();
      return answer(id);
    }

    /** Leaves a request under way, so that what comes next waits together. */
    void keepBusy() {
      send(1, Order.newBuilder().setEcho(Echo.getDefaultInstance()));
    }

    Report answer(long id) {
      return answerTo(id).orElseThrow();
    }

    Optional<Report> answerTo(long id) {
      return reports.stream().filter(report -> report.getId() == id).findFirst();
    }

    List<Long> digests() {
      return ask(Examples.survey(storedEpoch, CAPACITY)).getSurveyed().getDigestsList();
    }

    /** For as long as a switch that was off waits for the guards. */
    void missControllers() {
      tell(new Event.StreamEnded(1));
      tell(new Event.Checked(true));
      tell(new Event.Checked(true));
    }

    void rereadAll() {
      for (int part = 0; part < TablePartition.COUNT; part++) {
        tell(new Event.RereadDue());
        settle();
      }
    }

    void settle() {
      runUntil(_ -> false);
    }

    /** Stops before the first such request. */
    void runUntil(Predicate<Effect.Request> wanted) {
      for (int steps = 0; pending != null && !wanted.test(pending); steps++) {
        if (steps > 10_000) {
          throw new AssertionError("the agent never comes to rest: " + pending);
        }
        step();
      }
    }

    void step() {
      Effect.Request request = Objects.requireNonNull(pending);
      pending = null;
      Event.Reply reply;
      try {
        reply = carryOut(request);
      } catch (OpenFlowException refusal) {
        reply = new Event.Refused(refusal.error());
      }
      tell(reply);
    }

    private void take(List<Effect> effects) {
      for (Effect effect : effects) {
        seen.add(effect);
        if (effect instanceof Effect.Request request) {
          pending = request;
        } else if (effect instanceof Effect.Send send) {
          reports.addAll(send.reports());
        }
      }
      if (admits && !reports.isEmpty() && reports.getLast().hasClaim()) {
        admit(reports.removeLast().getClaim());
      }
    }

    void admit(Claim claim) {
      var admit = Admit.newBuilder().setClusterId(CLUSTER.value()).setInstance(claim.getInstance());
      tell(new Event.Received(1, List.of(Order.newBuilder().setAdmit(admit).build())));
    }

    private Event.Reply carryOut(Effect.Request request) {
      return switch (request) {
        case Effect.Monitor _ -> {
          monitoring.add(this);
          yield new Event.Monitoring();
        }
        case Effect.ReadFlows(FlowFilter filter) -> {
          List<Flow> flows = tables.flows(filter);
          flowsRead += flows.size();
          yield new Event.FlowsRead(FlowDump.of(flows));
        }
        case Effect.RequestRole(Role role, long generation) -> {
          roles.request(this, role, generation);
          yield new Event.RoleKnown(roles.state(this));
        }
        case Effect.Apply apply -> {
          if (roles.state(this).role() == Role.EQUAL) {
            throw new AssertionError("a write before the takeover");
          }
          roles.checkMayWrite(this);
          write(this, apply.bundle());
          bundles++;
          flowMods += apply.bundle().size();
          yield new Event.Applied();
        }
        case Effect.AskPredecessor _ ->
            new Event.TablesCopied(Objects.requireNonNull(predecessor).get());
        case Effect.OpenPorts _ -> new Event.Applied();
        case Effect.SyncInterfaces _ -> throw new AssertionError("it names no interfaces");
        case Effect.SetLimits(int capacity, _) -> {
          askedCapacity = capacity;
          yield new Event.LimitsSet(tables.limit(PipelineLayout.RULES));
        }
        case Effect.ReadDisk _ ->
            new Event.DiskRead(
                new Epoch(storedEpoch),
                storedEpochSeal,
                storedGeneration,
                storedCluster,
                life.hasClaimed
                    ? Successor.of(life, claimants, each -> !each.ended)
                    : Successor.NONE,
                life.ousted);
        case Effect.TakeOverDisk _ -> {
          claimants.forEach(each -> each.ousted |= each != life);
          yield carryOut(new Effect.ReadDisk());
        }
        case Effect.StoreCluster(ClusterId cluster) -> {
          storedCluster = cluster;
          yield new Event.Stored();
        }
        case Effect.HideCluster(ClusterId cluster, int _) ->
            carryOut(new Effect.StoreCluster(cluster));
        case Effect.StoreGeneration(long generation) -> {
          life.hasClaimed = true;
          if (generation > storedGeneration) {
            claimants.add(life);
          }
          storedGeneration = Math.max(storedGeneration, generation);
          yield claimed.add(generation) ? new Event.Stored() : new Event.Taken();
        }
        case Effect.ReplaceEpoch(Epoch stray, Epoch next) -> {
          storedEpoch = storedEpoch == stray.value() ? next.value() : storedEpoch;
          yield new Event.Stored();
        }
        case Effect.StoreEpoch(Epoch epoch, long seal) -> {
          storedEpochSeal = storedEpoch < epoch.value() ? seal : storedEpochSeal;
          storedEpoch = Math.max(storedEpoch, epoch.value());
          yield new Event.Stored();
        }
      };
    }
  }
}
