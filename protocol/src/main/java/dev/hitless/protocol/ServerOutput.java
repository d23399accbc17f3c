package dev.hitless.protocol;

import java.io.PrintStream;
import java.time.Duration;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The standard error of a controller, a hub or an agent, on which no thread ever waits. */
public final class ServerOutput {
  /** The line that tells of dropped ones. */
  public static final String DROPPED = "{} lines of the log were dropped while nothing read it";

  private static final int MAX_BYTES = 4 << 20;
  private static final Duration PATIENCE_AT_EXIT = Duration.ofSeconds(1);

  private static @Nullable LogQueue queue;

  private ServerOutput() {}

  /**
   * Only the first call has an effect.
   *
   * @param onDropped is told how many lines were dropped, once the output is read again
   */
  public static synchronized void stopBlocking(LongConsumer onDropped) {
    if (queue == null) {
      queue = new LogQueue(System.err, MAX_BYTES, onDropped);
      Thread.ofPlatform().daemon().name("log-output").start(queue::passOn);
      System.setErr(new PrintStream(queue, false, System.err.charset()));
      Runtime.getRuntime().addShutdownHook(new Thread(ServerOutput::drain, "log-drain"));
    }
  }

  /** Ends the process without its shutdown hooks, but with its last lines. */
  public static void halt(int status) {
    try {
      drain();
    } finally {
      Runtime.getRuntime().halt(status);
    }
  }

  private static synchronized void drain() {
    if (queue != null) {
      queue.drain(PATIENCE_AT_EXIT);
    }
  }
}
