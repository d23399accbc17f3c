package dev.hitless.ledger.store;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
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
import java.util.function.Supplier;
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
 * <p>Writes gather in memory, where readers see them. Another thread hands the ended batches to
 * RocksDB, several at once. So a checkpoint, taken by any thread at any moment, holds whole batches
 * only.
 */
public final class RocksStore implements Store, AutoCloseable {
  /** They wait a little, so that a key which several records write is encoded and stored once. */
  private static final Executor WRITERS =
      CompletableFuture.delayedExecutor(
          50,
          TimeUnit.MILLISECONDS,
          Executors.newCachedThreadPool(
              Thread.ofPlatform().name("store-writer").daemon().factory()));

  private static final Duration MAX_WRITE_DELAY = Duration.ofSeconds(1);
  private static final int MAX_UNFLUSHED_TABLES = 3;
  private static final int MAX_UNCOMPACTED_FILES = 40;

  private final Path directory;
  private final RocksDB database;

  /** Using RocksDB after it was closed would crash the process without a word. */
  private final ReadWriteLock closing = new ReentrantReadWriteLock();

  private boolean closed;
  private final UnwrittenValues unwritten = new UnwrittenValues();
  private final ReadAheadValues readAhead = new ReadAheadValues();
  private final AtomicBoolean isWriteDue = new AtomicBoolean();
  private volatile @Nullable Throwable failure;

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

  /** About five million rules. */
  @Override
  public long cacheBytes() {
    return 160L << 20;
  }

  public Path directory() {
    return directory;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return readAhead.find(key) instanceof ReadAheadValues.Entry early ? early.value : read(key);
  }

  @Override
  public void readAhead(byte[] key) {
    readAhead.read(key, this::read);
  }

  private byte @Nullable [] read(byte[] key) {
    UnwrittenValues.Write recent = unwritten.find(key);
    return recent != null ? recent.value() : query("read", () -> database.get(key));
  }

  @Override
  public void put(byte[] key, byte[] value) {
    write(key, () -> value);
  }

  @Override
  public void putLazily(byte[] key, Supplier<byte[]> value) {
    write(key, value);
  }

  @Override
  public void delete(byte[] key) {
    write(key, null);
  }

  private void write(byte[] key, @Nullable Supplier<byte[]> value) {
    unwritten.add(key, value);
    readAhead.onWritten(key);
  }

  @Override
  public void scan(byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
    if (Arrays.compareUnsigned(from, until) >= 0) {
      return;
    }
    // These are taken first: if they are written meanwhile, they are seen twice rather than never.
    var recent = unwritten.between(from, until).iterator();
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
      Iterator<UnwrittenValues.Write> recent,
      RocksIterator stored,
      BiPredicate<byte[], byte[]> visitor)
      throws RocksDBException {
    var write = recent.hasNext() ? recent.next() : null;
    byte[] key = keyAt(stored);
    while (write != null || key != null) {
      if (write != null && (key == null || Arrays.compareUnsigned(write.key, key) <= 0)) {
        if (write.value() instanceof byte[] value && !visitor.test(write.key, value)) {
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

  /** The writes since the last call will reach RocksDB together. It never waits. */
  public void endBatch() {
    if (failure instanceof Throwable cause) {
      throw cause instanceof StoreFailure known
          ? known
          : new StoreFailure("write to", directory, cause);
    }
    if (unwritten.endBatch() && isWriteDue.compareAndSet(false, true)) {
      WRITERS.execute(this::writeInBackground);
    }
  }

  private void writeInBackground() {
    isWriteDue.set(false);
    try {
      writeEndedBatches();
    } catch (RuntimeException | Error e) {
      failure = e;
    }
  }

  private void writeEndedBatches() {
    unwritten.writeEnded(
        values ->
            use(
                "write to",
                () -> {
                  try (var writes = new WriteBatch();
                      var options = new WriteOptions().setDisableWAL(true)) {
                    for (UnwrittenValues.Write write : values) {
                      if (write.value() instanceof byte[] value) {
                        writes.put(write.key, value);
                      } else {
                        writes.delete(write.key);
                      }
                    }
                    database.write(options, writes);
                  }
                }));
  }

  /** Whether the disk has fallen behind, so that more writes should wait. */
  public boolean isCongested() {
    return unwritten.hasWaited(MAX_WRITE_DELAY)
        || query(
            "inspect",
            () -> {
              long unflushed = database.getLongProperty("rocksdb.num-immutable-mem-table");
              long uncompacted =
                  Long.parseLong(database.getProperty("rocksdb.num-files-at-level0"));
              return unflushed > MAX_UNFLUSHED_TABLES || uncompacted > MAX_UNCOMPACTED_FILES;
            });
  }

  /** Writes every ended batch, durably, to a new folder that opens as a store. Any thread. */
  public void checkpoint(Path target) {
    writeEndedBatches();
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

  /**
   * For a checkpoint. RocksDB takes a damaged manifest for one torn by a crash, and opens an older
   * state, which doesn't list the newer table files.
   */
  public void verifyManifest() {
    Set<String> listed =
        query("inspect", database::getLiveFilesMetaData).stream()
            .map(file -> new File(file.fileName()).getName())
            .collect(Collectors.toSet());
    String[] present = directory.toFile().list((_, name) -> name.endsWith(".sst"));
    if (listed.isEmpty() || present == null || !listed.containsAll(List.of(present))) {
      throw new StoreFailure("verify", directory, new IOException("its manifest is incomplete"));
    }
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
      // A reader may have nobody to tell, so the next batch fails too.
      var failed = new StoreFailure(doing, directory, e);
      failure = failed;
      throw failed;
    } finally {
      closing.readLock().unlock();
    }
  }
}
