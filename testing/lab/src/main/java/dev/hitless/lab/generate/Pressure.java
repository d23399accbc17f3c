package dev.hitless.lab.generate;

import dev.hitless.checker.history.Event.Expectation;
import dev.hitless.checker.model.Change;
import dev.hitless.checker.model.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Fills some leaves to 98%, and adds the tenants and commits that fight over the rest. What
 * everyday commits need stays free whoever wins, so those must all still commit.
 */
final class Pressure {
  private static final double TIGHT_FILL = 0.98;
  private static final int SMALLEST_BLOCK = 40;
  private static final int ROUND_MS = 6_000;
  private static final int SWAP_GAP_MS = 100;
  private static final int GENERATIONS = 4;

  private final Recipe recipe;
  private final Population population;
  private final Operators operators;
  private final Room room;
  private final RandomGenerator random;
  private final List<Change> firstPolicies = new ArrayList<>();
  private final List<Commit> commits = new ArrayList<>();

  /** A tenant with one route, and a block of denials on its first leaf that it swaps or claims. */
  private record Holder(OrdinaryTenant tenant, Route route, int blockSize) {
    Change policy(int step, boolean withBlock) {
      int first = step % GENERATIONS * blockSize;
      List<Entry> block = route.denials(route.from().leaf(), first, withBlock ? blockSize : 0);
      var entries = new ArrayList<>(Feature.joined(route.rules(Route.stamp(step)), block));
      entries.addAll(List.of(route.from().attachment(), route.to().attachment()));
      return new Change(tenant.name(), true, entries, List.of());
    }

    Commit commit(long atMs, String label, Expectation expectation, int step, boolean withBlock) {
      return new Commit(atMs, tenant, label, expectation, () -> policy(step, withBlock));
    }
  }

  /** The room must already know the other tenants' load and all everyday commits. */
  Pressure(
      Recipe recipe,
      Population population,
      Operators operators,
      Room room,
      RandomGenerator random) {
    this.recipe = recipe;
    this.population = population;
    this.operators = operators;
    this.room = room;
    this.random = random;
  }

  void draw() {
    WideTenant wide = population.wide().getFirst();
    List<TenantSite> tight = Draw.some(wide.sites(), recipe.scaled(24, 2), random);
    var blockSizes = new ArrayList<Integer>();
    for (TenantSite site : tight) {
      String id = site.leaf().id();
      int spare = (int) (room.load(id) * (1 / TIGHT_FILL - 1)) - room.reserve(id);
      int blockSize = Math.max(SMALLEST_BLOCK, spare);
      if (blockSizes.size() % 2 == 0) {
        addSwaps(site.leaf(), blockSize);
      } else {
        // With a smaller block both racers could win, and the second would take the reserve.
        blockSize = Math.max(blockSize, room.mostFree(id) + 1);
        addRaces(site.leaf(), blockSize);
      }
      blockSizes.add(blockSize);
    }
    for (int index = 0; index < tight.size(); index++) {
      String id = tight.get(index).leaf().id();
      room.fix(id, room.load(id) + room.reserve(id) + blockSizes.get(index));
    }
    addOverflows(wide, tight);
  }

  List<Change> firstPolicies() {
    return firstPolicies;
  }

  List<Commit> commits() {
    return commits;
  }

  /** The second swap of each pair fits only once the first one's old rules are collected. */
  private void addSwaps(Clos.Node leaf, int blockSize) {
    Holder holder = addHolder("swap-" + leaf.id(), leaf, blockSize, true);
    int step = 0;
    for (long atMs : rounds()) {
      commits.add(holder.commit(atMs, "swap", Expectation.COMMIT, ++step, true));
      commits.add(holder.commit(atMs + SWAP_GAP_MS, "swap", Expectation.COMMIT, ++step, true));
    }
  }

  /** Two tenants claim all the spare room at once, and later both let go. */
  private void addRaces(Clos.Node leaf, int blockSize) {
    List<Long> rounds = rounds();
    for (String side : List.of("a", "b")) {
      Holder holder = addHolder("race-" + leaf.id() + "-" + side, leaf, blockSize, false);
      int step = 0;
      for (long atMs : rounds) {
        commits.add(holder.commit(atMs, "race", Expectation.EITHER, ++step, true));
        commits.add(holder.commit(atMs + ROUND_MS / 2, "yield", Expectation.COMMIT, ++step, false));
      }
    }
  }

  /** A wide change that fits on every switch but one. */
  private void addOverflows(WideTenant wide, List<TenantSite> tight) {
    Feature services = wide.features().get(WideTenant.SERVICES_FEATURE);
    operators.watch(wide, services.probes());
    for (long atMs : rounds()) {
      Clos.Node leaf = Draw.one(tight, random).leaf();
      // Far more than everyday commits could ever free there.
      int tooMany = room.capacity(leaf.id()) - room.load(leaf.id()) * 9 / 10;
      Change change = services.change(wide.name(), 1);
      List<Entry> put = Feature.joined(change.put(), wide.route(0).denials(leaf, 0, tooMany));
      var overflow = new Change(wide.name(), false, put, change.delete());
      commits.add(new Commit(atMs, wide, "overflow", Expectation.REFUSE, () -> overflow));
    }
  }

  private Holder addHolder(String name, Clos.Node leaf, int blockSize, boolean withBlock) {
    OrdinaryTenant tenant = population.draw(name, 0, leaf);
    Route route = tenant.between(tenant.sites().getFirst(), tenant.visitor(), 0, random);
    var holder = new Holder(tenant, route, blockSize);
    firstPolicies.add(holder.policy(0, withBlock));
    room.addLoad(firstPolicies.getLast().put());
    room.allowFor(Feature.restamp(route));
    operators.watch(tenant, List.of(route.probe(), route.deniedProbe()));
    return holder;
  }

  private List<Long> rounds() {
    var times =
        new ArrayList<>(List.of(random.nextLong(Math.min(ROUND_MS, recipe.lengthMs() + 1))));
    while (times.getLast() + ROUND_MS < recipe.lengthMs()) {
      times.add(times.getLast() + ROUND_MS);
    }
    return times;
  }
}
