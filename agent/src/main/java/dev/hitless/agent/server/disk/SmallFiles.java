package dev.hitless.agent.server.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Replaces a file at one stroke. An old agent and its successor may both be doing so. */
final class SmallFiles {
  private SmallFiles() {}

  /** A loss of power may leave the earlier content, or none. */
  static void replace(Path file, byte[] content) throws IOException {
    Files.move(draftOf(file, content), file, ATOMIC_MOVE);
  }

  /**
   * As {@link #replace}, for a few bytes that change often. If the length stays, they are written
   * in place, since a new file costs ten times as much and makes the file system flush it.
   */
  static void rewrite(Path file, byte[] content) throws IOException {
    try (var channel = FileChannel.open(file, WRITE)) {
      if (channel.size() == content.length
          && channel.write(ByteBuffer.wrap(content)) == content.length) {
        return;
      }
    } catch (NoSuchFileException _) {
      // It is made below.
    }
    replace(file, content);
  }

  static void replaceDurably(Path file, byte[] content) throws IOException {
    Files.move(force(draftOf(file, content)), file, ATOMIC_MOVE);
    force(file.resolveSibling("."));
    force(file.resolveSibling(".."));
  }

  private static Path draftOf(Path file, byte[] content) throws IOException {
    Files.createDirectories(file.resolveSibling(""));
    String name = file.getFileName() + "-" + ProcessHandle.current().pid();
    return Files.write(file.resolveSibling(name), content);
  }

  private static Path force(Path path) throws IOException {
    try (var channel = FileChannel.open(path)) {
      channel.force(true);
    }
    return path;
  }
}
