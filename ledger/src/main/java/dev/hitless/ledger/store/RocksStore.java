package dev.hitless.ledger.store;

import dev.hitless.ledger.store.PendingWrites.Write;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A store in RocksDB, without a write-ahead log. Only a {@link #checkpoint} is durable.
 *
 * <p>Writes gather in memory, where readers see them, and a thread of the store's hands RocksDB
 * those up to the last {@link #endBatch} at once. So a checkpoint, taken at any moment, holds whole
 * batches only.
 */
public final class RocksStore implements Store, AutoCloseable {
  /** Waking the writer for each batch would cost about as much as writing it. */
  private static final Executor WRITER =
      CompletableFuture.delayedExecutor(
          20,
          TimeUnit.MILLISECONDS,
          Executors.newSingleThreadExecutor(
              Thread.ofPlatform().daemon().name("store-writer").factory()));

  private static final int MOST_PENDING_WRITES = 100_000;
  private static final int MOST_UNFLUSHED_TABLES = 3;
  private static final int MOST_UNCOMPACTED_FILES = 40;

  private final Path directory;
  private final RocksDB database;

  /** Using RocksDB after it was closed would crash the process without a word. */
  private final ReadWriteLock closing = new ReentrantReadWriteLock();

  private final PendingWrites pending = new PendingWrites();
  private final AtomicBoolean writerCalled = new AtomicBoolean();
  private volatile @Nullable RuntimeException writerFailure;
  private boolean closed;

  private RocksStore(Path directory, RocksDB database) {
    this.directory = directory;
    this.database = database;
  }

  /** Opens the store in this folder, or makes an empty one. The parent folder must exist. */
  public static RocksStore open(Path directory) {
    try {
      RocksLibrary.load(directory.toAbsolutePath().resolveSibling(""));
      return new RocksStore(directory, RocksDB.open(RocksLibrary.options(), directory.toString()));
    } catch (RocksDBException | IOException e) {
      throw new StoreFailure("open", directory, e);
    }
  }

  /** Opens a checkpoint without changing any of its files. */
  public static RocksStore inspect(Path checkpoint) {
    try {
      RocksDB.loadLibrary();
      return new RocksStore(
          checkpoint, RocksDB.openReadOnly(RocksLibrary.options(), checkpoint.toString()));
    } catch (RocksDBException e) {
      throw new StoreFailure("open", checkpoint, e);
    }
  }

  public Path directory() {
    return directory;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    Write recent = pending.find(key);
    return recent != null ? recent.value : query("read", () -> database.get(key));
  }

  @Override
  public void put(byte[] key, byte[] value) {
    pending.add(key, value);
  }

  @Override
  public void delete(byte[] key) {
    pending.add(key, null);
  }

  @Override
  public void scan(byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
    if (Arrays.compareUnsigned(from, until) >= 0) {
      return;
    }
    // These are taken first: one that is written meanwhile is seen twice rather than never.
    Iterator<Write> recent = pending.between(from, until).iterator();
    use(
        "read",
        () -> {
          try (var bound = new Slice(until);
              var options = new ReadOptions().setIterateUpperBound(bound);
              var stored = database.newIterator(options)) {
            stored.seek(from);
            merge(recent, stored, visitor);
          }
        });
  }

  private static void merge(
      Iterator<Write> recent, RocksIterator stored, BiPredicate<byte[], byte[]> visitor)
      throws RocksDBException {
    var write = recent.hasNext() ? recent.next() : null;
    byte[] key = keyAt(stored);
    while (write != null || key != null) {
      if (write != null && (key == null || Arrays.compareUnsigned(write.key, key) <= 0)) {
        if (write.value != null && !visitor.test(write.key, write.value)) {
          return;
        }
        boolean hidesStored = Arrays.equals(write.key, key);
        write = recent.hasNext() ? recent.next() : null;
        if (!hidesStored) {
          continue;
        }
      } else if (!visitor.test(key, stored.value())) {
        return;
      }
      stored.next();
      key = keyAt(stored);
    }
  }

  private static byte @Nullable [] keyAt(RocksIterator stored) throws RocksDBException {
    if (stored.isValid()) {
      return stored.key();
    }
    // A damaged file ends the iteration just as the last key does.
    stored.status();
    return null;
  }

  /** The writes since the last call will be in every later checkpoint. Never waits. */
  public void endBatch() {
    RuntimeException failure = writerFailure;
    if (failure != null) {
      throw failure;
    }
    pending.endBatch();
    if (writerCalled.compareAndSet(false, true)) {
      WRITER.execute(this::writeBehind);
    }
  }

  private void writeBehind() {
    writerCalled.set(false);
    try {
      pending.drain(this::write);
    } catch (RuntimeException e) {
      writerFailure = e;
    }
  }

  private void write(List<Write> writes) {
    use(
        "write to",
        () -> {
          try (var batch = new WriteBatch();
              var options = new WriteOptions().setDisableWAL(true)) {
            for (Write write : writes) {
              if (write.value == null) {
                batch.delete(write.key);
              } else {
                batch.put(write.key, write.value);
              }
            }
            database.write(options, batch);
          }
        });
  }

  /** Whether the disk has fallen behind, so that more writes should wait. */
  public boolean isCongested() {
    return query(
        "inspect",
        () -> {
          long unflushed = database.getLongProperty("rocksdb.num-immutable-mem-table");
          long uncompacted = Long.parseLong(database.getProperty("rocksdb.num-files-at-level0"));
          return pending.size() > MOST_PENDING_WRITES
              || unflushed > MOST_UNFLUSHED_TABLES
              || uncompacted > MOST_UNCOMPACTED_FILES;
        });
  }

  /** Writes every ended batch, durably, to a new folder that opens as a store. Any thread. */
  public void checkpoint(Path target) {
    pending.drain(this::write);
    use(
        "take a checkpoint of",
        () -> {
          try (var checkpoint = Checkpoint.create(database)) {
            checkpoint.createCheckpoint(target.toString());
          }
        });
  }

  /** Reads every file, and fails if a checksum is wrong. */
  public void verify() {
    use("verify", database::verifyChecksum);
  }

  /** The names of the table files that the manifest lists. */
  public Set<String> tableFiles() {
    return query("inspect", database::getLiveFilesMetaData).stream()
        .map(file -> new File(file.fileName()).getName())
        .collect(Collectors.toSet());
  }

  @Override
  public void close() {
    closing.writeLock().lock();
    try {
      closed = true;
      database.close();
    } finally {
      closing.writeLock().unlock();
    }
  }

  private interface Operation {
    void run() throws RocksDBException;
  }

  private interface Query<T> {
    T run() throws RocksDBException;
  }

  private void use(String doing, Operation operation) {
    query(
        doing,
        () -> {
          operation.run();
          return true;
        });
  }

  private <T> T query(String doing, Query<T> query) {
    closing.readLock().lock();
    try {
      if (closed) {
        throw new IllegalStateException("the store in " + directory + " is closed");
      }
      return query.run();
    } catch (RocksDBException e) {
      throw new StoreFailure(doing, directory, e);
    } finally {
      closing.readLock().unlock();
    }
  }
}
