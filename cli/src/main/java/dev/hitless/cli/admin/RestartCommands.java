package dev.hitless.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/** Runs the operator's shell command. A name is its argument, and never part of its text. */
final class RestartCommands {
  private static final int SHOWN_OUTPUT_BYTES = 2_000;

  private RestartCommands() {}

  /** Runs it for all the names at once, and says what went wrong with any. */
  static List<String> run(String command, List<String> names, Duration timeout) {
    return names.stream()
        .gather(Gatherers.mapConcurrent(names.size(), name -> run(command, name, timeout)))
        .flatMap(Optional::stream)
        .toList();
  }

  private static Optional<String> run(String command, String name, Duration timeout) {
    String subject = "the command for " + name;
    try {
      // Not a pipe, which a server that the command leaves running would hold open.
      Path output = Files.createTempFile("hitless-restart", ".log");
      try {
        Process shell =
            new ProcessBuilder("sh", "-c", command, "sh", name)
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        if (!shell.waitFor(timeout)) {
          List<ProcessHandle> children = shell.descendants().toList();
          shell.destroy();
          children.forEach(ProcessHandle::destroy);
          return Optional.of(subject + " did not end in time" + endOf(output));
        }
        return shell.exitValue() == 0
            ? Optional.empty()
            : Optional.of(subject + " exited with " + shell.exitValue() + endOf(output));
      } finally {
        Files.deleteIfExists(output);
      }
    } catch (IOException | InterruptedException e) {
      return Optional.of(subject + " could not be run: " + e.getMessage());
    }
  }

  private static String endOf(Path output) throws IOException {
    try (var in = Files.newInputStream(output)) {
      in.skipNBytes(Files.size(output) - SHOWN_OUTPUT_BYTES);
      String text = new String(in.readNBytes(SHOWN_OUTPUT_BYTES), UTF_8).strip();
      return text.isEmpty() ? "" : ": " + text;
    }
  }
}
