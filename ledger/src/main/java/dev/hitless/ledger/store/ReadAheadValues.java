package dev.hitless.ledger.store;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Small values that were read before anybody needed them. Each key has one slot, which a later key
 * may take. Any thread may call, and none waits for another.
 */
final class ReadAheadValues {
  private static final int SLOTS = 1 << 16;
  private static final int MAX_VALUE_BYTES = 256;

  /** Compared by identity. */
  static final class Entry {
    private final int hash;
    private final byte[] key;
    private final boolean isRead;

    /** Null if the store has none. */
    final byte @Nullable [] value;

    private Entry(byte[] key, boolean isRead, byte @Nullable [] value) {
      this.key = key;
      this.isRead = isRead;
      this.value = value;
      hash = Arrays.hashCode(key);
    }
  }

  private final AtomicReferenceArray<@Nullable Entry> slots = new AtomicReferenceArray<>(SLOTS);

  /** The slot is claimed before the read, so a write that the read misses takes the claim away. */
  void read(byte[] key, Function<byte[], byte @Nullable []> store) {
    var claim = new Entry(key, false, null);
    if (entryOf(key, claim.hash) == null) {
      int slot = slotOf(claim.hash);
      slots.set(slot, claim);
      byte[] value = store.apply(key);
      boolean isSmall = value == null || value.length <= MAX_VALUE_BYTES;
      slots.compareAndSet(slot, claim, isSmall ? new Entry(key, true, value) : null);
    }
  }

  @Nullable Entry find(byte[] key) {
    return entryOf(key, Arrays.hashCode(key)) instanceof Entry entry && entry.isRead ? entry : null;
  }

  /** After the write can be read from the store. */
  void onWritten(byte[] key) {
    int hash = Arrays.hashCode(key);
    if (entryOf(key, hash) != null) {
      slots.set(slotOf(hash), null);
    }
  }

  private @Nullable Entry entryOf(byte[] key, int hash) {
    Entry entry = slots.get(slotOf(hash));
    return entry != null && entry.hash == hash && Arrays.equals(entry.key, key) ? entry : null;
  }

  private static int slotOf(int hash) {
    return HashCommon.mix(hash) & (SLOTS - 1);
  }
}
