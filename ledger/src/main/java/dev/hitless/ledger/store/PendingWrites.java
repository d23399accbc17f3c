package dev.hitless.ledger.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes that the database doesn't have yet. One thread adds them, and any may read or drain. */
final class PendingWrites {
  /** Not a record: a write must never be taken for a later one that is just like it. */
  static final class Write {
    final byte[] key;

    /** Null deletes the key. */
    final byte @Nullable [] value;

    private Write(byte[] key, byte @Nullable [] value) {
      this.key = key;
      this.value = value;
    }
  }

  private final NavigableMap<byte[], Write> latest =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
  private final Queue<List<Write>> ended = new ConcurrentLinkedQueue<>();
  private List<Write> open = new ArrayList<>();

  void add(byte[] key, byte @Nullable [] value) {
    var write = new Write(key, value);
    open.add(write);
    latest.put(key, write);
  }

  void endBatch() {
    ended.add(open);
    open = new ArrayList<>();
  }

  @Nullable Write find(byte[] key) {
    return latest.get(key);
  }

  /** A copy, in the order of the keys. */
  List<Write> between(byte[] from, byte[] until) {
    return List.copyOf(latest.subMap(from, until).values());
  }

  int size() {
    return latest.size();
  }

  /** Passes on the ended batches as one, and forgets them only once that has returned. */
  synchronized void drain(Consumer<List<Write>> database) {
    List<List<Write>> batches = List.copyOf(ended);
    List<Write> writes = batches.stream().flatMap(List::stream).toList();
    database.accept(writes);
    batches.forEach(_ -> ended.remove());
    writes.forEach(write -> latest.remove(write.key, write));
  }
}
