package dev.hitless.ledger.store;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A store without a disk, for tests and the simulation. */
public final class MemoryStore implements Store {
  private final NavigableMap<byte[], byte[]> values =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

  /** What a snapshot taken now would hold. */
  public MemoryStore copy() {
    var copy = new MemoryStore();
    copy.values.putAll(values);
    return copy;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return values.get(key);
  }

  /** So little that even a test's few tenants are dropped and read again. */
  @Override
  public long cacheBytes() {
    return 4_000;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    values.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    values.remove(key);
  }

  @Override
  public void scan(byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
    if (Arrays.compareUnsigned(from, until) >= 0) {
      return;
    }
    for (Map.Entry<byte[], byte[]> entry : values.subMap(from, until).entrySet()) {
      if (!visitor.test(entry.getKey(), entry.getValue())) {
        return;
      }
    }
  }
}
