package dev.hitless.ledger.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;

/**
 * Writes Ratis's file of the term and the vote in its place. Ratis would replace the file even by a
 * draft that it failed to write, and would carry on afterwards. Thread-safe.
 */
final class TermFile implements RaftStorageMetadataFile {
  private final Path logFolder;
  private final FatalErrorHandler fatalErrorHandler;
  private RaftStorageMetadata stored;

  TermFile(Path logFolder, RaftStorageMetadata stored, FatalErrorHandler fatalErrorHandler) {
    this.logFolder = logFolder;
    this.stored = stored;
    this.fatalErrorHandler = fatalErrorHandler;
  }

  /** Has Ratis begin in that term, unless the folder holds a log or a term already. */
  static void preset(Path logFolder, long term) throws IOException {
    if (Folders.storeFiles(logFolder).isEmpty()) {
      write(Files.createDirectories(logFolder), term, "");
      Folders.syncWithParents(logFolder);
    }
  }

  @Override
  public synchronized RaftStorageMetadata getMetadata() {
    return stored;
  }

  /** {@link LogFolder#sync} makes it durable. */
  @Override
  public synchronized void persist(RaftStorageMetadata next) throws IOException {
    if (next.equals(stored)) {
      return;
    }
    try {
      write(logFolder, next.getTerm(), next.getVotedFor().toString());
    } catch (IOException e) {
      fatalErrorHandler.diskFailed(new IOException("a term or a vote can't be stored: " + e));
      throw e;
    }
    stored = next;
  }

  private static void write(Path logFolder, long term, String votedFor) throws IOException {
    var properties = new Properties();
    properties.setProperty("term", Long.toString(term));
    properties.setProperty("votedFor", votedFor);
    var text = new StringWriter();
    properties.store(text, "");
    Folders.replace(
        logFolder.resolve("raft-meta"),
        logFolder.resolve("raft-meta.tmp"),
        text.toString().getBytes(UTF_8));
  }
}
