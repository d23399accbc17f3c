package dev.hitless.ledger.store;

import java.io.IOException;
import java.nio.file.Path;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.util.SizeUnit;

/** RocksDB's native code, and the options that every store in the process is opened with. */
final class RocksLibrary {
  private RocksLibrary() {}

  /**
   * The launcher puts the release's own copy on Java's library path. Without that it is unpacked
   * into the given folder, once. Left to itself, RocksDB puts a new copy in the temporary folder at
   * every start, and a killed process never removes it.
   */
  static void load(Path folder) throws IOException {
    NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
    RocksDB.loadLibrary();
  }

  static Options options() {
    return Shared.OPTIONS;
  }

  private static final class Shared {
    /** RocksDB never stalls a write: the writer asks {@link RocksStore#isCongested} instead. */
    private static final int NEVER = 1_000_000;

    static final Options OPTIONS =
        new Options()
            .setCreateIfMissing(true)
            .setWriteBufferSize(48 * SizeUnit.MB)
            .setMaxWriteBufferNumber(16)
            // Most reads ask for a request id or a tenant that is new.
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setMemtableWholeKeyFiltering(true)
            // Keys are spread evenly, so each compaction rewrites all of the next level.
            .setLevel0FileNumCompactionTrigger(12)
            .setLevel0SlowdownWritesTrigger(NEVER)
            .setLevel0StopWritesTrigger(NEVER)
            .setSoftPendingCompactionBytesLimit(0)
            .setHardPendingCompactionBytesLimit(0)
            .setAvoidUnnecessaryBlockingIO(true)
            .setAvoidFlushDuringShutdown(true)
            .setMaxBackgroundJobs(3)
            // Small, steady write-backs keep the log's fsync from queueing behind a compaction.
            .setBytesPerSync(SizeUnit.MB)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setStatsDumpPeriodSec(0)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    // Reading one tenant unpacks a block of every file.
                    .setBlockSize(4 * SizeUnit.KB)
                    .setBlockCache(new LRUCache(64 * SizeUnit.MB))
                    .setFilterPolicy(new BloomFilter(10)));
  }
}
