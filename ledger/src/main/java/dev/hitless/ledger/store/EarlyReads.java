package dev.hitless.ledger.store;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What other threads have read from a store for the thread that writes it. That thread changes an
 * item only while it holds the item in memory, or as it takes it there. So a read is good if the
 * item has not been held since before the read began.
 *
 * @param <K> names an item
 * @param <V> what is read of it
 * @param <N> what other threads may know of an item that is held
 */
public final class EarlyReads<K, V, N> {
  /** Compared by identity. It has neither a note nor a value while it is being read. */
  private final class Entry {
    private final K key;
    private final @Nullable N note;
    private volatile @Nullable V value;
    private long bytes = BYTES_PER_READ;

    private Entry(K key, @Nullable N note) {
      this.key = key;
      this.note = note;
    }
  }

  private static final int BYTES_PER_READ = 300;

  private final Map<K, Entry> entries = new ConcurrentHashMap<>();
  private final ToLongFunction<V> bytesOf;
  private final long maxBytes;

  // Under this object's lock, which the writing thread never takes.
  private final Deque<Entry> oldestFirst = new ArrayDeque<>();
  private long bytes;

  public EarlyReads(ToLongFunction<V> bytesOf, long maxBytes) {
    this.bytesOf = bytesOf;
    this.maxBytes = maxBytes;
  }

  /** Does nothing if the item is held, has been read, or is being read. */
  public void read(K key, Supplier<V> reader) {
    var claim = new Entry(key, null);
    if (entries.get(key) != null || entries.putIfAbsent(key, claim) != null) {
      return;
    }
    try {
      V value = reader.get();
      claim.bytes += bytesOf.applyAsLong(value);
      claim.value = value;
    } finally {
      keep(claim);
    }
  }

  /** Some reads are never needed. */
  private synchronized void keep(Entry read) {
    oldestFirst.add(read);
    bytes += read.bytes;
    while (bytes > maxBytes && oldestFirst.size() > 1) {
      Entry oldest = oldestFirst.remove();
      bytes -= oldest.bytes;
      entries.remove(oldest.key, oldest);
    }
  }

  /** What the store has of an item that is not held, if that has been read. */
  public Optional<V> find(K key) {
    return Optional.ofNullable(entries.get(key)).map(entry -> entry.value);
  }

  /** Empty unless the item is held. */
  public Optional<N> noteOn(K key) {
    return Optional.ofNullable(entries.get(key)).map(entry -> entry.note);
  }

  public void onHeld(K key, N note) {
    entries.put(key, new Entry(key, note));
  }

  public void onDropped(K key) {
    entries.remove(key);
  }
}
