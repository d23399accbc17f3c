package dev.hitless.trust;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Files and folders that only their owner can read, from the moment that they exist. */
public final class PrivateFiles {
  public static final FileAttribute<Set<PosixFilePermission>> FILE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  private static final FileAttribute<Set<PosixFilePermission>> FOLDER =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

  private PrivateFiles() {}

  /** Missing parents are made private too. Of folders that exist, only this one is changed. */
  public static Path createFolder(Path folder) throws IOException {
    Files.createDirectories(folder, FOLDER);
    return Files.setPosixFilePermissions(folder, FOLDER.value());
  }

  /** The copy must not exist yet. */
  public static void copy(Path file, Path copy) throws IOException {
    try (var out = Files.newOutputStream(Files.createFile(copy, FILE))) {
      Files.copy(file, out);
    }
  }
}
