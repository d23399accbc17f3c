package dev.hitless.lab.generate;

import static java.util.Comparator.comparingLong;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hitless.checker.model.Change;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** What happens in each scenario: its commits and its faults. */
final class Script {
  private static final int PAUSE_BETWEEN_ROUNDS_MS = 10_000;
  private static final int RUNAWAY_PER_SECOND = 50;
  private static final int FLOOD_FACTOR = 300;
  private static final int STALL_MS = 10_000;
  private static final int GROWTH_MS = 5_000;
  private static final int CHAOS_BURST_EVERY_MS = 60_000;
  private static final List<Integer> RAMP_STEPS = List.of(250, 500, 1_000, 1_500, 2_000, 3_000);

  /** A commit that is yet to be drawn, because they are drawn in time order. */
  private record Slot(long atMs, LongFunction<Commit> draw) {}

  private final Recipe recipe;
  private final Clos clos;
  private final Population population;
  private final Room room;
  private final RandomGenerator random;
  private final Operators operators;
  private final FaultSchedule faults = new FaultSchedule();
  private final Hindrances hindrances = new Hindrances();
  private final GroupTenants grouped = new GroupTenants();
  private final List<Slot> slots = new ArrayList<>();
  private final List<Commit> commits = new ArrayList<>();
  private final List<Request> requests = new ArrayList<>();
  private final List<Change> extraTenants = new ArrayList<>();

  /** The room must already know the population's load. */
  Script(Recipe recipe, Clos clos, Population population, Room room, RandomGenerator random) {
    this.recipe = recipe;
    this.clos = clos;
    this.population = population;
    this.room = room;
    this.random = random;
    operators = new Operators(recipe, clos, population, room, random);
    switch (recipe.scenario()) {
      case STEADY -> everyday();
      case RELEASE -> release();
      case CLOUD -> cloud();
      case PEAK -> peak();
      case GRAY -> gray();
      case SITES -> sites();
      case GROUPS, BOOTS, PEERS -> groups();
      case PATHS -> paths();
      case BURST -> burst();
      case PRESSURE -> pressure();
      case CHAOS -> chaos();
      case FAIRNESS -> fairness();
      case FLOOD -> flood();
      case SOAK -> soak();
      case RAMP -> ramp();
    }
    drawSlots();
    hindrances.excuse(commits);
    commits.sort(comparingLong(Commit::atMs));
  }

  List<Commit> commits() {
    return commits;
  }

  List<Map<String, Object>> faults() {
    return faults.lines();
  }

  GroupTenants grouped() {
    return grouped;
  }

  List<Request> requests() {
    return requests;
  }

  List<Change> extraTenants() {
    return extraTenants;
  }

  Map<String, List<Route.Probe>> watchedProbes() {
    return operators.watchedProbes();
  }

  private void everyday() {
    schedule(0, recipe.lengthMs(), recipe.commitsPerSecond(), operators::everyday);
  }

  private void release() {
    everyday();
    releaseFaults();
  }

  /** Returns when the leader is killed. */
  private long releaseFaults() {
    int batch = Math.max(1, clos.switches().size() / 50);
    faults.add(around(0.05), "upgradeControllers", Map.of());
    faults.add(around(0.35), "upgradeAgents", Map.of("batch", batch));
    long killMs = around(0.70);
    faults.add(killMs, "killController", Map.of("target", "leader", "forMs", 3_000));
    faults.add(around(0.90), "pauseController", Map.of("target", "leader", "forMs", 10_000));
    return killMs;
  }

  /** The callers stall until just before the leader is killed, and then send all that was due. */
  private void cloud() {
    faults.add(10_000, "upgradeAgents", Map.of("batch", Math.max(1, clos.switches().size() / 50)));
    faults.add(recipe.lengthMs() - 9_900, "killController", Map.of("target", "leader", "forMs", 3_000));
    var faultyFleet = new FaultyFleet(recipe.lengthMs(), clos, faults, random);
    var cloud = new CloudOperators(population, operators, faultyFleet, room, random);
    for (long atMs : operators.arrivals(0, recipe.lengthMs(), recipe.commitsPerSecond())) {
      long backlogMs = Math.max(40_000, (atMs / 20_000 + 1) * 20_000);
      boolean isStalled = backlogMs - STALL_MS <= atMs && atMs < backlogMs;
      slots.add(
          isStalled
              ? new Slot(backlogMs, at -> cloud.everyday(at).labelled("backlog"))
              : new Slot(atMs, cloud::everyday));
    }
    drawSlots();
    commits.replaceAll(faultyFleet::judged);
  }

  /** The last loss comes while a controller is down for its upgrade. */
  private void sites() {
    everyday();
    long turnMs = recipe.lengthMs() / 8;
    for (int turn = 1; turn <= 5; turn++) {
      String target = turn == 2 ? "follower_site" : "leader_site";
      faults.add(turn * turnMs, "pauseController", Map.of("target", target, "forMs", turnMs / 2));
    }
    faults.add(Math.max(0, 5 * turnMs - 2_000), "upgradeControllers", Map.of());
  }

  /** Only the files are committed, since they need no spine. Two cuts, then a spine freezes. */
  private void paths() {
    applyFiles();
    for (int turn = 1; turn < 10; turn++) {
      Clos.Node from = Draw.one(clos.leaves(), random);
      List<Clos.Node> path =
          clos.path(from, Draw.one(clos.leavesInHallOf(from), random), clos.anyLane(from, random));
      int hop = random.nextInt(path.size() - 1);
      if (turn % 3 == 0) {
        faults.add(
            turn * recipe.lengthMs() / 10,
            "pauseSwitches",
            Map.of("switches", List.of(path.get(1).id()), "forMs", 3_000));
      } else {
        faults.add(
            turn * recipe.lengthMs() / 10,
            "cutLink",
            Map.of(
                "switch",
                path.get(hop).id(),
                "port",
                Clos.port(path.get(hop), path.get(hop + 1)),
                "forMs",
                recipe.lengthMs() / 15));
      }
    }
    faults.add(recipe.lengthMs() / 2, "killController", Map.of("target", "leader", "forMs", 5_000));
    for (int percent : List.of(4, 65)) {
      String spine = anySpine();
      edit(percent, "drainSwitches", spine);
      edit(percent + 3, "undrainSwitches", spine);
    }
    faults.add(
        recipe.lengthMs() * 34 / 100,
        "rebootSwitches",
        Map.of("switches", List.of(anySpine()), "forMs", 1_000));
  }

  private String anySpine() {
    Clos.Node leaf = Draw.one(clos.leaves(), random);
    return clos.spine(leaf.group(), clos.anyLane(leaf, random).plane()).id();
  }

  private void edit(int atPercent, String field, String spine) {
    ObjectNode edit = JsonNodeFactory.instance.objectNode();
    edit.putArray(field).add(spine);
    requests.add(new Request.FabricEdit(recipe.lengthMs() * atPercent / 100, "drain", edit));
  }

  private void groups() {
    release();
    applyFiles();
  }

  private void applyFiles() {
    grouped.draw(
        recipe,
        clos,
        operators.arrivals(0, recipe.lengthMs(), recipe.commitsPerSecond() / 4),
        room,
        random);
  }

  private void peak() {
    var peak = new Peak(recipe, clos);
    peak.addTo(faults);
    for (long atMs : operators.clumpedArrivals(peak.lengthMs(), recipe.commitsPerSecond())) {
      slots.add(new Slot(atMs, operators::everyday));
    }
  }

  private void gray() {
    var costly = new CostlyTenant(recipe, clos, population, operators, room, random);
    var gray = new Gray(recipe, clos, costly.switches(), random);
    gray.addTo(faults, hindrances);
    gray.costlyPeriods().forEach(fromMs -> costly.addRound(fromMs, gray.periodMs()));
    extraTenants.add(costly.firstPolicy());
    commits.addAll(costly.commits());
    requests.addAll(costly.dryRuns());
    requests.addAll(gray.edits());
    requests.sort(comparingLong(Request::atMs));
    schedule(
        0,
        recipe.lengthMs(),
        recipe.commitsPerSecond(),
        atMs -> gray.labelled(operators.everyday(atMs)));
  }

  /** The second round has a label of its own, so that the first can be read off the classes. */
  private void burst() {
    long lengthMs = recipe.lengthMs();
    long secondMs = lengthMs + PAUSE_BETWEEN_ROUNDS_MS;
    double hotRate = recipe.commitsPerSecond() / 10;
    OrdinaryTenant hot = population.ordinary().getLast();
    LongFunction<Commit> fromHot = atMs -> operators.small(atMs, hot);
    schedule(0, lengthMs, 9 * hotRate, operators::everyday);
    schedule(0, lengthMs, hotRate, atMs -> fromHot.apply(atMs).labelled("hot"));
    schedule(
        secondMs, lengthMs, 9 * hotRate, atMs -> operators.everyday(atMs).labelled("failover"));
    schedule(secondMs, lengthMs, hotRate, atMs -> fromHot.apply(atMs).labelled("failover"));
    faults.add(
        secondMs + lengthMs / 2, "killController", Map.of("target", "leader", "forMs", 5_000));
  }

  private void pressure() {
    everyday();
    schedule(0, recipe.lengthMs(), 0.2, operators::invalid);
    drawSlots();
    var pressure = new Pressure(recipe, population, operators, room, random);
    pressure.draw();
    commits.addAll(pressure.commits());
    extraTenants.addAll(pressure.firstPolicies());
  }

  private void chaos() {
    everyday();
    schedule(0, recipe.lengthMs(), 0.2, operators::invalid);
    for (long fromMs = 0; fromMs < recipe.lengthMs(); fromMs += CHAOS_BURST_EVERY_MS) {
      long atMs =
          fromMs + random.nextLong(Math.min(CHAOS_BURST_EVERY_MS, recipe.lengthMs() - fromMs));
      schedule(atMs, 2_000, 10 * recipe.commitsPerSecond(), operators::everyday);
    }
    new Chaos(recipe, clos, faults, hindrances, random).draw();
    drawSlots();
    hindrances.excuse(commits);
    new PartialFaults(recipe, clos, faults, hindrances, commits).draw();
  }

  /** A calm first third to compare with, then a dead switch, a slow one and a runaway tenant. */
  private void fairness() {
    long fromMs = recipe.lengthMs() / 3;
    long forMs = recipe.lengthMs() - fromMs;
    OrdinaryTenant runaway = population.ordinary().getLast();
    var elsewhere = new ArrayList<>(clos.switches().stream().map(Clos.Node::id).toList());
    elsewhere.removeAll(runaway.switches());
    List<String> troubled =
        Draw.some(elsewhere.size() < 2 ? runaway.switches() : elsewhere, 2, random);
    List<String> dead = troubled.subList(0, 1);
    List<String> slow = troubled.subList(1, 2);
    faults.add(fromMs, "rebootSwitches", Map.of("switches", dead, "forMs", forMs));
    faults.add(fromMs, "slowControl", Map.of("switches", slow, "forMs", forMs, "delayMs", 500));
    hindrances.block(troubled, fromMs, forMs + Hindrances.TIMEOUT_MS);
    schedule(
        fromMs, forMs, RUNAWAY_PER_SECOND, at -> operators.small(at, runaway).labelled("runaway"));
    schedule(
        0,
        recipe.lengthMs(),
        recipe.commitsPerSecond(),
        atMs -> {
          Commit commit = operators.everyday(atMs);
          boolean apart =
              !commit.tenant().equals(runaway)
                  && Collections.disjoint(commit.tenant().switches(), troubled);
          return commit.labelled(!apart ? "affected" : atMs < fromMs ? "usual" : "bystander");
        });
  }

  /** A quarter of the tenants send far more than the cluster can do, for a fifteenth of the run. */
  private void flood() {
    long fromMs = recipe.lengthMs() / 6;
    List<OrdinaryTenant> all = population.ordinary();
    List<OrdinaryTenant> flooding = all.subList(all.size() * 3 / 4, all.size());
    Set<Tenant> affected = Set.copyOf(flooding);
    schedule(
        fromMs,
        recipe.lengthMs() / 15,
        FLOOD_FACTOR * recipe.commitsPerSecond(),
        atMs -> operators.small(atMs, Draw.one(flooding, random)).labelled("flood"));
    schedule(
        0,
        recipe.lengthMs(),
        recipe.commitsPerSecond(),
        atMs -> {
          Commit commit = operators.everyday(atMs);
          boolean apart = !affected.contains(commit.tenant());
          return commit.labelled(atMs < fromMs ? "usual" : apart ? "bystander" : "affected");
        });
  }

  /** Commits that wait for a cold start have a label of their own, to keep the classes readable. */
  private void soak() {
    new Soak(recipe, clos, faults, hindrances, random).draw();
    schedule(
        0,
        recipe.lengthMs(),
        recipe.commitsPerSecond(),
        atMs -> {
          Commit commit = operators.everyday(atMs);
          return hindrances.isOutageAt(atMs) ? commit.labelled("outage") : commit;
        });
  }

  /** Past the capacity, commits are to be told to wait, and not let in and then refused. */
  private void ramp() {
    int top = (int) recipe.commitsPerSecond();
    long fromMs = 0;
    for (int rate :
        Stream.concat(RAMP_STEPS.stream().filter(step -> step < top), Stream.of(top)).toList()) {
      String label = String.format(Locale.ROOT, "rate-%04d", rate);
      schedule(fromMs, recipe.lengthMs(), rate, atMs -> operators.small(atMs).labelled(label));
      fromMs += recipe.lengthMs();
    }
  }

  private void schedule(long fromMs, long forMs, double perSecond, LongFunction<Commit> draw) {
    for (long atMs : operators.arrivals(fromMs, forMs, perSecond)) {
      slots.add(new Slot(atMs, draw));
    }
  }

  private void drawSlots() {
    slots.sort(comparingLong(Slot::atMs));
    slots.forEach(slot -> commits.add(slot.draw().apply(slot.atMs())));
    slots.clear();
  }

  private long around(double partOfRun) {
    return Math.round((partOfRun + random.nextDouble(-0.02, 0.02)) * recipe.lengthMs());
  }
}
