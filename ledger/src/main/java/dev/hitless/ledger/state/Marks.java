package dev.hitless.ledger.state;

import dev.hitless.ledger.store.Store;
import dev.hitless.policy.Epoch;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.ledger.LedgerRecord;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;

/**
 * Names each record by a mark that another history of the ledger doesn't repeat, and says whether a
 * mark is of this history.
 *
 * <p>Each record's hash covers all before it. Those of the latest records are kept. An older mark
 * is looked up by its epoch, for which the hash of its first record and the position of its last
 * are kept. That suffices because a ledger that starts again from an old state begins a new epoch
 * before it records anything else, so the old epoch never grows to the positions that were lost.
 */
public final class Marks {
  static final int MAX_RECORDS = 1 << 20;
  static final int MAX_EPOCHS = 1 << 16;

  /** Raise it when the index changes. Each replica then makes its own afresh, once. */
  private static final byte INDEX_FORMAT = 2;

  private final Store store;
  private final int maxRecords;
  private final int maxEpochs;
  private long hash;
  private boolean isIndexed;
  private Mark newest = Mark.getDefaultInstance();

  Marks(Store store, int maxRecords, int maxEpochs) {
    this.store = store;
    this.maxRecords = maxRecords;
    this.maxEpochs = maxEpochs;
    byte[] stored = store.get(Keys.NEWEST_MARK);
    if (stored != null) {
      var fields = ByteBuffer.wrap(stored);
      hash = fields.getLong();
      newest = mark(fields.getLong(), fields.getLong(), fields.getInt());
      isIndexed = fields.hasRemaining() && fields.get() == INDEX_FORMAT;
    }
  }

  /**
   * Whether the store's {@link Keys#INDEX index} is as new as its newest record. A byte after the
   * newest mark says so, which a release that keeps no index drops with its first record.
   */
  boolean isIndexed() {
    return isIndexed;
  }

  /** The next record stores it. */
  void setIndexed(boolean indexed) {
    isIndexed = indexed;
  }

  /** That of the newest record that had an effect. */
  public Mark newest() {
    return newest;
  }

  /** Whether a record of this history has that mark. One too old to look up is believed. */
  public boolean includes(Mark mark) {
    long position = mark.getPosition();
    if (position == 0) {
      return true;
    } else if (Long.compareUnsigned(position, newest.getPosition()) > 0) {
      return false;
    }
    boolean recent = newest.getPosition() - position < maxRecords;
    return epochIncludes(mark) && (!recent || recordHashAt(position) == mark.getRecordHash());
  }

  private int recordHashAt(long position) {
    byte[] stored = store.get(Keys.recordHash(Math.floorMod(position, maxRecords)));
    return stored == null ? 0 : ByteBuffer.wrap(stored).getInt();
  }

  private boolean epochIncludes(Mark mark) {
    if (mark.getEpoch() == newest.getEpoch()) {
      return mark.getEpochHash() == newest.getEpochHash();
    }
    Mark last =
        Keys.parse(
            Mark.parser(), store.get(Keys.lastMark(Math.floorMod(mark.getEpoch(), maxEpochs))));
    return last.getEpoch() == mark.getEpoch()
        ? last.getEpochHash() == mark.getEpochHash() && mark.getPosition() <= last.getPosition()
        : Long.compareUnsigned(mark.getEpoch(), last.getEpoch()) < 0;
  }

  /** Takes in a record that has had an effect, after which the ledger is at that epoch. */
  void add(LedgerRecord record, Epoch epoch) {
    hash = mix(hash, record.getIncarnation());
    hash = mix(hash, record.getSequence());
    hash = mix(hash, record.getTimeMs());
    hash = mix(hash, record.getTenant().getTenant().hashCode());
    int epochHash = newest.getEpochHash();
    if (epoch.value() != newest.getEpoch()) {
      store.put(Keys.lastMark(Math.floorMod(newest.getEpoch(), maxEpochs)), newest.toByteArray());
      epochHash = (int) (hash >>> 32);
    }
    long position = newest.getPosition() + 1;
    newest = mark(epoch.value(), position, epochHash);
    store.put(
        Keys.recordHash(Math.floorMod(position, maxRecords)),
        ByteBuffer.allocate(Integer.BYTES).putInt(newest.getRecordHash()).array());
    store.put(
        Keys.NEWEST_MARK,
        ByteBuffer.allocate(3 * Long.BYTES + Integer.BYTES + 1)
            .putLong(hash)
            .putLong(epoch.value())
            .putLong(position)
            .putInt(epochHash)
            .put(isIndexed ? INDEX_FORMAT : 0)
            .array());
  }

  private Mark mark(long epoch, long position, int epochHash) {
    return Mark.newBuilder()
        .setEpoch(epoch)
        .setPosition(position)
        .setEpochHash(epochHash)
        .setRecordHash((int) hash)
        .build();
  }

  private static long mix(long hash, long value) {
    return HashCommon.murmurHash3(hash + HashCommon.murmurHash3(value) + 1);
  }
}
