package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** A process that has ended, and what it printed. */
record Finished(int code, String out, String err) {
  private static final int PATIENCE_MINUTES = 5;

  /** Its output goes through files, which its children can't hold open as they would a pipe. */
  static Finished run(ProcessBuilder command, Path scratch) {
    return run(command, scratch, PATIENCE_MINUTES);
  }

  static Finished run(ProcessBuilder command, Path scratch, int patienceMinutes) {
    try {
      Path out = Files.createTempFile(scratch, "out", "");
      Path err = Files.createTempFile(scratch, "err", "");
      Process process = command.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
      if (!process.waitFor(patienceMinutes, TimeUnit.MINUTES)) {
        process.destroyForcibly();
        throw new AssertionError(command.command() + " hangs:\n" + Files.readString(err));
      }
      return new Finished(process.exitValue(), Files.readString(out), Files.readString(err));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }

  /** Spares a command the start of a JVM. */
  static Finished inProcess(String... args) {
    var out = new StringWriter();
    var err = new StringWriter();
    int code =
        Hitless.commandLine(args)
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(args);
    return new Finished(code, out.toString(), err.toString());
  }

  /** Gives the standard output. */
  String succeeded() {
    assertThat(code).as("%s", this).isZero();
    return out;
  }

  /** Gives all that it printed. */
  String exitedWith(int expected) {
    assertThat(code).as("%s", this).isEqualTo(expected);
    return out + err;
  }
}
