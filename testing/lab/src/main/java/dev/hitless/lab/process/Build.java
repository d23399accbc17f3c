package dev.hitless.lab.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hitless.lab.LabException;
import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A frozen copy of a class path, from which the lab starts processes. Rebuilding the original
 * meanwhile changes nothing, not even for a process that is restarted later. Labs share the copy.
 */
public record Build(Path dir) {
  private static final Duration KEPT_UNUSED = Duration.ofHours(2);

  /** They take 200 MB, and can be made again. */
  private static final Duration CACHES_KEPT_UNUSED = Duration.ofMinutes(20);

  private static final String NATIVE_CODE = "native";

  /** The build that this process runs. */
  public static Build current() {
    return of(System.getProperty("java.class.path"));
  }

  /** Takes a class path as {@code java -cp} does, {@code lib/*} included. */
  public static Build of(String classPath) {
    List<Path> entries =
        Stream.of(classPath.split(File.pathSeparator, -1)).flatMap(Build::expand).toList();
    if (entries.isEmpty()) {
      throw new LabException("there is nothing on the class path " + classPath);
    }
    Path builds = Scratch.folder("builds");
    return Scratch.locked(builds.resolve("lock"), () -> freeze(builds, entries));
  }

  /** Where {@link StartCaches} puts this role's. */
  Path cache(Role role) {
    return dir.resolve(role.jvmKind() + ".jsa");
  }

  Path nativeCode() {
    return dir.resolve(NATIVE_CODE);
  }

  boolean isAllJars() {
    return list(dir.resolve("lib")).stream().allMatch(Files::isRegularFile);
  }

  public String classPath() {
    return list(dir.resolve("lib")).stream()
        .map(Path::toString)
        .collect(Collectors.joining(File.pathSeparator));
  }

  private static Build freeze(Path builds, List<Path> entries) {
    try {
      Path dir = builds.resolve(fingerprint(entries));
      if (!Files.exists(dir)) {
        deleteUnused(builds);
        Path draft = builds.resolve("draft");
        Folders.delete(draft);
        for (int place = 0; place < entries.size(); place++) {
          Path entry = entries.get(place);
          keep(entry, draft.resolve("lib/%03d-%s".formatted(place, entry.getFileName())));
        }
        Path nativeCode = entries.getFirst().resolveSibling(NATIVE_CODE);
        if (Files.exists(nativeCode)) {
          for (Path library : list(nativeCode)) {
            keep(library, draft.resolve(NATIVE_CODE).resolve(library.getFileName()));
          }
        }
        Files.move(draft, dir);
      }
      Files.setLastModifiedTime(dir, FileTime.from(Instant.now()));
      return new Build(dir);
    } catch (IOException e) {
      throw new LabException("can't copy the class path to " + builds, e);
    }
  }

  /** A rebuild makes new jars and doesn't write into the old, so a link is as good as a copy. */
  private static void keep(Path entry, Path kept) throws IOException {
    Files.createDirectories(kept.getParent());
    try {
      Files.createLink(kept, entry.toRealPath());
    } catch (FileSystemException folderOrOtherDisk) {
      Folders.copy(entry, kept);
    }
  }

  private static String fingerprint(List<Path> entries) throws IOException {
    var description = new StringBuilder(Runtime.version().toString());
    for (Path entry : entries) {
      try (Stream<Path> files = Files.walk(entry)) {
        files
            .sorted()
            .map(Path::toFile)
            .forEach(f -> description.append(f).append(f.length()).append(f.lastModified()));
      }
    }
    return UUID.nameUUIDFromBytes(description.toString().getBytes(UTF_8))
        .toString()
        .substring(0, 13);
  }

  private static void deleteUnused(Path builds) throws IOException {
    List<String> commandLines = new ArrayList<>();
    ProcessHandle.allProcesses()
        .forEach(process -> process.info().commandLine().ifPresent(commandLines::add));
    for (Path dir : list(builds)) {
      if (!Files.isDirectory(dir)
          || commandLines.stream().anyMatch(line -> line.contains(dir.toString()))) {
        continue;
      }
      var unused = Duration.between(Files.getLastModifiedTime(dir).toInstant(), Instant.now());
      if (unused.compareTo(KEPT_UNUSED) > 0) {
        Folders.delete(dir);
      } else if (unused.compareTo(CACHES_KEPT_UNUSED) > 0) {
        for (Role role : Role.values()) {
          Files.deleteIfExists(new Build(dir).cache(role));
        }
      }
    }
  }

  private static Stream<Path> expand(String entry) {
    if (entry.endsWith("*")) {
      Path folder = Path.of(entry.substring(0, entry.length() - 1)).toAbsolutePath();
      return list(folder).stream().filter(file -> file.toString().endsWith(".jar"));
    }
    return Stream.of(Path.of(entry).toAbsolutePath())
        .filter(path -> !entry.isEmpty() && Files.exists(path));
  }

  private static List<Path> list(Path folder) {
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList();
    } catch (IOException e) {
      throw new LabException("can't list " + folder, e);
    }
  }
}
