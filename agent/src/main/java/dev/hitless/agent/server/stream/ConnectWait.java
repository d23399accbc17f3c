package dev.hitless.agent.server.stream;

import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * Holds the takeovers of one process back until its agents have their streams. All wait for all,
 * since an order would wait behind the others' handshakes on the same thread. Thread-safe.
 *
 * <p>A paused controller neither answers nor refuses, so the wait ends when nothing has come of it
 * for a while. That is counted in turns of the streams' thread and not by the clock: a new JVM on a
 * busy core can take half a minute over its handshakes, and the old agent serves meanwhile. An
 * agent with no stream at all waits much longer, or it would oust one that the controllers reach.
 */
public final class ConnectWait {
  private static final long CHECK_PERIOD_MS = 20;
  private static final int MAX_IDLE_CHECKS = 100;

  /** In case streams come and go for ever, or none comes. */
  private static final int MAX_CHECKS = 30 * MAX_IDLE_CHECKS;

  private final AtomicInteger missingInProcess = new AtomicInteger();

  /** One agent's wait. Confined to its loop. */
  private final class Wait implements Runnable {
    final CompletableFuture<Void> over = new CompletableFuture<>();
    private final EventLoop loop;
    private final IntSupplier missingStreams;
    private final BooleanSupplier hasStream;
    private int own;
    private int seenInProcess;
    private int idleChecks;
    private int checks;

    Wait(EventLoop loop, IntSupplier missingStreams, BooleanSupplier hasStream) {
      this.loop = loop;
      this.missingStreams = missingStreams;
      this.hasStream = hasStream;
    }

    @Override
    public void run() {
      int missing = missingStreams.getAsInt();
      int inProcess = missingInProcess.addAndGet(missing - own);
      own = missing;
      idleChecks = inProcess < seenInProcess ? 0 : idleChecks + 1;
      seenInProcess = inProcess;
      boolean givesUp = idleChecks > MAX_IDLE_CHECKS && (missing == 0 || hasStream.getAsBoolean());
      if (inProcess == 0 || givesUp || ++checks > MAX_CHECKS) {
        missingInProcess.addAndGet(-own);
        over.complete(null);
      } else {
        loop.schedule(this, CHECK_PERIOD_MS, TimeUnit.MILLISECONDS);
      }
    }
  }

  /** The count is of one agent's streams that may yet come, and is asked for on their loop. */
  CompletableFuture<Void> await(
      EventLoop loop, IntSupplier missingStreams, BooleanSupplier hasStream) {
    var wait = new Wait(loop, missingStreams, hasStream);
    loop.execute(wait);
    return wait.over;
  }
}
