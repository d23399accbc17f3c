package dev.hitless.network.compile;

import dev.hitless.network.source.Effort;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.network.source.Selection;
import dev.hitless.policy.Prefix;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The prefixes in which a connection must end for a rule to decide about the ICMP errors that enter
 * at one switch. A router behind a gateway sends them from an address that no rule need name, so
 * the groups of their source say nothing. See journal/bugs/icmp-error-outlives-its-rule.md.
 */
final class ConnectionEnds {
  /** Each costs an entry for each of a rule's ports, where a group costs one for all. */
  private static final int MAX_PREFIXES = 256;

  private final Regions regions;
  private final Effort effort;
  private final boolean mayHaveRouters;

  /** The regions that its senders hold. No error about a connection to another comes from here. */
  private final BitSet own;

  private final Map<Selection, Optional<List<Prefix>>> known = new HashMap<>();

  ConnectionEnds(Regions regions, List<Endpoint> senders, BitSet own, Effort effort) {
    this.regions = regions;
    this.effort = effort;
    mayHaveRouters = senders.stream().anyMatch(each -> !each.address().isSingle());
    this.own = own;
  }

  boolean mayHaveRouters() {
    return mayHaveRouters;
  }

  /** Prefixes that don't overlap, and make up that side here. Empty if it would take too many. */
  Optional<List<Prefix>> of(Selection side) {
    return known.computeIfAbsent(
        side,
        _ -> {
          var prefixes = new ArrayList<Prefix>();
          Prefix all = regions.version().any();
          cover(regions.of(side), all, -1, prefixes);
          return prefixes.size() > MAX_PREFIXES ? Optional.empty() : Optional.of(prefixes);
        });
  }

  /**
   * @param around the region of the longest named prefix that holds this one, or a negative number
   */
  private void cover(BitSet side, Prefix prefix, int around, List<Prefix> prefixes) {
    effort.spend(1);
    int named = regions.of(prefix);
    int outer = named >= 0 ? named : around;
    BitSet inside = new BitSet();
    inside.set(named >= 0 ? named : -1 - named, regions.endOf(prefix));
    if (outer >= 0) {
      inside.set(outer);
    }
    inside.and(own);
    if (!inside.intersects(side) || prefixes.size() > MAX_PREFIXES) {
      return;
    }
    inside.andNot(side);
    if (inside.isEmpty() && outer >= 0 && side.get(outer)) {
      prefixes.add(prefix);
    } else if (!prefix.isSingle()) {
      cover(side, prefix.first().withLength(prefix.length() + 1), outer, prefixes);
      cover(side, prefix.last().withLength(prefix.length() + 1), outer, prefixes);
    }
  }
}
