package dev.hitless.lab.process;

import static java.util.Objects.requireNonNull;

import dev.hitless.lab.LabException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** Gives a frozen build the start-up caches that the launcher gives an installed one. */
public final class StartCaches {
  private StartCaches() {}

  /** Does nothing if the build has them. Labs that start side by side wait for one another. */
  public static Build addTo(Build build) {
    if (!build.isAllJars()) {
      return build; // Java caches no class from a folder.
    }
    return Scratch.locked(
        build.dir().resolve("caches.lock"),
        () -> {
          Stream.of(Role.CONTROLLER, Role.AGENT)
              .parallel()
              .filter(role -> !Files.exists(build.cache(role)))
              .forEach(role -> make(build, role));
          return build;
        });
  }

  private static void make(Build build, Role role) {
    Path classes = build.dir().resolve(role.jvmKind() + ".classes");
    Path draft = build.dir().resolve(role.jvmKind() + ".draft");
    Path log = build.dir().resolve(role.jvmKind() + ".log");
    List<String> command = Jvm.shippedCommand("every", "server", role.jvmKind(), "cache");
    command.add("-XX:SharedClassListFile=" + classes);
    command.add("-XX:SharedArchiveFile=" + draft);
    command.addAll(List.of("-cp", build.classPath()));
    try (var list =
        new GZIPInputStream(
            requireNonNull(Jvm.class.getResourceAsStream(classes.getFileName() + ".gz")))) {
      Files.write(classes, list.readAllBytes());
      var java = new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile());
      if (java.start().onExit().join().exitValue() != 0) {
        throw new LabException("can't make a start-up cache, so use --no-aot. See " + log);
      }
      Files.move(draft, build.cache(role));
    } catch (IOException e) {
      throw new LabException("can't make a start-up cache in " + build.dir(), e);
    }
  }
}
