package dev.hitless.lab.observe;

import dev.hitless.checker.history.Event;
import dev.hitless.checker.model.Entry;
import dev.hitless.checker.model.Fabric;
import dev.hitless.checker.model.Rule;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.plane.BundleEffect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Follows every change that the switches report to their tables: for the history, and for the
 * report's counts of table use, uncollected rules and rules rewritten without need.
 */
public final class TableWatch {
  private final Recorder recorder;
  private final Activity activity;
  private final Fabric fabric;
  private final Map<String, RuleTable> tables = new ConcurrentHashMap<>();
  private final Tally rewritten = new Tally();
  private final Tally uncollected = new Tally();
  private volatile long lastChangeNanos = System.nanoTime();

  /** How full the rule tables are, in percent. */
  public record Use(double overall, double fullest) {}

  private record TenantRule(int tenant, Rule rule) {}

  /** One bundle's effect on one tenant. */
  private record SliceChange(List<Entry> removed, List<Entry> added) {}

  private static final class RuleTable {
    int size;
    int peak;

    /** Since when each rule has served only some of the live versions. */
    final Map<TenantRule, Long> versionedSince = new HashMap<>();
  }

  public TableWatch(Recorder recorder, Activity activity, Fabric fabric) {
    this.recorder = recorder;
    this.activity = activity;
    this.fabric = fabric;
  }

  /** Follows this switch from now on, or afresh after a reboot. Its table must be at rest. */
  public void follow(String switchId, int rules) {
    var table = new RuleTable();
    table.size = rules;
    table.peak = rules;
    tables.put(switchId, table);
  }

  void onChange(BundleEffect change) {
    lastChangeNanos = System.nanoTime();
    RuleTable table = tables.get(change.switchId());
    if (table == null) {
      return;
    }
    Map<Integer, SliceChange> slices = new TreeMap<>();
    change.removed().forEach(flow -> note(change, flow, slices, SliceChange::removed));
    change.added().forEach(flow -> note(change, flow, slices, SliceChange::added));
    slices.forEach(
        (tenant, slice) ->
            recorder.record(
                names ->
                    new Event.TableChanged(
                        change.switchId(),
                        names.apply(tenant),
                        change.timeNanos(),
                        change.spreadNanos(),
                        slice.removed(),
                        slice.added())));
    Set<Integer> collecting = tenantsThatLoseRows(change);
    collecting.forEach(tenant -> recorder.tenant(tenant).ifPresent(activity::onRowsRemoved));
    synchronized (table) {
      account(table, change, collecting);
    }
  }

  private static Set<Integer> tenantsThatLoseRows(BundleEffect change) {
    Map<Integer, Integer> lost = new HashMap<>();
    in(Flows.VERSIONS, change.removed())
        .forEach(row -> lost.merge(Flows.tenant(row), 1, Integer::sum));
    in(Flows.VERSIONS, change.added())
        .forEach(row -> lost.merge(Flows.tenant(row), -1, Integer::sum));
    lost.values().removeIf(rows -> rows <= 0);
    return lost.keySet();
  }

  public boolean quietFor(Duration length) {
    return System.nanoTime() - lastChangeNanos > length.toNanos();
  }

  /** The use now, with the fullest that any table was since the last call. */
  public Use sampleUse() {
    long rules = 0;
    long capacity = 0;
    double fullest = 0;
    for (var entry : tables.entrySet()) {
      int limit = Math.max(1, fabric.capacities().getOrDefault(entry.getKey(), 0));
      RuleTable table = entry.getValue();
      synchronized (table) {
        rules += table.size;
        capacity += limit;
        fullest = Math.max(fullest, 100.0 * table.peak / limit);
        table.peak = table.size;
      }
    }
    return new Use(100.0 * rules / Math.max(1, capacity), fullest);
  }

  /** Rules written for tenants that had no commit under way, and no version collected. */
  public Tally rewritten() {
    return rewritten;
  }

  /**
   * Goes up when a prepare marks a rule for an older version only, and down when it is removed.
   * Which marked rules are on their way out is known only then, so this is complete at the end.
   */
  public Tally uncollected() {
    for (RuleTable table : tables.values()) {
      synchronized (table) {
        table.versionedSince.values().forEach(since -> uncollected.add(since, 1));
        table.versionedSince.clear();
      }
    }
    return uncollected;
  }

  private void note(
      BundleEffect change,
      Flow flow,
      Map<Integer, SliceChange> slices,
      Function<SliceChange, List<Entry>> side) {
    Flows.entry(change.switchId(), flow, recorder.labelled())
        .ifPresent(
            entry ->
                side.apply(
                        slices.computeIfAbsent(
                            Flows.tenant(flow),
                            _ -> new SliceChange(new ArrayList<>(), new ArrayList<>())))
                    .add(entry));
  }

  private void account(RuleTable table, BundleEffect change, Set<Integer> collecting) {
    Map<TenantRule, Long> gone = new HashMap<>();
    for (Flow flow : in(Flows.RULES, change.removed())) {
      table.size--;
      TenantRule rule =
          new TenantRule(
              Flows.tenant(flow), Flows.rule(change.switchId(), flow, recorder.labelled()));
      Long since = table.versionedSince.remove(rule);
      if (since != null) {
        gone.put(rule, since);
      }
    }
    for (Flow flow : in(Flows.RULES, change.added())) {
      table.size++;
      TenantRule rule =
          new TenantRule(
              Flows.tenant(flow), Flows.rule(change.switchId(), flow, recorder.labelled()));
      Long since = gone.remove(rule);
      if (Flows.isVersioned(flow)) {
        table.versionedSince.put(rule, since == null ? change.timeNanos() : since);
      }
      if (recorder
          .tenant(rule.tenant())
          .filter(_ -> !collecting.contains(rule.tenant()))
          .filter(tenant -> !activity.settling().had(tenant, change.timeNanos()))
          .filter(
              tenant -> !activity.settling().had(tenant, change.timeNanos() + change.spreadNanos()))
          .isPresent()) {
        rewritten.add(change.timeNanos(), 1);
      }
    }
    table.peak = Math.max(table.peak, table.size);
    gone.values().forEach(since -> uncollected.add(since, 1));
    uncollected.add(change.timeNanos(), -gone.size());
  }

  private static List<Flow> in(int table, List<Flow> flows) {
    return flows.stream().filter(flow -> flow.table() == table).toList();
  }
}
