package dev.hitless.simulation.gate;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;
import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.ledger.gate.Promises;
import dev.hitless.ledger.gate.Voters;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.Trouble;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Members crash, are cut off, and come back with old or empty disks, never a majority of them at
 * once. No committed entry may be lost, and in the end every gate must open.
 */
public final class GateTrial {
  private static final long STORM_MICROS = 10 * SECOND;
  private static final int SIDE_CHANGES = 3;

  private final Map<String, Voter> running = new TreeMap<>();
  private final Map<String, RaftDisk> backups = new HashMap<>();
  private final Map<List<String>, Trouble> cuts = new HashMap<>();
  private final Set<String> forgetful = new HashSet<>();
  private final Map<String, Promises> memories = new HashMap<>();
  private final Engine engine;
  private final Dice dice;
  private final List<String> names;
  private final Voters voters;
  private final int latePercent;
  private List<RaftDisk.Entry> committed = List.of();
  private int lastId;
  private boolean stormy = true;
  private boolean machinesStayUp;

  public GateTrial(Engine engine) {
    this.engine = engine;
    dice = engine.dice();
    names = List.of("m1", "m2", "m3", "m4", "m5").subList(0, dice.oneOf(3, 3, 4, 5, 5));
    voters = Voters.of(names.toArray(String[]::new));
    latePercent = dice.oneOf(0, 10, 40);
  }

  public void play() {
    engine.note("scenario", () -> "the start gate, with " + names);
    names.forEach(name -> start(name, RaftDisk.EMPTY));
    long gapMicros = dice.spread(50 * MILLISECOND, SECOND);
    engine.repeat(() -> dice.between(0, (int) gapMicros), () -> stormy, this::strike);
    engine.repeat(() -> 200 * MILLISECOND, () -> stormy, this::write);
    engine.runFor(STORM_MICROS);
    settle();
  }

  /** A storm seldom leaves a member open beside one that is behind. */
  public void playChangesOfSides() {
    engine.note("scenario", () -> "changes of sides, with " + names);
    names.forEach(name -> start(name, RaftDisk.EMPTY));
    engine.repeat(() -> 200 * MILLISECOND, () -> stormy, this::write);
    for (int round = 0; round < SIDE_CHANGES; round++) {
      String name = dice.oneOf(names);
      engine.runUntil(this::allAreOpen, STORM_MICROS);
      if (dice.percent(50)) {
        restart(name);
        engine.runFor(dice.oneOf(5, 3_000) * MILLISECOND);
      }
      changeSides(name);
      restart(name);
      engine.runFor(3 * SECOND);
      cuts.clear();
    }
    settle();
  }

  /**
   * Only processes restart, so each finds what the last one promised. In the end a minority of the
   * machines is lost for good, and restarts of the others must need nobody's help.
   */
  public void playRestartsInPlace() {
    engine.note("scenario", () -> "restarts in place, with " + names);
    machinesStayUp = true;
    names.forEach(name -> start(name, RaftDisk.EMPTY));
    engine.repeat(() -> 200 * MILLISECOND, () -> stormy, this::write);
    for (int round = 0; round < SIDE_CHANGES; round++) {
      String name = dice.oneOf(names);
      engine.runUntil(this::allAreOpen, STORM_MICROS);
      backUpAll();
      engine.after(dice.between(0, 4_000) * MILLISECOND, this::backUpAll);
      changeSides(name);
      for (int start = dice.between(1, 2); start > 0; start--) {
        restart(name);
        dice.someOf(names, 30).forEach(this::restart);
        engine.runFor(2 * SECOND);
      }
      cuts.clear();
    }
    settle();
    loseMachines();
  }

  private void loseMachines() {
    List<String> order = dice.shuffled(names);
    List<String> living = order.subList(0, names.size() / 2 + 1);
    for (String name : order) {
      engine.after(
          dice.spread(MILLISECOND, SECOND),
          () -> {
            if (!living.contains(name)) {
              running.remove(name);
            } else if (dice.percent(60) && running.remove(name) instanceof Voter stopped) {
              engine.after(dice.spread(MILLISECOND, SECOND), () -> start(name, stopped.disk()));
            }
          });
    }
    engine.runFor(2 * SECOND);
    Check.SETTLES.require(
        engine.runUntil(() -> openCount() == living.size(), 60 * SECOND),
        () -> "a start gate stays shut, though a majority runs on intact disks");
  }

  private void backUpAll() {
    running.forEach((each, voter) -> backups.put(each, voter.disk()));
  }

  /** The member helps to commit without some others, and then finds itself among only them. */
  private void changeSides(String name) {
    var side = new ArrayList<>(dice.someOf(names, 40));
    side.remove(name);
    split(side, STORM_MICROS);
    engine.runFor(2 * SECOND);
    // Another may be left behind as well.
    dice.someOf(names, 20).stream().filter(other -> !other.equals(name)).forEach(side::add);
    split(side, STORM_MICROS);
    engine.runFor(SECOND);
    cuts.clear();
    side.add(name);
    split(side, STORM_MICROS);
    engine.runFor(dice.between(0, 400) * MILLISECOND);
  }

  private boolean allAreOpen() {
    return openCount() == names.size();
  }

  private long openCount() {
    return running.values().stream().filter(Voter::isOpen).count();
  }

  private void settle() {
    stormy = false;
    Check.SETTLES.require(
        engine.runUntil(this::allAreOpen, 60 * SECOND),
        () -> "a start gate stays shut, though every member is there");
  }

  private void write() {
    running.values().forEach(voter -> voter.take(++lastId));
  }

  private void strike() {
    String name = dice.oneOf(names);
    long micros = dice.spread(100 * MILLISECOND, 4 * SECOND);
    switch (dice.between(0, 7)) {
      case 0, 1 -> restart(name);
      case 2 -> dice.someOf(names, 70).forEach(peer -> cutBothWays(name, peer, micros));
      case 3 -> cutBothWays(name, dice.oneOf(names), micros);
      case 4 -> cut(name, dice.oneOf(names)).lastFor(micros);
      case 5, 6 -> split(dice.someOf(names, 50), micros);
      default -> backUpAll();
    }
  }

  private void split(List<String> side, long micros) {
    for (String other : names) {
      if (!side.contains(other)) {
        side.forEach(one -> cutBothWays(one, other, micros));
      }
    }
  }

  private void cutBothWays(String one, String other, long micros) {
    cut(one, other).lastFor(micros);
    cut(other, one).lastFor(micros);
  }

  private Trouble cut(String from, String to) {
    return cuts.computeIfAbsent(List.of(from, to), _ -> new Trouble(engine));
  }

  /** A lost disk counts as lost until its member's gate has opened again. */
  private void restart(String name) {
    running.values().stream().filter(Voter::isOpen).map(Voter::name).forEach(forgetful::remove);
    Voter dead = running.remove(name);
    if (dead == null) {
      return;
    }
    boolean mayForget = forgetful.contains(name) || 2 * (forgetful.size() + 1) < names.size();
    boolean forgets = mayForget && dice.percent(70);
    RaftDisk old = dice.percent(50) ? backups.getOrDefault(name, RaftDisk.EMPTY) : RaftDisk.EMPTY;
    if (forgets) {
      forgetful.add(name);
    }
    engine.note("FAULT", () -> name + " dies" + (forgets ? ", and goes back to " + old : ""));
    engine.after(dice.spread(MILLISECOND, SECOND), () -> start(name, forgets ? old : dead.disk()));
  }

  private void start(String name, RaftDisk disk) {
    var voter = new Voter(this, name, ++lastId, disk);
    running.put(name, voter);
    voter.run();
  }

  void remember(String name, Promises promises) {
    if (machinesStayUp) {
      memories.put(name, promises);
    }
  }

  Optional<Promises> takeMemory(String name) {
    return Optional.ofNullable(memories.remove(name));
  }

  /** The worst case: it forgets a vote that has just left, and then meets all but the candidate. */
  void promised(Voter voter, String candidate, RaftDisk before) {
    if (machinesStayUp) {
      backups.put(voter.name(), before);
    }
    if (stormy && dice.percent(30)) {
      engine.after(
          1,
          () -> {
            restart(voter.name());
            cuts.keySet().removeIf(way -> way.contains(voter.name()));
            cutBothWays(voter.name(), candidate, SECOND);
          });
    }
  }

  /** The worst case: the leader is cut off before it has brought the newcomer up to date. */
  void admitted() {
    if (stormy && dice.percent(50)) {
      running.values().stream()
          .filter(Voter::leads)
          .max(Comparator.comparingLong(leader -> leader.disk().term()))
          .ifPresent(leader -> split(List.of(leader.name()), 2 * SECOND));
    }
  }

  void elected(Voter leader) {
    engine.note(leader.name(), () -> "leads in term " + leader.disk().term());
  }

  void committed(Voter voter, List<RaftDisk.Entry> entries) {
    if (RaftDisk.startsWith(entries, committed)) {
      committed = entries;
    }
    Check.ACKNOWLEDGED_COMMIT_SURVIVES.require(
        RaftDisk.startsWith(committed, entries),
        () -> "%s has committed%n  %s%nover%n  %s".formatted(voter.name(), entries, committed));
  }

  /** Goes to whichever start of that member runs when it arrives. */
  void tell(Voter from, String to, Consumer<Voter> message) {
    carry(from.name(), to, message);
  }

  /** The answer goes to the start that asked, or nowhere. */
  <A> void ask(Voter from, String to, Function<Voter, Optional<A>> question, Consumer<A> then) {
    tell(
        from,
        to,
        other ->
            question
                .apply(other)
                .ifPresent(
                    answer ->
                        carry(
                            to,
                            from.name(),
                            asker -> {
                              if (asker == from) {
                                then.accept(answer);
                              }
                            })));
  }

  private void carry(String from, String to, Consumer<Voter> delivery) {
    if (!cut(from, to).isOn()) {
      boolean late = stormy && dice.percent(latePercent);
      engine.after(
          late ? dice.spread(10 * MILLISECOND, 2 * SECOND) : dice.between(100, 3_000),
          () -> Optional.ofNullable(running.get(to)).ifPresent(delivery));
    }
  }

  boolean isRunning(Voter voter) {
    return running.get(voter.name()) == voter;
  }

  List<String> peersOf(Voter voter) {
    return names.stream().filter(name -> !name.equals(voter.name())).toList();
  }

  Voters voters() {
    return voters;
  }

  Engine engine() {
    return engine;
  }
}
