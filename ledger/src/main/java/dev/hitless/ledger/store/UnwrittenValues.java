package dev.hitless.ledger.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The writes that the database is yet to get. One thread adds them, and any may read or pass them
 * on.
 */
final class UnwrittenValues {
  /** Compared by identity. */
  static final class Write {
    final byte[] key;
    private final @Nullable Supplier<byte[]> value;

    private Write(byte[] key, @Nullable Supplier<byte[]> value) {
      this.key = key;
      this.value = value;
    }

    /** Null for a deletion. */
    byte @Nullable [] value() {
      return value == null ? null : value.get();
    }
  }

  private record Batch(List<Write> writes, long endedNanos) {}

  private final ConcurrentNavigableMap<byte[], Write> newest =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
  private final Queue<Batch> ended = new ConcurrentLinkedQueue<>();
  private List<Write> open = new ArrayList<>();

  void add(byte[] key, @Nullable Supplier<byte[]> value) {
    var write = new Write(key, value);
    newest.put(key, write);
    open.add(write);
  }

  @Nullable Write find(byte[] key) {
    return newest.get(key);
  }

  /** A copy, in the order of their keys. */
  List<Write> between(byte[] from, byte[] until) {
    return new ArrayList<>(newest.subMap(from, until).values());
  }

  /** Returns whether the batch has any write. */
  boolean endBatch() {
    if (open.isEmpty()) {
      return false;
    }
    ended.add(new Batch(open, System.nanoTime()));
    open = new ArrayList<>();
    return true;
  }

  /** Whether some ended batch has. */
  boolean hasWaited(Duration time) {
    return ended.peek() instanceof Batch oldest
        && System.nanoTime() - oldest.endedNanos() > time.toNanos();
  }

  /** Passes on each key's last write among the ended batches. If that fails, they all stay. */
  synchronized void writeEnded(Consumer<Collection<Write>> database) {
    List<Batch> batches = List.copyOf(ended);
    var last = new TreeMap<byte[], Write>(Arrays::compareUnsigned);
    batches.forEach(batch -> batch.writes().forEach(write -> last.put(write.key, write)));
    if (!last.isEmpty()) {
      database.accept(last.values());
      last.forEach(newest::remove);
      batches.forEach(_ -> ended.remove());
    }
  }
}
