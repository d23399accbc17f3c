package dev.hitless.agent.server.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How many voters the controllers have last said there are, as an empty file. Thread-safe. */
public final class VoterCountFile {
  private static final Logger log = LoggerFactory.getLogger(VoterCountFile.class);

  public enum Voters {
    UNKNOWN,
    ONE_OR_TWO,
    THREE_OR_MORE
  }

  private final Path folder;
  private volatile Voters voters = Voters.UNKNOWN;

  /** Blocks while it reads the folder. */
  VoterCountFile(Path folder) {
    this.folder = folder;
    for (Voters each : Voters.values()) {
      if (Files.exists(fileOf(each))) {
        voters = each;
      }
    }
  }

  public Voters get() {
    return voters;
  }

  public void set(Voters said, Executor disk) {
    if (voters != said) {
      voters = said;
      disk.execute(this::save);
    }
  }

  private synchronized void save() {
    Voters now = voters;
    try {
      Files.createDirectories(folder);
      Files.write(fileOf(now), new byte[0]);
      for (Voters other : Voters.values()) {
        if (other != now) {
          Files.deleteIfExists(fileOf(other));
        }
      }
      for (Path each : List.of(folder, folder.resolve(".."))) {
        try (var channel = FileChannel.open(each)) {
          channel.force(true);
        }
      }
    } catch (IOException e) {
      log.warn("Can't write {}: {}", folder, e.toString());
    }
  }

  private Path fileOf(Voters value) {
    return folder.resolve("voters-" + value.name().toLowerCase(Locale.ROOT));
  }
}
