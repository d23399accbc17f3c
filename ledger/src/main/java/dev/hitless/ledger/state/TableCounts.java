package dev.hitless.ledger.state;

import java.util.Arrays;

/** Entries in each of one switch's tables, by {@link TableUsage.Table}. Mutable. */
final class TableCounts {
  final int[] held;

  /** What is left after collection if each open wave ends in the way that needs less. */
  final int[] least;

  TableCounts() {
    this(new int[TableUsage.TABLES.size()], new int[TableUsage.TABLES.size()]);
  }

  TableCounts(int[] held, int[] least) {
    this.held = held;
    this.least = least;
  }

  /** Fills the arrays with what {@link #write} was given. */
  static void read(StoredSums.Sums stored, int[]... counts) {
    int key = 0;
    for (int[] byTable : counts) {
      for (int table = 0; table < byTable.length; table++) {
        byTable[table] = (int) stored.get(key++);
      }
    }
  }

  static void write(StoredSums.Sums stored, int[]... counts) {
    int key = 0;
    for (int[] byTable : counts) {
      for (int count : byTable) {
        stored.set(key++, count);
      }
    }
  }

  /** With a sign of -1, takes it away. Returns this. */
  TableCounts add(TableCounts other, int sign) {
    for (int index = 0; index < held.length; index++) {
      held[index] += sign * other.held[index];
      least[index] += sign * other.least[index];
    }
    return this;
  }

  int mostHeld() {
    return Arrays.stream(held).max().orElseThrow();
  }
}
