package dev.hitless.ledger.gate;

import java.util.Comparator;

/** Where a log ends. Of two logs, Raft calls the one with the greater position more up to date. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  public static final LogPosition EMPTY = new LogPosition(0, -1);

  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index);

  @Override
  public int compareTo(LogPosition other) {
    return ORDER.compare(this, other);
  }

  public boolean isAtLeast(LogPosition other) {
    return compareTo(other) >= 0;
  }
}
