package dev.hitless.simulation.ports;

import dev.hitless.agent.core.Event;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.frame.Arp;
import dev.hitless.openflow.frame.Headers;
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
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.softswitch.pipeline.Verdict;
import dev.hitless.wire.agent.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Silent hosts share an attachment that names no Ethernet address, and a router has another. They
 * are replaced, while the agent dies and the switch restarts. TCP must find each of them by its
 * second try, and what was found must outlast an agent.
 */
public final class MacTrial {
  private static final int STEPS = 12;
  private static final int VLAN = 5;
  private static final TenantNumber TENANT = new TenantNumber(9);

  // Ports. The client's is also its address.
  private static final int CLIENT = 1;
  private static final int HOSTS = 2;
  private static final int ROUTER = 3;

  private static final int FAR_AWAY = 1 << 24;
  private static final List<Integer> TARGETS = List.of(17, 18, 19, FAR_AWAY);

  private final Engine engine;
  private final Dice dice;
  private final Bridge bridge = new Bridge();
  private final LoneAgent agent;
  private final Map<Integer, Long> macs = new TreeMap<>();
  private final Set<Integer> found = new TreeSet<>();
  private long lastMac;

  public MacTrial(Engine engine) {
    this.engine = engine;
    dice = engine.dice();
    agent = new LoneAgent(dice, bridge, () -> {}, this::onReport);
  }

  public void play() {
    bridge.interfaces.putAll(Map.of(CLIENT, "client", HOSTS, "hosts", ROUTER, "router"));
    bridge.bindings.putAll(bridge.interfaces);
    TARGETS.forEach(this::replace);
    agent.settle();
    for (int step = 0; step < STEPS; step++) {
      switch (dice.between(0, 7)) {
        case 0 -> restartAll();
        case 1, 2 -> agent.kill();
        case 3 -> replace(dice.oneOf(TARGETS));
        default -> connect(dice.oneOf(TARGETS));
      }
      agent.settle();
      agent.tell(new Event.Checked(true));
      agent.settle();
      found.forEach(this::requireReached);
    }
  }

  private void restartAll() {
    engine.note(this, () -> "the switch and its agent restart");
    agent.kill();
    bridge.restart();
    found.clear();
  }

  private void replace(int target) {
    engine.note(this, () -> target + " gets another mac");
    macs.put(target, ++lastMac);
    found.remove(target);
  }

  private void connect(int target) {
    engine.note(this, () -> "a connection with " + target + " is opened");
    if (target == FAR_AWAY) {
      byte[] opening = segment(FAR_AWAY + 1, CLIENT, true);
      Headers.write(opening, 6, 6, macs.getOrDefault(target, 0L));
      send(ROUTER, opening);
    } else {
      bridge.sentByAgent.clear();
      send(CLIENT, segment(CLIENT, target, true));
      for (PortFrame question : List.copyOf(bridge.sentByAgent)) {
        int asked = (int) Headers.of(question.bytes()).get(Field.ARP_TPA);
        Arp.reply(question.bytes(), macs.getOrDefault(asked, 0L));
        send(question.port(), question.bytes());
      }
    }
    found.add(target);
  }

  private void requireReached(int target) {
    List<Long> reached =
        bridge.forward(CLIENT, segment(CLIENT, target, false)).stream()
            .map(left -> Headers.of(left.frame()).get(Field.ETH_DST))
            .toList();
    Check.NO_COMMITTED_FLOW_REMOVED.require(
        reached.equals(List.of(macs.getOrDefault(target, 0L))),
        () -> "TCP for %d went to %s, where the macs are %s".formatted(target, reached, macs));
  }

  private void send(int port, byte[] frame) {
    Verdict verdict = bridge.process(port, frame);
    verdict.copiesForMaster().forEach(copy -> agent.tell(new Event.FrameArrived(copy)));
    verdict.departures().stream()
        .filter(left -> left.port() == FlowAction.Output.CONTROLLER)
        .forEach(left -> agent.tell(new Event.FrameArrived(new PortFrame(port, left.frame()))));
  }

  private static byte[] segment(int from, int to, boolean syn) {
    return new Probe(0, 0, VLAN, from, to, Match.TCP, 1, 2, syn).toFrame();
  }

  private void onReport(Report report) {
    if (report.hasHello()) {
      var entries = new ArrayList<Entry>();
      add(CLIENT, new Prefix(CLIENT, 32), entries);
      add(HOSTS, new Prefix(16, 28), entries);
      add(ROUTER, Prefix.ANY, entries);
      var version = new Version(1);
      var row = new LiveSlice.Row(version, Slice.of(entries));
      agent.write(TENANT, new LiveSlice(List.of(row), true, Stamp.firstOf(version)), true);
    }
  }

  private static void add(int port, Prefix addresses, List<Entry> entries) {
    var addressing = new Addressing(List.of(addresses), List.of(), List.of(), true);
    entries.add(new Attachment(port, VLAN, Attachment.NO_MAC, addressing));
    entries.add(
        new Rule(
            1 + addresses.length(),
            Match.of(List.of(Condition.of(MatchField.IP_DST, addresses))),
            new Action.Output(port, VLAN, Action.Output.KEEP_DSCP)));
  }

  @Override
  public String toString() {
    return "macs";
  }
}
