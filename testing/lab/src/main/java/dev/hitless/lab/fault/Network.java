package dev.hitless.lab.fault;

import static java.util.Objects.requireNonNull;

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
  private record Detour(Wire wire, Map<String, Wire> toController, List<String> addresses) {}

  private record Place(int site, List<Fault> faults) {}

  private final Site site;
  private final List<Relay> relays = new ArrayList<>();
  private final Map<String, Detour> detours = new HashMap<>();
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
    Map<Place, Detour> shared = new HashMap<>();
    for (Layout.SwitchGroup group : site.layout().groups()) {
      for (String id : group.switches()) {
        var place =
            new Place(
                geography.siteOf(group.number() - 1), faultsBySwitch.getOrDefault(id, List.of()));
        if (geography.sites() > 1 || !place.faults().isEmpty()) {
          detours.put(id, shared.computeIfAbsent(place, _ -> detour(place.site())));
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
    site.layout()
        .switchIds()
        .forEach(id -> faults.add(new Fault.CutControl(List.of(id), Duration.ZERO)));
    return new Network(site, faults);
  }

  /** Its routes, for another process. */
  RelayAddresses addresses() {
    Map<String, List<String>> bySwitch = new HashMap<>();
    detours.forEach((id, detour) -> bySwitch.put(id, detour.addresses()));
    return new RelayAddresses(bySwitch, relayPorts);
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

  /** Carries what these switches exchange with these controllers, and nothing else. */
  List<Wire> controlWires(Collection<String> switchIds, List<String> controllers) {
    return switchIds.stream()
        .map(id -> requireNonNull(detours.get(id)).toController())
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

  private Detour detour(int fromSite) {
    var wire = new Wire();
    Map<String, Wire> toController = new HashMap<>();
    List<String> addresses = new ArrayList<>();
    for (ControllerSite one : site.layout().controllers()) {
      var last = wireTo(one.name(), fromSite);
      toController.put(one.name(), last);
      var relay = new Relay(local(one.agentPort()), (_, _) -> List.of(wire, last));
      relays.add(relay);
      addresses.add(Layout.LOOPBACK + ":" + relay.port());
    }
    return new Detour(wire, toController, addresses);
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
    return partsSwitches(fault) || partsControllers(fault);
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
