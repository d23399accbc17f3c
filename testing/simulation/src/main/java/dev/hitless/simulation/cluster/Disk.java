package dev.hitless.simulation.cluster;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.ledger.store.Store;
import java.util.Arrays;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A replica's store, which knows how many records it reflects and a checksum of its content. */
public final class Disk implements Store {
  private final MemoryStore store;
  private long checksum;
  private int applied;

  public Disk() {
    this(new MemoryStore());
  }

  private Disk(MemoryStore store) {
    this.store = store;
  }

  public Disk copy() {
    var copy = new Disk(store.copy());
    copy.checksum = checksum;
    copy.applied = applied;
    return copy;
  }

  public long checksum() {
    return checksum;
  }

  public int applied() {
    return applied;
  }

  public void countRecord() {
    applied++;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return store.get(key);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    checksum += hash(key, value) - hash(key, store.get(key));
    store.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    checksum -= hash(key, store.get(key));
    store.delete(key);
  }

  @Override
  public void scan(byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
    store.scan(from, until, visitor);
  }

  @Override
  public long cacheBytes() {
    return store.cacheBytes();
  }

  /** Replicas lay the same sums out differently, so those are compared by their values instead. */
  private static long hash(byte[] key, byte @Nullable [] value) {
    return value == null || Ledger.holdsSums(key)
        ? 0
        : (Arrays.hashCode(key) * 2L + 1) * (Arrays.hashCode(value) * 2L + 1);
  }
}
