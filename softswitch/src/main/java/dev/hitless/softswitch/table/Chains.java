package dev.hitless.softswitch.table;

/** Hash buckets as singly linked lists of array indexes, which start at 1 so that 0 is the end. */
final class Chains {
  static final int END = 0;

  private Chains() {}

  static void link(int[] heads, int bucket, int[] next, int item) {
    next[item] = heads[bucket];
    heads[bucket] = item;
  }

  static void unlink(int[] heads, int bucket, int[] next, int item) {
    int before = heads[bucket];
    if (before == item) {
      heads[bucket] = next[item];
      return;
    }
    while (next[before] != item) {
      if (before == END) {
        throw new IllegalStateException("item " + item + " is missing from its bucket");
      }
      before = next[before];
    }
    next[before] = next[item];
  }
}
