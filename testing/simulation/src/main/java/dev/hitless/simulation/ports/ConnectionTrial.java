package dev.hitless.simulation.ports;

import dev.hitless.agent.core.Event;
import dev.hitless.openflow.frame.Arp;
import dev.hitless.openflow.frame.DhcpMessage;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.policy.Action;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Entry;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Stamp;
import dev.hitless.policy.Subnet;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.wire.agent.Report;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;

/**
 * Tenants with the same addresses each have a client and a server on one switch. Their rules and
 * addresses change in the steps of a commit, while the agent dies and the switch restarts. Exactly
 * the replies to a tenant's own requests must pass, and only its own addresses be served.
 */
public final class ConnectionTrial {
  private static final int STEPS = 50;
  private static final int SERVICE = 53;
  private static final int CLIENT_PORTS = 3;

  // These are both ports and addresses.
  private static final int CLIENT = 1;
  private static final int SERVER = 2;

  /** In every other version the server is moving to this port. */
  private static final int NEXT_PLACE = 3;

  /** The client has one of these besides, which is also its lease. */
  private static final List<Integer> LEASES = List.of(3, 4);

  private static final Subnet SUBNET =
      new Subnet(
          new Prefix(0, 24),
          Optional.empty(),
          Optional.of(new Subnet.Dhcp(List.of(), OptionalInt.empty())));

  private record Terms(int version, boolean allowsReplies, int lease) {
    boolean isMoving() {
      return version % 2 == 0;
    }
  }

  private static final class Tenant {
    final int vlan;
    final TenantNumber number;
    final List<Terms> live = new ArrayList<>(List.of(new Terms(1, false, LEASES.getFirst())));
    Terms stamped = live.getFirst();

    /** The client's ports from which the switch must remember a request. */
    final Set<Integer> requests = new HashSet<>();

    /** All numbers would take the same zone, if it were free. */
    Tenant(int vlan) {
      this.vlan = vlan;
      number = new TenantNumber(30_000 * vlan);
    }

    boolean isTracked() {
      return live.stream().anyMatch(Terms::allowsReplies);
    }
  }

  private final Engine engine;
  private final Dice dice;
  private final Bridge bridge = new Bridge();
  private final LoneAgent agent;
  private final List<Tenant> tenants = List.of(new Tenant(1), new Tenant(2));

  public ConnectionTrial(Engine engine) {
    this.engine = engine;
    dice = engine.dice();
    agent = new LoneAgent(dice, bridge, () -> {}, this::onReport);
  }

  public void play() {
    bridge.interfaces.putAll(Map.of(CLIENT, "client", SERVER, "server", NEXT_PLACE, "next"));
    bridge.bindings.putAll(bridge.interfaces);
    agent.settle();
    for (int step = 0; step < STEPS; step++) {
      Tenant tenant = dice.oneOf(tenants);
      switch (dice.between(0, 19)) {
        case 0 -> restart(true);
        case 1, 2 -> restart(false);
        case 3, 4, 5, 6, 7, 8 -> request(tenant, dice.between(1, CLIENT_PORTS));
        default -> advance(tenant);
      }
      agent.settle();
      tenants.forEach(this::checkReplies);
      LEASES.forEach(address -> checkServices(tenant, address));
    }
  }

  private void restart(boolean switchToo) {
    engine.note(this, () -> switchToo ? "the switch restarts" : "the agent ends");
    if (!switchToo || dice.percent(50)) {
      agent.kill();
    }
    if (switchToo) {
      bridge.restart();
      tenants.forEach(tenant -> tenant.requests.clear());
      agent.reconnect();
    }
  }

  /** Prepares, flips or collects. */
  private void advance(Tenant tenant) {
    if (tenant.live.size() == 1) {
      tenant.live.add(
          new Terms(tenant.stamped.version() + 1, dice.percent(60), dice.oneOf(LEASES)));
    } else if (tenant.stamped.equals(tenant.live.getFirst())) {
      tenant.stamped = tenant.live.getLast();
    } else {
      tenant.live.removeFirst();
    }
    engine.note(
        this, () -> "VLAN %d stamps %s of %s".formatted(tenant.vlan, tenant.stamped, tenant.live));
    tenant.requests.removeIf(_ -> !tenant.isTracked());
    write(tenant, false);
  }

  private void request(Tenant tenant, int port) {
    engine.note(this, () -> "VLAN %d asks from port %d".formatted(tenant.vlan, port));
    List<String> exits = exits(tenant, CLIENT, CLIENT, port, SERVICE);
    require(true, exits.contains("server"), tenant, "a request");
    require(tenant.stamped.isMoving(), exits.contains("next"), tenant, "its copy");
    if (tenant.isTracked()) {
      tenant.requests.add(port);
    }
  }

  private void checkReplies(Tenant tenant) {
    for (int port = 1; port <= CLIENT_PORTS; port++) {
      boolean due = tenant.stamped.allowsReplies() && tenant.requests.contains(port);
      require(
          due, passes(tenant, SERVER, SERVER, SERVICE, port), tenant, "a reply to port " + port);
    }
  }

  private void checkServices(Tenant tenant, int address) {
    boolean own = address == tenant.stamped.lease();
    require(own, passes(tenant, CLIENT, address, 0, SERVICE), tenant, "a packet from " + address);
    require(
        own,
        !bridge.forward(CLIENT, Arp.request(tenant.vlan, 1, address, SERVER)).isEmpty(),
        tenant,
        "ARP from " + address);

    var options = new TreeMap<>(Map.of(DhcpMessage.TYPE, new byte[] {DhcpMessage.REQUEST}));
    byte[] renewal =
        new DhcpMessage(false, 1, false, address, 0, 1, options).toFrame(tenant.vlan, 1, address);
    bridge.sentByAgent.clear();
    bridge
        .forward(CLIENT, renewal)
        .forEach(
            handed -> agent.tell(new Event.FrameArrived(new PortFrame(CLIENT, handed.frame()))));
    boolean renewed =
        bridge.sentByAgent.stream()
            .flatMap(sent -> DhcpMessage.in(sent.bytes()).stream())
            .anyMatch(answer -> answer.leased() == address);
    require(own, renewed, tenant, "the renewal of " + address);
  }

  private static void require(boolean due, boolean passed, Tenant tenant, String what) {
    Check check = due ? Check.NO_COMMITTED_FLOW_REMOVED : Check.TENANT_ISOLATION;
    check.require(
        due == passed,
        () ->
            "on VLAN %d, %s %s under %s"
                .formatted(tenant.vlan, what, passed ? "passed" : "was dropped", tenant.stamped));
  }

  private boolean passes(Tenant tenant, int port, int source, int srcPort, int dstPort) {
    return !exits(tenant, port, source, srcPort, dstPort).isEmpty();
  }

  private List<String> exits(Tenant tenant, int port, int source, int srcPort, int dstPort) {
    var packet =
        new Probe(0, 0, tenant.vlan, source, CLIENT + SERVER - port, Match.UDP, srcPort, dstPort);
    return bridge.exits(port, packet.toFrame());
  }

  private void onReport(Report report) {
    if (report.hasHello()) {
      tenants.forEach(tenant -> write(tenant, true));
    }
  }

  private void write(Tenant tenant, boolean isRepair) {
    List<LiveSlice.Row> rows =
        tenant.live.stream()
            .map(
                terms ->
                    new LiveSlice.Row(new Version(terms.version()), sliceOf(tenant.vlan, terms)))
            .toList();
    agent.write(
        tenant.number,
        new LiveSlice(rows, true, Stamp.firstOf(new Version(tenant.stamped.version()))),
        isRepair);
  }

  private static Slice sliceOf(int vlan, Terms terms) {
    var addressing =
        new Addressing(
            List.of(new Prefix(terms.lease(), 32), new Prefix(CLIENT, 32)), Optional.of(SUBNET));
    var entries = new ArrayList<Entry>();
    entries.add(new Attachment(CLIENT, vlan, Attachment.NO_MAC, addressing));
    entries.add(new Attachment(SERVER, vlan, Attachment.NO_MAC));
    entries.add(delivering(Condition.of(MatchField.IN_PORT, CLIENT), SERVER, vlan));
    if (terms.allowsReplies()) {
      entries.add(delivering(Condition.of(MatchField.REPLY, 1), CLIENT, vlan));
    }
    if (terms.isMoving()) {
      Match requests =
          Match.of(
              List.of(Condition.of(MatchField.IN_PORT, CLIENT), Condition.of(MatchField.STAGE, 0)));
      entries.add(new Attachment(NEXT_PLACE, vlan, Attachment.NO_MAC));
      entries.add(
          new Rule(
              NEXT_PLACE,
              requests,
              new Action.Output(SERVER, vlan, Action.Output.KEEP_DSCP, true)));
      entries.add(
          delivering(Condition.of(MatchField.STAGE, Action.Output.COPY_STAGE), NEXT_PLACE, vlan));
    }
    return Slice.of(entries);
  }

  private static Rule delivering(Condition condition, int port, int vlan) {
    return new Rule(
        port, Match.of(List.of(condition)), new Action.Output(port, vlan, Action.Output.KEEP_DSCP));
  }

  @Override
  public String toString() {
    return "connections";
  }
}
