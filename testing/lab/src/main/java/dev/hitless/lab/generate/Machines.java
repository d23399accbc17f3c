package dev.hitless.lab.generate;

import dev.hitless.checker.history.Event.Expectation;
import dev.hitless.checker.model.Attachment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Machines that join tenants and leave them, one in each commit. An attachment that one tenant has
 * given up goes to the next that needs one on that leaf. Commits must be drawn in time order.
 */
final class Machines {
  /** Longer than a commit's time-out, so that a machine's removal never overtakes its arrival. */
  private static final int SHORTEST_LIFE_MS = 12_000;

  private static final int VACANT_MS = 5_000;

  /**
   * @param holders the tenants that have had it, none of which gets it again
   */
  private record Place(Attachment attachment, Set<String> holders, long vacantFromMs) {}

  private record Machine(
      OrdinaryTenant tenant, Place place, Commit arrival, Commit.Content departure) {}

  private final MachineForm form;
  private final FaultyFleet faultyFleet;
  private final RandomGenerator random;
  private final Map<String, Deque<Machine>> byTenant = new HashMap<>();
  private final Map<String, Integer> arrivals = new HashMap<>();
  private final Map<String, List<Place>> vacantByLeaf = new HashMap<>();

  private final Deque<Machine> oldestFirst = new ArrayDeque<>();

  Machines(MachineForm form, FaultyFleet faultyFleet, RandomGenerator random) {
    this.form = form;
    this.faultyFleet = faultyFleet;
    this.random = random;
  }

  /** Adds a machine that may leave again. */
  Commit add(long atMs, OrdinaryTenant tenant, String label) {
    Machine machine = arriving(atMs, tenant, label);
    byTenant.computeIfAbsent(tenant.name(), _ -> new ArrayDeque<>()).add(machine);
    oldestFirst.add(machine);
    return machine.arrival();
  }

  Commit addForGood(long atMs, OrdinaryTenant tenant, String label) {
    return arriving(atMs, tenant, label).arrival();
  }

  /** Removes that tenant's oldest machine, if it is old enough. */
  Optional<Commit> removeFrom(Tenant tenant, long atMs) {
    Deque<Machine> own = byTenant.getOrDefault(tenant.name(), new ArrayDeque<>());
    if (own.isEmpty() || atMs - own.getFirst().arrival().atMs() < SHORTEST_LIFE_MS) {
      return Optional.empty();
    }
    Machine machine = own.removeFirst();
    oldestFirst.remove(machine);
    var removal =
        new Commit(
            atMs,
            tenant,
            machine.arrival().label(),
            Expectation.COMMIT,
            machine.departure(),
            Map.of());
    // Beside a faulty switch the attachment may rightly stay with its tenant.
    if (!faultyFleet.affects(machine.arrival()) && !faultyFleet.affects(removal)) {
      Attachment attachment = machine.place().attachment();
      vacantByLeaf
          .computeIfAbsent(attachment.switchId(), _ -> new ArrayList<>())
          .add(new Place(attachment, machine.place().holders(), atMs + VACANT_MS));
    }
    return Optional.of(removal);
  }

  /** Removes the oldest machine of all, if it is old enough. */
  Optional<Commit> removeOldest(long atMs) {
    return Optional.ofNullable(oldestFirst.peekFirst())
        .flatMap(machine -> removeFrom(machine.tenant(), atMs));
  }

  private Machine arriving(long atMs, OrdinaryTenant tenant, String label) {
    int index = random.nextInt(tenant.sites().size());
    Clos.Node leaf = (index == 0 ? tenant.visitor() : tenant.sites().get(index)).leaf();
    Place place = placeOn(leaf, tenant, atMs);
    int number = arrivals.merge(tenant.name(), 1, Integer::sum);
    MachineForm.Life life = form.add(tenant, number, leaf, place.attachment());
    var arrival = new Commit(atMs, tenant, label, Expectation.COMMIT, life.arrival(), Map.of());
    return new Machine(tenant, place, arrival, life.departure());
  }

  private Place placeOn(Clos.Node leaf, Tenant tenant, long atMs) {
    List<Place> vacant = vacantByLeaf.getOrDefault(leaf.id(), new ArrayList<>());
    Place place =
        vacant.reversed().stream()
            .filter(one -> one.vacantFromMs() <= atMs && !one.holders().contains(tenant.name()))
            .findFirst()
            .orElseGet(() -> new Place(form.newAttachment(leaf), new HashSet<>(), atMs));
    vacant.remove(place);
    place.holders().add(tenant.name());
    return place;
  }
}
