package dev.hitless.ledger.store;

import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ordered keys and values that hold the ledger's state.
 *
 * <p>Only the thread that applies records writes. Any thread may read, and sees every finished
 * write. A write is not durable by itself: after a crash the store is as it was at some earlier
 * record boundary, and the log is replayed from there.
 */
public interface Store {
  byte @Nullable [] get(byte[] key);

  /** Has the calling thread do the work of a {@link #get} that is to come soon. */
  default void readAhead(byte[] key) {}

  void put(byte[] key, byte[] value);

  /** For a value that takes time to encode. Any thread may ask for it, any number of times. */
  default void putLazily(byte[] key, Supplier<byte[]> value) {
    put(key, value.get());
  }

  void delete(byte[] key);

  /** How much of the heap is worth spending so as not to read the same policies again. */
  long cacheBytes();

  /** Visits the keys in [from, until) in unsigned byte order, while the visitor returns true. */
  void scan(byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor);
}
