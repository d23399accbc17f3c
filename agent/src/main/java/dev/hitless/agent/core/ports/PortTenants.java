package dev.hitless.agent.core.ports;

import static java.util.stream.Collectors.joining;

import dev.hitless.agent.core.ports.PortUse.Arrival;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tenants that a port has had on its present interface. Any other tenant's attachment that
 * comes back there may have been made for an earlier one.
 *
 * @param binding to that interface
 * @param tenants their numbers, the oldest first
 */
record PortTenants(String binding, SequencedSet<String> tenants) {
  /** More than a port can have at once. Beyond that, those that have left are forgotten. */
  private static final int MAX_TENANTS = 4_200;

  /** Before a tenant that only a refill may bring back. Alone, it stands for any. */
  private static final String AWAITED = "?";

  /** As that alone, while the port is not known to have had any other interface. */
  private static final String FORGOTTEN = "*";

  /** No interface has such a name. */
  private static final String UNNOTED = "/";

  /** Of a port whose tenants nobody has noted. */
  static final PortTenants UNKNOWN = new PortTenants(UNNOTED, setOf(AWAITED));

  /** Of one whose earlier interface is not known either, and may be the same. */
  static final PortTenants LOST = new PortTenants(UNNOTED, setOf(FORGOTTEN));

  static PortTenants parse(String note) {
    int at = note.indexOf('@');
    return new PortTenants(
        note.substring(at + 1), at < 1 ? setOf() : setOf(note.substring(0, at).split(",", -1)));
  }

  private static SequencedSet<String> setOf(String... tenants) {
    return new LinkedHashSet<>(List.of(tenants));
  }

  /**
   * Only those that are attached follow the port to another interface. But while some tenant stays,
   * the tables may be half refilled.
   */
  Optional<String> noteAfter(String next, Set<Integer> attached, @Nullable Arrival arrival) {
    var all = new LinkedHashSet<String>();
    boolean someStays =
        arrival != Arrival.REUSED
            && !next.equals(PortBindings.IN_DOUBT)
            && (awaitsAny() || attached.stream().anyMatch(this::awaitsRefill));
    if (next.equals(binding) || (someStays && arrival == Arrival.RESTORED)) {
      if (binding.equals(UNNOTED)) {
        return Optional.empty();
      }
      all.addAll(tenants);
    } else if (someStays) {
      tenants.forEach(each -> all.add(awaited(each)));
    }
    var present = new TreeSet<String>();
    attached.forEach(tenant -> present.add(tenant.toString()));
    present.forEach(tenant -> all.remove(AWAITED + tenant));
    if (!next.equals(PortBindings.IN_DOUBT)) {
      all.addAll(present);
    }
    if (all.size() > MAX_TENANTS) {
      all.stream()
          .filter(tenant -> !present.contains(tenant))
          .limit(all.size() + 1L - MAX_TENANTS)
          .toList()
          .forEach(all::remove);
      all.add(AWAITED);
    }
    return Optional.of(all.stream().collect(joining(",", "", "@" + next)));
  }

  private String awaited(String tenant) {
    if (tenant.equals(FORGOTTEN)) {
      return binding.equals(UNNOTED) || binding.equals(PortBindings.AWAITS) ? FORGOTTEN : AWAITED;
    }
    return tenant.startsWith(AWAITED) ? tenant : AWAITED + tenant;
  }

  boolean awaitsRefill(int tenant) {
    return awaitsAny()
        || Stream.of(Integer.toString(tenant), AWAITED + tenant).anyMatch(tenants::contains);
  }

  private boolean awaitsAny() {
    return tenants.contains(AWAITED) || mayBeUnchanged();
  }

  boolean areSeveral() {
    return tenants.stream().filter(each -> !List.of(AWAITED, FORGOTTEN).contains(each)).count() > 1;
  }

  boolean mayBeUnchanged() {
    return tenants.contains(FORGOTTEN);
  }

  boolean excludes(int tenant, String present) {
    return binding.equals(present) && !names(tenant, present);
  }

  boolean names(int tenant, String present) {
    return binding.equals(present) && tenants.contains(Integer.toString(tenant));
  }
}
