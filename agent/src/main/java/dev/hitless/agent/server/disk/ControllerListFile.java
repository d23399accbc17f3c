package dev.hitless.agent.server.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The controllers that an agent dialled besides those of its flags, for the next one with the same
 * flags. The file's first line has the flags' addresses, and each further line one that was
 * dialled. Thread-safe.
 */
public final class ControllerListFile {
  private static final Logger log = LoggerFactory.getLogger(ControllerListFile.class);

  private final Path file;
  private volatile List<String> lines = List.of();

  /** Blocks while it reads the file. */
  ControllerListFile(Path folder) {
    file = folder.resolve("controllers");
    try {
      lines = Files.readAllLines(file);
    } catch (NoSuchFileException _) {
      // The flags have been enough so far.
    } catch (IOException e) {
      log.warn("Can't read {} ({}), so the flags must do", file, e.toString());
    }
  }

  /** None if the flags have changed, since that is how an operator takes an address away. */
  public List<String> dialledWith(String flags) {
    List<String> now = lines;
    return !now.isEmpty() && now.getFirst().equals(flags) ? now.subList(1, now.size()) : List.of();
  }

  public void set(String flags, List<String> dialled, Executor disk) {
    if (!dialled.equals(dialledWith(flags))) {
      lines = Stream.concat(Stream.of(flags), dialled.stream()).toList();
      disk.execute(this::save);
    }
  }

  private synchronized void save() {
    try {
      SmallFiles.replaceDurably(file, (String.join("\n", lines) + "\n").getBytes(UTF_8));
    } catch (IOException e) {
      log.warn("Can't write {}: {}", file, e.toString());
    }
  }
}
