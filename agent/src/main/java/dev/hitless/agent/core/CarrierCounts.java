package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.LinkEntries;
import dev.hitless.openflow.flow.Flow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the links that have lost their carrier while no agent was told. The switch counts each
 * port's changes of carrier, and a link's entries note the count that they have allowed for.
 */
final class CarrierCounts {
  private final Map<Integer, Long> noted = new HashMap<>();

  /** By port, how many changes this agent was told of that are not yet in the count. */
  private final Map<Integer, Long> told = new HashMap<>();

  private Event.CarriersCounted last = new Event.CarriersCounted(Map.of(), 0);
  private boolean isOn;

  void recall(List<Flow> fixtures) {
    noted.putAll(LinkEntries.carrierCountsAmong(fixtures));
    isOn |= !noted.isEmpty();
  }

  /** The switch has restarted, and counts afresh. */
  void forget() {
    noted.clear();
  }

  void adopt(Set<Integer> links) {
    isOn = true;
    noted.keySet().retainAll(links);
    links.forEach(port -> noted.putIfAbsent(port, last.of(port)));
  }

  /** 0 if none is known. */
  long noted(int port) {
    return noted.getOrDefault(port, 0L);
  }

  Event.CarriersCounted last() {
    return last;
  }

  void onChange(int port) {
    told.merge(port, 1L, Long::sum);
  }

  /** Any port may become a link's. */
  void keep(Event.CarriersCounted counted) {
    last = counted;
    told.keySet().removeIf(port -> noted(port) == 0);
  }

  static boolean areOfOneInterface(long earlier, long later) {
    return later > earlier && later - earlier < Event.CarriersCounted.CHANGES;
  }

  /** Also notes that count, so the caller must close the link if so. */
  boolean showsUntoldChange(int port, long count) {
    long before = noted(port);
    if (!isOn || count == 0 || count == before) {
      return false;
    }
    noted.put(port, count);
    long known = told.getOrDefault(port, 0L);
    long changes = areOfOneInterface(before, count) ? count - before : Math.max(known, 1);
    told.put(port, Math.max(known - changes, 0));
    return before != 0 && changes > known;
  }
}
