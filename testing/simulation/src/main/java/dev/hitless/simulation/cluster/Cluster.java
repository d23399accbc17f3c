package dev.hitless.simulation.cluster;

import dev.hitless.ledger.state.ControllerId;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.scenario.Scenario;
import dev.hitless.wire.agent.Order;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Every controller and switch of a run, and the log and the network between them. */
public final class Cluster {
  /** Of all switches, in a run that has hubs. */
  public static final String HALL = "hall";

  private final List<ControllerNode> controllers = new ArrayList<>();
  private final List<ControllerNode> members = new ArrayList<>();
  private final List<SwitchNode> sites = new ArrayList<>();
  private final List<HubNode> hubs = new ArrayList<>();
  private final List<Order> carriedOrders = new ArrayList<>();
  private final Tripwire tripwire = new Tripwire();
  private final Costs costs = new Costs();
  private final Set<Port> unplugged = new HashSet<>();
  private final Engine engine;
  private final Scenario scenario;
  private final Observer observer;
  private final Network network;
  private final StandInLog log;
  private SwitchNode troubled;
  private @Nullable ControllerNode badClock;
  private boolean stormy;

  public Cluster(Engine engine, Scenario scenario, Observer observer) {
    this.engine = engine;
    this.scenario = scenario;
    this.observer = observer;
    network = new Network(engine);
    for (int number = 1; number <= scenario.controllers(); number++) {
      controllers.add(new ControllerNode(this, new ControllerId("c" + number)));
    }
    members.addAll(controllers);
    scenario.cabling().switches().forEach(plan -> sites.add(new SwitchNode(this, plan)));
    troubled = sites.getFirst();
    log = new StandInLog(this, engine.networkDice().oneOf(controllers));
  }

  public void start() {
    controllers.forEach(ControllerNode::start);
    sites.forEach(SwitchNode::start);
  }

  /** Before the start, and before the administrator is made. */
  public void addHubs() {
    hubs.addAll(List.of(new HubNode(this, "hub-a"), new HubNode(this, "hub-b")));
    hubs.forEach(HubNode::start);
  }

  public List<HubNode> hubs() {
    return hubs;
  }

  /** As their controllers sent them, so that the judges don't take a hub's word for that. */
  List<Order> carriedOrders() {
    return carriedOrders;
  }

  boolean hasCarrier(Port end) {
    return !unplugged.contains(end);
  }

  void setCarrier(Port end, boolean hasCarrier) {
    if (hasCarrier ? unplugged.remove(end) : unplugged.add(end)) {
      observer.carrierChanged(end, hasCarrier);
    }
  }

  public Engine engine() {
    return engine;
  }

  public Scenario scenario() {
    return scenario;
  }

  public Network network() {
    return network;
  }

  public StandInLog log() {
    return log;
  }

  public Costs costs() {
    return costs;
  }

  public Tripwire tripwire() {
    return tripwire;
  }

  Observer observer() {
    return observer;
  }

  public List<ControllerNode> controllers() {
    return controllers;
  }

  /** The controllers that the log is replicated to, which faults may change. */
  public List<ControllerNode> members() {
    return members;
  }

  public List<ControllerProcess> runningControllers() {
    return controllers.stream().flatMap(node -> node.process().stream()).toList();
  }

  public ControllerNode controller(ControllerId id) {
    return controllers.stream().filter(node -> node.id().equals(id)).findFirst().orElseThrow();
  }

  public List<SwitchNode> sites() {
    return sites;
  }

  public SwitchNode site(SwitchId id) {
    return sites.stream()
        .filter(switchNode -> switchNode.id().equals(id))
        .findFirst()
        .orElseThrow();
  }

  /** Often the switch that a fault struck last, since trouble and remedies gather in one place. */
  public SwitchNode anyTroubledSwitch() {
    return engine.networkDice().percent(60) ? troubled : engine.networkDice().oneOf(sites);
  }

  public void markTroubled(SwitchNode switchNode) {
    troubled = switchNode;
  }

  /** Only one machine of a run has a clock that goes far wrong: the first to be asked for. */
  public ControllerNode withBadClock(ControllerNode candidate) {
    if (badClock == null) {
      badClock = candidate;
    }
    return badClock;
  }

  public boolean isStormy() {
    return stormy;
  }

  public void setStormy(boolean on) {
    stormy = on;
    network.setWeather(on ? scenario.weather() : Scenario.Weather.FAIR);
  }
}
