package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;
import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.simulation.check.Referee;
import dev.hitless.simulation.check.RestoreWatch;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerNode;
import dev.hitless.simulation.cluster.SwitchNode;
import dev.hitless.simulation.cluster.Tripwire;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Coverage;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.simulation.engine.Timeline;
import dev.hitless.simulation.engine.Violation;
import dev.hitless.simulation.fault.Fault;
import dev.hitless.simulation.fault.Nemesis;
import dev.hitless.simulation.gate.GateTrial;
import dev.hitless.simulation.ports.ConnectionTrial;
import dev.hitless.simulation.ports.InterfaceTrial;
import dev.hitless.simulation.ports.Ipv6Trial;
import dev.hitless.simulation.ports.MacTrial;
import dev.hitless.simulation.scenario.Scenario;
import dev.hitless.simulation.workload.Administrator;
import dev.hitless.simulation.workload.Operators;
import dev.hitless.simulation.workload.Traffic;
import dev.hitless.wire.agent.TurnAway;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Refusal;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * One seed: a cluster starts, commits and faults rain on it, they stop, and all must settle. The
 * start gate, which the stand-in log leaves out, then has trials of its own.
 */
public final class Simulation {
  /** How a seed's run ended. */
  record Outcome(long seed, Optional<Failure> failure, Coverage coverage) {}

  record Failure(Trial trial, Violation violation) {
    @Override
    public String toString() {
      return violation.check() + " in " + trial;
    }
  }

  /** They are cheap, and the faults that they look for are rare. */
  private static final int GATE_TRIALS = 5;

  /** Of so many seeds, one begins at the lowest level, and the storm raises it. */
  private static final int RAISE_EVERY = 2;

  private final Engine engine;
  private final int foundingLevel;
  private final Scenario scenario;
  private final Referee referee;
  private final Cluster cluster;
  private final Administrator administrator;
  private final Operators operators;

  private Simulation(Engine engine, int foundingLevel) {
    this(engine, foundingLevel, Scenario.draw(engine.dice()));
  }

  private Simulation(Engine engine, int foundingLevel, Scenario scenario) {
    this(engine, foundingLevel, scenario, _ -> {});
  }

  private Simulation(Engine engine, int foundingLevel, Scenario scenario, Consumer<Cluster> equip) {
    this.engine = engine;
    this.foundingLevel = foundingLevel;
    this.scenario = scenario;
    referee = new Referee(engine, scenario);
    cluster = new Cluster(engine, scenario, referee);
    equip.accept(cluster);
    cluster.log().foundAt(foundingLevel);
    operators = new Operators(cluster, referee);
    administrator = new Administrator(cluster, referee, operators);
  }

  static Outcome run(long seed, Selection selection, Timeline timeline) {
    var coverage = new Coverage();
    for (Trial trial : selection.trialsOf(seed).toList()) {
      Violation found;
      try {
        playTrial(trial, seed, selection.finale(), timeline, coverage);
        continue;
      } catch (Violation violation) {
        found = violation;
      } catch (RuntimeException crash) {
        var trace = new StringWriter();
        crash.printStackTrace(new PrintWriter(trace));
        found = new Violation(Check.CORE_KEEPS_RUNNING, trace.toString());
      }
      return new Outcome(seed, Optional.of(new Failure(trial, found)), coverage);
    }
    return new Outcome(seed, Optional.empty(), coverage);
  }

  private static void playTrial(
      Trial trial, long seed, Optional<Finale.Kind> finale, Timeline timeline, Coverage coverage) {
    LongFunction<Engine> counted = own -> new Engine(own, timeline, coverage);
    // What a scripted trial reaches must not hide that the storms no longer reach it.
    LongFunction<Engine> scripted = own -> new Engine(own, timeline);
    long turn = trial.turnOf(seed);
    switch (trial) {
      case STORM -> new Simulation(counted.apply(seed), levelOfTurn(turn)).play(finale);
      case GATE -> {
        for (int each = 0; each < GATE_TRIALS; each++) {
          new GateTrial(counted.apply(seed * GATE_TRIALS + each)).play();
        }
        new GateTrial(counted.apply(seed)).playChangesOfSides();
        new GateTrial(scripted.apply(seed)).playRestartsInPlace();
      }
      case INTERFACES -> new InterfaceTrial(scripted.apply(seed)).play();
      case CONNECTIONS -> new ConnectionTrial(scripted.apply(seed)).play();
      case MACS -> new MacTrial(scripted.apply(seed)).play();
      case IPV6 -> new Ipv6Trial(scripted.apply(seed)).play();
      case UNDERLAY -> new Simulation(counted.apply(-seed), levelOfTurn(turn)).playOverUnderlay();
      case ROUTES -> inCalm(scripted.apply(-seed)).playWithRoutes();
      case HANDOVERS -> new Simulation(counted.apply(~seed), levelOfTurn(turn)).playWithHandovers();
      case GUARDS ->
          new Simulation(scripted.apply(-seed), FormatLevel.SUPPORTED)
              .playWithGuards((int) (turn % 3));
      case UNPROVEN_STARTS ->
          new Simulation(scripted.apply(-seed), FormatLevel.SUPPORTED).playWithUnprovenStarts();
      case LAGGING_EDGES -> withRoom(scripted.apply(-seed)).playWithALaggingEdge(turn % 3 == 0);
      case HUBS -> withHubs(counted.apply(-seed)).playWithHubs();
      case ISOLATION ->
          new Simulation(scripted.apply(-seed), FormatLevel.SUPPORTED).playWithIsolations(turn);
      case EDITS -> withLargeTables(scripted.apply(-seed)).playWithEdits(turn % 2 == 0);
      case QUEUE -> new QueueTrial(counted.apply(seed)).play();
    }
  }

  /**
   * A fabric with switches in between, where commits always look for the edges that they affect.
   */
  private static Simulation inCalm(Engine engine) {
    Scenario scenario =
        Stream.generate(() -> Scenario.draw(engine.dice()))
            .filter(each -> each.isCalm() && each.switchIds().size() >= 5)
            .filter(each -> each.coreSettings().fewEdges() == 0)
            .findFirst()
            .orElseThrow();
    return new Simulation(engine, FormatLevel.SUPPORTED, scenario);
  }

  /** A calm fabric whose tables hold many versions of a small policy. */
  private static Simulation withRoom(Engine engine) {
    Scenario scenario =
        Stream.generate(() -> Scenario.draw(engine.dice()))
            .filter(each -> each.isCalm() && each.switchIds().size() <= 4)
            .filter(each -> each.cabling().switches().stream().allMatch(on -> on.capacity() >= 200))
            .findFirst()
            .orElseThrow();
    return new Simulation(engine, FormatLevel.SUPPORTED, scenario);
  }

  /** A small run, since a file's rules are many. Three edges let an edit be compiled in part. */
  private static Simulation withLargeTables(Engine engine) {
    Scenario scenario =
        Stream.generate(() -> Scenario.draw(engine.dice()))
            .filter(each -> each.switchIds().size() == 3 && each.tenants() <= 2)
            .filter(each -> each.commits() <= 40 && each.stormMicros() <= 2 * SECOND)
            .findFirst()
            .orElseThrow();
    return new Simulation(engine, FormatLevel.SUPPORTED, scenario.withLargeTables());
  }

  private static Simulation withHubs(Engine engine) {
    return new Simulation(
        engine, FormatLevel.SUPPORTED, Scenario.draw(engine.dice()), Cluster::addHubs);
  }

  private static int levelOfTurn(long turn) {
    int earlierLevels = FormatLevel.SUPPORTED - FormatLevel.LOWEST;
    return turn % RAISE_EVERY == 1
        ? FormatLevel.LOWEST + (int) (turn / RAISE_EVERY % earlierLevels)
        : FormatLevel.SUPPORTED;
  }

  /** The log that a seed leaves. The kinds of run take turns. */
  static List<LedgerRecord> logOf(long seed) {
    int turn = Math.floorMod(seed, 6);
    int level = turn == 0 ? FormatLevel.LOWEST : FormatLevel.SUPPORTED;
    var run = new Simulation(new Engine(seed, Timeline.discarded()), level);
    switch (turn) {
      case 1, 2 -> run.playOverUnderlay();
      case 3 -> run.playWithGuards((int) (seed / 6 % 3));
      default -> run.play(Optional.empty());
    }
    return run.cluster.log().records();
  }

  /** Every path that a large run must reach, with a count of nought. */
  static Coverage expectedPaths() {
    var paths = new Coverage();
    paths.expect(RarePath.values());
    paths.expect(CoreCounters.Name.values());
    paths.expect(Fault.values());
    paths.expect(Tripwire.Moment.values());
    paths.expect(Finale.Kind.values());
    paths.expect(HubTrial.Kind.values());
    paths.expect(PartialCut.Kind.values());
    paths.expect(HealthTrial.Kind.values());
    paths.expect(
        new TurnAway.Reason[] {
          TurnAway.Reason.TABLES_OF_ANOTHER_SWITCH,
          TurnAway.Reason.DATAPATH_TAKEN,
          TurnAway.Reason.WRONG_DATAPATH,
          TurnAway.Reason.CLONE
        });
    for (Refusal.Reason reason : Refusal.Reason.values()) {
      // A quota lasts a day, and a run must settle.
      if (reason != Refusal.Reason.UNRECOGNIZED && reason != Refusal.Reason.QUOTA) {
        paths.add(reason, 0);
      }
    }
    return paths;
  }

  /** The same storm for tenants that use {@code towards}, and then the underlay's own trials. */
  private void playOverUnderlay() {
    engine.note("underlay trial", scenario::toString);
    var settling = new Settling(cluster, referee, operators);
    var trial = new UnderlayTrial(cluster, referee, operators, administrator, settling);
    cluster.start();
    administrator.putWholeFabric();
    trial.playFirstUse();
    new Traffic(cluster, referee).start();
    RestoreWatch.Backup backup = storm();
    settling.awaitAfterTheStorm();
    administrator.putWholeFabric();
    operators.lookUpEveryCommit();
    settling.await("after every switch was put back in the fabric");
    operators.beginNothingUnasked();
    var finale = new Finale(cluster, referee, operators, administrator, settling, backup);
    if (engine.dice().percent(20)) {
      finale.play(Optional.of(Finale.Kind.RESTORE_BACKUP));
      trial.awaitAllPaths();
    } else if (engine.dice().percent(15)) {
      finale.play(
          Optional.of(
              engine.dice().oneOf(List.of(Finale.Kind.OLD_DISKS, Finale.Kind.FORCED_START))));
    } else {
      trial.playChanges(finale);
      new CarriedVersions(finale, cluster).changeOnlyTheTarget();
      new CarriedVersions(finale, cluster).stallUntilRoutedAround();
    }
    cluster.controllers().forEach(ControllerNode::crash);
  }

  private void playWithRoutes() {
    engine.note("routes trial", scenario::toString);
    var settling = new Settling(cluster, referee, operators);
    cluster.start();
    administrator.putWholeFabric();
    var finale =
        new Finale(
            cluster, referee, operators, administrator, settling, referee.restores().backUp());
    new UnderlayTrial(cluster, referee, operators, administrator, settling).playRareSteps(finale);
    cluster.controllers().forEach(ControllerNode::crash);
  }

  private void playWithALaggingEdge(boolean staysLong) {
    engine.note("lagging edge trial", scenario::toString);
    var settling = new Settling(cluster, referee, operators);
    cluster.start();
    administrator.putWholeFabric();
    new Traffic(cluster, referee).start();
    var finale =
        new Finale(
            cluster, referee, operators, administrator, settling, referee.restores().backUp());
    new LaggingEdgeTrial(finale).play(staysLong);
    cluster.controllers().forEach(ControllerNode::crash);
  }

  /** The same storm, while agents are replaced all the time and hand their tables over. */
  private void playWithHandovers() {
    engine.note("handover trial", scenario::toString);
    cluster.sites().forEach(SwitchNode::beginHandingOver);
    cluster.start();
    administrator.putFirstFabric();
    new Traffic(cluster, referee).start();
    long endMicros = engine.nowMicros() + scenario.stormMicros();
    engine.repeat(
        () -> engine.dice().spread(SECOND / 5, SECOND),
        () -> engine.nowMicros() < endMicros && cluster.isStormy(),
        () -> cluster.sites().forEach(SwitchNode::startAgent));
    storm();
    var settling = new Settling(cluster, referee, operators);
    settling.awaitAfterTheStorm();
    administrator.putWholeFabric();
    settling.await("after every switch was put back in the fabric");
    commitDuringHandovers();
    settling.await("after commits had met handovers");
    cluster.controllers().forEach(ControllerNode::crash);
  }

  /** Each old agent still writes after it has given its successor a copy of the tables. */
  private void commitDuringHandovers() {
    for (int round = 0; round < 4; round++) {
      cluster.sites().forEach(SwitchNode::startAgent);
      for (int commit = 0; commit < 7; commit++) {
        // Most handovers take a few milliseconds, and some half a second.
        engine.runFor((2 * MILLISECOND) << commit);
        operators.submitEverywhere(referee.histories().getFirst(), 1 + commit, 10_000);
      }
      engine.runFor(SECOND);
    }
  }

  private void playWithGuards(int ending) {
    engine.note("guard trial", scenario::toString);
    var settling = new Settling(cluster, referee, operators);
    cluster.start();
    administrator.putWholeFabric();
    new Traffic(cluster, referee).start();
    referee.histories().forEach(operators::submitAny);
    settling.await("before the first guard");
    var finale =
        new Finale(
            cluster, referee, operators, administrator, settling, referee.restores().backUp());
    new GuardTrial(finale).play(ending);
    cluster.controllers().forEach(ControllerNode::crash);
  }

  /** The same storm, in which most controllers reboot now and then, and two trials of the hold. */
  private void playWithUnprovenStarts() {
    engine.note("unproven start trial", scenario::toString);
    var settling = new Settling(cluster, referee, operators);
    var trial = new UnprovenStartTrial(cluster, referee, operators, administrator, settling);
    cluster.start();
    administrator.putWholeFabric();
    new Traffic(cluster, referee).start();
    trial.rebootDuringTheStorm();
    storm();
    settling.awaitAfterTheStorm();
    administrator.putWholeFabric();
    operators.lookUpEveryCommit();
    settling.await("after every switch was put back in the fabric");
    operators.beginNothingUnasked();
    administrator.stopWatching();
    trial.startBesideASilentSwitch();
    trial.startFromOldDisks();
    cluster.controllers().forEach(ControllerNode::crash);
  }

  /**
   * The same storm, in which most agents dial two hubs that fail too, and then each such fault
   * alone.
   */
  private void playWithHubs() {
    engine.note("hub trial", scenario::toString);
    var settling = new Settling(cluster, referee, operators);
    cluster.start();
    administrator.putFirstFabric();
    new Traffic(cluster, referee).start();
    var trial = new HubTrial(cluster);
    trial.strikeDuringTheStorm();
    RestoreWatch.Backup backup = storm();
    engine.runFor(trial.remainingMicros());
    settling.awaitAfterTheStorm();
    administrator.putWholeFabric();
    operators.lookUpEveryCommit();
    settling.await("after every switch was put back in the fabric");
    operators.beginNothingUnasked();
    trial.playAlone(new Finale(cluster, referee, operators, administrator, settling, backup));
    cluster.controllers().forEach(ControllerNode::crash);
  }

  /** The same storm, in which switches go dark or are taken out, and then the same in calm. */
  private void playWithIsolations(long turn) {
    engine.note("isolation trial", scenario::toString);
    var settling = new Settling(cluster, referee, operators);
    var trial = new IsolationTrial(cluster, referee, operators, administrator, settling);
    cluster.start();
    administrator.putWholeFabric();
    if (turn % 3 == 0) {
      new UnderlayTrial(cluster, referee, operators, administrator, settling).playFirstUse();
    }
    new Traffic(cluster, referee).start();
    long afterMicros = trial.strikeDuringTheStorm();
    storm();
    engine.runFor(afterMicros);
    trial.endTakingOut();
    settling.awaitAfterTheStorm();
    administrator.putWholeFabric();
    operators.lookUpEveryCommit();
    settling.await("after every switch was put back in the fabric");
    operators.beginNothingUnasked();
    trial.play(turn);
    cluster.controllers().forEach(ControllerNode::crash);
  }

  /** The same storm, in which every commit is an edit of a machine. */
  private void playWithEdits(boolean restores) {
    engine.note("edit trial", scenario::toString);
    var settling = new Settling(cluster, referee, operators);
    cluster.start();
    administrator.putWholeFabric();
    settling.await("before the first files");
    operators.turnToEdits();
    settling.await("after the first files");
    new Traffic(cluster, referee).start();
    RestoreWatch.Backup backup = storm(EditTrial.FAULTS);
    settling.awaitAfterTheStorm();
    administrator.putWholeFabric();
    operators.lookUpEveryCommit();
    settling.await("after every edit was looked up");
    administrator.stopWatching();
    new EditTrial(new Finale(cluster, referee, operators, administrator, settling, backup))
        .play(restores);
    cluster.controllers().forEach(ControllerNode::crash);
  }

  private void play(Optional<Finale.Kind> finale) {
    engine.note("scenario", scenario::toString);
    cluster.start();
    administrator.putFirstFabric();
    new Traffic(cluster, referee).start();
    RestoreWatch.Backup backup = storm();
    var settling = new Settling(cluster, referee, operators);
    settling.awaitAfterTheStorm();
    administrator.putWholeFabric();
    operators.lookUpEveryCommit();
    settling.await("after every switch was put back in the fabric");
    operators.beginNothingUnasked();
    new Finale(cluster, referee, operators, administrator, settling, backup).play(finale);
    cluster.controllers().forEach(ControllerNode::crash);
  }

  /** Returns a backup that was taken in the middle of it. */
  private RestoreWatch.Backup storm() {
    return storm(List.of(Fault.values()));
  }

  private RestoreWatch.Backup storm(List<Fault> faults) {
    var nemesis = new Nemesis(cluster, administrator, faults);
    cluster.setStormy(!scenario.isCalm());
    operators.start();
    nemesis.start();
    if (foundingLevel < FormatLevel.SUPPORTED) {
      long micros = scenario.stormMicros() * engine.dice().between(0, 100) / 100;
      engine.after(micros, administrator::insistOnNewestLevel);
    }
    engine.runFor(scenario.stormMicros() / 2);
    RestoreWatch.Backup backup = referee.restores().backUp();
    engine.runFor(scenario.stormMicros() / 2);
    cluster.setStormy(false);
    cluster.tripwire().disarm();
    engine.note("scenario", () -> "no more faults");
    // A stray proposal may be three seconds on its way.
    engine.runFor(Math.max(nemesis.remainingMicros(), scenario.isCalm() ? 0 : 3 * SECOND));
    Check.SETTLES.require(
        engine.runUntil(administrator::isAtNewestLevel, 60 * SECOND),
        () -> "the format level is not raised");
    return backup;
  }
}
