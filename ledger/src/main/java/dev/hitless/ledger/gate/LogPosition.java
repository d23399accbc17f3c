package dev.hitless.ledger.gate;

import java.util.Comparator;

/** Where a log ends. Of two logs, Raft calls the one with the greater position more up to date. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  public static final LogPosition EMPTY = new LogPosition(0, -1);

  /** Each member has one parcel under way, and a leader without a majority soon resigns. */
  private static final int MOST_UNDER_WAY = 8;

  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index);

  @Override
  public int compareTo(LogPosition other) {
    return ORDER.compare(this, other);
  }

  public boolean isAtLeast(LogPosition other) {
    return compareTo(other) >= 0;
  }

  /** Whether so many entries follow that index that some were probably committed. */
  public boolean isFarPast(long other) {
    return index - other > MOST_UNDER_WAY;
  }
}
