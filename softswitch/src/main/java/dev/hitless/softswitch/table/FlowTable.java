package dev.hitless.softswitch.table;

import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.Match;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One table. An entry is a slot in parallel arrays, found in two ways: by the hash of its match
 * under its {@link Shapes#coarse coarse masks}, and in its {@link Groups group}. A lookup either
 * scans the packet's group or probes the hash once for each coarse shape, whichever is fewer steps.
 */
final class FlowTable {
  static final int NONE = Chains.END;

  private static final int FIRST_SLOTS = 4;

  private final int id;
  private final Shapes shapes = new Shapes();
  private final Shapes coarseShapes = new Shapes();
  private final ActionLists actionLists = new ActionLists();

  /** By slot. Sparse, because most entries of a large table are never hit. */
  private final Int2LongOpenHashMap packets = new Int2LongOpenHashMap(FIRST_SLOTS);

  private long[] values = new long[FIRST_SLOTS * Bits.WORDS];
  private long[] cookies = new long[FIRST_SLOTS];
  private char[] priorities = new char[FIRST_SLOTS];
  private int[] actions = new int[FIRST_SLOTS];

  /** Null in a free slot. */
  private @Nullable Bits[] shapeOf = new Bits[FIRST_SLOTS];

  /** The next slot of the same bucket, or the next free one. */
  private int[] chain = new int[FIRST_SLOTS];

  private int[] buckets = new int[FIRST_SLOTS];
  private Groups groups = new Groups(Bits.ZERO, FIRST_SLOTS);
  private int firstFree = NONE;
  private int firstUnused = NONE + 1;
  private int size;

  FlowTable(int id) {
    this.id = id;
  }

  int size() {
    return size;
  }

  Flow flow(int slot) {
    return new Flow(
        id, priorities[slot], cookies[slot], match(slot), actionLists.get(actions[slot]));
  }

  long packets(int slot) {
    return packets.get(slot);
  }

  void count(int slot, long morePackets) {
    if (morePackets != 0) {
      packets.addTo(slot, morePackets);
    }
  }

  /** The slot of the entry with exactly this identity. */
  int find(int priority, Match match) {
    for (int slot = buckets[bucket(match.values(), Shapes.coarse(match.masks()))];
        slot != NONE;
        slot = chain[slot]) {
      if (priorities[slot] == priority
          && values(slot).equals(match.values())
          && masks(slot).equals(match.masks())) {
        return slot;
      }
    }
    return NONE;
  }

  /** The slot of the matching entry of highest priority. */
  int lookUp(Bits headers) {
    int group = groups.of(headers);
    int best = NONE;
    if (groups.size(group) <= coarseShapes.inUse().size()) {
      for (int slot = groups.first(group); slot != NONE; slot = groups.after(slot)) {
        best = better(best, slot, headers);
      }
      return best;
    }
    for (Bits coarse : coarseShapes.inUse()) {
      for (int slot = buckets[bucket(headers, coarse)]; slot != NONE; slot = chain[slot]) {
        best = better(best, slot, headers);
      }
    }
    return best;
  }

  /** Visits the slots that the filter accepts. The visitor may replace or remove the one it has. */
  void select(FlowFilter filter, IntConsumer visitor) {
    boolean anyMatch = filter.match().masks().equals(Bits.ZERO);
    boolean anyPort = filter.outPort() == FlowFilter.ANY_PORT;
    for (int slot = NONE + 1; slot < firstUnused; slot++) {
      if (filter.acceptsCookie(cookies[slot])
          && shapeOf[slot] != null
          && (anyMatch || filter.match().includes(match(slot)))
          && (anyPort || filter.accepts(flow(slot)))) {
        visitor.accept(slot);
      }
    }
  }

  /** Adds an entry whose identity is new. The arrays grow no further than the limit needs. */
  int insert(Flow flow, int limit) {
    Bits masks = flow.match().masks();
    if (size == 0 ? !masks.equals(groups.sharedMasks) : !masks.covers(groups.sharedMasks)) {
      regroup(size == 0 ? masks : masks.and(groups.sharedMasks));
    }
    int slot = allocate(limit);
    flow.match().values().write(values, slot * Bits.WORDS);
    shapeOf[slot] = shapes.acquire(masks);
    coarseShapes.acquire(Shapes.coarse(masks));
    priorities[slot] = (char) flow.priority();
    cookies[slot] = flow.cookie();
    actions[slot] = actionLists.acquire(flow.actions());
    Chains.link(buckets, bucket(slot), chain, slot);
    groups.add(groups.of(values(slot)), slot);
    size++;
    return slot;
  }

  /** Gives an entry the cookie and actions of another with the same identity. */
  void replace(int slot, Flow flow) {
    int before = actions[slot];
    cookies[slot] = flow.cookie();
    actions[slot] = actionLists.acquire(flow.actions());
    actionLists.release(before);
  }

  void remove(int slot) {
    Chains.unlink(buckets, bucket(slot), chain, slot);
    groups.remove(groups.of(values(slot)), slot);
    actionLists.release(actions[slot]);
    shapes.release(masks(slot));
    coarseShapes.release(Shapes.coarse(masks(slot)));
    shapeOf[slot] = null;
    packets.remove(slot);
    chain[slot] = firstFree;
    firstFree = slot;
    size--;
  }

  private int better(int best, int slot, Bits headers) {
    boolean outranks = best == NONE || priorities[slot] > priorities[best];
    return outranks && headers.and(masks(slot)).equals(values(slot)) ? slot : best;
  }

  private int allocate(int limit) {
    if (firstFree != NONE) {
      int slot = firstFree;
      firstFree = chain[slot];
      return slot;
    }
    if (firstUnused == cookies.length) {
      grow(1 + Math.min(limit, firstUnused + firstUnused / 2));
    }
    return firstUnused++;
  }

  private void grow(int slots) {
    values = Arrays.copyOf(values, slots * Bits.WORDS);
    cookies = Arrays.copyOf(cookies, slots);
    priorities = Arrays.copyOf(priorities, slots);
    actions = Arrays.copyOf(actions, slots);
    shapeOf = Arrays.copyOf(shapeOf, slots);
    chain = new int[slots];
    buckets = new int[Integer.highestOneBit(slots)];
    select(FlowFilter.ALL, slot -> Chains.link(buckets, bucket(slot), chain, slot));
    regroup(groups.sharedMasks);
  }

  /** Rare, since the shared masks only lose bits for as long as the table holds anything. */
  private void regroup(Bits sharedMasks) {
    groups = new Groups(sharedMasks, cookies.length);
    select(FlowFilter.ALL, slot -> groups.add(groups.of(values(slot)), slot));
  }

  private int bucket(int slot) {
    return bucket(values(slot), Shapes.coarse(masks(slot)));
  }

  private int bucket(Bits bits, Bits coarse) {
    return 31 * bits.and(coarse).hashCode() + coarse.hashCode() & buckets.length - 1;
  }

  private Match match(int slot) {
    return new Match(values(slot), masks(slot));
  }

  private Bits values(int slot) {
    return Bits.read(values, slot * Bits.WORDS);
  }

  private Bits masks(int slot) {
    return Objects.requireNonNull(shapeOf[slot], "the slot is free");
  }
}
