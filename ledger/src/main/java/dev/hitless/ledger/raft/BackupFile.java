package dev.hitless.ledger.raft;

import dev.hitless.ledger.gate.Terms;
import dev.hitless.ledger.state.StoredCluster;
import dev.hitless.ledger.store.RocksStore;
import dev.hitless.ledger.store.StoreFailure;
import dev.hitless.trust.PrivateFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/** A backup that has left its controller: a ZIP archive of the files in its folder. */
public final class BackupFile {
  private static final Pattern FILE_NAME = Pattern.compile("\\w[\\w.-]*");

  private BackupFile() {}

  /**
   * Reads all of it as a restore would. That takes its size again under {@code scratch}.
   *
   * @return the history that it is of: the cluster's id, and a number that changes whenever commits
   *     may have been given up
   * @throws IOException if it would not restore
   */
  public static String verify(Path file, Path scratch) throws IOException {
    Path copy = Files.createTempDirectory(scratch, ".verifying");
    try {
      unpack(file, copy);
      Backups.verify(copy, file);
      try (var store = RocksStore.inspect(copy)) {
        long era = Terms.eraOf(new EntryDecoder(store).position().term());
        return StoredCluster.idIn(store) + "-" + (era + StoredCluster.skipsIn(store));
      }
    } catch (StoreFailure e) {
      throw damaged(file, e);
    } finally {
      Folders.delete(copy);
    }
  }

  /** Gives a finished file its name, so that a crash leaves it whole or absent. */
  public static void publish(Path draft, Path file) throws IOException {
    Folders.sync(draft);
    Folders.syncWithParents(Files.move(draft, file));
  }

  static void unpack(Path file, Path folder) throws IOException {
    PrivateFiles.createFolder(folder);
    try (var zip = new ZipFile(file.toFile())) {
      for (ZipEntry entry : Collections.list(zip.entries())) {
        if (!FILE_NAME.matcher(entry.getName()).matches()) {
          throw new ZipException("it holds something that is no file of a ledger");
        }
        Path copy = Files.createFile(folder.resolve(entry.getName()), PrivateFiles.FILE);
        try (var in = new CheckedInputStream(zip.getInputStream(entry), new CRC32());
            var out = Files.newOutputStream(copy)) {
          in.transferTo(out);
          if (in.getChecksum().getValue() != entry.getCrc()) {
            throw new ZipException("the checksum of " + entry.getName() + " is wrong");
          }
        }
      }
    } catch (ZipException | EOFException e) {
      throw damaged(file, e);
    }
  }

  private static IOException damaged(Path file, Exception cause) {
    return new IOException(file + " is damaged, or is no backup: " + cause.getMessage(), cause);
  }
}
