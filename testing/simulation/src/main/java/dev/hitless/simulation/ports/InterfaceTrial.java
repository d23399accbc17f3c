package dev.hitless.simulation.ports;

import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.ports.StoredBindings;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Entry;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Match;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Stamp;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.wire.agent.BridgeFlaw;
import dev.hitless.wire.agent.Report;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Interfaces come and go under any number, while the agent dies, loses its disk, or sees its switch
 * restart. No packet may ever use an interface that its port was not meant for, unless that was
 * given a number in service that its holder had left, and the agent is yet to react. At rest every
 * packet must arrive.
 */
public final class InterfaceTrial {
  private static final int STEPS = 40;
  private static final int NUMBERS = 5;
  private static final int VLAN = 20;

  private static final List<String> NAMES = List.of("a", "b", "c", "d", "e");

  private final Engine engine;
  private final Dice dice;
  private final Bridge bridge = new Bridge();

  /** By port, the interface that its attachment is meant for. */
  private final SortedMap<Integer, String> meant = new TreeMap<>();

  /** By port, the interface that served it under another number when its attachment went. */
  private final Map<Integer, String> hadMoved = new TreeMap<>();

  /** Those of them whose interface another port has had so briefly that the agent may not know. */
  private final Set<Integer> mayBeForgotten = new HashSet<>();

  /** The numbers that the tables may still serve as they did. */
  private final Set<Integer> inService = new HashSet<>();

  private final LoneAgent agent;
  private boolean excused;
  private int version = 1;
  private boolean unsafe;

  public InterfaceTrial(Engine engine) {
    this.engine = engine;
    dice = engine.dice();
    agent = new LoneAgent(dice, bridge, () -> checkPackets(false), this::onReport);
  }

  public void play() {
    for (int number = 1; number < NUMBERS; number++) {
      bridge.interfaces.put(number, NAMES.get(number));
    }
    for (int step = 0; step < STEPS; step++) {
      switch (dice.between(0, 10)) {
        case 0, 1, 2, 3 -> replug(dice.between(1, NUMBERS), dice.oneOf(NAMES));
        case 4 -> killAgent();
        case 5 -> restartSwitch();
        case 6, 7 -> attachOrDetach(dice.between(1, NUMBERS));
        case 8 -> giveAway(dice.between(1, NUMBERS), dice.oneOf(NAMES));
        case 9 -> mirrorForAWhile();
        default -> settle();
      }
      run((int) dice.spread(1, 100));
    }
    settle();
    askForEveryNumber();
  }

  private void askForEveryNumber() {
    killAgent();
    engine.note(this, () -> "strangers ask for every number that has a holder");
    bridge.interfaces.replaceAll(
        (number, name) -> number.equals(bridge.pins.get(name)) ? name : "stranger-" + number);
    checkPackets(true);
  }

  private void replug(int number, String name) {
    engine.note(this, () -> "number %d is emptied, or given to %s".formatted(number, name));
    if (bridge.interfaces.remove(number) == null) {
      bridge.interfaces.values().remove(name);
      bridge.interfaces.put(number, name);
      excused |= inService.contains(number);
      noteService();
    }
    agent.tellOfInterfaces();
  }

  private void killAgent() {
    engine.note(this, () -> "the agent ends");
    agent.kill();
  }

  private void restartSwitch() {
    engine.note(this, () -> "the switch restarts, and numbers its interfaces afresh");
    bridge.restart();
    if (dice.percent(20)) {
      engine.note(this, () -> "it has lost its database too");
      bridge.bindings.clear();
      bridge.notes = StoredBindings.NONE;
      hadMoved.clear();
      meant.replaceAll((_, _) -> "");
    }
    List<String> names = dice.shuffled(NAMES);
    bridge.interfaces.clear();
    for (int number = 1; number < NUMBERS; number++) {
      bridge.interfaces.put(number, names.get(number));
    }
    excused = false;
    inService.clear();
    noteService();
    agent.reconnect();
  }

  private void attachOrDetach(int port) {
    settle();
    String holder = bridge.interfaces.get(port);
    String former = meant.remove(port);
    boolean mayBindHolder = mayBeForgotten.remove(port) && holder != null && isFree(holder);
    if (former == null) {
      String last = hadMoved.remove(port);
      boolean inDoubt = last != null && isFree(last);
      meant.put(port, holder != null && isFree(holder) && !inDoubt ? holder : "");
    } else if (bridge.interfaces.containsValue(former) && !former.equals(holder)) {
      hadMoved.put(port, former);
    }
    engine.note(this, () -> "a commit leaves the ports as " + meant);
    version++;
    excused = true;
    write(false);
    agent.settle();
    if (mayBindHolder
        && former == null
        && holder != null
        && holder.equals(bridge.boundNames().get(port))) {
      meant.put(port, holder);
    }
    settle();
    Check.SETTLES.require(
        bridge.boundNames().equals(meant), () -> bridge.bindings + " is stored for " + meant);
  }

  private boolean isFree(String name) {
    return bridge.interfaces.containsValue(name) && !meant.containsValue(name);
  }

  private void giveAway(int port, String name) {
    if (meant.containsKey(port) && !meant.containsValue(name)) {
      hadMoved.forEach(
          (left, last) -> {
            if (last.equals(meant.get(port))) {
              mayBeForgotten.add(left);
            }
          });
      engine.note(this, () -> "an operator gives port %d to %s".formatted(port, name));
      meant.put(port, name);
      bridge.bindings.put(port, name);
      excused = true;
      noteService();
      agent.tellOfInterfaces();
    }
  }

  private void mirrorForAWhile() {
    settle();
    engine.note(this, () -> "a mirror floods past the tables, and is then removed");
    unsafe = true;
    agent.tell(new Event.BridgeJudged(List.of(BridgeFlaw.FLOODING_MIRROR)));
    write(true);
    settle();
    unsafe = false;
    agent.tell(new Event.BridgeJudged(List.of()));
    settle();
    Check.SETTLES.require(agent.hasAnsweredAll(), () -> "a write is still held back");
  }

  private void noteService() {
    bridge.interfaces.forEach(
        (number, name) -> {
          if (meant.containsValue(name)) {
            inService.add(number);
          }
        });
  }

  private void settle() {
    agent.settle();
    // An interface that another port has been bound to is no longer meant by its former one.
    hadMoved
        .values()
        .removeIf(name -> meant.containsValue(name) && bridge.interfaces.containsValue(name));
    // Of one that is missing, the agent may have seen only the name, which could be another's.
    hadMoved.forEach(
        (port, name) -> {
          if (meant.containsValue(name)) {
            mayBeForgotten.add(port);
          }
        });
    excused = false;
    inService.clear();
    noteService();
    checkPackets(true);
  }

  private void run(int replies) {
    agent.run(replies);
    checkPackets(false);
  }

  private void checkPackets(boolean atRest) {
    if (excused) {
      return;
    }
    bridge.interfaces.forEach(
        (number, entry) ->
            meant.forEach(
                (port, exit) -> {
                  boolean passes =
                      meant.containsValue(entry) && bridge.interfaces.containsValue(exit);
                  List<String> right = passes ? List.of(exit) : List.of();
                  byte[] frame = new Probe(0, 0, VLAN, 99, port, Match.UDP, 1, 2).toFrame();
                  List<String> exits = bridge.exits(number, frame);
                  Check check =
                      exits.isEmpty() ? Check.NO_COMMITTED_FLOW_REMOVED : Check.TENANT_ISOLATION;
                  check.require(
                      exits.equals(right) || (exits.isEmpty() && !atRest),
                      () ->
                          "a packet from %s for %s left by %s, with the ports %s and the numbers %s"
                              .formatted(entry, exit, exits, meant, bridge.interfaces));
                }));
  }

  private void onReport(Report report) {
    Check.FOREIGN_WRITE_MENDED.require(
        !unsafe || !report.hasWritten(), () -> "a write was confirmed on an unsafe bridge");
    if (report.hasHello()) {
      write(true);
    }
  }

  /** The host at each port has its number for an address. */
  private void write(boolean isRepair) {
    var entries = new ArrayList<Entry>();
    for (int port : meant.keySet()) {
      int any = Match.ANY;
      var match = new Match(any, Prefix.ANY, new Prefix(port, 32), any, any, any, any);
      entries.add(new Attachment(port, VLAN, Attachment.NO_MAC));
      entries.add(new Rule(1, match, new Action.Output(port, VLAN, Action.Output.KEEP_DSCP)));
    }
    var row = new LiveSlice.Row(new Version(version), Slice.of(entries));
    LiveSlice slice =
        entries.isEmpty()
            ? LiveSlice.ABSENT
            : new LiveSlice(List.of(row), true, Stamp.firstOf(row.version()));
    agent.write(new TenantNumber(7), slice, isRepair);
  }

  @Override
  public String toString() {
    return "interfaces";
  }
}
