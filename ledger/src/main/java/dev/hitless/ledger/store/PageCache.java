package dev.hitless.ledger.store;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * Has the system read a store's files into memory, in order. After a loss of power every tenant is
 * soon needed, and each would cost the deciding thread a few reads from all over the disk. See
 * journal/decisions/refill-in-a-window.md.
 */
public final class PageCache {
  /** Several times a store of full size. Much more might not stay in memory. */
  private static final long MAX_BYTES = 4L << 30;

  private PageCache() {}

  /** It returns at once. */
  public static void beginLoading(Path store) {
    Thread.ofPlatform().name("store-preload").daemon().start(() -> load(store));
  }

  private static void load(Path store) {
    long bytes = 0;
    try (DirectoryStream<Path> tables = Files.newDirectoryStream(store, "*.sst")) {
      for (Path table : tables) {
        bytes += bytes < MAX_BYTES ? read(table) : 0;
      }
    } catch (IOException | DirectoryIteratorException e) {
      // The store has been replaced, or else whoever needs that file will meet the same fault.
      LoggerFactory.getLogger(PageCache.class).debug("could not read {} ahead", store, e);
    }
  }

  private static long read(Path table) throws IOException {
    try {
      return Files.copy(table, OutputStream.nullOutputStream());
    } catch (NoSuchFileException _) {
      return 0; // A compaction has replaced it.
    }
  }
}
