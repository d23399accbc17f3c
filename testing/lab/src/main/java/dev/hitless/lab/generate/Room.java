package dev.hitless.lab.generate;

import dev.hitless.checker.model.Entry;
import dev.hitless.checker.model.Rule;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sizes each rule table from what it starts with and the most that commits could add. */
final class Room {
  private static final double USUAL_FILL = 0.85;
  private static final int SMALLEST_TABLE = 200;

  /** How many of its largest changes a usual table holds side by side, however small its load. */
  private static final int CHANGES_AT_ONCE = 8;

  private final Map<String, Integer> load = new HashMap<>();
  private final Map<String, Integer> growth = new HashMap<>();
  private final Map<String, Integer> shrinkage = new HashMap<>();
  private final Map<String, Integer> largestChange = new HashMap<>();
  private final Map<String, Integer> fixedCapacities = new HashMap<>();

  static Map<String, Integer> rulesBySwitch(List<Entry> entries) {
    var counts = new HashMap<String, Integer>();
    for (Entry entry : entries) {
      if (entry instanceof Rule) {
        counts.merge(entry.switchId(), 1, Integer::sum);
      }
    }
    return counts;
  }

  void addLoad(List<Entry> entries) {
    Map<String, Integer> counts = rulesBySwitch(entries);
    synchronized (this) {
      counts.forEach((id, count) -> load.merge(id, count, Integer::sum));
    }
  }

  /** Leaves room for either shape of a feature, and for the change between them. */
  synchronized void allowFor(Feature feature) {
    Map<String, Integer> even = rulesBySwitch(feature.atStep().apply(0));
    Map<String, Integer> odd = rulesBySwitch(feature.atStep().apply(1));
    addExcess(odd, even, growth);
    addExcess(even, odd, shrinkage);
  }

  private void addExcess(
      Map<String, Integer> shape, Map<String, Integer> other, Map<String, Integer> sums) {
    shape.forEach(
        (id, count) -> {
          largestChange.merge(id, count, Math::max);
          sums.merge(id, Math.max(0, count - other.getOrDefault(id, 0)), Integer::sum);
        });
  }

  /** Leaves room on that switch for so many rules more. */
  synchronized void allowFor(String id, int rules) {
    growth.merge(id, rules, Integer::sum);
  }

  synchronized int load(String id) {
    return load.getOrDefault(id, 0);
  }

  synchronized long totalLoad() {
    return load.values().stream().mapToLong(count -> count).sum();
  }

  /** The least free room in which every allowed change is sure to fit, given time to collect. */
  synchronized int reserve(String id) {
    return growth.getOrDefault(id, 0) + largestChange.getOrDefault(id, 0);
  }

  /** The reserve, and all that the allowed changes could free. */
  synchronized int mostFree(String id) {
    return reserve(id) + shrinkage.getOrDefault(id, 0);
  }

  synchronized void fix(String id, int capacity) {
    fixedCapacities.put(id, capacity);
  }

  synchronized int capacity(String id) {
    int needed = load(id) + reserve(id) + CHANGES_AT_ONCE * largestChange.getOrDefault(id, 0);
    int usual = (int) Math.ceil(load(id) / USUAL_FILL);
    return fixedCapacities.getOrDefault(id, Math.max(SMALLEST_TABLE, Math.max(needed, usual)));
  }
}
