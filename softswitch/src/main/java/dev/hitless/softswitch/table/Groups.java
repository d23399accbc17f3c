package dev.hitless.softswitch.table;

import dev.hitless.openflow.flow.Bits;

/**
 * Sorts a table's entries by the header bits that all of them match on. Only one group can hold
 * entries that match a given packet. A group may be as large as the table, so its list is linked
 * both ways.
 */
final class Groups {
  private static final int SLOTS_PER_BUCKET = 4;

  final Bits sharedMasks;
  private final int[] heads;
  private final int[] sizes;
  private final int[] next;
  private final int[] previous;

  Groups(Bits sharedMasks, int slots) {
    this.sharedMasks = sharedMasks;
    heads = new int[Math.max(1, Integer.highestOneBit(slots) / SLOTS_PER_BUCKET)];
    sizes = new int[heads.length];
    next = new int[slots];
    previous = new int[slots];
  }

  /** The group of an entry's values or of a packet's headers. */
  int of(Bits bits) {
    return bits.and(sharedMasks).hashCode() & heads.length - 1;
  }

  int size(int group) {
    return sizes[group];
  }

  int first(int group) {
    return heads[group];
  }

  int after(int slot) {
    return next[slot];
  }

  void add(int group, int slot) {
    previous[heads[group]] = slot;
    Chains.link(heads, group, next, slot);
    sizes[group]++;
  }

  void remove(int group, int slot) {
    if (heads[group] == slot) {
      heads[group] = next[slot];
    } else {
      next[previous[slot]] = next[slot];
      previous[next[slot]] = previous[slot];
    }
    sizes[group]--;
  }
}
