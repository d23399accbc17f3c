package dev.hitless.ledger.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.hitless.ledger.store.Store;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Named maps of numbers that are all in memory, and in the store so that a start needn't work them
 * out. A record may change thousands of maps a little, so it stores one list of the new values. The
 * map that has waited longest is then stored whole, at a pace that follows those lists, and the
 * lists that no map needs any more are deleted.
 */
final class StoredSums {
  /** The lists take at most so many times less room than the maps, and a start reads both. */
  private static final int WHOLE_BYTES_PER_LISTED_BYTE = 2;

  /** What a put costs, however little it holds. */
  private static final int MIN_BYTES_PER_PUT = 1_000;

  private static final int MAX_DELETED_AT_ONCE = 16;

  /** Of a key and a value, as varints. */
  private static final int MAX_ENTRY_BYTES = 15;

  /** A key that it lacks has the value 0. */
  final class Sums {
    private final String name;
    private final Int2LongOpenHashMap values;
    private int number = -1;
    private long firstListNeeded = -1;

    private Sums(String name, int size) {
      this.name = name;
      values = new Int2LongOpenHashMap(size);
    }

    long get(int key) {
      return values.get(key);
    }

    /** A live view. */
    Int2LongMap all() {
      return values;
    }

    void add(int key, long amount) {
      if (amount != 0) {
        set(key, get(key) + amount);
      }
    }

    /** Returns the value before. */
    long set(int key, long value) {
      long before = put(key, value);
      if (before != value && !isRecounting) {
        list(this, key, value);
      }
      return before;
    }

    private long put(int key, long value) {
      return value == 0 ? values.remove(key) : values.put(key, value);
    }
  }

  private final Store store;
  private final Map<String, Sums> byName = new HashMap<>();
  private final List<Sums> byNumber = new ArrayList<>();
  private final Deque<Sums> outdated = new ArrayDeque<>();
  private final ByteArrayOutputStream list = new ByteArrayOutputStream();
  private final CodedOutputStream toList = CodedOutputStream.newInstance(list);
  private long firstList;
  private long nextList;
  private long wholeBytesDue;
  private boolean isRecounting;

  StoredSums(Store store) {
    this.store = store;
  }

  Sums named(String name) {
    return byName.computeIfAbsent(name, _ -> new Sums(name, 0));
  }

  /** In order. Replicas may differ in those whose maps are empty. */
  List<String> namesFrom(String start) {
    return byName.keySet().stream().filter(name -> name.startsWith(start)).sorted().toList();
  }

  /** A list may be older than a map that it names. It does no harm, as all later ones follow. */
  void load() {
    read(
        Keys.WHOLE_SUMS,
        (_, in) -> {
          var sums = new Sums(in.readString(), in.readUInt32());
          while (!in.isAtEnd()) {
            sums.put(in.readUInt32(), in.readUInt64());
          }
          byName.put(sums.name, sums);
          giveNumber(sums);
        });
    read(
        Keys.LISTED_SUMS,
        (number, in) -> {
          firstList = nextList == 0 ? number : firstList;
          nextList = number + 1;
          while (!in.isAtEnd()) {
            Sums sums = byNumber.get(in.readUInt32());
            sums.put(in.readUInt32(), in.readUInt64());
            needsList(sums, number);
          }
        });
  }

  /** Takes the values that the count sets, in a store that has none. */
  void recount(Runnable count) {
    isRecounting = true;
    count.run();
    isRecounting = false;
    for (Sums sums : byName.values()) {
      giveNumber(sums);
      storeWhole(sums);
    }
  }

  /** The name of a map in which the two differ. */
  Optional<String> differenceFrom(StoredSums other) {
    return Stream.concat(byName.keySet().stream(), other.byName.keySet().stream()).toList().stream()
        .filter(name -> !named(name).values.equals(other.named(name).values))
        .findFirst();
  }

  void endRecord() {
    unchecked(toList::flush);
    if (list.size() == 0) {
      return;
    }
    store.put(Keys.numbered(Keys.LISTED_SUMS, nextList++), list.toByteArray());
    wholeBytesDue += (long) WHOLE_BYTES_PER_LISTED_BYTE * list.size();
    list.reset();
    while (wholeBytesDue > 0 && !outdated.isEmpty()) {
      Sums oldest = outdated.removeFirst();
      oldest.firstListNeeded = -1;
      wholeBytesDue -= Math.max(MIN_BYTES_PER_PUT, storeWhole(oldest));
    }
    wholeBytesDue = Math.min(wholeBytesDue, 0);
    long needed = outdated.isEmpty() ? nextList : outdated.getFirst().firstListNeeded;
    for (int deleted = 0; firstList < needed && deleted < MAX_DELETED_AT_ONCE; deleted++) {
      store.delete(Keys.numbered(Keys.LISTED_SUMS, firstList++));
    }
  }

  private void list(Sums sums, int key, long value) {
    if (sums.number < 0) {
      giveNumber(sums);
      storeWhole(sums);
    }
    needsList(sums, nextList);
    unchecked(
        () -> {
          toList.writeUInt32NoTag(sums.number);
          toList.writeUInt32NoTag(key);
          toList.writeUInt64NoTag(value);
        });
  }

  private void needsList(Sums sums, long number) {
    if (sums.firstListNeeded < 0) {
      sums.firstListNeeded = number;
      outdated.addLast(sums);
    }
  }

  private void giveNumber(Sums sums) {
    sums.number = byNumber.size();
    byNumber.add(sums);
  }

  /** Returns its size. */
  private int storeWhole(Sums sums) {
    var bytes =
        new byte
            [CodedOutputStream.computeStringSizeNoTag(sums.name)
                + MAX_ENTRY_BYTES * (1 + sums.values.size())];
    var out = CodedOutputStream.newInstance(bytes);
    unchecked(
        () -> {
          out.writeStringNoTag(sums.name);
          out.writeUInt32NoTag(sums.values.size());
          for (var each : Int2LongMaps.fastIterable(sums.values)) {
            out.writeUInt32NoTag(each.getIntKey());
            out.writeUInt64NoTag(each.getLongValue());
          }
        });
    store.put(
        Keys.numbered(Keys.WHOLE_SUMS, sums.number),
        Arrays.copyOf(bytes, out.getTotalBytesWritten()));
    return out.getTotalBytesWritten();
  }

  private interface Reader {
    void read(long number, CodedInputStream in) throws IOException;
  }

  private void read(byte[] prefix, Reader reader) {
    store.scan(
        prefix,
        Keys.end(prefix),
        (key, value) -> {
          unchecked(() -> reader.read(Keys.numberOf(key), CodedInputStream.newInstance(value)));
          return true;
        });
  }

  private interface Coding {
    void run() throws IOException;
  }

  private static void unchecked(Coding coding) {
    try {
      coding.run();
    } catch (IOException damaged) {
      throw new UncheckedIOException("the ledger's store holds sums that can't be read", damaged);
    }
  }
}
