package dev.hitless.simulation.check;

import dev.hitless.openflow.flow.Flow;
import dev.hitless.policy.Entry;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** What one switch's tables really hold for one tenant. */
final class Holding {
  private final Set<Flow> flows = new LinkedHashSet<>();
  private final Map<Flow, Set<Entry>> entriesByRow = new HashMap<>();
  private List<Flow> rows = List.of();
  private int stamp;

  void change(Collection<Flow> removed, Collection<Flow> added) {
    removed.forEach(flows::remove);
    flows.addAll(added);
    entriesByRow.clear();
    rows = in(Layout.VERSIONS);
    stamp = in(Layout.STAMPS).stream().mapToInt(Layout::stampOf).max().orElse(0);
  }

  void clear() {
    change(List.copyOf(flows), List.of());
  }

  List<Flow> in(int table) {
    return flows.stream().filter(flow -> flow.table() == table).toList();
  }

  int flowCount() {
    return flows.size();
  }

  List<Flow> rows() {
    return rows;
  }

  /** 0 if it stamps nothing. */
  int stamp() {
    return stamp;
  }

  SortedSet<Integer> admittedPlaces() {
    var places = new TreeSet<Integer>();
    in(Layout.ATTACHMENTS).stream()
        .filter(Layout::admits)
        .map(Layout::placeOf)
        .forEach(places::add);
    return places;
  }

  /** The rules and attachments that a packet of that version meets; empty if it is dropped. */
  Optional<Set<Entry>> seenBy(int version) {
    Flow taken = null;
    for (Flow row : rows) {
      if (Layout.isOpenEnded(row)
          ? taken == null && Layout.versionOf(row) <= version
          : Layout.versionOf(row) == version) {
        taken = row;
      }
    }
    return Optional.ofNullable(taken).map(row -> entriesByRow.computeIfAbsent(row, this::shownBy));
  }

  private Set<Entry> shownBy(Flow row) {
    var entries = new LinkedHashSet<Entry>();
    for (Flow flow : flows) {
      boolean isEntry = flow.table() == Layout.RULES || flow.table() == Layout.DELIVERY;
      if (isEntry && Layout.shows(row, flow)) {
        entries.add(Layout.entryOf(flow));
      }
    }
    return entries;
  }

  @Override
  public String toString() {
    return "rows %s, stamp %d, %d flows"
        .formatted(rows.stream().map(Layout::versionOf).sorted().toList(), stamp, flows.size());
  }
}
