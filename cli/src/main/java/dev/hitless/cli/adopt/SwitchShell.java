package dev.hitless.cli.adopt;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.network.adopt.FlowDump;
import dev.hitless.policy.SwitchId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Option;

/** Reaches {@code hitless-steer} on a switch, by the operator's shell command. */
final class SwitchShell {
  static final String HELP =
      "A shell command that runs hitless-steer on the switch \"$1\". Default: HITLESS_VIA.";

  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final String LAST_LINE = "# done";
  private static final int SHOWN_CHARACTERS = 1_000;

  @Option(names = "--via", paramLabel = "COMMAND", description = HELP)
  private String command = System.getenv().getOrDefault("HITLESS_VIA", "");

  /** The switch could not be reached, or has refused. */
  static final class SwitchFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    SwitchFailure(SwitchId id, String why) {
      super(id + ": " + why, null, false, false);
    }
  }

  SwitchShell required() {
    if (command.isBlank()) {
      throw new CommandFailure(
          Exit.USAGE,
          "error: say how to reach the switches, such as with --via 'ssh \"root@$1\" /opt/hitless/bin/hitless-steer'");
    }
    return this;
  }

  FlowDump dump(SwitchId id) {
    return FlowDump.read(id.value(), ask(id, "dump"));
  }

  Steering steering(SwitchId id) {
    return Steering.read(ask(id, "report"));
  }

  /** Says what went wrong, if anything did. */
  Optional<String> tell(SwitchId id, String request) {
    try {
      ask(id, request);
      return Optional.empty();
    } catch (SwitchFailure e) {
      return Optional.ofNullable(e.getMessage());
    }
  }

  /** Through files, since a shared connection that ssh leaves running would hold a pipe open. */
  private String ask(SwitchId id, String request) {
    try (var in = new ScratchFile();
        var out = new ScratchFile();
        var err = new ScratchFile()) {
      Files.writeString(in.path, id + " " + request + "\n");
      Process shell =
          new ProcessBuilder("sh", "-c", command, "sh", id.value())
              .redirectInput(in.path.toFile())
              .redirectOutput(out.path.toFile())
              .redirectError(err.path.toFile())
              .start();
      try {
        if (!shell.waitFor(TIMEOUT)) {
          throw new SwitchFailure(id, "the command of --via did not end in time");
        }
      } finally {
        if (shell.isAlive()) {
          shell.descendants().forEach(ProcessHandle::destroy);
          shell.destroy();
        }
      }
      String answer = out.read();
      if (shell.exitValue() != 0 || !answer.endsWith(LAST_LINE)) {
        String said = err.read();
        throw new SwitchFailure(
            id,
            said.isEmpty()
                ? "the command of --via exited with %d, and gave no whole answer of hitless-steer"
                    .formatted(shell.exitValue())
                : said.substring(Math.max(0, said.length() - SHOWN_CHARACTERS)));
      }
      return answer;
    } catch (IOException | InterruptedException e) {
      throw new SwitchFailure(id, "the command of --via could not be run: " + e);
    }
  }

  private static final class ScratchFile implements AutoCloseable {
    final Path path;

    ScratchFile() throws IOException {
      path = Files.createTempFile("hitless-adopt", "");
    }

    String read() throws IOException {
      return new String(Files.readAllBytes(path), UTF_8).strip();
    }

    @Override
    public void close() throws IOException {
      Files.deleteIfExists(path);
    }
  }
}
