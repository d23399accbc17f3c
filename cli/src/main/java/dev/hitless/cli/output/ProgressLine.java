package dev.hitless.cli.output;

import java.io.PrintWriter;
import java.time.Duration;
import picocli.CommandLine.Help.Ansi;

/** Says how far a command has got: in one line of a terminal, or else in a line for each change. */
public final class ProgressLine {
  private static final String ERASE_LINE = "\r\033[K";

  private final PrintWriter err;
  private final boolean terminal = Ansi.AUTO.enabled();
  private String shown = "";
  private long shownNanos = System.nanoTime();

  public ProgressLine(PrintWriter err) {
    this.err = err;
  }

  /** An empty one takes the last away. */
  public synchronized void show(String line) {
    if (line.equals(shown)) {
      return;
    }
    shown = line;
    shownNanos = System.nanoTime();
    if (terminal) {
      err.append(ERASE_LINE).append(line).flush();
    } else if (!line.isEmpty()) {
      err.println(line);
    }
  }

  /** For a count that changes faster than anybody reads. */
  public synchronized void showNowAndThen(String line) {
    if (System.nanoTime() - shownNanos > Duration.ofMillis(terminal ? 100 : 2_000).toNanos()) {
      show(line);
    }
  }
}
