package dev.hitless.lab.generate;

import dev.hitless.checker.history.Event.Expectation;
import dev.hitless.checker.model.Entry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Draws the commits of {@code cloud}, in time order. No two of them have the same content. */
final class CloudOperators {
  private static final int BUSY_TENANTS = 12;
  private static final int BUSY_PERCENT = 25;
  private static final int BUSY_FOR_MS = 30_000;
  private static final int MOST_DENIALS = 4;
  private static final int DENIED_ROUTE = 3;

  private final Population population;
  private final Operators operators;
  private final Machines machines;
  private final Room room;
  private final RandomGenerator random;
  private final OrdinaryTenant growing;
  private final Map<String, Integer> steps = new HashMap<>();
  private List<OrdinaryTenant> busy = List.of();
  private long busyUntilMs;

  CloudOperators(
      Population population,
      Operators operators,
      MachineForm form,
      FaultyFleet faultyFleet,
      Room room,
      RandomGenerator random) {
    this.population = population;
    this.operators = operators;
    this.room = room;
    this.random = random;
    machines = new Machines(form, faultyFleet, random);
    List<OrdinaryTenant> largestFirst =
        population.ordinary().stream()
            .sorted(Comparator.comparingInt(OrdinaryTenant::size).reversed())
            .toList();
    growing =
        largestFirst.stream()
            .filter(faultyFleet::spares)
            .findFirst()
            .orElse(largestFirst.getFirst());
  }

  Commit everyday(long atMs) {
    int percent = random.nextInt(100);
    if (percent < 1) {
      return wide(atMs, Draw.one(population.wide(), random));
    } else if (percent < 3) {
      return operators.pinpoint(atMs);
    }
    // The wide tenants have made the other three in a hundred.
    boolean isBusy = random.nextInt(97) < BUSY_PERCENT;
    OrdinaryTenant tenant = Draw.one(isBusy ? busyAt(atMs) : population.ordinary(), random);
    if (percent < 10) {
      return operators.move(atMs, tenant);
    } else if (percent < 50) {
      return small(atMs, tenant);
    }
    Optional<Commit> removal =
        random.nextBoolean()
            ? Optional.empty()
            : isBusy ? machines.removeFrom(tenant, atMs) : machines.removeOldest(atMs);
    return removal.orElseGet(() -> machines.add(atMs, tenant, "machine"));
  }

  /** One more machine for the tenant that grows. */
  Commit growth(long atMs) {
    return machines.addForGood(atMs, growing, "growth");
  }

  private List<OrdinaryTenant> busyAt(long atMs) {
    if (atMs >= busyUntilMs) {
      busy = Draw.some(population.ordinary(), BUSY_TENANTS, random);
      busyUntilMs = (atMs / BUSY_FOR_MS + 1) * BUSY_FOR_MS;
    }
    return busy;
  }

  /** A few new sources are denied in place of the last ones, and a probe's DSCP changes. */
  private Commit small(long atMs, OrdinaryTenant tenant) {
    Route route = tenant.route(DENIED_ROUTE);
    int denials = tenant.randomFor(-2).nextInt(1, MOST_DENIALS + 1);
    var feature =
        new Feature(
            step -> {
              var rules = new ArrayList<Entry>(route.rules(Route.stamp(step)));
              rules.addAll(
                  route.denials(route.from().leaf(), step * denials, step == 0 ? 0 : denials));
              return rules;
            },
            List.of(route.probe()));
    // The denials of a commit stay if the next one is refused, or overtakes it.
    room.allowFor(route.from().leaf().id(), denials);
    return next(atMs, tenant, feature, CommitClass.SMALL);
  }

  private Commit wide(long atMs, WideTenant tenant) {
    return next(atMs, tenant, tenant.everChangingServices(), CommitClass.WIDE);
  }

  private Commit next(long atMs, Tenant tenant, Feature feature, CommitClass commitClass) {
    int step = steps.merge(tenant.name(), 1, Integer::sum);
    if (step == 1) {
      room.allowFor(feature);
      operators.watch(tenant, feature.probes());
    }
    return new Commit(
        atMs,
        tenant,
        commitClass.label(),
        Expectation.COMMIT,
        () -> feature.change(tenant.name(), step));
  }
}
