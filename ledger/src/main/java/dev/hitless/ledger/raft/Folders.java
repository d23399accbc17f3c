package dev.hitless.ledger.raft;

import dev.hitless.trust.PrivateFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.apache.ratis.util.FileUtils;

/** What the log, snapshots and backups need of the file system. */
final class Folders {
  private Folders() {}

  /** In order of name. A folder that doesn't exist is empty. */
  static List<Path> list(Path folder) throws IOException {
    if (!Files.exists(folder)) {
      return List.of();
    }
    try (var entries = Files.list(folder)) {
      return entries.sorted().toList();
    }
  }

  /**
   * A checkpoint's files, without the digests that Ratis puts beside those that it received. Nor
   * drafts, which may be renamed at any moment.
   */
  static List<Path> storeFiles(Path checkpoint) throws IOException {
    return list(checkpoint).stream()
        .filter(file -> !file.toString().endsWith(".md5") && !file.toString().endsWith(".tmp"))
        .toList();
  }

  /** Table files never change, so within one data folder they are shared rather than copied. */
  static void linkStore(Path checkpoint, Path target) throws IOException {
    Files.createDirectories(target);
    for (Path file : storeFiles(checkpoint)) {
      if (file.toString().endsWith(".sst")) {
        Files.createLink(target.resolve(file.getFileName()), file);
      } else {
        Files.copy(file, target.resolve(file.getFileName()));
      }
    }
  }

  static void copyStore(Path checkpoint, Path target) throws IOException {
    PrivateFiles.createFolder(target);
    for (Path file : storeFiles(checkpoint)) {
      PrivateFiles.copy(file, target.resolve(file.getFileName()));
    }
    syncAll(target);
    syncWithParents(target);
  }

  /**
   * Leaves the file as it was unless the whole draft is on the disk. The caller syncs the folder.
   * An interrupt doesn't stop it, so every failure is the disk's.
   */
  static void replace(Path file, Path draft, byte[] content) throws IOException {
    try (var out = new FileOutputStream(draft.toFile())) {
      out.write(content);
      out.getFD().sync();
    }
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }

  static void syncAll(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      for (Path entry : list(path)) {
        syncAll(entry);
      }
    }
    sync(path);
  }

  /** Also makes its name durable, and those of the folders above that this user may have made. */
  static void syncWithParents(Path path) throws IOException {
    for (Path each = path.toRealPath();
        each != null && Files.isWritable(each) && Files.isReadable(each);
        each = each.getParent()) {
      sync(each);
    }
  }

  static void sync(Path path) throws IOException {
    try (var channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  static void delete(Path path) throws IOException {
    FileUtils.deleteFully(path);
  }
}
