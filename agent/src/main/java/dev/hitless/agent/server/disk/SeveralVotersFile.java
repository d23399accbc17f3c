package dev.hitless.agent.server.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An empty file that says that the cluster has had more than one voter. Thread-safe. */
public final class SeveralVotersFile {
  private static final Logger log = LoggerFactory.getLogger(SeveralVotersFile.class);

  private final Path file;

  /** What an agent of release 0.6.0 has left, and needs if it is started again. */
  private final Path earlierFile;

  private volatile boolean exists;

  /** Blocks while it reads the folder. */
  SeveralVotersFile(Path folder) {
    file = folder.resolve("several-voters");
    earlierFile = folder.resolve("voters-three_or_more");
    exists = Files.exists(file) || Files.exists(earlierFile);
  }

  public boolean exists() {
    return exists;
  }

  public void set(boolean hasSeveral, Executor disk) {
    if (exists != hasSeveral) {
      exists = hasSeveral;
      disk.execute(this::save);
    }
  }

  private synchronized void save() {
    try {
      if (exists) {
        SmallFiles.replaceDurably(file, new byte[0]);
      } else {
        Files.deleteIfExists(file);
        Files.deleteIfExists(earlierFile);
      }
    } catch (IOException e) {
      log.warn("Can't write {}: {}", file, e.toString());
    }
  }
}
