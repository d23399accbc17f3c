package dev.hitless.trust;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;

/**
 * All the certificates that were revoked at one revision of the ledger. As a file it has the
 * revision on its first line, and a serial number on each of the others.
 */
public record RevocationList(long revision, Set<SerialNumber> serials) {
  static final RevocationList NONE = new RevocationList(0, Set.of());

  public RevocationList {
    serials = Set.copyOf(serials);
  }

  static RevocationList read(Path file) throws IOException {
    List<String> lines = Files.readAllLines(file, US_ASCII);
    try {
      return new RevocationList(
          Long.parseLong(lines.isEmpty() ? "" : lines.getFirst()),
          lines.stream().skip(1).map(SerialNumber::parse).collect(toSet()));
    } catch (IllegalArgumentException e) {
      throw new IOException("it is damaged", e);
    }
  }

  /** After a power cut the file is the old one or the new one. */
  void write(Path file) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".draft");
    Files.deleteIfExists(draft);
    Files.writeString(
        Files.createFile(draft, PrivateFiles.FILE),
        serials.stream()
            .map(each -> each + "\n")
            .sorted()
            .collect(joining("", revision + "\n", "")),
        US_ASCII);
    sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    sync(file.toAbsolutePath().resolveSibling("."));
  }

  private static void sync(Path path) throws IOException {
    try (var channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
