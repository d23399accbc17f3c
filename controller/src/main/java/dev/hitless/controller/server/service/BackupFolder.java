package dev.hitless.controller.server.service;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.trust.PrivateFiles;
import dev.hitless.wire.api.BackupPiece;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The backups on a controller's own disk. */
public record BackupFolder(Path path) {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);
  private static final String FOR_FETCHING = ".fetching";
  private static final Pattern NAME = Pattern.compile("\\d{8}T\\d{6}\\.\\d{3}Z(\\.fetching)?");
  private static final String LAST_FETCHED = "last-fetched";
  private static final Duration ABANDONED_AFTER = Duration.ofMinutes(10);
  private static final int PIECE_BYTES = 4 << 20;

  /** In Unix time; 0 if none ever was. */
  public long lastFetchedSeconds() {
    return path.resolve(LAST_FETCHED).toFile().lastModified() / 1_000;
  }

  /**
   * It first deletes those whose fetching was given up, so that a failing schedule can't fill the
   * disk.
   */
  Path placeForNext(boolean forFetching) {
    Instant now = Instant.now();
    try {
      for (Path each : list(PrivateFiles.createFolder(path))) {
        if (each.toString().endsWith(FOR_FETCHING)
            && Files.getLastModifiedTime(each).toInstant().plus(ABANDONED_AFTER).isBefore(now)) {
          delete(each);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return path.resolve(TIME.format(now) + (forFetching ? FOR_FETCHING : "")).toAbsolutePath();
  }

  BackupPiece read(String name, int index, int piece) {
    try {
      List<Path> files =
          list(Files.setLastModifiedTime(require(name), FileTime.from(Instant.now())));
      if (index < 0 || index >= files.size()) {
        throw ProblemException.invalid("the backup has no such file");
      }
      try (var file = Files.newByteChannel(files.get(index))) {
        long offset = Math.min(file.size(), Integer.toUnsignedLong(piece) * PIECE_BYTES);
        return BackupPiece.newBuilder()
            .setFileName(String.valueOf(files.get(index).getFileName()))
            .setData(
                ByteString.copyFrom(
                    Channels.newInputStream(file.position(offset)).readNBytes(PIECE_BYTES)))
            .setFileCount(files.size())
            .setTotalMib(
                (int) (files.stream().mapToLong(each -> each.toFile().length()).sum() >> 20))
            .build();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void discard(String name, boolean fetched) {
    delete(require(name));
    try {
      if (fetched) {
        try (var note =
            Files.newByteChannel(
                path.resolve(LAST_FETCHED),
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
                PrivateFiles.FILE)) {
          note.write(StandardCharsets.UTF_8.encode(name + "\n"));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void delete(Path backup) {
    try {
      MoreFiles.deleteRecursively(backup, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path require(String name) {
    if (!NAME.matcher(name).matches() || !Files.isDirectory(path.resolve(name))) {
      throw ProblemException.notFound(
          "this controller has no such backup. Ask the one that made it");
    }
    return path.resolve(name);
  }

  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.sorted().toList();
    }
  }
}
