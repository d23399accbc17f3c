package dev.hitless.lab.fault;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.hitless.lab.dataplane.Cables;
import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.deploy.Routes;
import dev.hitless.lab.layout.Geography;
import dev.hitless.lab.layout.Layout;
import dev.hitless.lab.layout.Layout.ControllerSite;
import dev.hitless.lab.layout.Site;
import dev.hitless.lab.process.Pid;
import dev.hitless.lab.relay.Callers;
import dev.hitless.lab.relay.Relay;
import dev.hitless.lab.relay.Wire;
import dev.hitless.lab.workload.Fault;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Puts relays on just those paths that join two sites, or that a workload's faults will cut or
 * slow. Every other connection is direct, so a run without such faults pays nothing.
 */
public final class Network implements Routes, AutoCloseable {
  /**
   * The way to the controllers for switches that the very same faults name. A connection runs over
   * the one wire, and then over its controller's.
   */
  private record Detour(
      Wire wire,
      Map<String, Wire> toController,
      List<String> addresses,
      List<String> hubAddresses) {}

  /** A hub's wires: the one that all its agents share, and one to each controller. */
  private record HubWires(
      Wire fromAgents, Map<String, Wire> toController, List<String> addresses) {}

  private record Place(int site, String hall, List<Fault> faults) {}

  private final Site site;
  private final List<Relay> relays = new ArrayList<>();
  private final Map<String, Detour> detours = new HashMap<>();
  private final Map<String, HubWires> hubWires = new HashMap<>();
  private final Map<String, Wire> controllerWires = new HashMap<>();
  private final Map<Set<String>, Wire> pairWires = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> relayPorts = new HashMap<>();
  private final Optional<Cables> cables;

  public Network(Site site, List<Fault> faults) {
    this.site = site;
    boolean needsCables =
        Dataplane.named(site.layout().dataplane()) == Dataplane.OVS
            && faults.stream().anyMatch(Network::stopsFrames);
    cables = needsCables ? Optional.of(new Cables()) : Optional.empty();
    Map<String, List<Fault>> faultsBySwitch = new HashMap<>();
    for (Fault fault : faults) {
      if (partsSwitches(fault)) {
        for (String id : ((Fault.OnSwitches) fault).switches()) {
          faultsBySwitch.computeIfAbsent(id, _ -> new ArrayList<>()).add(fault);
        }
      }
    }
    Geography geography = site.layout().geography();
    boolean relaysHubs =
        !site.layout().hubs().isEmpty()
            && (geography.sites() > 1 || faults.stream().anyMatch(Network::partsHubs));
    if (relaysHubs) {
      site.layout().hubs().forEach(this::relayFromHub);
    }
    Map<Place, Detour> shared = new HashMap<>();
    for (Layout.SwitchGroup group : site.layout().groups()) {
      for (String id : group.switches()) {
        var place =
            new Place(
                geography.siteOf(group.number() - 1),
                group.hall(),
                faultsBySwitch.getOrDefault(id, List.of()));
        if (geography.sites() > 1 || relaysHubs || !place.faults().isEmpty()) {
          detours.put(id, shared.computeIfAbsent(place, _ -> detour(place.site(), place.hall())));
        }
      }
    }
    if (geography.sites() > 1 || faults.stream().anyMatch(Network::partsControllers)) {
      site.layout().controllers().forEach(one -> controllerWires.put(one.name(), new Wire()));
      for (ControllerSite one : site.layout().controllers()) {
        relayAmongControllers(one.name(), one.ledgerPort());
        relayAmongControllers(one.name(), one.peerPort());
      }
    }
  }

  /** Relays between all controllers, and for each switch by itself. */
  static Network forAnyFault(Site site) {
    List<Fault> faults = new ArrayList<>();
    faults.add(new Fault.IsolateController(Fault.Target.ALL, Duration.ZERO));
    faults.add(new Fault.CutHubs(List.of(), Fault.Side.BOTH, Duration.ZERO));
    site.layout()
        .switchIds()
        .forEach(id -> faults.add(new Fault.CutControl(List.of(id), Duration.ZERO)));
    return new Network(site, faults);
  }

  /** Its routes, for another process. */
  RelayAddresses addresses() {
    Map<String, List<String>> bySwitch = new HashMap<>();
    detours.forEach((id, detour) -> bySwitch.put(id, detour.addresses()));
    return new RelayAddresses(
        bySwitch,
        Map.copyOf(Maps.transformValues(detours, Detour::hubAddresses)),
        Map.copyOf(Maps.transformValues(hubWires, HubWires::addresses)),
        relayPorts);
  }

  @Override
  public Optional<List<String>> detourToHubs(String switchId) {
    return Optional.ofNullable(detours.get(switchId)).map(Detour::hubAddresses);
  }

  @Override
  public Optional<List<String>> detourFromHub(String hub) {
    return Optional.ofNullable(hubWires.get(hub)).map(HubWires::addresses);
  }

  List<Wire> hubWires(String hub, Fault.Side side) {
    HubWires wires = requireNonNull(hubWires.get(hub));
    List<Wire> all = new ArrayList<>();
    all.addAll(side == Fault.Side.CONTROLLERS ? List.of() : List.of(wires.fromAgents()));
    all.addAll(side == Fault.Side.AGENTS ? List.of() : wires.toController().values());
    return all;
  }

  @Override
  public Optional<List<String>> detourFrom(String switchId) {
    return Optional.ofNullable(detours.get(switchId)).map(Detour::addresses);
  }

  @Override
  public String amongControllers(String host, int port) {
    return host + ":" + relayPorts.getOrDefault(port, port);
  }

  @Override
  public Optional<Cables> cables() {
    return cables;
  }

  public boolean carriesTraffic() {
    return cables.isPresent() || !relays.isEmpty();
  }

  @Override
  public void close() {
    cables.ifPresent(Cables::close);
    relays.forEach(Relay::close);
  }

  /** Carries the control traffic of these switches, which a fault names, and of no other. */
  List<Wire> controlWires(Collection<String> switchIds) {
    return switchIds.stream().map(id -> requireNonNull(detours.get(id)).wire()).distinct().toList();
  }

  /** Carries all that this controller exchanges with the others. */
  public Wire controllerWire(String name) {
    return requireNonNull(controllerWires.get(name));
  }

  /**
   * Carries what these switches exchange with these controllers. With hubs, so it does for all of
   * their halls.
   */
  List<Wire> controlWires(Collection<String> switchIds, List<String> controllers) {
    Map<String, String> halls = site.layout().hallBySwitch();
    return Stream.concat(
            switchIds.stream().map(id -> requireNonNull(detours.get(id)).toController()),
            switchIds.stream()
                .flatMap(id -> site.layout().hubsOf(requireNonNull(halls.get(id))).stream())
                .map(hub -> requireNonNull(hubWires.get(hub.name())).toController()))
        .flatMap(wires -> controllers.stream().map(name -> requireNonNull(wires.get(name))))
        .distinct()
        .toList();
  }

  /** Carries all that these two controllers exchange. */
  public Wire wireBetween(String one, String other) {
    return pairWires.computeIfAbsent(
        Set.of(one, other), _ -> wireTo(other, site.layout().siteOf(one)));
  }

  private Wire wireTo(String controller, int fromSite) {
    var wire = new Wire();
    wire.slow(site.layout().geography().delayBetween(fromSite, site.layout().siteOf(controller)));
    return wire;
  }

  private int siteOf(Layout.HubSite hub) {
    return site.layout().geography().siteOf(site.layout().hubs().indexOf(hub));
  }

  private void relayFromHub(Layout.HubSite hub) {
    Map<String, Wire> toController = new HashMap<>();
    List<String> addresses = relayToControllers(siteOf(hub), new Wire(), toController);
    hubWires.put(hub.name(), new HubWires(new Wire(), toController, addresses));
  }

  private Detour detour(int fromSite, String hall) {
    var wire = new Wire();
    Map<String, Wire> toController = new HashMap<>();
    List<String> hubAddresses = new ArrayList<>();
    for (Layout.HubSite hub : site.layout().hubsOf(hall)) {
      var distance = new Wire();
      distance.slow(site.layout().geography().delayBetween(fromSite, siteOf(hub)));
      Wire last =
          Optional.ofNullable(hubWires.get(hub.name()))
              .map(HubWires::fromAgents)
              .orElseGet(Wire::new);
      var relay = new Relay(local(hub.port()), (_, _) -> List.of(wire, distance, last));
      relays.add(relay);
      hubAddresses.add(Layout.LOOPBACK + ":" + relay.port());
    }
    return new Detour(
        wire, toController, relayToControllers(fromSite, wire, toController), hubAddresses);
  }

  /** Notes the last wire to each controller in the map, and returns the relays' addresses. */
  private List<String> relayToControllers(int fromSite, Wire wire, Map<String, Wire> toController) {
    List<String> addresses = new ArrayList<>();
    for (ControllerSite one : site.layout().controllers()) {
      var last = wireTo(one.name(), fromSite);
      toController.put(one.name(), last);
      var relay = new Relay(local(one.agentPort()), (_, _) -> List.of(wire, last));
      relays.add(relay);
      addresses.add(Layout.LOOPBACK + ":" + relay.port());
    }
    return addresses;
  }

  private void relayAmongControllers(String callee, int port) {
    var wiring =
        new Relay.Wiring() {
          @Override
          public List<Wire> between(int callerPort, int relayPort) {
            return wiresInto(callee, callerPort, relayPort);
          }

          @Override
          public boolean isWhole() {
            return amongAllControllers().stream().noneMatch(Wire::isCut);
          }
        };
    var relay = new Relay(local(port), wiring);
    relays.add(relay);
    relayPorts.put(port, relay.port());
  }

  private List<Wire> wiresInto(String callee, int fromPort, int toPort) {
    Map<String, Pid> candidates = new HashMap<>();
    for (String name : controllerWires.keySet()) {
      site.supervisor().find(name).ifPresent(pid -> candidates.put(name, pid));
    }
    // A caller that can't be found has hung up already.
    String caller = Callers.among(candidates, fromPort, toPort).orElse(null);
    if (callee.equals(caller)) {
      return List.of();
    }
    return caller == null
        ? amongAllControllers()
        : List.of(controllerWire(caller), controllerWire(callee), wireBetween(caller, callee));
  }

  private List<Wire> amongAllControllers() {
    return Stream.concat(controllerWires.values().stream(), pairWires.values().stream()).toList();
  }

  static boolean needsRelays(Fault fault) {
    return partsSwitches(fault) || partsControllers(fault) || partsHubs(fault);
  }

  private static boolean partsHubs(Fault fault) {
    return fault instanceof Fault.CutHubs || fault instanceof Fault.CutFromSwitches;
  }

  private static boolean partsSwitches(Fault fault) {
    return fault instanceof Fault.CutControl
        || fault instanceof Fault.SlowControl
        || fault instanceof Fault.CutFromSwitches;
  }

  private static boolean partsControllers(Fault fault) {
    return fault instanceof Fault.IsolateController || fault instanceof Fault.CutBetween;
  }

  private static boolean stopsFrames(Fault fault) {
    return fault instanceof Fault.CutLink
        || fault instanceof Fault.Freeze
        || fault instanceof Fault.RebootSwitches;
  }

  private static InetSocketAddress local(int port) {
    return new InetSocketAddress(Layout.LOOPBACK, port);
  }
}
