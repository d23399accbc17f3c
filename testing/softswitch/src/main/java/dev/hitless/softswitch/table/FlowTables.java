package dev.hitless.softswitch.table;

import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.FlowSink;
import dev.hitless.openflow.flow.FragmentMode;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.softswitch.table.TableChange.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * All of one switch's tables. Not thread-safe: forwarding and changing take turns, which is why no
 * packet sees half of a bundle.
 */
public final class FlowTables {
  public static final int COUNT = 64;

  private final @Nullable FlowTable[] tables = new FlowTable[COUNT];
  private final int[] limits = new int[COUNT];
  private final Connections connections = new Connections();
  private final long[] lookups = new long[COUNT];
  private final long[] matches = new long[COUNT];
  private FragmentMode fragmentMode = FragmentMode.NORMAL;

  /** Every table starts with {@code capacity} as its limit, and takes memory only as it fills. */
  public FlowTables(int capacity) {
    Arrays.fill(limits, capacity);
  }

  public static boolean exists(int table) {
    return table >= 0 && table < COUNT;
  }

  public int size(int table) {
    FlowTable entries = tables[table];
    return entries == null ? 0 : entries.size();
  }

  public long lookups(int table) {
    return lookups[table];
  }

  public long matches(int table) {
    return matches[table];
  }

  public int limit(int table) {
    return limits[table];
  }

  public Connections connections() {
    return connections;
  }

  public FragmentMode fragmentMode() {
    return fragmentMode;
  }

  /** Like Open vSwitch, ignores a request to reassemble. */
  public void setFragmentMode(FragmentMode mode) {
    if (mode != FragmentMode.REASSEMBLE) {
      fragmentMode = mode;
    }
  }

  /** Throws what {@link #setLimit} would. */
  public void checkLimit(int table, int limit) {
    OpenFlowError.BAD_LIMIT_TABLE.unless(exists(table));
    OpenFlowError.BAD_LIMIT.unless(limit >= size(table));
  }

  public void setLimit(int table, int limit) {
    checkLimit(table, limit);
    limits[table] = limit;
  }

  /**
   * Makes the changes in order, or throws {@link dev.hitless.openflow.flow.OpenFlowException} and
   * makes none. Each must fit when its turn comes.
   */
  public TableChange apply(List<FlowMod> mods) {
    mods.forEach(Validation::check);
    var change = new TableChange();
    int position = 0;
    for (FlowMod mod : mods) {
      if (!apply(mod, change.steps)) {
        change.steps.reversed().forEach(this::undo);
        throw new TableFullException(position);
      }
      position++;
    }
    return change;
  }

  /** The entry that a packet hits in a table, which counts it. */
  public @Nullable Flow hit(int table, Bits headers) {
    lookups[table]++;
    FlowTable entries = tables[table];
    if (entries == null) {
      return null;
    }
    int row = entries.lookUp(headers);
    if (row == FlowTable.NONE) {
      return null;
    }
    matches[table]++;
    entries.count(row, 1);
    return entries.flow(row);
  }

  public void forEach(FlowFilter filter, FlowSink sink) {
    select(filter, (table, row) -> sink.accept(table.flow(row), table.packets(row)));
  }

  public List<Flow> flows(FlowFilter filter) {
    List<Flow> flows = new ArrayList<>();
    forEach(filter, (flow, _) -> flows.add(flow));
    return flows;
  }

  /** False if there is no room. */
  private boolean apply(FlowMod mod, List<Step> steps) {
    switch (mod) {
      case FlowMod.Add(Flow flow) -> {
        return add(flow, steps);
      }
      case FlowMod.Modify m -> select(m.filter(), modifier(m.actions(), steps));
      case FlowMod.ModifyStrict m -> select(m.filter(), m.priority(), modifier(m.actions(), steps));
      case FlowMod.Delete m -> select(m.filter(), remover(steps));
      case FlowMod.DeleteStrict m -> select(m.filter(), m.priority(), remover(steps));
    }
    return true;
  }

  private boolean add(Flow flow, List<Step> steps) {
    FlowTable table = table(flow.table());
    int row = table.find(flow.priority(), flow.match());
    if (row != FlowTable.NONE) {
      steps.add(new Step(table.flow(row), 0, flow));
      table.replace(row, flow);
      return true;
    }
    if (table.size() >= limits[flow.table()]) {
      return false;
    }
    table.insert(flow);
    steps.add(new Step(null, 0, flow));
    return true;
  }

  private static ObjIntConsumer<FlowTable> modifier(List<FlowAction> actions, List<Step> steps) {
    return (table, row) -> {
      Flow before = table.flow(row);
      Flow after = before.withActions(actions);
      steps.add(new Step(before, 0, after));
      table.replace(row, after);
    };
  }

  private static ObjIntConsumer<FlowTable> remover(List<Step> steps) {
    return (table, row) -> {
      steps.add(new Step(table.flow(row), table.packets(row), null));
      table.remove(row);
    };
  }

  private void undo(Step step) {
    Flow before = step.before();
    Flow entry = before != null ? before : Objects.requireNonNull(step.after());
    FlowTable table = table(entry.table());
    int row = table.find(entry.priority(), entry.match());
    if (before == null) {
      table.remove(row);
    } else if (row == FlowTable.NONE) {
      table.count(table.insert(before), step.packetsBefore());
    } else {
      table.replace(row, before);
    }
  }

  private void select(FlowFilter filter, ObjIntConsumer<FlowTable> visitor) {
    forTables(filter, table -> table.select(filter, row -> visitor.accept(table, row)));
  }

  private void select(FlowFilter filter, int priority, ObjIntConsumer<FlowTable> visitor) {
    forTables(
        filter,
        table -> {
          int row = table.find(priority, filter.match());
          if (row != FlowTable.NONE && filter.accepts(table.flow(row))) {
            visitor.accept(table, row);
          }
        });
  }

  private void forTables(FlowFilter filter, Consumer<FlowTable> visitor) {
    boolean all = filter.table() == FlowFilter.ALL_TABLES;
    OpenFlowError.BAD_STATISTICS_TABLE.unless(all || exists(filter.table()));
    for (int id = all ? 0 : filter.table(); id < (all ? COUNT : filter.table() + 1); id++) {
      FlowTable table = tables[id];
      if (table != null) {
        visitor.accept(table);
      }
    }
  }

  private FlowTable table(int id) {
    FlowTable table = tables[id];
    if (table == null) {
      table = new FlowTable(id);
      tables[id] = table;
    }
    return table;
  }
}
