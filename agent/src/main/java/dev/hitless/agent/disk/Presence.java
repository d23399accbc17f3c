package dev.hitless.agent.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows the other agents of a switch that this one has not died, by a lock on a file of its own.
 * The kernel keeps that while the agent is paused, and frees it however the agent ends. Nobody ever
 * waits for it. Thread-safe.
 */
final class Presence {
  private static final Logger log = LoggerFactory.getLogger(Presence.class);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path folder;
  private final long name = RANDOM.nextLong(1, Long.MAX_VALUE);
  private final AtomicReference<@Nullable FileChannel> held = new AtomicReference<>();
  private volatile boolean ended;

  Presence(Path folder) {
    this.folder = folder;
  }

  /** Positive, and no other agent's. */
  long name() {
    return name;
  }

  /** To be called before anybody can learn the name. It mends a file that was deleted. */
  synchronized void show() throws IOException {
    if (held.get() == null || Files.notExists(fileOf(name))) {
      release();
      FileChannel channel = FileChannel.open(fileOf(name), CREATE, WRITE);
      held.set(channel);
      channel.lock();
    }
    if (ended) {
      release();
    }
  }

  /** Deletes the file of an agent that has died. */
  boolean isRunning(long other) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOf(other), READ)) {
      if (channel.tryLock(0, Long.MAX_VALUE, true) == null) {
        return true;
      }
    } catch (OverlappingFileLockException heldByThisProcess) {
      return true;
    } catch (NoSuchFileException deleted) {
      return false;
    }
    Files.deleteIfExists(fileOf(other));
    return false;
  }

  void end() {
    ended = true;
    release();
  }

  private void release() {
    FileChannel channel = held.getAndSet(null);
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      log.debug("Closing {} failed", fileOf(name), e);
    }
  }

  private Path fileOf(long agent) {
    return folder.resolve("agent-" + agent + ".lock");
  }
}
