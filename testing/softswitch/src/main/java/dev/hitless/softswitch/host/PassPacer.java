package dev.hitless.softswitch.host;

import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import java.util.concurrent.locks.LockSupport;

/**
 * Has a busy forwarding thread rest between its passes, as a network card holds back interrupts.
 * Frames then share the thread's wake-ups and system calls, which cost more than forwarding them.
 * Confined to that thread. See journal/decisions/a-wide-commit-step-by-step.md.
 */
final class PassPacer {
  private static final long PERIOD_NANOS = 1_000_000;

  /** The thread is busy if it has had so many frames in half as many periods. */
  private static final int FRAMES_PER_READING = 200;

  private final SingleThreadEventLoop loop;
  private long readingBeganNanos = System.nanoTime();
  private int frames;
  private boolean isBusy;
  private boolean willRest;

  PassPacer(EventLoop loop) {
    this.loop = (SingleThreadEventLoop) loop;
  }

  void onFrame() {
    if (++frames == FRAMES_PER_READING) {
      long now = System.nanoTime();
      isBusy = now - readingBeganNanos < FRAMES_PER_READING * PERIOD_NANOS / 2;
      readingBeganNanos = now;
      frames = 0;
    }
    if (isBusy && !willRest) {
      willRest = true;
      long endNanos = System.nanoTime() + PERIOD_NANOS;
      loop.executeAfterEventLoopIteration(
          () -> {
            willRest = false;
            LockSupport.parkNanos(endNanos - System.nanoTime());
          });
    }
  }
}
