package dev.hitless.lab.generate;

import dev.hitless.checker.history.Event.Expectation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Draws everyday commits. They must be drawn in time order, since each follows from the last. */
final class Operators {
  private static final int BUSY_TENANTS = 10;
  private static final int BUSY_PERCENT = 30;
  private static final int NEWCOMER_PERCENT = 1;
  private static final int CLUMP_MS = 100;

  private record Choice(String tenant, int feature) {}

  private final Population population;
  private final Room room;
  private final RandomGenerator random;
  private final List<CommitClass> weightedClasses = new ArrayList<>();
  private final List<OrdinaryTenant> newcomers;
  private final Map<Choice, Integer> steps = new HashMap<>();
  private final Map<String, List<Feature>> features = new HashMap<>();
  private final Map<String, List<Route.Probe>> probes = new LinkedHashMap<>();

  Operators(Recipe recipe, Clos clos, Population population, Room room, RandomGenerator random) {
    this.population = population;
    this.room = room;
    this.random = random;
    for (CommitClass commitClass : recipe.classes()) {
      IntStream.range(0, commitClass.percent).forEach(_ -> weightedClasses.add(commitClass));
    }
    newcomers =
        IntStream.rangeClosed(1, recipe.scaled(100, 4))
            .mapToObj(
                number -> population.draw("new-" + number, 0, Draw.one(clos.leaves(), random)))
            .toList();
    newcomers.forEach(tenant -> features.put(tenant.name(), List.of(tenant.asNewcomer())));
  }

  /** So many times in the interval, in order, as independent arrivals would fall. */
  long[] arrivals(long fromMs, long lengthMs, double perSecond) {
    long count = Math.round(perSecond * lengthMs / 1000);
    return random.longs(count, fromMs, fromMs + Math.max(1, lengthMs)).sorted().toArray();
  }

  /**
   * As {@link #arrivals}, but half of them come in clumps, as when one tool changes many tenants. A
   * clump has up to a fifth of a second's commits, and takes a tenth of a second.
   */
  long[] clumpedArrivals(long lengthMs, double perSecond) {
    var times = LongStream.builder();
    LongStream.of(arrivals(0, lengthMs, perSecond / 2)).forEach(times);
    long largest = Math.max(2, Math.round(perSecond / 5));
    for (long left = Math.round(perSecond / 2 * lengthMs / 1000); left > 0; ) {
      long size = Math.min(left, random.nextLong(2, largest + 1));
      long fromMs = random.nextLong(Math.max(1, lengthMs - CLUMP_MS));
      random.longs(size, fromMs, fromMs + CLUMP_MS).forEach(times);
      left -= size;
    }
    return times.build().sorted().toArray();
  }

  Commit everyday(long atMs) {
    CommitClass commitClass = Draw.one(weightedClasses, random);
    String label = commitClass.label();
    return switch (commitClass) {
      case SMALL ->
          random.nextInt(100) < NEWCOMER_PERCENT
              ? next(atMs, Draw.one(newcomers, random), 0, label)
              : small(atMs);
      case PATH -> move(atMs, drawTenant());
      case PINPOINT -> pinpoint(atMs);
      case WIDE -> next(atMs, drawWide(), WideTenant.SERVICES_FEATURE, label);
    };
  }

  Commit move(long atMs, OrdinaryTenant tenant) {
    return next(atMs, tenant, OrdinaryTenant.MOVE, CommitClass.PATH.label());
  }

  Commit pinpoint(long atMs) {
    return next(
        atMs, drawWide(), 1 + random.nextInt(WideTenant.PINPOINTS), CommitClass.PINPOINT.label());
  }

  Commit small(long atMs) {
    return small(atMs, drawTenant());
  }

  Commit small(long atMs, OrdinaryTenant tenant) {
    int feature = Draw.one(OrdinaryTenant.SMALL_CHANGES, random);
    return next(atMs, tenant, feature, CommitClass.SMALL.label());
  }

  Commit invalid(long atMs) {
    OrdinaryTenant tenant = drawTenant();
    watch(tenant, List.of(tenant.route(0).deniedProbe()));
    return new Commit(atMs, tenant, "invalid", Expectation.REFUSE, tenant::ambiguousChange);
  }

  /** Has these packets probed for the whole run. */
  void watch(Tenant tenant, List<Route.Probe> more) {
    watch(tenant.name(), more);
  }

  void watch(String tenant, List<Route.Probe> more) {
    List<Route.Probe> watched = probes.computeIfAbsent(tenant, _ -> new ArrayList<>());
    more.stream().filter(probe -> !watched.contains(probe)).forEach(watched::add);
  }

  /** By tenant, the probes that cross what its commits change. */
  Map<String, List<Route.Probe>> watchedProbes() {
    return probes;
  }

  private Commit next(long atMs, Tenant tenant, int index, String label) {
    Feature feature = features.computeIfAbsent(tenant.name(), _ -> tenant.features()).get(index);
    int step = steps.merge(new Choice(tenant.name(), index), 1, Integer::sum);
    if (step == 1) {
      room.allowFor(feature);
      watch(tenant, feature.probes());
    }
    return new Commit(
        atMs, tenant, label, Expectation.COMMIT, () -> feature.change(tenant.name(), step));
  }

  /** The first few tenants are the busy ones, and the very first the busiest. */
  private OrdinaryTenant drawTenant() {
    List<OrdinaryTenant> all = population.ordinary();
    if (random.nextInt(100) >= BUSY_PERCENT) {
      return Draw.one(all, random);
    }
    return all.get(random.nextInt(1 + random.nextInt(Math.min(BUSY_TENANTS, all.size()))));
  }

  private WideTenant drawWide() {
    return Draw.one(population.wide(), random);
  }
}
