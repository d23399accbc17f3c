package dev.hitless.protocol;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Passes log lines on from a thread of its own, so that a reader that stalls holds up nobody. A
 * line that doesn't fit is dropped and counted. Thread-safe.
 */
final class LogQueue extends OutputStream {
  private final OutputStream reader;
  private final int maxBytes;
  private final LongConsumer onDropped;

  /** The first stays here while it is being written. */
  private final Queue<byte[]> lines = new ArrayDeque<>();

  private long bytes;
  private long dropped;

  /**
   * @param onDropped gets the number of dropped lines once the reader has caught up
   */
  LogQueue(OutputStream reader, int maxBytes, LongConsumer onDropped) {
    this.reader = reader;
    this.maxBytes = maxBytes;
    this.onDropped = onDropped;
  }

  @Override
  public void write(int one) {
    write(new byte[] {(byte) one}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] line, int from, int length) {
    if (bytes + length > maxBytes) {
      dropped++;
      return;
    }
    lines.add(Arrays.copyOfRange(line, from, from + length));
    bytes += length;
    notifyAll();
  }

  /** Runs until the thread is interrupted. */
  void passOn() {
    try {
      while (true) {
        writeOut(awaitFirst());
        long missed = removeFirst();
        if (missed > 0) {
          onDropped.accept(missed);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns once all lines are written, or after that time. */
  synchronized void drain(Duration patience) {
    long deadline = System.nanoTime() + patience.toNanos();
    try {
      while (!lines.isEmpty() && System.nanoTime() - deadline < 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized byte[] awaitFirst() throws InterruptedException {
    while (lines.isEmpty()) {
      wait();
    }
    return lines.element();
  }

  private void writeOut(byte[] line) {
    try {
      reader.write(line);
      reader.flush();
    } catch (IOException _) {
      // The reader has gone, and there is nowhere else to say so.
    }
  }

  /** Returns how many dropped lines are to be told of now. */
  private synchronized long removeFirst() {
    bytes -= lines.remove().length;
    if (!lines.isEmpty()) {
      return 0;
    }
    notifyAll();
    long missed = dropped;
    dropped = 0;
    return missed;
  }
}
