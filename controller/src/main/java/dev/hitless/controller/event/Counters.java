package dev.hitless.controller.event;

import java.util.EnumMap;
import java.util.Map;

/** How often things have happened in one controller's core since it started. */
public final class Counters {
  /** What is counted. */
  public enum Name {
    CALLS_FORWARDED_AGAIN,
    CALLS_SHED,
    COMMITS_BEGUN,
    COMMITS_HELD_BACK,
    COMMITS_OVERTAKING,
    COMMITS_REFUSED,
    WAVES_SHARED,
    WAVES_ABORTED,
    WAVES_INHERITED,
    WAVES_OUTRUN,
    AUTOMATIC_ROLLBACKS,
    RECORDS_PROPOSED_AGAIN,
    RECORDS_STALE,
    WRITES_SENT,
    WRITES_DECLINED,
    WRITES_MISMATCHED,
    ORDERS_FENCED,
    EDGES_PINNED,
    PINS_WIDENED,
    VERSIONS_COLLECTED,
    SHARDS_GAINED,
    SHARDS_LOST,
    SWITCHES_SURVEYED,
    SHARDS_LISTED,
    SLICES_SUSPECTED,
    ENTRIES_SENT_WHOLE
  }

  private final long[] counts = new long[Name.values().length];

  void add(Name name, long amount) {
    counts[name.ordinal()] += amount;
  }

  public long get(Name name) {
    return counts[name.ordinal()];
  }

  public Map<Name, Long> snapshot() {
    var snapshot = new EnumMap<Name, Long>(Name.class);
    for (Name name : Name.values()) {
      snapshot.put(name, get(name));
    }
    return snapshot;
  }
}
