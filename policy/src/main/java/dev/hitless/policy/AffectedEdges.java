package dev.hitless.policy;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds where a packet can enter and be treated differently by two policies. Such a packet follows
 * rules that both have until it meets an entry that differs, so the search goes backwards from
 * those entries. It looks only at switch ports and addresses, which all fragments of a datagram
 * share, and so may find too much, never too little.
 */
public final class AffectedEdges {
  /** A change that more traffic than this can meet isn't worth the search. */
  private static final int MAX_ARRIVALS = 64;

  /** It runs on a deciding thread, for each live version, and every owner must give up alike. */
  private static final int MAX_ENTRIES_READ = 100_000;

  /** An entry whose label alone is looked at is not unpacked. */
  private static final int SKIMMED_PER_READ = 16;

  /** Packets that arrive at a switch. */
  private record Arrival(SwitchId at, int inPort, Prefix ipSrc, Prefix ipDst) {}

  private final Policy before;
  private final Fabric fabric;
  private final Set<Arrival> found = new HashSet<>();
  private final Deque<Arrival> untraced = new ArrayDeque<>();
  private final boolean usesUnderlay;
  private long entriesRead;

  private AffectedEdges(Policy before, Fabric fabric) {
    this.before = before;
    this.fabric = fabric;
    usesUnderlay = before.usesUnderlay();
  }

  /**
   * A packet that enters at any other switch than these hits the same entries under both policies.
   *
   * @return empty if it may be any switch
   */
  public static Optional<Set<SwitchId>> of(Policy before, Policy after, Fabric fabric) {
    var search = new AffectedEdges(before, fabric);
    List<SwitchId> changed = before.switchesThatDifferFrom(after);
    // A new machine usually changes every edge, and each is then found whatever the search does.
    if (changed.size() > MAX_ARRIVALS
        || (changed.size() >= before.edgeCount()
            && before.edgeCount() > 1
            && changed.containsAll(before.edges()))) {
      return Optional.empty();
    }
    for (int i = 0; i < changed.size() && search.isNarrow(); i++) {
      SwitchId id = changed.get(i);
      Edit edit = Edit.between(before.sliceOn(id), after.sliceOn(id));
      if (search.mayRead(edit.delete().size() + edit.put().size())) {
        edit.delete().with(edit.put()).forEach(entry -> search.startFrom(id, entry));
      }
    }
    while (search.isNarrow() && !search.untraced.isEmpty()) {
      search.traceBack(search.untraced.remove());
    }
    return search.isNarrow()
        ? Optional.of(search.found.stream().map(Arrival::at).collect(Collectors.toSet()))
        : Optional.empty();
  }

  private boolean isNarrow() {
    return found.size() <= MAX_ARRIVALS && entriesRead <= MAX_ENTRIES_READ;
  }

  private boolean mayRead(int entries) {
    entriesRead += entries;
    return isNarrow();
  }

  /** Any packet at a switch may enter or leave by one of its attachments. */
  private void startFrom(SwitchId id, Entry changed) {
    Match match = changed instanceof Rule rule ? rule.match() : Match.ALL;
    add(new Arrival(id, match.inPort(), match.ipSrc(), match.ipDst()));
  }

  private void traceBack(Arrival arrival) {
    if (usesUnderlay
        && arrival.inPort() == Match.ANY
        && mayRead(before.ruleCount() / SKIMMED_PER_READ)) {
      before
          .sendersTowards(arrival.at(), fabric)
          .filter(from -> mayRead(before.sliceOn(from).size()))
          .forEach(
              from ->
                  addSenders(
                      arrival,
                      from,
                      action ->
                          action instanceof Action.Towards to && to.target().equals(arrival.at())));
    }
    fabric
        .require(arrival.at())
        .links()
        .forEach(
            (port, link) -> {
              if (arrival.inPort() == Match.ANY || arrival.inPort() == port) {
                traceBack(arrival, link.peer());
              }
            });
  }

  private void traceBack(Arrival arrival, Port from) {
    Slice slice = before.sliceOn(from.switchId());
    if (!mayRead(slice.size()) || !slice.sendsTo(port -> port == from.number())) {
      return;
    }
    addSenders(
        arrival,
        from.switchId(),
        action -> action instanceof Action.Output to && to.port() == from.number());
  }

  private void addSenders(Arrival arrival, SwitchId from, Predicate<Action> leadsThere) {
    for (Rule rule : before.sliceOn(from).rules()) {
      if (leadsThere.test(rule.action())) {
        Optional<Prefix> ipSrc = common(arrival.ipSrc(), rule.match().ipSrc());
        Optional<Prefix> ipDst = common(arrival.ipDst(), rule.match().ipDst());
        if (ipSrc.isPresent() && ipDst.isPresent()) {
          add(new Arrival(from, rule.match().inPort(), ipSrc.get(), ipDst.get()));
        }
      }
    }
  }

  private void add(Arrival arrival) {
    if (isNarrow() && found.add(arrival)) {
      untraced.add(arrival);
    }
  }

  /** A changed attachment concerns both versions of IP, so here a prefix of no length has both. */
  private static Optional<Prefix> common(Prefix one, Prefix other) {
    if (one.length() == 0 || other.length() == 0) {
      return Optional.of(one.length() == 0 ? other : one);
    }
    return one.overlaps(other)
        ? Optional.of(one.length() > other.length() ? one : other)
        : Optional.empty();
  }
}
