package dev.hitless.ledger.state;

import dev.hitless.ledger.store.Store;
import dev.hitless.wire.ledger.TrailEntry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Who asked for the latest commits that were made, or for those that were refused. The record that
 * decides a commit adds its entry, so neither is on a disk without the other. Among the refused are
 * also the beginnings that no audit file took. Entries are numbered from 0, alike on every replica.
 * Any thread may read them.
 */
public final class OutcomeTrail {
  /** Each controller copies them to its audit files within a second or so. */
  static final int KEPT = 100_000;

  private final Store store;
  private final boolean ofRefusals;
  private volatile long count;

  OutcomeTrail(Store store, boolean ofRefusals) {
    this.store = store;
    this.ofRefusals = ofRefusals;
    byte[] stored = store.get(Keys.trailCount(ofRefusals));
    count = stored == null ? 0 : ByteBuffer.wrap(stored).getLong();
  }

  void add(TrailEntry entry) {
    long next = count + 1;
    store.put(keyOf(count), entry.toByteArray());
    store.put(Keys.trailCount(ofRefusals), ByteBuffer.allocate(Long.BYTES).putLong(next).array());
    count = next;
  }

  public long count() {
    return count;
  }

  /**
   * Those in [from, until) that are still kept, oldest first. The end is no more than the count.
   */
  public List<TrailEntry> between(long from, long until) {
    return LongStream.range(Math.max(from, Math.max(0, count - KEPT)), until)
        .mapToObj(number -> Keys.parse(TrailEntry.parser(), store.get(keyOf(number))))
        .toList();
  }

  private byte[] keyOf(long number) {
    return Keys.trailEntry(ofRefusals, (int) (number % KEPT));
  }
}
