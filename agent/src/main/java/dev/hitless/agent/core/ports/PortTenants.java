package dev.hitless.agent.core.ports;

import static java.util.stream.Collectors.joining;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The tenants that a port has had since it passed to another interface. Any other tenant's
 * attachment that comes back there was made for an earlier one.
 *
 * @param binding to that interface
 * @param tenants their numbers
 */
record PortTenants(String binding, Set<String> tenants) {
  /** An interface with more is a trunk, and anybody's. */
  private static final int MAX_TENANTS = 16;

  static PortTenants parse(String note) {
    int at = note.indexOf('@');
    return new PortTenants(
        note.substring(at + 1),
        at < 1 ? Set.of() : Set.copyOf(List.of(note.substring(0, at).split(",", -1))));
  }

  /** While some tenant stays, a new binding is an operator's, or another name for the same. */
  Optional<String> noteAfter(String next, Set<Integer> attached) {
    var all = new TreeSet<String>();
    if (!next.equals(PortBindings.IN_DOUBT)) {
      attached.forEach(tenant -> all.add(tenant.toString()));
    }
    if (next.equals(binding) || !Collections.disjoint(all, tenants)) {
      all.addAll(tenants);
    }
    return all.size() > MAX_TENANTS
        ? Optional.empty()
        : Optional.of(all.stream().collect(joining(",", "", "@" + next)));
  }

  boolean excludes(int tenant, String present) {
    return binding.equals(present) && !tenants.contains(Integer.toString(tenant));
  }
}
