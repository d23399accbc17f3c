package dev.hitless.simulation.ports;

import dev.hitless.agent.core.Effect;
import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.pipeline.Ipv6Fixtures;
import dev.hitless.agent.core.ports.BridgeInterface;
import dev.hitless.agent.core.ports.Origin;
import dev.hitless.agent.core.ports.StoredBindings;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.openflow.wire.FlowDump;
import dev.hitless.policy.ClusterId;
import dev.hitless.policy.Epoch;
import dev.hitless.softswitch.control.Roles;
import dev.hitless.softswitch.pipeline.Pipeline;
import dev.hitless.softswitch.pipeline.Verdict;
import dev.hitless.softswitch.table.FlowTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A switch with named interfaces and a database that outlasts its restarts, and an agent's disk.
 */
final class Bridge {
  static final int CAPACITY = 100;
  private static final Event.DiskRead EMPTY_DISK =
      new Event.DiskRead(Epoch.NONE, 0, ClusterId.NONE);

  /** By OpenFlow number. */
  final SortedMap<Integer, String> interfaces = new TreeMap<>();

  final SortedMap<Integer, String> bindings = new TreeMap<>();
  StoredBindings notes = StoredBindings.NONE;
  final Map<String, Integer> pins = new TreeMap<>();
  final List<PortFrame> sentByAgent = new ArrayList<>();
  Ipv6Fixtures ipv6 = Ipv6Fixtures.NONE;

  private FlowTables tables = new FlowTables(CAPACITY);
  private Roles<Object> roles = new Roles<>();
  private Event.DiskRead disk = EMPTY_DISK;

  void restart() {
    tables = new FlowTables(CAPACITY);
    roles = new Roles<>();
  }

  /** The bindings as an operator would write them. */
  Map<Integer, String> boundNames() {
    var names = new TreeMap<>(bindings);
    names.replaceAll((_, binding) -> Origin.nameIn(binding));
    return names;
  }

  void loseDisk() {
    disk = EMPTY_DISK;
  }

  void connect(Object agent) {
    roles.connect(agent);
  }

  List<Verdict.Departure> forward(int inPort, byte[] frame) {
    return process(inPort, frame).departures();
  }

  Verdict process(int inPort, byte[] frame) {
    return Pipeline.process(tables, inPort, frame);
  }

  /** The interfaces by which the frame leaves. */
  List<String> exits(int inPort, byte[] frame) {
    return forward(inPort, frame).stream()
        .map(departure -> interfaces.get(departure.port()))
        .filter(Objects::nonNull)
        .toList();
  }

  Event.Reply serve(Object agent, Effect.Request request) {
    return switch (request) {
      case Effect.Monitor _ -> new Event.Monitoring();
      case Effect.ReadFlows read -> new Event.FlowsRead(FlowDump.of(tables.flows(read.filter())));
      case Effect.RequestRole asked -> {
        roles.request(agent, asked.role(), asked.generation());
        yield new Event.RoleKnown(roles.state(agent));
      }
      case Effect.Apply apply -> {
        apply.newZones().forEach(use -> tables.connections().flush(use.zone()));
        apply.stale().forEach(stale -> tables.connections().forget(stale.zone(), stale.ranges()));
        tables.apply(apply.bundle());
        yield new Event.Applied();
      }
      case Effect.SetLimits(int capacity, _) -> new Event.LimitsSet(capacity);
      case Effect.SyncInterfaces(var before, var after, var changes) -> {
        changes.forEach(
            (each, pin) -> {
              if (each.name().equals(interfaces.get(each.number()))) {
                pins.put(each.name(), pin);
              }
            });
        notes = after.equals(before) ? notes : after;
        yield sync(before.present(), after.present());
      }
      case Effect.ReadDisk _, Effect.TakeOverDisk _ -> disk;
      case Effect.StoreGeneration(long generation) ->
          store(disk.epoch(), generation, disk.cluster());
      case Effect.StoreEpoch stored -> store(stored.epoch(), disk.generation(), disk.cluster());
      case Effect.StoreCluster(var cluster) -> store(disk.epoch(), disk.generation(), cluster);
      case Effect.HideCluster(var cluster, int _) ->
          store(disk.epoch(), disk.generation(), cluster);
      default -> throw new IllegalStateException("nothing in this trial calls for " + request);
    };
  }

  private Event.Reply store(Epoch epoch, long generation, ClusterId cluster) {
    disk = new Event.DiskRead(epoch, generation, cluster);
    return new Event.Stored();
  }

  private Event.Reply sync(Map<Integer, String> before, Map<Integer, String> after) {
    before.forEach(
        (port, name) -> {
          if (!name.equals(after.get(port))) {
            bindings.remove(port, name);
          }
        });
    after.forEach(bindings::putIfAbsent);
    List<BridgeInterface> all =
        interfaces.entrySet().stream()
            .map(each -> describe(each.getKey(), each.getValue()))
            .toList();
    return new Event.InterfacesRead(
        all,
        new StoredBindings(
            new TreeMap<>(bindings),
            notes.last(),
            notes.tenants(),
            notes.newcomers(),
            notes.tenures(),
            notes.bars()));
  }

  private BridgeInterface describe(int number, String name) {
    var origin = new Origin("bridge", name, "");
    return new BridgeInterface(
        name,
        "",
        origin,
        name,
        origin,
        number,
        0,
        pins.getOrDefault(name, 0),
        true,
        BridgeInterface.Role.ALONE);
  }
}
