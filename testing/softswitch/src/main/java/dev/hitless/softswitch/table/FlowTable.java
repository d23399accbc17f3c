package dev.hitless.softswitch.table;

import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.flow.RareWords;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * One table. An entry is a row of nine longs, found in two ways: by the hash of its match under its
 * {@link Shapes#coarse coarse masks}, and in its {@link Groups group}. A lookup either scans the
 * packet's group or probes the hash once for each coarse shape, whichever is fewer steps.
 */
final class FlowTable {
  static final int NONE = Rows.NONE;

  // The match's values come first, then two longs, then four ints.
  private static final int COOKIE_COLUMN = Bits.WORDS;
  private static final int GROUP_COLUMN = COOKIE_COLUMN + 1;
  private static final int PRIORITY = 2 * (GROUP_COLUMN + 1);
  private static final int ACTIONS = PRIORITY + 1;
  private static final int NEXT_IN_BUCKET = ACTIONS + 1;

  /** Zero in a free row. */
  private static final int SHAPE = NEXT_IN_BUCKET + 1;

  private static final int WIDTH = SHAPE / 2 + 1;

  private final int id;
  private final Rows rows = new Rows(WIDTH);
  private final Shapes shapes = new Shapes();
  private final Shapes coarseShapes = new Shapes();
  private final ActionLists actionLists = new ActionLists();

  /** By row. Sparse, because most entries of a large table are never hit. */
  private final Int2LongOpenHashMap packets = new Int2LongOpenHashMap(1);

  /** By row, for the few entries that have any. */
  private final Int2ObjectOpenHashMap<RareWords> rareValues = new Int2ObjectOpenHashMap<>(1);

  private Chains chains = new Chains(rows, NEXT_IN_BUCKET);
  private Groups groups = new Groups(Bits.ZERO, rows, GROUP_COLUMN);
  private int size;

  FlowTable(int id) {
    this.id = id;
  }

  int size() {
    return size;
  }

  Flow flow(int row) {
    List<FlowAction> actions = actionLists.get(rows.getInt(row, ACTIONS));
    return new Flow(id, priority(row), rows.get(row, COOKIE_COLUMN), match(row), actions);
  }

  long packets(int row) {
    return packets.get(row);
  }

  void count(int row, long morePackets) {
    if (morePackets != 0) {
      packets.addTo(row, morePackets);
    }
  }

  /** The row of the entry with exactly this identity. */
  int find(int priority, FlowMatch match) {
    int hash = hash(match.values(), Shapes.coarse(match.masks()));
    for (int row = chains.first(hash); row != NONE; row = chains.after(row)) {
      if (priority(row) == priority
          && values(row).equals(match.values())
          && masks(row).equals(match.masks())) {
        return row;
      }
    }
    return NONE;
  }

  /** The row of the matching entry of highest priority. */
  int lookUp(Bits headers) {
    int group = groups.of(headers);
    int best = NONE;
    if (groups.size(group) <= coarseShapes.inUse().size()) {
      for (int row = groups.first(group); row != NONE; row = groups.after(row)) {
        best = better(best, row, headers);
      }
      return best;
    }
    for (Bits coarse : coarseShapes.inUse()) {
      for (int row = chains.first(hash(headers, coarse)); row != NONE; row = chains.after(row)) {
        best = better(best, row, headers);
      }
    }
    return best;
  }

  /** Visits the rows that the filter accepts. The visitor may replace or remove the one it has. */
  void select(FlowFilter filter, IntConsumer visitor) {
    boolean anyMatch = filter.match().masks().equals(Bits.ZERO);
    boolean anyPort = filter.outPort() == FlowFilter.ANY_PORT;
    for (int row = NONE + 1; row < rows.end(); row++) {
      if (filter.acceptsCookie(rows.get(row, COOKIE_COLUMN))
          && rows.getInt(row, SHAPE) != 0
          && (anyMatch || filter.match().includes(match(row)))
          && (anyPort || filter.accepts(flow(row)))) {
        visitor.accept(row);
      }
    }
  }

  /** Adds an entry whose identity is new. */
  int insert(Flow flow) {
    Bits masks = flow.match().masks();
    int row = rows.allocate();
    Bits sharedMasks = size == 0 ? masks : masks.and(groups.sharedMasks);
    if (chains.outgrown() || !sharedMasks.equals(groups.sharedMasks)) {
      reindex(sharedMasks);
    }
    flow.match().values().write(rows.page(row), rows.offset(row));
    if (!flow.match().values().rare().isZero()) {
      rareValues.put(row, flow.match().values().rare());
    }
    rows.setInt(row, SHAPE, shapes.acquire(masks));
    coarseShapes.acquire(Shapes.coarse(masks));
    rows.setInt(row, PRIORITY, flow.priority());
    replace(row, flow);
    addToIndexes(row);
    size++;
    return row;
  }

  /** Gives an entry the cookie and actions of another with the same identity. */
  void replace(int row, Flow flow) {
    int before = rows.getInt(row, ACTIONS);
    rows.set(row, COOKIE_COLUMN, flow.cookie());
    rows.setInt(row, ACTIONS, actionLists.acquire(flow.actions()));
    actionLists.release(before);
  }

  void remove(int row) {
    Bits masks = masks(row);
    chains.remove(hash(values(row), Shapes.coarse(masks)), row);
    groups.remove(groups.of(values(row)), row);
    actionLists.release(rows.getInt(row, ACTIONS));
    shapes.release(masks);
    coarseShapes.release(Shapes.coarse(masks));
    packets.remove(row);
    rareValues.remove(row);
    rows.free(row);
    size--;
  }

  private int better(int best, int row, Bits headers) {
    boolean outranks = best == NONE || priority(row) > priority(best);
    return outranks && headers.and(masks(row)).equals(values(row)) ? row : best;
  }

  /** Rare: the rows must double, or the shared masks lose a bit, which they don't get back. */
  private void reindex(Bits sharedMasks) {
    chains = new Chains(rows, NEXT_IN_BUCKET);
    groups = new Groups(sharedMasks, rows, GROUP_COLUMN);
    select(FlowFilter.ALL, this::addToIndexes);
  }

  private void addToIndexes(int row) {
    chains.add(hash(values(row), Shapes.coarse(masks(row))), row);
    groups.add(groups.of(values(row)), row);
  }

  private static int hash(Bits bits, Bits coarse) {
    return 31 * bits.and(coarse).hashCode() + coarse.hashCode();
  }

  private int priority(int row) {
    return rows.getInt(row, PRIORITY);
  }

  private FlowMatch match(int row) {
    return new FlowMatch(values(row), masks(row));
  }

  private Bits values(int row) {
    RareWords rare =
        rareValues.isEmpty() ? RareWords.ZERO : rareValues.getOrDefault(row, RareWords.ZERO);
    return Bits.read(rows.page(row), rows.offset(row), rare);
  }

  private Bits masks(int row) {
    return shapes.get(rows.getInt(row, SHAPE));
  }
}
